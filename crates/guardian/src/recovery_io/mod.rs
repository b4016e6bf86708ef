//! Notices restored, copied and damaged disks. It gathers what [`harbormint_recovery`] decides on, and
//! carries out its decisions.
//!
//! | module | question |
//! |---|---|
//! | `folder` | Is the data folder this guardian's? |
//! | `freshness` | Is it the newest, or has it been restored from a backup? |
//! | `lost_history` | Does the ledger lack a request that has a receipt? |
//! | `reserve_cursor` | Has the reserve gone back in time? |
//! | `era` | Have the operators signed a restart? |
//! | `quarantine` | Which damaged files have been moved aside? |
//! | `peers` | What do the other guardians know of all that? |
//!
//! `apply/follow.rs` turns the answers into what the guardian may do.

pub mod era;
pub(crate) mod folder;
pub(crate) mod freshness;
pub(crate) mod lost_history;
pub(crate) mod peers;
pub(crate) mod quarantine;
pub(crate) mod reserve_cursor;
