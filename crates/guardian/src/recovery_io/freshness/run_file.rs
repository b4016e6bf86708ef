//! The run file: this guardian's last answer and last votes, kept in its machine's memory.
//!
//! It outlasts a kill or an upgrade, and no backup has it. So a guardian whose folder has what the
//! file names can start without anybody else. A reboot takes the file.

use std::{
    fmt::Display,
    fs::{self, DirBuilder, File},
    io,
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt},
    path::Path,
    sync::Arc,
};

use commonware_utils::sync::Mutex;
use harbormint_ordering::LastVotes;
use harbormint_protocol::{FederationId, decode, encode};
use harbormint_recovery::folder::{Run, RunNote};

use crate::Error;

/// The longest note. One write of so little is never cut short by a kill.
const FILE_BYTES: usize = 32 + 8 + 32 + 1 + 3 * 8;
/// What Linux's `statfs` calls a tmpfs.
const TMPFS_MAGIC: i64 = 0x0102_1994;

/// Where a guardian notes its last answer and votes. Clones share the contents.
///
/// The default is in this process's memory, and lasts for as long as any clone.
#[derive(Clone)]
pub struct RunFile(Arc<Mutex<Medium>>);

enum Medium {
    Tmpfs(File),
    Process(Vec<u8>),
}

impl Default for RunFile {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Medium::Process(Vec::new()))))
    }
}

impl RunFile {
    /// Opens a guardian's file in `folder`, unless a backup or another user could put one there.
    pub fn open(
        folder: &Path,
        data: &Path,
        (federation, guardian): (FederationId, impl Display),
    ) -> io::Result<Self> {
        let refuse = |why| Err(io::Error::other(why));
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        if i128::from(rustix::fs::statfs(folder)?.f_type) != TMPFS_MAGIC.into() {
            return refuse("it is not on a tmpfs, so a backup or a snapshot could bring it back");
        }
        let (found, place) = (fs::symlink_metadata(folder)?, folder.canonicalize()?);
        if found.uid() != rustix::process::geteuid().as_raw() || found.mode() & 0o022 != 0 {
            return refuse("it must be a folder that only this user can write in");
        }
        if data.canonicalize().is_ok_and(|data| place.starts_with(data)) {
            return refuse("it is inside the data folder, so a backup would bring it back");
        }
        let path = folder.join(format!("{federation}-{guardian}"));
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        Ok(Self(Arc::new(Mutex::new(Medium::Tmpfs(file)))))
    }

    /// Empties it, as a reboot does.
    pub fn clear(&self) -> Result<(), Error> {
        match &mut *self.0.lock() {
            Medium::Tmpfs(file) => file.set_len(0).map_err(Error::RunFile)?,
            Medium::Process(bytes) => bytes.clear(),
        }
        Ok(())
    }

    /// Takes the operator's word that the data folder has not gone back. Returns false, and changes
    /// nothing, if the file knows how far the guardian has come.
    pub fn confirm(&self) -> Result<bool, Error> {
        let medium = &mut *self.0.lock();
        if medium.read()?.is_some_and(|note| note.run != Run::Confirmed) {
            return Ok(false);
        }
        medium.write(RunNote::CONFIRMED).map(|()| true)
    }

    pub(crate) fn read(&self) -> Result<Option<RunNote>, Error> {
        self.0.lock().read()
    }

    /// A failure must stop the guardian: a file that trails its answers would vouch for a backup.
    pub(crate) fn write(&self, note: RunNote) -> Result<(), Error> {
        self.0.lock().write(note)
    }

    /// Changes the note of a guardian that has passed the freshness check. Fails if it has since returned there.
    pub(crate) fn update(&self, change: impl FnOnce(&mut RunNote)) -> Result<(), Error> {
        let medium = &mut *self.0.lock();
        let mut note = medium.read()?.ok_or(Error::Handover)?;
        change(&mut note);
        medium.write(note)
    }

    /// Returns whether the vote may leave.
    pub(crate) fn note_vote(&self, vote: LastVotes) -> bool {
        let add = |note: &mut RunNote| {
            if let Run::Open(votes) = &mut note.run {
                *votes = votes.merge(vote);
            }
        };
        self.update(add)
            .inspect_err(|error| tracing::error!("a vote is held back: {error}"))
            .is_ok()
    }
}

impl Medium {
    fn read(&self) -> Result<Option<RunNote>, Error> {
        let mut buffer = [0; FILE_BYTES];
        let bytes = match self {
            Self::Tmpfs(file) => {
                let len = file.read_at(&mut buffer, 0).map_err(Error::RunFile)?;
                &buffer[..len]
            }
            Self::Process(bytes) => bytes,
        };
        Ok(decode(bytes).ok())
    }

    /// A kill before a shorter note is cut to length leaves the old `run`, which was true a moment ago.
    fn write(&mut self, note: RunNote) -> Result<(), Error> {
        let contents = encode(&note);
        match self {
            Self::Tmpfs(file) => {
                file.write_all_at(&contents, 0).map_err(Error::RunFile)?;
                if contents.len() < FILE_BYTES {
                    file.set_len(contents.len() as u64).map_err(Error::RunFile)?;
                }
            }
            Self::Process(bytes) => *bytes = contents,
        }
        Ok(())
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{fs::Permissions, os::unix::fs::PermissionsExt};

    use harbormint_ordering::BlockRef;

    use super::*;

    fn open(folder: &Path, data: &Path, guardian: u8) -> io::Result<RunFile> {
        RunFile::open(folder, data, (FederationId([1; 32]), guardian))
    }

    #[test]
    fn a_later_run_of_the_same_guardian_finds_the_last_block_and_votes() {
        let memory = tempfile::tempdir_in("/dev/shm").unwrap();
        let open = |guardian| open(&memory.path().join("run"), "data".as_ref(), guardian).unwrap();
        let (block, none) = (BlockRef { height: 2, digest: [2; 32] }, LastVotes::default());
        assert!(!open(0).note_vote(none) && open(0).confirm().unwrap());
        assert_eq!(open(0).read().unwrap(), Some(RunNote::CONFIRMED));

        open(0).write(RunNote { run: Run::default(), ..RunNote::CONFIRMED }).unwrap();
        open(0).update(|note| note.block = block).unwrap();
        for vote in [LastVotes { notarize: 9, ..none }, LastVotes::up_to(7)] {
            assert!(open(0).note_vote(vote));
        }
        assert!(!open(0).confirm().unwrap());
        let run = Run::Open(LastVotes { notarize: 9, ..LastVotes::up_to(7) });
        assert_eq!(open(0).read().unwrap(), Some(RunNote { block, run, ..RunNote::CONFIRMED }));
        assert_eq!(open(1).read().unwrap(), None);
        open(0).clear().unwrap();
        assert_eq!(open(0).read().unwrap(), None);
    }

    #[test]
    fn a_folder_that_a_backup_or_a_stranger_could_fill_is_refused() {
        let memory = tempfile::tempdir_in("/dev/shm").unwrap();
        let [data, shared, link] = ["data", "shared", "link"].map(|it| memory.path().join(it));
        fs::create_dir(&shared).unwrap();
        fs::set_permissions(&shared, Permissions::from_mode(0o777)).unwrap();
        std::os::unix::fs::symlink(memory.path(), &link).unwrap();
        for (folder, why) in [
            ("/proc".into(), "not on a tmpfs"),
            (data.join("run"), "inside the data folder"),
            (shared, "only this user"),
            (link, "only this user"),
        ] {
            let error = open(&folder, &data, 0).err().expect(why).to_string();
            assert!(error.contains(why), "{error}");
        }
    }
}
