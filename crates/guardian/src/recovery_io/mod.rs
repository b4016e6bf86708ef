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
//! | `lifecycle` | Given all that, may the guardian vote, answer and pay? |

pub mod era;
pub(crate) mod folder;
pub(crate) mod freshness;
pub mod lifecycle;
pub mod lost_history;
pub(crate) mod quarantine;
pub(crate) mod reserve_cursor;
