//! What a guardian's return costs the members.

use std::ops::Range;

use super::{NEVER, measured, merged, worst};
use crate::bench::{
    Results,
    limits::{
        CALM_BEFORE_REJOIN_S, SECONDS_BEFORE_WORST, SLOWDOWN_GRACE_MS, WORST_SECOND_WITHIN_S,
    },
    results::Rejoin,
};

/// The p99 during a catch-up, less the grace, over the p99 just before it.
pub fn slowdown(results: &Results, rejoin: &Rejoin) -> Option<f64> {
    let p99_ms = |seconds| merged(measured(results, seconds)).quantile_ms(0.99);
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
