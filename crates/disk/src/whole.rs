//! Small files that are written once and read whole.
//!
//! ```text
//! file = state (1 byte) | BLAKE3(contents) | contents
//! ```
//!
//! A bad hash alone would not tell rot from a write that a crash cut short. So the state says
//! "unfinished" until all the rest is fsynced. A single byte cannot be torn.

use bytes::Bytes;
use commonware_runtime::{Blob, Storage, WriteOptions};

use crate::{Error, Partition, Quarantine, flipped_bit};

/// No bit of one is as in the other, and neither is what a blank or erased sector holds.
const UNFINISHED: u8 = 0x5a;
const FINISHED: u8 = 0xa5;
/// The state and the hash.
const PREFIX_BYTES: usize = 1 + blake3::OUT_LEN;
/// To search a file of this length for a flipped bit takes about half a minute.
const SEARCHED_BYTES_MAX: u64 = 2 << 20;

/// Makes a durable file. If a finished one of that name exists, it stays as it is.
pub async fn write(
    disk: &impl Storage,
    partition: Partition<'_>,
    name: &[u8],
    contents: &[u8],
) -> Result<(), Error> {
    debug_assert!(partition.can_hold(name), "it would be taken for a stray");
    let (blob, len) = partition.open(disk, name).await?;
    if !is_unfinished(&partition.read(name, &blob, 0, len as usize).await?) {
        return Ok(());
    }
    let write = async {
        if len > 0 {
            blob.resize(0).await?;
        }
        let body = [blake3::hash(contents).as_bytes(), contents].concat();
        for (offset, bytes) in [(0, vec![UNFINISHED]), (1, body), (0, vec![FINISHED])] {
            blob.write_at(offset, bytes, WriteOptions::default()).await?;
            blob.sync().await?;
        }
        Ok(())
    };
    write.await.map_err(|cause| partition.error(name, cause))
}

/// The name and contents of every sound file, by name. Damaged files are moved aside, and
/// unfinished ones deleted.
pub async fn read_all(
    disk: &impl Storage,
    quarantine: &Quarantine,
    partition: Partition<'_>,
) -> Result<Vec<(Vec<u8>, Bytes)>, Error> {
    let mut files = Vec::new();
    for name in partition.names(disk).await? {
        match read(disk, partition, &name).await.map_err(|error| quarantine.judge(error)) {
            Ok(Some(contents)) => files.push((name, contents)),
            Ok(None) => partition.remove(disk, &name).await?,
            Err(damage @ Error::Damaged { .. }) => {
                tracing::warn!("{damage}");
                quarantine.take(disk, partition, &name).await?;
            }
            Err(error) => return Err(error),
        }
    }
    Ok(files)
}

/// What is left of the contents of a file that was moved aside, if a copy of it can be read.
pub async fn read_unchecked(
    disk: &impl Storage,
    quarantine: &Quarantine,
    partition: Partition<'_>,
    name: &[u8],
) -> Result<Option<Vec<u8>>, Error> {
    for (blob, len) in quarantine.open_copies(disk, partition, name).await? {
        if let Ok(bytes) = partition.read(name, &blob, 0, len as usize).await
            && bytes.len() > PREFIX_BYTES
        {
            return Ok(Some(bytes[PREFIX_BYTES..].to_vec()));
        }
    }
    Ok(None)
}

/// If no file is sound, undoes one flipped bit in each, the last by name first, and keeps a copy.
///
/// The search is slow, so this is for files of which one is enough, and that peers may have lost too.
pub async fn mend_last_copies(
    disk: &impl Storage,
    quarantine: &Quarantine,
    partition: Partition<'_>,
) -> Result<(), Error> {
    let mut rotten = Vec::new();
    for name in partition.names(disk).await?.into_iter().rev() {
        let found = async {
            let (blob, len) = partition.open(disk, &name).await?;
            Ok((partition.read(&name, &blob, 0, len as usize).await?, blob, len))
        };
        match found.await.map_err(|error| quarantine.judge(error)) {
            Ok((bytes, ..)) if contents(&bytes).is_some() => return Ok(()),
            Ok((bytes, _, len)) if is_unfinished(&bytes) || len > SEARCHED_BYTES_MAX => {}
            Ok(file) => rotten.push((name, file)),
            Err(Error::Damaged { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    for (name, (bytes, blob, len)) in rotten {
        let Some((offset, byte)) = correction(&bytes) else { continue };
        quarantine.keep_copy(disk, partition, &name, (&blob, len)).await?;
        tracing::warn!(file = %partition.path(&name), "undoing a flipped bit");
        let written = blob.write_at(offset as u64, vec![byte], WriteOptions::SYNC).await;
        written.map_err(|cause| partition.error(&name, cause))?;
    }
    Ok(())
}

/// The place and true value of the byte in which one bit has flipped, if that is all the damage.
fn correction(file: &[u8]) -> Option<(usize, u8)> {
    let mut sound = file.to_vec();
    let (prefix, rest) = sound.split_at_mut_checked(PREFIX_BYTES)?;
    let fits = |prefix: &[u8], hash: blake3::Hash| prefix[0] == FINISHED && hash == prefix[1..];
    let hash = blake3::hash(rest);
    if !flipped_bit::try_each(prefix, PREFIX_BYTES, |prefix| fits(prefix, hash)) {
        flipped_bit::undo(rest, |hash| fits(prefix, hash));
    }
    sound.into_iter().enumerate().find(|&(offset, byte)| byte != file[offset])
}

/// `None` if it is unfinished.
async fn read(
    disk: &impl Storage,
    partition: Partition<'_>,
    name: &[u8],
) -> Result<Option<Bytes>, Error> {
    let (blob, len) = partition.open(disk, name).await?;
    let bytes = partition.read(name, &blob, 0, len as usize).await?;
    if is_unfinished(&bytes) {
        return Ok(None);
    }
    let Some(contents) = contents(&bytes) else {
        return Err(Error::Damaged { file: partition.path(name), cause: "bad checksum".into() });
    };
    // After a mere kill we may have read what was never fsynced, and we are about to rely on it.
    blob.sync().await.map_err(|cause| partition.error(name, cause))?;
    Ok(Some(bytes.slice_ref(contents)))
}

fn is_unfinished(file: &[u8]) -> bool {
    matches!(file, [] | [_] | [UNFINISHED, ..])
}

fn contents(file: &[u8]) -> Option<&[u8]> {
    let (hash, contents) = file.strip_prefix(&[FINISHED])?.split_first_chunk::<32>()?;
    (blake3::hash(contents) == *hash).then_some(contents)
}
