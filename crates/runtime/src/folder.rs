//! The runtime's folder: held by one process at a time, and on the disk before anything is read.
//!
//! A process that was killed may have left writes in the page cache, which its successor must not
//! act on until they are durable. commonware sees to that with `syncfs`, which also waits for all
//! that other programs have written to the file system. So it is started on an empty folder in
//! memory, which it knows by a descriptor's path. We then sync our own files, and turn that
//! descriptor to them. See journal/bugs/bug-380-start-waits-in-syncfs.md.

use std::{
    fs::{self, File},
    io,
    os::fd::{AsRawFd, OwnedFd},
    path::{Path, PathBuf},
    thread,
};

use commonware_utils::sync::Mutex;
use rustix::io::{DupFlags, dup3};
use tempfile::TempDir;

/// A long ledger has thousands of files, and syncs that wait together share one flush of the disk.
const SYNC_THREADS: usize = 8;

/// Must outlive every use of its [`path`](Self::path).
pub struct Folder(Mutex<Target>);

struct Target {
    descriptor: OwnedFd,
    scratch: Option<TempDir>,
    _hold: Option<File>,
}

impl Folder {
    /// One in which nothing is kept.
    pub fn scratch() -> io::Result<Self> {
        let scratch = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?;
        let descriptor = File::open(scratch.path())?.into();
        Ok(Self(Mutex::new(Target { descriptor, scratch: Some(scratch), _hold: None })))
    }

    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.0.lock().descriptor.as_raw_fd()).into()
    }

    /// Makes [`Self::path`] lead to `root`. Waits until no other runtime has that.
    pub fn turn_to(&self, root: &Path) -> io::Result<()> {
        let mut target = self.0.lock();
        // At once, so that a process that is killed leaves nothing behind.
        target.scratch = None;
        fs::create_dir_all(root)?;
        // This is commonware's own lock, so earlier releases are kept out too.
        let hold = File::options().create(true).append(true).open(root.join(".hold"))?;
        hold.lock()?;
        target._hold = Some(hold);
        sync_all(root)?;
        Ok(dup3(File::open(root)?, &mut target.descriptor, DupFlags::CLOEXEC)?)
    }
}

/// Syncs the runtime's files, which lie one folder down, and all folders that lead to them.
fn sync_all(root: &Path) -> io::Result<()> {
    let mut paths: Vec<_> = root.canonicalize()?.ancestors().map(Path::to_owned).collect();
    for partition in entries(root) {
        paths.extend(entries(&partition));
        paths.push(partition);
    }
    // To open a pipe would wait for a writer.
    paths.retain(|path| path.is_file() || path.is_dir());
    thread::scope(|scope| {
        let parts = paths.chunks(paths.len().div_ceil(SYNC_THREADS));
        let syncs: Vec<_> =
            parts.map(|it| scope.spawn(|| it.iter().try_for_each(|path| sync(path)))).collect();
        syncs.into_iter().try_for_each(|it| it.join().expect("syncing does not panic"))
    })
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// What cannot be opened, such as a `lost+found`, cannot be acted on either.
fn sync(path: &Path) -> io::Result<()> {
    match File::open(path).map(|file| file.sync_all()) {
        // A read-only root may have no such call.
        Ok(Err(error)) if error.kind() != io::ErrorKind::InvalidInput => Err(error),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_path_leads_to_the_folder_which_is_held_to_the_end_whatever_else_lies_in_it() {
        let (root, folder) = (tempfile::tempdir().unwrap(), Folder::scratch().unwrap());
        let scratch = folder.path().canonicalize().unwrap();
        std::os::unix::fs::symlink("nowhere", root.path().join("link")).unwrap();
        let _socket = std::os::unix::net::UnixListener::bind(root.path().join("socket")).unwrap();
        folder.turn_to(root.path()).unwrap();
        fs::write(folder.path().join("file"), "ours").unwrap();
        assert_eq!(fs::read(root.path().join("file")).unwrap(), b"ours");
        assert!(!scratch.exists());

        let hold = File::open(root.path().join(".hold")).unwrap();
        assert!(hold.try_lock().is_err());
        drop(folder);
        assert!(hold.try_lock().is_ok());
    }
}
