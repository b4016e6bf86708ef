//! Answers most redemptions at once while the guardians have no room for payouts.
//!
//! It takes t guardians, asked in turn, to learn that there is no room. Members who were put off
//! keep coming back, so their calls would soon fill the connections that they share with others.
//! When there is room again they are let in by degrees, or they would overload the mint together.

use commonware_utils::sync::Mutex;
use harbormint_client::Error;
use tokio::{sync::Semaphore, time::Instant};

use crate::limits::{BACKLOG_GROWTH_PER_SECOND, BACKLOG_PROBES};

/// What a gateway knows of the room for payouts.
pub struct Backlog {
    last_full: Mutex<Option<Instant>>,
    /// Each redemption that is under way holds one permit. They never run out.
    under_way: Semaphore,
}

impl Backlog {
    pub fn new() -> Self {
        Self { last_full: Mutex::default(), under_way: Semaphore::new(Semaphore::MAX_PERMITS) }
    }

    /// Has a redemption submitted, unless one has lately found no room and enough others are trying.
    pub async fn redeem<T>(
        &self,
        submit: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let _permit = self.under_way.try_acquire();
        if Semaphore::MAX_PERMITS - self.under_way.available_permits() > self.limit() {
            return Err(Error::PayoutsBacklogged);
        }
        let answer = submit.await;
        if matches!(answer, Err(Error::PayoutsBacklogged)) {
            *self.last_full.lock() = Some(Instant::now());
        }
        answer
    }

    fn limit(&self) -> usize {
        let Some(last_full) = *self.last_full.lock() else { return usize::MAX };
        let growth = BACKLOG_GROWTH_PER_SECOND.powf(last_full.elapsed().as_secs_f64());
        // The cast saturates.
        (BACKLOG_PROBES as f64 * growth) as usize
    }
}

#[cfg(test)]
mod tests {
    use std::{
        future::{pending, ready},
        time::Duration,
    };

    use futures::FutureExt;
    use tokio::time::advance;

    use super::*;

    /// How many of 10,000 redemptions can be under way at once.
    fn let_in(backlog: &Backlog) -> usize {
        let mut calls: Vec<_> =
            (0..10_000).map(|_| backlog.redeem::<()>(pending()).boxed()).collect();
        calls.iter_mut().filter_map(|call| call.now_or_never().is_none().then_some(())).count()
    }

    #[tokio::test(start_paused = true)]
    async fn few_try_while_there_is_no_room_and_ever_more_once_there_is() {
        let (backlog, full) = (Backlog::new(), Err::<(), _>(Error::PayoutsBacklogged));
        assert_eq!(let_in(&backlog), 10_000);
        assert_eq!(backlog.redeem(ready(full.clone())).await, full);
        for (seconds, expected) in [(0, 256), (1, 320), (1, 400), (20, 10_000), (1 << 20, 10_000)] {
            advance(Duration::from_secs(seconds)).await;
            assert_eq!(let_in(&backlog), expected);
        }
    }
}
