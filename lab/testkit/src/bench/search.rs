//! The search for the highest rate that passes.

use anyhow::Result;

use super::limits::{RATE_MAX, SEARCH_PRECISION};

/// Doubles or halves `first` until one rate passes and a higher one fails, then bisects.
///
/// Each rate is tried once. There is no answer if even one request a second fails.
pub fn highest_rate(
    first: f64,
    mut passes: impl FnMut(f64) -> Result<bool>,
) -> Result<Option<f64>> {
    let (mut passed, mut failed) = (None, None);
    let mut rate = first.round().max(1.0);
    loop {
        *(if passes(rate)? { &mut passed } else { &mut failed }) = Some(rate);
        let next = match (passed, failed) {
            (Some(low), Some(high)) if high <= low * SEARCH_PRECISION => low,
            (Some(low), Some(high)) => f64::sqrt(low * high).round(),
            (Some(low), None) => f64::min(low * 2.0, RATE_MAX),
            (None, _) => (rate / 2.0).round(),
        };
        if [passed, failed].contains(&Some(next)) {
            return Ok(passed);
        }
        rate = next;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_ends_just_below_the_limit_from_either_side() {
        for limit in [1.0, 7.0, 1234.0, 40_000.0, RATE_MAX] {
            let found = highest_rate(7500.0, |rate| Ok(rate <= limit)).unwrap().unwrap();
            assert!(found <= limit && found * SEARCH_PRECISION >= limit, "{found} for {limit}");
        }
        assert_eq!(highest_rate(7500.0, |_| Ok(false)).unwrap(), None);
    }
}
