//! Encrypted, authenticated connections: a client's [`session`] with one guardian, and the network
//! among the guardians themselves, who are each other's [`peers`].
//! The [`policer`] bounds what each of those may cost.
//! The [`http`] server, its [`tls`](http::tls) and the bounds on what strangers may hold ([`Quota`]) and have
//! done ([`fair`]) are here too.
//!
//! It carries bytes and must not know what they mean. Except for HTTP, clock, randomness and
//! sockets come from a commonware runtime, so the same code runs in the simulator.

pub mod address;
mod admission;
pub mod batches;
mod error;
mod handshake;
pub mod http;
pub mod keys;
mod limits;
mod peer;
pub mod race;
pub mod session;
pub mod version;

pub use admission::descriptors::descriptors_max;
pub use admission::{
    bucket::TokenBucket,
    fair, price,
    quota::{Holder, Permit, Quota},
    source::Source,
};
pub use error::Error;
pub use http::body::read_body;
pub use peer::{peers, policer};
