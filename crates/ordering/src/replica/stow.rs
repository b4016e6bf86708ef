//! What an engine without proposals needs: batches stored ahead of any block, and ready-made blocks.

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::Sender;

use super::Replica;
use crate::{Cut, Digest, Error, Tip, Validator, batch::weight};

/// Keeps a batch in the log until its lane is ordered past it, at whatever height that is.
const UNTIL_PASSED: u64 = u64::MAX;

/// All that the order needs to know of a batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Link {
    pub tip: Tip,
    pub parent: Digest,
    pub weight: u32,
}

impl<V: Validator, S: Sender<PublicKey = PublicKey>> Replica<V, S> {
    /// Keeps all that was found in the log. An earlier boot may have said that it holds it.
    pub fn keep_recalled(&mut self) {
        self.lanes.iter_mut().for_each(|lane| lane.keep_logged(UNTIL_PASSED));
    }

    /// Logs every valid batch that could be ordered next.
    pub fn stow(&mut self) {
        if self.log.is_congested() {
            return;
        }
        for author in self.federation.guardians() {
            for tip in self.orderable(author) {
                self.log_batch(author, &tip, UNTIL_PASSED);
            }
        }
    }

    /// The batches of a lane that follow the head, as far as they are valid and fsynced.
    pub fn stowed(&self, author: u8) -> Vec<Link> {
        let link = |tip| {
            let held = self.lanes[usize::from(author)].get(&tip)?;
            held.logged.filter(|logged| self.log.is_synced(logged.location))?;
            let weight = weight(&held.batch.payload) as u32;
            Some(Link { tip, parent: held.batch.signed.header.parent, weight })
        };
        self.orderable(author).into_iter().map_while(link).collect()
    }

    /// Takes the engine's word that this block is final.
    pub fn decide(&mut self, cut: Cut) -> Result<(), Error> {
        let digest = cut.digest();
        if self.archive.digest_at(cut.height).is_some_and(|ours| ours != digest) {
            return Err(Error::Conflict(cut.height));
        }
        self.chain.finalize(digest, false);
        self.chain.add(self.federation.me, cut, false);
        self.chain.finalize(digest, true);
        Ok(())
    }

    /// Whether the blocks up to `height` would survive a power cut.
    pub fn is_durable(&self, height: u64) -> bool {
        height <= self.head().height
            && self.archive.at(height).is_none_or(|block| self.log.is_synced(block.location))
    }

    fn orderable(&self, author: u8) -> Vec<Tip> {
        let index = usize::from(author);
        let (lane, from) = (&self.lanes[index], &self.head().tips[index]);
        lane.path(from, &lane.reach(from, |_, _| true)).unwrap_or_default()
    }
}
