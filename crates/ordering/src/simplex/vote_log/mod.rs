//! The engine's votes on disk, and the checks that tell whether all of them are still there.

pub(super) mod fuse;
pub(super) mod inspected;
pub(super) mod journal;
pub(super) mod mirror;
pub(super) mod spare;
pub(super) mod stock;
pub(super) mod vote_watermark;
