//! What a guardian's return costs the members.

use std::ops::Range;

use super::{NEVER, worst};
use crate::bench::{
    Results,
    limits::{
        CALM_BEFORE_REJOIN_S, SECONDS_BEFORE_WORST, SLOWDOWN_GRACE_MS, WORST_SECOND_WITHIN_S,
    },
    load::Waits,
    results::Rejoin,
};

/// The p99 during a catch-up, less the grace, over the p99 just before it.
pub fn slowdown(results: &Results, rejoin: &Rejoin) -> Option<f64> {
    let p99_ms = |seconds| {
        let mut all = Waits::default();
        measured(results, seconds).for_each(|waits| all.merge(waits));
        all.quantile_ms(0.99)
    };
    rise(rejoin, CALM_BEFORE_REJOIN_S, 0.0, p99_ms)
}

/// The same of the worst second's p99, until a while after the guardian has gone live.
pub fn worst_second(results: &Results, rejoin: &Rejoin) -> Option<f64> {
    let p99_ms =
        |seconds| worst(measured(results, seconds).filter_map(|waits| waits.quantile_ms(0.99)));
    rise(rejoin, SECONDS_BEFORE_WORST, WORST_SECOND_WITHIN_S, p99_ms)
}

/// Latency from the restart until `after_s` past going live, over that of `before_s` before the restart.
fn rise(
    rejoin: &Rejoin,
    before_s: usize,
    after_s: f64,
    latency_ms: impl Fn(Range<usize>) -> Option<f64>,
) -> Option<f64> {
    let start = rejoin.restarted_s as usize;
    let end = rejoin.rejoined_s.map_or(usize::MAX, |live_s| (live_s + after_s) as usize + 1);
    let before = latency_ms(start.saturating_sub(before_s)..start)?;
    let during = latency_ms(start..end)?;
    let graced = (during - SLOWDOWN_GRACE_MS).max(during.min(before));
    before.is_finite().then(|| (graced / before).min(NEVER))
}

/// The waits in each of `seconds` that is measured.
fn measured(results: &Results, seconds: Range<usize>) -> impl Iterator<Item = &Waits> {
    let counts = move |second: usize| {
        seconds.contains(&second) && results.setup.workload.is_measured(second as f64 + 0.5)
    };
    let all = results.clients.tally.seconds.iter().enumerate();
    all.filter(move |(second, _)| counts(*second)).map(|(_, second)| &second.waits)
}
