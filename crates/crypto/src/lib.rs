//! The mint's cryptography: threshold blind [`bls`] signatures on notes, and [`ed25519`]
//! signatures on everything else.
//!
//! It does no I/O, starts no threads, and knows nothing of amounts, requests or the ledger.
//! A batch check gives the same verdicts as the single check, or guardians that cut their
//! batches differently would disagree.

pub mod agreement;
#[cfg(target_arch = "x86_64")]
mod avx512;
pub mod bls;
#[doc(hidden)]
pub mod byte_array;
mod committee;
pub mod ed25519;
#[cfg(target_arch = "x86_64")]
mod fma;
pub mod hashes;
mod instructions;
mod sha;
pub mod tweak;

pub use committee::{Committee, GUARDIANS_MAX, GUARDIANS_MIN};
