//! The data folder as a whole, and the little that must be done behind the runtime's back.

use std::{
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
};

use commonware_runtime::Storage;

use crate::{Error, Partition, Quarantine};

/// What the runtime puts before the contents of each file.
const HEADER_BYTES: u64 = 4096;

/// Where a data folder lies. The default is for a simulated disk, whose files have no headers.
///
/// The runtime will not open a file whose header it cannot parse, so only a path leads to its bytes.
#[derive(Clone, Debug, Default)]
pub struct Folder(Option<PathBuf>);

impl Folder {
    /// The folder that the runtime was given as its storage directory.
    pub fn at(path: impl Into<PathBuf>) -> Self {
        Self(Some(path.into()))
    }

    /// Its quarantine.
    pub fn quarantine(&self) -> Quarantine {
        Quarantine::of(self.clone())
    }

    /// Fails if any file is of another version. Call it before anything is written or repaired, so
    /// that a folder which is refused stays as it was.
    pub async fn check_versions(&self, disk: &impl Storage) -> Result<(), Error> {
        for partition in Partition::ALL {
            for name in partition.names(disk).await? {
                if !self.has_header(partition.path(&name))? {
                    continue;
                }
                match partition.open(disk, &name).await {
                    // Damage is left to the code that can repair the file.
                    Ok(_) | Err(Error::Damaged { .. }) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }

    /// The length and hash of all of `file`, its header included.
    pub(crate) fn hash(&self, file: &str) -> Result<(u64, blake3::Hash), Error> {
        self.at_path(file, |path| {
            let mut hasher = blake3::Hasher::new();
            hasher.update_reader(File::open(path)?)?;
            Ok((hasher.count(), hasher.finalize()))
        })
    }

    /// Makes `copy` a durable copy of `file`, its header included.
    pub(crate) fn copy(&self, file: &str, copy: &str) -> Result<(), Error> {
        let from = self.at_path(file, |path| Ok(path.to_owned()))?;
        self.at_path(copy, |to| {
            to.parent().map_or(Ok(()), fs::create_dir_all)?;
            fs::copy(from, to)?;
            // The copy, its partition, and the data folder.
            to.ancestors().take(3).try_for_each(|path| File::open(path)?.sync_all())
        })
    }

    /// Looks at a file's header for the two cases that the runtime would get wrong.
    ///
    /// It stamps our version on a file whose header a crash has left unwritten, so such a file must
    /// not be opened yet. And it takes a header of a later layout for damage. But a header names
    /// its layout twice, by a letter and by a number, and no flipped bit changes both.
    fn has_header(&self, file: String) -> Result<bool, Error> {
        let Some(root) = &self.0 else { return Ok(true) };
        let mut header = Vec::new();
        File::open(root.join(&file))
            .and_then(|opened| opened.take(HEADER_BYTES).read_to_end(&mut header))
            .map_err(|cause| Error::unreadable(&file, cause))?;
        match header[..] {
            [b'C', b'W', b'I', letter, 0, 2..=255, ..] if letter != b'K' => {
                Err(Error::Layout { file })
            }
            _ => Ok(header.len() as u64 == HEADER_BYTES && header.iter().any(|byte| *byte != 0)),
        }
    }

    fn at_path<T>(
        &self,
        file: &str,
        work: impl FnOnce(&Path) -> io::Result<T>,
    ) -> Result<T, Error> {
        let root = self.0.as_ref().ok_or_else(|| Error::failed(file, "its header is damaged"))?;
        work(&root.join(file)).map_err(|cause| Error::failed(file, cause))
    }
}
