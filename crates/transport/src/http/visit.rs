//! What a connection pays at the [door](super::door), and gets back.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use commonware_utils::sync::Mutex;
use futures::future::OptionFuture;
use tokio::{task::yield_now, time::Instant};

use super::door::{Door, Place};
use crate::{
    admission::{
        fair::{Allowance, Reservation},
        price,
        source::Source,
    },
    limits::{READ_BYTES_PREPAID, VISIT_CALLS, VISIT_DEBT_MAX},
};

/// A connection that has been let in. Its first few calls are let in with it.
pub(super) struct Visit {
    door: Door,
    source: Source,
    pub allowance: Allowance,
    /// What was paid for those calls, until the connection has done useful work.
    advance: Mutex<Option<Reservation>>,
    /// How many calls it has made, up to [`VISIT_CALLS`].
    calls: AtomicU32,
}

impl Visit {
    /// Pays for the first read and any handshake, and then gives `place` to the next in the line.
    ///
    /// A source with much debt gets no advance. Its calls wait for the budget one by one.
    pub async fn begin(
        (door, place): (Door, Place),
        source: Source,
        allowance: Allowance,
        has_tls: bool,
    ) -> Self {
        let handshake = if has_tls { price::HANDSHAKE } else { Duration::ZERO };
        let opening = handshake + price::bytes(READ_BYTES_PREPAID);
        let has_credit = door.debt(source) <= VISIT_DEBT_MAX;
        // The door has been its fair queue already.
        let mut advance = match has_credit.then(|| allowance.reserve_out_of_turn(opening)).flatten()
        {
            Some(reservation) => reservation,
            None => allowance.pay(opening).await.into_reservation(),
        };
        if has_credit {
            advance.prepay(price::VISIT);
        }
        yield_now().await;
        drop(place);
        Self {
            door,
            source,
            allowance,
            advance: Mutex::new(Some(advance)),
            calls: AtomicU32::new(0),
        }
    }

    /// Waits until a call may be handled, and gives `None` if it is turned away.
    pub async fn turn(
        self: Arc<Self>,
        is_multiplexed: bool,
        behind_since: Option<Instant>,
    ) -> Option<()> {
        let Self { door, source, allowance, .. } = &*self;
        let (is_prepaid, mut place) = (allowance.prepaid() >= price::MESSAGE, None);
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
        if place.is_some() || payment.is_some() && !is_prepaid {
            yield_now().await;
        }
        Some(())
    }

    /// Whether the connection has earned the price of a call.
    fn is_useful(&self) -> bool {
        self.allowance.balance() >= price::MESSAGE
    }

    /// Gives the server's budget back all that the visit took, if it has done useful work.
    /// So the budget limits only visits that come to nothing.
    pub fn settle(&self) {
        if let Some(advance) = self.advance.lock().take_if(|_| self.is_useful()) {
            advance.refund();
            self.door.reward(self.source);
        }
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        if let Some(advance) = self.advance.lock().as_mut() {
            advance.split_off(self.allowance.prepaid()).refund();
        }
    }
}
