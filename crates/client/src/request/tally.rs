//! What the guardians have stated about one request, and the outcome that follows.

use std::{sync::Arc, time::SystemTime};

use harbormint_protocol::{Certificate, Fact, Federation, Outcome, Proof, Statement, Summary};

use crate::{
    evidence::{Evidence, Said},
    session::Sessions,
    set::Set,
    work::shares::Offer,
};

#[derive(Default)]
pub struct Tally {
    pub outcome: Option<Outcome>,
    /// In the order of their arrival, and at most one by each guardian.
    pub offers: Vec<Arc<Offer>>,
    pub accepted_by: Set,
    pub refused_by: Set,
    pub offered_by: Set,
    /// `Accepted` and `Refused`, at most one of each by each guardian, until there is an outcome.
    claims: Vec<Said>,
}

impl Tally {
    /// Counts a statement about the request that `summary` sums up.
    pub fn record(
        &mut self,
        said: Said,
        summary: &Summary,
        federation: &Federation,
        evidence: &mut Evidence,
        sessions: &mut Sessions,
    ) {
        let (guardian, now) = (said.guardian(), said.at);
        if let Some(outcome) = &self.outcome {
            judge(&said, outcome, evidence, sessions, now);
        }
        match said.attested.statement {
            Statement::Divided(ref shares)
                if shares.shares.len() != summary.terms.outputs.len() =>
            {
                let (lie, summary) = (said.attested, summary.clone());
                evidence.convict(Proof::BadShare { lie, summary, output: 0 }, now, sessions, now);
            }
            Statement::Divided(_) if self.offered_by.insert(guardian) => {
                self.offers.push(Arc::new(Offer::new(said)));
            }
            Statement::Accepted(acceptance) if self.accepted_by.insert(guardian) => {
                self.claim(said, acceptance, Outcome::Accepted, federation, evidence, sessions);
            }
            Statement::Refused(refusal) => {
                // An honest guardian's reason can change, and only equal ones add up.
                if !self.refused_by.insert(guardian) {
                    let is_refusal =
                        |said: &Said| matches!(said.statement(), Statement::Refused(_));
                    self.claims.retain(|old| old.guardian() != guardian || !is_refusal(old));
                }
                self.claim(said, refusal, Outcome::Refused, federation, evidence, sessions);
            }
            _ => {}
        }
    }

    /// Those of `guardians` that have not yet both accepted and given their shares.
    pub fn awaited(&self, guardians: Set) -> Set {
        let done = self.accepted_by.without(self.accepted_by.without(self.offered_by));
        guardians.without(done)
    }

    /// Forgets the shares of `liars`.
    pub fn discard(&mut self, liars: Set) {
        self.offers.retain(|offer| !liars.contains(offer.guardian()));
        self.offered_by = self.offered_by.without(liars);
    }

    fn claim<F: Fact>(
        &mut self,
        said: Said,
        fact: F,
        outcome: fn(Certificate<F>) -> Outcome,
        federation: &Federation,
        evidence: &mut Evidence,
        sessions: &mut Sessions,
    ) {
        if self.outcome.is_some() {
            return;
        }
        let now = said.at;
        self.claims.reserve_exact(federation.t().saturating_sub(self.claims.len()));
        self.claims.push(said);
        let statement = fact.statement();
        let agrees = |said: &Said| *said.statement() == statement;
        if self.claims.iter().filter(|said| agrees(said)).count() < federation.t() {
            return;
        }
        let mut others = std::mem::take(&mut self.claims);
        let quorum = others.extract_if(.., |said| agrees(said));
        let attestations = quorum.map(|said| said.attested.attestation).collect();
        let outcome = outcome(Certificate::new(fact, attestations));
        for said in others.iter().chain(self.offers.iter().map(|offer| &offer.said)) {
            judge(said, &outcome, evidence, sessions, now);
        }
        self.outcome = Some(outcome);
    }
}

fn judge(
    said: &Said,
    truth: &Outcome,
    evidence: &mut Evidence,
    sessions: &mut Sessions,
    now: SystemTime,
) {
    let fits = match (said.statement(), truth) {
        (Statement::Accepted(acceptance), Outcome::Accepted(receipt)) => {
            *acceptance == receipt.fact
        }
        (Statement::Divided(_), Outcome::Accepted(_)) => true,
        (Statement::Refused(_), Outcome::Refused(_)) => true,
        _ => false,
    };
    if !fits {
        let (lie, truth) = (said.attested.clone(), truth.clone());
        evidence.convict(Proof::FalseOutcome { lie, truth }, said.at, sessions, now);
        // No proof holds if it has named another era, but its word is no better for that.
        evidence.ban(said.guardian(), now);
    }
}
