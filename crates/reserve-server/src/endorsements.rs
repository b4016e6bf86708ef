//! Gathers single guardians' attestations of redemptions into receipts.
//!
//! They are held in memory only, since guardians deliver them until they are paid.

use std::collections::BTreeMap;

use harbormint_protocol::{
    Acceptance, Attestation, Bulletin, Federation, OpenBulletin, Position, Receipt, RequestId,
};
use harbormint_reserve::{
    Rejection,
    limits::{DELIVERY_BULLETINS_MAX, DELIVERY_PAYOUTS_MAX, ENDORSEMENTS_PER_GUARDIAN_MAX},
    redemption,
};

/// Bulletins whose signatures are good. Opening them needs no book, so any thread may do it.
pub(crate) struct Delivery {
    bulletins: Vec<OpenBulletin>,
    /// The number of the roster that has signed them.
    pub roster: u32,
}

/// One mint's unpaid redemptions. Each guardian has a pile of its own, and can fill no other.
pub(crate) struct Endorsements {
    piles: Vec<BTreeMap<Key, (Acceptance, Attestation)>>,
    quorum: usize,
}

type Key = (Position, RequestId);

impl Delivery {
    pub fn open(federation: &Federation, bulletins: Vec<Bulletin>) -> Result<Self, Rejection> {
        let statements = bulletins.iter().flat_map(|bulletin| &bulletin.statements);
        if bulletins.len() > DELIVERY_BULLETINS_MAX
            || statements.clone().count() > DELIVERY_PAYOUTS_MAX
            || statements.into_iter().any(|statement| redemption(statement).is_none())
        {
            return Err(Rejection::Malformed);
        }
        let roster = federation.roster_number();
        let opened = bulletins.into_iter().map(|bulletin| bulletin.open(federation));
        opened
            .collect::<Option<_>>()
            .map(|bulletins| Self { bulletins, roster })
            .ok_or(Rejection::BadSignature)
    }

    /// Each redemption, with the way to make its attestation. Most never need one.
    pub fn redemptions(&self) -> impl Iterator<Item = (Acceptance, impl FnOnce() -> Attestation)> {
        self.bulletins.iter().flat_map(|bulletin| {
            bulletin.statements().iter().enumerate().filter_map(move |(index, statement)| {
                Some((redemption(statement)?, move || bulletin.attestation(index)))
            })
        })
    }
}

impl Endorsements {
    pub fn new(federation: &Federation) -> Self {
        Self { piles: vec![BTreeMap::new(); federation.n()], quorum: federation.t() }
    }

    /// Whether some guardian's attestation of `fact` is held.
    pub fn holds(&self, fact: &Acceptance) -> bool {
        self.held(fact).next().is_some()
    }

    /// Takes in an attestation that is known to be good, and returns a receipt if t now agree.
    pub fn add(
        &mut self,
        fact: Acceptance,
        attestation: Attestation,
        written_off: Position,
    ) -> Option<Receipt> {
        let counts = |it: &&Attestation| stands(&fact, it, written_off);
        if !counts(&&attestation) {
            return None;
        }
        let guardian = attestation.guardian().index();
        self.piles[guardian].insert(key(&fact), (fact, attestation));
        let agreeing = || self.held(&fact).filter(counts);
        let receipt = (agreeing().count() >= self.quorum)
            .then(|| Receipt::new(fact, agreeing().take(self.quorum).cloned().collect()));

        // Dropping the newest makes all honest piles hold the same oldest redemptions, so even a
        // backlog far longer than a pile gets paid, whoever delivers it and in whatever order.
        if self.piles[guardian].len() > ENDORSEMENTS_PER_GUARDIAN_MAX {
            self.piles[guardian].pop_last();
        }
        receipt
    }

    /// Makes room once a redemption is paid.
    pub fn remove(&mut self, fact: &Acceptance) {
        for pile in &mut self.piles {
            pile.remove(&key(fact));
        }
    }

    fn held(&self, fact: &Acceptance) -> impl Iterator<Item = &Attestation> {
        let entries = self.piles.iter().filter_map(|pile| pile.get(&key(fact)));
        entries.filter_map(move |(attested, attestation)| (attested == fact).then_some(attestation))
    }
}

/// Whether `attestation` shows that the ledger has `fact`, now that the operators have accepted losses
/// up to `written_off`. One from before that may be of a history whose notes can be spent again.
pub(crate) fn stands(fact: &Acceptance, attestation: &Attestation, written_off: Position) -> bool {
    fact.position.max(attestation.header.mark.position) >= written_off
}

fn key(fact: &Acceptance) -> Key {
    (fact.position, fact.id)
}
