//! Encrypted, authenticated connections: a client's [`session`] with one guardian, and the network
//! among the guardians themselves, who are each other's [`peers`].
//! The [`http`] server, its [`tls`] and the bounds on what strangers may hold ([`Room`]) are here too.
//!
//! It carries bytes and must not know what they mean. Except for HTTP, clock, randomness and
//! sockets come from a commonware runtime, so the same code runs in the simulator.

pub mod address;
mod body;
mod descriptors;
mod error;
mod handshake;
pub mod http;
pub mod keys;
mod limits;
pub mod peers;
mod room;
pub mod runtime;
pub mod session;
mod suspects;
pub mod tls;
pub mod version;
mod watchdog;

pub use body::read_body;
pub use descriptors::descriptors_max;
pub use error::Error;
pub use room::{Guest, Place, Room};
pub use suspects::Suspects;
