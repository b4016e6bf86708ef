//! Telling a wallet's files from a copy of them, and from a backup that was put back.
//!
//! A copy has the same bytes as the original had, and knows nothing of what that has paid or accepted
//! since. But no program that copies a file can give it the original's inode and time of birth. So the
//! database records those of an empty file beside it, the *anchor*, which each new operation replaces.
//! A copy of a whole disk has them all the same.

use std::{
    fs::{self, File, Metadata},
    io,
    os::unix::fs::{MetadataExt, OpenOptionsExt, symlink},
    path::Path,
    time::{Duration, SystemTime},
};

use borsh::{BorshDeserialize, BorshSerialize};

pub(super) const PREFIX: &str = "anchor-";

/// One file, which a copy of it is not.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Anchor {
    name: String,
    identity: (u64, u128),
}

impl Anchor {
    /// Makes a new one, which is on disk before anything can refer to it.
    pub fn create(folder: &Path) -> io::Result<Self> {
        let name = format!("{PREFIX}{:016x}", rand::random::<u64>());
        let path = folder.join(&name);
        let file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
        file.sync_all()?;
        // Without a time of birth, that of the last change has to do. `chmod -R` changes that of every
        // file, but passes over a symbolic link.
        if file.metadata()?.created().is_err() {
            let link = path.with_extension("link");
            if symlink(super::LOCK, &link).is_ok() {
                fs::rename(link, &path)?;
            }
        }
        File::open(folder)?.sync_all()?;
        Ok(Self { name, identity: identity(&fs::symlink_metadata(path)?) })
    }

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
