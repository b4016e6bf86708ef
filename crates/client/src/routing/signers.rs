//! Which guardians are asked for their shares of a request.
//!
//! It takes t shares, so only t guardians are asked: the one that is handed the request and the next
//! in the roster, which verify its lane anyway. The others are *spares*. They are asked when a share is
//! late or wrong, and from the start in the place of a guardian that is away, convicted or always late.
//!
//! A few requests go to all guardians. Those show when a late one has recovered, and only a share
//! beyond t names two liars whose errors cancel. So a client that is not busy always asks them all.

use std::time::{Duration, SystemTime};

use harbormint_protocol::GuardianId;
use harbormint_transport::{TokenBucket, fair::Size};

use crate::{
    limits::{ASK_ALL_BURST, ASK_ALL_INTERVAL, GRACE_MAX, GRACE_MIN, since},
    set::Set,
};

pub struct Signers {
    t: usize,
    /// For each guardian, a moving average of the time from a request's decision to its shares.
    lags: Vec<Duration>,
    grace: Duration,
    late: Set,
    asked_of_all: TokenBucket,
}

impl Signers {
    pub fn new(n: usize, t: usize) -> Self {
        let (lags, asked_of_all) = (vec![Duration::ZERO; n], TokenBucket::default());
        Self { t, lags, grace: GRACE_MIN, late: Set::default(), asked_of_all }
    }

    /// Whether a request that begins now is one of the few that go to all.
    pub fn asks_all(&mut self, now: SystemTime) -> bool {
        let size =
            Size { per_second: Duration::from_secs(1), burst: ASK_ALL_INTERVAL * ASK_ALL_BURST };
        let now = since(SystemTime::UNIX_EPOCH, now);
        let is_due = self.asked_of_all.wait(size, ASK_ALL_INTERVAL, now).is_zero();
        if is_due {
            self.asked_of_all.take(size, ASK_ALL_INTERVAL, now);
        }
        is_due
    }

    /// `asked`, and as many of those after `first` as it takes to have t that can be counted on.
    /// `None` if there are too few.
    pub fn top_up(
        &self,
        mut asked: Set,
        first: GuardianId,
        connected: Set,
        banned: Set,
    ) -> Option<Set> {
        let prompt = connected.without(banned).without(self.late);
        // Where one has lied, a second may, and a wrong share would cost its whole batch a round trip.
        let wanted = self.t + usize::from(!banned.is_empty());
        let lacking = wanted.saturating_sub(asked.among(prompt).len());
        let spares = prompt.without(asked);
        let (after, before) = (|it: &_| *it >= first, |it: &_| *it < first);
        let in_turn = spares.iter().filter(after).chain(spares.iter().filter(before));
        in_turn.take(lacking).for_each(|guardian| _ = asked.insert(guardian));
        (prompt.len() >= self.t).then_some(asked)
    }

    /// The guardians whose shares usually come after the grace. They are far away, or short of cores.
    pub fn late(&self) -> Set {
        self.late
    }

    /// How long after a request's decision the spares are asked.
    pub fn grace(&self) -> Duration {
        self.grace
    }

    /// `guardian`'s shares came this long after f+1 had stated the acceptance.
    pub fn timed(&mut self, guardian: GuardianId, lag: Duration) {
        let average = &mut self.lags[guardian.index()];
        *average = (*average * 7 + lag) / 8;
    }

    /// `guardian`'s shares have not come within the grace, and may never.
    pub fn missed(&mut self, guardian: GuardianId) {
        self.timed(guardian, self.grace * 2);
    }

    /// The grace follows the t-th quickest guardian, so f cheats cannot stretch it. When all are slow
    /// it grows, and lateness breeds no work.
    pub fn review(&mut self) {
        let lag = *self.lags.clone().select_nth_unstable(self.t - 1).1;
        self.grace = GRACE_MAX.min(GRACE_MIN + lag * 2);
        let numbered = (0..).map(GuardianId).zip(&self.lags);
        self.late = numbered.filter(|(_, lag)| **lag > self.grace).map(|(it, _)| it).collect();
    }
}
