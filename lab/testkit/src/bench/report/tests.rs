//! Made-up runs whose figures are known, and a way to miss each expectation.

use std::{collections::BTreeSet, time::Duration};

use harbormint_steps::Step;
use serde_json::{Value, json};

use super::*;
use crate::bench::{
    Seed, Setup,
    load::{Arrival, Ending},
    results::{Blame, Bytes, ClientResults, Passage, ServerResults},
    vitals::Load,
    workload::{FaultKind, tests::minimal},
};

/// One of two generators. Together they send a reissue every 10 ms for 20 s, of which the last ten
/// are not measured. Each is answered after `wait_s` of the second at which it was due.
fn part(number: u8, expect: &str, wait_s: impl Fn(f64) -> Option<f64>) -> Results {
    let more = format!("[[phase]]\nseconds = 10\nrate = 100\nmeasured = false\n[expect]\n{expect}");
    let setup = Setup { workload: minimal(&more).unwrap(), seed: Seed(1), generators: 2 };
    let mut clients = ClientResults::default();
    for tick in (u32::from(number)..2000).step_by(2) {
        let arrival = Arrival { kind: Kind::Reissue, at_s: f64::from(tick) / 100.0 + 0.0005 };
        clients.tally.begin(&setup.workload, arrival);
        clients.tally.lag.end(0.001);
        if let Some(wait_s) = wait_s(arrival.at_s) {
            let ending = Ending::Answered { notes_in: 2, notes_out: 3 };
            clients.tally.end(&setup.workload, arrival, ending, arrival.at_s + wait_s);
        }
    }
    let [present, absent] = [number, 1 - number].map(|n| BTreeSet::from([Part::Generator(n)]));
    Results { setup, present, absent, clients, servers: ServerResults::default() }
}

fn run(expect: &str, wait_s: impl Fn(f64) -> Option<f64>) -> Results {
    let file = serde_json::to_vec(&part(1, expect, &wait_s)).unwrap();
    part(0, expect, &wait_s).merge(serde_json::from_slice(&file).unwrap()).unwrap()
}

fn fails_with(results: &Results, reason: &str) {
    let Report { passed, failures, .. } = Report::of(results);
    assert!(!passed && failures.len() == 1 && failures[0].contains(reason), "{failures:?}");
}

#[test]
fn parts_add_up_and_unmeasured_phases_stay_out() {
    let expect = "p99_ms = 101\ncompleted = 1\nlongest_stall_ms = 100\nliars = []\nrejoin_s = 1";
    let report = Report::of(&run(expect, |at_s| (at_s < 10.0).then_some(0.1)));
    assert_eq!(report.failures, [""; 0]);
    assert_eq!((report.reissues_per_s, report.notes_out_per_s), (Some(99.0), Some(297.0)));
    assert_eq!((report.completed, report.rejoin_s), (Some(1.0), None));
    assert_eq!(report.timeline[15].p50_ms, Some(NEVER));
    assert!(!report.html().contains("NaN"));
}

#[test]
fn excusing_a_late_generator_excuses_nothing_else() {
    let late = |expect| {
        let mut results = run(expect, |_| Some(0.1));
        for _ in 0..21 {
            results.clients.tally.lag.begin();
            results.clients.tally.lag.end(0.2);
        }
        results
    };
    fails_with(&late(""), "the generator fell behind");
    for (expect, passes) in [("p99_ms = 101", true), ("p99_ms = 99", false)] {
        let mut report = Report::of(&late(expect));
        report.excuse_lag();
        assert_eq!(report.passed, passes, "{:?}", report.failures);
    }
}

#[test]
fn the_median_has_a_limit_and_a_short_run_is_its_own_worst_minute() {
    let wait_s = |at_s: f64| {
        Some(if at_s < 6.0 {
            0.1
        } else if at_s < 10.0 {
            0.2
        } else {
            5.0
        })
    };
    assert!(Report::of(&run("p50_ms = 101\nminute_p99_ms = 203", wait_s)).passed);
    fails_with(&run("p50_ms = 99", wait_s), "p50_ms is 100");
    fails_with(&run("minute_p99_ms = 199", wait_s), "minute_p99_ms is 20");
}

#[test]
fn the_worst_minute_may_begin_at_any_second() {
    // Of 100 reissues a second, 31 are slow in each of two seconds. Only together are they over 1%.
    let with_slow = |seconds: [u32; 2]| {
        let mut results = run("", |_| None);
        let more =
            "[[phase]]\nseconds = 190\nrate = 100\n[expect]\np99_ms = 101\nminute_p99_ms = 101";
        (results.setup.workload, results.clients) =
            (minimal(more).unwrap(), ClientResults::default());
        let (tally, workload) = (&mut results.clients.tally, &results.setup.workload);
        for tick in 0..20_000 {
            let arrival = Arrival { kind: Kind::Reissue, at_s: f64::from(tick) / 100.0 + 0.0005 };
            let wait_s =
                if seconds.contains(&(tick / 100)) && tick % 100 < 31 { 2.0 } else { 0.05 };
            tally.begin(workload, arrival);
            tally.lag.end(0.001);
            tally.end(workload, arrival, Ending::ANSWERED, arrival.at_s + wait_s);
        }
        results
    };
    fails_with(&with_slow([37, 96]), "minute_p99_ms is 20");
    assert!(Report::of(&with_slow([37, 97])).passed);
}

#[test]
fn a_lost_request_is_infinitely_slow() {
    let lossy = |at_s: f64| (!(5.0..5.11).contains(&at_s)).then_some(0.1);
    fails_with(&run("p99_ms = 1e9", lossy), "p99_ms is infinite");
    fails_with(&run("completed = 0.99", lossy), "completed is 0.989");
    fails_with(&run("longest_stall_ms = 119", lossy), "longest_stall_ms is 120");
}

#[test]
fn try_later_counts_as_completed_but_is_never_shown_as_served() {
    let mostly_excused = |expect| {
        let mut results = run(expect, |at_s| (at_s < 1.0).then_some(0.1));
        for tick in 100..1000 {
            let arrival = Arrival { kind: Kind::Reissue, at_s: f64::from(tick) / 100.0 };
            results.clients.tally.end(&results.setup.workload, arrival, Ending::Excused, 10.0);
        }
        results
    };
    let report = Report::of(&mostly_excused("completed = 1\nserved = 0.1"));
    assert_eq!((report.completed, report.served, report.passed), (Some(1.0), Some(0.1), true));
    let table = report.to_string().split_whitespace().collect::<Vec<_>>().join(" ");
    let rows = "honest requests 1000 in measured phases got a final answer 100 (10.0000%) \
                only told to try later 900 (90.0000%) neither 0 (0.0000%)";
    assert!(table.contains(rows) && !table.contains("100.0000"), "{report}");
    fails_with(&mostly_excused("served = 0.11"), "served is 0.100000, and must be 0.11");
}

#[test]
fn a_burst_is_judged_by_what_is_served_how_soon_the_rest_is_told_and_the_recovery() {
    let with = |expect: &str, slow_until_s: f64| {
        let mut results = run("", |at_s| match at_s {
            10.0..12.0 => None,
            12.0.. if at_s < slow_until_s => Some(0.5),
            _ => Some(0.001),
        });
        let phase =
            |more| format!("[[phase]]\nseconds = 5\nrate = 100\nmeasured = false\n{more}\n");
        let more = [phase("burst = true"), phase(""), format!("[expect]\np99_ms = 100\n{expect}")];
        results.setup.workload = minimal(&more.concat()).unwrap();
        results.clients.tally.tried(11.0, 0.05, true);
        results.clients.tally.tried(11.0, 0.4, false);
        results
    };
    let met = "burst_served = 0.5\nburst_refusal_p99_ms = 51\nrecovery_s = 2";
    assert_eq!(Report::of(&with(met, 17.0)).failures, [""; 0]);
    fails_with(&with("burst_served = 0.51", 17.0), "burst_served is 0.50");
    fails_with(&with("burst_refusal_p99_ms = 49", 17.0), "burst_refusal_p99_ms is 50");
    fails_with(&with(met, 17.1), "recovery_s is 3");
    fails_with(&with("recovery_s = 99", 20.0), "recovery_s is infinite");
}

#[test]
fn the_slowest_of_deposits_redemptions_and_checks_is_held_to_its_own_limit() {
    let with_one = |kind, wait_s: Option<f64>| {
        let mut results = run("p99_ms = 101\nother_p99_ms = 3000", |_| Some(0.1));
        let (tally, workload) = (&mut results.clients.tally, &results.setup.workload);
        // So many quick ones of another kind would hide it in a common figure.
        let quick = if kind == Kind::Check { Kind::Deposit } else { Kind::Check };
        for (kind, wait_s) in [(quick, Some(0.1)); 200].into_iter().chain([(kind, wait_s)]) {
            let arrival = Arrival { kind, at_s: 1.0 };
            tally.begin(workload, arrival);
            tally.lag.end(0.001);
            wait_s.inspect(|wait_s| tally.end(workload, arrival, Ending::ANSWERED, 1.0 + wait_s));
        }
        results
    };
    for kind in [Kind::Deposit, Kind::Redeem, Kind::Check] {
        assert!(Report::of(&with_one(kind, Some(2.9))).passed);
        fails_with(&with_one(kind, Some(3.1)), "other_p99_ms is 310");
        fails_with(&with_one(kind, None), "other_p99_ms is infinite");
    }
    assert!(Report::of(&with_one(Kind::LostAnswer, Some(3.1))).passed);
}

#[test]
fn a_flood_that_sent_nothing_fails_the_run() {
    for kind in ["flood_certificates", "flood_redemptions", "flood_reads", "flood_collects"] {
        let mut results =
            run(&format!("[[fault]]\nkind = '{kind}'\nguardians = [1]"), |_| Some(0.1));
        fails_with(&results, &format!("fault 1, {kind}, sent nothing"));
        results.servers.floods.insert(0, Traffic::default());
        fails_with(&results, "sent nothing");
        results.servers.floods.insert(0, Traffic { sent: 1, ..Traffic::default() });
        assert!(Report::of(&results).passed);
    }
}

#[test]
fn a_fault_that_must_act_and_did_nothing_fails_the_run() {
    let of_guardians = [
        "'lossy'\nloss_percent = 1",
        "'withhold_verdicts'",
        "'restart'",
        "'slow_cpu'\ncores = 1",
        "'slow_disk'\ndelay_ms = 1",
    ];
    let of_guardians = of_guardians.map(|kind| format!("{kind}\nguardians = [1]"));
    for kind in of_guardians.iter().map(String::as_str).chain(["'kill_gateway'", "'pause_reserve'"])
    {
        let mut results = run(&format!("[[fault]]\nkind = {kind}"), |_| Some(0.1));
        fails_with(&results, "did nothing");
        results.servers.effects.insert(0, 0);
        fails_with(&results, "did nothing");
        results.servers.effects.insert(0, 1);
        assert!(Report::of(&results).passed);
    }
}

#[test]
fn costs_are_for_each_request_that_was_served() {
    let with = |expect, served_until_s: f64| {
        let mut results = run(expect, |at_s| (at_s < served_until_s).then_some(0.1));
        let bytes = Bytes { sent: 1e6, received: 2e6 };
        let [a, b] = [0, 1].map(GuardianId).map(Part::Guardian);
        for (part, cpu_s) in
            [(a, 0.25), (b, 0.5), (Part::Gateway(0), 0.5), (Part::Gateway(1), 0.25)]
        {
            results.servers.usage.push(Usage {
                cpu_s,
                bytes,
                rss_mb: 100.0,
                verifications: 1000.0,
                ..Usage::none(part)
            });
        }
        results.clients.gateway_bytes.insert(Part::Gateway(0), bytes);
        results
    };
    let limits = "guardian_cpu_us_per_request = 1000\ngateway_cpu_us_per_request = 1500";
    let report = Report::of(&with(limits, 5.0));
    assert_eq!((report.passed, report.guardian_cpu_us_per_request), (true, Some(500.0)));
    let sent = Vec::from_iter(report.cost.bytes_per_served.values().map(|bytes| bytes.sent));
    assert_eq!(sent, [2000.0, 2000.0, 4000.0, 2000.0]);
    fails_with(&with("guardian_cpu_us_per_request = 999", 5.0), "is 1000.00, and may be 999");
    fails_with(&with("gateway_cpu_us_per_request = 1499", 5.0), "is 1500.00, and may be 1499");
    fails_with(&with("gateway_cpu_us_per_request = 1e9", 0.0), "is infinite");
    assert_eq!(report.cost.verifications_per_request, Some(4.0));
    fails_with(&with("verifications_per_request = 3.9", 5.0), "is 4.00, and may be 3.9");
    fails_with(&with("guardian_rss_mb = 99", 5.0), "guardian_rss_mb is 100");
}

#[test]
fn a_phase_without_requests_is_no_stall() {
    let with_last_phase = |rate| {
        let mut results = run("", |at_s| (at_s < 10.0).then_some(0.1));
        results.setup.workload =
            minimal(&format!("[[phase]]\nseconds = 10\nrate = {rate}")).unwrap();
        Report::of(&results).longest_stall_ms
    };
    assert_eq!(with_last_phase(0), Some(100.0));
    assert!(with_last_phase(1) > Some(9000.0));
}

#[test]
fn a_missing_part_a_wrong_answer_or_a_late_generator_fails_any_run() {
    fails_with(&part(0, "", |_| Some(0.1)), "generator-1");

    let mut results = run("", |_| Some(0.1));
    assert!(results.clone().merge(part(0, "", |_| None)).is_err());
    results.clients.wrong_answers = 1;
    fails_with(&results, "wrong answers");
    results.clients.wrong_answers = 0;
    for _ in 0..21 {
        results.clients.tally.lag.begin();
        results.clients.tally.lag.end(0.2);
    }
    fails_with(&results, "fell behind");
}

#[test]
fn blame_runs_from_the_first_lie_to_the_first_proof() {
    let guardian = GuardianId(1);
    let mut results = run("liars = [1]\nblame_s = 1", |_| Some(0.1));
    fails_with(&results, "liars are []");

    let (kind, guardians) = (FaultKind::Cheat(crate::attackers::Attack::BadShares), vec![guardian]);
    results
        .servers
        .faults
        .insert(0, Struck { kind, guardians, away: false, start_s: 2.0, end_s: 9.0 });
    results.clients.blames.push(Blame { guardian, lied_at_s: None, proved_at_s: 4.0 });
    fails_with(&results, "blame_s is 2.00");
    results.clients.blames.push(Blame { guardian, lied_at_s: Some(3.5), proved_at_s: 4.5 });
    assert_eq!(Report::of(&results).blame_s, Some(0.5));
    results.servers.first_lies_s.insert(guardian, 2.5);
    fails_with(&results, "blame_s is 1.50");
}

#[test]
fn a_rejoin_is_held_to_its_time_and_to_the_latency_before_it() {
    let rejoining = |expect, during_s, rejoined_s| {
        let mut results = run(expect, |at_s| Some(if at_s < 5.0 { 0.1 } else { during_s }));
        results.servers.rejoins.push(Rejoin {
            guardian: GuardianId(0),
            restarted_s: 5.0,
            rejoined_s,
        });
        results
    };
    assert!(Report::of(&rejoining("rejoin_slowdown = 1.1", 0.118, Some(7.0))).passed);
    fails_with(&rejoining("rejoin_slowdown = 1.1", 0.125, Some(7.0)), "rejoin_slowdown is 1.1");
    fails_with(&rejoining("rejoin_s = 1", 0.1, Some(7.0)), "rejoin_s is 2.00");
    fails_with(&rejoining("rejoin_s = 1", 0.1, None), "rejoin_s is infinite");
}

#[test]
fn a_rejoin_is_held_to_its_worst_second_until_ten_seconds_after_going_live() {
    // Restarted at 5 s and live at 7 s. The worst second before took 200 ms, and all others 100.
    let with_spike = |second: f64, wait_s: f64| {
        let mut results = run("", |at_s| match at_s.floor() {
            2.0 => Some(0.2),
            now if now == second => Some(wait_s),
            _ => Some(0.1),
        });
        let more = "[[phase]]\nseconds = 10\nrate = 100\n[expect]\nrejoin_worst_second = 1.2";
        results.setup.workload = minimal(more).unwrap();
        let rejoin = Rejoin { guardian: GuardianId(0), restarted_s: 5.0, rejoined_s: Some(7.0) };
        results.servers.rejoins.push(rejoin);
        results
    };
    for second in [5.0, 7.0, 16.0] {
        assert!(Report::of(&with_spike(second, 0.247)).passed, "10 ms are forgiven");
        fails_with(&with_spike(second, 0.27), "rejoin_worst_second is 1.3");
    }
    assert!(Report::of(&with_spike(18.0, 1.0)).passed);
}

#[test]
fn a_ramp_ends_before_three_late_seconds_in_a_row() {
    let ramp = |is_slow: fn(usize) -> bool, turned_away: &[usize]| {
        let mut results = run("", |at_s| Some(if is_slow(at_s as usize) { 1.5 } else { 0.001 }));
        assert!(Report::of(&results).ramp.is_none());
        results.setup.workload.phases[0].end_rate = Some(1e6);
        for (second, counts) in results.clients.tally.seconds.iter_mut().enumerate() {
            counts.sent += second as u64;
        }
        for second in turned_away.iter().chain(turned_away) {
            results.clients.tally.tried(*second as f64, 0.01, true);
        }
        let ramp = &serde_json::to_value(Report::of(&results)).unwrap()["ramp"];
        let window = &ramp["under_ceiling"]["window_s"][0];
        json!([ramp["ceiling_per_s"], ramp["is_ceiling_reached"], window["start"], window["end"]])
    };
    assert_eq!(ramp(|at| [2, 3, 7, 8, 9].contains(&at), &[]), json!([106, true, 2.0, 7.0]));
    assert_eq!(ramp(|at| at == 4, &[3, 5]), json!([102, true, 0.0, 3.0]));
    assert_eq!(ramp(|at| at >= 8, &[]), json!([107, false, 3.0, 8.0]));
    assert_eq!(ramp(|_| true, &[]), json!([null, true, null, null]));
}

/// A request of four guardians, with 0 as its author, 1 as the leader and 2 as the t-th to reply.
/// Each step takes 10 ms, but that the batch, verifier 3, the votes and guardian 2 take so many more.
fn traced(
    subject: u64,
    at_s: f64,
    [spreading, verifying, voting, lagging]: [u32; 4],
) -> Vec<Passage> {
    let at =
        |ms: u32, part, step| Passage { at_s: at_s + f64::from(ms) / 1e3, part, step, subject };
    let (guardian, gateway) = (|it| Part::Guardian(GuardianId(it)), Part::Gateway(0));
    let verified = |by, ms: u32| {
        at(30 + spreading + ms, guardian(by), Step::Verified(Duration::from_millis(ms.into())))
    };
    let final_ms = 50 + spreading + verifying + voting;
    let mut passages = vec![
        at(0, gateway, Step::Submitted),
        at(10, guardian(0), Step::Offered),
        at(20, guardian(0), Step::Batched),
        verified(1, 5),
        verified(3, 10 + verifying),
        at(30, guardian(1), Step::Proposed),
        at(final_ms + lagging + 42, gateway, Step::Answered),
    ];
    for (id, late) in [(0, 0), (1, 1), (2, 2 + lagging), (3, 5000)] {
        let ms = final_ms + late;
        passages.extend([
            at(ms, guardian(id), Step::Committed),
            at(ms + 10, guardian(id), Step::Decided(subject)),
            at(ms + 20, guardian(id), Step::Sent),
            at(ms + 30, gateway, Step::Heard(GuardianId(id))),
        ]);
    }
    passages
}

#[test]
fn the_slowest_are_put_down_to_whom_they_waited_for_and_to_that_machine_then() {
    let mut results = run("", |_| Some(0.1));
    let servers = &mut results.servers;
    servers.passages.extend((0..396).flat_map(|subject| traced(subject, 1.0, [0; 4])));
    servers.passages.extend(traced(397, 3.0, [0, 500, 0, 0]));
    servers.passages.extend(traced(398, 5.0, [0, 0, 400, 0]));
    servers.passages.extend(traced(399, 7.0, [0, 0, 0, 300]));
    servers.passages.extend(traced(400, 9.0, [200, 0, 0, 0]));
    servers.passages.extend(traced(401, 7.0, [0; 4]).into_iter().take(3));
    servers.machines.extend((0..4).map(|id| {
        let load =
            |second| Load { stolen: f64::from(id) * 10.0 + second as f64, ..Load::default() };
        let seconds = (0..20).map(|second| (second, load(second))).collect();
        Vitals { parts: [Part::Guardian(GuardianId(id))].into(), cores: 8, seconds }
    }));
    let (kind, guardians) = (FaultKind::Slow, vec![GuardianId(2), GuardianId(3)]);
    servers.faults.insert(0, Struck { kind, guardians, away: false, start_s: 6.0, end_s: 9.0 });
    // Through a file, as across machines.
    let results: Results = serde_json::from_slice(&serde_json::to_vec(&results).unwrap()).unwrap();

    let mut report = Report::of(&results);
    let pick = |rows: &Value, pointers: &str| -> Vec<String> {
        let cell = |row: &Value, pointer| match row.pointer(pointer).unwrap() {
            Value::Number(number) => format!("{:.0}", number.as_f64().unwrap()),
            other => other.as_str().unwrap_or("-").into(),
        };
        let row = |row| Vec::from_iter(pointers.split(' ').map(|it| cell(row, it))).join("|");
        rows.as_array().unwrap().iter().map(row).collect()
    };
    let steps = &serde_json::to_value(&report).unwrap()["steps"];
    assert_eq!(pick(&json!([steps]), "/requests /left_out /all/p50_ms"), ["400|1|92"]);
    assert_eq!(
        pick(&steps["slowest"]["causes"], "/step /part /excess_ms /machine/stolen /fault"),
        [
            "last verifier's job|guardian-3|500|33|-",
            "proposal and two votes|guardian-1|400|15|-",
            "proposal and two votes|guardian-2|300|27|slow",
            "author to verifier|guardian-0|200|9|-",
        ]
    );
    let applied = json!([steps["guardians"][3]]);
    let spread = pick(&applied, "/step /half_ms /ninety_percent_ms /last_ms /mostly_last");
    assert_eq!(spread, ["has applied the block|61|62|5060|guardian-3"]);

    report.focus_on(&results, "4..7".parse().unwrap());
    let focused = json!([report]);
    assert_eq!(
        pick(&focused, "/steps/requests /steps/all/p50_ms /machines/1/stolen"),
        ["1|492|15"]
    );
    assert!(["7..4", "4", "4..x", "-1..4"].iter().all(|it| it.parse::<Window>().is_err()));
}
