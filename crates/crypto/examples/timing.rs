//! Looks for a dependence of signing time on the key, in the manner of dudect:
//! `cargo run --release -p harbormint-crypto --example timing`
//!
//! Batches under one fixed key and under random keys are timed in random order, and Welch's t
//! compares the two. Above 4.5 suggests a leak, and above 10 shows one. A leak is planted in the
//! last line, to show that this machine is quiet enough for one to be seen.

use std::{hint::black_box, time::Instant};

use harbormint_crypto::bls::{self, BlindedMessage, Blinding, SecretKey};
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};

const SAMPLES: usize = 100_000;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let mut rng = ChaCha20Rng::seed_from_u64(std::process::id().into());
    let blinded =
        [1, 2, 3, 4, 5, 6, 7, 8].map(|n| Blinding::from_seed(&[n; 64]).blind(&[n; 32]).encode());
    let messages: Vec<_> = BlindedMessage::decode_all(&blinded).into_iter().flatten().collect();
    let sparse = std::array::from_fn(|index| u8::from(index == 0 || index == 31));

    println!("largest |t| over {SAMPLES} batches on {}", bls::backend_name());
    for (name, fixed, leak) in
        [("a sparse key", sparse, 0), ("a dense key", [0x6f; 32], 0), ("a planted leak", sparse, 4)]
    {
        let mut times = [Vec::new(), Vec::new()];
        for _ in 0..SAMPLES {
            // Both classes are prepared in the same way, and in the same memory.
            let class = rng.next_u32() as usize % 2;
            let mut random: [u8; 32] = std::array::from_fn(|_| rng.next_u32() as u8);
            random[0] &= 0x3f;
            let bytes = [fixed, random][class];
            let key = SecretKey::from_bytes(&bytes).expect("it is below the group order");
            let work: Vec<_> = messages.iter().map(|message| (&key, message)).collect();
            let steps = leak * bytes.iter().map(|byte| byte.count_ones()).sum::<u32>();

            let start = Instant::now();
            black_box(bls::sign_all(black_box(&work)));
            (0..steps).for_each(|step| _ = black_box(step));
            times[class].push(start.elapsed().as_secs_f64());
        }
        println!("{name:<20}{:>6.1}", largest_t(&times));
    }
}

/// Slow samples are mostly the machine's noise, so they are cut off at several percentiles.
fn largest_t(times: &[Vec<f64>; 2]) -> f64 {
    let mut all = times.concat();
    all.sort_by(f64::total_cmp);
    let t = |percent: usize| {
        let limit = all[all.len() * percent / 100];
        let [a, b] = times.each_ref().map(|class| {
            let kept: Vec<_> = class.iter().filter(|time| **time <= limit).collect();
            let n = kept.len() as f64;
            let mean = kept.iter().copied().sum::<f64>() / n;
            (mean, kept.iter().map(|time| (*time - mean).powi(2)).sum::<f64>() / (n - 1.0) / n)
        });
        (a.0 - b.0).abs() / (a.1 + b.1).sqrt()
    };
    [10, 25, 50, 75, 90, 99].map(t).into_iter().fold(0.0, f64::max)
}
