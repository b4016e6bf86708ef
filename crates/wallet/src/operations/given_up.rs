//! Taking back a redemption that a loss gave up, and whose request an earlier release did not keep.
//!
//! Its notes are unspent again, but the wallet has had its change too, and has since reissued or spent
//! that. So the balance may grow by only the amount that was not paid, and the other notes are dropped.
//! If no notes make just that amount, one is cut in two by a request of its own.

use harbormint_client::Mint;
use harbormint_protocol::{Amount, Denomination, Note, NoteFee};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Cause, Error, Kind, Network, Operation, RedeemStep, Status, Wallet,
    operations::search::Past,
    plan::{
        change::{Selection, buy, fewest, select},
        tally::Tally,
    },
    store::State,
    wallet::worth,
};

pub(crate) struct GivenUp {
    /// Without its void receipts, and not yet saved.
    redemption: Operation,
    /// Its notes that are unspent again.
    revived: Vec<Note>,
}

impl Wallet {
    /// Those that have a request which is not in the `past`, and which the reserve says it has not paid.
    pub(crate) async fn find_given_up(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        past: &[Past],
    ) -> Result<Vec<GivenUp>, Error> {
        let (mut found, mut waiting) = (Vec::new(), self.pending()?);
        waiting.retain(|op| matches!(op.kind, Kind::Redeem(_, RedeemStep::Delivering)));
        for mut redemption in waiting {
            let mut void = Vec::new();
            for receipt in &redemption.receipts {
                let id = receipt.fact.id;
                if self.is_before_loss(receipt)?
                    && self.store.unpaid_request(id)?.is_none()
                    && past.iter().all(|it| it.record.acceptance.id != id)
                    && matches!(network.is_paid(receipt).await, Ok(false))
                {
                    void.push(id);
                }
            }
            if !void.is_empty() {
                redemption.receipts.retain(|receipt| !void.contains(&receipt.fact.id));
                let mut revived = self.store.notes_of(redemption.number, State::Spent)?;
                let spent = network.spent_of(revived.iter().map(|it| it.serial)).await?;
                revived.retain(|note| !spent.contains(&note.serial));
                found.push(GivenUp { redemption, revived });
            }
        }
        Ok(found)
    }

    /// Adds what was not paid to the `restore`.
    pub(crate) fn take_back_given_up(
        &self,
        restore: u64,
        GivenUp { mut redemption, revived }: GivenUp,
    ) -> Result<(), Error> {
        let own = self.store.notes_of(restore, State::Received)?;
        let back = redemption.amount.try_sub(redemption.paid_out())?.min(worth(&revived)?);
        let due = worth(&own)?.try_add(back)?;
        let Selection { taken, mut left, missing } = select([revived, own].concat(), due);
        for note in taken {
            self.store.move_note(note.serial, State::Received, restore)?;
        }
        // What is no more than a fee buys no note.
        if missing > self.fee().0
            && let Some(smallest) = left.pop()
        {
            let cut = self.store.add_operation(Kind::CUTTING, missing)?;
            self.store.move_note(smallest.serial, State::Received, cut.number)?;
        }
        self.forget(&left)?;
        self.end(&mut redemption, Status::Failed(Cause::GivenUp))
    }

    /// The notes for the amount of a `cut`, and those for the rest of its `budget`.
    pub(crate) fn cut_outputs(&self, cut: &Operation, budget: Amount) -> Vec<Denomination> {
        let (kept, mut rest) = (fewest(cut.amount, self.fee()), budget);
        kept.iter().for_each(|d| _ = buy(&mut rest, *d, self.fee()));
        [kept, fewest(rest, self.fee())].concat()
    }

    /// Drops the new notes of a `cut` that are beyond its amount. Their fees are not the member's.
    pub(crate) fn drop_surplus(&self, cut: &mut Operation, fee: NoteFee) -> Result<(), Error> {
        let kept = Tally::from_iter(fewest(cut.amount, fee)).worth()?;
        cut.fee = cut.amount.try_sub(kept)?;
        self.forget(&select(self.store.notes_of(cut.number, State::Held)?, kept).left)
    }
}
