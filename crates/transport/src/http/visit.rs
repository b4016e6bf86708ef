//! What a connection pays at the [door](super::door), and gets back.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::{task::yield_now, time::Instant};

use super::door::{Door, Place};
use crate::{
    admission::{
        fair::{Allowance, Payment},
        price,
        source::Source,
    },
    limits::{READ_BYTES_PREPAID, VISIT_CALLS, VISIT_DEBT_MAX},
};

/// A connection that has been let in. Its first few calls are let in with it.
pub(super) struct Visit {
    door: Door,
    source: Source,
    /// Whether it has come in with no place, so that each of its calls needs one.
    pub is_proxy: bool,
    pub allowance: Allowance,
    /// Whether it has been rewarded for useful work.
    is_settled: AtomicBool,
    /// How many calls it has made, up to [`VISIT_CALLS`].
    calls: AtomicU32,
}

impl Visit {
    /// Pays for the first read and any handshake, and then gives `place` to the next in the line.
    /// It gives `None` if it is turned away after all.
    ///
    /// A source with much debt gets no right of way. Each of its steps waits its turn for the budget.
    pub async fn begin(
        (door, place): (Door, Option<Place>),
        source: Source,
        allowance: Allowance,
        has_tls: bool,
    ) -> Option<Self> {
        let handshake = if has_tls { price::HANDSHAKE } else { Duration::ZERO };
        let opening = handshake + price::bytes(READ_BYTES_PREPAID);
        // The door has been its fair queue already.
        if door.debt(source) <= VISIT_DEBT_MAX {
            allowance.give_right_of_way(opening + price::VISIT);
        }
        let (is_proxy, (is_settled, calls)) = (place.is_none(), Default::default());
        let visit = Self { door, source, is_proxy, allowance, is_settled, calls };
        // A proxy pays only for the calls that are let in, or a crowd's refusals would take the budget.
        if let Some(place) = place {
            let (_, _place) = visit.pay_in(place, source, opening).await?;
            yield_now().await;
        }
        Some(visit)
    }

    /// Waits until a call of `caller` may be handled, and gives `None` if it is turned away.
    pub async fn turn(
        self: Arc<Self>,
        caller: Source,
        is_multiplexed: bool,
        behind_since: Option<Instant>,
    ) -> Option<()> {
        let Self { door, is_proxy, allowance, .. } = &*self;
        let earlier = self.calls.update(Relaxed, Relaxed, |calls| VISIT_CALLS.min(calls + 1));
        // What it holds is kept while it waits for a thread, or calls would queue there.
        if *is_proxy || earlier == VISIT_CALLS && door.takes_calls() {
            if behind_since.is_some_and(|since| door.is_too_late(since)) {
                return None;
            }
            let place = door.enter((*is_proxy || !self.is_useful()).then_some(caller)).await?;
            // HTTP/2 has paid its toll.
            let _held = match is_multiplexed {
                true => (None, place),
                false => {
                    self.pay_in(place, caller, price::MESSAGE).await.map(|it| (Some(it.0), it.1))?
                }
            };
            yield_now().await;
        } else if !is_multiplexed {
            let has_right_of_way = allowance.right_of_way() >= price::MESSAGE;
            let _payment = allowance.pay(price::MESSAGE).await;
            if !has_right_of_way {
                yield_now().await;
            }
        }
        Some(())
    }

    /// Keeps `place` while it waits for the budget only if anybody else would wait as long.
    async fn pay_in(
        &self,
        mut place: Place,
        caller: Source,
        price: Duration,
    ) -> Option<(Payment, Place)> {
        if let Some(payment) = self.allowance.pay_at_once(price) {
            return Some((payment, place));
        }
        if self.allowance.has_busy_source() {
            place =
                self.door.step_aside(place, self.source, self.is_proxy.then_some(caller)).await?;
        }
        Some((self.allowance.pay(price).await, place))
    }

    /// Whether the connection has earned the price of a call.
    fn is_useful(&self) -> bool {
        self.allowance.balance() >= price::MESSAGE
    }

    /// Gives the server's budget back what the visit took by right of way, if it has done useful work.
    /// So the budget limits only visits that come to nothing.
    pub fn settle(&self, caller: Source) {
        if self.is_useful() && !self.is_settled.swap(true, Relaxed) {
            self.allowance.refund_right_of_way();
            self.door.reward(caller);
        }
    }
}
