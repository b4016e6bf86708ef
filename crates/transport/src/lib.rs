//! Encrypted, authenticated connections: a client's [`session`] with one guardian, and the network
//! among the guardians themselves, who are each other's [`peers`].
//!
//! It carries bytes and must not know what they mean. Clock, randomness and sockets come from a
//! commonware runtime, so the same code runs on real machines and in the simulator.

mod address;
mod error;
mod handshake;
pub mod keys;
mod limits;
pub mod peers;
pub mod runtime;
pub mod session;
mod watchdog;

pub use error::Error;
