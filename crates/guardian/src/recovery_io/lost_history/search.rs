//! Looks for a request of which only the receipt is known, such as a member's.
//!
//! Records are filed by tag, and a receipt names none. So the ledger's files are read, beginning
//! with the two that its position points to. Only a request that is lost takes reading them all.

use std::{collections::VecDeque, convert::Infallible, sync::Arc};

use borsh::BorshDeserialize;
use commonware_utils::sync::Mutex;
use futures::{Stream, TryStreamExt};
use harbormint_protocol::{Acceptance, Memo, Record, ShownReceipt, limits::OUTPUTS_MAX};
use tokio::sync::Notify;

use super::LostHistory;
use crate::{
    Error, Runtime,
    limits::{NEWS_INTERVAL, SEARCH_REST_PARTS, SEARCHES_MAX},
};

/// The receipts that wait for a search, and what the latest searches have found.
#[derive(Default)]
pub(super) struct Searches(Mutex<Lists>, Notify);

#[derive(Default)]
struct Lists {
    /// The first is being looked for.
    waiting: VecDeque<Arc<ShownReceipt>>,
    found: VecDeque<Acceptance>,
}

impl Searches {
    pub fn has_found(&self, fact: Acceptance) -> bool {
        self.0.lock().found.contains(&fact)
    }

    pub fn is_waiting(&self, fact: Acceptance) -> bool {
        self.0.lock().waiting.iter().any(|it| it.receipt.fact == fact)
    }

    /// Queues a true receipt whose position the ledger has passed, if there is room.
    pub fn offer(&self, shown: Arc<ShownReceipt>) {
        let waiting = &mut self.0.lock().waiting;
        let is_new = waiting.iter().all(|it| it.receipt.fact != shown.receipt.fact);
        if is_new && waiting.len() < SEARCHES_MAX {
            waiting.push_back(shown);
            self.1.notify_one();
        }
    }

    fn next(&self) -> Option<Arc<ShownReceipt>> {
        self.0.lock().waiting.front().cloned()
    }

    fn conclude(&self, fact: Acceptance, is_held: bool) {
        let Lists { waiting, found } = &mut *self.0.lock();
        waiting.pop_front();
        if is_held {
            found.truncate(SEARCHES_MAX - 1);
            found.push_front(fact);
        }
    }
}

pub(crate) async fn run<E: Runtime>(
    lost_history: Arc<LostHistory<E>>,
) -> Result<Infallible, Error> {
    let LostHistory { context, ledger, .. } = &*lost_history;
    loop {
        let Some(shown) = lost_history.searches.next() else {
            lost_history.searches.1.notified().await;
            continue;
        };
        let (began, fact) = (context.current(), shown.receipt.fact);
        let parts = ledger.read().await.store.scan_in_parts(acceptance_in);
        let search = context.child("search").shared(true).spawn(move |_| contains(parts, fact));
        // A damaged segment is being fetched again.
        let Ok(is_held) = search.await.map_err(|_| Error::Stopped)? else {
            context.sleep(NEWS_INTERVAL).await;
            continue;
        };
        if !is_held {
            lost_history.halt_for(shown);
        }
        lost_history.searches.conclude(fact, is_held);
        let took = context.current().duration_since(began).unwrap_or_default();
        context.sleep(took * SEARCH_REST_PARTS).await;
    }
}

/// The acceptance of which `value`, under any key of the store, is the record.
///
/// Members choose most bytes of the other values, which are longer or too short.
fn acceptance_in(mut value: &[u8]) -> Option<Acceptance> {
    let record = Record::deserialize(&mut value).ok()?;
    (record.denominations.len() <= OUTPUTS_MAX && value.len() <= size_of::<Memo>())
        .then_some(record.acceptance)
}

/// Each of the `parts` has later positions than the one before. Only the speed depends on that.
async fn contains<E>(
    mut parts: Vec<impl Stream<Item = Result<Vec<Acceptance>, E>> + Unpin>,
    fact: Acceptance,
) -> Result<bool, E> {
    let (mut low, mut high) = (0, parts.len());
    while low < high {
        let middle = low.midpoint(high);
        let mut sample = None;
        while sample.is_none()
            && let Some(piece) = parts[middle].try_next().await?
        {
            if piece.contains(&fact) {
                return Ok(true);
            }
            sample = piece.first().map(|it| it.position);
        }
        (low, high) = if sample < Some(fact.position) { (middle + 1, high) } else { (low, middle) };
    }
    parts.rotate_left(low.saturating_sub(1));
    for mut part in parts {
        while let Some(piece) = part.try_next().await? {
            if piece.contains(&fact) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::{FutureExt, StreamExt, stream};
    use harbormint_protocol::{Position, RequestId};

    use super::*;

    fn fact(position: u64, id: u8) -> Acceptance {
        Acceptance { id: RequestId([id; 32]), position: Position(position), payout: None }
    }

    /// The verdict among 32 parts of 8 pieces, and how many pieces it took.
    fn search(wanted: Acceptance) -> (bool, usize) {
        let read = Cell::new(0);
        let part = |part: u64| {
            let piece = move |nth: u64| Ok::<_, ()>(vec![fact(8 * part + (3 * nth + 4) % 8, 0)]);
            stream::iter((0..8).map(piece)).inspect(|_| read.set(read.get() + 1))
        };
        let found = contains((0..32).map(part).collect(), wanted).now_or_never();
        (found.unwrap().unwrap(), read.get())
    }

    #[test]
    fn a_request_is_found_in_two_parts_and_called_lost_only_after_all() {
        for position in 0..256 {
            let (is_held, pieces) = search(fact(position, 0));
            assert!(is_held && pieces <= 6 + 2 * 8, "{position}: {pieces}");
            assert_eq!(search(fact(position, 1)), (false, 256));
        }
    }
}
