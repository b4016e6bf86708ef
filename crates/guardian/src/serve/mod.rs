//! Serving clients: from a session's frames to the signed statements that answer them.
//!
//! A request goes through `session`, `intake` and `admit` on its way to ordering. `read` answers
//! questions. The answers wait in `clients/reply.rs`.

pub(crate) mod admit;
pub(crate) mod background;
pub(crate) mod connection_slot;
mod deposits;
pub(crate) mod intake;
pub(crate) mod notice_pages;
pub(crate) mod read;
pub(crate) mod session;
pub(crate) mod workers;
