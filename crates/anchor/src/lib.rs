//! Telling a folder from a copy of it, and from a backup that was put back.
//!
//! A copy has the same bytes as the original had, and knows nothing of what that has done since. But no
//! program that copies a file can give it the original's inode and time of birth. So the folder's data
//! records those of an empty file beside it, the *anchor*. A copy of a whole disk has them all the same.
//!
//! A backup that is written over the folder in place leaves an anchor of the same name as it is. So
//! replace the anchor before doing what a backup must not forget: [`DirectoryId::create`], store it durably,
//! and [`DirectoryId::remove_others`].
//!
//! A [`Watermark`] tells when a database has gone back in time within its folder.

pub mod backup;
mod watermark;

use std::{
    fs::{self, File, Metadata},
    io,
    os::unix::fs::{MetadataExt, OpenOptionsExt, symlink},
    path::Path,
    time::{Duration, SystemTime},
};

use borsh::{BorshDeserialize, BorshSerialize};
pub use watermark::Watermark;

/// How the name of every anchor begins.
pub const PREFIX: &str = "anchor-";

/// One file, which a copy of it is not. Its Borsh encoding is a stored format.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DirectoryId {
    name: String,
    identity: (u64, u128),
}

impl DirectoryId {
    /// Makes a new one, which is on disk before anything can refer to it.
    ///
    /// `neighbour` names any file that is always in `folder`. The anchor may be a link to it.
    pub fn create(folder: &Path, neighbour: &str) -> io::Result<Self> {
        let name = format!("{PREFIX}{:016x}", rand::random::<u64>());
        let path = folder.join(&name);
        let file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
        file.sync_all()?;
        // Without a time of birth, that of the last change has to do. `chmod -R` changes that of every
        // file, but passes over a symbolic link.
        if file.metadata()?.created().is_err() {
            let link = path.with_extension("link");
            if symlink(neighbour, &link).is_ok() {
                fs::rename(link, &path)?;
            }
        }
        File::open(folder)?.sync_all()?;
        Ok(Self { name, identity: identity(&fs::symlink_metadata(path)?) })
    }

    /// Whether this very file is in `folder`.
    pub fn is_in(&self, folder: &Path) -> io::Result<bool> {
        match fs::symlink_metadata(folder.join(&self.name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            found => Ok(identity(&found?) == self.identity),
        }
    }

    /// An earlier anchor would vouch for a backup from its time, also one that a power cut brings back.
    pub fn remove_others(&self, folder: &Path) -> io::Result<()> {
        for entry in fs::read_dir(folder)? {
            let name = entry?.file_name();
            if name != *self.name && name.to_string_lossy().starts_with(PREFIX) {
                fs::remove_file(folder.join(name))?;
                File::open(folder)?.sync_all()?;
            }
        }
        Ok(())
    }
}

/// Inodes are used again, so it takes the time too.
fn identity(file: &Metadata) -> (u64, u128) {
    let born = file.created().ok().and_then(|at| at.duration_since(SystemTime::UNIX_EPOCH).ok());
    let changed = || Duration::new(file.ctime().cast_unsigned(), file.ctime_nsec() as u32);
    (file.ino(), born.unwrap_or_else(changed).as_nanos())
}
