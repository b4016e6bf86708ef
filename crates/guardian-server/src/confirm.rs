//! An operator's word that a data folder is the newest that its guardian has.

use std::path::Path;

use commonware_runtime::Runner;
use harbormint_disk::{Anchoring, Folder, Partition};
use harbormint_protocol::Era;
use harbormint_recovery::folder::{AnchorNote, Occasion};

use super::{Config, runner, wait_until_free};
use harbormint_guardian::Error;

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
    wait_until_free(data)?;
    let folder = Folder::at(data);
    runner(data, 1).start(|context| async move {
        folder.check_versions(&context).await?;
        let note = AnchorNote { era: Era::FIRST, height: 0, occasion: Occasion::Opened };
        Ok(Anchoring::open(&context, &folder, note).await?.renew(&context, note).await?)
    })
}

impl Config {
    /// [`confirm_copy`], and lets the guardian open without the reserve and its peers until the next
    /// reboot. That word goes into the run file, so that no image of the disk has it.
    pub fn confirm(&self) -> Result<Confirmation, Error> {
        let (federation, _, me) = self.identify()?;
        let run_file = self.run_file((federation.id(), me))?;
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
