//! Names the era of each vote, certificate and question about certificates.
//!
//! These are signed under their era, so a true one of another era verifies no better than a forgery.
//! With the tag it is dropped unread, and whoever sends one that does not verify is to blame.
//!
//! The first era's tag is empty. A later one is [`MARKER`] and the start of the era's id.

use std::time::SystemTime;

use bytes::{Buf as _, Bytes};
use commonware_actor::{Feedback, Unreliable};
use commonware_p2p::{CheckedSender, LimitedSender, Recipients};
use commonware_runtime::{IoBuf, IoBufs};
use harbormint_protocol::Era;
use harbormint_transport::policer::Inbox;

/// No message of the engine begins like this.
const MARKER: &[u8] = b"era:";
pub(crate) const TAG_BYTES_MAX: usize = MARKER.len() + 8;

/// Splits a message on one of the engine's channels into its era's tag and the rest.
pub fn split_era_tag(message: &[u8]) -> (&[u8], &[u8]) {
    let tagged = message.split_at_checked(TAG_BYTES_MAX).filter(|_| message.starts_with(MARKER));
    tagged.unwrap_or((&[], message))
}

/// A sender that puts a tag before each message.
#[derive(Clone)]
pub(crate) struct Tagged<S> {
    sender: S,
    tag: Bytes,
}

/// Makes a channel speak in `era`, and hear no other.
pub(crate) fn confine<S>((sender, inbox): (S, Inbox), era: Era) -> (Tagged<S>, Inbox) {
    let len = if era == Era::FIRST { 0 } else { TAG_BYTES_MAX };
    let tag = Bytes::from([MARKER, &era.0].concat()).slice(..len);
    let sender = Tagged { sender, tag: tag.clone() };
    let untag = move |mut message: IoBuf| {
        (split_era_tag(message.as_ref()).0 == tag).then(|| {
            message.advance(len);
            message
        })
    };
    (sender, inbox.filter_map(untag))
}

impl<S: LimitedSender> LimitedSender for Tagged<S> {
    type PublicKey = S::PublicKey;
    type Checked<'a> = Tagged<S::Checked<'a>>;

    fn check(&mut self, to: Recipients<S::PublicKey>) -> Result<Self::Checked<'_>, SystemTime> {
        Ok(Tagged { sender: self.sender.check(to)?, tag: self.tag.clone() })
    }
}

impl<S: CheckedSender> CheckedSender for Tagged<S> {
    type PublicKey = S::PublicKey;

    fn recipients(&self) -> Vec<S::PublicKey> {
        self.sender.recipients()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let mut message = message.into();
        message.prepend(self.tag.into());
        self.sender.send(message, priority)
    }
}
