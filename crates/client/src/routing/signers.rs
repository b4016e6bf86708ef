//! Which guardians are asked for their shares of a request.
//!
//! It takes t shares, and the t guardians that verify a request make theirs in the same job. The lane's
//! author names them, so the client watches at all guardians, but only for the shares of verifiers. The
//! others are *spares*. They are asked when a share is late or wrong. Authors are told to avoid the
//! guardians that are away, convicted or always late.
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
    avoided: Set,
    /// Whether any request has been left to its verifiers. Until then it does not matter who they are.
    is_busy: bool,
    asked_of_all: TokenBucket,
}

impl Signers {
    pub fn new(n: usize, t: usize) -> Self {
        let (lags, asked_of_all) = (vec![Duration::ZERO; n], TokenBucket::default());
        Self { t, lags, grace: GRACE_MIN, avoided: Set::default(), is_busy: false, asked_of_all }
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
        self.is_busy |= !is_due;
        is_due
    }

    /// The guardians that are away or convicted, or whose shares usually come after the grace.
    pub fn avoided(&self) -> Set {
        self.avoided
    }

    /// Those that authors are asked not to name.
    pub fn wish(&self) -> Set {
        if self.is_busy { self.avoided } else { Set::default() }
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
    pub fn review(&mut self, usable: Set) {
        let lag = *self.lags.clone().select_nth_unstable(self.t - 1).1;
        self.grace = GRACE_MAX.min(GRACE_MIN + lag * 2);
        let numbered = (0..).map(GuardianId).zip(&self.lags);
        let avoided = numbered.filter(|(it, lag)| **lag > self.grace || !usable.contains(*it));
        self.avoided = avoided.map(|(it, _)| it).collect();
    }
}
