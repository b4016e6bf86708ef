//! Strings the sessions into one order, and finds the way back into it.
//!
//! A session starts shortly before the last one ends, and its rounds wait to be counted until then.
//! A finished one still answers peers until a quorum has fsynced its blocks. A guardian that has
//! missed a session's end takes the next start from f+1 peers, and fetches the blocks by hash.

use std::{
    collections::{BTreeMap, VecDeque},
    time::SystemTime,
};

use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_p2p::Sender;
use tokio::sync::mpsc;

use super::{
    library::{Call, Keys, Line, Packet, Unit, admit, wrap},
    limits::{ANSWER_UNITS_MAX, EARLY_MESSAGES_MAX, LAG_ROUNDS_MAX, PULL_GAP},
    limits::{SESSION_ROUNDS, SESSIONS_MAX},
    session::Session,
    tally::Tally,
    wire::{Message, Notice, Outlet, Start},
};
use crate::{
    Cut, Error, Runtime, Timing, elapsed,
    limits::{faults, quorum},
    replica::Link,
};

pub(super) struct Sessions<E, S> {
    context: E,
    signer: PrivateKey,
    timing: Timing,
    outlet: Outlet<S>,
    calls: mpsc::UnboundedSender<(u64, Call)>,

    /// `None` until we know any session's start.
    tally: Option<Tally>,
    /// Of each session from the oldest that runs to the one being counted.
    starts: Vec<Start>,
    running: BTreeMap<u64, Session>,
    early: VecDeque<(u64, Packet)>,
    /// Each guardian's newest unit in the sessions that do not run.
    departed: Vec<Option<Unit>>,

    notices: Vec<Notice>,
    /// Since when f+1 peers have been in a later session.
    behind_since: Option<SystemTime>,
    last_pull: SystemTime,
    pulls: usize,
    last_served: Vec<SystemTime>,
}

impl<E: Runtime, S: Sender<PublicKey = PublicKey>> Sessions<E, S> {
    pub fn new(
        context: E,
        (signer, timing): (PrivateKey, Timing),
        outlet: Outlet<S>,
        calls: mpsc::UnboundedSender<(u64, Call)>,
        departed: Vec<Option<Unit>>,
    ) -> Self {
        let guardians = outlet.federation.size();
        Self {
            context,
            signer,
            timing,
            outlet,
            calls,
            tally: None,
            starts: Vec::new(),
            running: BTreeMap::new(),
            early: VecDeque::new(),
            departed,
            notices: vec![Notice::default(); guardians],
            behind_since: None,
            last_pull: SystemTime::UNIX_EPOCH,
            pulls: 0,
            last_served: vec![SystemTime::UNIX_EPOCH; guardians],
        }
    }

    pub fn tally(&self) -> Option<&Tally> {
        self.tally.as_ref()
    }

    pub fn starts(&self) -> &[Start] {
        &self.starts
    }

    /// Retires the sessions before `base`, and counts from there unless we are past it.
    pub fn rebase(&mut self, base: &Start) {
        while let Some(oldest) = self.running.first_entry().filter(|it| *it.key() < base.session) {
            let session = oldest.remove();
            for (creator, departed) in (0..).zip(&mut self.departed) {
                *departed = session.newest_of(creator).or(departed.take());
            }
            session.retire();
        }
        self.starts.retain(|start| start.session >= base.session);
        if self.starts.is_empty() {
            self.starts.push(base.clone());
            self.tally = Some(Tally::new(base.clone()));
            self.behind_since = None;
        }
    }

    /// Starts the sessions that are due.
    pub fn launch(&mut self) {
        let Some((tally, base)) = self.tally.as_ref().zip(self.starts.first()) else { return };
        for session in base.session..=tally.newest_session().min(base.session + SESSIONS_MAX - 1) {
            self.running.entry(session).or_insert_with(|| {
                let federation = self.outlet.federation.clone();
                let keys = Keys { federation, signer: self.signer.clone(), session };
                let line = Line { session, calls: self.calls.clone() };
                let context = self.context.child("session");
                let started = Session::start(context, keys, self.outlet.clone(), line);
                let early = self.early.drain(..).filter(|(of, _)| *of == session);
                early.for_each(|(_, packet)| started.receive(packet));
                started
            });
        }
    }

    pub fn take_call(&mut self, session: u64, call: Call) -> Result<(), Error> {
        match (call, self.running.get_mut(&session)) {
            (Call::Failed(error), _) => return Err(error),
            (Call::Claims(reply), Some(session)) => session.waiting = Some(reply),
            (Call::Ordered(round), Some(session)) => session.rounds.push_back(round),
            (_, None) => {}
        }
        Ok(())
    }

    /// The next block, if the rounds that are ordered make one.
    pub fn next_block(&mut self) -> Option<Cut> {
        let tally = self.tally.as_mut()?;
        loop {
            let block = tally.count(self.running.get_mut(&tally.session())?.rounds.pop_front()?);
            if let Some(start) = tally.end() {
                self.starts.push(start.clone());
                *tally = Tally::new(start);
            }
            if block.is_some() {
                return block;
            }
        }
    }

    /// Lets the sessions sign the units that they wait to, where we `may_sign`.
    pub fn sign(&mut self, may_sign: impl Fn(u64) -> bool, stowed: impl Fn(u8) -> Vec<Link>) {
        let Some(tally) = &self.tally else { return };
        // The units that ended a session for us end it for anyone, so it needs no more of ours.
        for (number, session) in self.running.range_mut(tally.session()..) {
            // So a session ends only after f+1 honest guardians know its start.
            if may_sign(*number) && session.rounds.len() < SESSION_ROUNDS / 2 {
                session.sign(&stowed);
            }
        }
    }

    /// Tells all where we stand. `starts` are those that we vouch for.
    pub fn announce(&mut self, starts: Vec<Start>) {
        let rounds = self.running.iter().map(|(number, it)| (*number, it.length())).collect();
        let notice = Notice { starts, rounds };
        self.notices[usize::from(self.outlet.federation.me)] = notice.clone();
        self.outlet.send(None, &Message::Notice(notice));
    }

    pub fn send(&mut self, peer: u8, message: &Message) {
        self.outlet.send(Some(peer), message);
    }

    /// A later start from which to keep sessions: one that we have missed, or a quorum has passed.
    pub fn next_base(&mut self, now: SystemTime) -> Option<Start> {
        let (guardians, current) = (self.notices.len(), self.tally.as_ref().map(Tally::session));
        let is_vouched = |start: &&Start| {
            self.notices.iter().filter(|it| it.starts.contains(start)).count() > faults(guardians)
        };
        let later = self.notices.iter().flat_map(|notice| &notice.starts);
        let later = later.filter(|start| Some(start.session) > current).filter(is_vouched);
        if let Some(start) = later.max_by_key(|start| start.session) {
            // If we are about to end the session ourselves, that is quicker than fetching blocks.
            let is_next = current.is_some_and(|current| start.session == current + 1);
            let waited = elapsed(*self.behind_since.get_or_insert(now), now);
            return (!is_next || waited >= self.timing.leader_timeout).then(|| start.clone());
        }
        self.behind_since = None;
        let is_passed = |start: &&Start| {
            let has = |it: &&Notice| it.starts.iter().any(|it| it.session >= start.session);
            self.notices.iter().filter(has).count() >= quorum(guardians)
        };
        self.starts.iter().skip(1).rfind(is_passed).cloned()
    }

    /// Asks for units in bulk if we trail. The library would take a round trip for each round.
    pub fn pull(&mut self, now: SystemTime) {
        let Some(tally) = self.tally.as_ref().filter(|_| is_due(self.last_pull, PULL_GAP, now))
        else {
            return;
        };
        for (&session, running) in self.running.range(tally.session()..) {
            let near = running.length() + LAG_ROUNDS_MAX;
            let is_ahead = |peer: &u8| {
                let rounds = &self.notices[usize::from(*peer)].rounds;
                rounds.iter().any(|&(of, length)| of == session && length > near)
            };
            let ahead: Vec<_> = self.outlet.federation.guardians().filter(is_ahead).collect();
            if ahead.len() > faults(self.notices.len()) {
                (self.last_pull, self.pulls) = (now, self.pulls + 1);
                let request = Message::GetUnits { session, from: running.lengths() };
                return self.outlet.send(Some(ahead[self.pulls % ahead.len()]), &request);
            }
        }
    }

    /// Answers to our probe are not for us, and are ignored here.
    pub fn receive(&mut self, peer: u8, message: Message, now: SystemTime) {
        let (index, guardians) = (usize::from(peer), self.notices.len());
        match message {
            Message::Library { session, bytes } => self.hand_over(peer, session, &bytes),
            Message::Units { session, units } => {
                for unit in units.iter().take(ANSWER_UNITS_MAX) {
                    self.hand_over(peer, session, &wrap(unit));
                }
            }
            Message::Notice(notice) => {
                if notice.starts.len().max(notice.rounds.len()) <= SESSIONS_MAX as usize + 1
                    && notice.starts.iter().all(|start| start.anchor.tips.len() == guardians)
                {
                    self.notices[index] = notice;
                }
            }
            Message::GetUnits { session, from } => {
                if let Some(running) = self.running.get(&session)
                    && is_due(self.last_served[index], PULL_GAP / 2, now)
                {
                    self.last_served[index] = now;
                    let units = running.units_from(&from);
                    self.send(peer, &Message::Units { session, units });
                }
            }
            Message::Probe(nonce) => {
                let newest = self.running.values().filter_map(|session| session.newest_of(peer));
                let units = newest.chain(self.departed[index].clone());
                let units = units.map(|unit| unit.bytes.to_vec()).collect();
                self.send(peer, &Message::Signed { nonce, units });
            }
            Message::Signed { .. } => {}
        }
    }

    fn hand_over(&mut self, peer: u8, session: u64, bytes: &[u8]) {
        let Some(packet) = admit(bytes, peer, self.notices.len()) else { return };
        let next = self.running.last_key_value().map_or(0, |(newest, _)| newest + 1);
        if let Some(running) = self.running.get(&session) {
            running.receive(packet);
        } else if session == next && self.early.len() < EARLY_MESSAGES_MAX {
            self.early.push_back((session, packet));
        }
    }
}

/// Whether `gap` has passed since `last`, or the clock was set back.
pub(super) fn is_due(last: SystemTime, gap: std::time::Duration, now: SystemTime) -> bool {
    !(last..last + gap).contains(&now)
}
