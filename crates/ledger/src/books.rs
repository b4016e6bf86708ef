//! The small part of the state: totals, unpaid payouts and the head of the history.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::{
    Acceptance, Amount, FederationId, Inputs, KeysetId, Mark, Position, Request, RequestId, hash,
};

/// What the mint owes, and how it came to. A checkpoint holds a copy.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Books {
    mark: Mark,
    /// These three only grow, so they are wider than an [`Amount`].
    deposited: u128,
    redeemed: u128,
    fees: u128,
    outstanding: BTreeMap<KeysetId, Amount>,
    unpaid: BTreeMap<RequestId, Acceptance>,
}

/// Promise 4 is broken. Only a bug or more than f cheats can do that, and the guardian must stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the books do not balance at position {0}")]
pub struct Imbalance(pub Position);

/// One link in the hash chain of the history.
#[derive(BorshSerialize)]
enum Change {
    Accepted(RequestId),
    Paid(RequestId),
}

impl Books {
    /// The books of a new federation.
    pub fn new(federation: FederationId) -> Self {
        let head = hash("harbormint/1/genesis", &federation);
        Self {
            mark: Mark { position: Position(0), head },
            deposited: 0,
            redeemed: 0,
            fees: 0,
            outstanding: BTreeMap::new(),
            unpaid: BTreeMap::new(),
        }
    }

    /// Books with a made-up past, for a benchmark that does not start from nothing.
    pub fn opening(
        federation: FederationId,
        position: Position,
        keyset: KeysetId,
        outstanding: Amount,
    ) -> Self {
        let head = hash("harbormint/1/opening", &(federation, position, keyset, outstanding));
        Self {
            mark: Mark { position, head },
            deposited: outstanding.0.into(),
            outstanding: [(keyset, outstanding)].into(),
            ..Self::new(federation)
        }
    }

    /// How far the history goes.
    pub fn mark(&self) -> Mark {
        self.mark
    }

    /// All deposits ever credited.
    pub fn deposited(&self) -> u128 {
        self.deposited
    }

    /// All payouts ever accepted, paid or not.
    pub fn redeemed(&self) -> u128 {
        self.redeemed
    }

    /// All fees ever paid. They stay at the reserve, and no note is a claim on them.
    pub fn fees(&self) -> u128 {
        self.fees
    }

    /// What the unspent notes of each keyset are worth.
    pub fn outstanding(&self) -> &BTreeMap<KeysetId, Amount> {
        &self.outstanding
    }

    /// The redemptions whose payout the reserve has not yet acknowledged, by id.
    pub fn unpaid(&self) -> impl ExactSizeIterator<Item = &Acceptance> {
        self.unpaid.values()
    }

    /// Promise 4: the notes outstanding are the deposits minus the redemptions and the fees.
    pub fn check(&self) -> Result<(), Imbalance> {
        let outstanding: u128 = self.outstanding.values().map(|amount| u128::from(amount.0)).sum();
        let backing = self.deposited.checked_sub(self.redeemed);
        let balanced =
            backing.and_then(|backing| backing.checked_sub(self.fees)) == Some(outstanding);
        balanced.then_some(()).ok_or(Imbalance(self.mark.position))
    }

    pub(crate) fn accept(
        &mut self,
        id: RequestId,
        request: &Request,
    ) -> Result<Acceptance, Imbalance> {
        let position = self.advance(Change::Accepted(id));
        self.post(request).ok_or(Imbalance(position))?;
        let acceptance = Acceptance { id, position, payout: request.terms.payout };
        if acceptance.payout.is_some() {
            self.unpaid.insert(id, acceptance);
        }
        Ok(acceptance)
    }

    /// Several guardians pass on the same acknowledgement. Only the first changes anything.
    pub(crate) fn settle(&mut self, id: RequestId) {
        if self.unpaid.remove(&id).is_some() {
            self.advance(Change::Paid(id));
        }
    }

    fn post(&mut self, request: &Request) -> Option<()> {
        let Request { inputs, terms, .. } = request;
        if let Inputs::Deposit(deposit) = inputs {
            self.deposited = self.deposited.checked_add(deposit.fact.amount.0.into())?;
        }
        for note in inputs.notes() {
            let outstanding = self.outstanding.get_mut(&note.keyset)?;
            *outstanding = outstanding.try_sub(note.denomination.amount()).ok()?;
        }
        let outstanding = self.outstanding.entry(terms.keyset).or_default();
        *outstanding = outstanding.try_add(terms.issued().ok()?).ok()?;
        if let Some(payout) = terms.payout {
            self.redeemed = self.redeemed.checked_add(payout.amount.0.into())?;
        }
        self.fees = self.fees.checked_add(request.fee().ok()?.0.into())?;
        Some(())
    }

    fn advance(&mut self, change: Change) -> Position {
        let Mark { position, head } = self.mark;
        let head = hash("harbormint/1/head", &(head, change));
        self.mark = Mark { position: Position(position.0 + 1), head };
        self.mark.position
    }
}
