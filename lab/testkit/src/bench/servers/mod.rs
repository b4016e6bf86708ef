//! The servers that one machine plays, the links that lead from them, and their faults.

mod clocks;
mod faults;
mod floods;
mod listing;
pub(super) mod meter;
mod operators;
mod outages;
mod processes;
mod rot;
mod slow_machines;
mod throttle;
mod trace;
mod workers;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    thread,
    time::Instant,
};

use anyhow::{Context, Result, anyhow, ensure};
use harbormint_protocol::{Amount, GuardianId};
use harbormint_reserve::{Accounts, HttpReserve, Rejection};
use tokio::{net::TcpListener, runtime::Runtime};

use self::{floods::Floods, processes::Processes};
use super::{
    Machine, Packets, Part, Setup,
    clock::Clock,
    first_release,
    folder::Folder,
    limits::{CLOSING_S, FAULT_TICK, HEALING_S, LEAD_IN, POLL_INTERVAL, STARTUP_S},
    links::{End, Links, Site},
    prepare,
    progress::say,
    results::ServerResults,
    watch::Watch,
    workload::{FaultKind, Network},
};
use crate::local::{Cheats, Local, Node, Ports};

/// Dropping this kills the processes.
pub struct Servers<'a> {
    setup: &'a Setup,
    folder: &'a Folder,
    watch: Watch,
    processes: Processes,
    links: Links,
    floods: Floods,
    /// The numbers of the faults that last now.
    active: BTreeSet<usize>,
    /// By the number of the fault, which lasts until its thread has seated the newcomers.
    replacing: BTreeMap<usize, thread::JoinHandle<Result<()>>>,
    undone: Arc<operators::Undone>,
    /// The guardians that have been added. Each ends when its standard input is closed.
    added: Vec<std::process::Child>,
    /// Which guardians have shown the stepped time, by the number of the fault.
    confirmed_steps: BTreeSet<(usize, GuardianId)>,
    /// How often a slow machine's guardians had been held up before, by the number of the fault.
    holdups_before: BTreeMap<usize, u64>,
    /// How many the whole run has.
    gateways: usize,
    /// When this machine began to follow the run.
    joined_s: f64,
    seen: ServerResults,
    /// For the proxies alone, so that a busy generator does not delay the guardians' packets.
    ///
    /// Each has one thread. Threads that share their work wake each other for every packet.
    runtimes: Vec<Runtime>,
    /// Where guardians listen for clients when a proxy has taken their place.
    spare_ports: Ports,
}

impl<'a> Servers<'a> {
    /// Starts this machine's processes, but for guardians that are behind. Waits for none.
    pub fn start(
        setup: &'a Setup,
        machine: &Machine,
        folder: &'a Folder,
        watch: Watch,
        local: Local,
    ) -> Result<Self> {
        let Machine { lab, hosts, ports, parts, packets, real_network, .. } = machine;
        crate::local::confirm_folders(&local)?;
        let network =
            if *real_network { Network::default() } else { setup.workload.network.clone() };
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        runtime.worker_threads(1).thread_name("links").enable_all();
        let guardians = parts.iter().filter_map(Part::guardian).count();
        let runtimes = (0..guardians.div_ceil(3).max(2)).map(|_| runtime.build());
        let mut servers = Self {
            setup,
            folder,
            watch,
            floods: Floods::new(setup, machine, local.federation())?,
            processes: Processes::new(local, setup, machine)?,
            links: Links::new(network.clone(), packets.clone(), setup.seed),
            active: BTreeSet::new(),
            replacing: BTreeMap::new(),
            undone: Arc::default(),
            added: Vec::new(),
            confirmed_steps: BTreeSet::new(),
            holdups_before: BTreeMap::new(),
            gateways: hosts.gateways.len(),
            joined_s: 0.0,
            seen: ServerResults {
                is_loss_external: *real_network && machine.outside_faults,
                ..ServerResults::default()
            },
            runtimes: runtimes.collect::<Result<_, _>>()?,
            spare_ports: match hosts.workers.is_empty() {
                true => Ports::any()?,
                false => ports.next_public()?,
            },
        };
        let faults = &setup.workload.faults;
        let cuts = faults.iter().any(|fault| fault.kind == FaultKind::Partition);
        let slows = setup.workload.slows_clients(*real_network);
        let delays = network.delays_guardians();
        for guardian in parts.iter().filter_map(Part::guardian) {
            servers.prepare_clock(guardian)?;
            servers.prepare_disk(guardian)?;
            if packets.is_none() && network.has_far_reserve() {
                servers.proxy_reserve(guardian, &hosts.reserve)?;
            }
            if packets.is_none() && (delays || cuts || slows) {
                servers.proxy_peers(guardian)?;
            }
            if packets.is_none() && slows {
                servers.proxy_clients(guardian)?;
            }
            if setup.workload.faults.iter().any(|it| it.kind.is_dishonest() && it.may_hit(guardian))
            {
                servers.processes.local.corrupt_with(lab, guardian);
            }
        }
        let workers = parts.iter().filter(|part| matches!(part, Part::Worker(..))).count();
        for node in servers.processes.nodes() {
            let mut threads = threads_each(guardians)?.to_string();
            if let Node::Worker(guardian, _) = node {
                let host = if hosts.workers.is_empty() {
                    "127.0.0.1"
                } else {
                    &hosts.guardians[guardian.index()]
                };
                servers.aim_worker(node, guardian, host, packets.is_none() && slows);
                threads = threads_each(guardians + workers)?.to_string();
            }
            let cores = machine.gateway_cores.filter(|_| matches!(node, Node::Gateway(_)));
            if let Some(cores) = cores {
                threads = cores.ceil().to_string();
            }
            if matches!(node, Node::Gateway(_))
                && setup.workload.wallets
                && machine.has_many_addresses()
            {
                // Each member has an address, so the gateway can keep its usual limit for each.
                let line = servers.processes.local.command_line(node);
                let at = line.iter().position(|it| it == "--rate-limit");
                line.drain(at.map_or(0..0, |at| at..at + 2));
            }
            if machine.is_first_release {
                first_release::drop_new_flags(&mut servers.processes.local, node);
            } else if machine.lists_gateways {
                listing::list(
                    &mut servers.processes.local,
                    node,
                    setup.seed,
                    hosts.gateways.len(),
                )?;
            }
            if node != Node::Reserve {
                servers
                    .processes
                    .local
                    .command_line(node)
                    .extend(["--threads".into(), (&threads).into()]);
            }
            if let (Node::Guardian(_), Some(mb)) = (node, setup.workload.guardian_memory_mb) {
                let flag = format!("--memory-mb={mb}");
                servers.processes.local.command_line(node).push(flag.into());
            }
            servers.prepare_trace(node);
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
        let Processes { local, packets, .. } = &mut self.processes;
        Site::Server(Node::Reserve)
            .run(packets.as_ref(), || local.wait_until_ready(Node::Reserve))?;
        let reserve = HttpReserve::new(local.federation(), None);
        let transfers = prepare::backing(self.setup.seed, local.federation(), outstanding);
        self.runtimes[0].block_on(async {
            let began = Instant::now();
            for transfer in transfers {
                // The reserve waits for its guardians, which may still be starting.
                while let Err(error) = reserve.transfer(transfer).await {
                    let waits = [Rejection::MintUnheard, Rejection::Unpinned].map(Into::into);
                    let is_late = began.elapsed().as_secs_f64() > STARTUP_S;
                    ensure!(waits.contains(&error) && !is_late, error);
                }
            }
            Ok(())
        })
    }

    /// Waits until the whole federation serves. It must all be on this machine.
    pub fn wait_until_ready(&mut self) -> Result<()> {
        let began = Instant::now();
        while !self.is_ready() {
            self.processes.local.check_running()?;
            ensure!(began.elapsed().as_secs_f64() < STARTUP_S, "the servers did not get ready");
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    fn is_ready(&self) -> bool {
        let mut gateways =
            self.processes.nodes().into_iter().filter(|n| matches!(n, Node::Gateway(_)));
        self.watch.is_ready(&self.setup.workload)
            && self.have_workers_joined()
            && gateways.all(|node| self.processes.get(node, "/ready").is_some())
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

    pub fn results(&mut self, clock: Clock) -> ServerResults {
        self.note_crashes();
        let undone = std::mem::take(&mut *self.undone.lock());
        for (what, why) in undone {
            self.fail_on(Err(anyhow!("{what} failed: {why}")));
        }
        for guardian in self.processes.local.federation().guardian_ids() {
            let deeds = self.processes.local.deeds(guardian);
            let noted = deeds.map(|deeds| _ = self.seen.deeds.insert(guardian, deeds));
            self.fail_on(noted);
        }
        self.seen.deeds.retain(|_, deeds| !deeds.is_empty());
        let counts = self.processes.packets.as_ref().map(Packets::counts).transpose();
        let noted = counts.map(|counts| self.seen.packets = counts);
        self.fail_on(noted);
        let passages = self.passages(clock);
        ServerResults { usage: self.processes.usage(), passages, ..self.seen.clone() }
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

    /// Has `guardian` dial each of its peers through a proxy on its own machine.
    fn proxy_peers(&mut self, guardian: GuardianId) -> Result<()> {
        let roster = self.processes.local.federation().charter().guardians.clone();
        let mut proxies = Vec::new();
        for (peer, entry) in (0..).map(GuardianId).zip(roster) {
            let listener = self.runtime(peer).block_on(TcpListener::bind("127.0.0.1:0"))?;
            proxies.push(listener.local_addr()?.to_string());
            self.proxy(listener, End::Guardian(guardian), peer, entry.peer_address);
        }
        let flag = ["--peers".into(), proxies.join(",").into()];
        self.processes.local.command_line(Node::Guardian(guardian)).extend(flag);
        Ok(())
    }

    /// Has `guardian` call the reserve, which is on `host`, through a proxy on its own machine.
    fn proxy_reserve(&mut self, guardian: GuardianId, host: &str) -> Result<()> {
        let listener = self.runtime(guardian).block_on(TcpListener::bind("127.0.0.1:0"))?;
        let flag = format!("--reserve-url=http://{}", listener.local_addr()?);
        self.processes.local.command_line(Node::Guardian(guardian)).push(flag.into());
        let address = format!("{host}:{}", self.processes.local.ports().reserve().port());
        let proxy =
            self.links.clone().proxy(listener, End::Guardian(guardian), End::Reserve, address);
        self.runtime(guardian).spawn(proxy);
        Ok(())
    }

    /// Puts a proxy where clients expect `guardian`.
    fn proxy_clients(&mut self, guardian: GuardianId) -> Result<()> {
        let public = self.processes.local.ports().guardian(guardian)[1];
        let hidden = self.spare_ports.guardian(guardian)[1].to_string();
        for argument in self.processes.local.command_line(Node::Guardian(guardian)) {
            if *argument == *public.to_string() {
                *argument = hidden.clone().into();
            }
        }
        let listener = self.runtime(guardian).block_on(TcpListener::bind(public))?;
        self.proxy(listener, End::Client, guardian, hidden);
        Ok(())
    }

    fn proxy(&self, listener: TcpListener, dialer: End, target: GuardianId, address: String) {
        let proxy = self.links.clone().proxy(listener, dialer, End::Guardian(target), address);
        self.runtime(target).spawn(proxy);
    }

    fn runtime(&self, target: GuardianId) -> &Runtime {
        &self.runtimes[target.index() % self.runtimes.len()]
    }
}

/// How many cores a server may use on a machine with this many guardians: twice its part, for bursts.
/// If each took them all, a burst at one would keep the others from voting.
fn threads_each(guardians: usize) -> Result<usize> {
    let cores = thread::available_parallelism()?.get();
    Ok((2 * cores / guardians.max(1)).clamp(cores.min(2), cores))
}
