//! Waits for guardians that were asked at once, of whom some may never answer.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::sleep;

/// Waits until all `calls` have ended, or for `grace` beyond the moment that their outcomes are
/// enough. Returns those in the order of the calls.
pub async fn hear_enough<T>(
    calls: impl IntoIterator<Item = impl Future<Output = T>>,
    grace: Duration,
    is_enough: impl Fn(&[Option<T>]) -> bool,
) -> Vec<Option<T>> {
    let calls = calls.into_iter().enumerate();
    let mut calls: FuturesUnordered<_> =
        calls.map(|(number, call)| async move { (number, call.await) }).collect();
    let mut outcomes: Vec<_> = (0..calls.len()).map(|_| None).collect();
    while !is_enough(&outcomes)
        && let Some((number, outcome)) = calls.next().await
    {
        outcomes[number] = Some(outcome);
    }
    for (number, outcome) in calls.take_until(sleep(grace)).collect::<Vec<_>>().await {
        outcomes[number] = Some(outcome);
    }
    outcomes
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// What is heard of calls that take so many seconds, if two are enough, and how long that takes.
    async fn hear(seconds: &[u64]) -> (Vec<Option<u64>>, u64) {
        let call = async |it: &u64| {
            sleep(Duration::from_secs(*it)).await;
            *it
        };
        let (began, grace) = (Instant::now(), Duration::from_secs(2));
        let heard =
            hear_enough(seconds.iter().map(call), grace, |all| all.iter().flatten().count() >= 2);
        (heard.await, began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_call_is_waited_for_just_as_long_as_it_is_needed() {
        assert_eq!(hear(&[60, 2, 1, 0]).await, (vec![None, Some(2), Some(1), Some(0)], 3));
        assert_eq!(hear(&[60, 50, 0]).await, (vec![None, Some(50), Some(0)], 52));
        assert_eq!(hear(&[60]).await, (vec![Some(60)], 60));
        assert_eq!(hear(&[0, 0, 0]).await, (vec![Some(0); 3], 0));
    }
}
