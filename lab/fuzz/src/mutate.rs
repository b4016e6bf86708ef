//! The ways in which a message is damaged.

use std::ops::Range;

use rand::{Rng, RngExt, seq::IndexedRandom};

/// Where sums overflow and limits end.
const EDGES: [u64; 20] = [
    0,
    1,
    2,
    7,
    31,
    32,
    39,
    40,
    127,
    255,
    256,
    257,
    4096,
    65_535,
    1 << 20,
    1 << 31,
    u32::MAX as u64,
    1 << 63,
    u64::MAX - 1,
    u64::MAX,
];

const WORDS: &str = "-1 0.5 1e308 -0.0 nan inf null true \"\" [] {} [[[[[[[[ {\"a\": \\u0000 \\ud800 é 18446744073709551616";

/// Changes `input` once or a few times. `other` is a valid message to borrow from.
pub fn mutate(input: &mut Vec<u8>, other: &[u8], is_text: bool, rng: &mut impl Rng) {
    loop {
        match rng.random_range(0..10) {
            0..=5 if is_text => change_word(input, other, rng),
            6..=7 if is_text => change_line(input, other, rng),
            0..=2 => overwrite(input, rng),
            3..=5 => resize_list(input, rng),
            6..=8 => change_byte(input, rng),
            _ => cut_or_splice(input, other, rng),
        }
        if rng.random_ratio(2, 3) {
            return;
        }
    }
}

fn change_byte(input: &mut Vec<u8>, rng: &mut impl Rng) {
    let at = rng.random_range(0..=input.len());
    match input.get_mut(at) {
        Some(byte) if rng.random() => *byte ^= 1 << rng.random_range(0..8),
        Some(byte) => *byte = rng.random(),
        None => input.push(rng.random()),
    }
}

/// Writes an edge as a number of some width, often over what looks like a length.
fn overwrite(input: &mut [u8], rng: &mut impl Rng) {
    let at = find_length(input, rng).filter(|_| rng.random());
    let at = at.unwrap_or_else(|| rng.random_range(0..=input.len()));
    let edge = edge(rng).to_le_bytes().into_iter().take(1 << rng.random_range(0..4));
    input[at..].iter_mut().zip(edge).for_each(|(byte, new)| *byte = new);
}

/// Repeats or drops the first item of what looks like a list, and corrects the length.
///
/// The item's size is a guess. Right guesses decode, and are kept.
fn resize_list(input: &mut Vec<u8>, rng: &mut impl Rng) {
    let Some(at) = find_length(input, rng) else { return change_byte(input, rng) };
    let (count, start) = (usize::from(input[at]), at + 4);
    let size = match rng.random_range(0..4) {
        0 => (input.len() - start) / count,
        1 => *[1, 32, 33, 48, 49, 64, 65].choose(rng).expect("it is not empty"),
        _ => rng.random_range(1..=256),
    };
    let item = start..input.len().min(start + size);
    let copies = if rng.random_ratio(1, 64) { 256 } else { rng.random_range(0..4) };
    input.splice(item.clone(), input[item].repeat(copies));
    input[at..start].copy_from_slice(&((count + copies - 1) as u32).to_le_bytes());
}

/// A place that holds a small `u32` other than zero.
fn find_length(input: &[u8], rng: &mut impl Rng) -> Option<usize> {
    let from = rng.random_range(0..=input.len());
    (from..input.len()).chain(0..from).find(|at| matches!(input[*at..], [1..=255, 0, 0, 0, ..]))
}

fn cut_or_splice(input: &mut Vec<u8>, other: &[u8], rng: &mut impl Rng) {
    let ours = span(input, rng);
    match rng.random_range(0..3) {
        0 => input.truncate(ours.start),
        1 => drop(input.drain(ours)),
        _ => drop(input.splice(ours, other[span(other, rng)].iter().copied())),
    }
}

fn change_word(input: &mut Vec<u8>, other: &[u8], rng: &mut impl Rng) {
    let is_gap = |byte: &u8| b" \n,:=[]{}\"".contains(byte);
    let word = match rng.random_range(0..3) {
        0 => edge(rng).to_string().into_bytes(),
        1 => WORDS.as_bytes()[piece(WORDS.as_bytes(), |byte| *byte == b' ', rng)].to_vec(),
        _ => other[piece(other, is_gap, rng)].to_vec(),
    };
    input.splice(piece(input, is_gap, rng), word);
}

fn change_line(input: &mut Vec<u8>, other: &[u8], rng: &mut impl Rng) {
    let is_end = |byte: &u8| b"\n,".contains(byte);
    let line = if rng.random() { &other[piece(other, is_end, rng)] } else { &[] };
    input.splice(piece(input, is_end, rng), line.iter().copied());
}

/// What lies between two separators, somewhere in `bytes`.
fn piece(bytes: &[u8], separates: impl Fn(&u8) -> bool, rng: &mut impl Rng) -> Range<usize> {
    let at = rng.random_range(0..=bytes.len());
    let start = bytes[..at].iter().rposition(&separates).map_or(0, |before| before + 1);
    start..bytes[at..].iter().position(separates).map_or(bytes.len(), |after| at + after)
}

fn span(bytes: &[u8], rng: &mut impl Rng) -> Range<usize> {
    let start = rng.random_range(0..=bytes.len());
    start..rng.random_range(start..=bytes.len())
}

fn edge(rng: &mut impl Rng) -> u64 {
    *EDGES.choose(rng).expect("it is not empty")
}
