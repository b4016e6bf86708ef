//! Looks for a dependence of signing time on the key, in the manner of dudect:
//! `cargo run --release -p harbormint-crypto --example timing`
//!
//! A job under one fixed key and one under a random key are timed in random order, again and again.
//! Student's t says whether their difference is zero. Above 4.5 suggests a leak, and above 10 shows one.
//! A leak is planted in the last column, to show that this machine is quiet enough for one to be seen.
//! `HARBORMINT_CURVE` picks the back end.

use std::{hint::black_box, time::Instant};

use harbormint_crypto::bls::{self, Blinding, EncodedPoint, SecretKey};
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};

/// For each figure.
const SECONDS: u64 = 5;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let mut rng = ChaCha20Rng::seed_from_u64(std::process::id().into());
    let blind = |n| Blinding::from_seed(&[n; 64]).blind(&[n; 32]).encode();
    let points: Vec<_> = (1..=240).map(blind).collect();
    let sparse = std::array::from_fn(|index| u8::from(index == 0 || index == 31));

    println!("largest |t| on {}, and the pairs", bls::backend_name());
    println!("{:<12}{:>18}{:>18}{:>18}", "", "a sparse key", "a dense key", "a planted leak");
    // The two jobs take the two algorithms.
    for (name, len, leak) in [("recoding", 0, 4), ("8 outputs", 8, 40), ("240 outputs", 240, 1000)]
    {
        let cell = |(fixed, leak)| {
            let (began, mut differences) = (Instant::now(), Vec::new());
            while began.elapsed().as_secs() < SECONDS {
                differences.push(difference(&mut rng, fixed, &points[..len], leak));
            }
            format!("{:>9.1}{:>9}", largest_t(&mut differences), differences.len())
        };
        println!("{name:<12}{}", [(sparse, 0), ([0x6f; 32], 0), (sparse, leak)].map(cell).concat());
    }
}

/// Times signing `points`, or with none, reading the key. Each of its one bits adds `leak` steps.
fn difference(rng: &mut ChaCha20Rng, fixed: [u8; 32], points: &[EncodedPoint], leak: u32) -> f64 {
    let mut random: [u8; 32] = std::array::from_fn(|_| rng.next_u32() as u8);
    random[0] &= 0x3f;
    let (first, mut times) = (rng.next_u32() as usize % 2, [0.0; 2]);
    // Both are prepared in the same way, and in the same memory.
    for class in [first, 1 - first] {
        let bytes = [fixed, random][class];
        let steps = leak * bytes.iter().map(|byte| byte.count_ones()).sum::<u32>();

        let mut start = Instant::now();
        let key = SecretKey::from_bytes(black_box(&bytes)).expect("it is below the group order");
        if !points.is_empty() {
            let work: Vec<_> = points.iter().map(|point| (Some(&key), point)).collect();
            start = Instant::now();
            black_box(bls::check_and_sign(black_box(&work)));
        }
        black_box(&key);
        (0..steps).for_each(|step| _ = black_box(step));
        times[class] = start.elapsed().as_secs_f64();
    }
    times[0] - times[1]
}

/// Large differences are mostly the machine's noise, so they are cut off at several percentiles.
fn largest_t(differences: &mut [f64]) -> f64 {
    differences.sort_by(|a, b| a.abs().total_cmp(&b.abs()));
    let t = |percent: usize| {
        let kept = &differences[..differences.len() * percent / 100];
        let n = kept.len() as f64;
        let mean = kept.iter().sum::<f64>() / n;
        mean.abs() / (kept.iter().map(|it| (it - mean).powi(2)).sum::<f64>() / (n - 1.0) / n).sqrt()
    };
    [25, 50, 75, 90, 99].map(t).into_iter().fold(0.0, f64::max)
}
