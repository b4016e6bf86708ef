//! Asking the guardians, and checking what they say.
//!
//! [`Mint`] is all that a member can ask, and a [`Quorum`] asks it of the guardians directly. A
//! [`gateway`] can do so for the member. Every answer carries its own evidence, so it makes no
//! difference who fetched it: see [`Answer::verify`] and [`Readings`].
//!
//! Behind a `Quorum` is one task, the `event_loop`, with a `link` to each guardian. It follows
//! each `pending` request and each read's `poll`, picks the `signers`, leaves the curve arithmetic of `shares`
//! to other threads, and keeps the `evidence` against those who lie. A gateway asks the `throttle`
//! before it makes a call.
//!
//! This crate holds no member's secrets and knows nothing of the ledger or of how it is ordered.

pub mod amendments;
mod answer;
mod backlog;
mod caller;
mod config;
mod context;
mod doubt;
mod eras;
mod error;
mod event;
mod event_loop;
mod evidence;
pub mod gateway;
mod heads;
mod limits;
mod link;
mod metrics;
mod mint;
mod owed;
mod pace;
mod pending;
mod pending_requests;
mod poll;
mod price;
mod queue_delay;
mod quorum;
mod readiness;
mod readings;
mod receipts;
mod sessions;
mod shares;
mod signers;
mod submission;
mod tally;
mod throttle;

pub use answer::{Answer, Issued};
pub use config::{Config, Direction, Tap};
pub use error::Error;
pub use mint::{Attempt, Conviction, Mint};
pub use quorum::{Quorum, Route, Runtime};
pub use readings::{Notices, Readings};
