//! References by hash to blocks, batches, votes and segments.
//!
//! They are apart from ordering and the store so that a checkpoint can be read without either.

pub mod block;
pub mod manifest;
pub mod vote;
