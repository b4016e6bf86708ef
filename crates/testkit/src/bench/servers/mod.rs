//! The servers that one machine plays, the links that lead from them, and their faults.

mod clocks;
mod faults;
mod floods;
mod links;
mod meter;
mod processes;
mod rot;
mod wiring;

use std::{collections::BTreeSet, thread, time::Instant};

use anyhow::{Context, Result, ensure};
use harbormint_gateway::Gateway;
use harbormint_protocol::{Amount, GuardianId};
use harbormint_reserve::{Accounts, HttpReserve};
use tokio::runtime::Runtime;

use self::{floods::Floods, links::Links, processes::Processes};
use super::{
    Machine, Part, Setup,
    authority::Authority,
    clock::Clock,
    folder::Folder,
    limits::{CLOSING_S, FAULT_TICK, HEALING_S, LEAD_IN, POLL_INTERVAL, STARTUP_S},
    prepare,
    progress::say,
    results::ServerResults,
    watch::Watch,
    workload::Network,
};
use crate::local::{Local, Node, Ports};

/// Dropping this kills the processes.
pub struct Servers<'a> {
    setup: &'a Setup,
    machine: &'a Machine,
    folder: &'a Folder,
    watch: Watch,
    processes: Processes,
    links: Links,
    floods: Floods,
    /// The numbers of the faults that last now.
    active: BTreeSet<usize>,
    /// Which guardians have shown the stepped time, by the number of the fault.
    confirmed_steps: BTreeSet<(usize, GuardianId)>,
    /// When this machine began to follow the run.
    joined_s: f64,
    seen: ServerResults,
    /// For the proxies alone, so that a busy generator does not delay the guardians' packets.
    ///
    /// Each has one thread. Threads that share their work wake each other for every packet.
    runtimes: Vec<Runtime>,
    /// Where guardians listen when a proxy has taken their place.
    spare_ports: Ports,
}

impl<'a> Servers<'a> {
    /// Starts this machine's processes, but for guardians that are behind. Waits for none.
    pub fn start(
        setup: &'a Setup,
        machine: &'a Machine,
        folder: &'a Folder,
        watch: Watch,
        local: Local,
    ) -> Result<Self> {
        let Machine { parts, real_network, .. } = machine;
        let network = if *real_network { Network::default() } else { setup.workload.network };
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        runtime.worker_threads(1).thread_name("links").enable_all();
        let guardians = parts.iter().filter_map(Part::guardian).count();
        let runtimes = (0..guardians.div_ceil(3).max(2)).map(|_| runtime.build());
        let mut servers = Self {
            setup,
            machine,
            folder,
            watch,
            floods: Floods::new(setup, parts, local.federation())?,
            processes: Processes::new(local, parts),
            links: Links::new(network, parts.iter().filter_map(Part::guardian)),
            active: BTreeSet::new(),
            confirmed_steps: BTreeSet::new(),
            joined_s: 0.0,
            seen: ServerResults::default(),
            runtimes: runtimes.collect::<Result<_, _>>()?,
            spare_ports: Ports::any()?,
        };
        for guardian in parts.iter().filter_map(Part::guardian) {
            servers.prepare_clock(guardian)?;
            servers.wire(guardian, network)?;
            if setup.workload.faults.iter().any(|it| it.kind.is_dishonest() && it.may_hit(guardian))
            {
                servers.processes.local.corrupt(guardian);
            }
        }
        let threads = threads_each(guardians)?.to_string();
        for node in servers.processes.nodes() {
            if node != Node::Reserve {
                servers
                    .processes
                    .local
                    .command_line(node)
                    .extend(["--threads".into(), (&threads).into()]);
            }
            if let Node::Gateway(number) = node
                && setup.workload.network.tls
            {
                servers.certify(number)?;
            }
            if !matches!(node, Node::Guardian(id) if setup.workload.missed_by(id).is_some()) {
                servers.processes.start(node)?;
            }
        }
        Ok(servers)
    }

    /// Puts the backing of the prepared notes into the reserve, if that is on this machine.
    pub fn back(&mut self, outstanding: Amount) -> Result<()> {
        if !self.processes.nodes().contains(&Node::Reserve) || outstanding == Amount::ZERO {
            return Ok(());
        }
        let local = &mut self.processes.local;
        local.wait_until_ready(Node::Reserve)?;
        let reserve = HttpReserve::new(local.federation(), None);
        let transfers = prepare::backing(self.setup.seed, local.federation(), outstanding);
        self.runtimes[0].block_on(async {
            for transfer in transfers {
                reserve.transfer(transfer).await?;
            }
            Ok(())
        })
    }

    /// Waits until the whole federation serves. It must all be on this machine.
    pub fn wait_until_ready(&mut self) -> Result<()> {
        let began = Instant::now();
        let urls = (0..self.machine.hosts.gateways.len())
            .map(|number| self.machine.gateway_url(self.setup, number));
        let gateways =
            urls.map(|url| self.setup.gateway_client(&url)).collect::<Result<Vec<_>>>()?;
        let is_ready = |gateway: &Gateway| self.runtimes[0].block_on(gateway.ready()).is_ok();
        while !(self.watch.is_ready(&self.setup.workload) && gateways.iter().all(is_ready)) {
            self.processes.local.check_running()?;
            ensure!(began.elapsed().as_secs_f64() < STARTUP_S, "the servers did not get ready");
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Follows the run until its faults have ended and this machine's guardians are back.
    ///
    /// `is_drained` tells when no answer that counts is outstanding, so that healing may begin early.
    pub fn follow(&mut self, clock: Clock, is_drained: impl Fn() -> bool) {
        self.joined_s = clock.now_s();
        self.wait_until(clock, -LEAD_IN.as_secs_f64() / 2.0);
        self.slow_stale_guardians();
        let mut caused = self.keep_stale_disks().context("cannot copy a guardian's data");
        loop {
            self.wait_until(clock, clock.now_s() + FAULT_TICK.as_secs_f64());
            let now_s = clock.now_s();
            let is_healing = now_s >= self.setup.drained_s() || is_drained();
            caused = caused.and_then(|()| self.follow_faults(now_s, is_healing));
            self.confirm_steps();
            self.processes.set_measuring(self.setup.workload.is_measured(now_s));
            if self.note_rejoins(clock) && is_healing || now_s >= self.setup.healed_s() {
                break;
            }
        }
        self.fail_on(caused);
        self.fail_on(self.check_steps());
        for guardian in self.processes.local.federation().guardian_ids() {
            let lied = self.processes.local.first_lie(guardian);
            let noted = lied.map(|time| {
                self.seen.first_lies_s.extend(time.map(|time| (guardian, clock.at(time))));
            });
            self.fail_on(noted);
        }
    }

    /// Serves the generators on other machines until they must be done, which is later if the
    /// ledger is still working off a backlog.
    pub fn linger(&mut self, clock: Clock) {
        say("serving the other machines until the mint has been quiet for a while");
        loop {
            let quiet_s = clock.at(self.watch.last_change()) + HEALING_S;
            let end_s = self.setup.healed_s().max(quiet_s) + CLOSING_S;
            if clock.now_s() >= end_s {
                return;
            }
            self.wait_until(clock, end_s);
        }
    }

    /// Sleeps, and meanwhile takes note of any process that ends by itself.
    pub fn wait_until(&mut self, clock: Clock, at_s: f64) {
        while clock.now_s() < at_s {
            thread::sleep(clock.until(at_s).min(POLL_INTERVAL));
            self.note_crashes();
        }
    }

    pub fn results(&mut self) -> ServerResults {
        self.note_crashes();
        for guardian in self.processes.local.federation().guardian_ids() {
            let deeds = self.processes.local.deeds(guardian);
            let noted = deeds.map(|deeds| _ = self.seen.deeds.insert(guardian, deeds));
            self.fail_on(noted);
        }
        self.seen.deeds.retain(|_, deeds| !deeds.is_empty());
        ServerResults { usage: self.processes.usage(), ..self.seen.clone() }
    }

    /// Returns whether every guardian that was restarted is back.
    fn note_rejoins(&mut self, clock: Clock) -> bool {
        for rejoin in self.seen.rejoins.iter_mut().filter(|rejoin| rejoin.rejoined_s.is_none()) {
            let live_s = self.watch.live(rejoin.guardian).map(|(_, asked)| clock.at(asked));
            rejoin.rejoined_s = live_s.filter(|live_s| *live_s > rejoin.restarted_s);
        }
        self.seen.rejoins.iter().all(|rejoin| rejoin.rejoined_s.is_some())
    }

    fn note_crashes(&mut self) {
        let running = self.processes.local.check_running();
        if running.is_err() {
            self.processes.local.take_ended();
        }
        self.fail_on(running);
    }

    fn fail_on(&mut self, outcome: Result<()>) {
        if let Err(error) = outcome {
            say(format_args!("{error:#}"));
            self.seen.failures.push(format!("{error:#}"));
        }
    }

    /// Has a gateway serve TLS, with a certificate that the generators trust.
    fn certify(&mut self, gateway: usize) -> Result<()> {
        let file = self.folder.certificate(gateway);
        Authority::new(self.setup.seed)?.issue(&self.machine.hosts.gateways[gateway], &file)?;
        let flags = ["--tls-certificate".into(), (&file).into(), "--tls-key".into(), file.into()];
        self.processes.local.command_line(Node::Gateway(gateway)).extend(flags);
        Ok(())
    }
}

/// How many cores a server may use on a machine with this many guardians: twice its part, for bursts.
/// If each took them all, a burst at one would keep the others from voting.
fn threads_each(guardians: usize) -> Result<usize> {
    let cores = thread::available_parallelism()?.get();
    Ok((2 * cores / guardians.max(1)).clamp(cores.min(2), cores))
}
