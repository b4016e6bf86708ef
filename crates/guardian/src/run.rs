//! Puts a guardian together and runs it.

use std::{
    convert::Infallible,
    net::SocketAddr,
    num::{NonZeroU64, NonZeroUsize},
    sync::Arc,
};

use commonware_p2p::{Receiver, Sender};
use commonware_runtime::{Clock, Handle, Network, Resolver, Spawner, Storage};
use commonware_utils::{NZU64, sync::Mutex};
use futures::future::select_all;
use harbormint_ledger::Books;
use harbormint_ordering::{self as ordering, Timing};
use harbormint_protocol::{Federation, GuardianKeys};
use harbormint_reserve::Reserve;
use harbormint_store::{Files, Manifest, Store, transfer};
use harbormint_transport::{
    keys::{self, PeerKey},
    peers,
};
use rand_core::CryptoRng;
use tokio::sync::{Mutex as AsyncMutex, RwLock, Semaphore, mpsc, watch};

use crate::{
    Checkpoint, Error, Monitor, admit,
    checkpoint::{
        catch_up::{self, CatchUp},
        notary,
        offers::Offers,
        shelf::{self, Shelf},
        wire,
    },
    docket, folder, follow,
    gates::Gates,
    guardian::Guardian,
    lag::Lag,
    limits::{LANE_QUEUE_ENTRIES_MAX, SCRUB_BYTES_PER_S, SHARED_QUEUE_REQUESTS_MAX, SIGN_JOBS_MAX},
    metrics::Metrics,
    misconduct::roster,
    payouts,
    pool::Pool,
    session,
    sign::DraftBudget,
    spread,
    state::State,
    status::Instruments,
    validate::{self, Validator},
    watches::Watches,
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
    /// Where the backing is kept.
    pub reserve: R,
    /// Where to listen for the other guardians.
    pub listen_peers: SocketAddr,
    /// Where to listen for gateways and wallets.
    pub listen_clients: SocketAddr,
    /// Where to dial each guardian, in roster order.
    pub peers: Vec<String>,
    /// How many cores may do curve arithmetic at once.
    pub cores: NonZeroUsize,
    /// How many clients may be connected at once.
    pub sessions_max: usize,
    /// Ordering's timeouts.
    pub timing: Timing,
    /// The most that it sends to guardians that are catching up.
    pub donate_bytes_per_s: NonZeroU64,
    /// Where it shows how it is doing.
    pub monitor: Monitor,
}

/// A guardian's channels to its peers.
pub struct Channels<S, R> {
    /// Lanes and votes.
    pub ordering: ordering::Channels<S, R>,
    /// Signatures on checkpoints.
    pub checkpoints: (S, R),
    /// Segment files.
    pub transfer: (S, R),
}

type Task = Handle<Result<Infallible, Error>>;

/// Runs a guardian until something stops it.
pub async fn run<E: Runtime>(context: E, setup: Setup<impl Reserve>) -> Result<Infallible, Error> {
    let channels = connect(&context, &setup)?;
    run_on(context, setup, channels).await
}

/// Starts the network among the guardians.
pub fn connect<E: Runtime, R>(
    context: &E,
    setup: &Setup<R>,
) -> Result<Channels<peers::Sender<E>, peers::Receiver>, Error> {
    let identities = setup.federation.charter().guardians.iter().map(|guardian| guardian.identity);
    let config = peers::Config {
        namespace: setup.federation.id().0.to_vec(),
        identity: setup.keys.identity.clone(),
        listen: setup.listen_peers,
        roster: identities.zip(setup.peers.iter().cloned()).collect(),
        message_bytes_max: (ordering::MESSAGE_BYTES_MAX as u32).max(transfer::MESSAGE_BYTES_MAX),
    };
    let (mut network, _) = peers::network(context.child("peers"), config)?;
    let mut numbers = 0..;
    let mut register = |quota| network.register(numbers.next().expect("it has no end"), quota);
    let channels = Channels {
        ordering: ordering::channel_quotas().map(&mut register),
        checkpoints: register(wire::QUOTA),
        transfer: register(transfer::QUOTA),
    };
    network.start();
    Ok(channels)
}

/// Like [`run`], over channels that the caller has made.
pub async fn run_on<E: Runtime>(
    context: E,
    setup: Setup<impl Reserve>,
    channels: Channels<impl Sender<PublicKey = PeerKey>, impl Receiver<PublicKey = PeerKey>>,
) -> Result<Infallible, Error> {
    let Setup { federation, keys, reserve, monitor, .. } = setup;
    let me = federation.charter().find(&keys.identity.public()).ok_or(Error::ForeignKeys)?;
    let roster = roster(&federation)?;
    folder::claim(&context, &federation).await?;
    let listener = context.bind(setup.listen_clients).await;
    let listener =
        listener.map_err(|error| Error::Listen(setup.listen_clients, error.to_string()))?;

    // The state starts out empty. `follow` fills it from the newest checkpoint.
    let files = Files::open(context.child("store")).await?;
    let store = Store::open(context.child("salt"), files.clone(), &Manifest::default()).await?;
    let metrics = Arc::new(Metrics::new(&context));
    let (shared_batches, staked) = mpsc::channel(SHARED_QUEUE_REQUESTS_MAX);
    let (lane, admitted) = mpsc::channel(LANE_QUEUE_ENTRIES_MAX);
    let (docket, convictions) = mpsc::unbounded_channel();
    let guardian = Arc::new(Guardian {
        context: context.child("pipeline"),
        federation: federation.clone(),
        keys,
        me,
        state: RwLock::new(State { books: Books::new(federation.id()), store }),
        watches: Mutex::new(Watches::new(context.current())),
        lag: Lag::default(),
        pool: Pool::new(context.child("pool"), metrics.clone(), setup.cores),
        gates: Gates::new(setup.cores.get()),
        shared_batches,
        draft_budget: DraftBudget::new(federation.n(), setup.cores.get()),
        sign_jobs: Arc::new(Semaphore::new(SIGN_JOBS_MAX)),
        lane,
        unapplied_bytes: Arc::default(),
        docket,
        monitor,
        metrics,
    });

    let kept = shelf::load(&context, &federation).await?;
    let newest = kept.back().map(|newest| newest.checkpoint.anchor.clone());
    let config = ordering::Config {
        namespace: federation.id().0,
        signer: keys::signer(&guardian.keys.identity),
        roster: roster.clone(),
        anchor: newest.unwrap_or_else(|| Checkpoint::genesis(&federation).anchor),
        timing: setup.timing,
    };
    let (queue, unvalidated) = validate::Queue::new(federation.n(), setup.cores.get());
    let validator = Validator { guardian: guardian.clone(), queue: Arc::new(queue) };
    let (ordering, events) =
        ordering::start(context.child("ordering"), config, validator, channels.ordering).await?;
    guardian.lag.attach(ordering.status());
    let metrics = Arc::downgrade(&guardian.metrics);
    guardian.monitor.attach(Instruments { metrics, heard: ordering.heard() });

    let peers = roster.iter().filter(|peer| **peer != roster[me.index()]).cloned().collect();
    let config = transfer::Config { peers, donate_bytes_per_s: setup.donate_bytes_per_s };
    let fetcher =
        transfer::start(context.child("transfer"), files.clone(), config, channels.transfer);
    let offers = Arc::new(Mutex::new(Offers::new(federation.n(), &kept)));
    let shelf = Shelf { kept, files: files.clone(), ordering: ordering.clone(), offers };
    let shelf = Arc::new(AsyncMutex::new(shelf));
    let (desk, notary) =
        notary::open(guardian.clone(), roster, shelf.clone(), channels.checkpoints).await;
    let catch_up = CatchUp { guardian: guardian.clone(), desk, shelf, fetcher: fetcher.clone() };
    let (go_live, live) = watch::channel(false);

    let scrub = files.clone().scrub(NZU64!(SCRUB_BYTES_PER_S));
    context.child("scrub").spawn(|_| scrub);
    first_failure([
        spawn(&context, "follow", follow::run(catch_up, events, ordering.status(), go_live)),
        spawn(&context, "notary", notary),
        spawn(&context, "repair", catch_up::repair(files, fetcher)),
        spawn(
            &context,
            "sessions",
            session::listen(guardian.clone(), reserve.clone(), listener, setup.sessions_max, live),
        ),
        spawn(&context, "admit", admit::run_shared(guardian.clone(), staked)),
        spawn(&context, "spread", spread::run(guardian.clone(), admitted, ordering)),
        spawn(&context, "validate", validate::run(guardian.clone(), unvalidated)),
        spawn(&context, "payouts", payouts::run(guardian.clone(), reserve)),
        spawn(&context, "docket", docket::run(guardian, convictions)),
    ])
    .await
}

fn spawn(
    context: &impl Spawner,
    name: &'static str,
    task: impl Future<Output = Result<Infallible, Error>> + Send + 'static,
) -> Task {
    context.child(name).spawn(|_| async move {
        match task.await {
            // It only saw another task end. That one has the reason.
            Err(Error::Stopped) => std::future::pending().await,
            failure => failure,
        }
    })
}

async fn first_failure(tasks: impl IntoIterator<Item = Task>) -> Result<Infallible, Error> {
    let (failure, _, others) = select_all(tasks).await;
    others.iter().for_each(Handle::abort);
    failure.unwrap_or(Err(Error::Stopped))
}
