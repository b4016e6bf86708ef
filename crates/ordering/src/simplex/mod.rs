//! Agreement on blocks by commonware's Simplex.

mod votes;

pub(crate) use votes::double_voter;
pub use votes::{Vote, vote_domain};
