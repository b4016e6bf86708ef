//! Finds a view above all that this guardian can have voted in before this boot, whatever its disk says.
//!
//! The lane's name has a nonce drawn at this boot. Let a finalization in view `v` be for a block
//! with that name in it. The honest guardians that voted for that block in `v` did so after this
//! boot began. A certificate for `v` or later needs one of them to have been through `v`, because
//! any two quorums share an honest guardian. Nor can an earlier view of that term be nullified,
//! since `v` is final. So no earlier boot saw a certificate that took it beyond view `v`. Simplex
//! votes at most `OPTIMISTIC_VIEWS` ahead of its view, and we never propose early across a term's
//! end. So every forgotten vote is in a view up to `v + OPTIMISTIC_VIEWS`. An engine started from a
//! finalization at or above that signs only in later views. The same finalization also shows that
//! no forgotten vote to nullify can still succeed.
//!
//! The argument needs only that a quorum voted for a fresh block in `v`, and that no view of the
//! term up to `v` is nullified. A later finalization in that term shows both, since the term then
//! has a block in every view, each at most one higher than the last.

use commonware_consensus::Viewable as _;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::Sender;

use crate::{
    Digest, Validator,
    limits::{OPTIMISTIC_VIEWS, TERM_VIEWS},
    replica::Replica,
    simplex::engine::bridge::Progress,
    votes::term_of,
};

/// One finalization in so many views is remembered, and at most so many in all.
const HEARD_GAP_VIEWS: u64 = 4;
const HEARD_MAX: usize = 256;

/// A finalization of a block that was made after this boot began.
#[derive(Clone, Copy)]
pub(crate) struct Fresh {
    pub view: u64,
    pub height: u64,
}

impl Fresh {
    /// Moves the view back by as many as there are blocks since the fresh one at `first_height`.
    fn backdated(self, first_height: u64) -> Self {
        let term_start = (term_of(self.view) - 1) * u64::from(TERM_VIEWS) + 1;
        let blocks_since = self.height.saturating_sub(first_height);
        Self { view: self.view.saturating_sub(blocks_since).max(term_start), ..self }
    }
}

#[derive(Default)]
pub(crate) struct FreshSearch {
    /// The views and blocks of finalizations, oldest first. Their blocks may come much later.
    heard: Vec<(u64, Digest)>,
    earliest: Option<Fresh>,
    /// That one, once it is delivered and enough views have passed.
    pub outlived: Option<Fresh>,
}

impl FreshSearch {
    pub fn hear(&mut self, view: u64, block: Digest) {
        let is_due = self.heard.last().is_none_or(|(last, _)| view >= last + HEARD_GAP_VIEWS);
        if is_due && self.heard.len() < HEARD_MAX {
            self.heard.push((view, block));
        }
    }

    /// Dates the fresh block as early as it can. A guardian that was slow to fetch blocks must not
    /// need views that come only after it has caught up, since those may need its vote.
    pub fn review<V: Validator, S: Sender<PublicKey = PublicKey>>(
        &mut self,
        replica: &Replica<V, S>,
        progress: &Progress,
    ) {
        let Some(latest) = progress.finalization.as_ref().filter(|_| self.outlived.is_none())
        else {
            return;
        };
        let latest = (latest.view().get(), latest.proposal.payload.0);
        let heard = self.heard.iter().chain([&latest]).find_map(|(view, block)| {
            replica.height_if_fresh(block).map(|height| Fresh { view: *view, height })
        });
        // A guardian that was paused has heard only the newest finalization.
        let heard = heard.map(|it| it.backdated(replica.fresh_commit().unwrap_or(it.height)));
        // The latest block may always be on its way. One that a finalization has had us commit will
        // do too, with the newest view in place of that finalization's.
        let committed = replica.fresh_commit().zip(progress.newest());
        let committed = committed.map(|(height, it)| Fresh { view: it.view().get(), height });
        self.earliest =
            [self.earliest, heard, committed].into_iter().flatten().min_by_key(|it| it.view);
        self.outlived = self.earliest.filter(|fresh| {
            latest.0 >= fresh.view + OPTIMISTIC_VIEWS && replica.delivered_height() >= fresh.height
        });
    }
}

#[test]
fn a_fresh_block_is_backdated_only_within_its_term() {
    let term = u64::from(TERM_VIEWS);
    for (view, first_height, backdated) in
        [(40, 100, 40), (40, 101, 40), (40, 70, 10), (term, 99, term - 1), (term + 5, 70, term + 1)]
    {
        assert_eq!(Fresh { view, height: 100 }.backdated(first_height).view, backdated);
    }
}
