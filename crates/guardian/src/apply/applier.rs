//! Owns the ledger, and tells the other stages of each change while the ledger is still locked.

use std::sync::Arc;

use harbormint_ledger::{Amendments, Books};
use harbormint_worker::Pool;

use crate::{
    Runtime,
    amend::Keyring,
    lane::payout_room::PayoutRoom,
    metrics::{Metrics, show},
    recovery_io::reserve_cursor::CursorWatch,
    seat::Seat,
    state::LedgerWriter,
    status::Publisher,
};

pub(crate) struct Applier<E: Runtime> {
    pub context: E,
    pub seat: Arc<Seat>,
    pub state: LedgerWriter<E>,
    pub keyring: Arc<Keyring>,
    pub workers: Pool,
    pub cursor: Arc<CursorWatch<E>>,
    pub payout_room: Arc<PayoutRoom>,
    pub monitor: Publisher,
    pub metrics: Arc<Metrics>,
}

impl<E: Runtime> Applier<E> {
    /// Tells the other tasks of the ledger's amendments, once their keysets can be used.
    pub fn show_amendments(&self, amendments: &Arc<Amendments>) {
        if !self.monitor.shown_amendments().are(amendments) {
            if let Some(keys) = self.keyring.follow(amendments) {
                self.workers.set_keys(keys);
            }
            self.monitor.show_amendments(amendments);
        }
    }

    /// Tells the other tasks and operators what the books now say. A closed keyset is logged once in each run.
    pub fn show_books(&self, books: &Books) {
        self.show_amendments(books.amendments());
        let closed = books.supply().closed();
        for keyset in closed {
            if self.monitor.read(|status| !status.closed.contains(keyset)) {
                tracing::error!(%keyset, "a keyset is closed: more was spent of it than was issued");
            }
        }
        let pin = self.monitor.read(|status| status.pin);
        self.monitor.show_books(books);
        if books.pinned().pin() != pin {
            self.cursor.note_move();
        }
        let unpaid = books.unpaid().count_in(self.seat.me);
        self.payout_room.set_unpaid(unpaid);
        show(&self.metrics.own_unpaid, unpaid);
        show(&self.metrics.closed_keysets, closed.len());
        show(&self.metrics.position, books.mark().position.0);
    }
}
