//! A member's wallet.
//!
//! It trusts only the federation file, and knows nothing of the ledger or of how it is ordered.
//! A method of [`Wallet`] that takes no [`Network`] uses none.
//!
//! Whatever moves money is an [`Operation`], written down before anything is sent. So the process
//! may die, and any future may be dropped, at any moment: [`Wallet::resume`] carries on from there.
//! A call that returns an [`Error`] has paid nobody, and may be repeated. See [`Progress`] for the rest.
//! [`Wallet::pay_many`] and [`Wallet::receive_many`] may fail halfway, but have keys that make them safe to repeat.
//! `operations/finish.rs` has the steps, and `docs/wallet.md` describes how secrets are derived.

mod error;
mod genuine;
mod host;
mod json;
pub mod limits;
mod network;
mod open;
mod operation;
mod operations;
mod ownership;
mod pasted;
mod plan;
mod progress;
mod seed;
mod store;
mod wallet;

pub use error::{Error, Party};
pub use genuine::GenuineToken;
pub use host::{Host, now_s};
pub use json::quote_large_numbers;
pub use network::Network;
pub use network::delivery::ShopRefusal;
pub use network::join::{fetch_federation, fetch_federation_at, fetch_federation_via};
pub use network::miss::Miss;
pub use network::retries::Routes;
pub use network::route::Route;
pub use operation::{
    Cause, DepositStep, Destination, Kind, Operation, RedeemStep, RestoreStep, Status,
};
pub use operations::cashing::{PaidBy, Tender};
pub use operations::keyed::{Label, Payment, Recipient};
pub use operations::marks::{KeyUse, Mark};
pub use operations::pay::Delivery;
pub use operations::pay_many::Quote;
pub use operations::receive_many::{Offer, Takings};
pub use operations::requests::{Order, Waiting};
pub use operations::sales::Sale;
pub use operations::successor::shares_reserve;
pub use pasted::{AnyToken, Backup, WordsError};
pub use progress::{Doubt, Failure, Progress, Written};
pub use seed::{Keys, Pointer, Seed};
pub use wallet::{Balance, Wallet};
