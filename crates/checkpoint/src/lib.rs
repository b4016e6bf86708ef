//! What guardians sign about their whole ledger: checkpoints, reports for auditors, and inventories
//! for operators. It does no I/O, and is all that an auditor shares with a guardian.

mod checkpoint;
mod inventory;
mod redemptions;
mod report;
mod vote;

pub use checkpoint::{Certified, Checkpoint, Endorsement, Heading, digest};
pub use inventory::{Inventory, Provenance, SetAside, SignedInventory};
pub use redemptions::{PAGE_REDEMPTIONS_MAX, Redemptions, RedemptionsQuery};
pub use report::{Credits, PAGE_CREDITS_MAX, Report, Totals};
pub use vote::{FalseCheckpoint, Vote};
