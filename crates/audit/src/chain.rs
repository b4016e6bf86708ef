//! The hash chain of the reserve's journal.

use harbormint_protocol::{Digest, JournalHead};

/// The hash after each movement.
#[derive(Clone, Debug, Default)]
pub(crate) struct Chain(Vec<Digest>);

impl Chain {
    pub fn push(&mut self, hash: Digest) {
        self.0.push(hash);
    }

    pub fn head(&self) -> JournalHead {
        let length = self.0.len() as u64;
        self.0.last().map_or(JournalHead::EMPTY, |&hash| JournalHead { length, hash })
    }

    pub fn passes(&self, head: JournalHead) -> bool {
        let index = usize::try_from(head.length).ok().and_then(|length| length.checked_sub(1));
        head == JournalHead::EMPTY || index.and_then(|index| self.0.get(index)) == Some(&head.hash)
    }
}
