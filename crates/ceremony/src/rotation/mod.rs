//! The mathematics of making new keys in a running mint. No I/O: the ledger carries the messages.
//!
//! It is Pedersen's DKG with the proofs of knowledge of FROST (Komlo and Goldberg,
//! <https://eprint.iacr.org/2020/852>), and with shares that are encrypted to the guardians'
//! identity keys and complaints that anyone can check, as in ICE FROST (<https://eprint.iacr.org/2021/1658>).
//!
//! The keys are the sum of t dealings, so t−1 cheats learn nothing of them. The last dealer can bias
//! them, which does not help to forge a BLS signature (Gurkan et al., <https://eprint.iacr.org/2021/005>).
//! commonware's DKG would publish the shares of an absent guardian, so it serves only the founding.

mod dealing;
mod repair;
mod sealed;
#[cfg(test)]
mod tests;

pub use dealing::{Commitments, FalseDealing, deal, keyset, open, reshare};
pub use repair::Repair;
