//! Decides whether a server's data is the newest. It does no I/O, and reads no clock.

pub mod approvals;
pub mod reserve_cursor;
