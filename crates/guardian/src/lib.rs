//! A guardian: keeps the ledger with its peers, and signs for the requests that it accepts.
//!
//! A request passes through these files in this order:
//!
//! | file | step |
//! |---|---|
//! | `serve/session.rs` | A client's frames arrive. |
//! | `serve/intake.rs` | Requests that the ledger has already decided are answered. |
//! | `serve/admit.rs` | The rest are verified. Garbage stops here, and load is shed when `lane/backpressure.rs` says so. |
//! | `lane/spread.rs` | They go into this guardian's lane. |
//! | `lane/validate.rs` | Other guardians verify them, and nobody votes for them before that. |
//! | `apply/` | Finalized blocks go through the ledger. |
//! | `sign/` | Accepted requests get their shares, which [workers](harbormint_worker) make. |
//! | `clients/reply.rs` | Statements go out, many under one signature. |
//!
//! A session pays for each of the first three steps, as `clients/resources.rs` says.
//! Each stage is a struct of the queues and handles that it needs, and `run.rs` joins them. Only
//! `apply` can change the ledger. The process reads a [`Monitor`], and writes through [`Controls`].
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
mod channels;
pub mod checkpoint;
mod clients;
mod cpu_pool;
mod disk_health;
mod error;
mod evidence;
#[cfg(test)]
mod fixtures;
mod lag;
mod lane;
pub mod limits;
mod lock;
pub mod memory;
mod metrics;
mod misconduct;
mod payouts;
mod readiness;
mod recovery_io;
mod reserve;
mod run;
mod runtime;
mod seat;
mod serve;
mod setup;
mod sign;
mod state;
mod status;

pub use amend::{inherit, judge};
pub use channels::{Channels, Class, addresses, connect};
pub use checkpoint::{Certified, Checkpoint};
pub use disk_health::DiskHealth;
pub use error::Error;
pub use harbormint_checkpoint::{Credits, Redemptions, RedemptionsQuery, Report, Totals};
pub use harbormint_disk::Folder;
pub use harbormint_recovery::freshness::{FreshnessSource, Wait};
pub use lane::departure::Departure;
pub use memory::Memory;
pub use metrics::{Traffic, Waits, show};
pub use misconduct::{Conviction, Misconduct};
pub use recovery_io::{era, folder::initialize_folder, freshness::run_file::RunFile};
pub use run::{run, run_on};
pub use runtime::Runtime;
pub use serve::workers::WorkerList;
pub use setup::{Controls, Setup};
pub use status::{Auditable, Census, Monitor, Obstacle, Outage, Pause, Phase, Readiness, Status};
