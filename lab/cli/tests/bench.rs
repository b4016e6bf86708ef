//! `harbormint-lab bench`, against real processes. None of these expects any speed.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

use std::{
    fs, io,
    path::Path,
    process::{Child, Command},
    thread,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use harbormint_seeds as seeds;
use harbormint_testkit::{
    history::{Event, History},
    local::Ports,
};
use serde_json::Value;
use tempfile::TempDir;

/// Four guardians, and what the smoke workload leaves out: delay, a ramp and the gentler faults.
const SMALL: &str = r#"
name = "small"
guardians = 4
preloaded_spent = 1_000
phase = [{ seconds = 8, rate = 5, end_rate = 25 }]
mix = { reissue = 10, deposit = 1, redeem = 1, replay = 1, race = 1 }
shape = [{ inputs = 2, outputs = 3 }]
network = { round_trip_ms = 20, jitter_ms = 2 }
fault = [
    { at_s = 1, for_s = 1, guardians = [1], kind = "pause" },
    { at_s = 3, for_s = 2, guardians = [2], kind = "partition" },
    { at_s = 4, for_s = 2, guardians = [0, 3], kind = "slow", delay_ms = 50 },
]
expect = { completed = 1.0, liars = [] }
"#;

/// Every flood, each at a small part of its strength.
const FLOODS: &str = r#"
name = "floods"
guardians = 4
phase = [{ seconds = 8, rate = 10 }]
mix = { reissue = 4, redeem = 1 }
shape = [{ inputs = 2, outputs = 3 }]
fault = [
    { at_s = 0, for_s = 5, guardians = [3], kind = "flood_redemptions", share = 0.02 },
    { at_s = 6, for_s = 2, guardians = [3], kind = "flood_certificates", share = 0.01 },
    { at_s = 0, for_s = 8, guardians = [0], kind = "flood_reads", share = 0.002 },
    { at_s = 0, for_s = 8, guardians = [2], kind = "flood_collects", share = 0.0005 },
]
expect = { liars = [] }
"#;

#[test]
fn the_smoke_workload_passes_and_leaves_only_what_was_asked_for() {
    let folder = TempDir::new().unwrap();
    let smoke = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/smoke.toml");
    let arguments = "bench --work-dir work --report report.json --html page.html --record record";
    succeeds(harbormint(&folder, arguments).arg(smoke));

    let report = report(&folder);
    assert!(report["notes_respent"].as_u64() > Some(0) && report["rejoin_s"].is_number());
    assert!(report["guardian_cpu_us_per_request"].as_f64() > Some(0.0));
    assert!(report["stage_cpu_us_per_request"]["sign"].as_f64() > Some(0.0));
    assert!(report["steps"]["all"]["mean_ms"].as_f64() > Some(0.0), "a probe is missing");
    assert_eq!(report["steps"]["guardians"].as_array().map(Vec::len), Some(5));
    assert!(report["machines"][0]["computing"].as_f64() > Some(0.0));
    assert!(fs::read_to_string(folder.path().join("page.html")).unwrap().contains("kill [3]"));
    assert_eq!(fs::read_dir(folder.path().join("work")).unwrap().count(), 0);
    succeeds(&mut harbormint(&folder, "verify-history record --full"));

    let events = History::open(&folder.path().join("record")).unwrap().events().unwrap();
    let rejections = events.iter().filter(|(_, event)| {
        matches!(event, Event::Response { status: Some(400 | 413), body, .. } if !body.is_empty())
    });
    let invalid = events.iter().filter(|(_, it)| matches!(it, Event::Sent { suspect: true, .. }));
    assert!((1..=rejections.count()).contains(&invalid.count()));
}

/// The clocks stay wrong until every request has been answered or given up, so a guardian that
/// waited for its wall clock would leave some unanswered.
#[test]
fn wall_clocks_that_step_by_a_day_stop_nothing() {
    let folder = TempDir::new().unwrap();
    let workload = r#"
        name = "clocks"
        guardians = 4
        phase = [{ seconds = 5, rate = 20 }]
        mix = { reissue = 1 }
        shape = [{ inputs = 2, outputs = 3 }]
        fault = [
            { at_s = 1, guardians = [0, 1], kind = "clock_step", step_s = -86_400 },
            { at_s = 2, guardians = [2], kind = "clock_step", step_s = 86_400 },
            { at_s = 2, for_s = 1, guardians = [1], kind = "kill" },
        ]
        expect = { served = 1.0, liars = [] }
    "#;
    fs::write(folder.path().join("clocks.toml"), workload).unwrap();
    succeeds(&mut harbormint(&folder, "bench clocks.toml"));
}

#[test]
fn a_clock_step_that_nobody_saw_fails_the_run() {
    let folder = TempDir::new().unwrap();
    let workload = r#"
        name = "unseen"
        guardians = 4
        phase = [{ seconds = 2, rate = 5 }]
        mix = { reissue = 1 }
        shape = [{ inputs = 2, outputs = 3 }]
        fault = [
            { guardians = [3], kind = "pause" },
            { guardians = [3], kind = "clock_step", step_s = 60 },
        ]
    "#;
    fs::write(folder.path().join("unseen.toml"), workload).unwrap();
    let output = harbormint(&folder, "bench unseen.toml").output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(!output.status.success() && said.contains("`clock_step` did nothing"), "{said}");
}

#[test]
fn parts_that_share_no_folder_make_one_run() {
    run_in_parts(SMALL);
}

#[test]
fn parts_agree_on_a_certificate_and_put_the_gateways_far_away() {
    let far = "jitter_ms = 2, tls = true, gateway_round_trip_ms = 300";
    let report = run_in_parts(&SMALL.replace("jitter_ms = 2", far));
    assert!(report["p50_ms"].as_f64() > Some(320.0));
}

fn run_in_parts(workload: &str) -> Value {
    let (folder, ports) = (TempDir::new().unwrap(), Ports::drawn(&mut seeds::rng()).unwrap());
    fs::write(folder.path().join("small.toml"), workload).unwrap();
    let machines = [
        "guardian-0,guardian-1,gateway-0",
        "guardian-2,guardian-3,gateway-1,reserve",
        "generator-0",
        "generator-1",
    ];
    let seed: u32 = seeds::random();
    let machine = |number: usize, more: &str| {
        let arguments = format!(
            "bench small.toml --seed {seed} --generators 2 --first-port {} --reserve-host localhost \
             --guardian-hosts localhost,localhost,localhost,localhost \
             --gateway-hosts localhost,localhost --parts {} --work-dir {number} \
             --results {number}.json --record record {more}",
            ports.first(),
            machines[number],
        );
        harbormint(&folder, &arguments)
    };
    (0..4).for_each(|number| succeeds(&mut machine(number, "")));

    #[expect(clippy::disallowed_methods, reason = "the start is given in wall time")]
    let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 20;
    let start = format!("--start-at {start}");
    let mut servers = [0, 1].map(|number| Running(machine(number, &start).spawn().unwrap()));
    let generators = [2, 3].map(|number| Running(machine(number, &start).spawn().unwrap()));
    assert!(generators.map(|mut generator| generator.0.wait().unwrap().success()) == [true; 2]);
    for (number, Running(server)) in servers.iter_mut().enumerate() {
        let results = || fs::read(folder.path().join(format!("{number}.json")));
        while !results().is_ok_and(|bytes| serde_json::from_slice::<Value>(&bytes).is_ok()) {
            assert_eq!(server.try_wait().unwrap(), None);
            thread::sleep(Duration::from_millis(100));
        }
    }

    fails(
        &mut harbormint(&folder, "bench-merge 0.json 1.json 2.json"),
        "no results of generator-1",
    );
    let (_, closed_pipe) = io::pipe().unwrap();
    let merge = "bench-merge 0.json 1.json 2.json 3.json --report report.json";
    succeeds(harbormint(&folder, merge).stdout(closed_pipe));
    assert!(report(&folder)["p50_ms"].as_f64() > Some(20.0));
    assert!(report(&folder)["history"].as_str().unwrap().contains("kept    the guardians' totals"));
    succeeds(&mut harbormint(&folder, "verify-history record"));
    report(&folder)
}

#[test]
fn a_mint_without_a_quorum_is_not_reported_as_serving() {
    let folder = TempDir::new().unwrap();
    let outage = r#"fault = [{ guardians = [0, 1], kind = "kill" }]
        expect = { served = 0.5 }"#;
    fs::write(folder.path().join("plain.toml"), plain("reissue = 1", outage)).unwrap();
    fails(&mut harbormint(&folder, "bench plain.toml --work-dir work"), "served is 0.");
}

/// The run itself fails if a fault did nothing. No request can be quicker than its round trips.
#[test]
fn a_mint_that_is_spread_out_gets_through_its_upkeep_and_slow_machines() {
    let folder = TempDir::new().unwrap();
    let more = r#"
        fault = [
            { guardians = [1], kind = "slow_cpu", cores = 0.001 },
            { guardians = [2], kind = "slow_disk", delay_ms = 5 },
            { for_s = 1, guardians = [3], kind = "restart" },
            { kind = "kill_gateway" },
            { kind = "pause_reserve" },
        ]
        expect = { liars = [] }

        [network]
        round_trips_ms = [[0, 20, 30, 40], [20, 0, 20, 30], [30, 20, 0, 20], [40, 30, 20, 0]]
        gateway_round_trips_ms = [100, 110, 120, 130]
        reserve_round_trip_ms = 20
    "#;
    fs::write(folder.path().join("upkeep.toml"), plain("reissue = 1", more)).unwrap();
    succeeds(&mut harbormint(&folder, "bench upkeep.toml --work-dir work --report report.json"));
    let report = report(&folder);
    assert!(report["p50_ms"].as_f64() > Some(120.0) && report["rejoin_s"].is_number());
    assert!(report["minute_p99_ms"].as_f64() > Some(120.0));
    let mut processes = report["processes"].as_array().unwrap().iter();
    assert!(processes.all(|usage| usage["verifications"].is_number()));
}

/// Nobody answers the first proposal. The run fails unless the keys are rotated just once.
#[test]
fn operators_repeat_a_command_that_has_failed() {
    let faults = r#"
        { at_s = 0.5, for_s = 4, guardians = [0, 1, 2, 3], kind = "kill" },
        { at_s = 0.5, kind = "rotate_keys" }"#;
    let (text, _) = run_with_faults(faults);
    assert!(text.contains("`amend propose` failed, and is repeated"), "{text}");
}

#[test]
fn a_guardian_returns_from_rot() {
    let fault = r#"{ at_s = 2, for_s = 1, guardians = [3], kind = "rot" }"#;
    let (text, report) = run_with_faults(fault);
    assert!(text.contains("flipped bit") && report["rejoin_s"].is_number(), "{text}");
}

/// Without guardian 0, which is paused for as long, every answer needs guardian 3.
#[test]
fn a_stale_guardian_is_slow_until_it_is_killed() {
    let faults = r#"
        { at_s = 0, for_s = 3, guardians = [0], kind = "pause" },
        { at_s = 3, for_s = 1, guardians = [3], kind = "stale_disk", delay_ms = 300 }"#;
    let (_, report) = run_with_faults(faults);
    assert!(report["timeline"][1]["p50_ms"].as_f64() > Some(300.0), "{}", report["timeline"]);
    assert!(report["rejoin_s"].is_number());
}

#[test]
fn each_flood_bites_and_the_record_still_adds_up() {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("floods.toml"), FLOODS).unwrap();
    succeeds(&mut harbormint(&folder, "bench floods.toml --work-dir work --report report.json"));

    let report = report(&folder);
    let count = |path: &str| report.pointer(path).and_then(Value::as_u64).unwrap_or(0);
    for path in [
        "/flood_payouts/3",
        "/deeds/3/flood_certificates/invalid_vote",
        "/deeds/3/flood_certificates/invalid_certificate",
        "/floods/2/sessions_served",
        "/floods/3/sessions_served",
    ] {
        assert!(count(path) > 0, "{path} in {report}");
    }
    assert!(count("/flood_payouts/3") <= count("/deeds/3/flood_redemptions/own_redemption"));
    assert!(report["history"].as_str().unwrap().contains("kept    the guardians' totals"));
}

/// A paused guardian reads nothing, so its proxy keeps the connections of each flood that has ended.
#[test]
fn strangers_leave_the_benchmark_its_open_files() {
    let folder = TempDir::new().unwrap();
    let flood =
        |at_s| format!("{{ at_s = {at_s}, for_s = 1, guardians = [0], kind = 'flood_reads' }},");
    let workload = format!(
        "name = 'crowded'
        guardians = 4
        phase = [{{ seconds = 8, rate = 10 }}]
        mix = {{ reissue = 1 }}
        shape = [{{ inputs = 2, outputs = 3 }}]
        network = {{ gateway_round_trip_ms = 20 }}
        fault = [{} {{ guardians = [0], kind = 'pause' }}]",
        [0, 1, 2, 3, 4, 5, 6].map(flood).concat()
    );
    fs::write(folder.path().join("crowded.toml"), workload).unwrap();
    let bench = harbormint(&folder, "bench crowded.toml --work-dir work --report report.json");
    let mut limited = Command::new("sh");
    limited.args(["-c", "ulimit -n 4096 && exec \"$@\"", "-"]).arg(bench.get_program());
    let (_, text) = run(limited.args(bench.get_args()).current_dir(&folder));
    assert!(!text.contains("Too many open files"), "{text}");
    // It fails only because a guardian that shakes no hands cannot be sent anything.
    let failures = report(&folder)["failures"].as_array().unwrap().clone();
    assert!(failures.iter().all(|it| it.as_str().unwrap().ends_with("sent nothing")), "{text}");
}

/// Every kind of link and of caller, and a restart, on real packets.
#[test]
fn real_packets_are_lost_and_counted() {
    let folder = TempDir::new().unwrap();
    let more = r#"
        fault = [
            { at_s = 0, for_s = 1, guardians = [3], kind = "lossy", loss_percent = 100 },
            { at_s = 1, for_s = 1, guardians = [3], kind = "kill" },
            { guardians = [2], kind = "lossy", loss_percent = 3 },
            { guardians = [1], kind = "withhold_verdicts" },
            { guardians = [0], kind = "flood_reads", share = 0.0005 },
        ]
        expect = { liars = [] }
        [network]
        round_trip_ms = 20
        gateway_round_trip_ms = 100
        tls = true
        loss_percent = 0.1
        link_mbit_s = 100
    "#;
    fs::write(folder.path().join("lossy.toml"), plain("reissue = 4, race = 1, redeem = 1", more))
        .unwrap();
    succeeds(&mut harbormint(&folder, "bench lossy.toml --work-dir work --report report.json"));

    let report = report(&folder);
    let figure = |path: &str| report.pointer(path).and_then(Value::as_f64).expect(path);
    assert!(figure("/p50_ms") > 120.0 && figure("/packets/lost") > 0.0);
    for path in ["guardian-2/sent", "gateway-0/sent", "gateway-1/received"] {
        let [own, on_link] =
            ["", "link_"].map(|it| figure(&format!("/{it}bytes_per_served/{path}")));
        assert!(0.0 < own && own <= on_link, "{path}: {own} and {on_link}");
    }
    assert!(report["curve_backend"].is_string() && report["faults"][0]["away"] == true);
}

#[test]
fn loss_across_machines_is_refused_unless_the_network_is_real() {
    let folder = TempDir::new().unwrap();
    let workload = plain("reissue = 1", "network = { loss_percent = 1 }");
    fs::write(folder.path().join("lossy.toml"), workload).unwrap();
    let prepare = "bench lossy.toml --seed 1 --work-dir work --parts reserve --reserve-host localhost \
                   --gateway-hosts localhost --guardian-hosts localhost,localhost,localhost,localhost";
    fails(&mut harbormint(&folder, prepare), "only on one machine");
    succeeds(harbormint(&folder, prepare).arg("--real-network"));
}

#[test]
fn a_missed_expectation_fails_the_command() {
    let folder = TempDir::new().unwrap();
    let hopeless = SMALL.replace("completed = 1.0", "p99_ms = 10");
    fs::write(folder.path().join("hopeless.toml"), hopeless).unwrap();
    fails(&mut harbormint(&folder, "bench hopeless.toml --rate 5 --work-dir work"), "p99_ms is");
}

#[test]
fn workers_take_the_curve_work_and_may_die_and_hang() {
    let folder = TempDir::new().unwrap();
    let more = "workers = [2, 0, 1, 0]\nexpect = { completed = 1.0, liars = [] }\nfault = [
        { at_s = 1, for_s = 1, guardians = [0, 2], kind = 'kill_worker' },
        { at_s = 0.5, for_s = 2, guardians = [0], kind = 'pause_worker' }]";
    fs::write(folder.path().join("workers.toml"), plain("reissue = 1", more)).unwrap();
    succeeds(&mut harbormint(&folder, "bench workers.toml --work-dir work --report report.json"));
    let report = report(&folder);
    let parts = report["processes"].as_array().unwrap().iter().map(|it| &it["part"]);
    let workers: Vec<_> = parts.filter(|it| it.as_str().unwrap().starts_with("worker")).collect();
    assert_eq!(workers, ["worker-0-0", "worker-0-1", "worker-2-0"]);
}

/// What the small workload prints and reports with these faults in place of its own.
fn run_with_faults(faults: &str) -> (String, Value) {
    let folder = TempDir::new().unwrap();
    let (start, _) = SMALL.split_once("fault = [").unwrap();
    let start = start.replace("seconds = 8, rate = 5", "seconds = 5, rate = 25");
    let workload = format!("{start}fault = [{faults}]\nexpect = {{ liars = [] }}");
    fs::write(folder.path().join("faults.toml"), workload).unwrap();
    let arguments = "bench faults.toml --work-dir work --report report.json";
    let (success, text) = run(&mut harbormint(&folder, arguments));
    assert!(success, "{text}");
    (text, report(&folder))
}

/// Four guardians and three seconds of `mix`, with `more` keys.
fn plain(mix: &str, more: &str) -> String {
    format!(
        "name = 'plain'\nguardians = 4\nphase = [{{ seconds = 3, rate = 10 }}]\n\
         shape = [{{ inputs = 2, outputs = 3 }}]\nmix = {{ {mix} }}\n{more}"
    )
}

/// Killed when dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn harbormint(folder: &TempDir, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_harbormint-lab"));
    command.args(arguments.split_whitespace()).current_dir(folder);
    if arguments.starts_with("bench") {
        command.arg("--excuse-lag");
    }
    if arguments.starts_with("bench ") && !arguments.contains("--seed") {
        command.arg(format!("--seed={}", seeds::random::<u32>()));
    }
    command
}

fn succeeds(command: &mut Command) {
    let (success, text) = run(command);
    assert!(success, "{text}");
}

fn fails(command: &mut Command, reason: &str) {
    let (success, text) = run(command);
    assert!(!success && text.contains(reason), "{text}");
}

fn run(command: &mut Command) -> (bool, String) {
    let output = command.output().unwrap();
    let text = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    (output.status.success(), text)
}

fn report(folder: &TempDir) -> Value {
    serde_json::from_slice(&fs::read(folder.path().join("report.json")).unwrap()).unwrap()
}
