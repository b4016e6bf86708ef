//! Delivers redemptions to the reserve, oldest first, until its acknowledgement is in the ledger.
//!
//! Each guardian delivers only its own attestation. The reserve pays when it has t.

mod room;

use std::{
    collections::VecDeque,
    convert::Infallible,
    sync::Arc,
    time::{Duration, SystemTime},
};

use harbormint_protocol::{Acceptance, Bulletin, Fact, Finding, Paid, Position};
use harbormint_reserve::{
    Reserve, Subject,
    limits::{DELIVERY_BULLETINS_MAX, DELIVERY_PAYOUTS_MAX},
};
pub(crate) use room::PayoutRoom;

use crate::{
    Error, Runtime,
    guardian::Guardian,
    lane::spread::Admitted,
    limits::{
        DELIVERY_PAYOUTS_MIN, ENTRY_ORDERING_TIMEOUT, PAYOUT_INTERVAL, PAYOUT_INTERVAL_MAX,
        RESERVE_TIMEOUT,
    },
};

/// The acknowledgements on their way through this guardian's lane: the position of each one's last
/// redemption, and when it set out.
#[derive(Default)]
struct Unordered(VecDeque<(Position, SystemTime)>);

pub(crate) async fn run<E: Runtime>(
    guardian: Arc<Guardian<E>>,
    reserve: impl Reserve,
) -> Result<Infallible, Error> {
    let (mut unordered, mut pause) = (Unordered::default(), PAYOUT_INTERVAL);
    let (mut was_reachable, mut size) = (true, DELIVERY_PAYOUTS_MAX);
    loop {
        guardian.context.sleep(pause).await;
        let due = loop {
            let due = due(&guardian, &mut unordered, size).await;
            if !due.is_empty() {
                break due;
            }
            pause = PAYOUT_INTERVAL;
            guardian.lag.pause(&guardian.context, pause).await;
        };

        let (began, is_behind) = (guardian.context.current(), due.len() == size);
        let mut paid = deliver(&guardian, &reserve, &due).await;
        if paid.is_some() && guardian.context.current() < began + RESERVE_TIMEOUT / 2 {
            size = (size * 2).min(DELIVERY_PAYOUTS_MAX);
        } else if paid.is_none() && due.len() > DELIVERY_PAYOUTS_MIN && may_deliver(&guardian) {
            // A narrow link never carries a long delivery in time, and a crowded reserve hangs up on
            // it. A short one tells those from an outage.
            paid = deliver(&guardian, &reserve, &due[..DELIVERY_PAYOUTS_MIN]).await;
            if paid.is_some() {
                size = (due.len() / 4).max(DELIVERY_PAYOUTS_MIN);
            }
        }
        if was_reachable && paid.is_none() {
            tracing::warn!("the reserve does not answer: payouts wait until it does");
        }
        was_reachable = paid.is_some();

        if let Some((last, entry)) = settlement(&guardian, &reserve, &due, paid).await {
            guardian.lane.send(entry).await.map_err(|_| Error::Stopped)?;
            unordered.0.push_back((last, guardian.context.current()));
            pause = if is_behind { Duration::ZERO } else { PAYOUT_INTERVAL };
        } else {
            pause = (pause * 2).clamp(PAYOUT_INTERVAL, PAYOUT_INTERVAL_MAX);
        }
    }
}

/// To be asked before every call, since a guardian may have halted during the one before.
fn may_deliver<E: Runtime>(guardian: &Guardian<E>) -> bool {
    guardian.monitor.lifecycle().may_pay() && guardian.monitor.read(|status| status.unpaid > 0)
}

/// The oldest `size` payouts for which this guardian has no acknowledgement.
async fn due<E: Runtime>(
    guardian: &Guardian<E>,
    unordered: &mut Unordered,
    size: usize,
) -> Vec<Acceptance> {
    if !may_deliver(guardian) || guardian.is_paused() {
        return Vec::new();
    }
    let state = guardian.state.read().await;
    let unpaid = state.books.unpaid();
    let Some(oldest) = unpaid.oldest() else { return Vec::new() };
    let acknowledged = unordered.reach(oldest.position, guardian.context.current());
    unpaid.after(acknowledged).take(size).copied().collect()
}

/// The entry that settles what is `paid` of `due` once the reserve cursor covers it, and how far that goes.
async fn settlement<E: Runtime>(
    guardian: &Guardian<E>,
    reserve: &impl Reserve,
    due: &[Acceptance],
    paid: Option<Paid>,
) -> Option<(Position, Admitted)> {
    let paid = paid.filter(|paid| !paid.requests.is_empty())?;
    let excerpt = guardian.pinned_excerpt(reserve, Subject::Paid(paid)).await?;
    let Finding::Paid(pinned) = &excerpt.finding else { return None };
    let last = due.get(..pinned.len())?.last()?.position;
    Some((last, Admitted::excerpt(excerpt, &guardian.federation)?))
}

pub(crate) async fn deliver<E: Runtime>(
    guardian: &Guardian<E>,
    reserve: &impl Reserve,
    due: &[Acceptance],
) -> Option<Paid> {
    guardian.ask_reserve(reserve.endorse(endorse(guardian, due))).await.ok()
}

fn endorse<E: Runtime>(guardian: &Guardian<E>, due: &[Acceptance]) -> Vec<Bulletin> {
    let attest = |facts: &[Acceptance]| {
        guardian.attest(facts.iter().map(|fact| fact.statement()).collect()).into_bulletin()
    };
    due.chunks(DELIVERY_PAYOUTS_MAX / DELIVERY_BULLETINS_MAX).map(attest).collect()
}

impl Unordered {
    /// The position up to which nothing needs delivering, given that of the `oldest` unpaid payout.
    fn reach(&mut self, oldest: Position, now: SystemTime) -> Position {
        self.0.retain(|(last, _)| *last >= oldest);
        // The ledger settles in order, so those behind a lost acknowledgement are lost too.
        if self.0.front().is_some_and(|(_, since)| now >= *since + ENTRY_ORDERING_TIMEOUT) {
            self.0.clear();
        }
        self.0.back().map_or(Position(0), |(last, _)| *last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delivery_starts_over_only_if_an_acknowledgement_is_not_ordered_in_time() {
        let start = SystemTime::UNIX_EPOCH;
        let late = start + ENTRY_ORDERING_TIMEOUT;
        let reach = |oldest, now| {
            let sent = [(Position(5), start), (Position(9), start + PAYOUT_INTERVAL)];
            Unordered(sent.into()).reach(Position(oldest), now).0
        };
        assert_eq!(
            [reach(5, start), reach(6, late), reach(5, late), reach(10, start)],
            [9, 9, 0, 0]
        );
    }
}
