//! Puts a guardian together and runs it.

use std::{
    convert::Infallible,
    net::SocketAddr,
    num::{NonZeroU64, NonZeroUsize},
    sync::Arc,
    time::Duration,
};

use commonware_p2p::{Receiver, Sender};
use commonware_runtime::{Clock, Handle, Network, Resolver, Spawner, Storage};
use commonware_utils::{NZU64, sync::Mutex};
use futures::future::select_all;
use harbormint_crypto::ed25519::PublicKey;
use harbormint_disk::Folder;
use harbormint_ledger::Books;
use harbormint_ordering::{self as ordering, Timing, roster};
use harbormint_protocol::{Chain, Federation, GuardianKeys, Nonce};
use harbormint_reserve::{Board, Reserve, TipKeeper};
use harbormint_store::{Files, Manifest, Store, transfer};
use harbormint_transport::{
    fair::Rewarded,
    keys::{self, PeerKey},
};
use harbormint_worker::{Keys, Pool};
use rand_core::CryptoRng;
use tokio::sync::{Mutex as AsyncMutex, Semaphore, mpsc, watch};

use crate::{
    Channels, Checkpoint, Error, Memory, Monitor, RunFile, WorkerList, amend,
    apply::{announce, follow},
    checkpoint::{
        self,
        catch_up::{self, CatchUp},
        certifier,
        offers::Offers,
        store::{self, CheckpointStore},
    },
    connect,
    cpu_pool::CpuPool,
    evidence::pool,
    guardian::Guardian,
    lane::{
        lag::Lag,
        spread,
        unapplied::Unapplied,
        validate::{LaneQuota, Validation, Validator},
    },
    limits::{
        CLAIMS_QUEUED_MAX, LANE_QUEUE_ENTRY_BYTES, RESERVE_CALLS_MAX, SCRUB_BYTES_PER_S,
        STRETCHES_AHEAD_MAX, UNSIGNED_BYTES_MAX, WATCHES_BYTES_MAX,
    },
    lock::WriterFirst,
    memory,
    metrics::Metrics,
    payouts::{self, PayoutRoom},
    readiness,
    recovery_io::{
        era::{gossip::Gossip, handover::EraFile},
        folder,
        freshness::{
            check::FreshnessSources, history::History, recorded_tips::TipTask,
            recording::BlockRecorder, roll_call::RollCall,
        },
        lost_history::{self, LostHistory},
        quarantine, reserve_cursor,
    },
    serve::{resources::Commons, session, workers::WorkerDoor},
    sign::{Signer, watches::Watches},
    state::State,
    status::Instruments,
};

/// What a guardian needs from a commonware runtime.
pub trait Runtime:
    Spawner + Clock + Storage + Network + Resolver + commonware_runtime::Metrics + CryptoRng
{
}

impl<E> Runtime for E where
    E: Spawner + Clock + Storage + Network + Resolver + commonware_runtime::Metrics + CryptoRng
{
}

/// All that a guardian is given.
#[derive(Clone)]
pub struct Setup<R> {
    /// The federation file.
    pub federation: Arc<Federation>,
    /// This guardian's secrets. The caller has checked them with [`GuardianKeys::owner`].
    pub keys: Arc<GuardianKeys>,
    /// Where the runtime's storage lies.
    pub folder: Folder,
    /// What outlasts the process, but neither a reboot nor a backup.
    pub run_file: RunFile,
    /// Where the backing is kept.
    pub reserve: R,
    /// Where to listen for the other guardians.
    pub listen_peers: SocketAddr,
    /// Where to listen for gateways and wallets.
    pub listen_clients: SocketAddr,
    /// Where to dial each guardian, in roster order, if not at the address that it has now.
    pub peers: Option<Vec<String>>,
    /// How many cores may do curve arithmetic at once.
    pub cores: NonZeroUsize,
    /// The machines that may do it too.
    pub workers: watch::Receiver<WorkerList>,
    /// How much memory it may use.
    pub memory: Memory,
    /// How many clients may be connected at once.
    pub sessions_max: usize,
    /// The time that they may take each second, beyond what accepted requests have earned them.
    pub free_time_per_second: Duration,
    /// The gateways that need not earn their time first.
    pub gateways: Vec<PublicKey>,
    /// Ordering's timeouts.
    pub timing: Timing,
    /// The most that it sends to guardians that are catching up.
    pub donate_bytes_per_s: NonZeroU64,
    /// Where it shows how it is doing.
    pub monitor: Monitor,
}

type Task = Handle<Result<Infallible, Error>>;

/// Runs a guardian until something stops it.
pub async fn run<E: Runtime>(
    context: E,
    setup: Setup<impl Reserve + TipKeeper + Board>,
) -> Result<Infallible, Error> {
    let channels = connect(&context, &setup)?;
    run_on(context.child("clients"), context, setup, channels).await
}

/// Like [`run`], over channels that the caller has made.
///
/// Strangers' sessions run on `front`. If that is another runtime than `context`, then votes, the
/// log, applying and established sessions share no thread with them.
pub async fn run_on<E: Runtime>(
    front: E,
    context: E,
    setup: Setup<impl Reserve + TipKeeper + Board>,
    channels: Channels<impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>>,
) -> Result<Infallible, Error> {
    let Setup { federation: shared, keys, reserve, monitor, .. } = setup;
    // The process takes amendments from anyone, to find guardians that have moved. A signed restart may
    // have lost those, and which batches are valid depends on the keysets. So this copy follows only the ledger.
    let federation = Arc::new(Federation::clone(&shared));
    federation.rely_on(&Chain::default());
    let me = federation.charter().find(&keys.identity.public()).ok_or(Error::ForeignKeys)?;
    let roster = roster(&federation)?;
    // Before anything that may take long, since the network is up.
    let mut channels = channels.guard(&context, &roster, setup.memory);
    let upgraded = channels.hear_quorum(&context, federation.t());
    folder::claim(&context, &setup.folder, &federation, upgraded).await?;
    folder::occupy(&context, &setup.folder, &keys).await?;
    let quarantine = setup.folder.quarantine();
    let listener = front.bind(setup.listen_clients).await;
    let listener =
        listener.map_err(|error| Error::Listen(setup.listen_clients, error.to_string()))?;

    let era_file = EraFile::open(&context, &quarantine, &federation, &setup.run_file).await?;
    [&shared, &federation].iter().for_each(|it| it.follow_successors(era_file.eras.successors()));

    // The state starts out empty. `follow` fills it from the newest checkpoint.
    let files = Files::open_with(context.child("store"), quarantine.clone()).await?;
    let (empty, index_bytes) = (Manifest::default(), setup.memory.index_bytes);
    let store = Store::open(context.child("salt"), files.clone(), &empty, index_bytes).await?;
    let metrics = Arc::new(Metrics::new(&context));
    let gauges = Arc::new(readiness::Gauges::new(&context));
    let lane_window_bytes = setup.memory.lane_window_bytes(federation.n());
    let (lane, admitted) = mpsc::channel(lane_window_bytes / LANE_QUEUE_ENTRY_BYTES);
    let (claims, claimed) = mpsc::channel(CLAIMS_QUEUED_MAX);
    let (evidence_pool, convictions) = mpsc::unbounded_channel();
    let watches = Watches::new(context.current(), setup.memory.part(16, WATCHES_BYTES_MAX));
    let (watches, lag) = (Arc::new(Mutex::new(watches)), Lag::default());
    let shares = Keys::new(federation.clone(), keys.shares.clone());
    let meter = metrics.clone();
    let charge = move |class, cost| meter.charge_worker(class, cost);
    let workers = Pool::start(context.child("workers"), shares, setup.cores, charge);
    let signer = Signer::new(
        context.child("signer"),
        federation.clone(),
        workers.clone(),
        watches.clone(),
        lag.clone(),
        metrics.clone(),
        setup.memory.part(16, UNSIGNED_BYTES_MAX),
    );
    let guardian = Arc::new(Guardian {
        context: context.child("pipeline"),
        federation: federation.clone(),
        keyring: Arc::new(amend::Keyring::new(federation.clone(), me, keys.clone())),
        keys,
        me,
        eras: era_file.eras.clone(),
        state: WriterFirst::new(State { books: Books::new(federation.id()), store }),
        watches,
        rewarded: Rewarded::default(),
        lag,
        lost_history: LostHistory::default(),
        pool: Arc::new(CpuPool::new(context.child("pool"), metrics.clone(), setup.cores)),
        worker_door: WorkerDoor {
            context: context.child("door"),
            list: setup.workers,
            workers: workers.clone(),
        },
        workers,
        signer: Arc::new(signer),
        reserve_calls: Semaphore::new(RESERVE_CALLS_MAX),
        own_cores: setup.cores.get(),
        lane,
        unapplied: Unapplied::default(),
        payout_room: PayoutRoom::new(federation.unpaid_per_lane_max()),
        pin: reserve_cursor::Signals::default(),
        claims,
        evidence_pool,
        monitor,
        metrics,
    });

    let kept = store::load(&context, &quarantine, &federation).await?;
    kept.iter().for_each(|kept| files.expect_whole(&kept.checkpoint.manifest));
    let newest = kept.back().map(|newest| newest.checkpoint.frontier.clone());
    let config = ordering::Config {
        namespace: federation.id().0,
        restart: guardian.eras.restarts().last().copied(),
        signer: keys::signer(&guardian.keys.identity),
        roster: roster.clone(),
        frontier: newest.unwrap_or_else(|| Checkpoint::genesis(&federation).frontier),
        replay_from: store::fallback(&kept, &files).await?,
        timing: setup.timing,
        window: checkpoint::window(federation.charter().epochs),
        quarantine: quarantine.clone(),
        undelivered_bytes_max: setup.memory.part(16, ordering::limits::UNDELIVERED_BYTES_MAX),
        lane_window_bytes,
    };
    let validator = Validator(Arc::new(Validation {
        context: context.child("validate"),
        federation: federation.clone(),
        amendments: guardian.monitor.ballots.ledger.clone(),
        workers: guardian.workers.clone(),
        signer: guardian.signer.clone(),
        pool: guardian.pool.clone(),
        lag: guardian.lag.clone(),
        metrics: guardian.metrics.clone(),
        lanes: (0..federation.n()).map(|_| LaneQuota::new()).collect(),
    }));
    let (ordering, events) =
        ordering::start(context.child("ordering"), config, validator, channels.ordering).await?;
    guardian.lag.attach(&ordering);
    let metrics = Arc::downgrade(&guardian.metrics);
    let ledger = Arc::<Guardian<E>>::downgrade(&guardian);
    let muted_until = channels.checkpoints.1.muter().policer().muted_until();
    guardian.monitor.attach(Instruments {
        metrics,
        ledger,
        workers: guardian.workers.clone(),
        heard: ordering.heard(),
        muted_until,
    });

    let peers = roster.iter().filter(|peer| **peer != roster[me.index()]).cloned().collect();
    let config = transfer::Config { peers, donate_bytes_per_s: setup.donate_bytes_per_s };
    let fetcher =
        transfer::start(context.child("transfer"), files.clone(), config, channels.transfer);
    let offers = Arc::new(Mutex::new(Offers::new(federation.n(), &kept)));
    let checkpoints = CheckpointStore {
        kept,
        files: files.clone(),
        ordering: ordering.clone(),
        offers,
        quarantine: quarantine.clone(),
    };
    let checkpoints = Arc::new(AsyncMutex::new(checkpoints));
    guardian.resume_halt(&quarantine).await?;
    let mut rng = context.child("nonces");
    let mut nonce = Nonce([0; 32]);
    rng.fill_bytes(&mut nonce.0);
    let roll_call = Arc::new(RollCall::new(guardian.clone(), ordering.clone(), nonce));
    let (show_eras, shown_eras) = mpsc::channel(1);
    let answered_height = era_file.answered_height;
    let eras = era_file.follow(guardian.clone(), reserve.clone(), ordering.status(), shown_eras);
    let gossip = Gossip {
        guardian: guardian.clone(),
        ordering: ordering.clone(),
        later: show_eras,
        gathered: guardian.eras.clone(),
        told: 0,
    };
    let inquiries =
        lost_history::peers::run(rng, gossip, roll_call.clone(), roster.clone(), channels.receipts);
    let (desk, certifier) =
        certifier::open(guardian.clone(), roster, checkpoints.clone(), channels.checkpoints).await;
    let catch_up =
        CatchUp { guardian: guardian.clone(), desk, checkpoints, fetcher: fetcher.clone() };
    let commons = Commons::start(
        front.child("commons"),
        setup.free_time_per_second,
        &setup.gateways,
        setup.memory,
    );
    let (announcer, decided) = mpsc::channel(STRETCHES_AHEAD_MAX);
    let (go_live, live) = watch::channel(false);
    let (hear_tips, rows) = watch::channel(None);
    let era = guardian.eras.current();
    let recorder = BlockRecorder::open(
        context.child("securing"),
        &setup.folder,
        (era, answered_height),
        &ordering,
        guardian.metrics.clone(),
    );
    let recorder = Arc::new(recorder.await?);
    let (history, run_file) =
        (Arc::new(History::new(guardian.clone(), ordering.clone())), setup.run_file);
    let tip_task = TipTask {
        guardian: guardian.clone(),
        reserve: reserve.clone(),
        ordering: ordering.clone(),
        history: history.clone(),
        recorder: recorder.clone(),
        run_file: run_file.clone(),
    };
    let sources = FreshnessSources {
        history,
        roll_call,
        recorder: recorder.clone(),
        run_file,
        answered_height,
        rows,
    };

    let scrub = files.clone().scrub(NZU64!(SCRUB_BYTES_PER_S));
    context.child("scrub").spawn(|_| scrub);
    let follow = follow::run(catch_up, events, ordering.clone(), announcer, sources, go_live);
    first_failure([
        // It sets the ledger's pace, so it waits for no other task, and keeps its caches.
        context.child("follow").dedicated().spawn(|_| own_failure(follow)),
        spawn(&context, "announce", announce::run(guardian.clone(), decided)),
        spawn(&context, "rows", tip_task.run(hear_tips)),
        spawn(&context, "anchor", recorder.keep_anchoring()),
        spawn(&context, "eras", eras),
        spawn(&context, "certifier", certifier),
        spawn(&context, "readiness", readiness::run(guardian.clone(), ordering.clone(), gauges)),
        spawn(&context, "repair", catch_up::repair(files.clone(), fetcher)),
        spawn(
            &context,
            "quarantine",
            quarantine::run(guardian.clone(), quarantine.clone(), files.clone()),
        ),
        spawn(&context, "index", memory::show_index(guardian.clone(), files.clone())),
        spawn(&context, "reads", async move { Err(files.failure().await.into()) }),
        spawn(
            &front,
            "sessions",
            session::listen(
                front.child("clients"),
                guardian.clone(),
                reserve.clone(),
                listener,
                commons,
                setup.sessions_max,
                live,
            ),
        ),
        spawn(&context, "pin", reserve_cursor::run(guardian.clone(), reserve.clone())),
        spawn(&context, "report", reserve_cursor::report::run(guardian.clone(), reserve.clone())),
        spawn(&context, "amend", amend::run(guardian.clone(), reserve.clone())),
        spawn(&context, "remind", amend::remind_reserve(guardian.clone(), reserve.clone())),
        spawn(
            &context,
            "claims",
            reserve_cursor::claims::run(guardian.clone(), reserve.clone(), claimed),
        ),
        spawn(&context, "repay", reserve_cursor::repay::run(guardian.clone(), reserve.clone())),
        spawn(&context, "spread", spread::run(guardian.clone(), admitted, ordering)),
        spawn(&context, "inquiries", inquiries),
        spawn(&context, "search", lost_history::search::run(guardian.clone())),
        spawn(&context, "compare", lost_history::reserve::run(guardian.clone(), reserve.clone())),
        spawn(&context, "payouts", payouts::run(guardian.clone(), reserve)),
        spawn(&context, "evidence_pool", pool::run(guardian, quarantine, convictions)),
    ])
    .await
}

fn spawn(
    context: &impl Spawner,
    name: &'static str,
    task: impl Future<Output = Result<Infallible, Error>> + Send + 'static,
) -> Task {
    context.child(name).spawn(|_| own_failure(task))
}

async fn own_failure(
    task: impl Future<Output = Result<Infallible, Error>>,
) -> Result<Infallible, Error> {
    match task.await {
        // It only saw another task end. That one has the reason.
        Err(Error::Stopped) => std::future::pending().await,
        failure => failure,
    }
}

async fn first_failure(tasks: impl IntoIterator<Item = Task>) -> Result<Infallible, Error> {
    let (failure, _, others) = select_all(tasks).await;
    others.iter().for_each(Handle::abort);
    failure.unwrap_or(Err(Error::Stopped))
}
