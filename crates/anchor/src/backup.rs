//! The one way in which a server's backup reaches the file that its user has named.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use tempfile::{NamedTempFile, TempPath};

const DRAFT_PREFIX: &str = ".backup-draft-";
/// As in Linux.
const LINKS_MAX: usize = 40;

/// A backup that is being written, beside its target. Only its owner can read it.
pub struct Draft {
    path: TempPath,
    target: PathBuf,
    /// Locked, if nobody else had that.
    folder: File,
}

impl Draft {
    /// Makes an empty one for `file`, or for where that leads if it is a symbolic link.
    pub fn begin(file: &Path) -> io::Result<Self> {
        let target = resolve(file)?;
        let place = target.parent().ok_or(ErrorKind::IsADirectory)?;
        let folder = File::open(place)?;
        // A killed backup leaves its draft, which may hold a key. Without the lock, one may be in use.
        if folder.try_lock().is_ok() {
            for entry in fs::read_dir(place)?.flatten() {
                if entry.file_name().to_string_lossy().starts_with(DRAFT_PREFIX) {
                    _ = fs::remove_file(entry.path());
                }
            }
        }
        let path = NamedTempFile::with_prefix_in(DRAFT_PREFIX, place)?.into_temp_path();
        Ok(Self { path, target, folder })
    }

    /// Where to write it. Its folder's path has no links.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Puts it in place, durably. If that would destroy anything, `is_outdone` is shown the file and the draft,
    /// and must fail unless that is an earlier backup of the same thing.
    pub fn finish(self, is_outdone: impl FnOnce(&Path, &Path) -> io::Result<()>) -> io::Result<()> {
        match fs::metadata(&self.target) {
            Ok(old) if !old.is_file() => return Err(io::Error::other("that is no plain file")),
            Ok(old) if old.len() > 0 => is_outdone(&self.target, &self.path)?,
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        File::open(&self.path)?.sync_all()?;
        self.path.persist(&self.target)?;
        self.folder.sync_all()
    }
}

/// Unlike [`Path::canonicalize`], it follows a link whose target is still missing.
fn resolve(file: &Path) -> io::Result<PathBuf> {
    let mut file = std::path::absolute(file)?;
    for _ in 0..LINKS_MAX {
        let (folder, name) = file.parent().zip(file.file_name()).ok_or(ErrorKind::IsADirectory)?;
        let folder = folder.canonicalize()?;
        match fs::read_link(&file) {
            Ok(next) => file = folder.join(next),
            Err(_) => return Ok(folder.join(name)),
        }
    }
    Err(io::Error::other("its symbolic links lead in a circle"))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    fn back_up(file: &Path, text: &str) -> io::Result<()> {
        let draft = Draft::begin(file)?;
        fs::write(draft.path(), text)?;
        let is_earlier = |old: &Path| fs::read_to_string(old).is_ok_and(|it| text.starts_with(&it));
        draft.finish(|old, _| is_earlier(old).then_some(()).ok_or(ErrorKind::AlreadyExists.into()))
    }

    #[test]
    fn it_reaches_the_end_of_any_links_and_replaces_only_what_it_outdoes() {
        let root = tempfile::tempdir().unwrap();
        let [link, next, target] = ["link", "far/next", "far/file"].map(|it| root.path().join(it));
        symlink("far/next", &link).unwrap();
        back_up(&link, "a").expect_err("that disk is not there");
        fs::create_dir(root.path().join("far")).unwrap();
        symlink("file", &next).unwrap();
        back_up(&link, "a").and(back_up(&link, "ab")).unwrap();
        back_up(&link, "a").expect_err("it is earlier");
        assert_eq!(fs::read_to_string(&target).unwrap(), "ab");
        assert!(link.is_symlink() && next.is_symlink());

        back_up(&root.path().join("far"), "a").expect_err("it is a folder");
        fs::remove_file(&target).and(symlink("next", &target)).unwrap();
        back_up(&link, "a").expect_err("it is a circle");
    }

    #[test]
    fn a_lock_that_its_caller_has_on_the_folder_does_not_hold_it_up() {
        let root = tempfile::tempdir().unwrap();
        let folder = File::open(root.path()).unwrap();
        folder.lock().and_then(|()| back_up(&root.path().join("monday"), "a")).unwrap();
    }

    #[test]
    fn the_next_backup_removes_the_draft_of_one_that_was_killed() {
        let root = tempfile::tempdir().unwrap();
        Draft::begin(&root.path().join("monday")).unwrap().path.keep().unwrap();
        back_up(&root.path().join("tuesday"), "a").unwrap();
        assert_eq!(fs::read_dir(root.path()).unwrap().count(), 1);
    }
}
