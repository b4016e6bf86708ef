//! Asks the peers whether a block that this guardian has jumped over is in its own history.
//!
//! A checkpoint names no earlier block, but the t guardians that certified it have applied them. A
//! peer answers with blocks that are all in its ledger. If one of those is in ours too, so is each
//! below it. That is true at any time, so it takes no nonce.

use std::{collections::BTreeSet, sync::Arc};

use commonware_runtime::Storage;
use commonware_utils::sync::Mutex;
use harbormint_protocol::Federation;

use super::lineage::{BlockId, Fit, Lineage};
use crate::Error;

pub(crate) struct Gaps<S> {
    lineage: Arc<Lineage<S>>,
    /// One for each row, and the sender's last.
    blocks_max: usize,
    cheats_max: usize,
    /// The blocks in doubt, each with the peers that have vouched for it.
    doubts: Mutex<Vec<(BlockId, BTreeSet<usize>)>>,
}

impl<S: Storage> Gaps<S> {
    pub fn new(lineage: Arc<Lineage<S>>, federation: &Federation) -> Self {
        let (blocks_max, cheats_max) = (federation.n() + 1, federation.f());
        Self { lineage, blocks_max, cheats_max, doubts: Mutex::default() }
    }

    /// From now on it asks about these blocks only.
    pub fn doubt(&self, blocks: Vec<BlockId>) {
        let doubts = &mut *self.doubts.lock();
        doubts.retain(|(block, _)| blocks.contains(block));
        for block in blocks {
            if doubts.iter().all(|(known, _)| *known != block) {
                doubts.push((block, BTreeSet::new()));
            }
        }
    }

    /// The blocks in doubt, if there are any, and the ledger's last.
    pub fn question(&self) -> Option<Vec<BlockId>> {
        let doubts = self.doubts.lock();
        let blocks = doubts.iter().map(|(block, _)| *block).chain(self.lineage.last());
        (!doubts.is_empty()).then(|| blocks.collect())
    }

    /// Those of a peer's blocks that the ledger contains, and its own last, for a peer that is ahead.
    pub async fn answer(&self, question: Vec<BlockId>) -> Result<Vec<BlockId>, Error> {
        let mut held = self.held(question.iter().take(self.blocks_max)).await?;
        held.extend(self.lineage.last());
        Ok(held)
    }

    /// Adds each block to the lineage that more than f peers have vouched for.
    pub async fn hear(&self, peer: usize, answer: Vec<BlockId>) -> Result<(), Error> {
        if self.doubts.lock().is_empty() {
            return Ok(());
        }
        let shared = self.held(answer.iter().take(self.blocks_max + 1)).await?;
        let shared_height = shared.iter().map(|block| block.height).max();
        for (block, vouchers) in &mut *self.doubts.lock() {
            if answer.contains(block) && Some(block.height) < shared_height {
                vouchers.insert(peer);
            }
            if vouchers.len() > self.cheats_max {
                self.lineage.extend(*block);
            }
        }
        Ok(())
    }

    async fn held(&self, blocks: impl Iterator<Item = &BlockId>) -> Result<Vec<BlockId>, Error> {
        let mut held = Vec::new();
        for block in blocks {
            if self.lineage.fit(*block).await? == Fit::Contained {
                held.push(*block);
            }
        }
        Ok(held)
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner, Supervisor, deterministic};
    use harbormint_disk::Quarantine;
    use harbormint_protocol::{Dealt, hash};
    use rand_chacha::ChaCha8Rng;
    use rand_core::SeedableRng;

    use super::*;

    fn block(height: u64, branch: &str) -> BlockId {
        BlockId { height, digest: hash(if height < 3 { "trunk" } else { branch }, &height).0 }
    }

    /// What a ledger that has jumped from block 2 to 8, and ends at 10, makes of `branch`'s block 5.
    /// Each answer is from a peer that has applied that branch up to some height.
    fn fit(branch: &'static str, answers: &[(usize, u64)]) -> Fit {
        let dealt = Dealt::new(4, &mut ChaCha8Rng::seed_from_u64(0), |_| ()).unwrap();
        deterministic::Runner::default().start(async |context| {
            let with = async |branch, heights: Vec<u64>| {
                let lineage = Lineage::open(context.child("disk"), Quarantine::default());
                let lineage = Arc::new(lineage.await.unwrap());
                heights.into_iter().for_each(|height| lineage.extend(block(height, branch)));
                Gaps::new(lineage, &dealt.federation)
            };
            let ours = with("ours", vec![1, 2, 8, 9, 10]).await;
            for &(peer, height) in answers {
                ours.doubt(vec![block(5, branch)]);
                let theirs = with(branch, (0..=height).collect()).await;
                let answer = theirs.answer(ours.question().unwrap()).await.unwrap();
                ours.hear(peer, [vec![block(2, branch)], answer].concat()).await.unwrap();
            }
            ours.lineage.fit(block(5, branch)).await.unwrap()
        })
    }

    #[test]
    fn a_gap_is_filled_only_by_more_than_f_peers_of_the_same_history() {
        assert_eq!(fit("ours", &[(1, 8), (2, 12)]), Fit::Contained);
        assert_eq!(fit("ours", &[(1, 10), (1, 10), (2, 7)]), Fit::Unknown);
        assert_eq!(fit("theirs", &[(1, 8), (2, 10), (3, 12)]), Fit::Unknown);
    }
}
