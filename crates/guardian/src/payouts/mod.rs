//! Delivers redemptions to the reserve, oldest first, until its acknowledgement is in the ledger.
//!
//! Each guardian delivers only its own attestation. The reserve pays when it has t.

pub(crate) mod repay;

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
use tokio::sync::mpsc;

use crate::{
    Error, Monitor, Runtime,
    lag::Lag,
    lane::spread::Admitted,
    limits::{
        DELIVERY_PAYOUTS_MIN, ENTRY_ORDERING_TIMEOUT, PAYOUT_INTERVAL, PAYOUT_INTERVAL_MAX,
        RESERVE_TIMEOUT,
    },
    recovery_io::reserve_cursor::CursorWatch,
    reserve::ask_reserve,
    seat::Seat,
    state::Ledger,
};

/// Tells the reserve of the ledger's redemptions, and the ledger of the reserve's payouts.
pub(crate) struct Payer<E: Runtime> {
    pub context: E,
    pub seat: Arc<Seat>,
    pub ledger: Arc<Ledger<E>>,
    pub cursor: Arc<CursorWatch<E>>,
    pub lane: mpsc::Sender<Admitted>,
    pub lag: Lag,
    pub monitor: Monitor,
}

/// The acknowledgements on their way through this guardian's lane: the position of each one's last
/// redemption, and when it set out.
#[derive(Default)]
struct Unordered(VecDeque<(Position, SystemTime)>);

pub(crate) async fn run<E: Runtime>(
    payer: Arc<Payer<E>>,
    reserve: impl Reserve,
) -> Result<Infallible, Error> {
    let (mut unordered, mut pause) = (Unordered::default(), PAYOUT_INTERVAL);
    let (mut was_reachable, mut size) = (true, DELIVERY_PAYOUTS_MAX);
    loop {
        payer.context.sleep(pause).await;
        let due = loop {
            let due = due(&payer, &mut unordered, size).await;
            if !due.is_empty() {
                break due;
            }
            pause = PAYOUT_INTERVAL;
            payer.lag.pause(&payer.context, pause).await;
        };

        let (began, is_behind) = (payer.context.current(), due.len() == size);
        let mut paid = deliver(&payer, &reserve, &due).await;
        if paid.is_some() && payer.context.current() < began + RESERVE_TIMEOUT / 2 {
            size = (size * 2).min(DELIVERY_PAYOUTS_MAX);
        } else if paid.is_none() && due.len() > DELIVERY_PAYOUTS_MIN && may_deliver(&payer) {
            // A narrow link never carries a long delivery in time, and a crowded reserve hangs up on
            // it. A short one tells those from an outage.
            paid = deliver(&payer, &reserve, &due[..DELIVERY_PAYOUTS_MIN]).await;
            if paid.is_some() {
                size = (due.len() / 4).max(DELIVERY_PAYOUTS_MIN);
            }
        }
        if was_reachable && paid.is_none() {
            tracing::warn!("the reserve does not answer: payouts wait until it does");
        }
        was_reachable = paid.is_some();

        if let Some((last, entry)) = settlement(&payer, &reserve, &due, paid).await {
            payer.lane.send(entry).await.map_err(|_| Error::Stopped)?;
            unordered.0.push_back((last, payer.context.current()));
            pause = if is_behind { Duration::ZERO } else { PAYOUT_INTERVAL };
        } else {
            pause = (pause * 2).clamp(PAYOUT_INTERVAL, PAYOUT_INTERVAL_MAX);
        }
    }
}

/// To be asked before every call, since a guardian may have halted during the one before.
fn may_deliver<E: Runtime>(payer: &Payer<E>) -> bool {
    payer.monitor.lifecycle().may_pay() && payer.monitor.read(|status| status.unpaid > 0)
}

/// The oldest `size` payouts for which this guardian has no acknowledgement.
async fn due<E: Runtime>(
    payer: &Payer<E>,
    unordered: &mut Unordered,
    size: usize,
) -> Vec<Acceptance> {
    if !may_deliver(payer) || payer.cursor.is_paused() {
        return Vec::new();
    }
    let state = payer.ledger.read().await;
    let unpaid = state.books.unpaid();
    let Some(oldest) = unpaid.oldest() else { return Vec::new() };
    let acknowledged = unordered.reach(oldest.position, payer.context.current());
    unpaid.after(acknowledged).take(size).copied().collect()
}

/// The entry that settles what is `paid` of `due` once the reserve cursor covers it, and how far that goes.
async fn settlement<E: Runtime>(
    payer: &Payer<E>,
    reserve: &impl Reserve,
    due: &[Acceptance],
    paid: Option<Paid>,
) -> Option<(Position, Admitted)> {
    let paid = paid.filter(|paid| !paid.requests.is_empty())?;
    let excerpt = payer.cursor.pinned_excerpt(reserve, Subject::Paid(paid)).await?;
    let Finding::Paid(pinned) = &excerpt.finding else { return None };
    let last = due.get(..pinned.len())?.last()?.position;
    Some((last, Admitted::excerpt(excerpt, &payer.seat.federation)?))
}

async fn deliver<E: Runtime>(
    payer: &Payer<E>,
    reserve: &impl Reserve,
    due: &[Acceptance],
) -> Option<Paid> {
    ask_reserve(&payer.context, reserve.endorse(endorse(payer, due))).await.ok()
}

fn endorse<E: Runtime>(payer: &Payer<E>, due: &[Acceptance]) -> Vec<Bulletin> {
    let attest = |facts: &[Acceptance]| {
        payer.seat.attest(payer.monitor.mark(), facts.iter().map(|fact| fact.statement()).collect())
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
