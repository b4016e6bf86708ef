//! The messages of the transfer channel, each encoded with `borsh`.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_p2p::{CheckedSender, Recipients, Sender};
use commonware_runtime::{Clock, Quota};
use commonware_utils::NZU32;

use crate::Hash;
use crate::limits::CHUNK_BYTES;

/// The longest message.
pub const MESSAGE_BYTES_MAX: u32 = CHUNK_BYTES as u32 + 64;

/// The channel's quota for each peer. A burst is a full window of asks and one of answers.
pub const QUOTA: Quota = Quota::per_second(NZU32!(1000)).allow_burst(NZU32!(64));

/// What one guardian says to another.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Send me this.
    Ask(Part),
    /// Here it is.
    Give(Part, Vec<u8>),
    /// I have no copy.
    Lack(Part),
    /// I have only this, which does not match its hash.
    Corrupt(Part, Vec<u8>),
}

/// What can be asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Part {
    /// The file's hash.
    pub file: Hash,
    /// The number of a chunk, or `None` for the hashes of all the chunks.
    pub chunk: Option<u32>,
}

impl Message {
    pub(super) fn encode(self) -> Bytes {
        borsh::to_vec(&self).expect("writing to memory cannot fail").into()
    }
}

/// Sends without priority, so that votes pass it. It waits for the quota, beyond which the network
/// would drop the message.
pub(super) async fn send<S: Sender>(
    clock: &impl Clock,
    sender: &mut S,
    peer: &S::PublicKey,
    bytes: Bytes,
) {
    loop {
        let allowed_at = match sender.check(Recipients::One(peer.clone())) {
            Ok(checked) => {
                // The fetcher asks again for whatever is lost.
                let _ = checked.send(bytes, false);
                return;
            }
            Err(allowed_at) => allowed_at,
        };
        clock.sleep_until(allowed_at.max(clock.current() + Duration::from_millis(1))).await;
    }
}
