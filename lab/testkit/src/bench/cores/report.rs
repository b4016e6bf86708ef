//! What a run of the guardians' cores has shown.

use std::fmt;

use crate::bench::{Part, Workload, results::ServerResults};

/// What became of one gateway's requests.
#[derive(Default)]
pub struct Tally {
    /// In measured phases, like the next two.
    pub offered: usize,
    pub turned_away: usize,
    /// Of each request for which t guardians gave the same position and their shares.
    pub waits_s: Vec<f64>,
    pub wrong: usize,
    /// A guardian whose workers are all late verifies requests itself, and finds them forged.
    pub rejected: usize,
}

/// The outcome of [`measure_cores`](super::measure_cores).
pub struct CoreReport {
    measured_s: f64,
    tally: Tally,
    servers: ServerResults,
}

impl CoreReport {
    pub(super) fn new(workload: &Workload, tallies: Vec<Tally>, servers: ServerResults) -> Self {
        let sum = |count: fn(&Tally) -> usize| tallies.iter().map(count).sum();
        let mut tally = Tally {
            offered: sum(|it| it.offered),
            turned_away: sum(|it| it.turned_away),
            wrong: sum(|it| it.wrong),
            rejected: sum(|it| it.rejected),
            waits_s: tallies.into_iter().flat_map(|it| it.waits_s).collect(),
        };
        tally.waits_s.sort_unstable_by(f64::total_cmp);
        Self {
            measured_s: workload.measured().iter().map(|it| it.end - it.start).sum(),
            tally,
            servers,
        }
    }

    /// What makes the figures void. Being slow does not.
    pub fn failures(&self) -> Vec<String> {
        let Tally { wrong, rejected, waits_s, .. } = &self.tally;
        let own = [
            (*wrong > 0).then(|| format!("{wrong} answers were wrong")),
            (*rejected > 0)
                .then(|| format!("{rejected} requests were judged by a guardian's own threads")),
            waits_s.is_empty().then(|| "no request was served".into()),
        ];
        own.into_iter().flatten().chain(self.servers.failures.clone()).collect()
    }
}

impl fmt::Display for CoreReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Tally { offered, turned_away, waits_s, .. } = &self.tally;
        let served = waits_s.len();
        let wait_ms = |percent| waits_s.get(served * percent / 100).map_or(f64::NAN, |it| it * 1e3);
        writeln!(
            f,
            "served {:.0} a second: {served} of {offered}, with {turned_away} turned away. p50 {:.0} ms, p99 {:.0} ms",
            served as f64 / self.measured_s,
            wait_ms(50),
            wait_ms(99),
        )?;
        let guardians =
            || self.servers.usage.iter().filter(|it| matches!(it.part, Part::Guardian(_)));
        let each = |total: f64| total / served as f64;
        for usage in guardians() {
            writeln!(
                f,
                "{}: {:.1} µs, {:.0} B from peers, {:.0} B to them and {:.3} page reads a request; {:.0} MB",
                usage.part,
                each(usage.cpu_s * 1e6),
                each(usage.bytes.received),
                each(usage.bytes.sent),
                each(usage.page_reads),
                usage.rss_mb,
            )?;
        }
        for rejoin in &self.servers.rejoins {
            match rejoin.rejoined_s {
                Some(at_s) => writeln!(
                    f,
                    "guardian-{} was back in {:.1} s",
                    rejoin.guardian,
                    at_s - rejoin.restarted_s
                )?,
                None => writeln!(f, "guardian-{} did not come back", rejoin.guardian)?,
            }
        }
        let cpu_s = guardians().map(|it| it.cpu_s).sum::<f64>() / guardians().count() as f64;
        write!(f, "mean: {:.1} µs a request", each(cpu_s * 1e6))
    }
}
