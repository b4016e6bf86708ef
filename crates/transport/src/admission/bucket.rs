//! A token bucket, kept as the one time at which it is full again (the generic cell rate algorithm).

use std::time::Duration;

/// How much a bucket gives.
#[derive(Clone, Copy, Debug)]
pub struct Size {
    /// In the long run. One second is one core.
    pub per_second: Duration,
    /// At once, after a rest.
    pub burst: Duration,
}

/// The state of a bucket. It has no clock: `now` is the time since any fixed moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    full_at_ns: u64,
}

impl TokenBucket {
    /// How long it is until `amount` can be taken. A full bucket gives any amount.
    pub fn wait(self, size: Size, amount: Duration, now: Duration) -> Duration {
        let spare = size.time_to_refill(size.burst.saturating_sub(amount));
        Duration::from_nanos(self.full_at_ns).saturating_sub(spare + now)
    }

    /// Takes `amount`, also if that leaves a debt.
    pub fn take(&mut self, size: Size, amount: Duration, now: Duration) {
        let refill_ns = nanoseconds(size.time_to_refill(amount));
        self.full_at_ns = self.full_at_ns.max(nanoseconds(now)).saturating_add(refill_ns);
    }

    /// Gives back what was taken.
    pub fn refund(&mut self, size: Size, amount: Duration) {
        self.full_at_ns = self.full_at_ns.saturating_sub(nanoseconds(size.time_to_refill(amount)));
    }
}

impl Size {
    fn time_to_refill(self, amount: Duration) -> Duration {
        scale(amount, Duration::from_secs(1), self.per_second)
    }
}

pub(super) fn scale(amount: Duration, times: Duration, over: Duration) -> Duration {
    Duration::from_nanos_u128(amount.as_nanos() * times.as_nanos() / over.as_nanos())
}

pub(super) fn nanoseconds(time: Duration) -> u64 {
    time.as_nanos().try_into().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_its_burst_and_then_its_rate_and_a_debt_is_waited_out() {
        let ms = Duration::from_millis;
        let (size, now) = (Size { per_second: ms(100), burst: ms(50) }, ms(7_000));
        let mut bucket = TokenBucket::default();
        assert_eq!(bucket.wait(size, ms(500), now), ms(0));
        bucket.take(size, ms(40), now);
        assert_eq!([10, 20].map(|it| bucket.wait(size, ms(it), now)), [ms(0), ms(100)]);
        bucket.take(size, ms(30), now);
        assert_eq!(bucket.wait(size, ms(10), now), ms(300));
        bucket.refund(size, ms(30));
        assert_eq!(bucket.wait(size, ms(10), now), ms(0));
    }
}
