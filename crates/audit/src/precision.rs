//! Decides whether a shortfall is known to the unit.
//!
//! It is what was lost, less the fees and what was paid in. So it is known once each credited deposit
//! and each payout is accounted for. The ledger shows whether it has a payout's request, but only its
//! chain and its oldest unpaid redemption show that the payout is the one that was requested.

use std::collections::{BTreeMap, BTreeSet};

use harbormint_checkpoint::Totals;
use harbormint_protocol::{Federation, GuardianId, Position, RequestId};

use crate::{Findings, Reckoning, credits::Credits, guardians::Answer, journal::Journal};

/// How a shortfall stands to the true one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Precision {
    /// The reserve lacked just this much at a moment of the audit.
    Exact,
    /// It lacks more if thieves have had another payout made under a true request's id, or a keyset
    /// is overdrawn.
    AtLeast,
    /// Too few guardians agree or have caught up, or thefts go on.
    Estimate,
}

/// The moment of the audit for which the shortfall is to be exact.
pub(crate) struct Moment {
    /// The least that each guardian has reported since.
    positions: BTreeMap<GuardianId, Position>,
    paid: BTreeSet<RequestId>,
    strays: u128,
}

impl Moment {
    pub fn new(journal: &Journal) -> Self {
        let paid = journal.paid.keys().copied().collect();
        Self { positions: BTreeMap::new(), paid, strays: journal.strays }
    }

    /// Judges the findings of one round. A loss or a top-up since the moment moves that to now.
    pub fn judge(
        &mut self,
        federation: &Federation,
        findings: &Findings,
        (answers, journal, credits): (&[Answer], &Journal, &Credits),
    ) -> Precision {
        for Answer { guardian, totals, .. } in answers {
            let least = self.positions.entry(*guardian).or_insert(totals.position);
            *least = totals.position.min(*least);
        }
        let later = journal.payouts.keys().filter(|(_, id)| !self.paid.contains(id)).count();
        if self.paid.len() + later < journal.paid.len() || self.strays != journal.strays {
            // These reports may be from before the ledger accepted a payout that looks forged.
            *self = Self::new(journal);
            return Precision::Estimate;
        }

        let (f, t, lost) = (federation.f(), federation.t(), credits.lost(journal));
        // An honest one of any t has signed each receipt from before the moment.
        let is_current = |at| self.positions.values().filter(|it| **it <= at).count() >= t;
        let is_honest = |holds: &dyn Fn(Totals) -> bool| {
            answers.iter().filter(|it| is_current(it.totals.position) && holds(it.totals)).count()
                > f
        };
        let shortfall = findings.shortfall();
        if findings.is_lower_bound {
            Precision::Estimate
        } else if credits.is_whole(t)
            && !findings.is_overdrawn
            && is_honest(&|it| self.shortfall(it, journal, lost) == Some(shortfall))
        {
            Precision::Exact
        } else if is_honest(&|it| Reckoning::new(it, journal, lost).shortfall() >= shortfall) {
            Precision::AtLeast
        } else {
            Precision::Estimate
        }
    }

    /// `None` unless `books` account for every payout of the moment.
    fn shortfall(&self, books: Totals, journal: &Journal, lost: u128) -> Option<u128> {
        let settled_to = books.settled_to();
        (journal.chain_to(settled_to) == books.settled).then_some(())?;
        let mut loss = lost + journal.unordered + journal.vanished;
        for (&(position, id), made) in &journal.payouts {
            if position > settled_to && self.paid.contains(&id) {
                let (.., due) = books.oldest_unpaid.filter(|it| it.0 == id)?;
                loss += if *made == due { 0 } else { made.amount.0.into() };
            }
        }
        Some(loss.saturating_sub(journal.strays).saturating_sub(books.fees))
    }
}
