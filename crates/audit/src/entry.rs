//! What one movement of the reserve's journal means for the mint's account, once its signatures are checked.

use std::iter::once;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::{Acceptance, Amount, Digest, Federation, JournalHead, TransferId};
use harbormint_reserve::Movement;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    /// Of the journal, up to and with this movement.
    pub hash: Digest,
    pub outflow: Option<Outflow>,
    pub inflow: Option<Inflow>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outflow {
    /// On a good receipt.
    Paid(Acceptance, Amount),
    Unordered(Amount),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Inflow {
    Deposit(TransferId, Amount),
    /// It has no claim key.
    Stray(Amount),
}

impl Entry {
    /// Checks the `movement` that follows `head`, and says what is wrong with it if it is unsound.
    ///
    /// `reverted` are the rosters that operators have given up. Those have ordered true payouts too.
    pub fn of(
        (federation, reverted): (&Federation, &[Federation]),
        head: JournalHead,
        movement: &Movement,
    ) -> Result<Self, &'static str> {
        let (from, to, amount) = movement.flow().ok_or("a payout names no amount")?;
        let mint = Some(federation.account());
        let mut rosters = once(federation).chain(reverted).flat_map(Federation::under_each_roster);
        let outflow = (from == mint).then(|| match movement {
            Movement::Payout { receipt, .. } if rosters.any(|it| receipt.verify(&it)) => {
                Outflow::Paid(receipt.fact, amount)
            }
            _ => Outflow::Unordered(amount),
        });
        let inflow = match movement {
            _ if to != mint => None,
            Movement::Transfer(signed) if signed.transfer.claim.is_some() => {
                let id = signed.verify(&federation.reserve_identity());
                Some(Inflow::Deposit(id.ok_or("a deposit is not signed by its payer")?, amount))
            }
            _ => Some(Inflow::Stray(amount)),
        };
        Ok(Self { hash: head.then(movement).hash, outflow, inflow })
    }

    pub fn is_in_order(&self) -> bool {
        !matches!(self.outflow, Some(Outflow::Unordered(_)))
    }
}
