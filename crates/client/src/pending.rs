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
    context::Context,
    evidence::Said,
    limits::{CROSS_CHECK_DELAY, CROWD_CALLERS, READY_INTERVAL, RENEWAL_INTERVAL, REPEAT_INTERVAL},
    pace::since,
    price,
    sessions::Set,
    shares::{Combination, Gathered},
    submission::Submission,
    tally::Tally,
};

pub struct PendingRequest {
    id: RequestId,
    summary: Arc<Summary>,
    submissions: Vec<Submission>,
    collectors: Vec<Caller<Answer>>,
    /// While it is crowded: each guardian's latest notice of each kind, until the next sweep.
    unread: Vec<(GuardianId, Notice)>,
    tally: Tally,
    stage: Stage,
    /// The guardians whose answers are wanted, or `None` for all. See [`signers`](crate::signers).
    signers: Option<Set>,
    /// When f+1 guardians had stated its acceptance.
    decided_at: Option<SystemTime>,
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

impl PendingRequest {
    pub fn new(id: RequestId, summary: Summary, context: &mut Context) -> Self {
        Self {
            id,
            summary: Arc::new(summary),
            submissions: Vec::new(),
            collectors: Vec::new(),
            unread: Vec::new(),
            tally: Tally::default(),
            stage: Stage::Asking,
            signers: (!context.signers.asks_all(context.now)).then(Set::default),
            decided_at: None,
            ask_at: vec![context.now; context.federation.n()],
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
        self.submissions.len() + self.collectors.len() > CROWD_CALLERS
    }

    pub fn add_submission(&mut self, submission: Submission) {
        self.had_twins |= !self.submissions.is_empty();
        self.submissions.push(submission);
    }

    pub fn add_collector(&mut self, caller: Caller<Answer>) {
        self.collectors.push(caller);
        self.signers = None;
    }

    /// Does whatever is due. Returns whether the request goes on.
    pub fn advance(&mut self, context: &mut Context) -> bool {
        if let Stage::Answered(at) = self.stage {
            return self.linger(at, context);
        }
        for (guardian, notice) in mem::take(&mut self.unread) {
            self.heed(guardian, notice, context);
        }
        dismiss(
            &mut self.submissions,
            |submission| submission.failure(context),
            |submission| submission.caller,
        );
        dismiss(&mut self.collectors, |caller| caller.lost_hope(context), |caller| caller);
        if self.submissions.is_empty()
            && self.collectors.is_empty()
            && !context.service.is_stalled(self.id)
        {
            return false;
        }

        // Once an honest guardian has accepted, ordering it again would bring nothing.
        if self.decided_at.is_none() {
            for submission in &mut self.submissions {
                if let Some(holder) = submission.hand_on(self.signers, context) {
                    self.signers = self.signers.filter(|_| !submission.has_timed_out());
                    self.signers.iter_mut().for_each(|signers| _ = signers.insert(holder));
                    self.ask_at[holder.index()] = context.now + RENEWAL_INTERVAL;
                }
            }
            // There is nothing to watch for yet, and the guardians have enough to do.
            if self.collectors.is_empty() && self.submissions.iter().all(Submission::is_held) {
                return true;
            }
        }
        if let Stage::Gathering(since) = self.stage
            && self.can_combine(since, context)
        {
            self.stage = Stage::Combining(since);
            context.combinations.push(self.id, self.summary.terms.outputs.len(), context.now);
        }
        self.review_signers(context);
        self.report_stall(context);
        for guardian in self.awaited(context).iter() {
            if context.now >= self.ask_at[guardian.index()] {
                self.ask(guardian, context);
            }
        }
        true
    }

    /// When [`Self::advance`] next has something to do, if nothing is heard until then.
    pub fn due(&self, context: &Context) -> Option<SystemTime> {
        let asks = self.awaited(context).iter().map(|guardian| self.ask_at[guardian.index()]);
        let asks = asks.chain(self.grace_ends(context));
        match self.stage {
            Stage::Asking => {
                asks.chain(self.submissions.iter().map(|submission| submission.due(context))).min()
            }
            Stage::Gathering(_) => Some(context.now),
            Stage::Combining(_) => asks.min(),
            Stage::Answered(at) => {
                let cross_check = self.unchecked_since.map(|since| since + CROSS_CHECK_DELAY);
                cross_check.into_iter().chain([at + context.linger]).min()
            }
        }
    }

    /// A session has ended, and the guardian's memory of our questions with it.
    pub fn lost_session(&mut self, guardian: GuardianId, now: SystemTime) {
        self.ask_at[guardian.index()] = now;
        self.unread.retain(|(from, _)| *from != guardian);
        for submission in &mut self.submissions {
            submission.dropped_by(guardian);
        }
    }

    pub fn hear(&mut self, said: Said, context: &mut Context) {
        let guardian = said.guardian();
        if matches!(said.statement(), Statement::Refused(_)) {
            if !self.inquiring && !context.banned().contains(guardian) {
                (self.inquiring, self.signers) = (true, None);
                self.ask_at.fill(context.now);
            }
            self.ask_at[guardian.index()] = context.now + REPEAT_INTERVAL;
        }
        let offers = self.tally.offers.len();
        self.tally.record(said, &self.summary, context);
        if self.tally.offers.len() > offers {
            self.unchecked_since.get_or_insert(context.now);
            context.signers.timed(
                guardian,
                self.decided_at.map_or(Duration::ZERO, |at| since(at, context.now)),
            );
        }
        if context.federation.committee().includes_honest(self.tally.accepted_by.len()) {
            self.decided_at.get_or_insert(context.now);
        }

        match (&self.tally.outcome, self.stage) {
            (Some(Outcome::Refused(refusal)), Stage::Asking) => {
                self.answer(Ok(Answer::Refused(refusal.clone())), context.now);
            }
            (Some(Outcome::Accepted(receipt)), Stage::Asking) => {
                self.stage = Stage::Gathering(context.now);
                if let Some(submission) = self.submissions.first() {
                    context.receipts.insert(&submission.request, receipt);
                    // An old request is answered without being ordered, which says nothing of pace.
                    if !context.federation.committee().includes_honest(self.known_to.len()) {
                        submission.accepted(context);
                    }
                }
            }
            _ => {}
        }
    }

    pub fn notice(&mut self, guardian: GuardianId, notice: Notice, context: &mut Context) {
        if !self.is_crowded() {
            return self.heed(guardian, notice, context);
        }
        let kind = mem::discriminant(&notice);
        self.unread.retain(|(from, old)| *from != guardian || mem::discriminant(old) != kind);
        self.unread.push((guardian, notice));
    }

    fn heed(&mut self, guardian: GuardianId, notice: Notice, context: &mut Context) {
        let mut was_holder = false;
        let mut delay = REPEAT_INTERVAL;
        match notice {
            Notice::Known(_) if self.known_to.insert(guardian) => delay = Duration::ZERO,
            Notice::Busy { retry_after_ms, .. } => {
                let retry_after = Duration::from_millis(retry_after_ms.into());
                for submission in &mut self.submissions {
                    was_holder |= submission.put_off_by(guardian, retry_after);
                }
                if was_holder {
                    context.pace.busy(guardian, retry_after, context.now);
                }
            }
            // The pace is not told: this says nothing of the guardian's fitness for other requests.
            Notice::NoPayoutRoom(_) => {
                for submission in &mut self.submissions {
                    was_holder |= submission.found_no_room_at(guardian);
                }
            }
            Notice::Paused(_) => {
                for submission in &mut self.submissions {
                    was_holder |= submission.paused_by(guardian);
                }
            }
            Notice::Rejected { .. } => {
                for submission in &mut self.submissions {
                    was_holder |= submission.rejected_by(guardian, self.id, context);
                }
            }
            _ => {}
        }
        // A guardian that does not take up a request does not watch it either.
        let ask_at = &mut self.ask_at[guardian.index()];
        *ask_at = (*ask_at).min(if was_holder { context.now } else { context.now + delay });
    }

    /// Takes our own verdict on one copy.
    pub fn verified(
        &mut self,
        request: &Arc<Request>,
        verdict: Result<(), Rejection>,
        context: &mut Context,
    ) {
        for submission in self.submissions.iter_mut().filter(|e| Arc::ptr_eq(&e.request, request)) {
            if let Some(guardian) = submission.verified(verdict).filter(|_| !self.had_twins) {
                context.pace.failed(guardian, Duration::ZERO, context.now);
            }
        }
    }

    /// The shares to combine, now that a worker is free. A ban may have come in between.
    pub fn gathered(&mut self, context: &Context) -> Option<Gathered> {
        let Stage::Combining(since) = self.stage else { return None };
        if !self.can_combine(since, context) {
            self.stage = Stage::Gathering(since);
            return None;
        }
        Some(self.snapshot())
    }

    pub fn combined(&mut self, combination: Combination, liars: Set, context: &mut Context) {
        let now = context.now;
        let (Stage::Combining(since), Some(Outcome::Accepted(receipt))) =
            (self.stage, &self.tally.outcome)
        else {
            return;
        };
        match combination {
            Combination::Signed(signatures) => {
                let issued = Issued { receipt: receipt.clone(), signatures };
                self.answer(Ok(Answer::Issued(issued)), now);
                context.service.issued(now);
            }
            Combination::Lacking => {
                self.tally.discard(liars);
                self.signers = None;
                self.stage = Stage::Gathering(since);
            }
            Combination::Impossible => {
                let why = "the shares do not make a signature under the federation file's keys";
                self.answer(Err(Error::Unknown(why.into())), now);
            }
        }
    }

    /// Has the shares checked against each other, if any are new.
    pub fn cross_check(&mut self, context: &mut Context) {
        let spare = self.tally.offered_by.without(context.banned()).len() > context.federation.t();
        let is_accepted = matches!(self.tally.outcome, Some(Outcome::Accepted(_)));
        if self.unchecked_since.take().is_some()
            && spare
            && is_accepted
            && !context.cross_checks.is_full()
        {
            context.cross_checks.push(
                self.snapshot(),
                self.summary.terms.outputs.len(),
                context.now,
            );
        }
    }

    /// The guardians that are asked, and have not answered in full.
    fn awaited(&self, context: &Context) -> Set {
        let connected = context.sessions.connected();
        self.tally.awaited(self.signers.map_or(connected, |signers| signers.among(connected)))
    }

    /// When the spares are to be asked, unless all have been or enough shares have come.
    fn grace_ends(&self, context: &Context) -> Option<SystemTime> {
        let is_short = matches!(self.stage, Stage::Asking | Stage::Gathering(_));
        self.signers
            .and(self.decided_at)
            .filter(|_| is_short)
            .map(|at| at + context.signers.grace())
    }

    /// Replaces the signers that cannot be counted on, and asks all once an answer is overdue.
    fn review_signers(&mut self, context: &mut Context) {
        let Some(signers) = self.signers else { return };
        if self.grace_ends(context).is_some_and(|end| context.now >= end) {
            self.awaited(context).iter().for_each(|late| context.signers.missed(late));
            context.metrics.spares_asked.inc();
            self.signers = None;
        } else if !matches!(self.stage, Stage::Combining(_)) {
            let first =
                self.submissions.iter().find_map(Submission::holder).unwrap_or(GuardianId(0));
            let (connected, banned) = (context.sessions.connected(), context.banned());
            self.signers = context.signers.top_up(signers, first, connected, banned);
        }
    }

    /// Tells readiness if too few have answered an accepted request, and keeps asking them if it heeds that.
    fn report_stall(&mut self, context: &mut Context) {
        let Some(decided_at) = self.decided_at.filter(|_| self.signers.is_none()) else { return };
        let awaited = self.tally.awaited(context.federation.guardian_ids().collect());
        if context.federation.committee().includes_honest(awaited.len()) {
            context.service.lacks_shares(self.id, awaited, decided_at, context.now);
        }
        if context.service.is_stalled(self.id) {
            self.ask_at.iter_mut().for_each(|at| *at = (*at).min(context.now + READY_INTERVAL));
        }
    }

    fn ask(&mut self, guardian: GuardianId, context: &mut Context) {
        self.ask_at[guardian.index()] = context.now + RENEWAL_INTERVAL;
        // A watch that comes after the acceptance costs a second round trip.
        let is_fresh = self.submissions.iter().any(|it| it.is_fresh(context));
        if self.decided_at.is_some()
            || self.known_to.contains(guardian)
            || !(is_fresh || self.inquiring && !self.submissions.is_empty())
        {
            context.sessions.send(guardian, Query::Collect(Summary::clone(&self.summary)));
        } else if self.inquiring {
            // Any one copy may be damaged.
            for submission in &self.submissions {
                context.sessions.send(guardian, Query::Inquire(submission.request.clone()));
            }
        } else {
            let terms = &self.summary.terms;
            let watch = Query::Watch { id: self.id, tag: terms.tag };
            context.sessions.send_expecting(guardian, price::outcome(terms), watch);
        }
    }

    /// A convicted guardian's shares are used only when others cannot come, or have not in time.
    fn can_combine(&self, receipt_at: SystemTime, context: &Context) -> bool {
        let (t, offered_by, banned) =
            (context.federation.t(), self.tally.offered_by, context.banned());
        offered_by.len() >= t
            && (offered_by.without(banned).len() >= t
                || context.sessions.connected().without(banned).len() < t
                || since(receipt_at, context.now) >= context.pace.patience())
    }

    fn snapshot(&self) -> Gathered {
        Gathered { id: self.id, summary: self.summary.clone(), offers: self.tally.offers.clone() }
    }

    fn answer(&mut self, answer: Result<Answer, Error>, now: SystemTime) {
        let mut callers = mem::take(&mut self.collectors);
        callers.extend(self.submissions.drain(..).map(|submission| submission.caller));
        tell_all(callers, answer);
        self.stage = Stage::Answered(now);
    }

    /// A liar need not be among the first t to speak, so the rest are waited for and checked too.
    fn linger(&mut self, answered_at: SystemTime, context: &mut Context) -> bool {
        let awaited = self.awaited(context).without(self.tally.refused_by);
        let goes_on = !awaited.is_empty() && since(answered_at, context.now) < context.linger;
        if !goes_on
            || self.unchecked_since.is_some_and(|at| since(at, context.now) >= CROSS_CHECK_DELAY)
        {
            self.cross_check(context);
        }
        goes_on
    }
}
