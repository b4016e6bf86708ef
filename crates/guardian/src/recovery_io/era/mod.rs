//! The signed restart: how t operators end an era, and a guardian moves on to the next.
//!
//! | step | who | file |
//! |---|---|---|
//! | approve a seal | t operators | [`Survey`] |
//! | freeze the rows | the reserve | |
//! | leave the era, and catch up with the longest ledger | each guardian | `handover.rs`, `gossip.rs` |
//! | say what it holds | each guardian | [`Inventory`] |
//! | approve a restart at that block | t operators | [`Survey`] |
//! | begin a new engine there | each guardian | `handover.rs`, `old_log.rs` |
//!
//! A guardian's [`Eras`](harbormint_protocol::Eras) never change while it runs. When it learns of a
//! later step, it saves that and starts again. So a handover is a start like any other, and a crash
//! in the middle of one needs no code of its own.

pub(crate) mod gossip;
pub(crate) mod handover;
mod old_log;
pub(crate) mod pledge;
#[cfg(test)]
mod tests;

/// The most that one message about eras may take.
pub const MESSAGE_BYTES_MAX: usize = super::peers::TARIFF.message_bytes_max;

pub use harbormint_checkpoint::{Inventory, Provenance, SignedInventory};
pub use harbormint_recovery::restart::{Choices, Objection, Survey};
