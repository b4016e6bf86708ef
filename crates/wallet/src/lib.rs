//! A member's wallet.
//!
//! It trusts only the federation file, and knows nothing of the ledger or of how it is ordered.
//! A method of [`Wallet`] that takes no [`Network`] uses none.
//!
//! Whatever moves money is an [`Operation`], written down before anything is sent. So the process
//! may die, and any future may be dropped, at any moment: [`Wallet::resume`] carries on from there.
//! `finish.rs` has the steps, and `docs/wallet.md` describes how secrets are derived.

mod anchor;
mod begin;
mod change;
mod check;
mod closed;
mod counters;
mod error;
mod finish;
mod join;
pub mod limits;
#[cfg(test)]
mod linking;
mod locked;
mod network;
mod operation;
mod plan;
mod redeem;
mod restore;
mod resume;
mod retries;
mod route;
mod seed;
mod sent;
mod store;
mod wallet;

pub use error::{Error, Party};
pub use join::fetch_federation;
pub use network::Network;
pub use operation::{Kind, Operation, Status};
pub use retries::{Miss, Routes};
pub use route::Route;
pub use seed::{Keys, Seed};
pub use wallet::{Balance, Wallet};
