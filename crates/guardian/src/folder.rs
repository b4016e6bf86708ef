//! The data folder: making it, and the small files in it that are written whole.

use commonware_runtime::{Blob, Error as DiskError, ReadOptions, Storage, WriteOptions};
use harbormint_protocol::{Federation, hash};

use crate::{Certified, Error, Runtime, checkpoint::shelf};

const OWNER: &str = "federation";

/// Makes the data folder of a guardian that has never voted. `opening` is for benchmarks.
///
/// Only the ceremony may call this. A guardian whose folder was lost starts with an empty one.
pub async fn initialize_folder<E: Runtime>(
    context: E,
    federation: &Federation,
    opening: Option<&Certified>,
) -> Result<(), Error> {
    claim(&context, federation).await?;
    if let Some(opening) = opening {
        shelf::write(&context, opening).await?;
    }
    Ok(harbormint_ordering::initialize(context).await?)
}

/// Marks the folder as this federation's, unless it is another's.
pub(crate) async fn claim(disk: &impl Storage, federation: &Federation) -> Result<(), Error> {
    // The name says it all, so there is nothing that a crash could tear.
    let name = hash("harbormint/1/folder", &federation.id()).0;
    match &names(disk, OWNER).await?[..] {
        [] => write(disk, OWNER, &name, Vec::new()).await,
        [owner] if *owner == name => Ok(()),
        _ => Err(Error::ForeignFolder),
    }
}

/// Every file in a partition, by name. One that cannot be read counts as empty.
pub(crate) async fn read_all(
    disk: &impl Storage,
    partition: &str,
) -> Result<Vec<(Vec<u8>, Vec<u8>)>, Error> {
    let mut files = Vec::new();
    for name in names(disk, partition).await? {
        let read = async {
            let (blob, len) = disk.open(partition, &name).await?;
            blob.read_at(0, len as usize, ReadOptions::default()).await
        };
        let bytes = read.await.map(|bytes| bytes.coalesce().as_ref().to_vec());
        files.push((name, bytes.unwrap_or_default()));
    }
    Ok(files)
}

/// Makes a durable file. A crash may leave it torn, so its contents must prove themselves.
pub(crate) async fn write(
    disk: &impl Storage,
    partition: &str,
    name: &[u8],
    bytes: Vec<u8>,
) -> Result<(), Error> {
    remove(disk, partition, name).await?;
    let (blob, _) = disk.open(partition, name).await.map_err(Error::Disk)?;
    blob.write_at(0, bytes, WriteOptions::default()).await.map_err(Error::Disk)?;
    blob.sync().await.map_err(Error::Disk)
}

pub(crate) async fn remove(disk: &impl Storage, partition: &str, name: &[u8]) -> Result<(), Error> {
    match disk.remove(partition, Some(name)).await {
        Ok(()) | Err(DiskError::BlobMissing(..) | DiskError::PartitionMissing(_)) => Ok(()),
        Err(error) => Err(Error::Disk(error)),
    }
}

async fn names(disk: &impl Storage, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
    let mut names = match disk.scan(partition).await {
        Err(DiskError::PartitionMissing(_)) => Vec::new(),
        names => names.map_err(Error::Disk)?,
    };
    names.sort_unstable();
    Ok(names)
}
