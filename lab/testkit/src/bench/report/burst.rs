//! How the mint bore more load than it can serve.

use super::{NEVER, quantile_ms, ratio};
use crate::bench::{Results, load::Waits};
use serde::Serialize;

/// The figures of a workload's burst. None applies if it has none.
#[derive(Clone, Debug, Default, Serialize)]
#[allow(missing_docs, reason = "`workloads/README.md` defines each figure")]
pub struct Burst {
    pub burst_reissues_per_s: Option<f64>,
    pub burst_served: Option<f64>,
    pub burst_refusal_p99_ms: Option<f64>,
    pub burst_answer_p99_ms: Option<f64>,
    pub recovery_s: Option<f64>,
}

impl Burst {
    pub(super) fn of(Results { setup, clients, .. }: &Results) -> Self {
        let Some(span) = setup.workload.bursts().pop() else { return Self::default() };
        let seconds = || (0..).map(f64::from).zip(&clients.tally.seconds);

        let (mut due, mut reissued, mut length_s) = (0, 0, 0.0);
        let (mut answers, mut turned_away) = (Waits::default(), Waits::default());
        for (_, second) in seconds().filter(|(at_s, _)| span.contains(&(at_s + 0.5))) {
            due += second.waits.count();
            reissued += second.reissued;
            length_s += 1.0;
            answers.merge(&second.answers);
            turned_away.merge(&second.turned_away);
        }

        let recovery_s = setup.workload.expect.p99_ms.map(|limit_ms| {
            let is_slow = |waits: &Waits| waits.quantile_ms(0.99).is_some_and(|ms| ms > limit_ms);
            let slow = seconds().filter(|(_, second)| is_slow(&second.waits));
            let back_s = slow.last().map_or(0.0, |(at_s, _)| at_s + 1.0);
            if back_s < setup.workload.seconds() { (back_s - span.end).max(0.0) } else { NEVER }
        });
        Self {
            burst_reissues_per_s: ratio(reissued as f64, length_s),
            burst_served: ratio(reissued as f64, due as f64),
            burst_refusal_p99_ms: quantile_ms(&turned_away, 0.99),
            burst_answer_p99_ms: quantile_ms(&answers, 0.99),
            recovery_s,
        }
    }
}
