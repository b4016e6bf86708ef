//! `harbormint-lab bench` and `harbormint-lab bench-merge`.

use std::{
    cell::OnceCell,
    env,
    fmt::Display,
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use harbormint_testkit::{
    bench::{
        Hosts, Machine, Packets, Part, Report, Results, Run, Seed, Setup, Window, Workload,
        claim_rights, highest_rate, is_first_release,
    },
    local::{Ports, companion},
};

/// Gateways in a run on one machine, unless the workload says. With two, a member has somewhere else to go.
const LOCAL_GATEWAYS: usize = 2;

/// Run a workload against real processes, check every answer, and report what it took.
#[derive(clap::Args)]
pub struct Command {
    /// The workload file.
    workload: PathBuf,

    #[arg(skip)]
    read: OnceCell<Workload>,

    /// Replace the rate of every phase.
    #[arg(long, value_name = "REQUESTS_PER_S")]
    rate: Option<f64>,

    /// Multiply the rate of every phase.
    #[arg(long, value_name = "FACTOR", conflicts_with = "rate")]
    scale: Option<f64>,

    /// Have the members be real wallets, over TLS, whatever the file says.
    // It is the workload's `wallets`, which says what it gains.
    #[arg(long, conflicts_with = "connections")]
    wallets: bool,

    /// Hold each gateway to so many cores, so that one machine can overload it.
    #[arg(long, value_name = "CORES")]
    gateway_cores: Option<f64>,

    /// Repeat the keys, notes and arrivals of an earlier run [default: new ones].
    #[arg(long)]
    seed: Option<u64>,

    /// The `harbormint` to measure, such as another build [default: the one beside this
    /// program, if it was built from the same source].
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,

    /// Search for the highest rate that meets the file's expectations, and report that run.
    // Gain: the highest rate, with no search by hand (not measured). Off, since it takes many runs.
    // Turn it on to size a machine. See journal/measuring.md.
    #[arg(long, conflicts_with_all = ["record", "parts"])]
    find_max: bool,

    #[command(flatten)]
    reporting: Reporting,

    /// Keep all that clients sent and got back, for `verify-history`.
    // Gain: the run can be judged afterwards, against every promise. That gain has no figure. Off
    // for its size: a made-up record of 5,000,000 requests took 17.8 GB. Turn it on for runs with
    // faults or cheats. See journal/history-checker.md.
    #[arg(long, value_name = "FOLDER")]
    record: Option<PathBuf>,

    /// When the run is over, print `held` and keep the servers up until standard input ends.
    // Gain: another program can question the same servers (not measured). Off, since the run then
    // never ends by itself. Turn it on for the outside checker. See journal/outside-checker.md.
    #[arg(long, conflicts_with_all = ["find_max", "parts"])]
    hold: bool,

    /// Where the data goes until the run is over [default: the temporary folder].
    #[arg(long, value_name = "FOLDER")]
    work_dir: Option<PathBuf>,

    /// How many connections each generator keeps to the gateways [default: enough for its rate].
    #[arg(long, value_name = "COUNT")]
    connections: Option<usize>,

    /// How many load generators share the rate.
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    generators: u8,

    /// Have every guardian list every gateway, as operators can. The first release has no such list.
    // Gain: a step from no load to the full rate is served from its first second. Off, since the
    // workloads are harder without it. Turn it on to measure a mint that lists its gateways. See
    // journal/one-rule-for-the-limit.md.
    #[arg(long)]
    list_gateways: bool,

    /// On real packets, let sockets ask for BBR, as root may on most systems.
    // Gain: shows what BBR is worth where UDP is blocked. Off, since an ordinary user cannot have
    // it. Turn it on with `--block-udp`. See journal/quic.md.
    #[arg(long, conflicts_with = "parts")]
    allow_bbr: bool,

    /// On real packets, drop all UDP, so that every link stays on TCP.
    // Gain: measures the fallback. Off, since operators open UDP. Turn it on to see what QUIC is
    // worth. See journal/quic.md.
    #[arg(long, conflicts_with = "parts")]
    block_udp: bool,

    #[command(flatten)]
    machines: Machines,
}

/// Make one report of the results of a run across machines.
#[derive(clap::Args)]
pub struct Merge {
    /// What each machine wrote with `bench --results`.
    #[arg(required = true)]
    results: Vec<PathBuf>,

    #[command(flatten)]
    reporting: Reporting,
}

#[derive(clap::Args)]
struct Reporting {
    /// Write the figures as JSON.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,

    /// Write a page with rate and latency over time.
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,

    /// Show where the time went in these seconds of the run [default: the measured phases].
    #[arg(long, value_name = "FROM..TO")]
    window: Option<Window>,

    /// Do not fail because requests were sent late. For runs that show behaviour and not speed.
    // Gain: a busy machine fails no test of behaviour. Off, since a generator that lags flatters
    // the latencies. Turn it on in tests, and never for a figure. The gain was not measured by
    // itself. See journal/bugs/bug-03-chance-in-ci.md.
    #[arg(long)]
    excuse_lag: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Across machines (all but --parts and --results the same on each)")]
struct Machines {
    /// What this machine plays: `reserve`, `guardian-N`, `worker-N-K`, `gateway-N`, `generator-N`,
    /// `strangers-N`.
    #[arg(long, value_delimiter = ',', conflicts_with_all = ["report", "html", "window"])]
    #[arg(requires_all = ["seed", "guardian_hosts", "gateway_hosts", "reserve_host"])]
    parts: Vec<Part>,

    /// The host of each guardian, in order.
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', requires = "parts")]
    guardian_hosts: Vec<String>,

    /// The host of each worker, guardian by guardian. Guardians then take the next 128 ports too.
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', requires = "parts")]
    worker_hosts: Vec<String>,

    /// The host of each gateway, in order.
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', requires = "parts")]
    gateway_hosts: Vec<String>,

    /// The host of the reserve.
    #[arg(long, value_name = "HOST", requires = "parts")]
    reserve_host: Option<String>,

    /// Servers listen on every interface, on ports from this one to 128 above it.
    #[arg(long, value_name = "PORT", default_value_t = 7000, requires = "parts")]
    first_port: u16,

    /// When the first phase begins. Without this, only prepare: the data waits for the real start.
    #[arg(long, value_name = "UNIX_TIME", requires_all = ["parts", "results"])]
    start_at: Option<u32>,

    /// Where to write this machine's results, for `bench-merge`.
    #[arg(long, value_name = "FILE", requires = "parts")]
    results: Option<PathBuf>,

    /// Add no delay, loss or limit from the workload, because the network has its own.
    // Gain: the delay is not paid twice (not measured). Off, since machines in one room have too
    // little of their own. Turn it on if the guardians are really far apart. It has no journal
    // entry, but docs/benchmarking.md has its use.
    #[arg(long, requires = "parts")]
    real_network: bool,

    /// Count a silent guardian as away, because faults are also caused from outside.
    // Gain: a run in which machines really lose power is not failed for that (not measured). Off,
    // since it would excuse an overloaded guardian too. Turn it on only for such runs, as for
    // `power_cut.toml` in journal/runs/earlier-runs.md.
    #[arg(long, requires = "parts")]
    outside_faults: bool,
}

impl Command {
    /// Lets this process make the hosts that the workload needs. It must have only one thread.
    pub fn claim_rights(&self) -> Result<()> {
        if self.machines.parts.is_empty() && self.workload()?.needs_packets() {
            claim_rights()?;
        }
        Ok(())
    }

    pub fn run(self) -> Result<()> {
        let mut workload = self.workload()?.clone();
        if let Some(rate) = self.rate {
            workload = workload.at_rate(rate)?;
        }
        if let Some(factor) = self.scale {
            workload = workload.scaled(factor)?;
        }
        if self.wallets {
            workload = workload.with_wallets();
        }
        if !self.machines.parts.is_empty() {
            return self.play_parts(workload);
        }
        if self.find_max {
            return self.find_max(&workload);
        }
        let report = self.play_alone(workload)?;
        self.reporting.conclude(&report)
    }

    /// The file is read once, since it may be a pipe.
    fn workload(&self) -> Result<&Workload> {
        match self.read.get() {
            Some(workload) => Ok(workload),
            None => Workload::read(&self.workload).map(|it| self.read.get_or_init(|| it)),
        }
    }

    fn play_alone(&self, workload: Workload) -> Result<Report> {
        let gateways = workload.gateways.unwrap_or(LOCAL_GATEWAYS);
        let packets = workload.needs_packets().then(|| Packets::new(&workload, gateways));
        let packets = packets.transpose()?;
        if self.allow_bbr || self.block_udp {
            let wan = packets.as_ref().context("this workload does not run on real packets")?.wan();
            wan.block_udp(self.block_udp);
            self.allow_bbr.then(|| wan.allow_bbr()).transpose()?;
        }
        let (hosts, ports) = match &packets {
            Some(packets) => (packets.hosts(), Ports::public(self.machines.first_port)?),
            None => (Hosts::loopback(workload.guardians, gateways), Ports::any()?),
        };
        let mut report = Report::default();
        self.prepare(workload, hosts, ports, packets)?.play(None, |results| {
            report = self.reporting.report(&results);
            if self.hold {
                show("held");
                io::copy(&mut io::stdin(), &mut io::sink())?;
            }
            Ok(report.passed)
        })?;
        Ok(report)
    }

    fn find_max(&self, workload: &Workload) -> Result<()> {
        let (mut best, mut limit) = (Report::default(), Vec::new());
        let highest = highest_rate(workload.peak_rate(), |rate| {
            let report = self.play_alone(workload.clone().at_rate(rate)?)?;
            ensure!(report.wrong_answers == 0, "wrong answers at {rate} a second\n{report}");
            let passed = report.passed;
            if passed {
                show(format_args!("{rate} a second passes"));
                best = report;
            } else {
                show(format_args!("{rate} a second fails: {}", report.failures.join("; ")));
                limit = report.failures;
            }
            Ok(passed)
        })?;
        let highest = highest.context("no rate passes")?;
        self.reporting.conclude(&best)?;
        show(format_args!(
            "\nThe highest rate is {highest} a second. Above it: {}",
            limit.join("; ")
        ));
        Ok(())
    }

    fn play_parts(&self, workload: Workload) -> Result<()> {
        let machines = &self.machines;
        let hosts = Hosts {
            guardians: machines.guardian_hosts.clone(),
            workers: machines.worker_hosts.clone(),
            gateways: machines.gateway_hosts.clone(),
            reserve: machines.reserve_host.clone().unwrap_or_default(),
        };
        let run = self.prepare(workload, hosts, Ports::public(machines.first_port)?, None)?;
        let (Some(start_at), Some(file)) = (machines.start_at, &machines.results) else {
            show("prepared: run the same command with --start-at and --results");
            return Ok(());
        };
        let passed =
            run.play(Some(UNIX_EPOCH + Duration::from_secs(start_at.into())), |results| {
                results.write(file)?;
                show(format_args!("wrote {}", file.display()));
                results.failures().iter().for_each(show);
                Ok(results.failures().is_empty())
            })?;
        ensure!(passed, "the run failed on this machine");
        Ok(())
    }

    fn prepare(
        &self,
        workload: Workload,
        hosts: Hosts,
        ports: Ports,
        packets: Option<Packets>,
    ) -> Result<Run> {
        // Small enough to survive a reader that takes JSON's numbers for floats.
        let seed = Seed(self.seed.unwrap_or_else(|| rand::random::<u64>() >> 12));
        eprintln!("{}: about {:.0} requests, seed {}", workload.name, workload.requests(), seed.0);
        let setup = Setup { workload, seed, generators: self.generators };
        let parts = match &self.machines.parts[..] {
            [] => setup.parts(&hosts),
            some => some.iter().copied().collect(),
        };
        let lab = env::current_exe()?;
        let program = self.program.clone().map_or_else(|| companion(&lab, "harbormint"), Ok)?;
        let machine = Machine {
            is_first_release: is_first_release(&program)?,
            program,
            lab,
            hosts,
            ports,
            packets,
            parts,
            work_dir: self.work_dir.clone().unwrap_or_else(env::temp_dir),
            record: self.record.clone(),
            real_network: self.machines.real_network,
            outside_faults: self.machines.outside_faults,
            lists_gateways: self.list_gateways,
            connections: self.connections,
            gateway_cores: self.gateway_cores,
        };
        Run::prepare(setup, machine)
    }
}

impl Merge {
    pub fn run(self) -> Result<()> {
        let all = self.results.iter().map(|path| Results::read(path));
        let merged = all.reduce(|all, more| all?.merge(more?)).context("no results were given")?;
        self.reporting.conclude(&self.reporting.report(&merged?))
    }
}

impl Reporting {
    fn report(&self, results: &Results) -> Report {
        let mut report = Report::of(results);
        if let Some(window) = self.window.clone() {
            report.focus_on(results, window);
        }
        if self.excuse_lag {
            report.excuse_lag();
        }
        report
    }

    fn conclude(&self, report: &Report) -> Result<()> {
        show(format_args!("\n{}", report.to_string().trim_end()));
        let write = |path: &Path, contents: String| {
            fs::write(path, contents).with_context(|| format!("cannot write {}", path.display()))
        };
        if let Some(path) = &self.report {
            write(path, serde_json::to_string_pretty(report)? + "\n")?;
        }
        if let Some(path) = &self.html {
            write(path, report.html())?;
        }
        ensure!(report.passed, "the run failed");
        Ok(())
    }
}

/// Prints a line. A reader that has left, as `head` does, must not cost the run its files.
fn show(line: impl Display) {
    _ = writeln!(io::stdout(), "{line}");
}
