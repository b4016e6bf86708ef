//! An operator's word that a copy of a data folder is the newest that there is.

use std::path::Path;

use commonware_runtime::Runner;
use harbormint_disk::{Anchoring, Folder, Partition};
use harbormint_protocol::Era;

use super::{runner, wait_until_free};
use crate::{Error, era::Provenance, lifecycle::securing::Anchored};

/// Makes the folder of a stopped guardian the original. It must still hold all the reserve's rows.
pub fn confirm_copy(data: &Path) -> Result<(), Error> {
    if !data.join(Partition::OWNER.name).is_dir() {
        return Err(Error::Config(format!("{} is no guardian's data folder", data.display())));
    }
    wait_until_free(data)?;
    let folder = Folder::at(data);
    runner(data, 1).start(|context| async move {
        folder.check_versions(&context).await?;
        let note: Anchored = (Era::FIRST, 0, Provenance::Original);
        Ok(Anchoring::open(&context, &folder, note).await?.renew(&context, note).await?)
    })
}
