//! The real disk, on which other things may lie among the runtime's files.
//!
//! commonware will not list a folder that holds anything but its own files. So a `lost+found`, or an
//! operator's note, would stop every start.

use std::{fs, io, ops::RangeInclusive, path::PathBuf, sync::Arc};

use commonware_runtime::{BlobVersion, Error, Storage, tokio};

use crate::folder::Folder;

/// commonware's disk, except that listing a folder passes over what is not the runtime's, and
/// that a file which cannot be deleted is not called missing.
pub struct Disk {
    pub(crate) inner: tokio::Context,
    pub(crate) root: PathBuf,
    /// How `inner` reaches `root`.
    pub(crate) _folder: Option<Arc<Folder>>,
}

impl Disk {
    /// The runtime's files are plain files, named in lower-case hex.
    fn names_among_others(&self, partition: &str) -> io::Result<Vec<Vec<u8>>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(self.root.join(partition))? {
            let entry = entry?;
            let text = entry.file_name();
            if let Ok(name) = hex::decode(text.as_encoded_bytes())
                && text == *hex::encode(&name)
                && entry.file_type()?.is_file()
            {
                names.push(name);
            }
        }
        Ok(names)
    }
}

impl Storage for Disk {
    type Blob = <tokio::Context as Storage>::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        self.inner.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        match self.inner.remove(partition, name).await {
            // commonware says this whatever kept it from deleting the file.
            Err(Error::BlobMissing(_, file))
                if fs::exists(self.root.join(partition).join(&file))? =>
            {
                Err(io::Error::other(format!("{partition}/{file} could not be deleted")).into())
            }
            removed => removed,
        }
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        match self.inner.scan(partition).await {
            Err(Error::PartitionCorrupt(_)) => Ok(self.names_among_others(partition)?),
            names => names,
        }
    }
}
