//! Reading as few of the spendable notes as a decision needs, so that its work does not grow with the wallet.

use harbormint_protocol::{Amount, Denomination, KeysetId, Note, NoteFee, limits::INPUTS_MAX};

use crate::{Error, Wallet, limits::STOCK_NOTES, plan::tally::Tally, wallet::check_amount};

impl Wallet {
    /// The [notes to choose from](Self::choice) for `amount`, if the wallet can spend that much.
    pub(crate) fn spendable(&self, amount: Amount) -> Result<Vec<Note>, Error> {
        check_amount(amount)?;
        self.may_pay()?;
        let keysets = self.keysets_for(amount)?;
        let held = self.store.tally_held(&keysets)?;
        let taken = held.select(amount);
        // The fees for merging may take any number of others.
        let may_take_all = taken.count() > INPUTS_MAX && self.fee() != NoteFee::default();
        self.choice(&keysets, if may_take_all { held } else { taken })
    }

    /// The keysets to pay `amount` from: the sound ones if they have enough, or else all.
    pub(crate) fn keysets_for(&self, amount: Amount) -> Result<Vec<KeysetId>, Error> {
        let (sound, all) =
            (self.sound_keysets()?, Vec::from_iter(self.federation.keysets().map(|it| it.id())));
        match self.store.tally_held(&all)?.worth()? {
            total if total < amount => Err(Error::InsufficientFunds(total)),
            _ if self.store.tally_held(&sound)?.worth()? >= amount => Ok(sound),
            _ => Ok(all),
        }
    }

    /// The notes that are `taken`, and of each denomination as many more as one request and a stock could use.
    pub(crate) fn choice(
        &self,
        keysets: &[KeysetId],
        mut taken: Tally,
    ) -> Result<Vec<Note>, Error> {
        Denomination::all().for_each(|d| taken[d] += (INPUTS_MAX + STOCK_NOTES) as u64);
        Ok(self.store.held(keysets, taken)?)
    }
}
