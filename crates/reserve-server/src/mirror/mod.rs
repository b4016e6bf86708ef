//! The reserve's side of [the mirror](harbormint_mirror), by which no confirmed entry is lost with its disk.
//!
//! 1. Each commit adds its changes to the log, in the same transaction ([`recorder`]).
//! 2. The witness's guardians fetch the log, and say how much they have stored ([`server`]).
//! 3. An excerpt shows only as much of the journal as t of them have stored. So no ledger pins more, and
//!    every answer that waits for [a pin](crate::basis) has waited for the mirror too.
//! 4. A restore adds to its backup what the guardians have ([`replay`]).
//! 5. What is entered [`alone`] has no pin, and is kept by other means.

pub(crate) mod alone;
mod changes;
pub(crate) mod free_calls;
pub(crate) mod recorder;
pub(crate) mod replay;
pub(crate) mod server;
pub(crate) mod spare;
