//! Applies ordered entries, one after another.

use std::sync::Arc;

use bytes::Bytes;
use harbormint_protocol::{
    Acceptance, Federation, GuardianId, LedgerKey, Record, Refusal, RequestId, ReserveCursor,
    Verified, VerifiedEntry,
};

use super::read_ahead::read_ahead;
use crate::{Accepted, Books, CursorState, Imbalance, ReadSet, RequestStatus, read_set::stub_of};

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
    /// It is a redemption, and its lane has no room for another unpaid payout. Or it is a deposit that
    /// its lane has not shown to be pinned, or its keyset is not active yet.
    /// Nothing has changed, and it may be ordered again, in any lane.
    Deferred {
        /// The request.
        id: RequestId,
        /// The lane that was full.
        lane: GuardianId,
    },
}

/// The keys that the [`ReadSet`] for `entries` must hold.
pub fn keys(entries: &[Ordered]) -> Vec<LedgerKey> {
    let mut keys = Vec::new();
    for (_, entry) in entries {
        match entry {
            VerifiedEntry::Excerpt(excerpt) => keys.extend(CursorState::keys(excerpt)),
            VerifiedEntry::Adoption(step) => {
                keys.extend(step.adoption().map(|(_, pin)| pin.ledger_key()))
            }
            VerifiedEntry::Paid(_) | VerifiedEntry::Amendment(_) | VerifiedEntry::BlockKeys => {}
            VerifiedEntry::Request(verified) => {
                keys.push(verified.tag_key());
                keys.extend(verified.second_tag_key());
                keys.extend(verified.input_keys());
                keys.extend(redemption_key(verified));
            }
        }
    }
    keys
}

impl Books {
    /// Applies `entries`, which were ordered after `era` restarts. `read_set` holds their [`keys`] at the books' position.
    ///
    /// Every entry has an outcome. A guardian replays its blocks at each start, so one entry that
    /// failed here would stop the mint for ever.
    pub fn apply(
        &mut self,
        federation: &Federation,
        era: u32,
        mut read_set: ReadSet,
        entries: &[Ordered],
    ) -> Result<Applied, Imbalance> {
        let mut applied = Applied::default();
        let room = federation.unpaid_per_lane_max();
        for (lane, entry) in read_ahead(entries) {
            let pin = self.pinned.pin();
            match entry {
                VerifiedEntry::Request(verified) => {
                    let decision = self.decide(
                        &mut read_set,
                        verified,
                        *lane,
                        room,
                        era,
                        &mut applied.inserts,
                    )?;
                    applied.decisions.push(decision);
                }
                // Logs from before the reserve cursor hold these. Now a cheat could settle an unpinned payout by one.
                VerifiedEntry::Paid(_) if pin != ReserveCursor::default() => {}
                VerifiedEntry::Paid(ids) => ids.iter().for_each(|id| self.settle(*id, era)),
                VerifiedEntry::Amendment(step) => {
                    self.amend(federation, (*lane, step), era, &mut applied.inserts)
                }
                VerifiedEntry::BlockKeys => self.block_keys.begin(),
                VerifiedEntry::Excerpt(excerpt) => {
                    let paid = self.pinned.heed(*lane, excerpt, &read_set);
                    paid.iter().for_each(|id| self.settle(*id, era));
                }
                VerifiedEntry::Adoption(step) => {
                    let credits = self.credited().count();
                    self.pinned.adopt(federation, *lane, step, credits);
                }
            }
            if self.pinned.pin().head != pin.head {
                let unfiled = Some(self.pinned.pin().ledger_key()).filter(|it| !read_set.holds(it));
                applied.inserts.extend(unfiled.map(|key| read_set.spend(key)));
            }
        }
        self.check()?;
        Ok(applied)
    }

    fn decide(
        &mut self,
        read_set: &mut ReadSet,
        verified: &Arc<Verified>,
        lane: GuardianId,
        room: usize,
        era: u32,
        inserts: &mut Vec<(LedgerKey, Bytes)>,
    ) -> Result<Decision, Imbalance> {
        let (id, request) = (verified.id(), verified.request());
        let status = read_set.judge(
            id,
            (&verified.tag_key(), verified.second_tag_key()),
            verified.input_keys(),
        );
        let mut status = self.supply().judge(status, id, request);
        // Promise 4: no keyset pays out more than it took in. Closing it makes the refusal final.
        if status == RequestStatus::Open && self.close_overdrawn(request, era) {
            status = self.supply().judge(status, id, request);
        }
        let acceptance = match status {
            RequestStatus::Refused(refusal) => return Ok(Decision::Refused(refusal)),
            RequestStatus::Accepted(acceptance) => acceptance,
            // Promise 7: no guardian can use up another's room for payouts.
            RequestStatus::Open
                if request.terms.payout.is_some() && self.unpaid().count_in(lane) >= room =>
            {
                return Ok(Decision::Deferred { id, lane });
            }
            RequestStatus::Open
                if !self.pinned.admits(lane, &request.inputs)
                    || self.supply().is_early(&request.terms) =>
            {
                return Ok(Decision::Deferred { id, lane });
            }
            RequestStatus::Open => {
                let acceptance = self.accept(id, request, lane, era, inserts)?;
                // Through the read set, so that the very next entry sees these notes as spent.
                inserts.extend(verified.input_keys().iter().map(|key| read_set.spend(*key)));
                let record = record(acceptance, verified);
                inserts.push(read_set.file(verified.tag_key(), &record, request.inputs.memo()));
                if let Some(key) = verified.second_tag_key() {
                    inserts.push(read_set.file(key, &stub_of(&record), request.inputs.memo()));
                }
                let unfiled = redemption_key(verified).filter(|key| !read_set.holds(key));
                inserts.extend(unfiled.map(|key| read_set.file_redemption(key, acceptance)));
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
