//! A reserve whose keeper credits and debits accounts by command. It stands in for a bank's ledger.
//!
//! Its rules are in `book.rs` and `verdicts.rs`, and run either behind HTTP ([`serve`]) or in the
//! caller's process ([`LocalReserve`]). The crate `reserve` has its interface and its client.

mod arrears;
mod backup;
mod bank;
mod basis;
mod board;
mod book;
mod chain;
mod copies;
mod corruption;
mod dates;
mod endorsements;
mod excerpts;
mod fingerprints;
mod folder;
mod freshness;
mod hints;
mod local;
mod merit;
mod metrics;
mod mirror;
mod price;
mod rations;
mod recorded_tips;
mod refusals;
mod row_sums;
mod schema;
mod server;
mod tables;
mod uptime;
mod verdicts;

use harbormint_protocol::{Federation, Unit};

pub use backup::{Restoration, back_up};
pub use folder::{
    check_tables, confirm, confirm_with_loss, identity, read_key, registered_mints, save_identity,
};
pub use local::LocalReserve;
pub use mirror::{replay::Heard, spare::SpareLog};
pub use server::{Config, serve, serve_on};

/// What the amounts at a reserve with these mints are counted in, if they all have one unit.
pub fn common_unit(mints: &[Federation]) -> Option<Unit> {
    let unit = mints.first()?.charter().unit.clone();
    unit.filter(|unit| mints.iter().all(|it| it.charter().unit.as_ref() == Some(unit)))
}
