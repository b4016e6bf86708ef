//! Plays the guardian: appends, reads events, prunes and jumps, and checks all that it is told.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use commonware_macros::select;
use commonware_runtime::{Clock as _, Spawner as _, Supervisor as _, deterministic::Context};
use commonware_utils::sync::Mutex;
use harbormint_transport::policer::Policer;

use super::{
    machine::Machine,
    network::{Inlet, Port},
};
use crate::{
    Attesters, Block, Channels, Config, Error, Event, Evidence, Frontier, Handle, LastVotes,
    Status, Validator,
};

/// Payloads that start with this are invalid.
pub const POISON: u8 = 0xff;
/// Those that start with this never get a verdict.
pub const UNDECIDABLE: u8 = 0xfe;

/// How much longer verdicts take while cores are short.
const SLOWNESS: Duration = Duration::from_millis(150);

/// Like the real guardian, it waits for its turn, and skips the work once it has enough attesters.
#[derive(Clone)]
pub struct Checker {
    clock: Arc<Context>,
    short_of_cores: bool,
    /// How long a check takes.
    cost: Duration,
    check_time_per_mib: Duration,
    guardian: Guardian,
}

impl Validator for Checker {
    type Checked = Bytes;

    fn is_convicted(&self, guardian: u8) -> bool {
        self.guardian.memory.lock().forgers.contains(&guardian)
    }

    fn validate(
        &self,
        _: u8,
        payload: Bytes,
        attesters: Attesters,
    ) -> impl Future<Output = Option<Bytes>> + 'static {
        let Self { clock, short_of_cores, cost, check_time_per_mib, guardian } = self.clone();
        let extra_time = match payload[0] {
            POISON => guardian.history.lock().forgery_check_time,
            UNDECIDABLE => Duration::from_secs(1 << 20),
            _ => check_time_per_mib * (payload.len() >> 20) as u32,
        };
        if short_of_cores {
            attesters.defer();
        }
        async move {
            let own_verdict = async {
                attesters.turn(&*clock, SLOWNESS * short_of_cores.into()).await;
                clock.sleep(cost + extra_time).await;
                payload[0] != POISON || guardian.history.lock().credulous.contains(&guardian.node)
            };
            let is_valid = select! {
                           () = attesters.enough() => {
            attesters.skip();
            true
            },
                           is_valid = own_verdict => is_valid,
                       };
            is_valid.then_some(payload)
        }
    }
}

/// What all guardians together have seen.
#[derive(Default)]
pub struct History {
    pub blocks: BTreeMap<u64, (Frontier, Vec<(u8, Bytes)>)>,
    /// Appended by a guardian that is still up, and when.
    pub waiting: BTreeMap<Bytes, (usize, SystemTime)>,
    pub ordered: BTreeSet<Bytes>,
    pub ordered_twice: usize,
    pub slowest: Duration,
    /// The same for each node's own batches.
    pub slowest_of: BTreeMap<usize, Duration>,
    pub evidence: Vec<Evidence>,
    /// How long each guardian waits between appends, if it appends.
    pub load: Option<Duration>,
    pub payload_bytes: usize,
    /// Whether it leaves out an append while its lane is congested, as a real one does.
    pub sheds: bool,
    /// The nodes that have left one out.
    pub shedders: BTreeSet<usize>,
    /// How many blocks a guardian keeps, if it prunes.
    pub retention: Option<u64>,
    /// The height of the newest certified checkpoint.
    pub certified: u64,
    /// The node that appends invalid payloads.
    pub poisoner: Option<usize>,
    /// What they begin with, if not with [`POISON`].
    pub poison: Option<u8>,
    /// How much longer it takes to check one.
    pub forgery_check_time: Duration,
    /// The nodes that call those valid.
    pub credulous: Vec<usize>,
    /// Whether guardians give way to others in the line to check a batch.
    pub short_of_cores: bool,
    pub check_time_per_mib: Duration,
    /// The node that is still applying old blocks. It checks slowly, and is not ready.
    pub replaying: Option<usize>,
    pub appended: u64,
    /// Each node's last votes, which outlast its disk.
    pub run_files: BTreeMap<usize, LastVotes>,
    /// Whether a node that lacks those waits until it has outlived them.
    pub heeds_run_files: bool,
}

/// What one guardian knows.
#[derive(Clone)]
pub struct Memory {
    /// Where its next boot starts.
    pub checkpoint: Frontier,
    /// The highest block that it has been given, in any boot on this disk.
    pub seen_height: u64,
    pub height: u64,
    pub replayed: bool,
    pub stalled: bool,
    pub jumps: usize,
    /// If this is set, its boots never vote, and are told that this block is final.
    pub waits_with: Option<Arc<crate::FinalBlock>>,
    /// Whether its last boot found that the journal lacked a vote of its run file.
    pub has_forgotten_votes: bool,
    /// Those against whom it has saved an invalid batch.
    pub forgers: BTreeSet<u8>,
    pub is_to_halt: bool,
    pub is_to_leave: bool,
    pub status: Option<Status>,
    pub failure: Option<Error>,
}

impl Memory {
    pub fn new(checkpoint: Frontier) -> Self {
        Self {
            checkpoint,
            seen_height: 0,
            height: 0,
            replayed: false,
            stalled: false,
            jumps: 0,
            waits_with: None,
            has_forgotten_votes: false,
            forgers: BTreeSet::new(),
            is_to_halt: false,
            is_to_leave: false,
            status: None,
            failure: None,
        }
    }
}

#[derive(Clone)]
pub struct Guardian {
    pub node: usize,
    pub memory: Arc<Mutex<Memory>>,
    pub history: Arc<Mutex<History>>,
}

impl Guardian {
    pub async fn run(self, machine: Machine, config: Config, channels: Channels<Port, Inlet>) {
        let History { short_of_cores, check_time_per_mib, .. } = *self.history.lock();
        let is_replaying = self.history.lock().replaying == Some(self.node);
        let cost = Duration::from_millis(if is_replaying { 500 } else { 5 });
        let clock = Arc::new(machine.inner().child("checker"));
        let checker =
            Checker { clock, short_of_cores, cost, check_time_per_mib, guardian: self.clone() };
        let policer = Policer::new(machine.child("policer"), config.roster.clone());
        let mut tariffs = crate::tariffs(config.roster.len(), config.lane_window_bytes).into_iter();
        let channels = channels.map(|(port, inlet)| {
            (port, policer.guard(machine.child("policer"), tariffs.next().unwrap(), inlet))
        });
        let Config { namespace, roster, frontier, .. } = config.clone();
        let started = crate::start(machine.child("ordering"), config, checker, channels).await;
        let (handle, mut events) = started.unwrap();
        // Whatever a crash has cut off the log, it can prove every block that it still has.
        let proof = handle.status().borrow().proof.clone();
        let proof = proof
            .filter(|it| crate::final_block::finalization_of(it, &namespace, &roster).is_some());
        assert!(
            handle.recalled_height() <= proof.map_or(0, |it| it.height()).max(frontier.height())
        );
        let (history, node) = (self.history.clone(), self.node);
        handle.before_each_vote(move |vote| {
            let mut history = history.lock();
            let last = history.run_files.entry(node).or_default();
            *last = last.merge(vote);
            true
        });
        let last_votes = self.history.lock().run_files.get(&node).copied().unwrap_or_default();
        let has_forgotten = !handle.accounts_for(last_votes);
        let must_outlive = has_forgotten && self.history.lock().heeds_run_files;
        self.memory.lock().has_forgotten_votes = has_forgotten;
        match &self.memory.lock().waits_with {
            Some(block) => handle.reach(block),
            None if must_outlive => {}
            None => handle.open(),
        }
        let (appender, appends) = (self.clone(), handle.clone());
        machine.child("load").spawn(|machine| appender.append(machine, appends));
        handle.set_ready(!is_replaying);
        let status = handle.status();
        let mut certified = 0;
        loop {
            if certified < self.history.lock().certified {
                certified = self.history.lock().certified;
                handle.slide_window(certified);
            }
            self.memory.lock().status = Some(status.borrow().clone());
            if must_outlive && status.borrow().has_outlived_votes {
                handle.open();
            }
            if self.memory.lock().is_to_halt {
                handle.halt();
            }
            if self.memory.lock().is_to_leave {
                handle.leave();
            }
            if status.borrow().needs_jump {
                self.jump(&handle);
            }
            while self.memory.lock().stalled {
                machine.sleep(Duration::from_millis(50)).await;
            }
            select! {
                event = events.recv() => match event {
                    Ok(event) => self.take(event, &handle, machine.current()),
                    Err(error) => return self.memory.lock().failure = Some(error),
                },
                () = machine.sleep(Duration::from_millis(50)) => {},
            }
        }
    }

    async fn append(self, machine: Machine, handle: Handle<Bytes>) {
        loop {
            let load = self.history.lock().load;
            machine.sleep(load.unwrap_or(Duration::from_millis(50))).await;
            let payload = {
                let mut history = self.history.lock();
                let is_shed = history.sheds && handle.status().borrow().is_congested;
                history.shedders.extend(is_shed.then_some(self.node));
                if history.load.is_none() || is_shed {
                    continue;
                }
                history.appended += 1;
                let mut payload = history.appended.to_be_bytes().to_vec();
                payload.resize(history.payload_bytes, 1);
                if history.poisoner == Some(self.node) {
                    payload[0] = history.poison.unwrap_or(POISON);
                }
                let payload = Bytes::from(payload);
                history.waiting.insert(payload.clone(), (self.node, machine.current()));
                payload
            };
            let _ = handle.append(payload.clone(), payload, 0).await;
        }
    }

    fn jump(&self, handle: &Handle<Bytes>) {
        let (history, mut memory) = (self.history.lock(), self.memory.lock());
        if let Some((frontier, _)) = history.blocks.values().next_back()
            && frontier.height() > memory.height
        {
            (memory.checkpoint, memory.height) = (frontier.clone(), frontier.height());
            memory.jumps += 1;
            handle.jump(frontier.clone());
        }
    }

    fn take(&self, event: Event<Bytes>, handle: &Handle<Bytes>, now: SystemTime) {
        let (mut history, mut memory) = (self.history.lock(), self.memory.lock());
        match event {
            Event::Evidence(evidence) => {
                if let Evidence::InvalidBatch { header, .. } = &evidence {
                    memory.forgers.insert(header.header.author);
                }
                history.evidence.push(evidence);
            }
            Event::Replayed => {
                assert!(!std::mem::replace(&mut memory.replayed, true), "replayed twice");
                assert!(memory.height >= memory.seen_height, "a delivered block was lost");
            }
            Event::Block(block) if memory.jumps > 0 && block.frontier.height() <= memory.height => {
            }
            Event::Block(block) => {
                let height = block.frontier.height();
                assert_eq!(height, memory.height + 1, "blocks come in order, without gaps");
                (memory.height, memory.seen_height) = (height, memory.seen_height.max(height));
                history.record(block, now);
                if let Some(old) = history.retention.and_then(|kept| height.checked_sub(kept))
                    && let Some((frontier, _)) = history.blocks.get(&old)
                    && old > memory.checkpoint.height()
                {
                    memory.checkpoint = frontier.clone();
                    handle.prune(old);
                }
            }
        }
    }
}

impl History {
    fn record(&mut self, Block { frontier, batches }: Block<Bytes>, now: SystemTime) {
        for batch in &batches {
            assert!(batch.payload[0] < UNDECIDABLE, "an invalid batch was ordered");
            assert!(batch.checked.as_ref().is_none_or(|checked| *checked == batch.payload));
        }
        let first = frontier.height() as usize % frontier.tips.len();
        let turn = |author: u8| (usize::from(author) < first, author);
        assert!(batches.is_sorted_by_key(|batch| turn(batch.author)), "lanes rotate");

        let block = (frontier, batches.into_iter().map(|it| (it.author, it.payload)).collect());
        if let Some(known) = self.blocks.get(&block.0.height()) {
            return assert_eq!(*known, block, "the chain forked");
        }
        for (_, payload) in &block.1 {
            self.ordered_twice += usize::from(!self.ordered.insert(payload.clone()));
            if let Some((node, appended)) = self.waiting.remove(payload) {
                let (took, own) =
                    (crate::elapsed(appended, now), self.slowest_of.entry(node).or_default());
                (self.slowest, *own) = (self.slowest.max(took), took.max(*own));
            }
        }
        self.blocks.insert(block.0.height(), block);
    }
}
