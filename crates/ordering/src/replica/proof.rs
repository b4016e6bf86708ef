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
use crate::{
    Digest, FinalBlock, Validator,
    log::{Commit, Location, Record},
};

impl<V: Validator, S: Sender<PublicKey = PublicKey>> Replica<V, S> {
    /// The highest certificate in the log.
    pub fn proof(&self) -> Option<&Arc<FinalBlock>> {
        self.proof.as_ref().map(|(proof, _)| proof)
    }

    /// Takes a verified finalization of a block. Each is at least as high as the one before.
    pub fn finalize(&mut self, digest: Digest, finalization: Vec<u8>) {
        if self.is_committed(&digest) || self.chain.get(&digest).is_some() {
            // It leads back to all earlier ones that we still need.
            self.chain.forget_unknown_finals();
            self.finalize_known(digest, finalization);
        } else {
            self.chain.finalize_unknown(digest, finalization);
        }
    }

    /// Takes a verified certificate, whatever its height. A later block that we lack stays wanted,
    /// since its finalization may never come again.
    pub fn finalize_block(&mut self, FinalBlock { cut, finalization, .. }: &FinalBlock) {
        self.chain.add(self.roster.me, cut.clone(), true);
        self.finalize_known(cut.digest(), finalization.clone());
    }

    fn finalize_known(&mut self, digest: Digest, finalization: Vec<u8>) {
        if let Some(cut) = self.archive.cut(&digest) {
            // A log of an earlier release has commits and no certificates.
            self.chain.certify(cut.clone(), finalization.clone());
            self.log_proof(cut.height);
        }
        self.chain.finalize(digest, finalization);
    }

    /// Logs a commit, together with a certificate at or above it.
    pub(super) fn log_commit(&mut self, commit: &Commit) -> Location {
        let Some(proof) = self.missing_proof(commit.cut.height).filter(|it| it.cut == commit.cut)
        else {
            self.log_proof(commit.cut.height);
            return self.log.append(&Record::Commit(commit.clone()), Bytes::new());
        };
        let record = Record::ProvenCommit(proof.clone(), commit.batches.clone());
        let location = self.log.append(&record, Bytes::new());
        self.proof = Some((Arc::new(proof), location));
        location
    }

    fn log_proof(&mut self, height: u64) {
        if let Some(proof) = self.missing_proof(height) {
            let location = self.log.append(&Record::Proof(proof.clone()), Bytes::new());
            self.proof = Some((Arc::new(proof), location));
        }
    }

    /// A certificate at or above `height`, which is final, unless the log has one. The blocks of
    /// earlier eras need none: the restart is their proof.
    fn missing_proof(&self, height: u64) -> Option<FinalBlock> {
        let proven_height = self.proof().map_or(0, |proof| proof.height());
        (height > proven_height.max(self.restart_height)).then(|| {
            let certified = self.chain.certified().expect("only a certificate makes a block final");
            let (cut, finalization) = certified.clone();
            FinalBlock { era: self.roster.era, cut, finalization }
        })
    }
}
