//! Gathers single guardians' attestations of redemptions into receipts.
//!
//! They are held in memory only, since guardians deliver them until they are paid.

use std::collections::BTreeMap;

use harbormint_protocol::{
    Acceptance, Attestation, Bulletin, Federation, GuardianId, OpenBulletin, Position, Receipt,
    RequestId,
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
    /// That roster's t.
    pub quorum: usize,
}

/// One mint's unpaid redemptions. Each guardian has a pile of its own, and can fill no other.
#[derive(Default)]
pub(crate) struct Endorsements {
    piles: BTreeMap<GuardianId, BTreeMap<Key, (Acceptance, Attestation)>>,
}

type Key = (Position, RequestId);

impl Delivery {
    pub fn open(federation: &Federation, bulletins: Vec<Bulletin>) -> Result<Self, Rejection> {
        // The roster may change meanwhile.
        let federation = &federation.under_each_roster().next().ok_or(Rejection::UnknownMint)?;
        let statements = bulletins.iter().flat_map(|bulletin| &bulletin.statements);
        if bulletins.len() > DELIVERY_BULLETINS_MAX
            || statements.clone().count() > DELIVERY_PAYOUTS_MAX
            || statements.into_iter().any(|statement| redemption(statement).is_none())
        {
            return Err(Rejection::Malformed);
        }
        let (roster, quorum) = (federation.roster_number(), federation.t());
        let opened = bulletins.into_iter().map(|bulletin| bulletin.open(federation));
        opened
            .collect::<Option<_>>()
            .map(|bulletins| Self { bulletins, roster, quorum })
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
    /// Whether some guardian's attestation of `fact` is held.
    pub fn holds(&self, fact: &Acceptance) -> bool {
        self.held(fact).next().is_some()
    }

    /// Takes in an attestation that is known to be good, and returns a receipt if a `quorum` now agrees.
    pub fn add(
        &mut self,
        fact: Acceptance,
        attestation: Attestation,
        (quorum, written_off): (usize, Position),
    ) -> Option<Receipt> {
        let counts = |it: &&Attestation| stands(&fact, it, written_off);
        if !counts(&&attestation) {
            return None;
        }
        let guardian = attestation.guardian();
        self.piles.entry(guardian).or_default().insert(key(&fact), (fact, attestation));
        let agreeing = || self.held(&fact).filter(counts);
        let receipt = (agreeing().count() >= quorum)
            .then(|| Receipt::new(fact, agreeing().take(quorum).cloned().collect()));

        // Dropping the newest makes all honest piles hold the same oldest redemptions, so even a
        // backlog far longer than a pile gets paid, whoever delivers it and in whatever order.
        let pile = self.piles.entry(guardian).or_default();
        if pile.len() > ENDORSEMENTS_PER_GUARDIAN_MAX {
            pile.pop_last();
        }
        receipt
    }

    /// Makes room once a redemption is paid.
    pub fn remove(&mut self, fact: &Acceptance) {
        for pile in self.piles.values_mut() {
            pile.remove(&key(fact));
        }
    }

    fn held(&self, fact: &Acceptance) -> impl Iterator<Item = &Attestation> {
        let entries = self.piles.values().filter_map(|pile| pile.get(&key(fact)));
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
