//! Ends the term of a leader that meets every timeout but leaves batches waiting.
//!
//! A wait starts when a quorum reports that it could order a batch, and we have held it for a leader
//! timeout. By then f+1 honest guardians hold it, so an honest leader has it or can fetch it,
//! whatever its author does. Waits beyond an allowance add up for each lane.
//!
//! A *censor* is late on one lane even with time allowed for fetching. A *dawdler* is late on f+1
//! lanes with none allowed: one of those has an honest author, who sent the leader its batches. A
//! dawdler that proposes in bursts, just before each timeout, keeps half of those waits short. So
//! the leader's silences add up as well.
//!
//! Those waits end with a proposal, so that the leader is not blamed for the votes of others. But it
//! can show a guardian a block that is never ordered. So the wait for the commit has a limit too.
//!
//! An honest leader with a slow disk or processor sets everybody's pace, and says so in its reports.
//! It is replaced once that has cost members about as much as a new term would.
//!
//! A leader that is about to stop asks for complaints. It leads until they are heard, so nothing waits for a timeout.
//!
//! One guardian's opinion changes nothing. It joins a complaint that f+1 make, and acts on one
//! that a quorum makes, so the honest ones act together or not at all.

use std::time::{Duration, SystemTime};

use harbormint_crypto::Committee;

use crate::{Tip, block::Place, elapsed};

/// How many leader timeouts of lateness a lane may build up.
const LATENESS_TIMEOUTS_MAX: u32 = 2;
/// How many leader timeouts a batch may wait for its commit: as many as for its proposal, and more
/// than the engine allows a view until it is final.
const COMMIT_TIMEOUTS_MAX: u32 = 8;
/// A leader may be overdue for one part in this many of its term.
const OVERDUE_ONE_IN: u32 = 10;

/// What a leader is measured against.
#[derive(Clone, Copy)]
pub(crate) struct ComplaintTimeout {
    /// The leader timeout now in force.
    pub timeout: Duration,
    /// What a view costs at our disk's speed, or a quorum's. We ask no more of the leader.
    pub slow_view: Duration,
}

/// Our view of one term's leader.
pub(crate) struct Complaints {
    lanes: Vec<Waits>,
    /// For how long we have had no proposal to work on.
    silence: Duration,
    overdue: Lateness,
    /// What its slowness has cost, as the length of a stall that would cost as much.
    slowness: Duration,
    aggrieved: bool,
    joined: bool,
    deposed: bool,
}

#[derive(Clone, Default)]
struct Waits {
    proposed: Place,
    held: Place,
    /// We time one batch of a lane at a time.
    waiting: Option<(Place, SystemTime)>,
    if_fetched: Lateness,
    if_pushed: Lateness,
}

/// The waits beyond their allowance, less what shorter ones have made up.
#[derive(Clone, Copy, Default)]
struct Lateness(Duration);

impl Complaints {
    pub fn new(guardians: usize) -> Self {
        let lanes = vec![Waits::default(); guardians];
        let (silence, overdue, slowness) = Default::default();
        Self { lanes, silence, overdue, slowness, aggrieved: false, joined: false, deposed: false }
    }

    pub fn is_complaining(&self) -> bool {
        self.aggrieved || self.joined
    }

    /// Whether to refuse the rest of the term.
    pub fn is_deposed(&self) -> bool {
        self.deposed
    }

    /// Notes that there is a proposal to work on, be it only a heartbeat.
    pub fn heard(&mut self) {
        self.silence = Duration::ZERO;
    }

    /// Notes that time has `passed`. The leader is overdue once it has been silent for `allowance`.
    pub fn waited(&mut self, passed: Duration, allowance: Duration, timeout: Duration) {
        self.silence += passed;
        let overdue = passed.min(self.silence.saturating_sub(allowance));
        self.overdue = self.overdue.after(overdue, passed / OVERDUE_ONE_IN, timeout);
    }

    /// Takes time that has `passed` out of every wait, since no leader could have ended one.
    pub fn excuse(&mut self, passed: Duration) {
        for (_, since) in self.lanes.iter_mut().filter_map(|lane| lane.waiting.as_mut()) {
            *since += passed;
        }
    }

    /// Notes that the leader's latest block orders up to `tips`. Earlier ones count no longer.
    pub fn proposed(&mut self, tips: &[Tip], patience: ComplaintTimeout, now: SystemTime) {
        self.lanes.iter_mut().for_each(|lane| lane.proposed = Place::default());
        self.ordered(tips, patience, now);
    }

    /// Notes that a block orders up to `tips`.
    pub fn ordered(&mut self, tips: &[Tip], patience: ComplaintTimeout, now: SystemTime) {
        for (lane, tip) in self.lanes.iter_mut().zip(tips) {
            lane.proposed = lane.proposed.max(tip.place());
            if let Some((_, since)) = lane.waiting.take_if(|(place, _)| *place <= tip.place()) {
                (lane.if_fetched, lane.if_pushed) = lane.after(elapsed(since, now), patience);
            }
        }
    }

    /// Notes how far a quorum could order each lane.
    pub fn held(&mut self, held: &[Place], patience: ComplaintTimeout, now: SystemTime) {
        let (mut censored, mut late) = (false, 0);
        for (lane, &held) in self.lanes.iter_mut().zip(held) {
            // The batch was on a branch that has lost.
            lane.waiting.take_if(|(place, _)| *place > held);
            if lane.waiting.is_none() && held > lane.proposed {
                lane.waiting = Some((held, now));
            } else if lane.waiting.is_none() && held > lane.held {
                (lane.if_fetched, lane.if_pushed) = lane.after(Duration::ZERO, patience);
            }
            lane.held = held;
            let wait = lane.waiting.map_or(Duration::ZERO, |(_, since)| elapsed(since, now));
            let (if_fetched, if_pushed) = lane.after(wait, patience);
            censored |= if_fetched.is_too_much(patience.timeout);
            // The wait that is still going on counts, since for a censor none ever ends.
            let is_late = |lateness: Lateness| lateness.is_too_much(patience.timeout);
            late += usize::from(is_late(lane.if_pushed) || is_late(if_pushed));
        }
        let dawdles = late > Committee::of(self.lanes.len()).faults()
            || self.overdue.is_too_much(patience.timeout);
        self.aggrieved = censored || dawdles;
    }

    /// Notes, after [`Self::held`], the longest `wait` of such a batch for its commit in this term.
    pub fn uncommitted(
        &mut self,
        wait: Duration,
        ComplaintTimeout { timeout, slow_view }: ComplaintTimeout,
    ) {
        self.aggrieved |= wait > timeout * COMMIT_TIMEOUTS_MAX + slow_view * 2;
    }

    /// Notes, after [`Self::held`], that for the time `passed` a view has cost the leader `excess` more
    /// than is ordinary. A new term is a stall of about one `timeout`.
    pub fn outpaced(&mut self, passed: Duration, excess: Duration, timeout: Duration) {
        let cost = passed.mul_f64(excess.min(timeout).div_duration_f64(timeout));
        self.slowness = (self.slowness + cost).saturating_sub(passed / OVERDUE_ONE_IN / 2);
        self.aggrieved |= self.slowness > timeout / 2;
    }

    /// Notes that the leader wants to be replaced.
    pub fn join(&mut self) {
        self.joined = true;
    }

    /// Notes how many peers complain about this term.
    pub fn tally(&mut self, peers: usize) {
        let guardians = self.lanes.len();
        self.joined |= peers > Committee::of(guardians).faults();
        self.deposed |=
            peers + usize::from(self.is_complaining()) >= Committee::of(guardians).quorum();
    }
}

impl Waits {
    /// `if_fetched` and `if_pushed`, with one more wait counted.
    fn after(&self, wait: Duration, patience: ComplaintTimeout) -> (Lateness, Lateness) {
        let ComplaintTimeout { timeout, slow_view } = patience;
        let if_fetched = self.if_fetched.after(wait, timeout * 2 + slow_view, timeout);
        (if_fetched, self.if_pushed.after(wait, timeout / 4 + slow_view, timeout))
    }
}

impl Lateness {
    fn after(self, wait: Duration, allowance: Duration, timeout: Duration) -> Self {
        Self((self.0 + wait).saturating_sub(allowance).min(timeout * (LATENESS_TIMEOUTS_MAX + 1)))
    }

    fn is_too_much(self, timeout: Duration) -> bool {
        self.0 > timeout * LATENESS_TIMEOUTS_MAX
    }
}
