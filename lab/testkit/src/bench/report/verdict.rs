//! Every reason for which a run fails.

use super::{Report, table::figure};
use crate::bench::{
    Results,
    limits::{FORGONE_MAX, GENERATOR_LAG_P99_MS_MAX},
    workload::FaultKind,
};

const FELL_BEHIND: &str = "the generator fell behind";

impl Report {
    /// Whether the load was not the workload's, because the generator could not keep up.
    pub fn generator_fell_behind(&self) -> bool {
        self.generator_lag_p99_ms.is_some_and(|lag| lag > GENERATOR_LAG_P99_MS_MAX)
    }

    /// For a run that shows behaviour and not speed. All its other failures stand.
    pub fn excuse_lag(&mut self) {
        self.failures.retain(|failure| !failure.starts_with(FELL_BEHIND));
        self.passed = self.failures.is_empty();
    }
}

/// A figure that does not apply misses no expectation.
pub fn failures(results: &Results, report: &Report) -> Vec<String> {
    let expect = &results.setup.workload.expect;
    let mut failures = results.failures();
    failures.extend(results.absent.iter().map(|part| format!("there are no results of {part}")));
    if report.generator_fell_behind() {
        let lag = figure(report.generator_lag_p99_ms, 0);
        failures.push(format!("{FELL_BEHIND}: it sent 1% over {lag} ms late"));
    }
    if let Some(part) = report.members.calls_forgone.filter(|it| *it > FORGONE_MAX) {
        let what = "it had no open file or port for";
        failures.push(format!("{FELL_BEHIND}: {what} {:.1}% of its calls", part * 100.0));
    }
    for (index, fault) in results.setup.workload.faults.iter().enumerate() {
        let sent = results.servers.floods.get(&index).map_or(0, |traffic| traffic.sent);
        if fault.kind.is_flood() && sent == 0 {
            failures.push(format!("fault {}, {}, sent nothing", index + 1, fault.kind));
        }
        let is_external = fault.kind == FaultKind::Lossy && results.servers.is_loss_external;
        let has_acted = results.servers.effects.get(&index).is_some_and(|effects| *effects > 0);
        if fault.kind.must_act() && !has_acted && !is_external {
            failures.push(format!("fault {}, {}, did nothing", index + 1, fault.kind));
        }
    }

    for (name, found, limit) in [
        ("p50_ms", report.p50_ms, expect.p50_ms),
        ("p99_ms", report.p99_ms, expect.p99_ms),
        ("minute_p99_ms", report.minute_p99_ms, expect.minute_p99_ms),
        (
            "verifications_per_request",
            report.cost.verifications_per_request,
            expect.verifications_per_request,
        ),
        ("other_p99_ms", report.other_p99_ms, expect.other_p99_ms),
        ("longest_stall_ms", report.longest_stall_ms, expect.longest_stall_ms),
        ("blame_s", report.blame_s, expect.blame_s),
        ("rejoin_s", report.rejoin_s, expect.rejoin_s),
        ("rejoin_slowdown", report.rejoin_slowdown, expect.rejoin_slowdown),
        ("rejoin_worst_second", report.rejoin_worst_second, expect.rejoin_worst_second),
        ("burst_refusal_p99_ms", report.burst.burst_refusal_p99_ms, expect.burst_refusal_p99_ms),
        ("burst_answer_p99_ms", report.burst.burst_answer_p99_ms, expect.burst_answer_p99_ms),
        ("guardian_rss_mb", report.guardian_rss_mb, expect.guardian_rss_mb),
        (
            "guardian_cpu_us_per_request, for each served,",
            report.cost.guardian_cpu_us_per_served,
            expect.guardian_cpu_us_per_request,
        ),
        (
            "gateway_cpu_us_per_request, for each served,",
            report.cost.gateway_cpu_us_per_served,
            expect.gateway_cpu_us_per_request,
        ),
        ("recovery_s", report.burst.recovery_s, expect.recovery_s),
    ] {
        if let Some(limit) = limit.filter(|limit| found.is_some_and(|found| found > *limit)) {
            failures.push(format!("{name} is {}, and may be {limit}", figure(found, 2)));
        }
    }
    for (name, found, least) in [
        ("completed", report.completed, expect.completed),
        ("served", report.served, expect.served),
        ("burst_served", report.burst.burst_served, expect.burst_served),
    ] {
        if let Some((found, least)) = found.zip(least).filter(|(found, least)| found < least) {
            failures.push(format!("{name} is {found:.6}, and must be {least}"));
        }
    }
    if let Some(mut expected) = expect.liars.clone() {
        expected.sort();
        expected.dedup();
        if report.liars != expected {
            let [found, expected] = [&report.liars, &expected].map(|list| super::table::list(list));
            failures.push(format!("liars are {found}, and must be {expected}"));
        }
    }
    failures
}
