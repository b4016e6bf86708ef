//! One request id, from the first call about it until the last guardian's statement is checked.

use std::{
    mem,
    sync::Arc,
    time::{Duration, SystemTime},
};

use harbormint_protocol::{
    GuardianId, Notice, Outcome, Query, Rejection, Request, RequestId, Statement, Summary,
};

use crate::{
    Answer, Error, Issued,
    caller::{Caller, dismiss, tell_all},
    errand::Errand,
    evidence::Said,
    limits::{CROSS_CHECK_DELAY, CROWD_CALLERS, RENEWAL_INTERVAL, REPEAT_INTERVAL},
    pace::since,
    price,
    sessions::Set,
    shares::{Combination, Gathered},
    tally::Tally,
    world::World,
};

pub struct Exchange {
    id: RequestId,
    summary: Arc<Summary>,
    errands: Vec<Errand>,
    collectors: Vec<Caller<Answer>>,
    /// While it is crowded: each guardian's latest notice of each kind, until the next sweep.
    unread: Vec<(GuardianId, Notice)>,
    tally: Tally,
    stage: Stage,
    /// When each guardian is next asked for the outcome, if it has not answered by then.
    ask_at: Vec<SystemTime>,
    /// Guardians that say the request was accepted before.
    known_to: Set,
    /// A guardian has refused, and a watch would not hear of an old refusal from the others.
    inquiring: bool,
    /// Several copies have been in flight, so a rejection may be meant for another.
    had_twins: bool,
    /// When the first share arrived that no cross-check has covered.
    unchecked_since: Option<SystemTime>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// There is no outcome yet.
    Asking,
    /// There has been a receipt since then, but not enough shares.
    Gathering(SystemTime),
    /// The same, with the shares in the backlog or with a worker.
    Combining(SystemTime),
    /// The callers were answered then.
    Answered(SystemTime),
}

impl Exchange {
    pub fn new(id: RequestId, summary: Summary, world: &World) -> Self {
        Self {
            id,
            summary: Arc::new(summary),
            errands: Vec::new(),
            collectors: Vec::new(),
            unread: Vec::new(),
            tally: Tally::default(),
            stage: Stage::Asking,
            ask_at: vec![world.now; world.federation.n()],
            known_to: Set::default(),
            inquiring: false,
            had_twins: false,
            unchecked_since: None,
        }
    }

    pub fn is_answered(&self) -> bool {
        matches!(self.stage, Stage::Answered(_))
    }

    /// See [`CROWD_CALLERS`].
    pub fn is_crowded(&self) -> bool {
        self.errands.len() + self.collectors.len() > CROWD_CALLERS
    }

    pub fn add_errand(&mut self, errand: Errand) {
        self.had_twins |= !self.errands.is_empty();
        self.errands.push(errand);
    }

    pub fn add_collector(&mut self, caller: Caller<Answer>) {
        self.collectors.push(caller);
    }

    /// Does whatever is due. Returns whether the exchange goes on.
    pub fn advance(&mut self, world: &mut World) -> bool {
        if let Stage::Answered(at) = self.stage {
            return self.linger(at, world);
        }
        for (guardian, notice) in mem::take(&mut self.unread) {
            self.heed(guardian, notice, world);
        }
        dismiss(&mut self.errands, |errand| errand.failure(world), |errand| errand.caller);
        dismiss(&mut self.collectors, |caller| caller.lost_hope(world), |caller| caller);
        if self.errands.is_empty() && self.collectors.is_empty() {
            return false;
        }

        // Once an honest guardian has accepted, ordering it again would bring nothing.
        if !world.federation.committee().includes_honest(self.tally.accepted_by.len()) {
            for errand in &mut self.errands {
                if let Some(holder) = errand.hand_on(world) {
                    self.ask_at[holder.index()] = world.now + RENEWAL_INTERVAL;
                }
            }
            // There is nothing to watch for yet, and the guardians have enough to do.
            if self.collectors.is_empty() && self.errands.iter().all(Errand::is_held) {
                return true;
            }
        }
        for guardian in self.tally.awaited(world.sessions.connected()).iter() {
            if world.now >= self.ask_at[guardian.index()] {
                self.ask(guardian, world);
            }
        }
        if let Stage::Gathering(since) = self.stage
            && self.can_combine(since, world)
        {
            self.stage = Stage::Combining(since);
            world.combinations.push(self.id, self.summary.terms.outputs.len(), world.now);
        }
        true
    }

    /// When [`Self::advance`] next has something to do, if nothing is heard until then.
    pub fn due(&self, world: &World) -> Option<SystemTime> {
        let asks = self.tally.awaited(world.sessions.connected()).iter();
        let asks = asks.map(|guardian| self.ask_at[guardian.index()]);
        match self.stage {
            Stage::Asking => asks.chain(self.errands.iter().map(|errand| errand.due(world))).min(),
            Stage::Gathering(_) => Some(world.now),
            Stage::Combining(_) => asks.min(),
            Stage::Answered(at) => {
                let cross_check = self.unchecked_since.map(|since| since + CROSS_CHECK_DELAY);
                cross_check.into_iter().chain([at + world.linger]).min()
            }
        }
    }

    /// A session has ended, and the guardian's memory of our questions with it.
    pub fn lost_session(&mut self, guardian: GuardianId, now: SystemTime) {
        self.ask_at[guardian.index()] = now;
        self.unread.retain(|(from, _)| *from != guardian);
        for errand in &mut self.errands {
            errand.dropped_by(guardian);
        }
    }

    pub fn hear(&mut self, said: Said, world: &mut World) {
        let guardian = said.guardian();
        if matches!(said.statement(), Statement::Refused(_)) {
            if !self.inquiring && !world.banned().contains(guardian) {
                self.inquiring = true;
                self.ask_at.fill(world.now);
            }
            self.ask_at[guardian.index()] = world.now + REPEAT_INTERVAL;
        }
        let offers = self.tally.offers.len();
        self.tally.record(said, &self.summary, world);
        if self.tally.offers.len() > offers {
            self.unchecked_since.get_or_insert(world.now);
        }

        match (&self.tally.outcome, self.stage) {
            (Some(Outcome::Refused(refusal)), Stage::Asking) => {
                self.answer(Ok(Answer::Refused(refusal.clone())), world.now);
            }
            (Some(Outcome::Accepted(receipt)), Stage::Asking) => {
                self.stage = Stage::Gathering(world.now);
                if let Some(errand) = self.errands.first() {
                    world.receipts.insert(&errand.request, receipt);
                    // An old request is answered without being ordered, which says nothing of pace.
                    if !world.federation.committee().includes_honest(self.known_to.len()) {
                        errand.accepted(world);
                    }
                }
            }
            _ => {}
        }
    }

    pub fn notice(&mut self, guardian: GuardianId, notice: Notice, world: &mut World) {
        if !self.is_crowded() {
            return self.heed(guardian, notice, world);
        }
        let kind = mem::discriminant(&notice);
        self.unread.retain(|(from, old)| *from != guardian || mem::discriminant(old) != kind);
        self.unread.push((guardian, notice));
    }

    fn heed(&mut self, guardian: GuardianId, notice: Notice, world: &mut World) {
        let mut was_holder = false;
        let mut delay = REPEAT_INTERVAL;
        match notice {
            Notice::Known(_) if self.known_to.insert(guardian) => delay = Duration::ZERO,
            Notice::Busy { retry_after_ms, .. } => {
                let retry_after = Duration::from_millis(retry_after_ms.into());
                for errand in &mut self.errands {
                    was_holder |= errand.put_off_by(guardian, retry_after);
                }
                if was_holder {
                    world.pace.busy(guardian, retry_after, world.now);
                }
            }
            // The pace is not told: this says nothing of the guardian's fitness for other requests.
            Notice::NoPayoutRoom(_) => {
                for errand in &mut self.errands {
                    was_holder |= errand.found_no_room_at(guardian);
                }
            }
            Notice::Paused(_) => {
                for errand in &mut self.errands {
                    was_holder |= errand.paused_by(guardian);
                }
            }
            Notice::Rejected { .. } => {
                for errand in &mut self.errands {
                    was_holder |= errand.rejected_by(guardian, self.id, world);
                }
            }
            _ => {}
        }
        // A guardian that does not take up a request does not watch it either.
        let ask_at = &mut self.ask_at[guardian.index()];
        *ask_at = (*ask_at).min(if was_holder { world.now } else { world.now + delay });
    }

    /// Takes our own verdict on one copy.
    pub fn verified(
        &mut self,
        request: &Arc<Request>,
        verdict: Result<(), Rejection>,
        world: &mut World,
    ) {
        for errand in self.errands.iter_mut().filter(|e| Arc::ptr_eq(&e.request, request)) {
            if let Some(guardian) = errand.verified(verdict).filter(|_| !self.had_twins) {
                world.pace.failed(guardian, Duration::ZERO, world.now);
            }
        }
    }

    /// The shares to combine, now that a worker is free. A ban may have come in between.
    pub fn gathered(&mut self, world: &World) -> Option<Gathered> {
        let Stage::Combining(since) = self.stage else { return None };
        if !self.can_combine(since, world) {
            self.stage = Stage::Gathering(since);
            return None;
        }
        Some(self.snapshot())
    }

    pub fn combined(&mut self, combination: Combination, liars: Set, now: SystemTime) {
        let (Stage::Combining(since), Some(Outcome::Accepted(receipt))) =
            (self.stage, &self.tally.outcome)
        else {
            return;
        };
        match combination {
            Combination::Signed(signatures) => {
                let issued = Issued { receipt: receipt.clone(), signatures };
                self.answer(Ok(Answer::Issued(issued)), now);
            }
            Combination::Lacking => {
                self.tally.discard(liars);
                self.stage = Stage::Gathering(since);
            }
            Combination::Impossible => {
                let why = "the shares do not make a signature under the federation file's keys";
                self.answer(Err(Error::Unknown(why.into())), now);
            }
        }
    }

    /// Has the shares checked against each other, if any are new.
    pub fn cross_check(&mut self, world: &mut World) {
        let spare = self.tally.offered_by.without(world.banned()).len() > world.federation.t();
        let is_accepted = matches!(self.tally.outcome, Some(Outcome::Accepted(_)));
        if self.unchecked_since.take().is_some()
            && spare
            && is_accepted
            && !world.cross_checks.is_full()
        {
            world.cross_checks.push(self.snapshot(), self.summary.terms.outputs.len(), world.now);
        }
    }

    fn ask(&mut self, guardian: GuardianId, world: &mut World) {
        self.ask_at[guardian.index()] = world.now + RENEWAL_INTERVAL;
        let is_accepted =
            world.federation.committee().includes_honest(self.tally.accepted_by.len());
        if is_accepted || self.known_to.contains(guardian) || self.errands.is_empty() {
            world.sessions.send(guardian, Query::Collect(Summary::clone(&self.summary)));
        } else if self.inquiring {
            // Any one copy may be damaged.
            for errand in &self.errands {
                world.sessions.send(guardian, Query::Inquire(errand.request.clone()));
            }
        } else {
            let terms = &self.summary.terms;
            let watch = Query::Watch { id: self.id, tag: terms.tag };
            world.sessions.send_expecting(guardian, price::outcome(terms), watch);
        }
    }

    /// A convicted guardian's shares are used only when others cannot come, or have not in time.
    fn can_combine(&self, receipt_at: SystemTime, world: &World) -> bool {
        let (t, offered_by, banned) = (world.federation.t(), self.tally.offered_by, world.banned());
        offered_by.len() >= t
            && (offered_by.without(banned).len() >= t
                || world.sessions.connected().without(banned).len() < t
                || since(receipt_at, world.now) >= world.pace.patience())
    }

    fn snapshot(&self) -> Gathered {
        Gathered { id: self.id, summary: self.summary.clone(), offers: self.tally.offers.clone() }
    }

    fn answer(&mut self, answer: Result<Answer, Error>, now: SystemTime) {
        let mut callers = mem::take(&mut self.collectors);
        callers.extend(self.errands.drain(..).map(|errand| errand.caller));
        tell_all(callers, answer);
        self.stage = Stage::Answered(now);
    }

    /// A liar need not be among the first t to speak, so the rest are waited for and checked too.
    fn linger(&mut self, answered_at: SystemTime, world: &mut World) -> bool {
        let awaited = self.tally.awaited(world.sessions.connected()).without(self.tally.refused_by);
        let goes_on = !awaited.is_empty() && since(answered_at, world.now) < world.linger;
        if !goes_on
            || self.unchecked_since.is_some_and(|at| since(at, world.now) >= CROSS_CHECK_DELAY)
        {
            self.cross_check(world);
        }
        goes_on
    }
}
