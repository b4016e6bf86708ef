//! One small value that is replaced now and then, and outlives a torn write or a damaged file.
//!
//! ```text
//! NAME.0, NAME.1 = BLAKE3(the rest) | sequence number (8 bytes, little-endian) | value in Borsh
//! ```
//!
//! A value is fsynced in the first copy and then in the second, before anything relies on it. So a
//! crash tears at most one copy, and either copy alone has every value that was relied on.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_runtime::{Blob, Storage, WriteOptions};

use crate::{Error, Partition, Quarantine};

/// A durable value. Only one `Register` of a name may be in use at a time.
pub struct Register<T> {
    quarantine: Quarantine,
    partition: Partition<'static>,
    copies: [File; 2],
    sequence: u64,
    value: Option<T>,
}

struct File {
    name: Vec<u8>,
    contents: Contents,
}

#[derive(PartialEq)]
enum Contents {
    /// The file is missing or empty.
    Blank,
    Damaged,
    Sound(Bytes),
}

impl<T: BorshSerialize + BorshDeserialize> Register<T> {
    /// Takes the newest sound copy, and repairs the other from it. With none, it writes nothing.
    pub async fn open(
        disk: &impl Storage,
        quarantine: &Quarantine,
        partition: Partition<'static>,
        name: &str,
    ) -> Result<Self, Error> {
        Self::open_preferring(disk, quarantine, partition, name, |_| false).await
    }

    /// Like [`Self::open`], but of two sound copies one that `is_safer` wins, even if it is older.
    pub async fn open_preferring(
        disk: &impl Storage,
        quarantine: &Quarantine,
        partition: Partition<'static>,
        name: &str,
        is_safer: fn(&T) -> bool,
    ) -> Result<Self, Error> {
        let copies = [
            File::read::<T>(disk, quarantine, partition, format!("{name}.0")).await?,
            File::read::<T>(disk, quarantine, partition, format!("{name}.1")).await?,
        ];
        let sound = copies.iter().filter_map(|copy| match &copy.contents {
            Contents::Sound(file) => Some((decode::<T>(file)?, file.clone())),
            Contents::Blank | Contents::Damaged => None,
        });
        let best = sound.max_by_key(|((sequence, value), _)| (is_safer(value), *sequence));
        let quarantine = quarantine.clone();
        let mut register = Self { quarantine, partition, copies, sequence: 0, value: None };
        if let Some(((sequence, value), file)) = best {
            register.write(disk, file).await?;
            (register.sequence, register.value) = (sequence, Some(value));
        }
        Ok(register)
    }

    /// The value, or `None` if none was ever set.
    ///
    /// If every copy is damaged it fails with [`Error::Damaged`], at each start until a value is set.
    pub fn get(&self) -> Result<Option<&T>, Error> {
        // While the last copy is blank, damage in the first is a first write that was torn.
        let [.., last] = &self.copies;
        if self.value.is_none() && last.contents == Contents::Damaged {
            let cause = "no copy of it is sound".into();
            return Err(Error::Damaged { file: self.partition.path(&last.name), cause });
        }
        Ok(self.value.as_ref())
    }

    /// Replaces the value durably. If this fails or is cancelled, open the register again before
    /// any other use. It then has the old value or the new one.
    pub async fn set(&mut self, disk: &impl Storage, value: T) -> Result<(), Error> {
        self.sequence += 1;
        let body = borsh::to_vec(&(self.sequence, &value)).expect("memory takes any bytes");
        self.write(disk, [blake3::hash(&body).as_bytes(), &body[..]].concat().into()).await?;
        self.value = Some(value);
        Ok(())
    }

    /// Makes each copy in turn hold `file`, unless it does already.
    async fn write(&mut self, disk: &impl Storage, file: Bytes) -> Result<(), Error> {
        for File { name, contents } in &mut self.copies {
            match contents {
                Contents::Sound(held) if *held == file => continue,
                Contents::Damaged => self.quarantine.take(disk, self.partition, name).await?,
                Contents::Sound(_) | Contents::Blank => {}
            }
            let (blob, old_len) = self.partition.open(disk, name).await?;
            let write = async {
                blob.write_at(0, file.clone(), WriteOptions::default()).await?;
                if old_len > file.len() as u64 {
                    blob.resize(file.len() as u64).await?;
                }
                blob.sync().await
            };
            write.await.map_err(|cause| self.partition.error(name, cause))?;
            *contents = Contents::Sound(file.clone());
        }
        Ok(())
    }
}

impl File {
    async fn read<T: BorshDeserialize>(
        disk: &impl Storage,
        quarantine: &Quarantine,
        partition: Partition<'_>,
        name: String,
    ) -> Result<Self, Error> {
        let name = name.into_bytes();
        debug_assert!(partition.can_hold(&name), "it would be taken for a stray");
        let file = partition.read_whole(disk, &name).await;
        let contents = match file.map_err(|error| quarantine.judge(error)) {
            Ok(file) if file.is_empty() => Contents::Blank,
            Ok(file) if decode::<T>(&file).is_some() => Contents::Sound(file),
            Ok(_) | Err(Error::Damaged { .. }) => Contents::Damaged,
            Err(error) => return Err(error),
        };
        Ok(Self { name, contents })
    }
}

fn decode<T: BorshDeserialize>(file: &[u8]) -> Option<(u64, T)> {
    let (hash, body) = file.split_first_chunk::<32>()?;
    (blake3::hash(body) == *hash).then(|| borsh::from_slice(body).ok())?
}
