//! Puts the guardians' batches in one order.
//!
//! Each guardian streams its batches to all as a signed, hash-chained *lane*. A *block* is only the
//! tips of the n lanes, and a consensus engine agrees on the blocks. Batches are opaque bytes: this
//! crate must not know about notes, requests, epochs or the ledger.
//!
//! Guardians are numbered from 0 by their place in the roster, which is sorted by identity key.

mod anchor;
mod batch;
mod config;
mod error;
mod evidence;
mod handle;
pub mod limits;
mod simplex;
mod validator;

pub use anchor::{Anchor, Digest, LaneName, Tip};
pub use batch::{Header, SignedHeader};
pub use config::{Channels, Config, Timing, channel_quotas};
pub use error::{AppendError, Error};
pub use evidence::{Evidence, Verdict};
pub use handle::{Batch, Block, Event, Events, Handle, Role, Status};
pub use limits::{CHANNEL_COUNT, MESSAGE_BYTES_MAX, PAYLOAD_BYTES_MAX};
pub use simplex::{Vote, vote_domain};
pub use validator::Validator;
