//! Where a local federation keeps its files.

use std::{
    fs::{self, DirBuilder},
    io,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use super::Node;

/// The folder of a local federation.
///
/// ```text
/// federation.json    written last: with it, the folder is complete
/// keys/guardian-0    secrets, for the owner's eyes only, and apart from the data
/// data/guardian-0/   what a guardian could fetch again from the others
/// logs/guardian-0.log
/// ```
#[derive(Clone, Debug)]
pub struct Layout(PathBuf);

impl Layout {
    /// Names the folder, which need not exist yet.
    pub fn new(folder: impl Into<PathBuf>) -> Self {
        Self(folder.into())
    }

    /// The folder itself.
    pub fn root(&self) -> &Path {
        &self.0
    }

    /// The federation file.
    pub fn federation(&self) -> PathBuf {
        self.0.join("federation.json")
    }

    /// The key file of a guardian or a worker.
    pub fn keys(&self, node: Node) -> PathBuf {
        self.0.join("keys").join(node.to_string())
    }

    /// The list of a guardian's workers. A worker starts without being on it, and gets no work.
    pub fn workers(&self, guardian: Node) -> PathBuf {
        self.keys(guardian).with_added_extension("workers")
    }

    /// The data folder of a guardian or the reserve.
    pub fn data(&self, node: Node) -> PathBuf {
        self.0.join("data").join(node.to_string())
    }

    /// All that a node has printed, in all of its runs.
    pub fn log(&self, node: Node) -> PathBuf {
        self.0.join("logs").join(format!("{node}.log"))
    }

    /// Where the founders leave what only the ceremony needs.
    pub(super) fn ceremony(&self) -> PathBuf {
        self.0.join("keys/ceremony")
    }

    /// Makes the folders. Fails if there are keys or data already.
    pub fn create(&self) -> io::Result<()> {
        fs::create_dir_all(self.0.join("logs"))?;
        // These fail if they exist, so that nobody founds a federation on top of another's keys.
        DirBuilder::new().mode(0o700).create(self.0.join("keys"))?;
        fs::create_dir(self.0.join("data"))
    }

    /// Undoes [`Self::create`], but for the logs.
    pub(super) fn clear(&self) -> io::Result<()> {
        let data = self.0.join("data");
        if data.exists() {
            fs::remove_dir_all(data)?;
        }
        fs::remove_dir_all(self.0.join("keys"))
    }
}
