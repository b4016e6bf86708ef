//! Applies ordered entries, one after another.

use std::sync::Arc;

use bytes::Bytes;
use harbormint_protocol::{
    Acceptance, Federation, GuardianId, LedgerKey, Record, Refusal, RequestId, Verified,
    VerifiedEntry,
};

use crate::{Accepted, Books, Imbalance, Standing, View};

/// An entry, after the guardian in whose lane it was ordered.
pub type Ordered = (GuardianId, VerifiedEntry);

/// What came of some entries.
#[derive(Debug, Default)]
pub struct Applied {
    /// One for each request, in order.
    pub decisions: Vec<Decision>,
    /// What the store must hold before anything else is looked up in it.
    pub inserts: Vec<(LedgerKey, Bytes)>,
}

/// How an ordered request ended.
#[derive(Clone, Debug)]
pub enum Decision {
    /// It was accepted, now or the first time that it was ordered.
    Accepted(Accepted),
    /// It never will be. It spent nothing, but it may have closed a keyset.
    Refused(Refusal),
    /// It is a redemption, and its lane has no room for another unpaid payout. Nothing has changed,
    /// and it may be ordered again, in any lane.
    Deferred {
        /// The request.
        id: RequestId,
        /// The lane that was full.
        lane: GuardianId,
    },
}

/// The keys that the [`View`] for `entries` must hold.
pub fn keys(entries: &[Ordered]) -> Vec<LedgerKey> {
    let mut keys = Vec::new();
    for (_, entry) in entries {
        if let VerifiedEntry::Request(verified) = entry {
            keys.push(verified.request().terms.tag.ledger_key());
            keys.extend(verified.input_keys());
            keys.extend(redemption_key(verified));
        }
    }
    keys
}

impl Books {
    /// Applies `entries`. `view` holds their [`keys`] at the books' position.
    ///
    /// Every entry has an outcome. A guardian replays its blocks at each start, so one entry that
    /// failed here would stop the mint for ever.
    pub fn apply(
        &mut self,
        federation: &Federation,
        mut view: View,
        entries: &[Ordered],
    ) -> Result<Applied, Imbalance> {
        let mut applied = Applied::default();
        let room = federation.unpaid_per_lane_max();
        for (lane, entry) in entries {
            match entry {
                VerifiedEntry::Request(verified) => {
                    let decision =
                        self.decide(&mut view, verified, *lane, room, &mut applied.inserts)?;
                    applied.decisions.push(decision);
                }
                VerifiedEntry::Paid(ids) => ids.iter().for_each(|id| self.settle(*id)),
            }
        }
        self.check()?;
        Ok(applied)
    }

    fn decide(
        &mut self,
        view: &mut View,
        verified: &Arc<Verified>,
        lane: GuardianId,
        room: usize,
        inserts: &mut Vec<(LedgerKey, Bytes)>,
    ) -> Result<Decision, Imbalance> {
        let (id, request) = (verified.id(), verified.request());
        let standing = view.judge(id, &request.terms.tag, verified.input_keys());
        let mut standing = self.supply().judge(standing, id, request);
        // Promise 4: no keyset pays out more than it took in. Closing it makes the refusal final.
        if standing == Standing::Open && self.close_overdrawn(request) {
            standing = self.supply().judge(standing, id, request);
        }
        let acceptance = match standing {
            Standing::Refused(refusal) => return Ok(Decision::Refused(refusal)),
            Standing::Accepted(acceptance) => acceptance,
            // Promise 7: no guardian can use up another's room for payouts.
            Standing::Open
                if request.terms.payout.is_some() && self.unpaid().count_in(lane) >= room =>
            {
                return Ok(Decision::Deferred { id, lane });
            }
            Standing::Open => {
                let acceptance = self.accept(id, request, lane, inserts)?;
                // Through the view, so that the very next entry sees these notes as spent.
                inserts.extend(verified.input_keys().iter().map(|key| view.spend(*key)));
                inserts.push(view.file(&request.terms.tag, &record(acceptance, verified)));
                let unfiled = redemption_key(verified).filter(|key| !view.holds(key));
                inserts.extend(unfiled.map(|key| view.file_redemption(key, acceptance)));
                acceptance
            }
        };
        Ok(Decision::Accepted(Accepted::ordered(acceptance, verified.clone())))
    }
}

impl Decision {
    /// The request that it is about.
    pub fn id(&self) -> RequestId {
        match self {
            Self::Accepted(accepted) => accepted.acceptance().id,
            Self::Refused(refusal) => refusal.id,
            Self::Deferred { id, .. } => *id,
        }
    }
}

fn redemption_key(verified: &Verified) -> Option<LedgerKey> {
    verified.request().terms.payout.map(|_| verified.id().redemption_key())
}

fn record(acceptance: Acceptance, verified: &Verified) -> Record {
    let terms = &verified.request().terms;
    Record {
        acceptance,
        inputs_digest: verified.inputs_digest(),
        keyset: terms.keyset,
        denominations: terms.outputs.iter().map(|output| output.denomination).collect(),
    }
}
