//! The mint's state machine: which requests are accepted, and what the mint owes.
//!
//! Every guardian must reach the same state from the same blocks. So this crate knows no clock,
//! randomness, disk or curve arithmetic. The spent set and the records are too large to hold here:
//! the caller looks up the [`keys`] that some entries touch, passes them in as a [`ReadSet`], and
//! stores what comes back.
//!
//! The double-spend check is [`ReadSet::judge`], and the rule against overdrafts [`Supply::judge`].

mod accepted;
mod amendments;

mod books;
mod list;
mod programs;
mod read_set;
mod replacement;
mod reserve_cursor;
mod rotation;
mod supply;
mod trailer;
mod unpaid;

pub use accepted::Accepted;
pub use amendments::Amendments;
pub use books::apply::{Applied, Decision, Ordered, keys};
pub use books::block_keys::{BlockKeys, block_key};
pub use books::{Books, Imbalance, version_0::BooksV0};
pub use list::{Credit, Credited, Item, List, RestoreNotices};
pub use programs::Programs;
pub use read_set::{ReadSet, RequestStatus, receipt_key, redemption_in};
pub use replacement::{Replacement, Replacements};
pub use reserve_cursor::CursorState;
pub use rotation::{Repair, Rotation, Rotations, Sharing, Stage};
pub use supply::Supply;
pub use trailer::{Section, Trailer};
pub use unpaid::{Settled, Unpaid};
