//! Encrypted, authenticated connections: a client's [`session`] with one guardian, and the network
//! among the guardians themselves, who are each other's [`peers`].
//! The [`policer`] bounds what each of those may cost.
//! The [`http`] server, its [`tls`] and the bounds on what strangers may hold ([`Room`]) and have
//! done ([`fair`]) are here too.
//!
//! It carries bytes and must not know what they mean. Except for HTTP, clock, randomness and
//! sockets come from a commonware runtime, so the same code runs in the simulator.

pub mod address;
pub mod batches;
mod body;
mod descriptors;
mod error;
pub mod fair;
mod gate;
mod handshake;
pub mod http;
pub mod keys;
mod knock;
mod limits;
mod memory;
mod metered;
mod pages;
pub mod peers;
pub mod policer;
pub mod price;
mod room;
pub mod session;
mod source;
pub mod tls;
pub mod version;
mod watchdog;

pub use body::read_body;
pub use descriptors::descriptors_max;
pub use error::Error;
pub use room::{Guest, Place, Room};
pub use source::Source;
