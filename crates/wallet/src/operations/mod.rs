//! What a wallet does for its member, one file for each kind of operation.
//!
//! Each begins by saving an [`Operation`](crate::Operation). `draft` signs its next request, `finish`
//! carries it to its end, and `resume` does that for all that is pending.

pub(crate) mod accounts;
pub(crate) mod amendments;
pub(crate) mod breakdown;
mod cash_outs;
pub(crate) mod cashing;
pub(crate) mod check;
pub(crate) mod cheques;
pub(crate) mod closed;
pub(crate) mod counters;
pub(crate) mod draft;
mod findings;
pub(crate) mod finish;
pub(crate) mod fresh;
pub(crate) mod gather;
pub(crate) mod given_up;
pub(crate) mod groups;
mod hints;
pub(crate) mod key_tags;
pub(crate) mod keyed;
pub(crate) mod locked;
pub(crate) mod lost_deposits;
pub(crate) mod marks;
pub(crate) mod pages;
pub(crate) mod pay;
pub(crate) mod pay_many;
pub(crate) mod pointers;
pub(crate) mod prepared;
pub(crate) mod quotes;
pub(crate) mod receive;
pub(crate) mod receive_many;
pub(crate) mod redeem;
pub(crate) mod requests;
pub(crate) mod restore;
pub(crate) mod resume;
pub(crate) mod returns;
mod roots;
pub(crate) mod rotation;
pub(crate) mod sales;
pub(crate) mod search;
pub(crate) mod sent;
pub(crate) mod slots;
pub(crate) mod successor;
pub(crate) mod tagged;
pub(crate) mod together;
mod unshown;
pub(crate) mod void_notes;
