//! The engine's votes on disk, and the checks that tell whether all of them are still there.

pub(super) mod fail_stop;
pub(super) mod inspected;
pub(super) mod journal;
pub(super) mod mirror;
pub(super) mod spare;
pub(super) mod stock;
pub(super) mod vote_watermark;

use commonware_consensus::{Viewable as _, simplex::scheme::ed25519::Scheme};
use commonware_runtime::{Blob, Storage};
use harbormint_disk::{Partition, Quarantine};

use crate::{Error, Runtime, votes::Finalization};
use journal::Journal;
use vote_watermark::{Lengths, VoteWatermark};

/// The journal between a start's check of it and the engine's use of it.
pub(crate) struct VoteLog<B> {
    watermark: VoteWatermark<B>,
    /// How long its sections are, unless it is suspect.
    lengths: Option<Lengths>,
}

/// Whether the guardian can go on from the votes on its disk.
pub(crate) enum Condition {
    /// No vote in an undecided view is lost. Any other damage does not matter, or has been repaired.
    Intact(Box<Journal>),
    /// Such a vote may be lost, since this is damaged.
    Suspect(String),
}

impl<B: Blob> VoteLog<B> {
    /// Reads and repairs the journal of guardian `me`. Views up to `floor` are known to be decided.
    pub async fn open(
        context: impl Runtime<Blob = B>,
        (scheme, me): (&Scheme, u8),
        quarantine: &Quarantine,
        floor: Option<&Finalization>,
    ) -> Result<(Self, Condition), Error> {
        let (watermark, mut synced) = VoteWatermark::open(&context, quarantine).await?;
        let read = Journal::read(context, (scheme, me), quarantine, (&watermark, &mut synced));
        let checked = read.await.and_then(|journal| {
            let decided = floor.into_iter().chain(&journal.last).map(|it| it.view().get()).max();
            journal.check(&synced, decided.unwrap_or(0)).map(|()| journal)
        });
        let (lengths, condition) = match checked.map_err(|error| error.judged(quarantine)) {
            Ok(journal) => (Some(journal.lengths.clone()), Condition::Intact(journal.into())),
            Err(Error::Damaged(what)) => (None, Condition::Suspect(what)),
            Err(error) => return Err(error),
        };
        Ok((Self { watermark, lengths }, condition))
    }

    /// Moves a suspect journal aside, and returns the watermark for the engine to keep.
    ///
    /// No later start can tell that it was suspect, so the caller must have recorded that.
    pub async fn resume(
        self,
        disk: &impl Storage,
        quarantine: &Quarantine,
    ) -> Result<VoteWatermark<B>, Error> {
        if self.lengths.is_none() {
            quarantine.take_all(disk, Partition::VOTES).await?;
        }
        self.watermark.reset(self.lengths.unwrap_or_default()).await?;
        Ok(self.watermark)
    }
}
