//! How much of the mint's fees is still there. The ledger counts them, and does not know of a loss at the reserve.

use harbormint_protocol::Amount;

use crate::Reckoning;

/// The ledger's count of fees, divided by what has become of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fees {
    /// What can be paid out while every note stays backed.
    pub free: u128,
    /// What has covered a loss, and backs notes now.
    pub spent: u128,
}

impl Fees {
    /// From more than 2f reports. Each figure has an honest guardian's on either side.
    pub(crate) fn believed(reports: impl Iterator<Item = Self>, f: usize) -> Self {
        let (mut free, mut spent): (Vec<_>, Vec<_>) = reports.map(|it| (it.free, it.spent)).unzip();
        free.sort_unstable();
        spent.sort_unstable();
        Self { free: free[f], spent: spent[spent.len() - 1 - f] }
    }

    /// Whether an amendment may pay out `amount`. The ledger pays no more than it counts, which
    /// is safe only while none of that is spent.
    pub fn cover(self, amount: Amount) -> bool {
        self.spent == 0 || u128::from(amount.0) <= self.free
    }
}

impl From<&Reckoning> for Fees {
    fn from(it: &Reckoning) -> Self {
        let due = [it.totals.outstanding, it.uncredited, it.unpaid, it.totals.fees];
        let due = due.into_iter().fold(0, u128::saturating_add);
        let spent = due.saturating_sub(it.held + it.paid_since).min(it.totals.fees);
        Self { free: it.totals.fees - spent, spent }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn f_liars_can_neither_free_spent_fees_nor_hold_back_free_ones() {
        let believed = |reports: [(u128, u128); 3]| {
            Fees::believed(reports.into_iter().map(|(free, spent)| Fees { free, spent }), 1)
        };
        for lie in [(0, 0), (u128::MAX, 0), (0, u128::MAX)] {
            let after_a_loss = believed([(3, 2), lie, (3, 2)]);
            assert!(after_a_loss.cover(Amount(3)) && !after_a_loss.cover(Amount(4)));
            assert!(believed([(5, 0), lie, (5, 0)]).cover(Amount(u64::MAX)));
        }
    }
}
