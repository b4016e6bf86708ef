//! Measures ordering alone: seven guardians in one process, on loopback sockets, with real fsync.
//!
//! `cargo run --release -p harbormint-ordering --example measure -- FOLDER` needs 12 GB there.
//! It times lone batches, then 25 MB/s of batches, then a guardian that starts 1 GB behind.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread::{self, sleep},
    time::{Duration, Instant},
};

use bytes::Bytes;
use commonware_cryptography::{
    ChaCha20Poly1305, Signer as _,
    ed25519::{PrivateKey, PublicKey},
};
use commonware_p2p::{Address, AddressableManager as _, authenticated::lookup};
use commonware_runtime::{Quota, Runner as _, Supervisor as _};
use commonware_stream::{
    cups::{self, Cups},
    sake::{self, Sake},
};
use commonware_utils::{NZU32, NZUsize, ordered::Map};
use futures::executor::block_on;
use harbormint_ordering::{
    Attesters, Config, Event, Frontier, Handle, MESSAGE_BYTES_MAX, Timing, Validator, initialize,
    start, tariffs,
};
use harbormint_runtime as runtime;
use harbormint_transport::policer::Policer;

const GUARDIANS: usize = 7;
const FIRST_PORT: u16 = 27_310;

/// From append to delivery at the same guardian.
static WAITS: Mutex<Vec<Duration>> = Mutex::new(Vec::new());
static DELIVERED_BYTES: [AtomicU64; GUARDIANS] = [const { AtomicU64::new(0) }; GUARDIANS];

/// Accepts anything. An author's own batch comes back with the time of its append.
#[derive(Clone)]
struct Lenient;

impl Validator for Lenient {
    type Checked = Option<Instant>;

    fn validate(
        &self,
        _: u8,
        _: Bytes,
        _: Attesters,
    ) -> impl Future<Output = Option<Self::Checked>> + 'static {
        std::future::ready(Some(None))
    }
}

fn main() {
    let folder = PathBuf::from(std::env::args().nth(1).expect("name an empty folder"));
    let handles: Vec<_> = (0..GUARDIANS - 1).map(|me| spawn_guardian(me, &folder)).collect();
    sleep(Duration::from_secs(3));
    let append = |author: usize, bytes| {
        let payload = Bytes::from(vec![1; bytes]);
        block_on(handles[author % handles.len()].append(payload, Some(Instant::now()), 0))
            .expect("ordering runs");
    };

    for count in 0..100 {
        append(count, 1000);
        sleep(Duration::from_millis(73));
    }
    print_waits("lone batches");

    let began = Instant::now();
    let delivered = |guardian: usize| DELIVERED_BYTES[guardian].load(Relaxed);
    let mut late = None;
    for count in 0.. {
        sleep((began + Duration::from_millis(2) * count).saturating_duration_since(Instant::now()));
        append(count as usize, 50_000);
        if late.is_none() && delivered(0) >= 1_000_000_000 {
            print_waits("25 MB/s");
            let folder = folder.clone();
            late = Some((Instant::now(), thread::spawn(move || spawn_guardian(6, &folder))));
        }
        if let Some((started, _)) = &late
            && delivered(6) + 5_000_000 >= delivered(0)
        {
            print_waits("25 MB/s while a guardian catches up");
            return println!(
                "it caught up {} MB in {:.1?}",
                delivered(6) / 1_000_000,
                started.elapsed()
            );
        }
    }
}

fn print_waits(what: &str) {
    let mut waits = std::mem::take(&mut *WAITS.lock().expect("nothing panics"));
    waits.sort();
    let [p50, p99, worst] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    println!("{what}: p50 {p50:.1?}, p99 {p99:.1?}, worst {worst:.1?}");
}

fn spawn_guardian(me: usize, folder: &Path) -> Handle<Option<Instant>> {
    let mut signers: Vec<_> = (0..GUARDIANS as u64).map(PrivateKey::from_seed).collect();
    signers.sort_by_key(PrivateKey::public_key);
    let config = Config {
        quarantine: Default::default(),
        undelivered_bytes_max: harbormint_ordering::limits::UNDELIVERED_BYTES_MAX,
        lane_window_bytes: harbormint_ordering::limits::LANE_WINDOW_BYTES_MAX,
        namespace: [0; 32],
        restart: None,
        former_rosters: Vec::new(),
        signer: signers[me].clone(),
        roster: signers.iter().map(PrivateKey::public_key).collect(),
        frontier: Frontier::origin([0; 32], 0, GUARDIANS),
        replay_from: None,
        timing: Timing::default(),
        window: harbormint_ordering::Window::ENDLESS,
    };
    let settings = runtime::Config::new().with_worker_threads(3);
    let runner = runtime::Runner::new(settings.with_storage_directory(folder.join(me.to_string())));
    let (hand_over, handle) = std::sync::mpsc::channel();
    let guardian = async move |context: runtime::Context| {
        let (mut network, mut oracle) =
            lookup::Network::new(context.child("network"), network_config(me, &config.signer));
        let peers = (0..GUARDIANS).map(|it| (config.roster[it].clone(), address(it).into()));
        oracle.track(0, Map::<PublicKey, Address>::from_iter_dedup(peers));
        let policer = Policer::new(context.child("policer"), config.roster.clone());
        let channels = std::array::from_fn(|it| {
            let tariff = tariffs(GUARDIANS, harbormint_ordering::limits::LANE_WINDOW_BYTES_MAX)[it];
            let (sender, receiver) = network.register(it as u64, tariff.quota);
            (sender, policer.guard(context.child("policer"), tariff, receiver))
        });
        network.start();

        initialize(context.child("ceremony")).await.expect("the folder is writable");
        let started = start(context.child("ordering"), config, Lenient, channels).await;
        let (handle, mut events) = started.expect("the folder is empty");
        handle.open();
        hand_over.send(handle).expect("the caller waits");
        while let Ok(event) = events.recv().await {
            let Event::Block(block) = event else { continue };
            for batch in block.batches {
                DELIVERED_BYTES[me].fetch_add(batch.payload.len() as u64, Relaxed);
                let wait = batch.checked.flatten().map(|appended| appended.elapsed());
                WAITS.lock().expect("nothing panics").extend(wait);
            }
        }
    };
    thread::spawn(|| runner.start(guardian));
    handle.recv().expect("the guardian starts")
}

fn network_config(
    me: usize,
    signer: &PrivateKey,
) -> lookup::Config<Cups<Sake<PrivateKey>, ChaCha20Poly1305>> {
    let patience = Duration::from_secs(5);
    let sake = Sake {
        signer: signer.clone(),
        synchrony_bound: patience,
        max_handshake_age: patience,
        version: sake::Version::V1,
    };
    let handshake = Cups::new(sake, cups::Version::V1);
    let (peers, size) = (NZUsize!(GUARDIANS), MESSAGE_BYTES_MAX as u32);
    let mut config =
        lookup::Config::local(handshake, b"measure", address(me), peers, size, NZUsize!(1024));
    config.dial_frequency = Duration::from_millis(40 + 23 * me as u64);
    config.peer_connection_cooldown = Duration::from_millis(100);
    config.allowed_handshake_rate_per_ip = Quota::per_second(NZU32!(128));
    config
}

fn address(guardian: usize) -> SocketAddr {
    ([127, 0, 0, 1], FIRST_PORT + guardian as u16).into()
}
