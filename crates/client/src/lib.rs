//! Asking the guardians, and checking what they say.
//!
//! [`Mint`] is all that a member can ask. Every answer carries its own evidence, so it makes no
//! difference who fetched it: see [`Answer::verify`] and [`Readings`].
//!
//! This crate holds no member's secrets and knows nothing of the ledger or of how it is ordered.

mod answer;
mod config;
mod error;
mod mint;
mod readings;

pub use answer::{Answer, Issued};
pub use config::{Config, Direction, Tap};
pub use error::Error;
pub use mint::{Conviction, Mint};
pub use readings::Readings;
