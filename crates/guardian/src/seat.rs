//! A connection's place among those that clients may have open.
//!
//! Behind a proxy all clients have one address, and silent connections can come faster than a
//! gateway's frames. So each stage is counted apart, and a crowd that stalls in one throws out its own.

use harbormint_transport::{Guest, Place, Room};

/// How far a connection has come.
#[derive(Clone, Copy)]
pub(crate) enum Stage {
    Silent,
    Handshake,
    Session,
}

pub(crate) struct Seat {
    room: Room,
    guest: Guest,
    place: Place,
}

impl Seat {
    pub fn take(room: Room, guest: Guest, stage: Stage) -> Self {
        let place = room.take(&guest.of_kind(stage as u8), 1);
        Self { room, guest, place }
    }

    /// Gives the old place up first, so that nobody has to make way.
    pub fn advance(self, stage: Stage) -> Self {
        drop(self.place);
        Self::take(self.room, self.guest, stage)
    }

    pub fn renew(&mut self) {
        self.place.renew();
    }
}
