//! Puts a guardian together and runs it.

use std::{convert::Infallible, sync::Arc};

use commonware_p2p::{Receiver, Sender};
use commonware_runtime::{Handle, Spawner};
use commonware_utils::{NZU64, sync::Mutex};
use futures::future::select_all;
use harbormint_ledger::Books;
use harbormint_ordering::{self as ordering, roster};
use harbormint_protocol::{Chain, Federation, Nonce};
use harbormint_reserve::{Board, Reserve, TipKeeper};
use harbormint_store::{Files, Manifest, Store, transfer};
use harbormint_transport::{
    fair::Rewarded,
    keys::{self, PeerKey},
};
use harbormint_worker::Pool;
use tokio::sync::{Mutex as AsyncMutex, Semaphore, mpsc, watch};

use crate::{
    Channels, Checkpoint, Controls, Error, Monitor, Runtime, Setup,
    amend::{self, Amender, Keyring},
    apply::{
        announce::{self, Announcer},
        applier::Applier,
        catch_up::{self, CatchUp},
        follow::{self, Stages},
    },
    checkpoint::{
        self, certifier,
        offers::Offers,
        store::{self, CheckpointStore},
    },
    clients::resources::Commons,
    connect,
    cpu_pool::CpuPool,
    evidence::{self, EvidencePool},
    lag::Lag,
    lane::{
        backpressure::Backpressure,
        departure,
        payout_room::PayoutRoom,
        spread::{self, Spreader},
        unapplied::Unapplied,
        validate::{LaneQuota, Validation, Validator},
    },
    limits::{
        CLAIMS_QUEUED_MAX, LANE_QUEUE_ENTRY_BYTES, RESERVE_CALLS_MAX, SCRUB_BYTES_PER_S,
        STRETCHES_AHEAD_MAX, UNSIGNED_BYTES_MAX, WATCHES_BYTES_MAX,
    },
    metrics::Metrics,
    payouts::{self, Payer},
    readiness::{self, Observer},
    recovery_io::{
        era::{gossip::Gossip, handover::EraFile, pledge::Pledge},
        folder,
        freshness::{
            check::{FreshnessCheck, FreshnessSources},
            history::History,
            recorded_tips::TipTask,
            recording::BlockRecorder,
            roll_call::RollCall,
        },
        lost_history::{self, LostHistory},
        peers::{self, Inquirer},
        quarantine,
        reserve_cursor::{self, CursorWatch, claims, report},
    },
    seat::Seat,
    serve::{
        admit::Admission,
        intake::Intake,
        session::{self, Server},
        workers::WorkerDoor,
    },
    sign::{Signer, watches::Watches},
    state::{self, Ledger, LedgerWriter, State},
    status::Instruments,
};

/// A stage's struct, in which each field that is only named gets a clone of that variable.
macro_rules! stage {
    (@field $field:ident) => { $field.clone() };
    (@field $field:ident $value:expr) => { $value };
    ($stage:ident { $($field:ident $(: $value:expr)?),* $(,)? }) => {
        $stage { $($field: stage!(@field $field $($value)?)),* }
    };
}

type Task = Handle<Result<Infallible, Error>>;

/// Runs a guardian until something stops it.
pub async fn run<E: Runtime>(
    context: E,
    setup: Setup<impl Reserve + TipKeeper + Board>,
) -> Result<Infallible, Error> {
    let channels = connect(&context, &setup).await?;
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
    let Setup { federation: shared, keys, reserve, controls, run_file, .. } = setup;
    let Controls { disk, links, departure, ballots, staging, pulse, publisher, .. } = controls;
    let monitor = Monitor::clone(&publisher);
    // The process takes amendments from anyone, to find guardians that have moved. A signed restart may
    // have lost those, and which batches are valid depends on the keysets. So this copy follows only the ledger.
    let federation = Arc::new(Federation::clone(&shared));
    federation.rely_on(&Chain::default());
    let me = federation.find(&keys.identity.public()).ok_or(Error::ForeignKeys)?;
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

    let mut era_file = EraFile::open(&context, &quarantine, &federation, &run_file).await?;

    let (eras, answered_height) = (era_file.eras.clone(), era_file.answered_height);
    let set_aside = era_file.set_aside;
    let seat = Arc::new(stage!(Seat { federation, keys, me, eras }));

    // The ledger. It starts out empty, and `follow` fills it from the newest checkpoint.
    let files = Files::open_with(context.child("store"), quarantine.clone()).await?;
    let (empty, index_bytes) = (Manifest::default(), setup.memory.index_bytes);
    let store = Store::open(context.child("salt"), files.clone(), &empty, index_bytes).await?;
    let state = LedgerWriter::new(State { books: Books::new(federation.id()), store });
    let ledger = state.reader().clone();
    let metrics = Arc::new(Metrics::new(&context));
    let gauges = Arc::new(readiness::Gauges::new(&context));

    // The queues between the stages.
    let lane_window_bytes = setup.memory.lane_window_bytes(federation.n());
    let (lane, admitted) = mpsc::channel(lane_window_bytes / LANE_QUEUE_ENTRY_BYTES);
    let (claims, claimed) = mpsc::channel(CLAIMS_QUEUED_MAX);
    let (unsaved, convictions) = mpsc::unbounded_channel();
    let (decisions, decided) = mpsc::channel(STRETCHES_AHEAD_MAX);
    let (show_eras, shown_eras) = mpsc::channel(1);
    let (go_live, live) = watch::channel(false);
    let (hear_tips, tips) = watch::channel(None);

    // Verifying and signing.
    let watches = Watches::new(context.current(), setup.memory.part(16, WATCHES_BYTES_MAX));
    let (watches, lag) = (Arc::new(Mutex::new(watches)), Lag::default());
    let keyring = Arc::new(Keyring::new(federation.clone(), me, keys.clone()));
    let meter = metrics.clone();
    let charge = move |class, cost| meter.charge_worker(class, cost);
    let workers = Pool::start(context.child("workers"), keyring.keys(), setup.cores, charge);
    let signer = Arc::new(Signer::new(
        context.child("signer"),
        federation.clone(),
        workers.clone(),
        watches.clone(),
        lag.clone(),
        metrics.clone(),
        setup.memory.part(16, UNSIGNED_BYTES_MAX),
    ));
    let pool = Arc::new(CpuPool::new(context.child("pool"), metrics.clone(), setup.cores));
    let evidence = Arc::new(stage!(EvidencePool {
        context: context.child("evidence"),
        federation,
        pool,
        monitor: publisher.clone(),
        metrics,
        unsaved
    }));

    // Ordering.
    let kept = store::load(&context, &quarantine, &federation).await;
    if let Err(Error::ForeignFile(_)) = kept {
        era_file.seek_later(&context, &federation, (&reserve, &controls.eras)).await?;
    }
    let kept = kept?;
    kept.iter().for_each(|kept| files.expect_whole(&kept.checkpoint.manifest));
    let newest = kept.back().map(|newest| newest.checkpoint.frontier.clone());
    let config = ordering::Config {
        namespace: federation.id().0,
        restart: eras.beginning().copied(),
        signer: keys::signer(&keys.identity),
        roster: roster.clone(),
        former_rosters: Result::from_iter(
            federation.under_each_roster().skip(1).map(|it| ordering::roster(&it)),
        )?,
        frontier: newest.unwrap_or_else(|| Checkpoint::genesis(&federation).frontier),
        replay_from: store::fallback(&kept, &files).await?,
        timing: setup.timing,
        window: checkpoint::window(federation.charter().epochs),
        quarantine: quarantine.clone(),
        undelivered_bytes_max: setup.memory.part(16, ordering::limits::UNDELIVERED_BYTES_MAX),
        lane_window_bytes,
    };
    let validator = Validator(Arc::new(stage!(Validation {
        context: context.child("validate"),
        federation,
        monitor,
        workers,
        signer,
        pool,
        lag,
        metrics,
        lanes: (0..federation.n()).map(|_| LaneQuota::new()).collect(),
    })));
    let (ordering, events) =
        ordering::start(context.child("ordering"), config, validator, channels.ordering).await?;
    lag.attach(&ordering);
    publisher.attach(Instruments {
        metrics: Arc::downgrade(&metrics),
        ledger: Arc::<Ledger<E>>::downgrade(&ledger),
        workers: workers.clone(),
        heard: ordering.heard(),
        muted_until: channels.checkpoints.1.muter().policer().muted_until(),
    });

    // Checkpoints.
    let peers = roster.iter().filter(|peer| **peer != roster[me.index()]).cloned().collect();
    let config = transfer::Config { peers, donate_bytes_per_s: setup.donate_bytes_per_s };
    let fetcher =
        transfer::start(context.child("transfer"), files.clone(), config, channels.transfer);
    let offers = Arc::new(Mutex::new(Offers::new(federation.n(), &kept)));
    let checkpoints = Arc::new(AsyncMutex::new(stage!(CheckpointStore {
        context: context.child("checkpoints"),
        kept: kept,
        files,
        ordering,
        offers,
        quarantine,
        is_sealed: eras.is_sealed(),
        is_disk_tight: disk.is_tight(),
        monitor: publisher.clone(),
        metrics
    })));
    let (desk, certifier) = certifier::open(
        context.child("certifier"),
        seat.clone(),
        evidence.clone(),
        lag.clone(),
        roster.clone(),
        checkpoints.clone(),
        channels.checkpoints,
    )
    .await;

    // Noticing disks that have gone back, here or at the reserve.
    let lost_history = Arc::new(LostHistory::new(
        context.child("lost_history"),
        seat.clone(),
        ledger.clone(),
        pool.clone(),
        monitor.clone(),
        metrics.clone(),
    ));
    lost_history.resume_halt(&quarantine).await?;
    let cursor = Arc::new(stage!(CursorWatch {
        context: context.child("cursor"),
        seat,
        monitor: publisher.clone(),
        metrics,
        calls: Semaphore::new(RESERVE_CALLS_MAX),
        signals: Default::default()
    }));
    let mut nonce = Nonce([0; 32]);
    context.child("nonces").fill_bytes(&mut nonce.0);
    let roll_call = Arc::new(RollCall::new(
        seat.clone(),
        monitor.clone(),
        pool.clone(),
        ordering.clone(),
        nonce,
    ));
    let (due_handover, handover) = watch::channel(None);
    let follow_eras = era_file.follow(
        context.child("eras"),
        seat.clone(),
        (controls.eras, controls.handovers),
        reserve.clone(),
        (ordering.status(), monitor.clone()),
        (shown_eras, handover),
    );
    let gossip = stage!(Gossip {
        context: context.child("gossip"),
        seat,
        pool,
        ordering,
        later: show_eras,
        gathered: eras.clone(),
        told: 0
    });
    let (sender, inquiries) = channels.receipts;
    let inquirer = stage!(Inquirer {
        seat,
        monitor,
        lost_history,
        gossip: gossip,
        roll_call,
        position_call: controls.roll_call,
        roster,
        sender: sender,
        inquiry: None
    });
    let commons = Commons::start(
        front.child("commons"),
        setup.free_time_per_second,
        &setup.gateways,
        setup.memory,
    );
    let recorder = BlockRecorder::open(
        context.child("securing"),
        &setup.folder,
        (eras.current(), answered_height),
        &ordering,
        metrics.clone(),
    );
    let recorder = Arc::new(recorder.await?);
    let history = Arc::new(History::new(seat.clone(), ledger.clone(), ordering.clone()));
    let unapplied = Unapplied::default();
    let tip_task = stage!(TipTask {
        context: context.child("tips"),
        seat,
        monitor,
        pool,
        cursor,
        unapplied,
        lag,
        reserve,
        ordering,
        history,
        recorder,
        run_file
    });
    let sources = stage!(FreshnessSources {
        history,
        lost_history,
        roll_call,
        recorder,
        run_file,
        answered_height,
        set_aside,
        rows: tips
    });
    let freshness = FreshnessCheck::new(
        context.child("freshness"),
        seat.clone(),
        monitor.clone(),
        ordering.clone(),
        sources,
    );

    // A request's way in.
    let payout_room = Arc::new(PayoutRoom::new(federation.unpaid_per_lane_max()));
    let rewarded = Arc::new(Rewarded::default());
    let backpressure = Arc::new(stage!(Backpressure {
        workers,
        unapplied,
        lane,
        lag,
        disk,
        departure,
        are_peers_short_of_disk: false.into()
    }));
    let admission = stage!(Admission {
        context: context.child("admit"),
        backpressure,
        payout_room,
        cursor,
        watches,
        signer,
        workers,
        own_cores: setup.cores.get(),
        lane,
        claims,
        metrics
    });
    let intake = stage!(Intake {
        context: context.child("intake"),
        federation,
        ledger,
        notice_pages: Default::default(),
        watches,
        rewarded,
        admission: admission,
        metrics
    });
    let worker_door =
        stage!(WorkerDoor { context: context.child("door"), list: setup.workers, workers });
    let server = Arc::new(stage!(Server {
        context: context.child("pipeline"),
        seat,
        monitor,
        links,
        intake: intake,
        signer,
        cursor,
        lost_history,
        evidence,
        worker_door: worker_door,
        metrics
    }));
    let sessions = session::listen(
        front.child("clients"),
        server,
        reserve.clone(),
        listener,
        commons,
        setup.sessions_max,
        live,
    );
    let spreader = stage!(Spreader {
        context: context.child("spread"),
        me,
        federation,
        signer,
        workers,
        unapplied,
        lag,
        metrics
    });

    // Its way out, once it is ordered.
    let applier = Arc::new(stage!(Applier {
        context: context.child("apply"),
        seat,
        state: state,
        keyring,
        workers,
        cursor,
        payout_room,
        monitor: publisher.clone(),
        metrics
    }));
    let catch_up = CatchUp { applier, desk, checkpoints, fetcher: fetcher.clone() };
    let (pledge, keep_pledge) =
        Pledge::new(context.child("pledge"), eras.current(), reserve.clone());
    let stages = stage!(Stages {
        pledge: pledge,
        catch_up: catch_up,
        freshness: freshness,
        history,
        lost_history,
        evidence,
        lag,
        lane,
        staging,
        announcer: decisions,
        due_handover: due_handover
    });
    let follow = follow::run(stages, events, ordering.clone(), go_live);
    let announcer = stage!(Announcer { me, watches, rewarded, signer, metrics });
    let payer = Arc::new(stage!(Payer {
        context: context.child("payouts"),
        seat,
        ledger,
        cursor,
        lane,
        lag,
        monitor
    }));

    // Operators.
    let amender = Arc::new(stage!(Amender {
        context: context.child("amend"),
        seat,
        keyring,
        ballots,
        staging,
        lane,
        pool,
        evidence,
        cursor,
        monitor
    }));
    let observer = stage!(Observer {
        context: context.child("readiness"),
        federation,
        backpressure,
        disk,
        lag,
        pulse,
        monitor: publisher
    });
    let leave = departure::run(
        context.child("departure"),
        departure,
        me,
        monitor.clone(),
        ordering.clone(),
    );
    let sweep = quarantine::run(
        context.child("quarantine"),
        monitor,
        metrics.clone(),
        quarantine.clone(),
        files.clone(),
    );
    let show_index = state::show_index(context.child("index"), ledger, metrics, files.clone());

    let scrub = files.clone().scrub(NZU64!(SCRUB_BYTES_PER_S));
    context.child("scrub").spawn(|_| scrub);
    first_failure([
        // It sets the ledger's pace, so it waits for no other task, and keeps its caches.
        context.child("follow").dedicated().spawn(|_| own_failure(follow)),
        spawn(&context, "announce", announce::run(announcer, decided)),
        spawn(&context, "rows", tip_task.run(hear_tips)),
        spawn(&context, "anchor", recorder.keep_anchoring()),
        spawn(&context, "eras", follow_eras),
        spawn(&context, "pledge", keep_pledge),
        spawn(&context, "certifier", certifier),
        spawn(&context, "readiness", readiness::run(observer, ordering.clone(), gauges)),
        spawn(&context, "repair", catch_up::repair(files.clone(), fetcher)),
        spawn(&context, "quarantine", sweep),
        spawn(&context, "index", show_index),
        spawn(&context, "reads", async move { Err(files.failure().await.into()) }),
        spawn(&front, "sessions", sessions),
        spawn(&context, "pin", reserve_cursor::run(cursor.clone(), lane.clone(), reserve.clone())),
        spawn(&context, "report", report::run(cursor.clone(), reserve.clone())),
        spawn(&context, "amend", amend::run(amender.clone(), reserve.clone())),
        spawn(&context, "remind", amend::remind_reserve(amender, reserve.clone())),
        spawn(&context, "claims", claims::run(cursor, watches, lane, reserve.clone(), claimed)),
        spawn(&context, "repay", payouts::repay::run(payer.clone(), reserve.clone())),
        spawn(&context, "departure", leave),
        spawn(&context, "spread", spread::run(spreader, admitted, ordering)),
        spawn(&context, "inquiries", peers::run(inquirer, context.child("peers"), inquiries)),
        spawn(&context, "search", lost_history::search::run(lost_history.clone())),
        spawn(&context, "compare", lost_history::reserve::run(lost_history, reserve.clone())),
        spawn(&context, "payouts", payouts::run(payer, reserve)),
        spawn(&context, "evidence_pool", evidence::run(evidence, quarantine, convictions)),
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
