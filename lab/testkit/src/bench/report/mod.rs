//! The figures of a run, and the verdict on it.

mod breakdown;
mod burst;
mod cost;
mod html;
mod machines;
mod members;
mod path;
mod ramp;
mod rejoin;
mod steps;
mod table;
mod tail;
mod verdict;

use std::{collections::BTreeMap, ops::Range};

use harbormint_protocol::GuardianId;
use harbormint_wan::Counts;
use serde::Serialize;

pub use self::breakdown::Window;
use self::{breakdown::Breakdown, burst::Burst, cost::Cost, members::Members, ramp::Ramp};
use super::{
    Part, Results,
    load::{Count, Waits},
    results::{Rejoin, Struck, Traffic, Usage},
    vitals::Vitals,
    workload::Kind,
};
use crate::attackers::Deeds;

/// JSON has no infinity, and `null` means that a figure does not apply. So this stands in.
const NEVER: f64 = f64::MAX;

/// What a run has shown. Its `Display` form is a table, and its serde form the `--report` file.
#[derive(Clone, Debug, Default, Serialize)]
#[allow(missing_docs, reason = "`workloads/README.md` defines each figure")]
pub struct Report {
    pub name: String,
    pub seed: u64,
    pub passed: bool,
    pub failures: Vec<String>,
    #[serde(flatten)]
    members: Members,
    pub requests_per_s: Option<f64>,
    pub reissues_per_s: Option<f64>,
    pub notes_in_per_s: Option<f64>,
    pub notes_out_per_s: Option<f64>,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub minute_p99_ms: Option<f64>,
    pub max_ms: Option<f64>,
    pub other_p99_ms: Option<f64>,
    pub completed: Option<f64>,
    pub served: Option<f64>,
    pub longest_stall_ms: Option<f64>,
    pub wrong_answers: u64,
    pub liars: Vec<GuardianId>,
    pub blame_s: Option<f64>,
    pub rejoin_s: Option<f64>,
    pub rejoin_slowdown: Option<f64>,
    pub rejoin_worst_second: Option<f64>,
    #[serde(flatten)]
    pub burst: Burst,
    pub guardian_cpu_us_per_request: Option<f64>,
    pub stage_cpu_us_per_request: BTreeMap<String, f64>,
    pub guardian_rss_mb: Option<f64>,
    pub guardian_page_reads_per_request: Option<f64>,
    pub guardian_disk_read_bytes_per_request: Option<f64>,
    pub gateway_cpu_us_per_request: Option<f64>,
    #[serde(flatten)]
    cost: Cost,
    #[serde(flatten)]
    breakdown: Breakdown,
    ramp: Option<Ramp>,
    packets: Option<Counts>,
    pub gateway_open_files: Option<f64>,
    pub generator_lag_p99_ms: Option<f64>,
    pub notes_respent: u64,
    history: Option<String>,
    kinds: BTreeMap<Kind, Count>,
    processes: Vec<Usage>,
    faults: Vec<Struck>,
    floods: Vec<Flood>,
    flood_payouts: BTreeMap<GuardianId, u64>,
    deeds: BTreeMap<GuardianId, Deeds>,
    timeline: Vec<Moment>,
    machine_timelines: Vec<Vitals>,
}

/// A flood as it happened.
#[derive(Clone, Debug, Serialize)]
struct Flood {
    #[serde(flatten)]
    fault: Struck,
    #[serde(flatten)]
    traffic: Traffic,
}

/// One second of the timeline.
#[derive(Clone, Debug, Serialize)]
struct Moment {
    second: usize,
    measured: bool,
    sent: u64,
    reissued: u64,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    max_ms: Option<f64>,
    turned_away: u64,
    connections: u64,
    calls: u64,
    refusal_p99_ms: Option<f64>,
    answer_p99_ms: Option<f64>,
}

impl Report {
    /// Works out the figures, and holds them against the workload's `[expect]`.
    pub fn of(results: &Results) -> Self {
        let Results { setup, clients, servers, .. } = results;
        let (workload, tally) = (&setup.workload, &clients.tally);
        let seconds: f64 = workload.measured().iter().map(|span| span.end - span.start).sum();
        let per_s = |count: u64| ratio(count as f64, seconds);
        let requests: u64 = tally.kinds.values().map(|count| count.sent).sum();
        let us_per_request = |cpu_s: f64| ratio(cpu_s * 1e6, requests as f64);
        let per_request = |all: f64| Some(us_per_request(all)? / 1e6);

        let Count { sent, answered, excused } = honest(&tally.kinds);
        let loaded = workload.measured_under_load().into_iter();
        let stalls = loaded.map(|span| tally.longest_stall_ms(span));
        let has_reissues = tally.kinds.contains_key(&Kind::Reissue);

        let guardians = || servers.usage.iter().filter(|u| u.part.operator().is_some());
        let gateways = || servers.usage.iter().filter(|u| matches!(u.part, Part::Gateway(_)));
        let busiest = cost::busiest(&servers.usage);
        let stages = busiest.iter().flat_map(|(usage, _)| &usage.stage_cpu_s);
        let (blames, timeline) = (blame_s(results), timeline(results));
        let rejoins = || servers.rejoins.iter();
        let rejoin_s = |r: &Rejoin| r.rejoined_s.map_or(NEVER, |back| back - r.restarted_s);

        let mut report = Self {
            name: workload.name.clone(),
            seed: setup.seed.0,
            passed: false,
            failures: Vec::new(),
            members: Members::of(results),
            requests_per_s: per_s(requests),
            reissues_per_s: per_s(tally.flow.reissues),
            notes_in_per_s: per_s(tally.flow.notes_in),
            notes_out_per_s: per_s(tally.flow.notes_out),
            p50_ms: quantile_ms(&tally.waits, 0.5),
            p99_ms: quantile_ms(&tally.waits, 0.99),
            minute_p99_ms: minute_p99_ms(results),
            max_ms: quantile_ms(&tally.waits, 1.0),
            other_p99_ms: worst(tally.other_waits.values().filter_map(|it| quantile_ms(it, 0.99))),
            completed: ratio((answered + excused) as f64, sent as f64),
            served: ratio(answered as f64, sent as f64),
            longest_stall_ms: stalls.max().filter(|_| has_reissues).map(|ms| ms as f64),
            wrong_answers: clients.all_wrong_answers(),
            liars: blames.keys().copied().collect(),
            blame_s: worst(blames.values().flatten().copied()),
            rejoin_s: worst(rejoins().map(rejoin_s)),
            rejoin_slowdown: worst(rejoins().filter_map(|it| rejoin::slowdown(results, it))),
            rejoin_worst_second: worst(
                rejoins().filter_map(|it| rejoin::worst_second(results, it)),
            ),
            burst: Burst::of(results),
            guardian_cpu_us_per_request: busiest.and_then(|(_, cpu_s)| us_per_request(cpu_s)),
            stage_cpu_us_per_request: stages
                .filter_map(|(stage, cpu_s)| Some((stage.clone(), us_per_request(*cpu_s)?)))
                .collect(),
            guardian_rss_mb: worst(guardians().map(|usage| usage.rss_mb)),
            guardian_page_reads_per_request: worst(guardians().map(|usage| usage.page_reads))
                .and_then(per_request),
            guardian_disk_read_bytes_per_request: worst(guardians().map(|it| it.disk_read_bytes))
                .and_then(per_request),
            gateway_cpu_us_per_request: (gateways().map(|usage| usage.cpu_s))
                .reduce(|a, b| a + b)
                .and_then(us_per_request),
            cost: Cost::of(results),
            breakdown: Breakdown::of(results, workload.measured()),
            ramp: Ramp::of(results, &timeline),
            packets: servers.packets,
            gateway_open_files: gateways().map(|usage| usage.open_files as f64).reduce(f64::min),
            generator_lag_p99_ms: quantile_ms(&tally.lag, 0.99),
            notes_respent: clients.notes_respent,
            history: clients.history.as_ref().map(ToString::to_string),
            kinds: tally.kinds.clone(),
            processes: servers.usage.clone(),
            faults: servers.faults.values().cloned().collect(),
            floods: floods(results),
            flood_payouts: clients.flood_payouts.clone(),
            deeds: servers.deeds.clone(),
            timeline,
            machine_timelines: servers.machines.clone(),
        };
        report.failures = verdict::failures(results, &report);
        report.passed = report.failures.is_empty();
        report
    }

    /// Shows where the time went in `window`, in place of the measured phases.
    pub fn focus_on(&mut self, results: &Results, Window(window): Window) {
        self.breakdown = Breakdown::of(results, vec![window]);
    }
}

/// The honest kinds of request, added up.
fn honest(kinds: &BTreeMap<Kind, Count>) -> Count {
    let mut sum = Count::default();
    kinds.iter().filter(|(kind, _)| kind.is_honest()).for_each(|(_, count)| sum.add(*count));
    sum
}

fn floods(Results { servers, .. }: &Results) -> Vec<Flood> {
    let flood = |(number, traffic): (_, &Traffic)| {
        Some(Flood { fault: servers.faults.get(number)?.clone(), traffic: *traffic })
    };
    servers.floods.iter().filter_map(flood).collect()
}

fn timeline(Results { setup, clients, .. }: &Results) -> Vec<Moment> {
    let seconds = clients.tally.seconds.iter().enumerate();
    let moments = seconds.map(|(second, counts)| Moment {
        second,
        measured: setup.workload.is_measured(second as f64 + 0.5),
        sent: counts.sent,
        reissued: counts.reissued,
        p50_ms: quantile_ms(&counts.waits, 0.5),
        p99_ms: quantile_ms(&counts.waits, 0.99),
        max_ms: quantile_ms(&counts.waits, 1.0),
        turned_away: counts.turned_away.count(),
        connections: counts.contacts.connections,
        calls: counts.contacts.calls.values().sum(),
        refusal_p99_ms: quantile_ms(&counts.turned_away, 0.99),
        answer_p99_ms: quantile_ms(&counts.answers, 0.99),
    });
    moments.collect()
}

/// For each liar, the time from its first lie to the first proof.
///
/// A client knows only of the lies that it caught, so the liar's own note counts too. If neither
/// names a time, the fault's start stands in, which is never later.
fn blame_s(Results { clients, servers, .. }: &Results) -> BTreeMap<GuardianId, Option<f64>> {
    let of = |liar: GuardianId| {
        let blames = || clients.blames.iter().filter(move |blame| blame.guardian == liar);
        let cheated = servers.faults.values().filter(|fault| fault.kind.is_dishonest());
        let cheated = cheated.filter(|fault| fault.guardians.contains(&liar));
        let caught = blames().filter_map(|blame| blame.lied_at_s);
        let lied = (caught.chain(servers.first_lies_s.get(&liar).copied()).reduce(f64::min))
            .or_else(|| cheated.map(|fault| fault.start_s).reduce(f64::min))?;
        Some(blames().map(|blame| blame.proved_at_s).reduce(f64::min)? - lied)
    };
    clients.blames.iter().map(|blame| (blame.guardian, of(blame.guardian))).collect()
}

/// The highest p99 of any 60 measured seconds in a row, or that of them all if there are fewer.
fn minute_p99_ms(results: &Results) -> Option<f64> {
    let seconds: Vec<_> = measured(results, 0..usize::MAX).collect();
    let minutes = seconds.windows(seconds.len().clamp(1, 60));
    worst(minutes.filter_map(|minute| quantile_ms(&merged(minute.iter().copied()), 0.99)))
}

/// The waits in each of `seconds` that is measured.
fn measured(results: &Results, seconds: Range<usize>) -> impl Iterator<Item = &Waits> {
    let counts = move |second: usize| {
        seconds.contains(&second) && results.setup.workload.is_measured(second as f64 + 0.5)
    };
    let all = results.clients.tally.seconds.iter().enumerate();
    all.filter(move |(second, _)| counts(*second)).map(|(_, second)| &second.waits)
}

fn merged<'a>(parts: impl Iterator<Item = &'a Waits>) -> Waits {
    let mut all = Waits::default();
    parts.for_each(|waits| all.merge(waits));
    all
}

fn quantile_ms(waits: &Waits, fraction: f64) -> Option<f64> {
    waits.quantile_ms(fraction).map(|ms| ms.min(NEVER))
}

fn ratio(part: f64, whole: f64) -> Option<f64> {
    (whole > 0.0).then(|| part / whole)
}

fn mean(figures: impl Iterator<Item = f64>) -> Option<f64> {
    let (sum, count) = figures.fold((0.0, 0.0), |(sum, count), it| (sum + it, count + 1.0));
    ratio(sum, count)
}

/// The figure that this fraction of the others do not exceed. Of seven, 0.9 gives the sixth.
fn quantile(figures: impl Iterator<Item = f64>, fraction: f64) -> Option<f64> {
    let mut figures: Vec<_> = figures.collect();
    let rank = (figures.len().checked_sub(1)? as f64 * fraction) as usize;
    Some(*figures.select_nth_unstable_by(rank, f64::total_cmp).1)
}

fn worst(figures: impl Iterator<Item = f64>) -> Option<f64> {
    figures.reduce(f64::max)
}

#[cfg(test)]
mod tests;
