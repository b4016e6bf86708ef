//! What money that comes in will cost, and keeping to that.
//!
//! A fee follows from the notes at hand, which may be others by the time that the mint answers. So a
//! quote is a ceiling. If the mint has raised its fee since, no request may keep to it. The money is then
//! reissued all the same, as the fewest notes and with no padding, since a payer could still take it back.

use harbormint_protocol::{Amount, Denomination, Inputs};

use crate::{
    AnyToken, Error, Operation, Wallet,
    plan::{
        change::{fewest, portions, surplus},
        restock,
        tally::Tally,
    },
    store::State,
    wallet::{check_amount, worth},
};

impl Wallet {
    /// The most that the mint would take for reissuing `token`, if none of it is spent.
    pub fn quote_receive(&self, token: &AnyToken) -> Result<Amount, Error> {
        let (mut notes, mut held) = (token.plain_notes(), self.store.tally(State::Held)?);
        notes.sort_unstable_by_key(|note| note.serial);
        let mut unpadded = Amount::ZERO;
        if matches!(token, AnyToken::Locked(_)) {
            unpadded = fee_for(worth(&notes)?, &fewest(worth(&notes)?, self.fee()))?;
            let padding = self.padding_for(&notes)?;
            held = held.beyond(&Tally::of(&padding));
            notes.extend(padding);
        }
        let fees = portions(&notes).try_fold(Amount::ZERO, |fees, portion| {
            Ok::<_, Error>(fees.try_add(self.fee_to_restock(worth(portion)?, &held)?)?)
        })?;
        Ok(fees.max(unpadded))
    }

    /// What the mint would take of a deposit of `amount`.
    pub fn quote_deposit(&self, amount: Amount) -> Result<Amount, Error> {
        check_amount(amount)?;
        if self.wind_down().is_some() {
            return Err(Error::WindingDown);
        }
        // One for the deposit, and one for its first note.
        self.check_outlasts_fees(amount, 2)?;
        let (fee, held) = (self.fee().0, self.store.tally(State::Held)?);
        Ok(fee.try_add(self.fee_to_restock(amount.try_sub(fee)?, &held)?)?)
    }

    /// The notes that `operation` buys with all of `inputs`, and whether that keeps to its quote.
    pub(crate) fn notes_within_quote(
        &self,
        operation: &Operation,
        inputs: &Inputs,
        held: &Tally,
    ) -> Result<(Vec<Denomination>, bool), Error> {
        let (budget, quote) =
            (surplus(inputs, Amount::ZERO, self.fee())?, self.store.quote(operation.number)?);
        let judged = |notes: Vec<_>| {
            let fee = fee_for(inputs.amount()?, &notes)?.try_add(operation.fee)?;
            Ok((notes, quote.is_none_or(|quote| fee <= quote)))
        };
        match judged(restock(budget, held, self.fee())) {
            Ok((_, false)) => judged(fewest(budget, self.fee())),
            usual => usual,
        }
    }

    fn fee_to_restock(&self, budget: Amount, held: &Tally) -> Result<Amount, Error> {
        fee_for(budget, &restock(budget, held, self.fee()))
    }
}

/// A budget that buys no note is paid out, which is free.
fn fee_for(budget: Amount, bought: &[Denomination]) -> Result<Amount, Error> {
    let rest = bought.iter().try_fold(budget, |rest, note| rest.try_sub(note.amount()))?;
    Ok(if bought.is_empty() { Amount::ZERO } else { rest })
}
