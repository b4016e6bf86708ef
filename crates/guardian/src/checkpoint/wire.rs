//! What guardians tell each other about checkpoints. Any message may be lost.

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_p2p::{Recipients, Sender};
use commonware_runtime::Quota;
use commonware_utils::NZU32;
use harbormint_crypto::ed25519::Signature;
use harbormint_protocol::{Digest, encode};

use super::{Endorsement, Heading};

/// Messages that the channel carries to and from one peer.
pub const QUOTA: Quota = Quota::per_second(NZU32!(64)).allow_burst(NZU32!(16));

/// A message on the checkpoint channel.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Where the sender stands. It is sent again and again.
    News(News),
    /// Asks for a checkpoint's bytes from `offset` on.
    Ask {
        /// Names the checkpoint.
        digest: Digest,
        /// How many bytes the asker has.
        offset: u64,
    },
    /// Some of a checkpoint's bytes.
    Part {
        /// Names the checkpoint.
        digest: Digest,
        /// Where they belong.
        offset: u64,
        /// The bytes.
        bytes: Vec<u8>,
    },
}

/// Where a guardian stands.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct News {
    /// The last block that it applied.
    pub height: u64,
    /// The newest checkpoint that it knows to be certified.
    pub newest: Option<Endorsement>,
    /// Its signatures on later checkpoints.
    pub votes: Vec<(Heading, Signature)>,
}

impl Message {
    pub(super) fn send<S: Sender>(&self, sender: &mut S, to: Recipients<S::PublicKey>) {
        sender.send(to, encode(self), false);
    }
}
