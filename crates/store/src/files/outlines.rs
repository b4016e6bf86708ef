//! Takes a segment into use without reading it, by the outline that was saved when it was sound.
//!
//! Every page is still verified when it is read. Rot in the others is found by the scrub.

use super::{Disk, File, Files};
use crate::segment::Segment;
use crate::segment::outline::{self, Outline};
use crate::{Error, Runtime};

impl<E: Runtime> Files<E> {
    /// Like [`Self::check`], but a saved outline will do.
    pub(crate) async fn recall(&self, file: &File<E>) -> Result<bool, Error> {
        let mut disk = file.disk.lock().await;
        if self.is_sound(file) {
            return Ok(true);
        }
        if matches!(*disk, Disk::Unopened)
            && self.0.outlined.lock().contains(&file.hash)
            && let Some(outline) = Outline::load(&self.0.context, &file.hash).await
        {
            let descriptor = self.0.open_files.descriptor(file.hash);
            *disk = Disk::Opened(descriptor.clone());
            self.adopt(file, Segment::new(descriptor, outline));
            return Ok(true);
        }
        self.forget_outline(file).await?;
        self.check_locked(file, &mut disk, |_| ()).await
    }

    /// Does nothing if one is saved already, or the file is not known to be sound.
    pub(crate) async fn save_outline(&self, file: &File<E>) -> Result<(), Error> {
        if self.0.outlined.lock().contains(&file.hash) {
            return Ok(());
        }
        let _disk = file.disk.lock().await;
        if let Some(segment) = file.segment().filter(|_| self.is_sound(file)) {
            // First, so that whatever a failed write leaves is removed with the file.
            self.0.outlined.lock().insert(file.hash);
            segment.outline.save(&self.0.context, &file.hash).await?;
        }
        Ok(())
    }

    /// Call it before the file is replaced, or the next start would take a half-made one for sound.
    pub(super) async fn forget_outline(&self, file: &File<E>) -> Result<(), Error> {
        if self.0.outlined.lock().contains(&file.hash) {
            outline::PARTITION.remove(&self.0.context, &file.hash).await?;
            self.0.outlined.lock().remove(&file.hash);
        }
        Ok(())
    }
}
