//! The data folder: making it, and seeing that it is ours before anything in it is touched.

use commonware_runtime::Storage;
use harbormint_disk::{Anchoring, Error as FileError, Folder, Partition};
use harbormint_protocol::{Federation, GuardianKeys, encode, hash};
use harbormint_recovery::folder::AnchorNote;

use crate::{Certified, Error, Runtime, checkpoint::store};

/// Makes the data folder of a guardian that has never voted. Its ledger begins at `opening`, if given.
///
/// Its anchor tells it from a folder that has been emptied. It passes the freshness check like any other, so it
/// cannot reopen a mint that has had a ledger.
pub async fn initialize_folder<E: Runtime>(
    context: E,
    folder: &Folder,
    federation: &Federation,
    opening: Option<&Certified>,
) -> Result<(), Error> {
    claim(&context, folder, federation, async {}).await?;
    Anchoring::open(&context, folder, AnchorNote::VOUCHED).await?;
    if let Some(opening) = opening {
        store::write(&context, opening).await?;
    }
    Ok(harbormint_ordering::initialize(context).await?)
}

/// Marks the folder as this federation's, and as of this version, unless it is another's or of a later one.
///
/// The release that wrote an older folder can run on it until a quorum has `upgraded`. Nothing else
/// changes before the new marker is durable, so a crash while there is none does no harm.
pub(crate) async fn claim(
    disk: &impl Storage,
    folder: &Folder,
    federation: &Federation,
    upgraded: impl Future<Output = ()>,
) -> Result<(), Error> {
    // The name says it all, so there is nothing that a crash could tear.
    let name = hash("harbormint/1/folder", &federation.id()).0;
    folder.check_versions(disk).await?;
    if Partition::OWNER.names(disk).await?.iter().any(|owner| *owner != name) {
        return Err(Error::ForeignFolder);
    }
    let quarantine = folder.quarantine();
    match quarantine.open_or_replace(disk, Partition::OWNER, &name).await {
        Err(FileError::Version { .. }) => {
            upgraded.await;
            Partition::OWNER.remove(disk, &name).await?;
        }
        opened => return Ok(opened.map(drop)?),
    }
    Partition::OWNER.open(disk, &name).await?;
    Ok(())
}

/// Marks the folder as this guardian's and readies its files, unless another has run on it. The votes
/// in it are that one's.
pub(crate) async fn occupy(
    disk: &impl Storage,
    folder: &Folder,
    keys: &GuardianKeys,
) -> Result<(), Error> {
    let (partition, name) = (Partition::GUARDIAN, encode(&keys.identity.public()));
    if let Some(other) = partition.names(disk).await?.iter().find(|other| **other != name) {
        return Err(Error::AnothersFolder(partition.path(other)));
    }
    folder.quarantine().open_or_replace(disk, partition, &name).await?;
    folder.prepare(disk).await?;
    for name in Partition::LINEAGE.names(disk).await? {
        Partition::LINEAGE.remove(disk, &name).await?;
    }
    Ok(())
}
