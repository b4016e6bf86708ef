//! Reads the engine's journal at a start, before the engine does, and judges whether it is whole.

use std::num::NonZeroUsize;

use commonware_consensus::simplex::{scheme::ed25519::Scheme, types::Artifact};
use commonware_cryptography::certificate::Verifier as _;
use commonware_runtime::{ReadOptions, Storage, buffer::paged::CacheRef};
use commonware_storage::journal::{Error as JournalError, segmented::variable as journal};
use commonware_utils::{NZU16, NZUsize};
use harbormint_disk::{Error as FileError, Partition, Quarantine};
use harbormint_runtime::Overlay;
use tracing::warn;

use super::{
    inspected::inspected,
    mirror::MirroredDisk,
    spare,
    vote_watermark::{Lengths, VoteWatermark, view_of},
};
use crate::{
    Error, Runtime,
    limits::{JOURNAL_PAGE_BYTES, JOURNAL_PAGE_FOOTER_BYTES},
    votes::{Finalization, Vote, voter},
};

pub(crate) const BUFFER_BYTES: NonZeroUsize = NZUsize!(16 << 10);
const PARTITION: Partition = Partition::VOTES;
const NAME: &str = "the vote journal";

/// What the journal holds, all of it fsynced.
#[derive(Default)]
pub(crate) struct Journal {
    /// Our recent votes.
    pub votes: Vec<Vote>,
    /// The last finalization.
    pub last: Option<Finalization>,
    pub lengths: Lengths,
}

impl Journal {
    /// Gives the journal a section, if only an empty one. It prunes none until it has a later one,
    /// so from then on a journal without a section has been lost.
    pub async fn create(storage: &impl Storage) -> Result<(), Error> {
        PARTITION.open(storage, &0_u64.to_be_bytes()).await?;
        Ok(())
    }

    /// Whether it has another section than that.
    pub async fn is_used(storage: &impl Storage) -> Result<bool, Error> {
        Ok(PARTITION.names(storage).await?.iter().any(|name| *name != 0_u64.to_be_bytes()))
    }

    /// Reads the journal of guardian `me`. A section that has rotted outright is added to `synced`.
    pub async fn read<E: Runtime>(
        context: E,
        (scheme, me): (&Scheme, u8),
        quarantine: &Quarantine,
        (watermark, synced): (&VoteWatermark<E::Blob>, &mut Lengths),
    ) -> Result<Self, Error> {
        let names = PARTITION.names(&context).await?;
        if names.is_empty() {
            return Err(Error::damaged(NAME, "it is missing"));
        }
        for name in names {
            let read = async {
                let (file, len) = PARTITION.open(&context, &name).await?;
                PARTITION.read(&name, &file, 0, len as usize).await
            };
            // A bad header or sector costs this section alone.
            if let Err(error) = read.await.map_err(|it| quarantine.judge(it)) {
                let FileError::Damaged { .. } = error else { return Err(error.into()) };
                warn!("{error}");
                watermark.condemn(synced, Vec::from_iter(view_of(&name))).await?;
                quarantine.take(&context, PARTITION, &name).await?;
            }
        }
        watermark.condemn(synced, spare::rotten(&context).await?).await?;
        spare::mend(&context, quarantine, synced).await?;
        let disk = inspected(context.child("file"), PARTITION, quarantine.clone());
        let context = Overlay::new(context).with_disk(MirroredDisk(disk));
        let config = journal::Config {
            partition: PARTITION.name.into(),
            compression: None,
            codec_config: scheme.certificate_codec_config(),
            page_cache: page_cache(),
            write_buffer: BUFFER_BYTES,
        };
        let journal = journal::Journal::init(context, config).await.map_err(unreadable)?;
        let replay = journal.replay(0, 0, BUFFER_BYTES, ReadOptions::default()).await;
        let mut replay = replay.map_err(unreadable)?;
        let Self { mut votes, mut last, mut lengths } = Self::default();
        while let Some(entry) = replay.next().await {
            let (view, _, _, artifact) = entry.map_err(unreadable)?;
            lengths.insert(view, 0);
            match artifact {
                Artifact::Notarize(vote) => votes.push(Vote::Notarize(vote)),
                Artifact::Nullify(vote) => votes.push(Vote::Nullify(vote)),
                Artifact::Finalize(vote) => votes.push(Vote::Finalize(vote)),
                Artifact::Finalization(finalization) => last = Some(finalization),
                _ => {}
            }
        }
        if votes.first().is_some_and(|vote| voter(scheme, vote) != Some(me)) {
            return Err(Error::damaged(NAME, "it is another guardian's"));
        }
        // After a mere kill we may have read what was never fsynced, and we are about to rely on it.
        let journal =
            replay.finish().map_err(Error::disk)?.sync_all().await.map_err(Error::disk)?;
        for (view, length) in &mut lengths {
            *length = journal.size(*view).map_err(Error::disk)?;
        }
        Ok(Self { votes, last, lengths })
    }

    /// Fails if it lacks anything that was `synced` in a view above `decided_view`. What it has
    /// lost up to there does not matter, since the engine will sign only above it.
    pub fn check(&self, synced: &Lengths, decided_view: u64) -> Result<(), Error> {
        let mut undecided = synced.range(decided_view + 1..);
        match undecided.find(|(view, length)| self.lengths.get(view).unwrap_or(&0) < *length) {
            Some((view, _)) => {
                let file = PARTITION.path(&view.to_be_bytes());
                Err(Error::damaged(NAME, format_args!("{file} has lost an entry")))
            }
            None => Ok(()),
        }
    }
}

pub(crate) fn page_cache() -> CacheRef {
    CacheRef::new(NZU16!((JOURNAL_PAGE_BYTES - JOURNAL_PAGE_FOOTER_BYTES) as u16), NZUsize!(64))
}

fn unreadable(cause: JournalError) -> Error {
    match cause {
        JournalError::Runtime(cause) => Error::reading(PARTITION, cause),
        _ => Error::damaged(NAME, cause),
    }
}
