//! One question that every guardian answers by itself: a read, or whether a transfer is a deposit.

use std::{
    mem,
    time::{Duration, SystemTime},
};

use harbormint_protocol::{
    Attested, Committee, Digest, Federation, GuardianId, Proof, Query, Rejection, Statement, hash,
};

use super::owed::Owed;
use crate::{
    Error,
    api::readings,
    caller::{Caller, Timeouts, dismiss, tell_all},
    evidence::{Said, outvoted, receipts::Receipts},
    limits::{CROWD_CALLERS, RENEWAL_INTERVAL, REREAD_DELAY_MAX, REREAD_DELAY_MIN, since},
    session::Sessions,
    set::Set,
};

pub struct Poll {
    query: Query,
    callers: Vec<Caller<Vec<Attested>>>,
    /// Those who came once the question was out. Its denials may be older than their transfer.
    latecomers: Vec<Caller<Vec<Attested>>>,
    /// Each guardian's latest answer.
    answers: Vec<Option<Said>>,
    /// Guardians that have found no such deposit since the callers came.
    denied_by: Set,
    /// Guardians that say that the reserve has gone back.
    paused_by: Set,
    /// Guardians that have been asked in their present session.
    asked: Set,
    asked_at: SystemTime,
    reread_delay: Duration,
    answered_at: Option<SystemTime>,
    /// Whether two answers have differed in what they say of the ledger.
    is_disputed: bool,
    /// See [`THOROUGH_POLLS_MAX`](crate::limits::THOROUGH_POLLS_MAX).
    is_thorough: bool,
}

/// Names a question. A nonce alone would not do, since anyone can use another's.
pub fn key(query: &Query) -> Digest {
    hash("harbormint/1/client/poll", query)
}

/// The [`key`] of the question that `statement` answers, if it is an answer to a poll.
pub fn key_of(statement: &Statement) -> Option<Digest> {
    let query = match statement {
        Statement::Deposited(deposit) => Query::AttestDeposit(deposit.transfer),
        Statement::Checked(reading) => {
            let serials = reading.items.iter().map(|(serial, _)| *serial).collect();
            Query::Check { nonce: reading.nonce, serials }
        }
        Statement::Found(reading) => {
            let tags = reading.items.iter().map(|(tag, _)| *tag).collect();
            Query::Find { nonce: reading.nonce, tags }
        }
        Statement::Recalled(reading) => {
            let tags = reading.items.iter().map(|(tag, _)| *tag).collect();
            Query::Recall { nonce: reading.nonce, tags }
        }
        Statement::Listed(it) => Query::List { nonce: it.reading.nonce, page: it.page },
        Statement::Accepted(_)
        | Statement::Refused(_)
        | Statement::Shares(_)
        | Statement::Divided(_)
        | Statement::Open(_) => return None,
    };
    Some(key(&query))
}

/// Whether two answers to one question differ in no more than their positions.
fn are_alike(one: &Statement, other: &Statement) -> bool {
    match (one, other) {
        (Statement::Checked(a), Statement::Checked(b)) => a.items == b.items,
        (Statement::Found(a), Statement::Found(b)) => a.items == b.items,
        (Statement::Recalled(a), Statement::Recalled(b)) => a.items == b.items,
        (Statement::Listed(a), Statement::Listed(b)) => {
            a.count == b.count && a.reading.items == b.reading.items
        }
        _ => one == other,
    }
}

impl Poll {
    pub fn new(query: Query, n: usize, is_thorough: bool, now: SystemTime) -> Self {
        Self {
            query,
            callers: Vec::new(),
            latecomers: Vec::new(),
            answers: vec![None; n],
            denied_by: Set::default(),
            paused_by: Set::default(),
            asked: Set::default(),
            asked_at: now,
            reread_delay: REREAD_DELAY_MIN,
            answered_at: None,
            is_disputed: false,
            is_thorough,
        }
    }

    pub fn is_answered(&self) -> bool {
        self.answered_at.is_some()
    }

    /// See [`CROWD_CALLERS`].
    pub fn is_crowded(&self) -> bool {
        self.callers.len() + self.latecomers.len() > CROWD_CALLERS
    }

    pub fn add_caller(&mut self, caller: Caller<Vec<Attested>>, owed: &mut Owed, now: SystemTime) {
        if self.is_answered() {
            self.answers.fill(None);
            (self.paused_by, self.reread_delay) = (Set::default(), REREAD_DELAY_MIN);
            (self.answered_at, self.is_disputed) = (None, false);
        }
        self.latecomers.push(caller);
        if self.callers.is_empty() {
            self.ask_anew(owed, now);
        }
    }

    /// The latecomers' turn.
    fn ask_anew(&mut self, owed: &mut Owed, now: SystemTime) {
        self.callers = mem::take(&mut self.latecomers);
        if let Query::AttestDeposit(transfer) = self.query {
            owed.outdate(transfer);
        }
        (self.denied_by, self.asked, self.asked_at) = (Set::default(), Set::default(), now);
    }

    /// Does whatever is due. Returns whether the poll goes on.
    pub fn advance(
        &mut self,
        owed: &mut Owed,
        timeouts: &Timeouts,
        sessions: &mut Sessions,
        now: SystemTime,
    ) -> bool {
        let connected = sessions.connected();
        let heard: Set = self.said().map(Said::guardian).chain(self.denied_by.iter()).collect();
        if let Some(at) = self.answered_at {
            // The last to answer may be the liar.
            let is_awaited = self.is_thorough && !connected.without(heard).is_empty();
            return is_awaited && since(at, now) < timeouts.linger;
        }
        for callers in [&mut self.callers, &mut self.latecomers] {
            dismiss(callers, |caller| timeouts.lost_hope(caller, sessions, now), |caller| caller);
        }
        if self.callers.is_empty() && self.latecomers.is_empty() {
            return false;
        }
        if self.callers.is_empty() {
            self.ask_anew(owed, now);
        }

        // t answers that settle nothing caught the guardians on both sides of a block.
        let is_mixed = heard.len() >= sessions.committee().quorum();
        let delay = if is_mixed { self.reread_delay } else { RENEWAL_INTERVAL };
        if since(self.asked_at, now) >= delay {
            (self.asked, self.asked_at) = (Set::default(), now);
            self.reread_delay = REREAD_DELAY_MAX.min(self.reread_delay * 2);
        }
        for guardian in connected.iter().filter(|guardian| self.asked.insert(*guardian)) {
            if let Query::AttestDeposit(transfer) = self.query
                && !owed.ask(guardian, transfer)
            {
                continue;
            }
            sessions.send(guardian, self.query.clone());
        }
        true
    }

    pub fn lost_session(&mut self, guardian: GuardianId) {
        self.asked.remove(guardian);
    }

    /// Takes an answer. Returns the proofs against those that `receipts` or the others now refute,
    /// each with the time of its lie.
    pub fn hear(
        &mut self,
        said: Said,
        federation: &Federation,
        receipts: &mut Receipts,
    ) -> Vec<(Proof, SystemTime)> {
        let (guardian, now) = (said.guardian(), said.at);
        let was_examined = self.is_thorough || self.is_disputed;
        self.is_disputed = self.is_disputed
            || self.said().next().is_some_and(|it| !are_alike(it.statement(), said.statement()));
        self.denied_by.remove(guardian);
        self.answers[guardian.index()] = Some(said);

        let mut proofs = Vec::new();
        if self.is_thorough || self.is_disputed {
            let unexamined = self.said().filter(|it| !was_examined || it.guardian() == guardian);
            proofs
                .extend(unexamined.filter_map(|it| Some((receipts.refute(&it.attested)?, it.at))));
            proofs.extend(outvoted(guardian, &Vec::from_iter(self.said()), federation.f()));
        }
        if !self.is_answered()
            && self.said().count() >= federation.t()
            && let Some(answers) = self.settled(guardian, federation)
        {
            self.answer(Ok(answers), now);
        }
        proofs
    }

    /// `guardian` knows no such deposit. It takes an honest one's word to pass that on.
    pub fn deny(
        &mut self,
        guardian: GuardianId,
        committee: Committee,
        owed: &mut Owed,
        now: SystemTime,
    ) {
        self.denied_by.insert(guardian);
        if !self.is_answered() && committee.includes_honest(self.denied_by.len()) {
            tell_all(mem::take(&mut self.callers), Err(Rejection::NoSuchDeposit.into()));
            if self.latecomers.is_empty() {
                self.answered_at = Some(now);
            } else {
                self.ask_anew(owed, now);
            }
        }
    }

    /// Like [`Self::deny`], for a guardian that attests no deposit for now.
    pub fn pause(&mut self, guardian: GuardianId, committee: Committee, now: SystemTime) {
        self.paused_by.insert(guardian);
        if !self.is_answered() && committee.includes_honest(self.paused_by.len()) {
            self.answer(Err(Error::Paused), now);
        }
    }

    fn said(&self) -> impl Iterator<Item = &Said> {
        self.answers.iter().flatten()
    }

    /// The answers that settle the question, if the one by `latest` has brought that about.
    ///
    /// There are t at least. Unless the poll is thorough, it keeps no copies of those that are all alike.
    fn settled(&mut self, latest: GuardianId, federation: &Federation) -> Option<Vec<Attested>> {
        if !self.is_disputed && !self.is_thorough {
            return Some(
                self.answers.iter_mut().filter_map(|it| Some(it.take()?.attested)).collect(),
            );
        }
        let statements = self.said().map(Said::statement);
        let mut answers: Vec<_> = self.said().collect();
        match &self.query {
            Query::Check { nonce, serials } => {
                readings::spent(federation, *nonce, serials, statements)?;
            }
            Query::Find { nonce, tags } => {
                readings::records(federation, *nonce, tags, statements)?;
            }
            Query::Recall { nonce, tags } => {
                readings::memos(federation, *nonce, tags, statements)?;
            }
            Query::List { nonce, page } => {
                readings::notices(federation, *nonce, *page, statements)?;
            }
            _ => {
                let deposit = self.answers[latest.index()].as_ref()?.statement();
                answers.retain(|said| said.statement() == deposit);
                (answers.len() >= federation.t()).then_some(())?;
            }
        }
        Some(answers.into_iter().map(|said| said.attested.clone()).collect())
    }

    fn answer(&mut self, result: Result<Vec<Attested>, Error>, now: SystemTime) {
        self.callers.append(&mut self.latecomers);
        tell_all(mem::take(&mut self.callers), result);
        self.answered_at = Some(now);
    }
}
