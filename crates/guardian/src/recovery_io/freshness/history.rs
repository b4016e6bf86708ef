//! Holds blocks and rows against the ledger. "Contains" goes by hash, however long ago a block was pruned.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use commonware_utils::sync::Mutex;
use harbormint_ledger::block_key;
use harbormint_ordering::{BlockRef, Digest, FinalizeVote, Handle};
use harbormint_recovery::freshness::{self, Fit, LooseVote, Sighting};
use harbormint_reserve::RecordedTips;

use crate::{Runtime, lane::checked::Checked, seat::Seat, state::Ledger};

/// Each question about the ledger is answered with `None` while a damaged segment is fetched again.
pub(crate) struct History<E: Runtime> {
    seat: Arc<Seat>,
    ledger: Arc<Ledger<E>>,
    ordering: Handle<Checked>,
    /// The ledger's last block, and those that this run has applied before the block keys began.
    recent: Mutex<BTreeMap<u64, Digest>>,
    first_keyed_height: OnceLock<u64>,
}

impl<E: Runtime> History<E> {
    pub fn new(seat: Arc<Seat>, ledger: Arc<Ledger<E>>, ordering: Handle<Checked>) -> Self {
        Self {
            seat,
            ledger,
            ordering,
            recent: Mutex::default(),
            first_keyed_height: OnceLock::new(),
        }
    }

    /// Notes that the ledger has applied `block`, or has loaded a checkpoint that ends with it.
    pub fn extend(&self, block: BlockRef, first_keyed_height: Option<u64>) {
        let recent = &mut *self.recent.lock();
        if let Some(first) = first_keyed_height {
            self.first_keyed_height.get_or_init(|| first);
            recent.split_off(&first);
        }
        recent.insert(block.height, block.digest);
    }

    /// The height of the first block that has a key, once the ledger has come to it.
    pub fn first_keyed_height(&self) -> Option<u64> {
        self.first_keyed_height.get().copied()
    }

    /// The ledger's last block.
    pub fn last(&self) -> BlockRef {
        let last = self
            .recent
            .lock()
            .last_key_value()
            .map(|(&height, &digest)| BlockRef { height, digest });
        last.unwrap_or_default()
    }

    pub async fn sight(&self, block: BlockRef) -> Option<Sighting> {
        let (height, last_height) = (block.height, self.last().height);
        let recent = self.recent.lock().get(&height).copied();
        let fit = match recent {
            Some(ours) if ours == block.digest => Fit::Contained,
            Some(_) => Fit::Conflicting,
            None => {
                let key = block_key(block);
                let read = self.ledger.read_set_with(vec![key], |books| {
                    (books.first_keyed_height(), books.holds_block_key(&key))
                });
                let (read_set, (first_keyed_height, is_in_books)) = read.await.ok()?;
                let is_filed = is_in_books || read_set.holds(&key);
                Fit::by_key(height, last_height, first_keyed_height, is_filed)
            }
        };
        Some(Sighting { height, fit })
    }

    /// `rows` must be valid.
    pub async fn sight_rows(&self, rows: &RecordedTips) -> Option<freshness::RecordedTips> {
        let Seat { me, eras, .. } = &*self.seat;
        let mut sighted = Vec::new();
        for row in &rows.rows {
            let is_own = row.guardian == *me;
            let mut loose = None;
            if let Some(vote) = row.vote
                && self.sight(vote.block).await?.fit != Fit::Contained
            {
                loose = Some(self.classify(vote));
            }
            let block = self.sight(row.block.block()).await?;
            sighted.push(freshness::RecordedTip { is_own, block, vote: loose });
        }
        Some(freshness::RecordedTips {
            are_of_open_era: rows.era == eras.current() && !rows.is_frozen,
            has_opened: rows.has_opened,
            is_copy: rows.is_copy,
            rows: sighted,
            first_keyed_height: self.ledger.read().await.books.first_keyed_height(),
        })
    }

    fn classify(&self, vote: FinalizeVote) -> LooseVote {
        if self.ordering.recalls(vote) {
            LooseVote::Journaled
        } else if vote.view <= self.ordering.status().borrow().finalized_view {
            LooseVote::Abandoned
        } else {
            LooseVote::Unknown
        }
    }
}
