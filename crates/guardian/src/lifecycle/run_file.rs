//! The run file: the last block behind this guardian's answers, kept in its machine's memory.
//!
//! It outlasts a kill or an upgrade, and no backup has it. So a guardian whose ledger contains that
//! block can start without the reserve. A reboot takes the file, which costs only that shortcut.

use std::{
    fs::{self, DirBuilder, File},
    io,
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt},
    path::Path,
    sync::Arc,
};

use commonware_utils::sync::Mutex;
use harbormint_protocol::{Era, FederationId, GuardianId, decode, encode};

use super::lineage::BlockId;
use crate::Error;

/// An era, a height and a digest. One write of so little is never cut short by a kill.
const FILE_BYTES: usize = 32 + 8 + 32;
/// What Linux's `statfs` calls a tmpfs.
const TMPFS_MAGIC: i64 = 0x0102_1994;

/// Where a guardian notes the last block that it has answered from. Clones share the contents.
///
/// The default is in this process's memory, and lasts for as long as any clone.
#[derive(Clone)]
pub struct RunFile(Arc<Medium>);

enum Medium {
    Tmpfs(File),
    Process(Mutex<Vec<u8>>),
}

impl Default for RunFile {
    fn default() -> Self {
        Self(Arc::new(Medium::Process(Mutex::default())))
    }
}

impl RunFile {
    /// Opens a guardian's file in `folder`, unless a backup or another user could put one there.
    pub(crate) fn open(
        folder: &Path,
        data: &Path,
        (federation, guardian): (FederationId, GuardianId),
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
        Ok(Self(Arc::new(Medium::Tmpfs(file))))
    }

    /// Empties it, as a reboot does.
    pub fn clear(&self) -> Result<(), Error> {
        match &*self.0 {
            Medium::Tmpfs(file) => file.set_len(0).map_err(Error::RunFile)?,
            Medium::Process(bytes) => bytes.lock().clear(),
        }
        Ok(())
    }

    /// The block that it names, if that is of `era`.
    pub(crate) fn read(&self, era: Era) -> Result<Option<BlockId>, Error> {
        Ok(self.contents()?.and_then(|(its_era, block)| (its_era == era).then_some(block)))
    }

    /// The block that it names, and that block's era.
    pub(crate) fn contents(&self) -> Result<Option<(Era, BlockId)>, Error> {
        let bytes = match &*self.0 {
            Medium::Tmpfs(file) => {
                let mut bytes = vec![0; FILE_BYTES];
                let len = file.read_at(&mut bytes, 0).map_err(Error::RunFile)?;
                bytes.truncate(len);
                bytes
            }
            Medium::Process(bytes) => bytes.lock().clone(),
        };
        Ok(decode(&bytes).ok())
    }

    /// A failure must stop the guardian: a file that trails its answers would vouch for a backup.
    pub(crate) fn write(&self, era: Era, block: BlockId) -> Result<(), Error> {
        let contents = encode(&(era, block));
        match &*self.0 {
            Medium::Tmpfs(file) => file.write_all_at(&contents, 0).map_err(Error::RunFile)?,
            Medium::Process(bytes) => *bytes.lock() = contents,
        }
        Ok(())
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{fs::Permissions, os::unix::fs::PermissionsExt};

    use super::*;

    fn open(folder: &Path, data: &Path, guardian: u8) -> io::Result<RunFile> {
        RunFile::open(folder, data, (FederationId([1; 32]), GuardianId(guardian)))
    }

    #[test]
    fn a_later_run_of_the_same_guardian_and_era_finds_the_last_block() {
        let memory = tempfile::tempdir_in("/dev/shm").unwrap();
        let open = |guardian| open(&memory.path().join("run"), "data".as_ref(), guardian).unwrap();
        let [first, last] = [1, 2].map(|height| BlockId { height, digest: [height as u8; 32] });
        open(0).write(Era::FIRST, first).and(open(0).write(Era::FIRST, last)).unwrap();
        assert_eq!(open(0).read(Era::FIRST).unwrap(), Some(last));
        assert_eq!(open(0).read(Era([1; 32])).unwrap(), None);
        assert_eq!(open(1).read(Era::FIRST).unwrap(), None);
        open(0).clear().unwrap();
        assert_eq!(open(0).read(Era::FIRST).unwrap(), None);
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
