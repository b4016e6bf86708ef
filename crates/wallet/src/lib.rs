//! A member's wallet.
//!
//! It trusts only the federation file, and knows nothing of the ledger or of how it is ordered.
//! A method of [`Wallet`] that takes no [`Network`] uses none.
//!
//! Whatever moves money is an [`Operation`], written down before anything is sent. So the process
//! may die, and any future may be dropped, at any moment: [`Wallet::resume`] carries on from there.
//! A call that returns an [`Error`] has paid nobody, and may be repeated. See [`Progress`] for the rest.
//! [`Wallet::pay_many`] and [`Wallet::receive_many`] may fail halfway, but have keys that make them safe to repeat.
//! `finish.rs` has the steps, and `docs/wallet.md` describes how secrets are derived.

mod accounts;
mod amendments;
mod breakdown;
mod cashing;
mod change;
mod check;
mod cheques;
mod claims;
mod closed;
mod copies;
mod counters;
mod delivery;
mod draft;
mod error;
mod finish;
mod fresh;
mod gather;
mod genuine;
mod given_up;
mod groups;
mod held;
mod host;
mod join;
mod json;
mod key_tags;
mod keyed;
mod keysets;
mod leaps;
pub mod limits;
#[cfg(test)]
mod linking;
mod locked;
mod network;
mod notices;
mod open;
mod operation;
mod ownership;
mod pages;
mod pasted;
mod pay;
mod pay_many;
mod plan;
mod pointers;
mod progress;
mod quotes;
mod receive;
mod receive_many;
mod redeem;
mod requests;
mod restore;
mod resume;
mod retries;
mod route;
mod search;
mod seed;
mod sent;
mod store;
mod tagged;
mod taken_back;
mod tally;
mod together;
mod void_notes;
mod wallet;

pub use cashing::{PaidBy, Tender};
pub use delivery::ShopRefusal;
pub use error::{Error, Party};
pub use genuine::GenuineToken;
pub use host::{Host, now_s};
pub use join::{fetch_federation, fetch_federation_at, fetch_federation_via};
pub use json::quote_large_numbers;
pub use keyed::{Label, Payment, Recipient};
pub use network::Network;
pub use operation::{
    Cause, DepositStep, Destination, Kind, Operation, RedeemStep, RestoreStep, Status,
};
pub use pasted::{AnyToken, Backup, WordsError};
pub use pay::Delivery;
pub use pay_many::Quote;
pub use progress::{Doubt, Failure, Progress, Written};
pub use receive_many::{Offer, Takings};
pub use requests::{Order, Waiting};
pub use retries::{Miss, Routes};
pub use route::Route;
pub use seed::{Keys, Pointer, Seed};
pub use wallet::{Balance, Wallet};
