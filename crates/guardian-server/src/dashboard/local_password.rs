//! The dashboard's password if the operator has set none. It is derived from a secret that only the
//! guardian's user can read, as with Bitcoin Core's cookie file.

use std::{
    fs::{self, DirBuilder},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
};

use harbormint_protocol::hash;
use rustix::process::geteuid;
use tempfile::NamedTempFile;

const SHARED_MEMORY: &str = "/dev/shm";
const FOLDER_PREFIX: &str = "harbormint-";
const SECRET_FILE: &str = "dashboard.secret";
const SECRET_BYTES: usize = 32;

/// What may open a dashboard at `port` of this machine, as far as this user can tell.
pub fn local_passwords(port: u16) -> Vec<String> {
    let folders = fs::read_dir(SHARED_MEMORY).into_iter().flatten().flatten();
    let ours = folders.filter(|it| it.file_name().to_string_lossy().starts_with(FOLDER_PREFIX));
    ours.filter_map(|folder| derive(&folder.path().join(SECRET_FILE), port).ok()).collect()
}

/// Where this user's guardians keep what need not outlast a reboot.
pub(crate) fn user_folder() -> PathBuf {
    format!("{SHARED_MEMORY}/{FOLDER_PREFIX}{}", geteuid().as_raw()).into()
}

/// That of this user's guardian at `port`.
pub(super) fn own(port: u16) -> io::Result<String> {
    derive(&make_secret(&user_folder())?, port)
}

/// Makes `folder` if it is missing, and fails unless it is this user's alone.
pub(super) fn claim(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let found = fs::symlink_metadata(folder)?;
    if found.uid() != geteuid().as_raw() || found.mode() & 0o022 != 0 {
        return Err(io::Error::other("another user can write in its folder"));
    }
    Ok(())
}

/// Returns its file, which is made if it is missing: the folder may be deleted at any time.
fn make_secret(folder: &Path) -> io::Result<PathBuf> {
    claim(folder)?;
    let file = folder.join(SECRET_FILE);
    if !file.exists() {
        let mut draft = NamedTempFile::new_in(folder)?;
        draft.write_all(&rand::random::<[u8; SECRET_BYTES]>())?;
        // Another guardian may have been quicker.
        _ = draft.persist_noclobber(&file);
    }
    Ok(file)
}

/// Each port has its own, since another port may be a tunnel to somebody else's guardian.
fn derive(file: &Path, port: u16) -> io::Result<String> {
    // Any user can make such a folder, and put a pipe or a link there.
    let found = fs::symlink_metadata(file)?;
    if !found.is_file() || found.len() != SECRET_BYTES as u64 {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let derived = hash("harbormint/1/dashboard-secret", &(fs::read(file)?, port));
    Ok(hex::encode(&derived.0[..16]))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn the_secret_is_private_and_is_not_taken_from_where_others_can_write() {
        let root = tempfile::tempdir().unwrap();
        let folder = root.path().join("folder");
        assert_eq!(fs::metadata(make_secret(&folder).unwrap()).unwrap().mode() & 0o077, 0);
        fs::set_permissions(&folder, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(make_secret(&folder).is_err());
    }
}
