//! Prints the curve work for one retail request, in jobs of several sizes, on one core:
//! `cargo run --release -p harbormint-crypto --example requests`
//!
//! A request has 5 notes, 6 witnesses and 8 outputs, over 20 denominations of which the small ones
//! are the most used. `HARBORMINT_CURVE` picks the back end. The last lines are the mean for a
//! guardian's whole job, on one thread and on all at once. Two threads of a core share its multipliers.

use std::{hint::black_box, thread, time::Instant};

use harbormint_crypto::{
    bls::{self, Blinding, Combiner, Divisor, EncodedPoint, PublicKey, SecretKey},
    ed25519::{self, Signed, SigningKey},
};
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};

const NOTES: usize = 5;
const OUTPUTS: usize = 8;
const DENOMINATIONS: usize = 20;
const JOB_SIZES: [usize; 6] = [1, 4, 10, 20, 100, 300];
const REQUESTS: usize = 300;
const FULL_JOB: usize = 150;
const SIGNERS: [u8; 5] = [2, 3, 4, 5, 6];

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

struct Denomination {
    whole: SecretKey,
    public: PublicKey,
    shares: Vec<SecretKey>,
}

fn main() {
    let mut rng = ChaCha20Rng::seed_from_u64(0);
    let deal = |_| {
        let (whole, shares) = bls::deal(7, 5, &mut rng);
        Denomination { public: whole.public(), whole, shares }
    };
    let keys: Vec<_> = (0..DENOMINATIONS).map(deal).collect();
    let draw = |_| {
        let uniform = f64::from(rng.next_u32()) / 2f64.powi(32);
        let key = &keys[(uniform.powi(2) * DENOMINATIONS as f64) as usize];
        (key, std::array::from_fn(|_| rng.next_u32() as u8))
    };
    let drawn: Vec<_> = (0..OUTPUTS * REQUESTS).map(draw).collect();

    println!("µs a request on {}: the best of many runs", bls::backend_name());
    println!("{:<28}{}", "requests in a job", JOB_SIZES.map(|size| format!("{size:>8}")).concat());
    verifying(&drawn, &mut rng);
    issuing(&drawn, &mut rng);
    whole_jobs(&drawn[..OUTPUTS * FULL_JOB]);
}

fn verifying(drawn: &[(&Denomination, [u8; 32])], rng: &mut ChaCha20Rng) {
    let signatures: Vec<_> =
        drawn.iter().map(|(key, serial)| key.whole.sign_message(serial)).collect();
    let notes: Vec<_> = drawn
        .iter()
        .zip(&signatures)
        .map(|((key, serial), it)| (&key.public, serial, it))
        .collect();
    time("notes", |size| assert!(bls::all_valid(&notes[..NOTES * size], rng)));
    let (groups, mut hints) = (vec![0; notes.len()], vec![None; notes.len()]);
    time("notes with hints", |size| {
        let len = NOTES * size;
        assert!(
            bls::find_invalid_groups(&notes[..len], &groups, &mut hints[..len], rng).is_empty()
        );
    });

    let witnesses: Vec<_> = drawn.iter().map(|it| witness(it.1)).collect();
    time("witnesses", |size| assert!(ed25519::all_valid(&witnesses[..(NOTES + 1) * size], rng)));
}

fn issuing(drawn: &[(&Denomination, [u8; 32])], rng: &mut ChaCha20Rng) {
    let blinding = Blinding::from_seed(&[1; 64]);
    let blinded: Vec<_> = drawn.iter().map(|(_, serial)| blinding.blind(serial)).collect();
    let points: Vec<_> = blinded.iter().map(|it| it.encode()).collect();
    let work: Vec<_> =
        drawn.iter().zip(&points).map(|((key, _), point)| (Some(&key.shares[0]), point)).collect();
    time("check and sign", |size| drop(black_box(bls::check_and_sign(&work[..OUTPUTS * size]))));

    for (name, divisor) in [("plain", Divisor::ONE), ("divided", Divisor::new(7))] {
        let sign = |((key, _), message): (&(&Denomination, _), _)| {
            let keys = SIGNERS.map(|signer| key.shares[usize::from(signer)].divided(divisor));
            bls::sign_all(&keys.each_ref().map(|key| (key, message)))
        };
        let shares: Vec<EncodedPoint> = drawn.iter().zip(&blinded).flat_map(sign).collect();
        let combiner = Combiner::for_divided(&SIGNERS, 7, divisor).expect("five of seven");
        time(&format!("gateway, {name} shares"), |size| {
            let combined = combiner.combine_rows(&shares[..SIGNERS.len() * OUTPUTS * size]);
            let items = drawn.iter().zip(&points).zip(combined.iter().flatten());
            let items: Vec<_> = items.map(|(((key, _), a), b)| (&key.public, a, b)).collect();
            assert!(items.len() == OUTPUTS * size && bls::all_valid_combined(&items, rng));
            black_box(items.iter().map(|item| item.2.encode()).collect::<Vec<_>>());
        });
    }
}

/// Witnesses, notes with hints, and checking and signing, again and again for three seconds.
fn whole_jobs(drawn: &[(&Denomination, [u8; 32])]) {
    let spent = &drawn[..NOTES * FULL_JOB];
    let signatures = Vec::from_iter(spent.iter().map(|(key, it)| key.whole.sign_message(it)));
    let notes = spent.iter().zip(&signatures).map(|((key, serial), it)| (&key.public, serial, it));
    let (notes, groups) = (Vec::from_iter(notes), vec![0; spent.len()]);
    let witnesses = Vec::from_iter(drawn[..(NOTES + 1) * FULL_JOB].iter().map(|it| witness(it.1)));
    // Any member of G1 costs as much as a blinded message.
    let outputs = drawn.iter().map(|(key, _)| Some(&key.shares[0])).zip(signatures.iter().cycle());
    let outputs = Vec::from_iter(outputs);
    let requests_per_us = || {
        let (mut rng, mut hints) = (ChaCha20Rng::seed_from_u64(0), vec![None; notes.len()]);
        let (start, mut requests) = (Instant::now(), 0);
        while start.elapsed().as_secs() < 3 {
            assert!(ed25519::all_valid(&witnesses, &mut rng));
            assert!(bls::find_invalid_groups(&notes, &groups, &mut hints, &mut rng).is_empty());
            black_box(bls::check_and_sign(&outputs));
            requests += FULL_JOB;
        }
        requests as f64 / start.elapsed().as_micros() as f64
    };
    for threads in [1, thread::available_parallelism().map_or(1, usize::from)] {
        let total: f64 = thread::scope(|scope| {
            let all = Vec::from_iter((0..threads).map(|_| scope.spawn(requests_per_us)));
            all.into_iter().map(|it| it.join().expect("every check passes")).sum()
        });
        println!(
            "{:<28}{:>8.1}",
            format!("whole jobs, threads: {threads}"),
            threads as f64 / total
        );
    }
}

fn witness(message: [u8; 32]) -> Signed {
    let key = SigningKey::from_seed(message);
    Signed { key: key.public(), message, signature: key.sign(&message) }
}

fn time(name: &str, mut job: impl FnMut(usize)) {
    let cell = |size: usize| {
        let run = |_| {
            let start = Instant::now();
            job(size);
            start.elapsed()
        };
        let best = (0..(REQUESTS / size).clamp(4, 60)).map(run).min().expect("it has run");
        format!("{:>8.1}", best.as_secs_f64() * 1e6 / size as f64)
    };
    println!("{name:<28}{}", JOB_SIZES.map(cell).concat());
}
