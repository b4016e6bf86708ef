//! What a request pays for the room that it takes on the guardians' disks.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Amount, Overflow};

/// The price of one entry in the spent set. Each keyset has its own.
///
/// A note pays when it is *made*, and a deposit when it is credited. So spending is free, and no
/// note is too small to be redeemed for all that it says.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct NoteFee(pub Amount);

impl NoteFee {
    /// The fee for this many new notes and deposits.
    pub fn times(self, entries: usize) -> Result<Amount, Overflow> {
        self.0.0.checked_mul(entries as u64).map(Amount).ok_or(Overflow)
    }

    /// Whether a request that pays for this many `entries` may leave the mint `paid`.
    ///
    /// Not every amount divides into notes and their fees, so it may also leave a rest that is too
    /// small to buy another note. More is a mistake, which would burn a member's money.
    pub fn is_met(self, entries: usize, paid: Amount) -> bool {
        self.times(entries).and_then(|due| paid.try_sub(due)).is_ok_and(|rest| rest <= self.0)
    }
}
