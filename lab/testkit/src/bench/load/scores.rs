//! Where all of one generator's members report how they fared.

use std::{
    fmt::Display,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

use commonware_utils::sync::Mutex;
use harbormint_client::Error;

use super::{Arrival, Contacts, Ending, Tally, patience::Miss};
use crate::bench::{
    Setup, clock::Clock, limits::EXAMPLES_MAX, results::ClientResults, workload::Kind,
};

/// The results so far.
pub struct Scores {
    setup: Setup,
    clock: Clock,
    results: Mutex<ClientResults>,
    open: AtomicUsize,
}

/// A request's claim on the tally. Only the first way in which it ends counts.
pub struct Ticket {
    pub arrival: Arrival,
    is_open: AtomicBool,
}

impl Scores {
    pub fn new(setup: Setup, clock: Clock) -> Self {
        let results = ClientResults { tally: Tally::new(&setup.workload), ..Default::default() };
        Self { setup, clock, results: Mutex::new(results), open: AtomicUsize::new(0) }
    }

    /// Counts a request that is due.
    pub fn open(&self, arrival: Arrival) -> Ticket {
        self.open.fetch_add(1, Relaxed);
        self.results.lock().tally.begin(&self.setup.workload, arrival);
        Ticket { arrival, is_open: AtomicBool::new(true) }
    }

    /// Notes that a member is about to send the request.
    pub fn sending(&self, ticket: &Ticket) {
        let lag_s = self.clock.now_s() - ticket.arrival.at_s;
        self.results.lock().tally.lag.end(lag_s);
    }

    /// Times one try, which has just ended.
    pub fn tried(&self, asked_s: f64, error: Option<&Error>) {
        let took_s = (self.clock.now_s() - asked_s).max(0.0);
        if asked_s < self.setup.workload.seconds()
            && matches!(error, None | Some(Error::Busy { .. } | Error::PayoutsBacklogged))
        {
            self.results.lock().tally.tried(asked_s, took_s, error.is_some());
        }
    }

    /// Counts something about a connection or a call for this request, until the end of the run.
    pub fn contact(&self, ticket: &Ticket, count: impl FnOnce(&mut Contacts)) {
        if self.clock.now_s() <= self.setup.drained_s() {
            count(self.results.lock().tally.contacts(ticket.arrival.at_s));
        }
    }

    /// Without an ending, or after the end of the run, the request stays infinitely slow.
    pub fn close(&self, ticket: &Ticket, ending: Option<Ending>) {
        if !ticket.is_open.swap(false, Relaxed) {
            return;
        }
        let now_s = self.clock.now_s();
        if let Some(ending) = ending.filter(|_| now_s <= self.setup.drained_s()) {
            self.results.lock().tally.end(&self.setup.workload, ticket.arrival, ending, now_s);
        }
        self.open.fetch_sub(1, Relaxed);
    }

    /// How many tickets are open.
    pub fn waiting(&self) -> usize {
        self.open.load(Relaxed)
    }

    /// Counts a request that did not end as it should.
    pub fn miss(&self, request: impl Display, miss: &Miss) {
        let mut results = self.results.lock();
        if let Miss::Unanswered = miss {
            results.never_answered += 1;
            return;
        }
        results.wrong_answers += 1;
        if results.wrong_answers <= EXAMPLES_MAX {
            results.failures.push(format!("{request}: {miss}"));
        }
    }

    pub fn update<T>(&self, update: impl FnOnce(&mut ClientResults) -> T) -> T {
        update(&mut self.results.lock())
    }
}

impl Ticket {
    /// For a request that comes after the workload.
    pub fn uncounted(setup: &Setup) -> Self {
        let arrival = Arrival { kind: Kind::Reissue, at_s: setup.drained_s() };
        Self { arrival, is_open: AtomicBool::new(false) }
    }
}
