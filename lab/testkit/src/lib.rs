//! What it takes to test and measure a federation. No guardian, gateway or wallet may use it.
//!
//! - [`local`] starts a federation of real processes, and [`bench`](mod@bench) puts one under load.
//! - [`simulator`] runs one in a single thread, under faults that a seed decides.
//! - [`attackers`] wrap honest guardians and gateways, and make them cheat.
//! - [`history`] judges what clients saw, in any of these, against the promises.
//! - [`draft`] makes the requests that a wallet would not.

pub mod attackers;
pub mod bench;
pub mod history;
pub mod local;
pub mod simulator;

pub use harbormint_devnet::draft;
