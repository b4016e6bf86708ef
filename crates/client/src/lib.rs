//! Asking the guardians, and checking what they say.
//!
//! [`Mint`] is all that a member can ask, and a [`Quorum`] asks it of the guardians directly. A
//! [`gateway`] can do so for the member. Every answer carries its own evidence, so it makes no
//! difference who fetched it: see [`Answer::verify`] and [`Readings`].
//!
//! Behind a `Quorum` is one task, which routes events to the parts below. Each part owns its state,
//! and knows only those that are listed after it.
//!
//! | part | job |
//! |---|---|
//! | `request` | follows each request until it has a receipt and signatures |
//! | `poll` | follows each read until enough guardians agree |
//! | `throttle` | turns calls away when the mint has no room for them |
//! | `routing` | picks the guardians that get a request, and how long to wait for them |
//! | `work` | does the curve arithmetic, in batches on other threads |
//! | `evidence` | proves lies, and keeps the proofs |
//! | `session` | keeps a session with each guardian |
//!
//! This crate holds no member's secrets and knows nothing of the ledger or of how it is ordered.

pub mod amendments;
mod api;
mod caller;
mod config;
mod evidence;
pub mod gateway;
mod limits;
mod metrics;
mod pages;
mod poll;
mod quorum;
mod request;
mod routing;
mod session;
mod set;
mod throttle;
mod work;

pub use api::{Answer, Attempt, Conviction, Error, Issued, Mint, Notices, Readings};
pub use config::{Config, Direction, Runtime, Tap};
pub use quorum::Quorum;
pub use routing::Route;
