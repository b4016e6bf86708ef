//! What can go wrong with a connection.

use commonware_stream::{cups, sake};
use harbormint_crypto::ed25519::PublicKey;

/// Why a connection could not be made, or has ended.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// An address is malformed.
    #[error("`{0}` is not of the form host:port")]
    Address(String),
    /// An identity key is malformed.
    #[error("{0} is not an Ed25519 public key")]
    Key(PublicKey),
    /// A roster cannot describe this guardian's network.
    #[error("the roster must name each guardian once, this one included")]
    Roster,
    /// The name did not resolve, or nobody answered.
    #[error("cannot connect: {0}")]
    Connect(#[from] commonware_runtime::Error),
    /// The other side hung up, has another key, or belongs to another federation.
    #[error("the handshake failed (is this the right guardian and federation?): {0}")]
    Handshake(#[from] sake::Error),
    /// The other side says that it speaks another version.
    #[error(transparent)]
    Version(#[from] Mismatch),
    /// The other side took too long.
    #[error("the other side did not answer in time")]
    Timeout,
    /// The connection broke, or a message was too large or had been tampered with.
    #[error("the connection failed: {0}")]
    Stream(#[from] cups::Error),
    /// A peer's message cannot be expanded.
    #[error("the other side sent a malformed message")]
    Malformed,
}

impl Error {
    /// Whether the other side announced a message over the limit. It can still be told so.
    pub fn is_too_large(&self) -> bool {
        matches!(self, Self::Stream(cups::Error::RecvTooLarge(_)))
    }
}

/// The other side speaks the first of these versions, and this side the second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it speaks protocol version {0}, and this program version {1}: upgrade the older one")]
pub struct Mismatch(pub u32, pub u32);
