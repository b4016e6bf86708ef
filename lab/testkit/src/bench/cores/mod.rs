//! Measures what guardians spend outside the curves, at rates that one machine could never verify.
//!
//! The guardians are the installed program, with real sockets and disks. This process plays their
//! gateways and their workers. Its requests are random bytes of a valid shape, and its workers call
//! every request sound and make up its shares. A guardian takes its own workers' word, so it does
//! all else that it would do for a true request.

mod gateway;
mod report;
mod requests;
mod worker;

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::SystemTime,
};

use anyhow::{Context as _, Result, ensure};
use commonware_runtime::{Spawner, Supervisor};
use futures::{executor::block_on, future::try_join_all};
use harbormint_protocol::{Amount, Dealt};
use harbormint_runtime::{self as runtime, Context};
use harbormint_worker::Remote;

use self::gateway::Gateway;
pub use self::report::CoreReport;
use super::{
    Hosts, Machine, Part, Setup, clock::Clock, folder::Folder, limits::LEAD_IN, prepare,
    progress::say, servers::Servers, watch::Watch,
};
use crate::local::{Local, Ports, enlist_worker, write_keys};

/// The books open with this much outstanding, so that no request overdraws them.
const OUTSTANDING: Amount = Amount(1 << 30);

/// Runs `setup` on this machine, with one gateway for each of its generators.
pub fn measure_cores(
    setup: &Setup,
    program: PathBuf,
    lab: PathBuf,
    work_dir: PathBuf,
) -> Result<CoreReport> {
    let hosts = Hosts::loopback(setup.workload.guardians, 1);
    let mut parts = setup.parts(&hosts);
    parts.retain(|part| matches!(part, Part::Reserve | Part::Guardian(_)));
    let machine = Machine {
        program,
        is_first_release: false,
        lab,
        hosts,
        ports: Ports::any()?,
        parts,
        work_dir,
        record: None,
        real_network: false,
        packets: None,
        outside_faults: false,
        lists_gateways: false,
        connections: None,
        gateway_cores: None,
    };
    let dealt = setup.deal(&machine)?;
    ensure!(!setup.workload.needs_packets(), "this benchmark loses and queues no packets");
    ensure!(
        dealt.federation.guardian_ids().all(|id| setup.workload.workers_of(id) > 0),
        "the workload must give each guardian `workers`"
    );
    let folder = Folder::of(setup, &machine, &dealt)?;
    let _interrupts = folder.remove_on_interrupt()?;
    let threads = thread::available_parallelism()?.get().div_ceil(4);
    let report = runtime::without_disk(threads, async |context| {
        let play = || play(&context, setup, &machine, &dealt, &folder);
        thread::scope(|scope| scope.spawn(play).join()).ok().context("the benchmark panicked")?
    })?;
    if report.as_ref().is_ok_and(|it| it.failures().is_empty()) {
        folder.remove()?;
    } else {
        folder.clear()?;
        say(format_args!("the logs are in {}", folder.logs().display()));
    }
    report
}

fn play(
    context: &Context,
    setup: &Setup,
    machine: &Machine,
    dealt: &Dealt,
    folder: &Folder,
) -> Result<CoreReport> {
    let federation = Arc::new(dealt.federation.clone());
    write_keys(&folder.layout(), dealt)?;
    for worker @ (guardian, number) in setup.workload.all_workers() {
        enlist_worker(&folder.layout(), guardian, number, &setup.seed.key("worker", worker))?;
    }
    let guardians: Vec<_> = federation.guardian_ids().collect();
    prepare::initialize_guardians(setup, dealt, OUTSTANDING, &guardians, folder)?;

    let gateways: Vec<_> =
        (0..setup.generators).map(|number| Gateway::new(setup, &federation, number)).collect();
    let listed = Vec::from_iter(gateways.iter().map(|it| it.key.public().to_string())).join(",");
    let ports = machine.ports.clone();
    let mut local = Local::new(&machine.program, dealt.federation.clone(), folder.layout(), ports);
    for guardian in local.guardians() {
        local.command_line(guardian).push(format!("--gateway-keys={listed}").into());
    }
    let watch = Watch::start(federation.clone(), false)?;
    let mut servers = Servers::start(setup, machine, folder, watch, local)?;
    for worker @ (guardian, _) in setup.workload.all_workers() {
        let remote = Remote {
            other_address: None,
            federation: federation.id(),
            guardian: federation.charter().guardians[guardian.index()].identity,
            address: servers.address_for_workers(
                guardian,
                "127.0.0.1",
                setup.workload.slows_clients(false),
            ),
            key: Arc::new(setup.seed.key("worker", worker)),
            cores: worker::CORES,
        };
        context.child("worker").spawn(|context| worker::run(context, remote));
    }
    servers.back(OUTSTANDING)?;
    servers.wait_until_ready()?;

    say("sending");
    let clock = Clock::starting_at(SystemTime::now() + LEAD_IN);
    let start = |it: Gateway| context.child("gateway").spawn(move |context| it.run(context, clock));
    let (running, is_drained) =
        (try_join_all(gateways.into_iter().map(start)), AtomicBool::new(false));
    let tallies = thread::scope(|scope| {
        scope.spawn(|| servers.follow(clock, || is_drained.load(Relaxed)));
        let tallies = block_on(running);
        is_drained.store(true, Relaxed);
        tallies
    })?;
    Ok(CoreReport::new(&setup.workload, tallies, servers.results(clock)))
}
