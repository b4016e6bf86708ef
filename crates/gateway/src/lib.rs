//! The members' HTTP API: a server in front of a [`Quorum`](harbormint_client::Quorum).
//! Its client is [`harbormint_client::gateway`].
//!
//! A gateway needs no state, and is untrusted. It holds the members' connections and does their share of
//! the curve arithmetic, and every answer that it passes on carries its own evidence. It holds no
//! secret and knows nothing of the ledger. `docs/protocol.md` describes the API.

mod amendments;
mod backlog;
mod config;
mod key_file;
mod limits;
mod payer;
mod rate;
mod receipt_file;
mod routes;
mod screen;
mod server;

pub use config::{Config, GuardianAddress};
pub use rate::RateLimit;
pub use server::{Extras, serve, serve_on, serve_with};
