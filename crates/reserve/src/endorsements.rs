//! Gathers single guardians' attestations of redemptions into receipts.
//!
//! They are held in memory only, since guardians deliver them until they are paid.

use std::collections::BTreeMap;

use harbormint_crypto::ed25519::Signed;
use harbormint_protocol::{
    Acceptance, Attestation, Fact, Federation, Position, Receipt, RequestId,
};

use crate::limits::ENDORSEMENTS_PER_GUARDIAN_MAX;

/// One mint's unpaid redemptions. Each guardian has a pile of its own, and can fill no other.
pub(crate) struct Endorsements {
    piles: Vec<BTreeMap<Key, (Acceptance, Attestation)>>,
    /// A guardian signs many redemptions at once, so one check usually serves for the next.
    last_verified: Option<Signed>,
}

type Key = (Position, RequestId);

impl Endorsements {
    pub fn new(federation: &Federation) -> Self {
        Self { piles: vec![BTreeMap::new(); federation.n()], last_verified: None }
    }

    /// Takes in the good attestations of `partial`, and returns a receipt if t now agree.
    pub fn add(&mut self, federation: &Federation, partial: Receipt) -> Option<Receipt> {
        let fact = partial.fact;
        for attestation in partial.attestations.into_iter().take(federation.n()) {
            let guardian = attestation.guardian().index();
            if self.held(guardian, &fact).is_none() && self.verify(federation, fact, &attestation) {
                self.piles[guardian].insert(key(&fact), (fact, attestation));
            }
        }
        let held = (0..federation.n()).filter_map(|guardian| self.held(guardian, &fact));
        let held: Vec<_> = held.take(federation.t()).collect();
        let receipt = (held.len() == federation.t())
            .then(|| Receipt::new(fact, held.into_iter().cloned().collect()));

        // Dropping the newest makes all honest piles hold the same oldest redemptions, so even a
        // backlog far longer than a pile gets paid, in whatever order it is delivered.
        for pile in &mut self.piles {
            if pile.len() > ENDORSEMENTS_PER_GUARDIAN_MAX {
                pile.pop_last();
            }
        }
        receipt
    }

    /// Makes room once a redemption is paid.
    pub fn remove(&mut self, fact: &Acceptance) {
        for pile in &mut self.piles {
            pile.remove(&key(fact));
        }
    }

    fn held(&self, guardian: usize, fact: &Acceptance) -> Option<&Attestation> {
        let (attested, attestation) = self.piles.get(guardian)?.get(&key(fact))?;
        (attested == fact).then_some(attestation)
    }

    fn verify(&mut self, federation: &Federation, fact: Acceptance, by: &Attestation) -> bool {
        let Some(signed) = by.signed(federation, &fact.statement()) else { return false };
        let valid = self.last_verified == Some(signed)
            || signed.key.verify(&signed.message, &signed.signature);
        if valid {
            self.last_verified = Some(signed);
        }
        valid
    }
}

fn key(fact: &Acceptance) -> Key {
    (fact.position, fact.id)
}
