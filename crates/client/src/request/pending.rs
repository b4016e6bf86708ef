//! One request id, from the first call about it until the last guardian's statement is checked.

use std::{
    mem,
    sync::Arc,
    time::{Duration, SystemTime},
};

use harbormint_protocol::{
    Federation, GuardianId, Notice, Outcome, Query, Rejection, Request, RequestId, ShownReceipt,
    Statement, Summary,
};
use harbormint_steps::{self as steps, Step};

use super::{submission::Submission, tally::Tally};
use crate::{
    Answer, Error, Issued,
    caller::{Caller, Timeouts, dismiss, tell_all},
    evidence::{Evidence, Said, receipts::Receipts},
    limits::{
        CROSS_CHECK_DELAY, CROWD_CALLERS, READY_INTERVAL, RENEWAL_INTERVAL, REPEAT_INTERVAL, since,
    },
    metrics::Metrics,
    routing::{Pace, Signers},
    session::{Sessions, price, readiness::Service},
    set::Set,
    work::{
        Backlogs,
        shares::{Combination, Gathered},
    },
};

/// What requests learn from each other, and where they queue. No read has any of it.
pub struct Shared {
    pub federation: Arc<Federation>,
    pub timeouts: Timeouts,
    pub pace: Pace,
    pub signers: Signers,
    pub service: Service,
    pub receipts: Receipts,
    pub backlogs: Backlogs,
    pub metrics: Metrics,
}

impl Shared {
    /// See [`Receipts::furthest`].
    pub fn furthest_receipt(&mut self) -> Option<ShownReceipt> {
        self.receipts.furthest(&self.federation)
    }
}

pub struct PendingRequest {
    id: RequestId,
    summary: Arc<Summary>,
    submissions: Vec<Submission>,
    collectors: Vec<Caller<Answer>>,
    /// While it is crowded: each guardian's latest notice of each kind, until the next sweep.
    unread: Vec<(GuardianId, Notice)>,
    tally: Tally,
    stage: Stage,
    /// The guardians whose shares are wanted even if they do not verify it. See [`Signers`].
    wanted: Set,
    /// When f+1 guardians had stated its acceptance.
    decided_at: Option<SystemTime>,
    /// Whether the grace after that has ended.
    is_overdue: bool,
    /// When each guardian is next asked for the outcome, if it has not answered by then.
    ask_at: Vec<SystemTime>,
    /// Guardians that say that the request is accepted, and that their shares must be collected.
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
    pub fn new(
        id: RequestId,
        summary: Summary,
        n: usize,
        signers: &mut Signers,
        now: SystemTime,
    ) -> Self {
        Self {
            id,
            summary: Arc::new(summary),
            submissions: Vec::new(),
            collectors: Vec::new(),
            unread: Vec::new(),
            tally: Tally::default(),
            stage: Stage::Asking,
            wanted: if signers.asks_all(now) { Set::ALL } else { Set::default() },
            decided_at: None,
            is_overdue: false,
            ask_at: vec![now; n],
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
        steps::requests(Step::Submitted, [self.id]);
        self.had_twins |= !self.submissions.is_empty();
        self.submissions.push(submission);
    }

    pub fn add_collector(&mut self, caller: Caller<Answer>) {
        self.collectors.push(caller);
        self.wanted = Set::ALL;
    }

    /// Does whatever is due. Returns whether the request goes on.
    pub fn advance(
        &mut self,
        shared: &mut Shared,
        sessions: &mut Sessions,
        banned: Set,
        now: SystemTime,
    ) -> bool {
        self.note_lateness(&mut shared.signers, sessions.connected(), now);
        if let Stage::Answered(at) = self.stage {
            return self.linger(at, shared, sessions.connected(), now);
        }
        for (guardian, notice) in mem::take(&mut self.unread) {
            self.heed(guardian, notice, shared, now);
        }
        let lost_hope = |caller: &mut _| shared.timeouts.lost_hope(caller, sessions, now);
        dismiss(
            &mut self.submissions,
            |it| it.failure(&shared.pace, sessions, now).or_else(|| lost_hope(&mut it.caller)),
            |submission| submission.caller,
        );
        dismiss(&mut self.collectors, lost_hope, |caller| caller);
        if self.submissions.is_empty()
            && self.collectors.is_empty()
            && !shared.service.is_stalled(self.id)
        {
            return false;
        }

        // Once an honest guardian has accepted, ordering it again would bring nothing.
        if self.decided_at.is_none() {
            for submission in &mut self.submissions {
                let (is_new, late) = (submission.is_new(), shared.signers.avoided());
                let holder = submission.hand_on(late, &mut shared.pace, sessions, now);
                if let Some(holder) = holder {
                    if !is_new {
                        shared.metrics.handed_on.inc();
                    }
                    self.ask_at[holder.index()] = now + RENEWAL_INTERVAL;
                }
            }
            // There is nothing to watch for yet, and the guardians have enough to do.
            if self.collectors.is_empty() && self.submissions.iter().all(Submission::is_held) {
                return true;
            }
        }
        if let Stage::Gathering(since) = self.stage
            && self.can_combine(since, &shared.pace, sessions, banned, now)
        {
            self.stage = Stage::Combining(since);
            shared.backlogs.combinations.push(self.id, self.summary.terms.outputs.len(), now);
        }
        self.review_signers(shared, sessions.connected(), banned, now);
        self.report_stall(&shared.federation, &mut shared.service, now);
        for guardian in self.awaited(sessions.connected()).iter() {
            if now >= self.ask_at[guardian.index()] {
                self.ask(guardian, &shared.pace, sessions, now);
            }
        }
        true
    }

    /// When [`Self::advance`] next has something to do, if nothing is heard until then.
    pub fn due(&self, shared: &Shared, connected: Set, now: SystemTime) -> Option<SystemTime> {
        let asks = self.awaited(connected).iter().map(|guardian| self.ask_at[guardian.index()]);
        let asks = asks.chain(self.grace_ends(&shared.signers));
        match self.stage {
            Stage::Asking => {
                asks.chain(self.submissions.iter().map(|it| it.due(&shared.pace, now))).min()
            }
            Stage::Gathering(_) => Some(now),
            Stage::Combining(_) => asks.min(),
            Stage::Answered(at) => {
                let cross_check = self.unchecked_since.map(|since| since + CROSS_CHECK_DELAY);
                let ends = [at + shared.timeouts.linger].into_iter();
                ends.chain(cross_check).chain(self.grace_ends(&shared.signers)).min()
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

    pub fn hear(
        &mut self,
        said: Said,
        shared: &mut Shared,
        evidence: &mut Evidence,
        sessions: &mut Sessions,
    ) {
        let (guardian, now) = (said.guardian(), said.at);
        if matches!(said.statement(), Statement::Refused(_)) {
            if !self.inquiring && !evidence.banned(now).contains(guardian) {
                (self.inquiring, self.wanted) = (true, Set::ALL);
                self.ask_at.fill(now);
            }
            self.ask_at[guardian.index()] = now + REPEAT_INTERVAL;
        }
        let offers = self.tally.offers.len();
        self.tally.record(said, &self.summary, &shared.federation, evidence, sessions);
        if self.tally.offers.len() > offers {
            steps::requests(Step::Heard(guardian), [self.id]);
            self.unchecked_since.get_or_insert(now);
            // Shares that we had to collect say nothing of how prompt their guardian is.
            if !self.known_to.contains(guardian) {
                let lag = self.decided_at.map_or(Duration::ZERO, |at| since(at, now));
                shared.signers.timed(guardian, lag);
            }
        }
        if shared.federation.committee().includes_honest(self.tally.accepted_by.len()) {
            self.decided_at.get_or_insert(now);
        }

        match (&self.tally.outcome, self.stage) {
            (Some(Outcome::Refused(refusal)), Stage::Asking) => {
                self.answer(Ok(Answer::Refused(refusal.clone())), now);
            }
            (Some(Outcome::Accepted(receipt)), Stage::Asking) => {
                self.stage = Stage::Gathering(now);
                if let Some(submission) = self.submissions.first() {
                    shared.receipts.insert(&submission.request, receipt);
                    // An old request is answered without being ordered, which says nothing of pace.
                    if !shared.federation.committee().includes_honest(self.known_to.len()) {
                        submission.accepted(&mut shared.pace, now);
                    }
                }
            }
            _ => {}
        }
    }

    pub fn notice(
        &mut self,
        guardian: GuardianId,
        notice: Notice,
        shared: &mut Shared,
        now: SystemTime,
    ) {
        if !self.is_crowded() {
            return self.heed(guardian, notice, shared, now);
        }
        let kind = mem::discriminant(&notice);
        self.unread.retain(|(from, old)| *from != guardian || mem::discriminant(old) != kind);
        self.unread.push((guardian, notice));
    }

    fn heed(&mut self, guardian: GuardianId, notice: Notice, shared: &mut Shared, now: SystemTime) {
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
                    shared.pace.busy(guardian, retry_after, now);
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
                    was_holder |=
                        submission.rejected_by(guardian, self.id, &mut shared.backlogs.doubts, now);
                }
            }
            _ => {}
        }
        // A guardian that does not take up a request does not watch it either.
        let ask_at = &mut self.ask_at[guardian.index()];
        *ask_at = (*ask_at).min(if was_holder { now } else { now + delay });
    }

    /// Takes our own verdict on one copy.
    pub fn verified(
        &mut self,
        request: &Arc<Request>,
        verdict: Result<(), Rejection>,
        pace: &mut Pace,
        now: SystemTime,
    ) {
        for submission in self.submissions.iter_mut().filter(|e| Arc::ptr_eq(&e.request, request)) {
            if let Some(guardian) = submission.verified(verdict).filter(|_| !self.had_twins) {
                pace.failed(guardian, Duration::ZERO, now);
            }
        }
    }

    /// The shares to combine, now that a worker is free. A ban may have come in between.
    pub fn gathered(
        &mut self,
        pace: &Pace,
        sessions: &Sessions,
        banned: Set,
        now: SystemTime,
    ) -> Option<Gathered> {
        let Stage::Combining(since) = self.stage else { return None };
        if !self.can_combine(since, pace, sessions, banned, now) {
            self.stage = Stage::Gathering(since);
            return None;
        }
        Some(self.snapshot())
    }

    pub fn combined(
        &mut self,
        combination: Combination,
        liars: Set,
        service: &mut Service,
        now: SystemTime,
    ) {
        let (Stage::Combining(since), Some(Outcome::Accepted(receipt))) =
            (self.stage, &self.tally.outcome)
        else {
            return;
        };
        match combination {
            Combination::Signed(signatures) => {
                let issued = Issued { receipt: receipt.clone(), signatures };
                self.answer(Ok(Answer::Issued(issued)), now);
                service.issued(now);
            }
            Combination::Lacking => {
                self.tally.discard(liars);
                self.wanted = Set::ALL;
                self.stage = Stage::Gathering(since);
            }
            Combination::Impossible => {
                let why = "the shares do not make a signature under the federation file's keys";
                self.answer(Err(Error::Unknown(why.into())), now);
            }
        }
    }

    /// Has the shares checked against each other, if any are new.
    pub fn cross_check(&mut self, shared: &mut Shared, now: SystemTime) {
        let spare = self.tally.offered_by.len() > shared.federation.t();
        let is_accepted = matches!(self.tally.outcome, Some(Outcome::Accepted(_)));
        if self.unchecked_since.take().is_some()
            && spare
            && is_accepted
            && !shared.backlogs.cross_checks.is_full()
        {
            shared.backlogs.cross_checks.push(
                self.snapshot(),
                self.summary.terms.outputs.len(),
                now,
            );
        }
    }

    /// The guardians that are asked, and have not answered in full.
    fn awaited(&self, connected: Set) -> Set {
        self.tally.awaited(connected.without(self.known_to.without(self.wanted)))
    }

    /// When those who have not answered are late, unless that time has been noted.
    fn grace_ends(&self, signers: &Signers) -> Option<SystemTime> {
        self.decided_at.filter(|_| !self.is_overdue).map(|at| at + signers.grace())
    }

    fn note_lateness(&mut self, signers: &mut Signers, connected: Set, now: SystemTime) {
        if self.grace_ends(signers).is_some_and(|end| now >= end) {
            self.is_overdue = true;
            let silent = self.awaited(connected).without(self.known_to);
            silent.iter().for_each(|late| signers.missed(late));
        }
    }

    /// Asks the spares too, once too few verifiers are left to count on or an answer is overdue.
    fn review_signers(
        &mut self,
        shared: &mut Shared,
        connected: Set,
        banned: Set,
        now: SystemTime,
    ) {
        if self.wanted == Set::ALL {
            return;
        }
        // Where one has lied, a second may, and a wrong share would cost its whole batch a round trip.
        if !banned.is_empty() {
            for guardian in connected.without(banned).without(self.wanted).iter() {
                self.wanted.insert(guardian);
                if self.submissions.iter().all(|it| it.holder() != Some(guardian)) {
                    self.ask_at[guardian.index()] = now;
                }
            }
        }
        let (awaited, offered_by) = (self.awaited(connected), self.tally.offered_by);
        // A guardian that has been late since may have been named before.
        let doubtful = if self.decided_at.is_some() { shared.signers.avoided() } else { banned };
        let hoped_for = awaited.without(offered_by).without(doubtful).without(banned);
        let is_short = matches!(self.stage, Stage::Asking | Stage::Gathering(_));
        if self.is_overdue && is_short
            || hoped_for.len() + offered_by.without(banned).len() < shared.federation.t()
        {
            self.wanted = Set::ALL;
            shared.metrics.spares_asked.inc();
        }
    }

    /// Tells readiness if too few have answered an accepted request, and keeps asking them if it heeds that.
    fn report_stall(&mut self, federation: &Federation, service: &mut Service, now: SystemTime) {
        let Some(decided_at) = self.decided_at.filter(|_| self.wanted == Set::ALL) else { return };
        let awaited = self.tally.awaited(federation.guardian_ids().collect());
        if federation.committee().includes_honest(awaited.len()) {
            service.lacks_shares(self.id, awaited, decided_at, now);
        }
        if service.is_stalled(self.id) {
            self.ask_at.iter_mut().for_each(|at| *at = (*at).min(now + READY_INTERVAL));
        }
    }

    fn ask(&mut self, guardian: GuardianId, pace: &Pace, sessions: &mut Sessions, now: SystemTime) {
        self.ask_at[guardian.index()] = now + RENEWAL_INTERVAL;
        // A watch that comes after the acceptance costs a second round trip.
        let is_fresh = self.submissions.iter().any(|it| it.is_fresh(pace, now));
        if self.decided_at.is_some()
            || self.known_to.contains(guardian)
            || !(is_fresh || self.inquiring && !self.submissions.is_empty())
        {
            sessions.send(guardian, Query::Collect(Summary::clone(&self.summary)));
        } else if self.inquiring {
            // Any one copy may be damaged.
            for submission in &self.submissions {
                sessions.send(guardian, Query::Inquire(submission.request.clone()));
            }
        } else {
            let (id, tag) = (self.id, self.summary.terms.tag);
            let watch = if self.wanted.contains(guardian) {
                Query::Watch { id, tag }
            } else {
                Query::WatchIfVerifier { id, tag }
            };
            sessions.send_expecting(guardian, price::outcome(&self.summary.terms), watch);
        }
    }

    /// A convicted guardian's shares are used only when others cannot come, or have not in time.
    fn can_combine(
        &self,
        receipt_at: SystemTime,
        pace: &Pace,
        sessions: &Sessions,
        banned: Set,
        now: SystemTime,
    ) -> bool {
        let (t, offered_by) = (sessions.committee().quorum(), self.tally.offered_by);
        offered_by.len() >= t
            && (offered_by.without(banned).len() >= t
                || sessions.connected().without(banned).len() < t
                || since(receipt_at, now) >= pace.patience())
    }

    fn snapshot(&self) -> Gathered {
        Gathered { id: self.id, summary: self.summary.clone(), offers: self.tally.offers.clone() }
    }

    fn answer(&mut self, answer: Result<Answer, Error>, now: SystemTime) {
        let mut callers = mem::take(&mut self.collectors);
        callers.extend(self.submissions.drain(..).map(|submission| submission.caller));
        steps::requests(Step::Answered, [self.id]);
        tell_all(callers, answer);
        self.stage = Stage::Answered(now);
    }

    /// A liar need not be among the first t to speak, so the rest that were asked are waited for and checked too.
    fn linger(
        &mut self,
        answered_at: SystemTime,
        shared: &mut Shared,
        connected: Set,
        now: SystemTime,
    ) -> bool {
        let awaited = self.awaited(connected).among(self.wanted).without(self.tally.refused_by);
        let goes_on = !awaited.is_empty() && since(answered_at, now) < shared.timeouts.linger;
        if !goes_on || self.unchecked_since.is_some_and(|at| since(at, now) >= CROSS_CHECK_DELAY) {
            self.cross_check(shared, now);
        }
        goes_on
    }
}
