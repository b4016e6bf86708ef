//! What a connection pays at the [door](super::door), and gets back.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::OptionFuture;
use tokio::{task::yield_now, time::Instant};

use super::door::{Door, Place};
use crate::{
    admission::{fair::Allowance, price, source::Source},
    limits::{READ_BYTES_PREPAID, VISIT_CALLS, VISIT_DEBT_MAX},
};

/// A connection that has been let in. Its first few calls are let in with it.
pub(super) struct Visit {
    door: Door,
    source: Source,
    pub allowance: Allowance,
    /// Whether it has been rewarded for useful work.
    is_settled: AtomicBool,
    /// How many calls it has made, up to [`VISIT_CALLS`].
    calls: AtomicU32,
}

impl Visit {
    /// Pays for the first read and any handshake, and then gives `place` to the next in the line.
    ///
    /// A source with much debt gets no right of way. Each of its steps waits its turn for the budget.
    pub async fn begin(
        (door, place): (Door, Place),
        source: Source,
        allowance: Allowance,
        has_tls: bool,
    ) -> Self {
        let handshake = if has_tls { price::HANDSHAKE } else { Duration::ZERO };
        let opening = handshake + price::bytes(READ_BYTES_PREPAID);
        // The door has been its fair queue already.
        if door.debt(source) <= VISIT_DEBT_MAX {
            allowance.give_right_of_way(opening + price::VISIT);
        }
        drop(allowance.pay(opening).await);
        yield_now().await;
        drop(place);
        Self { door, source, allowance, is_settled: false.into(), calls: 0.into() }
    }

    /// Waits until a call may be handled, and gives `None` if it is turned away.
    pub async fn turn(
        self: Arc<Self>,
        is_multiplexed: bool,
        behind_since: Option<Instant>,
    ) -> Option<()> {
        let Self { door, source, allowance, .. } = &*self;
        let (has_right_of_way, mut place) = (allowance.right_of_way() >= price::MESSAGE, None);
        let earlier = self.calls.update(Relaxed, Relaxed, |calls| VISIT_CALLS.min(calls + 1));
        if earlier == VISIT_CALLS && door.takes_calls() {
            if behind_since.is_some_and(|since| door.is_too_late(since)) {
                return None;
            }
            place = Some(door.enter((!self.is_useful()).then_some(*source)).await?);
        }
        // HTTP/2 has paid its toll.
        let payment = (!is_multiplexed).then(|| allowance.pay(price::MESSAGE));
        let payment = OptionFuture::from(payment).await;
        // Both are kept while it waits for a thread, or calls would queue there.
        if place.is_some() || payment.is_some() && !has_right_of_way {
            yield_now().await;
        }
        Some(())
    }

    /// Whether the connection has earned the price of a call.
    fn is_useful(&self) -> bool {
        self.allowance.balance() >= price::MESSAGE
    }

    /// Gives the server's budget back what the visit took by right of way, if it has done useful work.
    /// So the budget limits only visits that come to nothing.
    pub fn settle(&self) {
        if self.is_useful() && !self.is_settled.swap(true, Relaxed) {
            self.allowance.refund_right_of_way();
            self.door.reward(self.source);
        }
    }
}
