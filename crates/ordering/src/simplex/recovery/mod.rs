//! Decides when a guardian that may have forgotten its votes can safely vote again.

pub(super) mod fresh;
pub(super) mod last_signed;
mod mark;
pub(super) mod standing;
