//! Promise 4: books from one moment, against the journal of a later one.
//!
//! Money is always on its way in or out, so the balance alone says nothing. A receipt names its
//! position, which tells whether a payout is in these books or came after them. A deposit has no
//! position, but each that is not in these books is owed all the same, as notes or to its claimant.

use harbormint_checkpoint::Totals;

use crate::journal::Journal;

/// What the mint owes, and what it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reckoning {
    /// The books.
    pub totals: Totals,
    /// Deposits that the books have not credited.
    pub uncredited: u128,
    /// Redemptions in the books that the reserve has yet to pay.
    pub unpaid: u128,
    /// Payouts for notes that were redeemed after these books.
    pub paid_since: u128,
    /// What the ledger has credited, and the journal lacks. It should be 0.
    pub never_deposited: u128,
    /// What the reserve has paid out beyond the ledger's redemptions. It is 0 unless a loss was accepted.
    pub never_redeemed: u128,
    /// What the balance lacks of all that came in and did not go out. It should be 0.
    pub vanished: u128,
    /// The mint's balance at the reserve.
    pub held: u128,
    /// Whether the payouts, as far as the books are settled, are the books' own, one for one, and
    /// none is known to be for no redemption, unless a signed restart has given that up. If not, the
    /// figures above may understate the loss.
    pub is_matched: bool,
}

impl Reckoning {
    /// `lost` is what the journal lacks of the deposits that these books, or later ones, have credited.
    pub(crate) fn new(totals: Totals, journal: &Journal, lost: u128) -> Self {
        // Notes were issued for those too. Left out, they would cancel deposits that are not claimed.
        let deposits = journal.deposits + lost;
        let (settled_to, paid) = (totals.settled_to(), journal.sum_to(totals.position));
        let unacknowledged = paid.saturating_sub(journal.sum_to(settled_to));
        // A theft passes for the payouts that wait, since totals do not say which those are. But
        // they are made oldest first, so one that the theft has left unpayable ends up the oldest.
        let waiting = totals.oldest_unpaid.filter(|(id, _, it)| journal.paid.get(id) != Some(it));
        let waiting = waiting.map_or(0, |(_, _, it)| u128::from(it.amount.0));
        // In a sound mint the first two are equal. The first also counts payouts that the reserve has
        // lost, and the second is not lowered by a theft that is dated among the settled.
        let unpaid = (totals.redeemed.saturating_sub(paid))
            .max(totals.unpaid.saturating_sub(unacknowledged))
            .max(waiting);
        Self {
            totals,
            uncredited: deposits.saturating_sub(totals.deposited),
            unpaid,
            paid_since: journal.sum_to(journal.paid_to()) - paid,
            never_deposited: totals.deposited.saturating_sub(journal.deposits).max(lost),
            never_redeemed: (paid + journal.unordered).saturating_add(unpaid) - totals.redeemed,
            vanished: journal.vanished,
            held: journal.balance(),
            is_matched: journal.unordered == journal.written_off(totals.position)
                && journal.chain_to(settled_to) == totals.settled,
        }
    }

    /// All that members can still ask for. A liar's totals may be as large as it likes.
    pub fn owed(&self) -> u128 {
        let notes = self.totals.outstanding.saturating_add(self.uncredited);
        notes.saturating_sub(self.paid_since).saturating_add(self.unpaid)
    }

    /// What the reserve lacks. Fees are owed to nobody, so a loss takes from them first.
    pub fn shortfall(&self) -> u128 {
        self.owed().saturating_sub(self.held)
    }
}

#[cfg(test)]
mod tests {
    use harbormint_ledger::Settled;
    use harbormint_protocol::{Acceptance, Account, Amount, Digest, Payout, Position, RequestId};

    use super::*;

    /// 1,000 were credited and 300 redeemed by position 10, with 5 in fees.
    const TOTALS: Totals = Totals {
        position: Position(10),
        deposited: 1000,
        redeemed: 300,
        fees: 5,
        outstanding: 695,
        closed_keysets: 0,
        credits: 1,
        settled: Settled(Digest([0; 32])),
        unpaid: 0,
        oldest_unpaid: None,
    };

    /// What is owed and held, when the ledger has gone on to position 20.
    fn reckon(deposits: u128, payouts: &[(u64, u64)]) -> (u128, u128) {
        let mut journal = Journal { deposits, ..Journal::default() };
        for &(at, amount) in payouts {
            let payout = Some(Payout { account: Account([0; 32]), amount: Amount(amount) });
            journal.pay(Acceptance {
                id: RequestId([at as u8; 32]),
                position: Position(at),
                payout,
            });
        }
        journal.disown_payouts_after(Position(20));
        let reckoning = Reckoning::new(TOTALS, &journal, 0);
        (reckoning.owed(), reckoning.held)
    }

    #[test]
    fn money_on_its_way_leaves_exactly_the_fees_over() {
        assert_eq!(reckon(1000, &[(4, 100), (10, 200)]), (695, 700));
        assert_eq!(reckon(1000, &[(10, 200)]), (795, 800), "a payout is not made yet");
        assert_eq!(reckon(1050, &[(4, 100), (10, 200)]), (745, 750), "a deposit is not claimed");
        assert_eq!(reckon(3000, &[(4, 100), (11, 1500), (20, 500)]), (895, 900), "old books");
    }

    #[test]
    fn a_loss_shows_though_the_balance_covers_the_notes() {
        assert_eq!(reckon(960, &[(4, 100)]), (895, 860), "a deposit is gone");
        assert_eq!(
            reckon(1500, &[(4, 300), (5, 40)]),
            (1195, 1160),
            "a payout is not in the books"
        );
        assert_eq!(reckon(1500, &[(4, 300), (21, 40)]), (1195, 1160), "nor in any later ones");
    }
}
