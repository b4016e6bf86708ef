//! A guardian: keeps the ledger with its peers, and signs for the requests that it accepts.
//!
//! A request passes through these files in this order:
//!
//! | file | step |
//! |---|---|
//! | `serve/session.rs` | A client's frames arrive. |
//! | `serve/intake.rs` | Requests that the ledger has already decided are answered. |
//! | `serve/admit.rs` | The rest are verified. Garbage stops here. |
//! | `spread.rs` | They go into this guardian's lane. |
//! | `validate.rs` | Other guardians verify them, and nobody votes for them before that. |
//! | `apply.rs` | Finalized blocks go through the ledger. |
//! | `serve/sign.rs` | Accepted requests get their shares, which [workers](harbormint_worker) make. |
//! | `serve/reply.rs` | Statements go out, many under one signature. |
//!
//! A session pays for each of the first three steps, as `serve/resources.rs` says.
//! `run.rs` starts these steps and joins their queues, and `guardian.rs` holds what they share.
//! `follow.rs` takes the blocks from ordering, and [`checkpoint`] lets it catch up. `lifecycle` says
//! when the guardian may vote, answer and pay. `lost_history` halts it if the ledger lacks a receipt.
//! The double-spend check is not here but in the ledger:
//! [`ReadSet::judge`](harbormint_ledger::ReadSet::judge).
//!
//! All but the `process` module takes its clock, randomness, disk and network from a commonware
//! runtime, so the simulator runs the same code. Nothing here knows how to cheat, or what a
//! gateway or a wallet does.

mod amend;
mod announce;
mod apply;
mod channels;
mod checked;
pub mod checkpoint;
mod cpu_pool;
mod demand;
mod entries;
pub mod era;
mod error;
mod evidence_pool;
#[cfg(test)]
mod fixtures;
mod folder;
mod follow;
mod guardian;
mod lag;
mod lifecycle;
mod limits;
mod lock;
mod lost_history;
mod memory;
mod metrics;
mod misconduct;
mod payouts;
mod pin;
mod process;
mod quarantine;
mod readiness;
mod run;
mod serve;
mod spread;
mod state;
mod status;
mod unapplied;
mod validate;

pub use channels::{Channels, connect};
pub use checkpoint::{Certified, Checkpoint};
pub use error::Error;
pub use evidence_pool::Conviction;
pub use folder::initialize_folder;
pub use harbormint_checkpoint::{Credits, Redemptions, RedemptionsQuery, Report, Totals};
pub use harbormint_disk::Folder;
pub use harbormint_recovery::freshness::{Wait, Witness};
pub use lifecycle::run_file::RunFile;
pub use memory::Memory;
pub use misconduct::Misconduct;
pub use pin::Pause;
pub use process::{
    Config, Confirmation, confirm_copy, dashboard, initialize, initialize_from, secrets, serve,
};
pub use readiness::{Census, Obstacle, Outage, Readiness};
pub use run::{Runtime, Setup, run, run_on};
pub use serve::workers::WorkerList;
pub use status::{Monitor, Phase, Status};
