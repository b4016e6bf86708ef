//! What guardians tell each other about checkpoints. Any message may be lost.

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_p2p::{Recipients, Sender};
use commonware_runtime::Quota;
use commonware_utils::NZU32;
use harbormint_crypto::ed25519::Signature;
use harbormint_protocol::{Digest, encode};
use harbormint_transport::policer::Tariff;

use super::{Endorsement, Heading};
use crate::limits::{CHECKPOINT_PART_BYTES, CHECKPOINT_QUEUE_BYTES_MAX};

/// What a peer may send on the channel.
///
/// Signatures have no price. While epochs are short and uncertified, an honest peer repeats as many
/// as the quota allows, and only the new ones are checked.
pub const TARIFF: Tariff = Tariff {
    quota: Quota::per_second(NZU32!(64)).allow_burst(NZU32!(16)),
    message_bytes_max: CHECKPOINT_PART_BYTES + 64,
    queue_bytes_max: CHECKPOINT_QUEUE_BYTES_MAX,
    price: Tariff::FREE,
};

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
    /// The next checkpoints as it has computed them. It signs each once f+1 peers say the same.
    pub computed: Vec<Heading>,
    /// Its signatures on those.
    pub votes: Vec<(Heading, Signature)>,
}

impl Message {
    pub(super) fn send<S: Sender>(&self, sender: &mut S, to: Recipients<S::PublicKey>) {
        sender.send(to, encode(self), false);
    }
}
