//! The state of the session with each guardian.

use std::time::{Duration, SystemTime};

use harbormint_protocol::{GuardianId, Query, Statement};

use crate::{link::Session, price, queue_delay::QueueDelay};

pub struct Sessions {
    states: Vec<State>,
    delays: Vec<QueueDelay>,
    connected: Set,
    reachable: Set,
}

pub enum State {
    /// There is no session, and no dial has failed since there was one.
    Dialling,
    Connected(Session),
    Unreachable,
}

/// Some of at most 32 guardians.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Set(u32);

impl Sessions {
    pub fn new(n: usize) -> Self {
        let states = (0..n).map(|_| State::Dialling).collect();
        let reachable = (0..).map(GuardianId).take(n).collect();
        let delays = (0..n).map(|_| QueueDelay::default()).collect();
        Self { states, delays, connected: Set::default(), reachable }
    }

    pub fn set(&mut self, guardian: GuardianId, state: State) {
        self.states[guardian.index()] = state;
        self.delays[guardian.index()] = QueueDelay::default();
        self.connected = self.those(|state| matches!(state, State::Connected(_)));
        self.reachable = self.those(|state| !matches!(state, State::Unreachable));
    }

    /// Queues `query`, if there is a session. All that is pending is asked again in the next one.
    pub fn send(&mut self, guardian: GuardianId, query: Query) {
        self.send_expecting(guardian, price::answer(&query), query);
    }

    /// [`Self::send`], for a query that does not show the price of its `answer`.
    pub fn send_expecting(&mut self, guardian: GuardianId, answer: Duration, query: Query) {
        let state = &self.states[guardian.index()];
        if matches!(state, State::Connected(session) if session.send(query, answer).is_none()) {
            self.set(guardian, State::Dialling);
        }
    }

    /// Keeps measuring each session's [`QueueDelay`].
    pub fn measure(&mut self, now: SystemTime) {
        for guardian in self.connected.iter() {
            if let Some(read) = self.delays[guardian.index()].ask(now) {
                self.send(guardian, read);
            }
        }
    }

    /// Takes the answer to such a measurement, and ignores any other statement.
    pub fn measured(&mut self, guardian: GuardianId, statement: &Statement, now: SystemTime) {
        self.delays[guardian.index()].hear(statement, now);
    }

    /// Those that are connected by a link with a long queue.
    pub fn congested(&self, now: SystemTime) -> Set {
        self.connected.iter().filter(|it| self.delays[it.index()].is_too_long(now)).collect()
    }

    pub fn connected(&self) -> Set {
        self.connected
    }

    /// Those that are connected or may soon be.
    pub fn reachable(&self) -> Set {
        self.reachable
    }

    fn those(&self, holds: impl Fn(&State) -> bool) -> Set {
        let numbered = (0..).map(GuardianId).zip(&self.states);
        numbered.filter(|(_, state)| holds(state)).map(|(guardian, _)| guardian).collect()
    }
}

impl Set {
    /// Returns whether `guardian` is new.
    pub fn insert(&mut self, guardian: GuardianId) -> bool {
        let is_new = !self.contains(guardian);
        self.0 |= 1 << guardian.0;
        is_new
    }

    pub fn remove(&mut self, guardian: GuardianId) {
        self.0 &= !(1 << guardian.0);
    }

    /// Takes any number, also one that no guardian has.
    pub fn contains(self, guardian: GuardianId) -> bool {
        self.0.checked_shr(guardian.0.into()).is_some_and(|bits| bits & 1 == 1)
    }

    pub fn without(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }

    pub fn among(self, others: Self) -> Self {
        Self(self.0 & others.0)
    }

    /// Those that are also among `better`, or all if none is.
    pub fn narrowed(self, better: Self) -> Self {
        Some(self.among(better)).filter(|both| !both.is_empty()).unwrap_or(self)
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = GuardianId> {
        let end = (u32::BITS - self.0.leading_zeros()) as u8;
        (0..end).map(GuardianId).filter(move |guardian| self.contains(*guardian))
    }
}

impl FromIterator<GuardianId> for Set {
    fn from_iter<I: IntoIterator<Item = GuardianId>>(guardians: I) -> Self {
        Self(guardians.into_iter().fold(0, |bits, guardian| bits | 1 << guardian.0))
    }
}
