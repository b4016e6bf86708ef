//! The durable record of whether a disk remembers all of its guardian's votes.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_codec::Decode as _;
use commonware_cryptography::Crc32;
use commonware_runtime::Storage;
use harbormint_disk::{Error, Partition, Quarantine, Register};
use tracing::warn;

const PARTITION: Partition = Partition::STANDING;

/// Where the first release kept the mark: two files of commonware's metadata store, used in turn.
const FIRST_RELEASE_FILES: [&[u8]; 2] = [b"left", b"right"];

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) enum Mark {
    /// The engine's journal has every vote above this finalization.
    Intact {
        floor: Option<Vec<u8>>,
    },
    Recovering,
    /// Like `Intact`, but the log was damaged, and the new one may still be shorter.
    Refilling {
        floor: Option<Vec<u8>>,
    },
}

impl Mark {
    /// Opens its register. If the copies differ, one that says `Recovering` wins.
    pub async fn open(
        disk: &impl Storage,
        quarantine: &Quarantine,
    ) -> Result<Register<Self>, Error> {
        let is_safer = |mark: &Self| *mark == Self::Recovering;
        let mut register =
            Register::open_preferring(disk, quarantine, PARTITION, "mark", is_safer).await?;
        migrate(disk, quarantine, &mut register).await?;
        Ok(register)
    }

    /// A disk without a legible mark is taken for lost.
    pub fn of(register: &Register<Self>) -> Self {
        let found = register.get().inspect_err(|damage| warn!("{damage}"));
        found.ok().flatten().cloned().unwrap_or(Self::Recovering)
    }
}

/// Moves the first release's mark to `register`. Its files go only once the register has it.
async fn migrate(
    disk: &impl Storage,
    quarantine: &Quarantine,
    register: &mut Register<Mark>,
) -> Result<(), Error> {
    let (mut marks, mut sound, mut damaged) = (Vec::new(), Vec::new(), Vec::new());
    let names = PARTITION.names(disk).await?;
    for name in names.iter().filter(|name| FIRST_RELEASE_FILES.contains(&&name[..])) {
        match PARTITION.read_whole(disk, name).await.map_err(|error| quarantine.judge(error)) {
            Ok(file) if file.is_empty() || decode_first_release(&file).is_some() => {
                marks.extend(decode_first_release(&file));
                sound.push(name);
            }
            Ok(_) | Err(Error::Damaged { .. }) => damaged.push(name),
            Err(error) => return Err(error),
        }
    }
    if let Some((_, mark)) = marks.into_iter().max_by_key(|(sequence, _)| *sequence)
        && register.get() == Ok(None)
    {
        register.set(disk, mark).await?;
    }
    for name in damaged {
        quarantine.take(disk, PARTITION, name).await?;
    }
    for name in sound {
        PARTITION.remove(disk, name).await?;
    }
    Ok(())
}

/// A file is a sequence number, the key 0, the mark after its length, and a CRC-32 of all that.
fn decode_first_release(file: &Bytes) -> Option<(u64, Mark)> {
    let (body, checksum) = file.split_last_chunk()?;
    (Crc32::checksum(body).to_be_bytes() == *checksum).then_some(())?;
    let (sequence, entry) = body.split_first_chunk()?;
    let value = file.slice_ref(entry.strip_prefix(&[0; 8])?);
    let value = Bytes::decode_cfg(value, &(..).into()).ok()?;
    Some((u64::from_be_bytes(*sequence), borsh::from_slice(&value).ok()?))
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{
        Blob as _, ReadOptions, Runner as _, Supervisor as _, WriteOptions,
        deterministic::{Context, FaultConfig, Runner},
    };
    use commonware_storage::metadata::{Config, Metadata};
    use commonware_utils::{probability, sequence::U64};

    use super::*;
    use crate::wire::encode;

    /// Writes `marks` in turn with the library that the first release used.
    async fn write_as_first_release(disk: &Context, marks: &[Mark]) {
        let config = Config { partition: "old".into(), codec_config: ((..).into(), ()) };
        let mut store = Metadata::<_, U64, Vec<u8>>::init(disk.child("old"), config).await.unwrap();
        for mark in marks {
            store = store.put_sync(U64::new(0), encode(mark)).await.unwrap();
        }
        drop(store);
        for name in FIRST_RELEASE_FILES {
            let (from, len) = disk.open("old", name).await.unwrap();
            let bytes = from.read_at(0, len as usize, ReadOptions::default()).await.unwrap();
            let (to, _) = PARTITION.open(disk, name).await.unwrap();
            to.write_at(0, bytes.coalesce().freeze(), WriteOptions::SYNC).await.unwrap();
        }
    }

    #[test]
    fn the_first_releases_last_mark_is_kept_wherever_its_migration_is_cut_short() {
        let floor = Some(vec![7; 400]);
        let marks = [
            Mark::Intact { floor: None },
            Mark::Recovering,
            Mark::Recovering,
            Mark::Intact { floor: floor.clone() },
            Mark::Refilling { floor },
        ];
        for seed in 0..200 {
            let written = &marks[..=seed as usize % marks.len()];
            let ((), disk) = Runner::seeded(seed).start_and_recover(async |disk| {
                write_as_first_release(&disk, written).await;
                let rate = Some(probability!(0.2));
                *disk.storage_fault_config().write() =
                    FaultConfig { sync_rate: rate, remove_rate: rate, ..Default::default() };
                drop(Mark::open(&disk, &Quarantine::default()).await);
            });
            Runner::from(disk).start(async |disk| {
                *disk.storage_fault_config().write() = FaultConfig::default();
                let register = Mark::open(&disk, &Quarantine::default()).await.unwrap();
                assert_eq!(register.get(), Ok(written.last()));
                assert_eq!(PARTITION.names(&disk).await.unwrap(), [b"mark.0", b"mark.1"]);
            });
        }
    }
}
