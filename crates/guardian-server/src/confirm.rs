//! An operator's word that a data folder is the newest that its guardian has.

use std::path::Path;

use commonware_runtime::Runner;
use harbormint_disk::{Anchoring, Folder, Partition};
use harbormint_recovery::folder::AnchorNote;

use super::{Config, lock_folder, runner};
use crate::Error;

/// What an operator's word has done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Confirmation {
    /// Whether the guardian runs. Its folder then keeps its anchor, so a copy stays one.
    pub is_running: bool,
    /// Whether the word is in the run file. It is not if there can be none, or it knows better.
    pub is_in_run_file: bool,
}

/// Makes the folder of a stopped guardian the original. It must still pass the freshness check.
pub fn confirm_copy(data: &Path) -> Result<(), Error> {
    if !data.join(Partition::OWNER.name).is_dir() {
        return Err(Error::Config(format!("{} is no guardian's data folder", data.display())));
    }
    let _lock = lock_folder(data)?;
    let folder = Folder::at(data);
    runner(data, 1).start(|context| async move {
        folder.check_versions(&context).await?;
        let note = AnchorNote::VOUCHED;
        Ok(Anchoring::open(&context, &folder, note).await?.renew(&context, note).await?)
    })
}

impl Config {
    /// [`confirm_copy`], and lets the guardian open without the reserve and its peers until the next
    /// reboot. That word goes into the run file, so that no image of the disk has it.
    pub fn confirm(&self) -> Result<Confirmation, Error> {
        let (federation, keys, _) = self.identify()?;
        let run_file = self.run_file(&federation, &keys)?;
        let is_running = match confirm_copy(&self.data) {
            Err(Error::FolderInUse(_)) => true,
            confirmed => confirmed.map(|()| false)?,
        };
        Ok(Confirmation {
            is_running,
            is_in_run_file: run_file.map_or(Ok(false), |it| it.confirm())?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guardian_that_has_yet_to_start_its_runtime_already_has_the_folder() {
        let data = tempfile::tempdir().unwrap();
        std::fs::create_dir(data.path().join(Partition::OWNER.name)).unwrap();
        let starting = lock_folder(data.path()).unwrap();
        assert!(matches!(confirm_copy(data.path()), Err(Error::FolderInUse(_))));
        drop(starting);
        confirm_copy(data.path()).unwrap();
    }
}
