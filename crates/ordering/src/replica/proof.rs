//! Keeps a certificate in the log for every committed block.
//!
//! A block may be committed on a finalization that the engine never journals. If a power cut took
//! that, the guardian could not prove what it has answered from. A certificate covers the block's
//! ancestors too, so many commits may share one.

use std::sync::Arc;

use bytes::Bytes;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::Sender;

use super::Replica;
use crate::{Digest, FinalBlock, Validator, log::Record};

impl<V: Validator, S: Sender<PublicKey = PublicKey>> Replica<V, S> {
    /// The highest certificate in the log.
    pub fn proof(&self) -> Option<&Arc<FinalBlock>> {
        self.proof.as_ref().map(|(proof, _)| proof)
    }

    /// Takes a verified finalization of a block. Each is at least as high as the one before.
    pub fn finalize(&mut self, digest: Digest, finalization: Vec<u8>) {
        if let Some(cut) = self.archive.cut(&digest) {
            // A log of an earlier release has commits and no certificates.
            self.chain.certify(cut.clone(), finalization.clone());
            self.log_proof(cut.height);
        }
        let is_known = self.is_committed(&digest) || self.chain.get(&digest).is_some();
        self.chain.finalize(digest, finalization, is_known);
    }

    /// Takes a verified certificate, whatever its height.
    pub fn finalize_block(&mut self, FinalBlock { cut, finalization, .. }: &FinalBlock) {
        self.chain.add(self.roster.me, cut.clone(), true);
        self.finalize(cut.digest(), finalization.clone());
    }

    /// Sees to it that the log has a certificate at or above `height`, which is final. The blocks
    /// of earlier eras need none: the restart is their proof.
    pub(super) fn log_proof(&mut self, height: u64) {
        if height > self.restart_height && self.proof().is_none_or(|proof| proof.height() < height)
        {
            let certified = self.chain.certified().expect("only a certificate makes a block final");
            let (cut, finalization) = certified.clone();
            let proof = FinalBlock { era: self.roster.era, cut, finalization };
            let location = self.log.append(&Record::Proof(proof.clone()), Bytes::new());
            self.proof = Some((Arc::new(proof), location));
        }
    }
}
