//! A federation of real processes on this machine, for `dev`, `demo`, tests and benchmarks.
//!
//! Make one with [`Local::found`] or [`Local::open`], then [`Local::start_all`].
//! Every call blocks. Dropping the [`Local`] kills its processes and leaves its folder.

pub mod draft;
mod founding;
pub mod http;
mod layout;
mod ports;
mod process;
mod shop;

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fmt, fs,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use harbormint_guardian::Status;
use harbormint_protocol::{Federation, GuardianId, hash};
use rustix::process::Signal;
use tempfile::TempDir;

use self::process::Process;
pub use self::{
    layout::Layout,
    ports::{GATEWAYS_MAX, Ports, hold},
    process::Launch,
    shop::{LocalShop, ShopApi},
};

/// A federation's folder, its ports and those of its processes that are running.
#[derive(Debug)]
pub struct Local {
    program: PathBuf,
    federation: Federation,
    layout: Layout,
    launches: BTreeMap<Node, Launch>,
    // Before `ports`, so that the processes are gone when the ports are given back.
    running: BTreeMap<Node, Process>,
    ports: Ports,
    /// For the guardians' run files, if this system has a tmpfs. Unless they are kept, they do not
    /// outlast the federation, since a benchmark uses the same keys again.
    memory: Option<TempDir>,
    kept_memory: Option<PathBuf>,
}

/// One process of a federation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    /// The simulated reserve.
    Reserve,
    /// A guardian.
    Guardian(GuardianId),
    /// A gateway, numbered from 0 to below [`GATEWAYS_MAX`].
    Gateway(usize),
    /// One of a guardian's workers, numbered from 0. See [`Layout::workers`].
    Worker(GuardianId, u8),
}

/// How long anything is waited for. It is there to end a hang, not to judge speed.
const PATIENCE: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const HTTP_TIMEOUT: Duration = Duration::from_secs(10);

impl Local {
    /// Takes up a federation that was made in this folder before. Nothing is started.
    pub fn open(program: &Path, layout: Layout) -> Result<Self> {
        let federation = read_federation(&layout.federation())?;
        // Were that file's name lost in a power cut, the next start would found a new federation.
        std::fs::File::open(layout.root())?.sync_all()?;
        let ports = Ports::of(federation.charter())?;
        Ok(Self::new(program, federation, layout, ports))
    }

    /// Takes up a federation whose keys and data are in place. `program` is the `harbormint` binary.
    pub fn new(program: &Path, federation: Federation, layout: Layout, ports: Ports) -> Self {
        let (launches, running) = Default::default();
        let memory = TempDir::with_prefix_in("harbormint-local-", "/dev/shm").ok();
        Self {
            program: program.into(),
            federation,
            layout,
            launches,
            running,
            ports,
            memory,
            kept_memory: None,
        }
    }

    /// The `harbormint` binary.
    pub fn program(&self) -> &Path {
        &self.program
    }

    /// The public file.
    pub fn federation(&self) -> &Federation {
        &self.federation
    }

    /// Where its files are.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Where its processes listen.
    pub fn ports(&self) -> &Ports {
        &self.ports
    }

    /// Every guardian, running or not.
    pub fn guardians(&self) -> impl Iterator<Item = Node> + Clone + use<> {
        self.federation.guardian_ids().map(Node::Guardian)
    }

    /// The reserve, every guardian and one gateway.
    pub fn nodes(&self) -> impl Iterator<Item = Node> + use<> {
        [Node::Reserve].into_iter().chain(self.guardians()).chain([Node::Gateway(0)])
    }

    /// The arguments with which `node` is started. Changes hold for all later starts.
    pub fn command_line(&mut self, node: Node) -> &mut Vec<OsString> {
        &mut self.launch(node).arguments
    }

    /// How `node` is started. Changes hold for all later starts.
    pub fn launch(&mut self, node: Node) -> &mut Launch {
        let usual = Launch::new(&self.program, self.usual_command_line(node));
        self.launches.entry(node).or_insert(usual)
    }

    /// Starts those of [`Self::nodes`] that are not running, and waits for all.
    pub fn start_all(&mut self) -> Result<()> {
        for node in self.nodes() {
            if !self.running.contains_key(&node) {
                self.start(node)?;
            }
        }
        self.wait_until_ready(Node::Reserve)?;
        self.guardians().try_for_each(|node| self.wait_until_ready(node))?;
        match self.guardians().any(|node| self.only_redeems(node)) {
            true => {
                self.wait_until(Node::Gateway(0), |it, node| it.get(node, "/federation").is_ok())
            }
            false => self.wait_until_ready(Node::Gateway(0)),
        }
    }

    /// Starts `node`, and does not wait for it.
    pub fn start(&mut self, node: Node) -> Result<()> {
        ensure!(!self.running.contains_key(&node), "{node} is running already");
        let log = self.layout.log(node);
        let process = Process::start(self.launch(node), log)?;
        self.running.insert(node, process);
        Ok(())
    }

    /// `kill -9`. It is an error if the process had ended by itself, so that no crash goes unseen.
    pub fn kill(&mut self, node: Node) -> Result<()> {
        let signalled = self.signal(node, Signal::KILL);
        self.running.remove(&node);
        signalled
    }

    /// [`Self::kill`], then [`Self::start`].
    pub fn restart(&mut self, node: Node) -> Result<()> {
        self.kill(node)?;
        self.start(node)
    }

    /// Takes from a guardian that is not running what a reboot would: its run file.
    pub fn clear_memory(&self, node: Node) -> Result<()> {
        let folder = self.run_folder(node).filter(|folder| folder.exists());
        Ok(folder.map_or(Ok(()), fs::remove_dir_all)?)
    }

    /// Freezes `node`. Its connections stay open.
    pub fn pause(&mut self, node: Node) -> Result<()> {
        self.begin_pause(node)?;
        self.wait_until_paused(node)
    }

    /// [`Self::pause`], but `node` may still answer for a moment.
    pub fn begin_pause(&mut self, node: Node) -> Result<()> {
        self.signal(node, Signal::STOP)
    }

    /// Waits until [`Self::begin_pause`] has reached every thread, each of which first ends its system call.
    pub fn wait_until_paused(&self, node: Node) -> Result<()> {
        let process = self.running.get(&node).with_context(|| format!("{node} is not running"));
        process?.wait_until_stopped().context(node)
    }

    /// Undoes [`Self::pause`].
    pub fn resume(&mut self, node: Node) -> Result<()> {
        self.signal(node, Signal::CONT)
    }

    /// The process id of `node`, if it has been started and not killed.
    pub fn pid(&self, node: Node) -> Option<u32> {
        self.running.get(&node).map(Process::id)
    }

    /// Fails, quoting its log, if any process has ended by itself.
    pub fn check_running(&mut self) -> Result<()> {
        let mut running = self.running.iter_mut();
        running.try_for_each(|(node, process)| process.check_running().context(*node))
    }

    /// Forgets the processes that have ended by themselves, and names them.
    pub fn take_ended(&mut self) -> Vec<Node> {
        let ended = self.running.extract_if(.., |_, process| process.check_running().is_err());
        ended.map(|(node, _)| node).collect()
    }

    /// Waits until `node` says that it serves.
    pub fn wait_until_ready(&mut self, node: Node) -> Result<()> {
        self.wait_until(node, |it, node| it.get(node, "/ready").is_ok() || it.only_redeems(node))
    }

    /// After an overdraft no guardian is ready until the keys are rotated.
    fn only_redeems(&self, node: Node) -> bool {
        matches!(node, Node::Guardian(_))
            && self
                .status(node)
                .is_ok_and(|it| !it.closed.is_empty() && it.readiness.obstacle.is_none())
    }

    fn wait_until(&mut self, node: Node, is_ready: impl Fn(&Self, Node) -> bool) -> Result<()> {
        let waited = poll(|| {
            self.check_running()?;
            Ok(is_ready(self, node))
        });
        waited.with_context(|| format!("{node} did not get ready"))
    }

    /// What a guardian says of itself.
    pub fn status(&self, guardian: Node) -> Result<Status> {
        Ok(serde_json::from_str(&self.get(guardian, "/status").context(guardian)?)?)
    }

    /// Waits until the running guardians agree on the ledger and owe no payout, and returns that.
    ///
    /// Guardians with different histories of the same length are an error at once.
    pub fn settled_status(&mut self) -> Result<Status> {
        let mut all = Vec::new();
        let waited = poll(|| {
            self.check_running()?;
            let running = self.guardians().filter(|node| self.running.contains_key(node));
            all = running.map(|node| self.status(node)).collect::<Result<_>>()?;
            let first = all.first().context("no guardian is running")?.mark;
            let abreast = || all.iter().filter(|status| status.mark.position == first.position);
            ensure!(abreast().all(|status| status.mark == first), "the ledger has forked");
            Ok(abreast().filter(|status| status.unpaid == 0).count() == all.len())
        });
        waited.with_context(|| format!("the guardians did not settle: {all:#?}"))?;
        Ok(all.swap_remove(0))
    }

    /// Where `node` serves HTTP, with no slash at the end. A worker's guardian speaks for it.
    pub fn url(&self, node: Node) -> String {
        let address = match node {
            Node::Reserve => self.ports.reserve(),
            Node::Guardian(id) | Node::Worker(id, _) => self.ports.guardian(id)[2],
            Node::Gateway(number) => self.ports.gateway(number),
        };
        format!("http://{address}")
    }

    /// The body of a successful answer to `GET path`.
    pub fn get(&self, node: Node, path: &str) -> Result<String> {
        let request = http::CLIENT.get(self.url(node) + path).timeout(HTTP_TIMEOUT);
        Ok(String::from_utf8(http::body(request)?)?)
    }

    fn signal(&mut self, node: Node, signal: Signal) -> Result<()> {
        let process = self.running.get_mut(&node).with_context(|| format!("{node} is not running"));
        process?.signal(signal).context(node)
    }

    /// Where a guardian keeps its run file.
    pub fn run_folder(&self, node: Node) -> Option<PathBuf> {
        let memory = self.kept_memory.as_deref().or(self.memory.as_ref().map(TempDir::path));
        memory.map(|memory| memory.join(node.to_string()))
    }

    /// Has the run files last until a reboot, for every later run in this folder. Call it first.
    pub fn keep_run_files(&mut self) -> Result<()> {
        let folder = self.layout.root().canonicalize()?;
        let name = hash("harbormint/1/dev-folder", folder.as_os_str().as_encoded_bytes());
        let beside =
            |memory: TempDir| memory.path().with_file_name(format!("harbormint-dev-{name}"));
        self.kept_memory = self.memory.take().map(beside);
        Ok(())
    }

    fn usual_command_line(&self, node: Node) -> Vec<OsString> {
        let Self { layout, ports, .. } = self;
        match node {
            Node::Reserve => arguments! {
                "reserve --faucet",
                "--mint" = layout.federation(),
                "--data" = layout.data(node),
                "--listen" = ports.reserve().to_string(),
            },
            Node::Guardian(id) => {
                let [peers, clients, http] = ports.guardian(id).map(|address| address.to_string());
                let mut line = arguments! {
                    "guardian",
                    "--federation" = layout.federation(),
                    "--keys" = layout.keys(node),
                    "--data" = layout.data(node),
                    "--listen-peers" = peers,
                    "--listen-clients" = clients,
                    "--listen-http" = http,
                };
                if let Some(folder) = self.run_folder(node) {
                    line.extend(["--run".into(), folder.into()]);
                }
                line
            }
            Node::Worker(id, _) => arguments! {
                "worker",
                "--federation" = layout.federation(),
                "--guardian" = id.to_string(),
                "--key" = layout.keys(node),
            },
            Node::Gateway(number) => arguments! {
                "gateway",
                "--federation" = layout.federation(),
                "--listen" = ports.gateway(number).to_string(),
                // Here one address stands for any number of members.
                "--rate-limit" = "0",
            },
        }
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Reserve => f.write_str("reserve"),
            Self::Guardian(id) => write!(f, "guardian-{id}"),
            Self::Gateway(number) => write!(f, "gateway-{number}"),
            Self::Worker(id, number) => write!(f, "worker-{id}-{number}"),
        }
    }
}

/// A subcommand and its flags, whose values may be paths.
macro_rules! arguments {
    ($subcommand:literal, $($flag:literal = $value:expr,)*) => {{
        use std::ffi::OsString;
        let flags = [$(OsString::from($flag), OsString::from(&$value)),*];
        $subcommand.split(' ').map(OsString::from).chain(flags).collect::<Vec<_>>()
    }};
}
use arguments;

/// Waits until `is_done`, and fails if that takes far too long.
pub fn poll(mut is_done: impl FnMut() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    while !is_done()? {
        ensure!(start.elapsed() < PATIENCE, "gave up after {} s", PATIENCE.as_secs());
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

fn read_federation(path: &Path) -> Result<Federation> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}
