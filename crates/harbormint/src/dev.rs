//! `harbormint dev`: a whole federation on this machine.

use std::{
    env,
    io::{self, Write},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::{Args, builder::RangedU64ValueParser};
use harbormint_devnet::{Layout, Local, Node, Ports};
use harbormint_guardian::Phase;
use harbormint_guardian_server::confirm_copy;
use harbormint_protocol::{
    Amount, Charter, Invite, NoteFee, Unit,
    limits::{GUARDIANS_MAX, GUARDIANS_MIN},
};
use harbormint_transport::http;
use tokio::signal::unix::{SignalKind, signal};

use crate::{audit::in_unit, unit::parse_fee, web_wallet};

/// Run a whole federation on this machine, until Ctrl-C.
#[derive(Args)]
pub struct Command {
    /// How many guardians a new federation has [default: 7]
    #[arg(long, value_name = "N", value_parser = guardian_count())]
    guardians: Option<usize>,

    /// Where its keys, data and logs are kept. A federation that is there already carries on.
    #[arg(long, default_value = "harbormint-dev")]
    folder: PathBuf,

    /// The first of the ports that a new federation takes [default: any that are free]
    #[arg(long, value_name = "PORT")]
    first_port: Option<u16>,

    /// What each new note costs in a new federation, such as 0.01. Digits alone count the smallest amounts [default: 0]
    // A fee keeps strangers from filling the disks, and a federation on loopback has none. Turn it
    // on to try a wallet under a fee. See journal/fees-and-audit.md.
    #[arg(long, value_name = "AMOUNT")]
    note_fee: Option<String>,

    #[command(flatten)]
    unit: crate::unit::UnitOptions,
}

const GUARDIANS_DEFAULT: usize = 7;
/// How long a start may take before its delay is explained.
const QUIET_START: Duration = Duration::from_secs(5);
const WATCH_INTERVAL: Duration = Duration::from_millis(250);

impl Command {
    pub fn run(self) -> Result<()> {
        let mut local = self.open_or_found()?;
        local.keep_run_files()?;
        start(&mut local)?;
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(watch(local))
    }

    fn fee(&self, unit: Option<&Unit>) -> Result<Option<NoteFee>> {
        self.note_fee.as_deref().map(|text| parse_fee(text, unit)).transpose()
    }

    fn open_or_found(&self) -> Result<Local> {
        let (program, layout) = (env::current_exe()?, Layout::new(&self.folder));
        let folder = self.folder.display();
        if layout.federation().exists() {
            let local = Local::open(&program, layout)?;
            let n = local.federation().n();
            ensure!(
                self.guardians.is_none_or(|wanted| wanted == n),
                "the federation in {folder} has {n} guardians: choose another --folder"
            );
            let Charter { note_fee, unit, .. } = local.federation().charter();
            ensure!(
                self.fee(unit.as_ref())?.is_none_or(|wanted| wanted == *note_fee),
                "the federation in {folder} was founded with a fee of {}: choose another --folder",
                in_unit(local.federation(), note_fee.0.0.into())
            );
            ensure!(
                self.unit.unit().is_none() || self.unit.unit() == *unit,
                "the federation in {folder} has another unit: choose another --folder"
            );
            println!("Carrying on with the {n} guardians in {folder}.");
            confirm_copies(&local);
            return Ok(local);
        }
        let n = self.guardians.unwrap_or(GUARDIANS_DEFAULT);
        let note_fee = self.fee(self.unit.unit().as_ref())?.unwrap_or(NoteFee(Amount::ZERO));
        println!("Holding the ceremony for {n} guardians in {folder}.");
        let ports = self.first_port.map_or_else(Ports::any, Ports::at)?;
        Local::found(&program, layout, ports, n, |charter| {
            (charter.note_fee, charter.unit) = (note_fee, self.unit.unit());
        })
    }
}

/// The folder holds the whole mint, so a copy of it is as good as the original.
fn confirm_copies(local: &Local) {
    // A part that is missing or damaged is left to its process, which mends it or says why not.
    _ = harbormint_reserve_server::confirm(&local.layout().data(Node::Reserve));
    for node in local.guardians() {
        _ = confirm_copy(&local.layout().data(node));
    }
}

/// Starts all processes, and says why if a guardian stays at its gate.
fn start(local: &mut Local) -> Result<()> {
    local.nodes().try_for_each(|node| local.start(node))?;
    let since = std::time::Instant::now();
    let is_live = |local: &Local, node| local.status(node).is_ok_and(|it| it.phase == Phase::Live);
    while since.elapsed() < QUIET_START && !local.guardians().all(|node| is_live(local, node)) {
        local.check_running()?;
        std::thread::sleep(WATCH_INTERVAL);
    }
    for node in local.guardians() {
        if let Ok(phase @ (Phase::Waiting(_) | Phase::Recovering)) =
            local.status(node).map(|it| it.phase)
        {
            eprintln!("{node} is {phase}");
        }
    }
    local.start_all()
}

/// Reports on the processes until we are told to stop. One may be killed, to see what happens.
async fn watch(mut local: Local) -> Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let listener =
        http::listen(local.ports().web_wallet()).context("cannot serve the web wallet")?;
    tokio::spawn(web_wallet::serve(listener.into()));
    describe(&local);
    loop {
        tokio::select! {
            _ = interrupt.recv() => break,
            _ = terminate.recv() => break,
            () = tokio::time::sleep(WATCH_INTERVAL) => {}
        }
        for node in local.take_ended() {
            // `println!` would end the whole mint if nobody reads any more.
            let log = local.layout().log(node);
            _ = writeln!(io::stdout(), "{node} has ended. Its log is {}.", log.display());
        }
    }
    // The processes are killed, which they are built to survive at any moment.
    drop(local);
    _ = writeln!(io::stdout(), "\nStopped. Start again with the same folder to carry on.");
    Ok(())
}

fn describe(local: &Local) {
    println!();
    for node in local.nodes() {
        let pid = local.pid(node).unwrap_or_default();
        println!("  {:<12} {}   process {pid}", node.to_string(), local.url(node));
    }
    let invite = Invite::new(local.federation(), vec![local.url(Node::Gateway(0))]);
    println!("\nFor a guardian's dashboard, run `harbormint status --link` with its address.");
    println!("The mint is open. Ctrl-C stops it. To become a member:\n");
    println!("  harbormint wallet join {invite}\n");
    println!("Or open the web wallet:\n");
    println!("  http://{}/#{invite}\n", local.ports().web_wallet());
}

fn guardian_count() -> RangedU64ValueParser<usize> {
    (GUARDIANS_MIN as u64..=GUARDIANS_MAX as u64).into()
}
