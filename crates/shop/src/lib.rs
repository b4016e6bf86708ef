//! A shop: it takes payments on behalf of a program in any language. `docs/shop.md` is its manual.
//!
//! It is a member of the mint like any other, and knows nothing of the mint's servers. Its *books* say
//! what is owed, and its wallet holds the money. The two are separate databases, so money moves in three steps:
//!
//! 1. The books mark an order, refund or payout as pending.
//! 2. The wallet does the work, under a key that follows from that row.
//! 3. The books record the outcome, together with the event that announces it.
//!
//! Each start repeats step 2 for whatever is pending, and the key makes the wallet give the same
//! answer. So the process may be killed at any moment.
//!
//! The books may be a backup, so they only remember, and the ledger decides:
//!
//! | It takes one | under a tag that follows from | See |
//! |---|---|---|
//! | payment for each order | the order's id | `recall.rs` |
//! | payment or failure for each refund or payout | its `Idempotency-Key` | `treasurer.rs` |
//! | list of each order's refunds | the order's id | `refunds.rs` |
//! | list of cancellations or removals | the order's or the code's id | `revocations.rs` |
//! | list of successors to a webhook secret | that secret | `secrets.rs` |

mod api_keys;
mod backup;
mod books;
mod cashier;
mod codes;
mod config;
mod database;
mod delivery;
mod error;
mod events;
mod filing;
mod idempotency;
mod ledger;
mod limits;
mod metrics;
mod orders;
mod owner;
mod page;
mod path;
mod recall;
mod refunds;
mod revocable;
mod revocations;
mod routes;
mod sales;
mod secrets;
mod server;
mod shop;
mod till;
mod transfers;
mod treasurer;
mod webhooks;

pub use api_keys::{ApiKeys, Role};
pub use backup::back_up;
pub use config::{Config, wallet_url};
pub use owner::file_revocations;
pub use secrets::webhook_secret;
pub use server::serve;
