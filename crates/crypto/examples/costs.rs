//! Prints what each operation costs on one core:
//! `cargo run --release -p harbormint-crypto --example costs`

use std::hint::black_box;
use std::time::Instant;

use harbormint_crypto::bls::{self, BlindedMessage, Blinding, Combiner, SecretKey};
use harbormint_crypto::ed25519::{self, Signed, SigningKey};
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};

const ITEMS: usize = 1000;
const DENOMINATIONS: usize = 20;
const FORGED_COUNTS: [usize; 5] = [0, 1, 10, 100, ITEMS];
const BATCH_SIZES: [usize; 5] = [20, 50, 100, 250, 500];

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let mut rng = ChaCha20Rng::seed_from_u64(0);
    let messages: Vec<[u8; 32]> =
        (0..ITEMS).map(|_| std::array::from_fn(|_| rng.next_u32() as u8)).collect();
    println!("µs an item on {}, in batches of {ITEMS}: the best of five runs", bls::backend_name());
    issuing(&messages, &mut rng);
    checking_notes(&messages, &mut rng);
    checking_witnesses(&messages, &mut rng);
}

fn issuing(messages: &[[u8; 32]], rng: &mut ChaCha20Rng) {
    let blinding = Blinding::from_seed(&[1; 64]);
    let blinded: Vec<_> = time("blind", || messages.iter().map(|m| blinding.blind(m)).collect());
    let encoded: Vec<_> = blinded.iter().map(BlindedMessage::encode).collect();
    let unkeyed: Vec<_> = encoded.iter().map(|point| (None, point)).collect();
    time("check", || bls::check_and_sign(&unkeyed));

    let (_, keys) = bls::deal(7, 5, rng);
    let work: Vec<_> = blinded.iter().map(|message| (&keys[0], message)).collect();
    let signed = time("check and sign", || bls::sign_all(&work));
    for signers in [[0, 1, 2, 3, 4], [0, 2, 3, 5, 6]] {
        let sign = |message| bls::sign_all(&signers.map(|s| (&keys[usize::from(s)], message)));
        let shares: Vec<_> = blinded.iter().flat_map(sign).collect();
        let combiner = Combiner::new(&signers, 7).expect("five of seven");
        time(&format!("combine {signers:?}"), || combiner.combine_rows(&shares));
    }
    time("unblind", || signed.iter().filter_map(|share| blinding.unblind(share)).count());
}

fn checking_notes(messages: &[[u8; 32]], rng: &mut ChaCha20Rng) {
    let secrets: Vec<_> = (0..DENOMINATIONS).map(|_| bls::deal(1, 1, rng).0).collect();
    let keys: Vec<_> = secrets.iter().map(SecretKey::public).collect();
    let signatures: Vec<_> =
        messages.iter().zip(secrets.iter().cycle()).map(|(m, key)| key.sign_message(m)).collect();
    let notes: Vec<_> =
        (0..ITEMS).map(|i| (&keys[i % DENOMINATIONS], &messages[i], &signatures[i])).collect();
    time("notes one by one", || notes.iter().filter(|(key, m, s)| key.verify(m, s)).count());
    for count in FORGED_COUNTS {
        let mut notes = notes.clone();
        scattered(count).for_each(|index| notes[index].1 = &[0; 32]);
        time(&format!("notes, {count} forged"), || bls::find_invalid(&notes, rng));
    }
    for size in BATCH_SIZES {
        let check = || notes.chunks(size).filter(|batch| bls::all_valid(batch, rng)).count();
        time(&format!("notes, batches of {size}"), check);
    }
}

fn checking_witnesses(messages: &[[u8; 32]], rng: &mut ChaCha20Rng) {
    let sign = |message: &[u8; 32]| {
        let key = SigningKey::from_seed(*message);
        Signed { key: key.public(), message: *message, signature: key.sign(message) }
    };
    let honest: Vec<_> = messages.iter().map(sign).collect();
    for count in FORGED_COUNTS {
        let mut items = honest.clone();
        scattered(count).for_each(|index| items[index].message = [0; 32]);
        time(&format!("Ed25519, {count} forged"), || ed25519::find_invalid(&items, rng));
    }
}

/// Distinct indices, spread over the batch and its denominations.
fn scattered(count: usize) -> impl Iterator<Item = usize> {
    (0..count).map(|step| step * 383 % ITEMS)
}

fn time<T>(name: &str, mut work: impl FnMut() -> T) -> T {
    let mut run = || {
        let start = Instant::now();
        let result = black_box(work());
        (start.elapsed(), result)
    };
    let (best, result) = (0..5).map(|_| run()).min_by_key(|(time, _)| *time).expect("five runs");
    println!("{name:<28}{:>7.1}", best.as_secs_f64() * 1e6 / ITEMS as f64);
    result
}
