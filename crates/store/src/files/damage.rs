//! Keeps the list of damaged files, and saves their good chunks for a repair.

use std::sync::Arc;

use commonware_runtime::ReadOptions;
use tokio::sync::watch;

use super::{File, Files, Folder};
use crate::limits::CHUNK_BYTES;
use crate::remnant::Remnant;
use crate::segment::{self, ReadError};
use crate::{Error, Hash, Runtime, SegmentRef};

impl<E: Runtime> Files<E> {
    /// The files that a look-up, the scrub or a donation found damaged. Each leaves the list when
    /// it has been fetched again, or when [`Files::retain`] is not asked to keep it.
    pub fn damaged(&self) -> watch::Receiver<Vec<SegmentRef>> {
        self.0.damaged.subscribe()
    }

    /// Returns once the system has failed to read a file in use, and other files too. It is not
    /// taken for damaged: the caller should stop.
    pub async fn failure(&self) -> Error {
        let mut failures = self.0.failure.subscribe();
        let failure = failures.wait_for(Option::is_some).await.expect("`self` holds the sender");
        failure.clone().expect("it was waited for")
    }

    /// Reports the files in use that are no longer in the folder. One that is still open is then
    /// repaired from its own bytes.
    pub(crate) async fn miss_deleted(&self) {
        let in_use = self.segments();
        let Ok(names) = self.0.partition.names(&self.0.context).await else { return };
        for segment in in_use {
            let hash = segment.reference.hash;
            let now = self.0.files.lock().get(&hash).and_then(|file| file.segment());
            if names.binary_search_by(|name| name[..].cmp(&hash)).is_err()
                && now.is_some_and(|now| Arc::ptr_eq(&now, &segment))
            {
                self.report_damage(segment.reference);
            }
        }
    }

    /// The file's chunk hashes, if a copy in the quarantine has them. A repair that was cut short
    /// may have left them nowhere else.
    pub(crate) async fn hashes_set_aside(
        &self,
        SegmentRef { hash, len, .. }: SegmentRef,
    ) -> Result<Option<Vec<Hash>>, Error> {
        let Folder { context, partition, quarantine, .. } = &*self.0;
        for (copy, end) in quarantine.open_copies(context, *partition, &hash).await? {
            if end > len
                && let Ok(hashes) =
                    segment::read(&copy, len, CHUNK_BYTES, end, ReadOptions::default()).await
                && segment::file_hash(&hashes) == hash
            {
                return Ok(Some(hashes.as_chunks().0.to_vec()));
            }
        }
        Ok(None)
    }

    /// Replaces a partial or damaged file by a new one with only its good chunks. Returns the new
    /// blob and the numbers of the chunks that it lacks, or `None` if the file is sound by now.
    pub(crate) async fn salvage(
        &self,
        file: &File<E>,
        len: u64,
        chunk_hashes: &[Hash],
    ) -> Result<Option<(Arc<E::Blob>, Vec<usize>)>, Error> {
        let mut disk = file.disk.lock().await;
        if self.is_sound(file) {
            return Ok(None);
        }
        // A removed blob stays readable while it is open.
        let old = self.open_blob(file, &mut disk).await?;
        // An earlier repair may have been cut short before it had taken over every good chunk.
        let Folder { context, partition, quarantine, .. } = &*self.0;
        let copies = quarantine.open_copies(context, *partition, &file.hash).await?;
        let (descriptor, new) = self.create(file, &mut disk, len, chunk_hashes).await?;
        let old = old.iter().map(|(_, blob, len)| (&**blob, *len));
        let sources: Vec<_> = old.chain(copies.iter().map(|(blob, len)| (blob, *len))).collect();
        let mut lacking = Vec::new();
        for (number, hash) in chunk_hashes.iter().enumerate() {
            match segment::find_chunk(&sources, number, len, hash).await {
                Some(chunk) => segment::write_chunk(&new, number, chunk).await?,
                None => lacking.push(number),
            }
        }
        let chunk_hashes = chunk_hashes.to_vec();
        *file.remnant.lock() = Some(Arc::new(Remnant { descriptor, len, chunk_hashes }));
        Ok(Some((new, lacking)))
    }

    /// Records why a file in use could not be read, and returns the error that tells of it.
    pub(crate) fn report(&self, reference: SegmentRef, error: ReadError) -> Error {
        let cause = match error {
            ReadError::Damage => return self.report_damage(reference),
            ReadError::Removed => return Error::Damaged(vec![reference]),
            ReadError::Failed(cause) => cause,
        };
        let error = Error::File(self.0.partition.read_error(&reference.hash, cause));
        self.0.failure.send_modify(|first| _ = first.get_or_insert(error.clone()));
        error
    }

    pub(super) fn report_damage(&self, reference: SegmentRef) -> Error {
        let files = self.0.files.lock();
        self.0.damaged.send_if_modified(|damaged| {
            let is_news = files.contains_key(&reference.hash) && !damaged.contains(&reference);
            if is_news {
                tracing::error!(file = ?reference, "a segment file is damaged");
                damaged.push(reference);
            }
            is_news
        });
        Error::Damaged(vec![reference])
    }

    pub(super) fn clear_damage(&self, file: &File<E>) {
        self.0.damaged.send_if_modified(|damaged| {
            damaged.extract_if(.., |reference| reference.hash == file.hash).count() > 0
        });
    }
}
