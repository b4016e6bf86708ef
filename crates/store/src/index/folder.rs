//! The index's files. All can be made again from the segments, so one that nobody uses is deleted.

use std::collections::BTreeMap;
use std::sync::Arc;

use commonware_utils::sync::Mutex;
use harbormint_disk::Partition;

use crate::segment::descriptor::{Descriptor, OpenFiles};
use crate::{Error, Files, Hash, Runtime};

const PARTITION: Partition = Partition::INDEX;

pub(super) struct Folder<E: Runtime> {
    open_files: Arc<OpenFiles<E>>,
    /// A file is in use while anything else holds its descriptor.
    files: Mutex<BTreeMap<Hash, Arc<Descriptor<E>>>>,
    /// The files that were here at the start, which are held until the store has taken its pick.
    pub found: Mutex<Vec<Arc<Descriptor<E>>>>,
    /// Each name is the hash of the one before. All that a file means is in its footer.
    last_name: Mutex<Hash>,
}

impl<E: Runtime> Folder<E> {
    pub async fn list(segments: &Files<E>, seed: Hash) -> Result<Self, Error> {
        let open_files = segments.open_files_in(PARTITION);
        let names = PARTITION.names(segments.context()).await?.into_iter().flat_map(Hash::try_from);
        let files = BTreeMap::from_iter(names.map(|name| (name, open_files.descriptor(name))));
        let found = Mutex::new(files.values().cloned().collect());
        Ok(Self { open_files, files: Mutex::new(files), found, last_name: Mutex::new(seed) })
    }

    pub fn is_empty(&self) -> bool {
        self.files.lock().is_empty()
    }

    /// A file that is made when it is first opened.
    pub fn new_file(&self) -> Arc<Descriptor<E>> {
        let (mut files, mut name) = (self.files.lock(), self.last_name.lock());
        while {
            *name = blake3::hash(&*name).into();
            files.contains_key(&*name)
        } {}
        files.entry(*name).or_insert(self.open_files.descriptor(*name)).clone()
    }

    /// Deletes the files that are no longer in use.
    pub async fn sweep(&self, disk: &E) -> Result<(), Error> {
        let is_unused = |_: &Hash, file: &mut Arc<_>| Arc::strong_count(file) == 1;
        let unused: Vec<_> = self.files.lock().extract_if(.., is_unused).collect();
        for (name, file) in unused {
            file.retire().await;
            PARTITION.remove(disk, &name).await?;
        }
        Ok(())
    }
}
