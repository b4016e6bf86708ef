//! A guardian: keeps the ledger with its peers, and signs for the requests that it accepts.
//!
//! A request passes through these files in this order:
//!
//! | file | step |
//! |---|---|
//! | `serve/session.rs` | A client's frames arrive. |
//! | `serve/intake.rs` | Requests that the ledger has already decided are answered. |
//! | `serve/admit.rs` | The rest are verified. Garbage stops here. |
//! | `lane/spread.rs` | They go into this guardian's lane. |
//! | `lane/validate.rs` | Other guardians verify them, and nobody votes for them before that. |
//! | `apply/` | Finalized blocks go through the ledger. |
//! | `sign/` | Accepted requests get their shares, which [workers](harbormint_worker) make. |
//! | `serve/reply.rs` | Statements go out, many under one signature. |
//!
//! A session pays for each of the first three steps, as `serve/resources.rs` says.
//! `run.rs` starts these steps and joins their queues, and `guardian.rs` holds what they share.
//! [`checkpoint`] lets a guardian catch up, and `payouts` delivers redemptions to the reserve.
//! `recovery_io` notices a restored disk, and says when the guardian may vote, answer and pay.
//! The double-spend check is not here but in the ledger:
//! [`ReadSet::judge`](harbormint_ledger::ReadSet::judge).
//!
//! It takes its clock, randomness, disk and network from a commonware runtime, so the simulator runs
//! the same code as `harbormint-guardian-server`. Nothing here knows how to cheat, or what a
//! gateway or a wallet does.

mod amend;
mod apply;
#[doc(hidden)]
pub mod channels;
pub mod checkpoint;
mod cpu_pool;
mod error;
mod evidence;
#[cfg(test)]
mod fixtures;
mod guardian;
mod lane;
pub mod limits;
mod lock;
#[doc(hidden)]
pub mod memory;
#[doc(hidden)]
pub mod metrics;
mod payouts;
#[doc(hidden)]
pub mod readiness;
#[doc(hidden)]
pub mod recovery_io;
mod run;
mod serve;
mod sign;
mod state;
#[allow(missing_docs)]
mod status;

pub use channels::{Channels, connect};
pub use checkpoint::{Certified, Checkpoint};
pub use error::Error;
pub use evidence::misconduct::Misconduct;
pub use evidence::pool::Conviction;
pub use harbormint_checkpoint::{Credits, Redemptions, RedemptionsQuery, Report, Totals};
pub use harbormint_disk::Folder;
pub use harbormint_recovery::freshness::{FreshnessSource, Wait};
pub use memory::Memory;
pub use readiness::{Census, Obstacle, Outage, Readiness};
pub use recovery_io::era;
pub use recovery_io::folder::initialize_folder;
pub use recovery_io::freshness::run_file::RunFile;
pub use recovery_io::reserve_cursor::Pause;
pub use run::{Runtime, Setup, run, run_on};
pub use serve::workers::WorkerList;
pub use status::{Monitor, Phase, Status};
