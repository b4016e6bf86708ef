//! How far a rising rate got.

use std::fmt;

use serde::Serialize;

use super::{Moment, breakdown::Breakdown, mean, worst};
use crate::bench::Results;

/// A second is late if its p99 is above this, or if it turned away more than this fraction.
const P99_MS_MAX: f64 = 1000.0;
const TURNED_AWAY_MAX: f64 = 0.01;
/// So many late seconds in a row end the ramp. Fewer are a hiccup.
const LATE_SECONDS: usize = 3;
/// The most served is a mean over so many seconds, and so are the figures under the ceiling.
const WINDOW_SECONDS: usize = 5;

#[derive(Clone, Debug, Serialize)]
pub struct Ramp {
    /// `None` if it was late from its start.
    ceiling_per_s: Option<u64>,
    /// If not, the phases ended first, and the true ceiling is higher.
    is_ceiling_reached: bool,
    most_served_per_s: Option<f64>,
    under_ceiling: Option<Breakdown>,
}

impl Ramp {
    /// `None` unless the rate rises in the last measured phase.
    pub(super) fn of(results: &Results, timeline: &[Moment]) -> Option<Self> {
        let last = results.setup.workload.phases.iter().rfind(|phase| phase.measured)?;
        last.end_rate.filter(|end_rate| *end_rate > last.rate)?;

        let measured: Vec<_> = timeline.iter().filter(|moment| moment.measured).collect();
        let end = measured.windows(LATE_SECONDS).position(|run| run.iter().all(|it| is_late(it)));
        let ceiling = measured[..end.unwrap_or(measured.len())].iter().rfind(|it| !is_late(it));
        let served = |run: &[Moment]| mean(run.iter().map(|it| it.reissued as f64));
        let under = |ceiling: &&Moment| {
            let end = ceiling.second + 1;
            Breakdown::of(results, vec![end.saturating_sub(WINDOW_SECONDS) as f64..end as f64])
        };
        Some(Self {
            ceiling_per_s: ceiling.map(|moment| moment.sent),
            is_ceiling_reached: end.is_some(),
            most_served_per_s: worst(timeline.windows(WINDOW_SECONDS).filter_map(served)),
            under_ceiling: ceiling.map(under),
        })
    }
}

fn is_late(moment: &Moment) -> bool {
    moment.p99_ms.is_some_and(|ms| ms > P99_MS_MAX)
        || moment.turned_away as f64 > moment.sent as f64 * TURNED_AWAY_MAX
}

impl fmt::Display for Ramp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ceiling = match self.ceiling_per_s {
            None => "below its first rate".into(),
            Some(rate) if self.is_ceiling_reached => format!("{rate} a second"),
            Some(rate) => format!("at least {rate} a second, since the ramp ended first"),
        };
        writeln!(f, "\n  The ramp's ceiling is {ceiling}")?;
        if let Some(most) = self.most_served_per_s {
            writeln!(f, "  The most served over {WINDOW_SECONDS} s is {most:.0} a second")?;
        }
        self.under_ceiling.iter().try_for_each(|breakdown| write!(f, "{breakdown}"))
    }
}
