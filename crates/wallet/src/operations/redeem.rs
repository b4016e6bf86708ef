//! Turning notes into money at the reserve.
//!
//! At a mint with a fee or a closed keyset, more notes than one request holds are redeemed in parts.
//! Merging them first would cost money that the member means to redeem, or be refused. Handing notes in is
//! free, so each request pays out all that its notes are worth, and only the last has change.
//!
//! A later part follows from the part before and from nothing else, so that every copy of the files
//! comes to the same requests, and finds those paid that another has made.

use std::array;

use harbormint_client::Mint;
use harbormint_protocol::{
    Amount, Conflict, Denomination, Inputs, Note, NoteFee, Rejection, RequestId, Salt,
    limits::INPUTS_MAX,
};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Destination, Error, Failure, Kind, Network, Operation, Progress, RedeemStep, Wallet, Written,
    operation::Place,
    operations::draft::Wanted,
    plan::{
        change::{fewest, surplus},
        merge, restock,
        tally::Tally,
        to_redeem,
    },
    store::State,
    wallet::worth,
};

impl Wallet {
    /// Has the mint pay `amount` at the reserve: all of it, or nothing.
    ///
    /// Only a redemption in parts can end in [`Failure::PartlyPaid`], if another device spends some
    /// of its notes between the parts, or the keyset is closed.
    pub async fn redeem(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        amount: Amount,
        to: Destination,
    ) -> Result<Progress, Error> {
        if to == Destination::Account(self.federation.account()) {
            return Err(Rejection::BadPayout.into());
        }
        // Only the mint can tell the words a fresh account's key, and a closing one will not for long.
        let to = match (to, self.wind_down()) {
            (Destination::Own, Some(_)) => Destination::Account(self.address().0),
            _ => to,
        };
        let mut may_merge = self.fee() == NoteFee::default();
        self.get_ready_to_pay(network).await?;
        let written = loop {
            let is_change_free = may_merge && !self.has_met_closed_keyset()?;
            let (taken, change) = self.plan_redemption(amount, is_change_free)?;
            if taken.len() <= INPUTS_MAX {
                let wanted = Wanted { notes: change, payout: Some((to, amount)), keyset: None };
                break self.begin(Kind::Redeem(to, RedeemStep::Spending), amount, |operation| {
                    self.spend(operation, &taken, wanted)
                })?;
            } else if may_merge {
                let needs_no_change = worth(&taken)? == amount;
                let merged = match self.merge_pile(network).await {
                    Ok(false) => {
                        self.prepare(network, merge(taken, self.fee())?, None).await.map(drop)
                    }
                    merged => merged.map(drop),
                };
                match merged {
                    Err(Error::Preparing(Failure::Closed(Conflict::KeysetClosed)))
                        if is_change_free => {}
                    Err(Error::Preparing(Failure::Closed(_))) if needs_no_change => {
                        may_merge = false
                    }
                    merged => merged?,
                }
            } else {
                let spent = network.spent_of(taken.iter().map(|note| note.serial)).await?;
                if spent.is_empty() {
                    break self.begin_parts(to, amount, &taken)?;
                }
                let gone: Vec<_> =
                    taken.into_iter().filter(|it| spent.contains(&it.serial)).collect();
                self.store.transact(|| self.write_off(&gone))?;
                self.check_ownership(network).await?;
            }
        };
        Ok(self.run(network, written).await)
    }

    /// What [`Self::redeem`] would pay the mint for its change.
    pub fn quote_redeem(&self, amount: Amount) -> Result<Amount, Error> {
        let (taken, change) = self.plan_redemption(amount, false)?;
        let surplus = worth(&taken)?.try_sub(amount)?;
        Ok(change.iter().try_fold(surplus, |rest, note| rest.try_sub(note.amount()))?)
    }

    /// The notes to hand in, and the change that comes back.
    fn plan_redemption(
        &self,
        amount: Amount,
        is_change_free: bool,
    ) -> Result<(Vec<Note>, Vec<Denomination>), Error> {
        let (taken, left) = to_redeem(self.spendable(amount)?, amount, is_change_free);
        let surplus = worth(&taken)?.try_sub(amount)?;
        let change = match taken.len() {
            ..=INPUTS_MAX => restock(surplus, &Tally::of(&left), self.fee()),
            _ => fewest(surplus, self.fee()),
        };
        Ok((taken, change))
    }

    /// Writes the redemption down, and sets its notes aside. Without the largest they fall short of it.
    fn begin_parts(
        &self,
        to: Destination,
        amount: Amount,
        notes: &[Note],
    ) -> Result<Written, Error> {
        self.begin(Kind::Redeem(to, RedeemStep::Spending), amount, |operation| {
            for note in notes {
                self.store.move_note(note.serial, State::Pending, operation.number)?;
            }
            self.draft_first_part(operation, to)
        })
    }

    /// Also keeps the counters of the later parts from other requests, which could be linked by them.
    pub(crate) fn draft_first_part(
        &self,
        operation: &mut Operation,
        to: Destination,
    ) -> Result<(), Error> {
        let notes = self.store.notes_of(operation.number, State::Pending)?;
        let counter = self.store.count(|counters| {
            let first = counters.take_own();
            (1..notes.len().div_ceil(INPUTS_MAX)).fold(first, |last, _| counters.take_after(last));
            first
        })?;
        self.draft_part(operation, to, (Place::Series(counter), Salt(self.store.host.random())))
    }

    /// Drafts the part that follows the accepted one with this place and id.
    pub(crate) fn draft_part_after(
        &self,
        operation: &mut Operation,
        to: Destination,
        last: Place,
        RequestId(id): RequestId,
    ) -> Result<(), Error> {
        let place = match last {
            Place::Series(counter) => Place::Series(self.store.count(|it| it.take_after(counter))?),
            Place::Fixed => Place::Fixed,
        };
        self.draft_part(operation, to, (place, Salt(array::from_fn(|at| id[at]))))
    }

    /// Drafts a part from the smallest notes that are left.
    pub(crate) fn draft_part(
        &self,
        operation: &mut Operation,
        to: Destination,
        (place, salt): (Place, Salt),
    ) -> Result<(), Error> {
        let mut notes = self.store.notes_of(operation.number, State::Pending)?;
        notes.sort_by_key(|note| note.denomination);
        notes.truncate(INPUTS_MAX);
        let amount = worth(&notes)?.min(operation.amount.try_sub(operation.paid_out())?);
        let inputs = Inputs::Notes(notes);
        let notes = fewest(surplus(&inputs, amount, self.fee())?, self.fee());
        let wanted = Wanted { notes, payout: Some((to, amount)), keyset: None };
        self.draft_as(operation, (place, salt), inputs, wanted)
    }
}
