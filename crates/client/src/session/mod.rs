//! The state of the session with each guardian.

pub mod link;
pub mod price;
mod queue_delay;
pub mod readiness;

use std::time::{Duration, SystemTime};

use harbormint_protocol::{Committee, GuardianId, Query, Statement};

use self::{link::Session, queue_delay::QueueDelay};
use crate::set::Set;

pub struct Sessions {
    committee: Committee,
    states: Vec<State>,
    delays: Vec<QueueDelay>,
    connected: Set,
    reachable: Set,
    /// What each session was last told to avoid.
    avoided: Vec<Set>,
}

pub enum State {
    /// There is no session, and no dial has failed since there was one.
    Dialling,
    Connected(Session),
    Unreachable,
}

impl Sessions {
    pub fn new(n: usize) -> Self {
        let committee = Committee::of(n);
        let states = (0..n).map(|_| State::Dialling).collect();
        let reachable = (0..).map(GuardianId).take(n).collect();
        let delays = (0..n).map(|_| QueueDelay::default()).collect();
        Self {
            committee,
            states,
            delays,
            connected: Set::default(),
            reachable,
            avoided: vec![Set::default(); n],
        }
    }

    pub fn set(&mut self, guardian: GuardianId, state: State) {
        self.states[guardian.index()] = state;
        self.avoided[guardian.index()] = Set::default();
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

    /// Has every guardian know that we cannot use the shares of `guardians`.
    pub fn avoid(&mut self, guardians: Set) {
        for author in self.connected.iter() {
            if std::mem::replace(&mut self.avoided[author.index()], guardians) != guardians {
                self.send(author, Query::Avoid(guardians.bits()));
            }
        }
    }

    /// Queues `query` in every session.
    pub fn send_all(&mut self, query: &Query) {
        self.connected.iter().for_each(|guardian| self.send(guardian, query.clone()));
    }

    pub fn committee(&self) -> Committee {
        self.committee
    }

    /// Whether t guardians are connected, or may soon be.
    pub fn has_quorum(&self) -> bool {
        self.reachable.len() >= self.committee.quorum()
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
