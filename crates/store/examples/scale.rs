//! Measures the store at full size. Each step is a process of its own, so that memory is told apart:
//!
//! ```text
//! cargo run --release -p harbormint-store --example scale -- FOLDER build 300   # million notes
//! cargo run --release -p harbormint-store --example scale -- FOLDER run 60      # seconds
//! cargo run --release -p harbormint-store --example scale -- FOLDER fetch 50    # million notes
//! ```
//!
//! After the size may come the megabytes of memory for the index, by default as many as it has use
//! for, and then the requests a second, by default 15,000. 300 million notes take 15 GB, and
//! fetching them 11 GB more.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{env, fs, io};

use anyhow::{Result, bail, ensure};
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_cryptography::{ChaCha20Poly1305, Signer};
use commonware_p2p::authenticated::lookup;
use commonware_p2p::{Address, AddressableManager, Message, Receiver};
use commonware_runtime::{Clock, Runner as _, Spawner, Storage, Supervisor};
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use commonware_utils::NZUsize;
use commonware_utils::ordered::Map;
use futures::{StreamExt, TryStreamExt, stream};
use harbormint_runtime::{Config, Context, Runner};
use harbormint_store::{Files, Key, Manifest, Store, transfer};
use tokio::sync::mpsc;

/// A million spent notes and their records.
const SEGMENT_ENTRIES: u64 = 1_200_000;
/// A hundredth of a second at 15,000 requests a second.
const BATCH_REQUESTS: u64 = 150;
const BATCH_INSERTS: u64 = 900;
const BATCH_LOOKUPS: u64 = 2000;

fn main() -> Result<()> {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let [folder, step, size, options @ ..] = &arguments[..] else {
        bail!("usage: FOLDER build|run|fetch SIZE [INDEX_MB [REQUESTS_PER_S]]")
    };
    let option = |at: usize, usual: u64| options.get(at).map_or(Ok(usual), |it| it.parse());
    let (index_bytes, rate) = (option(0, 1 << 20)? * 1_000_000, option(1, 15_000)?);
    let (size, saved) = (size.parse()?, Path::new(folder).join("manifest"));
    let config = Config::new().with_storage_directory(folder).with_worker_threads(4);
    Runner::new(config).start(|context| async move {
        let files = Files::open(context.child("files")).await?;
        let manifest = || anyhow::Ok(borsh::from_slice(&fs::read(&saved)?)?);
        match step.as_str() {
            "build" => fs::write(&saved, borsh::to_vec(&build(&files, size).await?)?)?,
            "run" | "fetch" => {}
            _ => bail!("no such step: {step}"),
        }
        let (start, manifest) = (Instant::now(), manifest()?);
        let store =
            Store::open(context.child("store"), files.clone(), &manifest, index_bytes).await?;
        println!("opened in {:.2?}; {}", start.elapsed(), memory(&store));
        match step.as_str() {
            "run" => {
                run(context, (files, store), manifest, size * rate / BATCH_REQUESTS, rate).await
            }
            "fetch" => fetch(context, files, manifest, size).await,
            _ => Ok(store.settle().await?),
        }
    })
}

async fn build(files: &Files<Context>, millions: u64) -> Result<Manifest> {
    let start = Instant::now();
    let numbers = |i| i * SEGMENT_ENTRIES..(i + 1) * SEGMENT_ENTRIES;
    let build = |i| files.build(move || numbers(i).map(|n| (key(n), value(n))).collect());
    let segments: Vec<_> = stream::iter(0..millions).map(build).buffered(8).try_collect().await?;
    let bytes: u64 = segments.iter().map(|segment| segment.len).sum();
    println!("built {:.2} GB in {:.1?}", bytes as f64 / 1e9, start.elapsed());
    Ok(Manifest { segments, tail: None })
}

/// Loads the store as a guardian does, with a snapshot every thousand batches.
async fn run(
    context: Context,
    (files, mut store): (Files<Context>, Store<Context>),
    manifest: Manifest,
    batches: u64,
    rate: u64,
) -> Result<()> {
    let held = manifest.segments.len() as u64 * SEGMENT_ENTRIES;
    let present: Vec<_> = (0..held).step_by(held as usize / 10_000).map(key).collect();
    let start = Instant::now();
    ensure!(store.lookup(&present).await?.iter().all(Option::is_some));
    println!("a hit takes {:.1?}", start.elapsed() / present.len() as u32);

    let (start, mut times) = (context.current(), Vec::new());
    let (reads, cpu, mut snapshots) = (files.page_reads(), cpu_time(), Vec::new());
    for batch in 0..batches {
        let first = held + batch * BATCH_LOOKUPS;
        let keys: Vec<_> = (first..first + BATCH_LOOKUPS).map(key).collect();
        context
            .sleep_until(start + Duration::from_secs(batch * BATCH_REQUESTS) / rate as u32)
            .await;

        let begun = Instant::now();
        ensure!(store.lookup(&keys).await?.iter().all(Option::is_none));
        (first..first + BATCH_INSERTS).zip(keys).for_each(|(n, key)| store.insert(key, value(n)));
        if batch % 1000 == 999 {
            let snapshot = store.snapshot(store.tail_entries() >= 1 << 20);
            let (files, first) = (files.clone(), manifest.clone());
            let retain = |_| async move { files.retain(&[first, snapshot.await?]).await };
            snapshots.push(context.child("snapshot").spawn(retain));
        }
        times.push(begun.elapsed());
    }
    let (reads, seconds) = (files.page_reads() - reads, context.current().duration_since(start)?);
    for snapshot in snapshots {
        snapshot.await??;
    }
    store.settle().await?;
    let requests = batches * BATCH_REQUESTS;
    times.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!("a batch takes p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}; {}", memory(&store));
    println!(
        "{:.0} requests and {:.0} reads a second, {:.2?} of CPU a request",
        requests as f64 / seconds.as_secs_f64(),
        reads as f64 / seconds.as_secs_f64(),
        (cpu_time() - cpu) / requests as u32,
    );
    let inserted = Vec::from_iter((0..batches).map(|batch| key(held + batch * BATCH_LOOKUPS)));
    ensure!(store.lookup(&inserted).await?.iter().all(Option::is_some));
    Ok(())
}

/// Fetches from six donors at their default rate, over encrypted loopback links on ports 29400 to
/// 29406, with round trips of 80 ms.
async fn fetch(
    context: Context,
    files: Files<Context>,
    manifest: Manifest,
    millions: u64,
) -> Result<()> {
    let key = |guardian: u16| PrivateKey::from_seed(guardian.into());
    let address = |guardian: u16| SocketAddr::from(([127, 0, 0, 1], 29400 + guardian));
    let roster =
        Map::from_iter_dedup((0..7).map(|i| (key(i).public_key(), Address::from(address(i)))));
    let join = |guardian, files| {
        let sake = Sake {
            signer: key(guardian),
            synchrony_bound: Duration::from_secs(5),
            max_handshake_age: Duration::from_secs(10),
            version: sake::Version::V1,
        };
        let handshake = Cups::<_, ChaCha20Poly1305>::new(sake, cups::Version::V1);
        let (size, mailbox) = (transfer::MESSAGE_BYTES_MAX, NZUsize!(1000));
        let config = lookup::Config::local(
            handshake,
            b"scale",
            address(guardian),
            NZUsize!(7),
            size,
            mailbox,
        );
        let (mut network, mut oracle) = lookup::Network::new(context.child("network"), config);
        oracle.track(0, roster.clone());
        let (sender, receiver) = network.register(0, transfer::QUOTA);
        network.start();
        let peers = (0..7).filter(|&i| i != guardian).map(|i| key(i).public_key()).collect();
        let config = transfer::Config { peers, donate_bytes_per_s: transfer::DONATE_BYTES_PER_S };
        let channel = (sender, Delayed::new(context.child("delay"), receiver));
        (oracle, transfer::start(context.child("transfer"), files, config, channel))
    };
    let _donors: Vec<_> = (1..7).map(|guardian| join(guardian, files.clone())).collect();
    let (_oracle, fetcher) = join(0, Files::open_in(context.child("fetched"), "fetched").await?);
    // Time to connect.
    context.sleep(Duration::from_secs(4)).await;

    let (start, fetch) = (Instant::now(), fetcher.fetch(&manifest.segments[..millions as usize]));
    let bytes = fetch.progress().borrow().total_bytes;
    fetch.await?;
    println!("fetched {:.2} GB in {:.1?}", bytes as f64 / 1e9, start.elapsed());
    Ok(context.remove("fetched", None).await?)
}

/// Hands over each message 40 ms after it came.
#[derive(Debug)]
struct Delayed(mpsc::Receiver<(Instant, Message<PublicKey>)>);

impl Delayed {
    fn new(context: Context, mut receiver: impl Receiver<PublicKey = PublicKey>) -> Self {
        let (queue, delayed) = mpsc::channel(1000);
        context.spawn(|_| async move {
            while let Ok(message) = receiver.recv().await {
                let _ = queue.send((Instant::now() + Duration::from_millis(40), message)).await;
            }
        });
        Self(delayed)
    }
}

impl Receiver for Delayed {
    type Error = io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> io::Result<Message<PublicKey>> {
        let (due, message) = self.0.recv().await.ok_or(io::ErrorKind::BrokenPipe)?;
        tokio::time::sleep_until(due.into()).await;
        Ok(message)
    }

    fn capacity(&self) -> NonZeroUsize {
        NZUsize!(self.0.max_capacity())
    }
}

fn key(number: u64) -> Key {
    let mut key = Key::default();
    key.copy_from_slice(&blake3::hash(&number.to_le_bytes()).as_bytes()[..16]);
    key
}

fn value(number: u64) -> &'static [u8] {
    if number.is_multiple_of(6) { &[7; 85] } else { &[] }
}

fn memory(store: &Store<Context>) -> String {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let lines =
        status.lines().filter(|line| line.starts_with("VmHWM") || line.starts_with("VmRSS"));
    let process = lines.flat_map(str::split_whitespace).collect::<Vec<_>>().join(" ");
    format!("index {} MB, {process}", store.index_bytes() / 1_000_000)
}

/// Of all threads. The system counts it in hundredths of a second.
fn cpu_time() -> Duration {
    let stat = fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let user_and_system = stat.split(' ').skip(13).take(2).flat_map(str::parse::<u64>);
    Duration::from_millis(10 * user_and_system.sum::<u64>())
}
