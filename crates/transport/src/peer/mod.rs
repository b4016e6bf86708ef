//! The links among guardians: who may connect, and what each peer may cost.

pub(crate) mod cipher;
pub(crate) mod compression;
pub(crate) mod gate;
pub(crate) mod knock;
pub(crate) mod links;
pub mod peers;
pub mod policer;
pub(crate) mod watchdog;
