//! Fetching from good and bad donors. Times here are simulated.

use std::collections::BTreeSet;
use std::time::Duration;

use commonware_cryptography::Signer;
use commonware_cryptography::ed25519::PrivateKey;
use commonware_macros::select;
use commonware_p2p::{Recipients, Sender};
use commonware_runtime::deterministic::{self, Context};
use commonware_runtime::{Clock, Runner, Supervisor};
use commonware_utils::{Probability, probability};
use harbormint_store::limits::CHUNK_BYTES;
use harbormint_store::transfer::{self, Message, Part};
use harbormint_store::{Files, Manifest, SegmentRef};

use crate::federation::{Conduct, DONOR_BYTES_PER_S, Federation, channel, config, link, network};
use crate::{assert_holds, build, key, open};

const ENTRIES: u32 = 270_010;

fn runner() -> deterministic::Runner {
    seeded(42)
}

fn seeded(seed: u64) -> deterministic::Runner {
    let config = deterministic::Config::new().with_seed(harbormint_seeds::shifted(seed));
    let config = config.with_timeout(Some(Duration::from_secs(300)));
    deterministic::Runner::new(config.with_storage_fault_config(crate::crash::torn_writes()))
}

/// Three segments of eleven chunks each, and a short tail.
async fn stock(files: &Files<Context>) -> Manifest {
    let segments = (0..3).map(|i| build(files, i * 90_000..(i + 1) * 90_000));
    Manifest {
        segments: futures::future::join_all(segments).await,
        tail: Some(build(files, 270_000..ENTRIES).await),
    }
}

/// Fetches a whole store, checks it, and returns the rate in bytes a second.
fn fetch_all(conducts: &[Conduct], success_rate: Probability) -> u64 {
    fetch_all_on(runner(), conducts, success_rate)
}

fn fetch_all_on(
    runner: deterministic::Runner,
    conducts: &[Conduct],
    success_rate: Probability,
) -> u64 {
    runner.start(|context| async move {
        let federation = Federation::start(&context, conducts, success_rate).await;
        let manifest = stock(&federation.donated).await;
        let (start, fetch) = (context.current(), federation.fetcher.fetch(&manifest.files()));
        let progress = fetch.progress();
        fetch.await.unwrap();
        let took = context.current().duration_since(start).unwrap();

        let bytes = manifest.files().iter().map(|file| file.len).sum();
        assert_eq!(
            *progress.borrow(),
            transfer::Progress { done_bytes: bytes, total_bytes: bytes }
        );
        assert_holds(&open(&context, &federation.files, &manifest).await.unwrap(), ENTRIES).await;
        (bytes as f64 / took.as_secs_f64()) as u64
    })
}

#[test]
fn a_donor_keeps_to_its_cap_and_donors_add_up() {
    let one = fetch_all(&[Conduct::Honest], probability!(1.0));
    assert!((DONOR_BYTES_PER_S * 8 / 10..DONOR_BYTES_PER_S * 21 / 20).contains(&one), "{one}");
    assert!(fetch_all(&[Conduct::Honest; 3], probability!(1.0)) > 2 * one);
}

#[test]
fn bad_donors_cost_only_time() {
    use Conduct::*;
    for bad in [Silent, Slow, FlipsBits, Truncates, Floods] {
        let rate = fetch_all(&[bad, bad, Honest], probability!(1.0));
        assert!(rate > DONOR_BYTES_PER_S / 4, "{bad:?}: {rate}");
    }
    fetch_all(&[Silent, Slow, FlipsBits, Truncates, Floods, Stalls], probability!(1.0));
}

#[test]
fn two_stallers_cannot_keep_a_chunk_from_an_honest_donor() {
    runner().start(|context| async move {
        let conducts = [Conduct::Stalls, Conduct::Stalls, Conduct::Honest];
        let federation = Federation::start(&context, &conducts, probability!(1.0)).await;
        // One file at a time, so that the honest donor's window stays the narrowest.
        for n in 0..40 {
            let file = build(&federation.donated, n..n + 1).await;
            federation.fetcher.fetch(&[file]).await.unwrap();
        }
    });
}

/// Bug 105. Every chunk takes longer here than a donor is given at first.
#[test]
fn a_fetch_on_a_slow_link_takes_little_more_than_its_bytes_need() {
    use Conduct::*;
    let with_cheats = [Silent, FlipsBits, Honest, Honest, Honest, Honest];
    let honest = [3_000, 1_000, 500].map(|kbit_per_s| ([Honest; 6], kbit_per_s));
    for (conducts, kbit_per_s) in honest.into_iter().chain([(with_cheats, 1_000)]) {
        runner().start(|context| async move {
            let federation = Federation::start(&context, &conducts, probability!(1.0)).await;
            let bytes_per_s = kbit_per_s * 125;
            federation.narrow_link(bytes_per_s).await;
            let files = stock(&federation.donated).await.files();
            let bytes: u64 = files.iter().map(|file| file.len).sum();
            let needed = Duration::from_secs_f64(bytes as f64 / bytes_per_s as f64);

            let fetched = context.timeout(needed * 2, federation.fetcher.fetch(&files)).await;
            fetched.expect("it took twice as long as the link needs").unwrap();
        });
    }
}

#[test]
fn the_first_chunk_comes_within_ten_seconds_on_a_link_of_1_mbit_per_s() {
    runner().start(|context| async move {
        let federation =
            Federation::start(&context, &[Conduct::Honest; 6], probability!(1.0)).await;
        federation.narrow_link(125_000).await;
        let fetch = federation.fetcher.fetch(&[build(&federation.donated, 0..90_000).await]);
        let progress = fetch.progress();
        let _ = context.timeout(Duration::from_secs(10), fetch).await;
        let done_bytes = progress.borrow().done_bytes;
        assert!(done_bytes >= CHUNK_BYTES as u64, "no whole chunk came in 10 s");
    });
}

#[test]
fn lost_messages_are_asked_for_again() {
    fetch_all(&[Conduct::Honest], probability!(0.9));
    fetch_all(&[Conduct::Honest; 3], probability!(0.6));
}

/// Bug 700.
#[test]
fn losses_do_not_slow_a_fetch_further_while_answers_come() {
    let rate = |seed| fetch_all_on(seeded(seed), &[Conduct::Honest; 3], probability!(0.6));
    let rates: Vec<_> = (0..7).map(rate).collect();
    assert!(harbormint_seeds::percentile(&rates, 50) > 60_000, "{rates:?}");
}

#[test]
fn a_file_that_nobody_has_holds_up_no_other() {
    runner().start(|context| async move {
        let federation =
            Federation::start(&context, &[Conduct::Honest; 2], probability!(1.0)).await;
        let manifest = stock(&federation.donated).await;
        let gone = SegmentRef { hash: [7; 32], len: 1000, entries: 1 };
        let fetch =
            federation.fetcher.fetch(&Manifest { tail: Some(gone), ..manifest.clone() }.files());
        let progress = fetch.progress();
        assert!(context.timeout(Duration::from_secs(30), fetch).await.is_err());
        assert_eq!(progress.borrow().total_bytes - progress.borrow().done_bytes, gone.len);

        let before = federation.chunks_given().len();
        federation.fetcher.fetch(&manifest.files()).await.unwrap();
        assert_eq!(federation.chunks_given().len(), before + 1);
    });
}

#[test]
fn a_fetch_ends_when_a_snapshot_writes_its_file() {
    runner().start(|context| async move {
        let federation = Federation::start(&context, &[Conduct::Silent], probability!(1.0)).await;
        let file = build(&federation.donated, 0..10).await;
        let write = async {
            context.sleep(Duration::from_secs(5)).await;
            build(&federation.files, 0..10).await
        };
        futures::join!(federation.fetcher.fetch(&[file]), write).0.unwrap();
    });
}

#[test]
fn fetches_may_overlap_and_retain_spares_their_files() {
    runner().start(|context| async move {
        let federation =
            Federation::start(&context, &[Conduct::Honest; 2], probability!(1.0)).await;
        let manifest = stock(&federation.donated).await;
        let fetch = || federation.fetcher.fetch(&manifest.files());
        let sweep = async {
            loop {
                context.sleep(Duration::from_millis(50)).await;
                federation.files.retain(&[]).await.unwrap();
            }
        };
        select! {
            result = futures::future::try_join(fetch(), fetch()) => result.unwrap(),
            _ = sweep => unreachable!(),
        };
        let given = federation.chunks_given();
        assert_eq!(given.len(), BTreeSet::from_iter(&given).len());
        assert_holds(&open(&context, &federation.files, &manifest).await.unwrap(), ENTRIES).await;
    });
}

#[test]
fn a_fetch_resumes_after_a_power_cut() {
    const CHUNKS: usize = 48;
    let (file, disk) = runner().start_and_recover(|context| async move {
        let federation = Federation::start(&context, &[Conduct::Honest], probability!(1.0)).await;
        let entries = || (0..CHUNKS as u32 * 64).map(|n| (key(n), [n as u8; 4000])).collect();
        let file = federation.donated.build(entries).await.unwrap();
        let fetch = federation.fetcher.fetch(&[file]);
        let mut progress = fetch.progress();
        select! {
            _ = fetch => unreachable!(),
            _ = progress.wait_for(|progress| progress.done_bytes >= 40 * CHUNK_BYTES as u64) => file,
        }
    });
    // The donor restarts too, and offers a file that it has not read yet.
    let disk = deterministic::Runner::from(disk)
        .start_and_recover(|context| async move {
            let federation =
                Federation::start(&context, &[Conduct::Honest], probability!(1.0)).await;
            federation.fetcher.fetch(&[file]).await.unwrap();
            // The last sync was after 32 chunks, and the later ones are torn.
            assert_eq!(federation.chunks_given().len(), CHUNKS - 32);
        })
        .1;
    deterministic::Runner::from(disk).start(|context| async move {
        let files = Files::open(context.child("files")).await.unwrap();
        open(&context, &files, &Manifest { segments: vec![file], tail: None }).await.unwrap();
    });
}

#[test]
fn a_greedy_peer_gets_only_its_share() {
    runner().start(|context| async move {
        let keys: Vec<_> = (0..3).map(|i| PrivateKey::from_seed(i).public_key()).collect();
        let oracle = network(&context, &keys).await;
        let files = Files::open(context.child("files")).await.unwrap();
        let donated = Files::open_in(context.child("donated"), "donated").await.unwrap();
        let file = build(&donated, 0..200_000).await;
        transfer::start(context.child("donor"), donated, config(&keys[1..]), channel(&oracle, &keys[0]).await);
        let fetcher = transfer::start(context.child("fetcher"), files, config(&keys[..1]), channel(&oracle, &keys[1]).await);
        let (mut greedy, _unread) = channel(&oracle, &keys[2]).await;
        for key in &keys[1..] {
            link(&oracle, &keys[0], key, 40, probability!(1.0)).await;
        }
        let flood = async {
            let ask = borsh::to_vec(&Message::Ask(Part { file: file.hash, chunk: Some(0) })).unwrap();
            loop {
                greedy.send(Recipients::One(keys[0].clone()), ask.clone(), false);
                context.sleep(Duration::from_millis(2)).await;
            }
        };
        let fair_time = Duration::from_secs_f64(2.0 * file.len as f64 / DONOR_BYTES_PER_S as f64);
        select! {
            result = context.timeout(fair_time.mul_f64(1.2), fetcher.fetch(&[file])) => result.unwrap().unwrap(),
            _ = flood => unreachable!(),
        }
    });
}

#[test]
fn what_a_fetch_has_returned_survives_a_power_cut() {
    let (manifest, disk) = runner().start_and_recover(|context| async move {
        let federation = Federation::start(&context, &[Conduct::Honest], probability!(1.0)).await;
        let manifest = stock(&federation.donated).await;
        federation.fetcher.fetch(&manifest.files()).await.unwrap();
        manifest
    });
    deterministic::Runner::from(disk).start(|context| async move {
        let files = Files::open(context.child("files")).await.unwrap();
        assert_holds(&open(&context, &files, &manifest).await.unwrap(), ENTRIES).await;
    });
}
