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

use commonware_consensus::Viewable as _;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::Sender;

use crate::{
    Digest, Validator, limits::OPTIMISTIC_VIEWS, replica::Replica,
    simplex::engine::bridge::Progress,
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
