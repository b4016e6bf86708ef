//! Why the slowest 1% of the traced requests were slow: at which step, and at which machine.

use std::{collections::BTreeMap, fmt, ops::Range};

use serde::Serialize;

use super::{
    mean,
    path::{ARRIVAL, BESIDE, FINAL, LEGS, Leg, PROPOSAL, Path, SPREADING, VOTES, WHOLE},
    quantile,
    table::figure,
};
use crate::bench::{
    Part,
    results::{ServerResults, Struck},
    vitals::Load,
    workload::FaultKind,
};

/// The text shows only so many causes.
const CAUSES_SHOWN: usize = 8;

#[derive(Clone, Debug, Serialize)]
pub struct Tail {
    requests: usize,
    /// Their mean, less the median of all requests.
    excess_ms: f64,
    /// The same for each step.
    excess_ms_by_step: BTreeMap<&'static str, f64>,
    /// Each request counts once, where it lost most. The commonest come first.
    causes: Vec<Cause>,
}

#[derive(Clone, Debug, Serialize)]
struct Cause {
    step: &'static str,
    part: Part,
    requests: usize,
    excess_ms: f64,
    /// The machine of `part`, in the seconds in which they waited for it.
    machine: Option<Load>,
    /// A fault of the workload that hit it then.
    fault: Option<FaultKind>,
}

/// Where one request lost most.
struct Delay {
    excess_ms: f64,
    during_s: Range<f64>,
}

/// Each step's median.
type Typical = BTreeMap<&'static str, f64>;

impl Tail {
    pub fn of(paths: &[Path], servers: &ServerResults) -> Option<Self> {
        let median = |leg: Leg| Some((leg.0, quantile(paths.iter().map(|it| it.ms(leg)), 0.5)?));
        let legs = LEGS.into_iter().chain(BESIDE).chain([WHOLE]);
        let typical: Typical = legs.map(median).collect::<Option<_>>()?;
        let mut slowest: Vec<_> = paths.iter().collect();
        slowest.sort_by(|a, b| b.ms(WHOLE).total_cmp(&a.ms(WHOLE)));
        slowest.truncate(paths.len().div_ceil(100));

        let mut delays = BTreeMap::<_, Vec<_>>::new();
        for path in &slowest {
            let (leg @ Leg(step, from, to), part) = culprit(path, &typical)?;
            let at_s = |place: usize| path.submitted_s + path.times[place] / 1e3;
            let delay =
                Delay { excess_ms: path.ms(leg) - typical[step], during_s: at_s(from)..at_s(to) };
            delays.entry((step, part)).or_default().push(delay);
        }
        let causes = delays.iter().map(|(place, delays)| Cause::of(*place, delays, servers));
        let mut causes = causes.collect::<Option<Vec<_>>>()?;
        causes
            .sort_by(|a, b| b.requests.cmp(&a.requests).then(b.excess_ms.total_cmp(&a.excess_ms)));

        let excess = |leg: Leg| mean(slowest.iter().map(|it| it.ms(leg) - typical[leg.0]));
        Some(Self {
            requests: slowest.len(),
            excess_ms: excess(WHOLE)?,
            excess_ms_by_step: LEGS
                .into_iter()
                .filter_map(|it| Some((it.0, excess(it)?)))
                .collect(),
            causes,
        })
    }
}

/// The step at which a request lost most, and whom it waited for there.
///
/// Ordering waits for the last verifier, whose step is named if it explains half of the excess.
/// A batch or a block that most guardians got late is put down to its author or its leader.
fn culprit(path: &Path, typical: &Typical) -> Option<(Leg, Part)> {
    let excess = |leg: Leg| path.ms(leg) - typical[leg.0];
    let worst_of =
        |legs: &[Leg]| legs.iter().copied().max_by(|a, b| excess(*a).total_cmp(&excess(*b)));
    let (worst, beside) = (worst_of(&LEGS)?, worst_of(&BESIDE)?);
    let is_explained = [PROPOSAL, VOTES].contains(&worst) && excess(beside) >= excess(worst) / 2.0;
    let leg @ Leg(_, from, to) = if is_explained { beside } else { worst };
    let was_late_for_most = |milestone: usize| {
        let most_ms = quantile(path.milestones[milestone].values().copied(), 0.5);
        most_ms.is_some_and(|most_ms| path.times[to] - most_ms < excess(leg) / 2.0)
    };
    let is_senders =
        leg == SPREADING && was_late_for_most(ARRIVAL) || leg == VOTES && was_late_for_most(FINAL);
    Some((leg, path.parts[if is_senders { from } else { to }]))
}

impl Cause {
    fn of(
        (step, part): (&'static str, Part),
        delays: &[Delay],
        servers: &ServerResults,
    ) -> Option<Self> {
        let waited = |from_s: f64, to_s: f64| {
            delays.iter().any(|it| it.during_s.start < to_s && from_s < it.during_s.end)
        };
        let machine = servers.machines.iter().find(|it| it.parts.contains(&part));
        let has_hit = |fault: &&Struck| {
            part.guardian().is_some_and(|it| fault.guardians.contains(&it))
                && waited(fault.start_s, fault.end_s)
        };
        Some(Self {
            step,
            part,
            requests: delays.len(),
            excess_ms: mean(delays.iter().map(|it| it.excess_ms))?,
            machine: machine
                .and_then(|it| it.mean(|second| waited(second as f64, second as f64 + 1.0))),
            fault: servers.faults.values().find(has_hit).map(|fault| fault.kind),
        })
    }
}

impl fmt::Display for Tail {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { requests, excess_ms, .. } = self;
        writeln!(
            f,
            "\n  The slowest 1%, {requests} requests, took {excess_ms:.0} ms over the median"
        )?;
        for Leg(step, ..) in LEGS {
            writeln!(
                f,
                "    {step:<24}{:>9}",
                figure(self.excess_ms_by_step.get(step).copied(), 1)
            )?;
        }
        let columns = ["requests", "ms over", "busy %", "stolen %", "waiting", "fsync ms"];
        let columns = String::from_iter(columns.map(|it| format!("{it:>9}")));
        writeln!(f, "  {:<26}{:<12}{columns}", "Each lost most at", "waiting for")?;
        for cause in self.causes.iter().take(CAUSES_SHOWN) {
            let Cause { step, part, requests, excess_ms, machine, fault } = cause;
            let figures: [fn(&Load) -> f64; 4] =
                [Load::busy, |it| it.stolen, |it| it.waiting_threads, |it| it.fsync_ms];
            let cells = figures.map(|of| format!("{:>9}", figure(machine.as_ref().map(of), 1)));
            let (part, cells) = (part.to_string(), String::from_iter(cells));
            let fault = fault.map_or(String::new(), |kind| format!("  {kind}"));
            writeln!(f, "    {step:<24}{part:<12}{requests:>9}{excess_ms:>9.0}{cells}{fault}")?;
        }
        Ok(())
    }
}
