//! A federation on the deterministic runtime, and the things that can be done to it.

use std::{collections::BTreeSet, fmt::Debug, str::FromStr, sync::Arc, time::Duration};

use commonware_cryptography::{
    Signer as _,
    ed25519::{PrivateKey, PublicKey},
};
use commonware_runtime::{
    Clock as _, Handle, Metrics as _, Runner as _, Spawner as _, Supervisor as _,
    deterministic::{self, Context},
};
use commonware_utils::sync::{Mutex, MutexGuard};
use harbormint_protocol::Restart;
use harbormint_runtime::Overlay;

use super::{
    guardian::{Guardian, History, Memory},
    machine::{Disk, Drive, Machine},
    network::Network,
};
use crate::{
    Config, Evidence, Frontier, Role, Timing, Verdict, Window,
    limits::{BLOCK_LANE_BYTES_MAX, LANE_HELD_WINDOWS_MAX, LANE_PUSHED_WINDOWS_MAX, TERM_VIEWS},
};

pub const NAMESPACE: [u8; 32] = [7; 32];
/// The bounds on a lane, with the window that nodes have unless a test widens it.
pub const LANE_PUSHED_BYTES_MAX: usize = LANE_PUSHED_WINDOWS_MAX * BLOCK_LANE_BYTES_MAX;
pub const LANE_HELD_BYTES_MAX: usize = LANE_HELD_WINDOWS_MAX * BLOCK_LANE_BYTES_MAX;

pub fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Sorted like a roster.
pub fn signers(guardians: usize) -> Vec<PrivateKey> {
    let mut signers: Vec<_> = (0..guardians as u64).map(PrivateKey::from_seed).collect();
    signers.sort_by_key(PrivateKey::public_key);
    signers
}

/// Runs `story` on guardians with new disks, 80 ms round trips and a light load, none yet started.
pub fn simulate<T>(seed: u64, guardians: usize, story: impl AsyncFnOnce(&mut World) -> T) -> T {
    let seed = harbormint_seeds::shifted(seed);
    let config = deterministic::Config::new().with_seed(seed).with_cycle(Duration::from_micros(10));
    deterministic::Runner::new(config).start(|context| async move {
        let signers = signers(guardians);
        let history = History { load: Some(ms(40)), payload_bytes: 200, ..History::default() };
        let mut world = World {
            network: Network::start(context.child("network"), ms(40)),
            history: Arc::new(Mutex::new(history)),
            clock: Arc::new(context.child("clock")),
            roster: signers.iter().map(PrivateKey::public_key).collect(),
            origin: Frontier::origin([1; 32], 0, guardians),
            nodes: Vec::new(),
            boots: 0,
            signers,
            context,
        };
        for guardian in 0..guardians {
            world.add_node(guardian).await;
        }
        story(&mut world).await
    })
}

pub struct World {
    pub context: Context,
    pub network: Network,
    pub signers: Vec<PrivateKey>,
    pub roster: Vec<PublicKey>,
    pub origin: Frontier,
    pub nodes: Vec<Node>,
    history: Arc<Mutex<History>>,
    clock: Arc<Context>,
    boots: usize,
}

pub struct Node {
    pub guardian: usize,
    pub disk: Disk,
    pub timing: Timing,
    pub window: Window,
    pub restart: Option<Restart>,
    pub lane_window_bytes: usize,
    pub undelivered_bytes_max: usize,
    pub memory: Arc<Mutex<Memory>>,
    task: Option<Handle<()>>,
}

/// A copy of a node's data folder.
pub struct Backup(pub Disk, Memory);

impl World {
    /// Adds a machine with a new disk for `guardian`. A second one is its twin.
    pub async fn add_node(&mut self, guardian: usize) -> usize {
        let disk = Disk::default();
        crate::initialize(self.machine(&disk)).await.unwrap();
        let memory = Arc::new(Mutex::new(Memory::new(self.origin.clone())));
        let (timing, window) = (Timing::default(), Window::ENDLESS);
        self.nodes.push(Node {
            guardian,
            disk,
            timing,
            window,
            restart: None,
            lane_window_bytes: BLOCK_LANE_BYTES_MAX,
            undelivered_bytes_max: crate::limits::UNDELIVERED_BYTES_MAX,
            memory,
            task: None,
        });
        self.nodes.len() - 1
    }

    pub fn start(&mut self, node: usize) {
        let machine = self.machine(&self.nodes[node].disk.clone());
        let Node {
            guardian,
            timing,
            window,
            restart,
            lane_window_bytes,
            undelivered_bytes_max,
            memory,
            task,
            ..
        } = &mut self.nodes[node];
        let frontier = {
            let mut memory = memory.lock();
            (memory.height, memory.replayed) = (memory.checkpoint.height(), false);
            memory.checkpoint.clone()
        };
        let (signer, roster) = (self.signers[*guardian].clone(), self.roster.clone());
        let channels = self.network.connect(node, signer.public_key());
        let config = Config {
            namespace: NAMESPACE,
            restart: *restart,
            former_rosters: Vec::new(),
            signer,
            roster,
            frontier,
            replay_from: None,
            timing: *timing,
            window: *window,
            quarantine: Default::default(),
            undelivered_bytes_max: *undelivered_bytes_max,
            lane_window_bytes: *lane_window_bytes,
        };
        let guardian = Guardian { node, memory: memory.clone(), history: self.history.clone() };
        let started = machine.spawn(|machine| guardian.run(machine, config, channels));
        assert!(task.replace(started).is_none());
    }

    pub fn start_all(&mut self) {
        for node in 0..self.nodes.len() {
            if !self.is_up(node) {
                self.start(node);
            }
        }
    }

    pub fn cut_power(&mut self, node: usize) {
        if let Some(task) = self.nodes[node].task.take() {
            task.abort();
        }
        let backup = self.backup(node);
        self.restore(node, backup);
        self.history().waiting.retain(|_, (appender, _)| *appender != node);
    }

    pub fn backup(&mut self, node: usize) -> Backup {
        let memory = Memory { status: None, failure: None, ..self.memory(node) };
        Backup(self.nodes[node].disk.after_power_cut(&mut self.context), memory)
    }

    pub fn restore(&mut self, node: usize, Backup(disk, memory): Backup) {
        assert!(!self.is_up(node));
        (self.nodes[node].disk, self.nodes[node].memory) = (disk, Arc::new(Mutex::new(memory)));
    }

    pub fn wipe(&mut self, node: usize) {
        self.restore(node, Backup(Disk::default(), Memory::new(self.origin.clone())));
    }

    pub fn is_up(&self, node: usize) -> bool {
        self.nodes[node].task.is_some()
    }

    pub fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock()
    }

    pub fn memory(&self, node: usize) -> Memory {
        self.nodes[node].memory.lock().clone()
    }

    pub fn height(&self) -> u64 {
        self.history().blocks.keys().next_back().copied().unwrap_or(0)
    }

    pub fn role(&self, node: usize) -> Option<Role> {
        self.memory(node).status.map(|status| status.role)
    }

    /// The leader, as `node` sees it.
    pub fn leader(&self, node: usize) -> usize {
        self.memory(node).status.unwrap().leader.unwrap().into()
    }

    /// Every value of the metrics whose names end with `name`.
    pub fn metric(&self, name: &str) -> Vec<u64> {
        self.metric_as(name)
    }

    pub fn metric_as<T: FromStr<Err: Debug>>(&self, name: &str) -> Vec<T> {
        let (metrics, name) = (self.context.encode(), format!("{name}{{"));
        let lines = metrics.lines().filter(|line| line.contains(&name));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse().unwrap()).collect()
    }

    pub async fn wait(&self, milliseconds: u64) {
        self.context.sleep(ms(milliseconds)).await;
    }

    pub async fn wait_until(&self, seconds: u64, what: &str, holds: impl Fn(&Self) -> bool) {
        let deadline = self.context.current() + Duration::from_secs(seconds);
        while !holds(self) {
            assert!(
                self.context.current() < deadline,
                "not in {seconds} s: {what}{}",
                self.describe()
            );
            self.wait(10).await;
        }
    }

    /// Whether a batch of one of these guardians is ordered in that time.
    pub async fn orders_within(&self, seconds: u64, counts: impl Fn(usize) -> bool) -> bool {
        let before = self.height();
        for _ in 0..seconds {
            self.wait(1000).await;
            let history = self.history();
            let mut batches = history.blocks.range(before + 1..).flat_map(|(_, (_, all))| all);
            if batches.any(|(author, _)| counts((*author).into())) {
                return true;
            }
        }
        false
    }

    /// Starts everyone, waits for steady ordering, and forgets how slow the start was.
    pub async fn warm_up(&mut self) {
        self.start_all();
        self.wait_until(5, "the first blocks", |world| world.height() >= 20).await;
        self.history().slowest = Duration::ZERO;
    }

    /// Starts everyone, and has some blocks ordered. From then on the leader only beats.
    pub async fn come_to_rest(&mut self) {
        self.warm_up().await;
        self.settle(2, &[]).await;
    }

    /// Stops the load. All that honest nodes appended must then be ordered and delivered to all,
    /// and none of them may have voted twice, been accused or been muted.
    pub async fn settle(&mut self, seconds: u64, cheats: &[usize]) {
        self.history().load = None;
        let is_honest = |node: &usize| !cheats.contains(&self.nodes[*node].guardian);
        let honest: Vec<_> = (0..self.nodes.len()).filter(is_honest).collect();
        self.wait_until(seconds, "all is ordered and delivered", |world| {
            let is_done = |node: usize| {
                let memory = world.memory(node);
                assert_eq!(memory.failure, None);
                let is_voting = world.role(node) == Some(Role::Voting);
                memory.replayed && is_voting && memory.height == world.height()
            };
            let is_ordered = world.history().waiting.values().all(|it| !honest.contains(&it.0));
            is_ordered && honest.iter().all(|node| !world.is_up(*node) || is_done(*node))
        })
        .await;

        let has_jumped = honest.iter().any(|node| self.memory(*node).jumps > 0);
        assert!(self.history().ordered_twice == 0 || has_jumped || !cheats.is_empty());
        assert!(self.convicted().iter().all(|culprit| cheats.contains(culprit)));
        let muted = self.muted();
        assert!(
            muted.iter().all(|it| cheats.contains(it)),
            "honest guardians were muted: {muted:?}"
        );
        for ((node, view), votes) in &self.network.links().votes {
            // Encodings start with the kind: 0 to notarize, 1 to nullify, 2 to finalize.
            let kinds: Vec<_> = votes.iter().map(|vote| vote[0]).collect();
            let is_sound = matches!(kinds[..], [_] | [0, 1] | [0, 2]);
            assert!(is_sound || !honest.contains(node), "{node} voted {kinds:?} in view {view}");
        }
    }

    /// The guardians that some running node has ever muted.
    pub fn muted(&self) -> BTreeSet<usize> {
        self.counted_in("peer_ignored_total{")
    }

    /// Those of them that were named to an operator.
    pub fn named(&self) -> BTreeSet<usize> {
        self.counted_in("peer_mutes_total{")
    }

    fn counted_in(&self, metric: &str) -> BTreeSet<usize> {
        let metrics = self.context.encode();
        let counted = |line: &&str| line.contains(metric) && !line.ends_with(" 0");
        let guardian =
            |line: &str| line.split("guardian=\"").nth(1)?.split('"').next()?.parse().ok();
        metrics.lines().filter(counted).map(|line| guardian(line).unwrap()).collect()
    }

    pub fn convicted(&self) -> BTreeSet<usize> {
        let culprit = |evidence: &Evidence| {
            let evidence: Evidence = borsh::from_slice(&borsh::to_vec(evidence).unwrap()).unwrap();
            match evidence.verify(&NAMESPACE, &self.roster).expect("evidence verifies") {
                Verdict::Guilty(author) | Verdict::GuiltyIfInvalid { author, .. } => author.into(),
            }
        };
        self.history().evidence.iter().map(culprit).collect()
    }

    /// Each node's status, and its last votes as term, view within the term and kinds.
    fn describe(&self) -> String {
        let links = self.network.links();
        let describe = |node: usize| {
            let views = links.votes.range((node, 0)..(node + 1, 0)).rev().take(16);
            let votes = views.map(|((_, view), votes)| {
                let (term, view) = (view.div_ceil(TERM_VIEWS.into()), view % u64::from(TERM_VIEWS));
                format!(" {term}.{view}{:?}", Vec::from_iter(votes.iter().map(|vote| vote[0])))
            });
            format!("\n{:?}\n{}", self.memory(node).status, String::from_iter(votes))
        };
        (0..self.nodes.len()).map(describe).collect()
    }

    fn machine(&mut self, disk: &Disk) -> Machine {
        self.boots += 1;
        let context = self.context.child("machine").with_attribute("boot", self.boots);
        Overlay::new(context).with_disk(Drive { disk: disk.clone(), clock: self.clock.clone() })
    }
}
