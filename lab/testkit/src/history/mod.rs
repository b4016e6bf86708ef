//! What clients sent and got back, and whether the mint kept its promises to them.
//!
//! A [`Recorder`] takes [`Event`]s during a run and ends as a [`History`], in memory or in a folder.
//! [`History::check`] judges it from bytes, times and public keys, with none of the ledger's code.
//!
//! A run records, in this order:
//!
//! 1. its [`Opening`], and the notes that were [spent before](Event::SpentBefore);
//! 2. its traffic, and the faults that it causes;
//! 3. after healing, an end to every sound request. Either it is sent again until it has an
//!    [outcome](Event::Outcome), or its tag is looked up once the mint is quiet;
//! 4. the reserve's journal, and a [closing](Event::Closing) statement by each guardian.

mod check;
mod event;
mod record;
mod sums;
mod verdict;

pub use check::Effort;
pub use event::{Books, Event, Opening};
pub use record::{History, RecordError, Recorder};
pub use sums::Sums;
pub use verdict::{Breach, Promise, Tally, Verdict};
