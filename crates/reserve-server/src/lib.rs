//! A reserve whose keeper credits and debits accounts by command. It stands in for a bank's ledger.
//!
//! Its rules are in `book.rs` and `verdicts.rs`, and run either behind HTTP ([`serve`]) or in the
//! caller's process ([`LocalReserve`]). The crate `reserve` has its interface and its client.

mod arrears;
mod board;
mod book;
mod catch_up;
mod chain;
mod copies;
mod endorsements;
mod excerpts;
mod fingerprints;
mod folder;
mod hearing;
mod local;
mod merit;
mod metrics;
mod price;
mod refusals;
mod rot;
mod rows;
mod schema;
mod server;
mod tables;
mod verdicts;

pub use folder::{confirm, identity, read_key, save_identity};
pub use local::LocalReserve;
pub use server::{Config, serve, serve_on};
