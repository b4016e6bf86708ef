//! Packs admitted entries into batches for this guardian's lane.

use std::{convert::Infallible, pin::pin, sync::Arc};

use futures::StreamExt;
use harbormint_ordering::{AppendError, Handle};
use harbormint_protocol::{
    AdoptionStep, AmendmentStep, Entry, Excerpt, Federation, GuardianId, LaneBatch, VerifiedEntry,
    encode,
};
use harbormint_steps::{self as steps, Step};
use harbormint_transport::{Source, batches::batches};
use harbormint_worker::{Pool, Sound};
use tokio::sync::mpsc;

use super::{payout_room::PayoutRoom, unapplied::Unapplied};
use crate::{
    Error, Runtime,
    lag::Lag,
    lane::checked::{Checked, Waiting},
    limits::{AVOIDING_PARTS, HINTS_PAUSE, IDLE_TURNAROUND_MAX, LANE_BATCH_BYTES_TARGET, LANE_GAP},
    metrics::Metrics,
    sign::Signer,
};

/// An entry that has been verified here. One bad entry in our lane would be proof against us.
pub(crate) struct Admitted {
    entry: Entry,
    verified: Sound,
    /// A redemption's place in the [`PayoutRoom`].
    place: Option<Waiting>,
    /// Keeps a guardian that is stopping until a client's request is applied.
    awaited: Option<Waiting>,
    /// The guardians whose shares that client cannot use, with a bit for each.
    avoided: u32,
}

impl Admitted {
    /// `None` for a redemption for which `client` finds no room.
    pub fn request(verified: Sound, room: &PayoutRoom, client: Source) -> Option<Self> {
        let request = verified.entry.request().expect("clients bring requests").request().clone();
        let place = if request.terms.payout.is_some() { Some(room.take(client)?) } else { None };
        let entry = match &verified.hints[..] {
            [] => Entry::Request(request),
            hints => Entry::Hinted(request, hints.into()),
        };
        Some(Self { entry, verified, place, awaited: None, avoided: 0 })
    }

    pub fn awaited_by(self, departure: Waiting, avoided: u32) -> Self {
        Self { awaited: Some(departure), avoided, ..self }
    }

    fn drop_hints(&mut self) {
        if let Entry::Hinted(request, _) = &self.entry {
            self.entry = Entry::Request(request.clone());
        }
    }

    pub fn excerpt(excerpt: Excerpt, federation: &Federation) -> Option<Self> {
        let excerpt = excerpt.verify(federation).then(|| Arc::new(excerpt))?;
        let verified = VerifiedEntry::Excerpt(excerpt.clone()).into();
        Some(Self {
            entry: Entry::Excerpt(excerpt),
            verified,
            place: None,
            awaited: None,
            avoided: 0,
        })
    }

    pub fn amendment(step: AmendmentStep, federation: &Federation) -> Option<Self> {
        let step = step.verify(federation).then(|| Arc::new(step))?;
        let verified = VerifiedEntry::Amendment(step.clone()).into();
        Some(Self {
            entry: Entry::Amendment(step),
            verified,
            place: None,
            awaited: None,
            avoided: 0,
        })
    }

    pub fn block_keys() -> Self {
        Self {
            entry: Entry::BlockKeys,
            verified: VerifiedEntry::BlockKeys.into(),
            place: None,
            awaited: None,
            avoided: 0,
        }
    }

    pub fn adoption(step: AdoptionStep, federation: &Federation) -> Option<Self> {
        let step = step.verify(federation).then(|| Arc::new(step))?;
        let verified = VerifiedEntry::Adoption(step.clone()).into();
        Some(Self {
            entry: Entry::Adoption(step),
            verified,
            place: None,
            awaited: None,
            avoided: 0,
        })
    }
}

/// The author of this guardian's lane.
pub(crate) struct Spreader<E> {
    pub context: E,
    pub me: GuardianId,
    /// Its roster is the era's, so it is the one against which each entry was admitted.
    pub federation: Arc<Federation>,
    pub signer: Arc<Signer<E>>,
    pub workers: Pool,
    pub unapplied: Unapplied,
    pub lag: Lag,
    pub metrics: Arc<Metrics>,
}

pub(crate) async fn run<E: Runtime>(
    spreader: Spreader<E>,
    admitted: mpsc::Receiver<Admitted>,
    ordering: Handle<Checked>,
) -> Result<Infallible, Error> {
    let weigh =
        |Admitted { entry, .. }: &Admitted| borsh::object_length(entry).expect("it encodes");
    let target = || LANE_BATCH_BYTES_TARGET;
    let mut batches = pin!(batches(&spreader.context, admitted, || LANE_GAP, target, weigh));
    let mut bare_until = None;
    while let Some(mut batch) = batches.next().await {
        // Hints trade an eighth more bytes for less work, which is a loss while the links are the limit.
        // Guardians that are short of cores look congested too, and need them most.
        let now = spreader.context.current();
        if spreader.lag.is_congested() && spreader.workers.turnaround() < IDLE_TURNAROUND_MAX {
            bare_until = Some(now + HINTS_PAUSE);
        }
        if bare_until > Some(now) {
            batch.iter_mut().for_each(Admitted::drop_hints);
        }
        let ids = batch.iter().filter_map(|it| Some(it.verified.entry.request()?.id()));
        steps::requests(Step::Batched, ids);
        spreader.metrics.count("admitted", batch.len());
        let avoided = avoided_by_many(&Vec::from_iter(batch.iter().map(|it| it.avoided)));
        let (entries, verified, places): (Vec<_>, _, Vec<_>) =
            batch.into_iter().map(|a| (a.entry, a.verified, [a.place, a.awaited])).collect();
        let payload = encode(&LaneBatch::new(entries, &spreader.federation));
        let drafted = spreader.signer.draft(spreader.me.0, verified);
        let mut checked = Checked::new(drafted, spreader.context.current(), &spreader.metrics);
        let counted = spreader.unapplied.add(payload.len(), now);
        checked.unapplied =
            Some(Arc::new((counted, places.into_iter().flatten().flatten().collect())));
        match ordering.append(payload.into(), checked, avoided).await {
            Ok(()) => {}
            Err(AppendError::Stopped) => break,
            Err(AppendError::Size(len)) => unreachable!("no batch is as long as {len} bytes"),
        }
    }
    Err(Error::Stopped)
}

/// The guardians that the sessions of a good part of a batch's requests avoid. If one request were
/// enough, any client could put all of a busy mint's work on t guardians.
fn avoided_by_many(wishes: &[u32]) -> u32 {
    let is_avoided = |bit: &u32| {
        wishes.iter().filter(|avoided| *avoided & bit != 0).count() * AVOIDING_PARTS >= wishes.len()
    };
    (0..u32::BITS).map(|guardian| 1 << guardian).filter(is_avoided).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_requests_do_not_choose_the_verifiers_of_the_rest() {
        let wishes = [&[0b001; 10][..], &[0b011; 9], &[0b100; 2], &[0; 15]].concat();
        assert_eq!((avoided_by_many(&wishes), avoided_by_many(&[0b100])), (0b011, 0b100));
    }
}
