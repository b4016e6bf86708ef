//! The freshness check: a guardian signs nothing until a source outside its data folder confirms that
//! the folder is current. The rules are in [`harbormint_recovery::freshness`].
//!
//! | file | job |
//! |---|---|
//! | `check.rs` | holds the sources against the data folder, until one lets the guardian sign |
//! | `history.rs` | says whether the ledger contains a block |
//! | `roll_call.rs` | asks the peers for their last blocks, and answers them |
//! | `run_file.rs` | keeps the last answer and votes in the machine's memory |
//! | `recorded_tips.rs` | reads the newest block that the reserve has recorded for each guardian, and sends this one's |
//! | `recording.rs` | has each answer wait until its block is recorded, or else for a new directory id |

pub(crate) mod check;
pub(crate) mod history;
pub(crate) mod recorded_tips;
pub(crate) mod recording;
pub(crate) mod roll_call;
pub(crate) mod run_file;
