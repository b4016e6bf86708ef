//! Getting one caller's copy of a request to a guardian that will have it ordered.
//!
//! Copies that share an id each have a submission of their own. So a damaged copy, which anyone who
//! has seen the request can make, ends alone and takes nothing from the sound one.

use std::{
    mem,
    sync::Arc,
    time::{Duration, SystemTime},
};

use harbormint_protocol::{GuardianId, Query, Rejection, Request, RequestId};

use crate::{
    Answer, Error, Route,
    caller::Caller,
    limits::{
        HOLD_RELEASE_SPEED, PATIENCE_MAX, PAYOUTS_RETRY_AFTER, REST_MAX, RETRY_AFTER, SESSION_WAIT,
        since,
    },
    routing::Pace,
    session::Sessions,
    set::Set,
    work::{Backlog, doubt::Doubt},
};

pub struct Submission {
    pub request: Arc<Request>,
    pub caller: Caller<Answer>,
    route: Route,
    /// The guardian that was last handed the request, unless it has dropped it.
    holder: Option<GuardianId>,
    handed_at: SystemTime,
    /// Until then it waits for busy guardians, rather than being handed to them or given up.
    held_until: SystemTime,
    /// When it last found them all busy, unless it has gone to one since.
    held_at: Option<SystemTime>,
    /// The first holder and when it began, unless it dropped the request.
    timed: Option<(GuardianId, SystemTime)>,
    tried: Set,
    busy: Set,
    /// The guardians that had no room for its payout.
    full: Set,
    /// Guardians that say that the reserve has gone back.
    paused: Set,
    retry_after: Duration,
    /// How many times patience has run out.
    timeouts: usize,
    soundness: Soundness,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Soundness {
    Presumed,
    /// This guardian has rejected the id, and the copy is being verified.
    Doubted(GuardianId),
    Sound,
    Damaged(Rejection),
}

impl Submission {
    pub fn new(
        request: Arc<Request>,
        route: Route,
        caller: Caller<Answer>,
        hold: Duration,
        now: SystemTime,
    ) -> Self {
        Self {
            request,
            caller,
            route,
            holder: None,
            handed_at: now,
            held_until: now + hold,
            held_at: None,
            timed: None,
            tried: Set::default(),
            busy: Set::default(),
            full: Set::default(),
            paused: Set::default(),
            retry_after: Duration::ZERO,
            timeouts: 0,
            soundness: Soundness::Presumed,
        }
    }

    /// Why the caller gets no answer, if that is now clear.
    pub fn failure(&mut self, pace: &Pace, sessions: &Sessions, now: SystemTime) -> Option<Error> {
        if let Soundness::Damaged(rejection) = self.soundness {
            return Some(rejection.into());
        }
        if sessions.committee().includes_honest(self.paused.len()) {
            return Some(Error::Paused);
        }
        // One lane may be full while the next is not, so all are tried. Only t need answer.
        if self.is_at_last_lanes(sessions) && !self.may_yet_find_room(pace, sessions, now) {
            // A guardian looks at its room first, so one that is busy has some.
            return Some(if self.busy.without(self.full).is_empty() {
                Error::PayoutsBacklogged
            } else {
                Error::Busy { retry_after: self.retry_after }
            });
        }
        // f+1 include an honest one. After a timeout, a slow guardian may yet come through.
        let is_put_off =
            sessions.committee().includes_honest(self.busy.len()) && self.timeouts == 0;
        if now < self.held_until {
            if is_put_off {
                self.tried = self.tried.without(mem::take(&mut self.busy));
            }
        } else if is_put_off {
            return Some(Error::Busy { retry_after: self.retry_after });
        } else if self.is_held() {
            return Some(Error::Busy { retry_after: RETRY_AFTER });
        }
        None
    }

    /// Whether no guardian has the request, because all are busy.
    pub fn is_held(&self) -> bool {
        self.held_at.is_some()
    }

    pub fn holder(&self) -> Option<GuardianId> {
        self.holder
    }

    /// Whether it is too soon for the request to have been ordered.
    pub fn is_fresh(&self, pace: &Pace, now: SystemTime) -> bool {
        self.holder.is_none() || since(self.handed_at, now) < pace.patience() / 3
    }

    /// Whether the next guardian to get it counts as its first.
    pub fn is_new(&self) -> bool {
        self.tried.is_empty() && self.timeouts == 0
    }

    /// The request is not handed on before this, unless its holder drops it.
    pub fn due(&self, pace: &Pace, now: SystemTime) -> SystemTime {
        if self.holder.is_some() { self.handed_at + pace.patience() } else { now }
    }

    /// Hands the request to another guardian if it is time to, and says to which.
    ///
    /// Those whose shares come `late` are avoided, since the guardian that takes a request signs it too.
    pub fn hand_on(
        &mut self,
        late: Set,
        pace: &mut Pace,
        sessions: &mut Sessions,
        now: SystemTime,
    ) -> Option<GuardianId> {
        if matches!(self.soundness, Soundness::Doubted(_)) {
            return None;
        }
        let is_dropped =
            self.holder.is_none() && !sessions.committee().includes_honest(self.busy.len());
        if is_dropped && self.stays_held(pace, sessions, now) {
            return None;
        }
        let mut next = if is_dropped { self.choose(late, pace, sessions, now) } else { None };
        let may_time_out = !self.tried.is_empty() && !self.is_at_last_lanes(sessions);
        if next.is_none() && may_time_out && self.time_out(pace, sessions, now) {
            next = self.choose(late, pace, sessions, now);
        }

        let guardian = next?;
        if self.is_new() {
            self.timed = Some((guardian, now));
        }
        self.tried.insert(guardian);
        (self.holder, self.handed_at) = (Some(guardian), now);
        sessions.send(guardian, Query::Submit(self.request.clone()));
        Some(guardian)
    }

    /// `guardian` will not have the request ordered. Returns whether it was expected to.
    pub fn dropped_by(&mut self, guardian: GuardianId) -> bool {
        self.timed.take_if(|(first, _)| *first == guardian);
        self.holder.take_if(|holder| *holder == guardian).is_some()
    }

    /// Like [`Self::dropped_by`], for a guardian that has too much to do.
    pub fn put_off_by(&mut self, guardian: GuardianId, retry_after: Duration) -> bool {
        let was_holder = self.dropped_by(guardian);
        if was_holder {
            self.busy.insert(guardian);
            self.retry_after = self.retry_after.max(retry_after.min(REST_MAX));
        }
        was_holder
    }

    /// Like [`Self::dropped_by`], for a guardian that has no room for another payout.
    pub fn found_no_room_at(&mut self, guardian: GuardianId) -> bool {
        let was_holder = self.dropped_by(guardian);
        if was_holder && self.request.terms.payout.is_some() {
            self.full.insert(guardian);
        }
        was_holder
    }

    /// Like [`Self::dropped_by`], for a guardian that takes no deposit or redemption for now.
    pub fn paused_by(&mut self, guardian: GuardianId) -> bool {
        self.paused.insert(guardian);
        self.dropped_by(guardian)
    }

    /// Like [`Self::dropped_by`], for a guardian that calls some copy with this id bad.
    ///
    /// It may lie, or mean another copy, so only our own verdict counts.
    pub fn rejected_by(
        &mut self,
        guardian: GuardianId,
        id: RequestId,
        doubts: &mut Backlog<Doubt>,
        now: SystemTime,
    ) -> bool {
        if self.soundness == Soundness::Presumed {
            if doubts.is_full() {
                return self.put_off_by(guardian, RETRY_AFTER);
            }
            let notes = self.request.inputs.notes().len() + self.request.terms.outputs.len();
            doubts.push(Doubt::Request(id, self.request.clone()), notes, now);
            self.soundness = Soundness::Doubted(guardian);
        }
        self.dropped_by(guardian)
    }

    /// Takes our own verdict on the copy. Returns the guardian that was wrong about it, if any.
    pub fn verified(&mut self, verdict: Result<(), Rejection>) -> Option<GuardianId> {
        let now = verdict.map_or_else(Soundness::Damaged, |()| Soundness::Sound);
        match std::mem::replace(&mut self.soundness, now) {
            Soundness::Doubted(guardian) if verdict.is_ok() => Some(guardian),
            _ => None,
        }
    }

    /// Learns from how long the request took to be accepted.
    pub fn accepted(&self, pace: &mut Pace, now: SystemTime) {
        if let Some((guardian, handed_at)) = self.timed {
            pace.served(handed_at);
            pace.timed(guardian, since(handed_at, now), now);
        }
        // This soon after it was handed on, that is the likely cause.
        if self.holder.is_some() && since(self.handed_at, now) <= pace.patience() {
            pace.served(self.handed_at);
        }
    }

    fn is_at_last_lanes(&self, sessions: &Sessions) -> bool {
        self.full.len() >= sessions.committee().quorum()
    }

    /// A slow holder gets the time for which the caller would be sent away, too.
    fn may_yet_find_room(&self, pace: &Pace, sessions: &Sessions, now: SystemTime) -> bool {
        match self.holder {
            Some(_) => now < self.due(pace, now) + PAYOUTS_RETRY_AFTER,
            None => {
                // One that has timed out may still have the request ordered.
                let open = sessions.connected().without(self.full);
                !open.without(self.tried).is_empty()
                    || !open.without(self.busy).is_empty()
                        && now < self.handed_at + PAYOUTS_RETRY_AFTER
            }
        }
    }

    fn choose(
        &self,
        late: Set,
        pace: &mut Pace,
        sessions: &Sessions,
        now: SystemTime,
    ) -> Option<GuardianId> {
        let untried = sessions.connected().without(self.tried);
        let preferred = match self.route {
            Route::Exactly(guardian) if untried.contains(guardian) => return Some(guardian),
            Route::Exactly(guardian) if self.awaits_session(guardian, sessions, now) => {
                return None;
            }
            Route::Prefer(guardian) => Some(guardian),
            Route::Any | Route::Exactly(_) => None,
        };
        let mut candidates = untried.narrowed(untried.without(pace.resting(now)));
        // One silent guardian has cost it time already, and there may be more that are not known yet.
        if self.timeouts > 0 {
            candidates = candidates.narrowed(pace.prompt(now));
        }
        // A new session has earned nothing, so its requests would wait for the guardian's free time.
        let warm = sessions.connected().without(pace.warming_up(now));
        if warm.len() >= sessions.committee().quorum() {
            candidates = candidates.narrowed(warm);
        }
        // Whoever takes a request also verifies and signs it, and its whole lane waits for that.
        candidates = candidates.narrowed(candidates.without(late));
        pace.choose(candidates, preferred, now)
    }

    /// Held requests leave oldest first, and not all at once.
    fn stays_held(&mut self, pace: &Pace, sessions: &Sessions, now: SystemTime) -> bool {
        if now < self.held_until {
            let untried = sessions.connected().without(self.tried);
            if !untried.is_empty() && untried.without(pace.resting(now)).is_empty() {
                self.held_at = Some(now);
            }
        }
        let pause = since(now, self.held_until) / HOLD_RELEASE_SPEED;
        self.held_at.take_if(|at| since(*at, now) >= pause);
        self.is_held()
    }

    fn awaits_session(&self, guardian: GuardianId, sessions: &Sessions, now: SystemTime) -> bool {
        self.is_new()
            && sessions.reachable().contains(guardian)
            && since(self.handed_at, now) < SESSION_WAIT
    }

    /// Gives up on the holder, if its time is over.
    fn time_out(&mut self, pace: &mut Pace, sessions: &Sessions, now: SystemTime) -> bool {
        // f guardians may sit on a request. If more seem to, the mint is slow.
        let doublings = self.timeouts.saturating_sub(sessions.committee().faults()).min(8);
        let waited = since(self.handed_at, now);
        if waited < PATIENCE_MAX.min(pace.patience() * (1 << doublings)) {
            return false;
        }
        if pace.is_overtaken(self.handed_at) {
            if let Some(holder) = self.holder {
                pace.failed(holder, waited, now);
            }
        } else if !pace.take_probe(now) {
            return false;
        }
        if sessions.connected().without(self.tried).is_empty() {
            self.tried = Set::default();
        }
        self.timeouts += 1;
        (self.holder, self.handed_at, self.busy) = (None, now, Set::default());
        true
    }
}
