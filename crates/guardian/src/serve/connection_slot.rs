//! A connection's place among those that clients may have open.
//!
//! Behind a proxy all clients have one address, and silent connections can come faster than a
//! gateway's frames. So each stage is counted apart, and a crowd that stalls in one throws out its own.
//!
//! A crowd of sessions can also talk more than an idle gateway. So some seats are *kept*: they go to
//! the first sessions that speak, and are never taken away. A gateway that comes too late for one
//! still gets in, and leaves the crowd's stage with its first accepted request.

use std::sync::Arc;

use harbormint_transport::{Holder, Permit, Quota};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::limits::SEATS_KEPT_PARTS;

/// All of a guardian's seats. Clones share them.
#[derive(Clone)]
pub(crate) struct ConnectionSlots {
    contested: Quota,
    kept: Arc<Semaphore>,
}

/// How far a connection has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    Silent,
    Handshake,
    Session,
    /// A session that has brought an accepted request.
    Useful,
}

pub(crate) struct ConnectionSlot {
    seats: ConnectionSlots,
    holder: Holder,
    held: Held,
}

enum Held {
    Nothing,
    Contested(Stage, Permit),
    Kept { _permit: OwnedSemaphorePermit },
}

impl ConnectionSlots {
    pub fn new(count: usize) -> Self {
        let kept = count / SEATS_KEPT_PARTS;
        Self { contested: Quota::new(count - kept), kept: Arc::new(Semaphore::new(kept)) }
    }

    /// A slot for a new connection, at the cost of another's if need be.
    pub fn take(&self, holder: Holder) -> ConnectionSlot {
        let mut slot = ConnectionSlot { seats: self.clone(), holder, held: Held::Nothing };
        slot.advance(Stage::Silent);
        slot
    }
}

impl ConnectionSlot {
    /// Gives the old place up first, so that nobody has to make way.
    pub fn advance(&mut self, stage: Stage) {
        self.held = Held::Nothing;
        let place = self.seats.contested.take(&self.holder.of_kind(stage as u8), 1);
        self.held = Held::Contested(stage, place);
    }

    /// Notes that the session has sent a frame.
    pub fn renew(&mut self, has_earnings: bool) {
        let Held::Contested(stage, place) = &mut self.held else { return };
        if let Ok(_permit) = self.seats.kept.clone().try_acquire_owned() {
            self.held = Held::Kept { _permit };
        } else if has_earnings && *stage != Stage::Useful {
            self.advance(Stage::Useful);
        } else {
            place.renew();
        }
    }
}
