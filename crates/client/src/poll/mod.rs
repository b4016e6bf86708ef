//! All reads and questions about deposits that are under way. Equal questions share one [`Poll`].

mod owed;
mod question;

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, SystemTime},
};

use harbormint_protocol::{
    Attested, Digest, Federation, GuardianId, Proof, Query, Statement, TransferId,
};

pub use self::question::key_of;
use self::{
    owed::Owed,
    question::{Poll, key},
};
use crate::{
    caller::{Caller, Timeouts},
    evidence::{Said, receipts::Receipts},
    limits::THOROUGH_POLLS_MAX,
    session::Sessions,
};

pub struct Polls {
    federation: Arc<Federation>,
    polls: BTreeMap<Digest, Poll>,
    owed: Owed,
    timeouts: Timeouts,
}

impl Polls {
    pub fn new(federation: Arc<Federation>, timeouts: Timeouts) -> Self {
        Self { owed: Owed::new(federation.n()), federation, polls: BTreeMap::new(), timeouts }
    }

    pub fn len(&self) -> usize {
        self.polls.len()
    }

    pub fn is_empty(&self) -> bool {
        self.polls.is_empty()
    }

    pub fn ask(
        &mut self,
        query: Query,
        caller: Caller<Vec<Attested>>,
        sessions: &mut Sessions,
        now: SystemTime,
    ) {
        let (key, n) = (key(&query), self.federation.n());
        let is_thorough = self.len() < THOROUGH_POLLS_MAX;
        let poll = self.polls.entry(key).or_insert_with(|| Poll::new(query, n, is_thorough, now));
        poll.add_caller(caller, &mut self.owed, now);
        self.follow_up(key, sessions, now);
    }

    /// Takes an answer to the question with this [`key_of`]. See [`Poll::hear`].
    pub fn hear(
        &mut self,
        key: Digest,
        said: Said,
        receipts: &mut Receipts,
        sessions: &mut Sessions,
    ) -> Vec<(Proof, SystemTime)> {
        if let Statement::Deposited(deposit) = said.statement() {
            self.owed.hear(said.guardian(), deposit.transfer);
        }
        let Some(poll) = self.polls.get_mut(&key) else { return Vec::new() };
        let now = said.at;
        let proofs = poll.hear(said, &self.federation, receipts);
        self.follow_up(key, sessions, now);
        proofs
    }

    /// `guardian` has answered a question about `transfer` with "ask again".
    pub fn put_off(&mut self, guardian: GuardianId, transfer: TransferId) {
        self.owed.hear(guardian, transfer);
    }

    /// See [`Poll::pause`].
    pub fn pause(
        &mut self,
        guardian: GuardianId,
        transfer: TransferId,
        sessions: &mut Sessions,
        now: SystemTime,
    ) {
        self.owed.hear(guardian, transfer);
        let key = key(&Query::AttestDeposit(transfer));
        if let Some(poll) = self.polls.get_mut(&key) {
            poll.pause(guardian, sessions.committee(), now);
            self.follow_up(key, sessions, now);
        }
    }

    /// See [`Poll::deny`].
    pub fn deny(
        &mut self,
        guardian: GuardianId,
        transfer: TransferId,
        sessions: &mut Sessions,
        now: SystemTime,
    ) {
        let key = key(&Query::AttestDeposit(transfer));
        if self.owed.hear_denial(guardian, transfer)
            && let Some(poll) = self.polls.get_mut(&key)
        {
            poll.deny(guardian, sessions.committee(), &mut self.owed, now);
            self.follow_up(key, sessions, now);
        }
    }

    pub fn begin_session(&mut self, guardian: GuardianId) {
        self.owed.begin_session(guardian);
    }

    pub fn lost_session(&mut self, guardian: GuardianId) {
        self.polls.values_mut().for_each(|poll| poll.lost_session(guardian));
    }

    pub fn set_linger(&mut self, linger: Duration) {
        self.timeouts.linger = linger;
    }

    /// Does what is due. Returns how many polls are answered, and wait only for late answers.
    pub fn sweep(&mut self, sessions: &mut Sessions, now: SystemTime) -> usize {
        let mut lingering = 0;
        self.polls.retain(|_, poll| {
            let goes_on = poll.advance(&mut self.owed, &self.timeouts, sessions, now);
            lingering += usize::from(goes_on && poll.is_answered());
            goes_on
        });
        lingering
    }

    /// Does what follows from a change, or leaves that to the next sweep.
    fn follow_up(&mut self, key: Digest, sessions: &mut Sessions, now: SystemTime) {
        if let Some(poll) = self.polls.get_mut(&key)
            && !poll.is_crowded()
            && !poll.advance(&mut self.owed, &self.timeouts, sessions, now)
        {
            self.polls.remove(&key);
        }
    }
}
