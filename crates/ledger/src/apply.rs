//! Applies ordered entries, one after another.

use std::sync::Arc;

use bytes::Bytes;
use harbormint_protocol::{
    Acceptance, LedgerKey, Record, Refusal, RequestId, Verified, VerifiedEntry,
};

use crate::{Accepted, Books, Imbalance, Standing, View};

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
    /// It lost, and changed nothing.
    Refused(Refusal),
}

/// The keys that the [`View`] for `entries` must hold.
pub fn keys(entries: &[VerifiedEntry]) -> Vec<LedgerKey> {
    let mut keys = Vec::new();
    for entry in entries {
        if let VerifiedEntry::Request(verified) = entry {
            keys.push(verified.request().terms.tag.ledger_key());
            keys.extend(verified.input_keys());
        }
    }
    keys
}

impl Books {
    /// Applies `entries`. `view` holds their [`keys`] at the books' position.
    pub fn apply(
        &mut self,
        mut view: View,
        entries: &[VerifiedEntry],
    ) -> Result<Applied, Imbalance> {
        let mut applied = Applied::default();
        for entry in entries {
            match entry {
                VerifiedEntry::Request(verified) => {
                    let decision = self.decide(&mut view, verified, &mut applied.inserts)?;
                    applied.decisions.push(decision);
                }
                VerifiedEntry::Paid(id) => self.settle(*id),
            }
        }
        self.check()?;
        Ok(applied)
    }

    fn decide(
        &mut self,
        view: &mut View,
        verified: &Arc<Verified>,
        inserts: &mut Vec<(LedgerKey, Bytes)>,
    ) -> Result<Decision, Imbalance> {
        let (id, request) = (verified.id(), verified.request());
        let acceptance = match view.judge(id, &request.terms.tag, verified.input_keys()) {
            Standing::Refused(refusal) => return Ok(Decision::Refused(refusal)),
            Standing::Accepted(acceptance) => acceptance,
            Standing::Open => {
                let acceptance = self.accept(id, request)?;
                // Through the view, so that the very next entry sees these notes as spent.
                inserts.extend(verified.input_keys().iter().map(|key| view.spend(*key)));
                inserts.push(view.file(&request.terms.tag, &record(acceptance, verified)));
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
        }
    }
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
