//! The blinded messages of a run: a sample of real ones, and decoys for the rest.
//!
//! A real one costs a key, a hash to the curve and a multiplication. A decoy is a sum of
//! eight points from secret tables, picked by the bytes of its scrambled number. To a guardian it
//! is one more point that it has never seen, and its signature is checked against the mint's public
//! key like any other.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::bls::{BlindedMessage, Blinding};
use harbormint_protocol::{Denomination, Output, OutputSecret};
use rayon::prelude::*;

use super::plan::Origin;
use crate::bench::seed::Seed;

/// Makes any blinded message of a run from its name.
pub struct Outputs {
    seed: Seed,
    /// Eight tables of 256 points, one after another.
    tables: Vec<BlindedMessage>,
}

/// Names the outputs of one request. No two requests of a run have the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct OutputsName {
    pub generator: u8,
    /// Below 2^40, as the limits on rate and length see to.
    pub number: u64,
    pub contender: u8,
    pub is_real: bool,
}

impl OutputsName {
    /// That of a request which is the first to spend its notes.
    pub fn origin(self) -> Origin {
        Origin::Run { generator: self.generator, number: self.number }
    }
}

impl Outputs {
    pub fn new(seed: Seed) -> Self {
        let point = |index: u32| Blinding::from_seed(&[1; 64]).blind(&seed.bytes("table", index));
        Self { seed, tables: (0..8 * 256).into_par_iter().map(point).collect() }
    }

    /// What a request asks for.
    pub fn make(&self, name: OutputsName, denominations: &[Denomination]) -> Vec<Output> {
        let output = |(index, &denomination)| match self.secret(name, index, denomination) {
            Some(secret) => secret.output(),
            None => Output { denomination, blinded: self.decoy(name, index).encode() },
        };
        denominations.iter().enumerate().map(output).collect()
    }

    /// What unblinds an output, if it is real.
    pub fn secret(
        &self,
        name: OutputsName,
        index: usize,
        denomination: Denomination,
    ) -> Option<OutputSecret> {
        let seed = || self.seed.bytes("output", (name, index));
        name.is_real.then(|| OutputSecret::from_seed(denomination, &seed()))
    }

    fn decoy(&self, name: OutputsName, index: usize) -> BlindedMessage {
        let low_bytes = u32::from_le_bytes([index as u8, name.contender, name.generator, 0]);
        let picks = scramble(name.number << 24 | u64::from(low_bytes)).to_le_bytes();
        let parts =
            self.tables.chunks(256).zip(picks).map(|(table, pick)| &table[usize::from(pick)]);
        BlindedMessage::sum(parts).expect("random points do not cancel")
    }
}

/// The finalizer of SplitMix64. It is a permutation, so different numbers pick different points.
fn scramble(mut x: u64) -> u64 {
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}
