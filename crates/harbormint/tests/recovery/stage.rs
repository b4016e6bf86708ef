//! A federation with short epochs and a made-up past, and the means to watch it.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use commonware_runtime::Runner as _;
use harbormint_client::{Config, Quorum};
use harbormint_devnet::http;
use harbormint_guardian::{Checkpoint, Phase, Status};
use harbormint_guardian_server::initialize_from;
use harbormint_ledger::Books;
use harbormint_protocol::{Amount, Dealt, EpochRules, GuardianId, Position};
use harbormint_runtime as runtime;
use harbormint_seeds as seeds;
use harbormint_store::{Files, Manifest, PARTITION, SegmentRef};
use harbormint_testkit::local::{self, Layout, Local, Node, Ports};

use crate::{folder, members::Members, witness::Witness};

/// How long anything is waited for. It is there to end a hang, not to judge speed.
pub const PATIENCE: Duration = Duration::from_secs(180);

/// An epoch takes a second or so, and every second or third one seals a segment.
pub const SHORT_EPOCHS: EpochRules =
    EpochRules { blocks_max: 12, batch_bytes_max: 1 << 20, segment_entries_min: 100 };

/// The past is one segment of this many spent notes: 4 MB, which travel in 16 chunks.
const PAST_NOTES: usize = 250_000;

pub struct Stage {
    pub local: Local,
    pub members: Members,
    pub witness: Arc<Witness>,
    /// The segment that holds the past. No request touches it.
    pub past: SegmentRef,
    /// The only guardians that may be convicted.
    pub liars: Vec<GuardianId>,
}

/// Makes a federation of `n`, tells the story, and checks the outcome.
pub fn play(n: usize, epochs: EpochRules, story: impl FnOnce(&mut Stage) + Send) {
    let root = tempfile::tempdir().unwrap();
    let ports = Ports::drawn(&mut seeds::rng()).unwrap();
    let dealt = Dealt::new(n, &mut seeds::rng(), |charter| {
        ports.assign(charter);
        charter.epochs = epochs;
    });
    let dealt = dealt.unwrap();
    let program = Path::new(env!("CARGO_BIN_EXE_harbormint"));
    let layout = Layout::new(root.path().join("mint"));
    let mut local = local::dealt(program, layout, ports, &dealt).unwrap();
    let past = make_up_a_past(&mut local, &dealt, &root.path().join("past"));
    local.start(Node::Reserve).unwrap();

    let config = runtime::Config::new().with_storage_directory(root.path().join("client"));
    runtime::Runner::new(config).start(|context| async move {
        let witness = Arc::new(Witness::default());
        let mut config = Config::new(Arc::new(dealt.federation.clone()));
        config.tap = Some(witness.clone().tap());
        let members = Members::new(dealt, Quorum::start(context, config));
        let mut stage = Stage { local, members, witness, past, liars: Vec::new() };
        // The story blocks, which it may not do on a thread of the runtime.
        thread::scope(|scope| {
            scope.spawn(|| {
                stage.start(&stage.everyone());
                story(&mut stage);
                stage.close();
            });
        });
    });
}

impl Stage {
    pub fn everyone(&self) -> Vec<u8> {
        self.local.federation().guardian_ids().map(|id| id.0).collect()
    }

    /// Starts these guardians, and waits until they are live.
    pub fn start(&mut self, guardians: &[u8]) {
        guardians.iter().for_each(|&guardian| self.launch(guardian));
        guardians.iter().for_each(|&guardian| self.wait_until_live(guardian));
    }

    /// Starts a guardian, and does not wait.
    pub fn launch(&mut self, guardian: u8) {
        self.local.start(node(guardian)).unwrap();
    }

    /// Starts a guardian that is to stop by itself, and returns the last line of its log.
    pub fn last_words(&mut self, guardian: u8) -> String {
        self.launch(guardian);
        self.wait_until_stopped(guardian)
    }

    /// Returns the last line of its log.
    pub fn wait_until_stopped(&mut self, guardian: u8) -> String {
        let since = Instant::now();
        while self.local.take_ended() != [node(guardian)] {
            assert!(since.elapsed() < PATIENCE, "guardian {guardian} did not stop");
            thread::sleep(Duration::from_millis(20));
        }
        self.log(guardian).lines().last().unwrap().into()
    }

    pub fn kill(&mut self, guardians: &[u8]) {
        guardians.iter().for_each(|&guardian| self.local.kill(node(guardian)).unwrap());
    }

    pub fn data(&self, guardian: u8) -> PathBuf {
        self.local.layout().data(node(guardian))
    }

    pub fn segment(&self, guardian: u8, segment: SegmentRef) -> PathBuf {
        self.data(guardian).join(PARTITION).join(hex::encode(segment.hash))
    }

    /// All that a guardian has logged, in all its runs.
    pub fn log(&self, guardian: u8) -> String {
        fs::read_to_string(self.local.layout().log(node(guardian))).unwrap_or_default()
    }

    pub fn status(&self, guardian: u8) -> Option<Status> {
        Some(serde_json::from_str(&self.local.get(node(guardian), "/status").ok()?).unwrap())
    }

    /// The status code and text of `/ready`.
    pub fn ready(&self, guardian: u8) -> Option<(u16, String)> {
        let request = http::CLIENT.get(self.local.url(node(guardian)) + "/ready");
        let (status, body) = http::send(request).ok()?;
        Some((status, String::from_utf8(body).ok()?))
    }

    /// Fails if it takes too long, or if any guardian ends meanwhile.
    pub fn wait_for<T>(&mut self, what: &str, mut look: impl FnMut(&Self) -> Option<T>) -> T {
        let since = Instant::now();
        loop {
            self.local.check_running().unwrap();
            if let Some(found) = look(self) {
                return found;
            }
            assert!(since.elapsed() < PATIENCE, "waited in vain for {what}");
            thread::sleep(Duration::from_millis(20));
        }
    }

    pub fn wait_until_live(&mut self, guardian: u8) {
        self.wait_for(&format!("guardian {guardian} to be live"), |stage| {
            stage.ready(guardian).filter(|(code, text)| *code == 200 && text == "live\n")
        });
    }

    /// Sends requests until `guardian` has certified this many more epochs.
    pub fn pass_epochs(&mut self, guardian: u8, epochs: u64) {
        let goal = self.status(guardian).unwrap().epoch + epochs;
        self.wait_for("epochs to pass", |stage| {
            stage.members.spend();
            stage.status(guardian).filter(|status| status.certified_epoch >= goal)
        });
    }

    /// Waits until `guardian` has nothing left to write, so that its files can be tampered with.
    pub fn settle(&mut self, guardian: u8) {
        self.wait_for("a guardian to be at rest", |stage| {
            let files = || ["checkpoints", PARTITION].map(|name| stage.data(guardian).join(name));
            let look = || (stage.status(guardian), files().map(|name| folder::files(&name)));
            let before = look();
            thread::sleep(Duration::from_millis(500));
            let status = before.0.as_ref()?;
            let is_done = status.mark.position.0 == stage.members.receipts() as u64
                && status.certified_epoch == status.epoch;
            (is_done && look() == before).then_some(())
        });
    }

    /// Tells part of the story while members keep spending.
    pub fn under_load(&mut self, story: impl FnOnce(&mut Self)) {
        self.members.clone().keep_spending(|| story(self));
    }

    /// Stops f others, so that nothing is answered without `guardian`, and asks for everything.
    pub fn rely_on(&mut self, guardian: u8) {
        let others = self.everyone().into_iter().filter(|other| *other != guardian);
        let stopped: Vec<_> = others.take(self.local.federation().f()).collect();
        self.kill(&stopped);
        self.members.spend();
        self.members.collect_all();
        self.members.check_all();
        self.start(&stopped);
    }

    /// All guardians end up alike, none has signed two votes for a view, and none has lied.
    fn close(&mut self) {
        self.members.check_all();
        let statuses = self.wait_for("all guardians to agree", |stage| {
            let all = stage.everyone().into_iter().map(|guardian| stage.status(guardian));
            let all: Vec<_> = all.collect::<Option<_>>()?;
            all.iter().all(|it| it.phase == Phase::Live && it.mark == all[0].mark).then_some(all)
        });
        let mut convicted = statuses.iter().flat_map(|status| &status.convicted);
        assert!(convicted.all(|guardian| self.liars.contains(guardian)), "{statuses:?}");
        assert_eq!(statuses[0].mark.position, Position(self.members.receipts() as u64));
        self.members.assert_no_convictions();
        self.witness.assert_truthful(&self.members.spent_at());
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        if !thread::panicking() {
            return;
        }
        for guardian in self.everyone() {
            let log = self.log(guardian);
            let lines: Vec<_> = log.lines().collect();
            let last = lines[lines.len().saturating_sub(15)..].join("\n");
            eprintln!("guardian {guardian}: {:?}\n{last}", self.status(guardian));
        }
    }
}

pub fn node(guardian: u8) -> Node {
    Node::Guardian(GuardianId(guardian))
}

/// Gives every guardian a first checkpoint, whose books allow for the notes that the tests mint.
fn make_up_a_past(local: &mut Local, dealt: &Dealt, scratch: &Path) -> SegmentRef {
    let entries = || (0..PAST_NOTES).map(|_| (seeds::random(), [])).collect();
    let past = runtime::Runner::new(runtime::Config::new().with_storage_directory(scratch))
        .start(|context| async { Files::open(context).await?.build(entries).await })
        .unwrap();

    let federation = &dealt.federation;
    let keyset = federation.active_keyset().id();
    let books = Books::opening(federation.id(), Position(0), keyset, Amount(1 << 40));
    let manifest = Manifest { segments: vec![past], tail: None };
    let identities: Vec<_> = dealt.guardians.iter().map(|keys| keys.identity.clone()).collect();
    let opening = Checkpoint::opening(federation, 1, books, manifest);
    let opening = opening.certify(federation, &identities);
    for node in local.guardians() {
        let data = local.layout().data(node);
        fs::remove_dir_all(&data).ok();
        folder::copy(&scratch.join(PARTITION), &data.join(PARTITION));
        initialize_from(&data, federation, &opening).unwrap();
        local.command_line(node).extend(["--threads".into(), "2".into()]);
    }
    local::confirm_folders(local).unwrap();
    past
}
