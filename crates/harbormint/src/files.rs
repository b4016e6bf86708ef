//! The small files that operators handle. Each is written whole or not at all.

use std::{
    fs::{self, File, Permissions},
    io::{self, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::Path,
};

use anyhow::{Context, Result};
use serde::{Serialize, de::DeserializeOwned};
use tempfile::NamedTempFile;

const DRAFT_PREFIX: &str = ".harbormint-draft-";

/// Reads a file, and names it if that fails.
pub fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| cannot("read", path))
}

/// Reads a charter or a federation file.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_slice(&read(path)?).with_context(|| cannot("use", path))
}

/// Whether a folder is missing, or holds no more than a new file system does.
pub fn is_empty(folder: &Path) -> bool {
    fs::read_dir(folder).into_iter().flatten().flatten().all(|it| it.file_name() == "lost+found")
}

/// Creates a file that only its owner can read. It never replaces one: that could destroy a key.
pub fn create_secret(path: &Path, contents: &[u8]) -> Result<()> {
    let create = || {
        draft(path, contents, 0o600)?.persist_noclobber(path)?;
        sync_folder(path)
    };
    create().with_context(|| cannot("create", path))
}

/// Creates or replaces a file that only its owner can read.
pub fn replace_secret(path: &Path, contents: &[u8]) -> Result<()> {
    replace(path, contents, 0o600).with_context(|| cannot("write", path))
}

/// Replaces a file's contents, and keeps its owner and mode. A link is followed.
pub fn rewrite(path: &Path, contents: &[u8]) -> Result<()> {
    let rewrite = || {
        let path = path.canonicalize()?;
        let (old, new) = (fs::metadata(&path)?, draft(&path, contents, 0o600)?);
        fchown(&new, Some(old.uid()), Some(old.gid()))?;
        new.as_file().set_permissions(old.permissions())?;
        new.as_file().sync_all()?;
        new.persist(&path)?;
        sync_folder(&path)
    };
    rewrite().with_context(|| cannot("write", path))
}

/// Creates or replaces a file, which belongs to its folder's owner even if root writes it.
pub fn replace_for_folder(path: &Path, contents: &[u8], mode: u32) -> Result<()> {
    let replace = || {
        let new = draft(path, contents, mode)?;
        if rustix::process::geteuid().is_root() {
            fchown(&new, Some(fs::metadata(folder(path))?.uid()), None)?;
            new.as_file().sync_all()?;
        }
        new.persist(path)?;
        sync_folder(path)
    };
    replace().with_context(|| cannot("write", path))
}

/// Creates or replaces a file that anyone may read.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    replace(path, &serde_json::to_vec_pretty(value)?, 0o644).with_context(|| cannot("write", path))
}

/// Renames a file within its folder, durably.
pub fn rename(from: &Path, to: &Path) -> Result<()> {
    fs::rename(from, to).and_then(|()| sync_folder(to)).with_context(|| cannot("create", to))
}

/// Makes sure of a file that is already there. A run that was killed may not have synced its name.
pub fn sync_name(path: &Path) -> Result<()> {
    sync_folder(path).with_context(|| cannot("sync", path))
}

/// Fails unless something could be created at `path`.
pub fn check_writable(path: &Path) -> Result<()> {
    let inside = if path.is_dir() { &path.join("probe") } else { path };
    draft(inside, b"probe", 0o600).map(drop).with_context(|| cannot("write", path))
}

fn replace(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    draft(path, contents, mode)?.persist(path)?;
    sync_folder(path)
}

/// A finished file beside `path`, which is deleted unless it is given a name.
fn draft(path: &Path, contents: &[u8], mode: u32) -> io::Result<NamedTempFile> {
    fs::create_dir_all(folder(path))?;
    remove_abandoned_drafts(folder(path));
    let mut file = NamedTempFile::with_prefix_in(DRAFT_PREFIX, folder(path))?;
    // On a file system without locks, nobody else gets one either.
    _ = file.as_file().lock();
    file.as_file().set_permissions(Permissions::from_mode(mode))?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    Ok(file)
}

/// A process that is killed leaves its draft, which may hold keys.
///
/// A living one has locked its draft before the first byte. The next sync of the folder covers this.
fn remove_abandoned_drafts(folder: &Path) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with(DRAFT_PREFIX)
            && entry.metadata().is_ok_and(|it| it.is_file() && it.len() > 0)
            && File::open(entry.path()).is_ok_and(|it| it.try_lock_shared().is_ok())
        {
            _ = fs::remove_file(entry.path());
        }
    }
}

fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(folder(path))?.sync_all()
}

fn folder(path: &Path) -> &Path {
    path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."))
}

fn cannot(verb: &str, path: &Path) -> String {
    format!("cannot {verb} {}", path.display())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_spares_the_draft_of_another_that_is_under_way() {
        let folder = tempfile::tempdir().unwrap();
        let [slow, quick] = ["slow", "quick"].map(|name| folder.path().join(name));
        let under_way = draft(&slow, b"one", 0o600).unwrap();
        create_secret(&quick, b"two").unwrap();
        under_way.persist(&slow).unwrap();
        assert_eq!(read(&slow).unwrap(), b"one");
    }
}
