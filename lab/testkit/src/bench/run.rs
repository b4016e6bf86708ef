//! One machine's share of a run, from preparing it to cleaning up after it.

use std::{
    fs,
    ops::Range,
    panic::resume_unwind,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    thread,
    time::SystemTime,
};

use anyhow::{Result, ensure};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{Amount, Federation};
use harbormint_transport::descriptors_max;

use super::{
    Machine, Part, Results, Setup,
    clock::Clock,
    first_release,
    folder::Folder,
    limits::LEAD_IN,
    load::{Generator, Surroundings},
    prepare::{self, Outputs, Plan, Workshop, redemptions, tape},
    progress::say,
    results::{ClientResults, ServerResults},
    servers::{Servers, meter},
    vitals::Vitals,
    watch::Watch,
};
use crate::local::{Local, Node, enlist_worker, write_keys};

/// A run whose data is on disk, ready to be played.
pub struct Run {
    setup: Setup,
    machine: Machine,
    folder: Folder,
    federation: Arc<Federation>,
    outputs: Arc<Outputs>,
    outstanding: Amount,
    _interrupts: tokio::runtime::Runtime,
}

impl Run {
    /// Makes what this machine's parts need, unless an earlier call has left it there.
    pub fn prepare(setup: Setup, machine: Machine) -> Result<Self> {
        setup.check(&machine)?;
        // The proxies between 31 guardians alone take more than the usual 1,024.
        descriptors_max();
        let mut dealt = setup.deal(&machine)?;
        let retire = |number| dealt.add_keyset(&mut setup.seed.rng("keyset", number));
        let retired: Vec<_> =
            (1..setup.workload.preloaded_keysets).map(retire).collect::<Result<_, _>>()?;
        let folder = Folder::of(&setup, &machine, &dealt)?;
        let _interrupts = folder.remove_on_interrupt()?;
        let outputs = Arc::new(Outputs::new(setup.seed));
        let outstanding = prepare::outstanding(&setup);

        let fill = || {
            folder.remove()?;
            write_keys(&folder.layout(), &dealt)?;
            for (guardian, number) in setup.workload.all_workers() {
                let key = SigningKey::random(&mut setup.seed.rng("worker", (guardian, number)));
                enlist_worker(&folder.layout(), guardian, number, &key)?;
            }
            let guardians: Vec<_> = machine.parts.iter().filter_map(Part::guardian).collect();
            prepare::initialize_guardians(&setup, &dealt, outstanding, &guardians, &folder)?;
            for guardian in guardians.into_iter().filter(|_| machine.is_first_release) {
                first_release::rewrite_folder(&folder.layout().data(Node::Guardian(guardian)))?;
            }
            for generator in machine.parts.iter().filter_map(Part::generator) {
                let plan = Plan::new(&setup, generator);
                let workshop =
                    Workshop { plan, dealt: &dealt, retired: &retired, outputs: &outputs };
                tape::write(&folder.tape(generator), &workshop)?;
            }
            redemptions::write(&setup, &machine.parts, &dealt, &folder)?;
            anyhow::Ok(fs::File::create(folder.prepared())?.sync_all()?)
        };
        if !folder.prepared().exists() {
            fill().inspect_err(|_| drop(folder.remove()))?;
        }
        let federation = Arc::new(dealt.federation);
        Ok(Self { setup, machine, folder, federation, outputs, outstanding, _interrupts })
    }

    /// Plays this machine's parts, hands the results to `conclude`, and removes the data.
    ///
    /// The first phase begins at `start`. Only a machine that plays every part can do without
    /// one, and begins when the federation is ready. `conclude` says whether all went well. If
    /// not, the logs are kept.
    pub fn play(
        self,
        start: Option<SystemTime>,
        conclude: impl FnOnce(Results) -> Result<bool>,
    ) -> Result<bool> {
        let passed = self.play_parts(start, conclude);
        if matches!(passed, Ok(true)) {
            self.folder.remove()?;
        } else {
            self.folder.clear()?;
            say(format_args!("the logs are in {}", self.folder.logs().display()));
        }
        passed
    }

    fn play_parts(
        &self,
        start: Option<SystemTime>,
        conclude: impl FnOnce(Results) -> Result<bool>,
    ) -> Result<bool> {
        let Self { setup, machine, folder, federation, outstanding, .. } = self;
        let absent = &setup.parts(&machine.hosts) - &machine.parts;
        ensure!(start.is_some() || absent.is_empty(), "several machines need a common start time");

        say("starting");
        let watch = Watch::start(federation.clone(), machine.outside_faults)?;
        let ports = machine.ports.clone();
        let local = Local::new(&machine.program, (**federation).clone(), folder.layout(), ports);
        let mut servers = Servers::start(setup, machine, folder, watch.clone(), local)?;
        servers.back(*outstanding)?;
        if absent.is_empty() {
            servers.wait_until_ready()?;
        }
        let around = Surroundings {
            setup,
            machine,
            folder,
            federation: federation.clone(),
            outputs: self.outputs.clone(),
            outstanding: *outstanding,
            watch,
        };
        let numbers = machine.parts.iter().filter_map(Part::generator);
        let generators = numbers.map(|number| Generator::new(&around, number));
        let generators = generators.collect::<Result<Vec<_>>>()?;

        let clock = Clock::starting_at(start.unwrap_or_else(|| SystemTime::now() + LEAD_IN));
        if !generators.is_empty() {
            ensure!(clock.now_s() < 0.0, "the start time passed {:.0} s ago", clock.now_s());
            servers.wait_until(clock, -LEAD_IN.as_secs_f64());
            ensure!(around.watch.is_ready(&setup.workload), "the guardians are not ready to start");
        }
        let (clients, seen) = self.side_by_side(clock, generators, &mut servers)?;
        let is_needed = absent.iter().any(|part| part.generator().is_some())
            && machine.parts.iter().any(|part| part.node().is_some());
        let present = machine.parts.clone();
        let passed =
            conclude(Results { setup: setup.clone(), present, absent, clients, servers: seen })?;

        if is_needed {
            servers.linger(clock);
        }
        Ok(passed)
    }

    fn side_by_side(
        &self,
        clock: Clock,
        generators: Vec<Generator>,
        servers: &mut Servers,
    ) -> Result<(ClientResults, ServerResults)> {
        let drained = &AtomicU8::new(0);
        let seconds = self.setup.workload.seconds().ceil() as usize;
        thread::scope(|scope| {
            let play =
                |generator: Generator| generator.play(clock, || _ = drained.fetch_add(1, Relaxed));
            let playing: Vec<_> =
                generators.into_iter().map(|g| scope.spawn(move || play(g))).collect();
            let vitals = scope.spawn(|| {
                Vitals::watch(&self.machine.parts, clock, seconds, &self.folder.fsync_probe())
            });
            let cpu_s = scope.spawn(|| own_cpu_s(clock, self.setup.workload.measured()));
            servers.follow(clock, || drained.load(Relaxed) == self.setup.generators);
            let mut clients = ClientResults::default();
            for generator in playing {
                clients.merge(generator.join().unwrap_or_else(|panic| resume_unwind(panic))?);
            }
            let cpu_s = cpu_s.join().unwrap_or_else(|panic| resume_unwind(panic));
            if self.machine.parts.iter().any(|part| part.generator().is_some()) {
                clients.generator_cpu_s = cpu_s;
            }
            let machines = vec![vitals.join().unwrap_or_else(|panic| resume_unwind(panic))];
            Ok((clients, ServerResults { machines, ..servers.results(clock) }))
        })
    }
}

/// The CPU time that this process uses during `stretches` of the run. It returns when they are over.
fn own_cpu_s(clock: Clock, stretches: Vec<Range<f64>>) -> f64 {
    let read_at = |at_s| {
        thread::sleep(clock.until(at_s));
        meter::cpu_s(std::process::id()).unwrap_or_default()
    };
    stretches.into_iter().map(|it| -read_at(it.start) + read_at(it.end)).sum()
}
