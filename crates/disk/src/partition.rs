//! The kinds of file in a data folder, and the version of each.

use std::ops::RangeInclusive;

use bytes::Bytes;
use commonware_runtime::{Blob, BlobVersion, Error as RuntimeError, ReadOptions, Storage};

use crate::Error;

/// One kind of file. On a real disk it is a folder, in which each file's name is written in hex.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partition<'a> {
    /// The folder's name.
    pub name: &'a str,
    /// The version of its files' format, which each has in its header. Raise it with any change
    /// to their bytes, also one that comes with a new release of commonware.
    pub version: u16,
}

impl Partition<'static> {
    /// An empty file whose name says which federation the folder belongs to.
    ///
    /// Its version is that of the folder as a whole. Version 2 keeps earlier releases away from new
    /// kinds of record and entry, which they would take for damage or skip.
    pub const OWNER: Self = Self { name: "federation", version: 2 };
    /// An empty file whose name is the identity of the guardian that has run on the folder.
    pub const GUARDIAN: Self = Self { name: "guardian", version: 1 };
    /// The newest certified checkpoints.
    pub const CHECKPOINTS: Self = Self { name: "checkpoints", version: 3 };
    /// The spent set and the records.
    pub const SEGMENTS: Self = Self { name: "segments", version: 2 };
    /// Where an earlier release kept the digest of each block. A start deletes it.
    pub const LINEAGE: Self = Self { name: "lineage", version: 1 };
    /// Proofs against cheats.
    pub const PROOFS: Self = Self { name: "proofs", version: 1 };
    /// A receipt that the ledger has lost.
    pub const HALT: Self = Self { name: "halt", version: 1 };
    /// Recent batches and blocks.
    pub const LOG: Self = Self { name: "ordering-log", version: 1 };
    /// How far the log and the vote journal have been fsynced.
    pub const WATERMARK: Self = Self { name: "ordering-synced", version: 1 };
    /// The consensus engine's journal.
    pub const VOTES: Self = Self { name: "ordering-votes", version: 2 };
    /// Whether this disk remembers all of the guardian's votes.
    pub const STANDING: Self = Self { name: "ordering-standing", version: 1 };
    /// The last things that each peer signed.
    pub const PEERS: Self = Self { name: "ordering-peers", version: 1 };
    /// Small values, each in a [`Register`](crate::Register).
    pub const STATE: Self = Self { name: "state", version: 1 };

    /// Which segments hold which keys.
    pub const INDEX: Self = Self { name: "index", version: 1 };
    /// Where each page of a segment begins.
    pub const OUTLINES: Self = Self { name: "outlines", version: 1 };

    /// All that a data folder holds, apart from the quarantine, the index and the outlines. The last
    /// two follow from the segments, so one that is damaged or of another version is just made again.
    pub const ALL: &[Self] = &[
        Self::OWNER,
        Self::GUARDIAN,
        Self::CHECKPOINTS,
        Self::SEGMENTS,
        Self::LINEAGE,
        Self::PROOFS,
        Self::HALT,
        Self::LOG,
        Self::WATERMARK,
        Self::VOTES,
        Self::STANDING,
        Self::PEERS,
        Self::STATE,
    ];
}

impl Partition<'_> {
    /// Whether a file of this name can be its own. Any other is a stray, and is left alone.
    ///
    /// Only the name counts, since damage may leave nothing else to know a file by.
    pub fn can_hold(self, name: &[u8]) -> bool {
        match self {
            Partition::OWNER | Partition::GUARDIAN | Partition::SEGMENTS => name.len() == 32,
            Partition::CHECKPOINTS | Partition::LINEAGE | Partition::LOG | Partition::VOTES => {
                name.len() == 8
            }
            Partition::PROOFS => str::from_utf8(name).is_ok_and(is_charge),
            Partition::HALT => name == b"receipt",
            Partition::WATERMARK => matches!(name, b"end" | b"votes"),
            Partition::STANDING => is_register(name) || matches!(name, b"left" | b"right"),
            Partition::PEERS => matches!(name, b"a" | b"b"),
            Partition::STATE => is_register(name),
            _ => true,
        }
    }

    /// The names of its files, sorted.
    pub async fn names(self, disk: &impl Storage) -> Result<Vec<Vec<u8>>, Error> {
        let mut names = self.names_with_strays(disk).await?;
        names.retain(|name| self.can_hold(name));
        Ok(names)
    }

    pub(crate) async fn names_with_strays(
        self,
        disk: &impl Storage,
    ) -> Result<Vec<Vec<u8>>, Error> {
        let mut names = match disk.scan(self.name).await {
            Err(RuntimeError::PartitionMissing(_)) => Vec::new(),
            names => names.map_err(|cause| Error::unreadable(self.name, cause))?,
        };
        names.sort_unstable();
        Ok(names)
    }

    /// A file and its length. One that does not exist is made.
    pub async fn open<E: Storage>(self, disk: &E, name: &[u8]) -> Result<(E::Blob, u64), Error> {
        let opened = disk.open_versioned(self.name, name, self.versions()).await;
        opened.map(|(blob, len, _)| (blob, len)).map_err(|cause| self.error(name, cause))
    }

    /// Reads `len` bytes of the open file `name`.
    pub async fn read(
        self,
        name: &[u8],
        blob: &impl Blob,
        offset: u64,
        len: usize,
    ) -> Result<Bytes, Error> {
        let read = blob.read_at(offset, len, ReadOptions::default()).await;
        Ok(read.map_err(|cause| self.read_error(name, cause))?.coalesce().freeze().into())
    }

    /// All of a small file, which is durable by then. One that does not exist is empty, and is not made.
    pub async fn read_whole(self, disk: &impl Storage, name: &[u8]) -> Result<Bytes, Error> {
        if !self.names(disk).await?.iter().any(|found| found == name) {
            return Ok(Bytes::new());
        }
        let (blob, len) = self.open(disk, name).await?;
        let bytes = self.read(name, &blob, 0, len as usize).await?;
        blob.sync().await.map_err(|cause| self.error(name, cause))?;
        Ok(bytes)
    }

    /// Deletes a file, if it exists.
    pub async fn remove(self, disk: &impl Storage, name: &[u8]) -> Result<(), Error> {
        match disk.remove(self.name, Some(name)).await {
            Ok(()) | Err(RuntimeError::BlobMissing(..) | RuntimeError::PartitionMissing(_)) => {
                Ok(())
            }
            Err(cause) => Err(self.error(name, cause)),
        }
    }

    /// What to give to [`Storage::open_versioned`].
    pub fn versions(self) -> RangeInclusive<BlobVersion> {
        BlobVersion::new(self.version)..=BlobVersion::new(self.version)
    }

    /// What an error of the runtime says about the file `name`.
    pub fn error(self, name: &[u8], cause: RuntimeError) -> Error {
        let file = self.path(name);
        match cause {
            RuntimeError::BlobVersionMismatch { found, .. } => {
                Error::Version { file, found: found.get(), known: self.version }
            }
            RuntimeError::ReadFailed => Error::unreadable(file, cause),
            _ if Error::is_damage(&cause) => Error::Damaged { file, cause: cause.to_string() },
            _ => Error::failed(file, cause),
        }
    }

    /// The same for an error in reading it, of which a full disk is never the cause.
    pub fn read_error(self, name: &[u8], cause: RuntimeError) -> Error {
        match self.error(name, cause) {
            Error::Failed { file, cause } => Error::Unreadable { file, cause },
            error => error,
        }
    }

    /// Where the file `name` lies in the data folder.
    pub fn path(self, name: &[u8]) -> String {
        format!("{}/{}", self.name, hex::encode(name))
    }
}

/// A guardian's number and its offence, as in `3-double_vote`.
fn is_charge(name: &str) -> bool {
    name.split_once('-')
        .is_some_and(|(guardian, offence)| guardian.parse::<u8>().is_ok() && !offence.is_empty())
}

/// Whether a register can have a file of this name.
fn is_register(name: &[u8]) -> bool {
    matches!(name, [.., b'.', b'0' | b'1'])
}
