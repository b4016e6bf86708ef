//! The member's accounts at the reserve, and the operations that begin there.
//!
//! The reserve's journal is public. So each payout goes to a fresh account, and accounts are
//! linked only when a deposit needs more than any one of them holds.

use std::{cmp::Reverse, iter};

use harbormint_client::Mint;
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{Account, Address, Amount, Digest, Nonce, Payout, Rejection};
use harbormint_reserve::{Accounts, Reserve, SignedTransfer, Transfer};

use crate::{
    DepositStep, Error, Failure, Kind, Network, Progress, Wallet,
    network::at_once,
    operations::search::{Past, look_up},
    wallet::check_amount,
};

/// Where a deposit's money comes from. Accounts go by their index, and the standing one is 0.
#[derive(Debug, PartialEq, Eq)]
struct Funding {
    payer: usize,
    /// What is first moved to the payer from other accounts.
    moves: Vec<(usize, Amount)>,
}

impl Wallet {
    /// The member's standing account, for others to pay into.
    pub fn address(&self) -> Address {
        Address(account_of(&self.keys.account()))
    }

    /// All the member's accounts: the standing one, and then those of payouts, oldest first.
    pub fn accounts(&self) -> Result<Vec<Address>, Error> {
        Ok(self.account_keys()?.iter().map(|key| Address(account_of(key))).collect())
    }

    /// Whether another device may have had payouts, to accounts that only [`Self::find_accounts`] or a restore finds.
    pub fn may_lack_accounts(&self) -> Result<bool, Error> {
        Ok(self.store.ownership()?.other_device.is_some())
    }

    /// Fills the standing account, at a reserve that has a faucet.
    pub async fn faucet(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        amount: Amount,
    ) -> Result<Progress, Error> {
        check_amount(amount)?;
        let key = self.keys.account();
        let transfer = Transfer::faucet(key.public(), amount, Nonce(self.store.host.random()));
        let written = self.begin(Kind::Faucet(self.sign(transfer, &key)), amount, |_| Ok(()))?;
        Ok(self.run(network, written).await)
    }

    /// Turns money in the member's accounts into notes.
    pub async fn deposit(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        amount: Amount,
    ) -> Result<Progress, Error> {
        let fee = self.quote_deposit(amount)?;
        let (payer, nonce) = (self.fund(network, amount).await?, Nonce(self.store.host.random()));
        let (from, claim) = (Some(account_of(&payer)), Some(self.keys.claim(nonce).public()));
        let transfer = Transfer { from, to: self.federation.account(), amount, claim, nonce };
        let kind = Kind::Deposit(self.sign(transfer, &payer), DepositStep::Transferring);
        let written = self.begin(kind, amount, |op| Ok(self.store.add_quote(op.number, fee)?))?;
        Ok(self.run(network, written).await)
    }

    /// Pays `to` from the member's accounts.
    ///
    /// The mint has no part in it, so this is how redeemed money gets to another mint.
    pub async fn transfer(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        amount: Amount,
        Address(to): Address,
    ) -> Result<Progress, Error> {
        // The mint would keep it, and issue no notes.
        if to == self.federation.account() {
            return Err(Rejection::BadPayout.into());
        }
        if amount == Amount::ZERO {
            return Err(Error::BadAmount);
        }
        let (payer, nonce) = (self.fund(network, amount).await?, Nonce(self.store.host.random()));
        let transfer = Transfer { from: Some(account_of(&payer)), to, amount, claim: None, nonce };
        let written =
            self.begin(Kind::Transfer(self.sign(transfer, &payer)), amount, |_| Ok(()))?;
        Ok(self.run(network, written).await)
    }

    /// The most that [`Self::transfer`] can pay. It fails if that is nothing.
    pub async fn transferable(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<Amount, Error> {
        self.find_hinted_accounts(network).await?;
        let (keys, fee) = (self.account_keys()?, network.transfer_fee().await?);
        let held = at_once(keys.iter().map(|key| network.balance(account_of(key)))).await?;
        let most = funding(&held, Amount(u64::MAX), fee).err().filter(|it| *it > Amount::ZERO);
        most.ok_or(Error::AccountsShort(Amount::ZERO))
    }

    /// Adds the accounts to which other devices on these words have redeemed, and takes nothing from them.
    ///
    /// Like a restore, it shows the guardians the member's whole past.
    pub async fn find_accounts(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<(), Error> {
        let past = look_up(&network.paced(), &self.keys, &[], None).await?;
        self.store.transact(|| self.note_payouts(&past))
    }

    pub(crate) fn note_payouts(&self, past: &[Past]) -> Result<(), Error> {
        past.iter().try_for_each(|Past { record, .. }| {
            self.note_payout(record.inputs_digest, record.acceptance.payout)
        })
    }

    /// Remembers the account that a request with this digest has paid, if it is a payout account.
    pub(crate) fn note_payout(&self, digest: Digest, payout: Option<Payout>) -> Result<(), Error> {
        if payout.is_some_and(|payout| payout.account == account_of(&self.keys.payout(digest))) {
            self.store.add_payout_account(digest)?;
        }
        Ok(())
    }

    /// In the order of [`Self::accounts`].
    pub(crate) fn account_keys(&self) -> Result<Vec<SigningKey>, Error> {
        let payouts = self.store.payout_accounts()?.into_iter().map(|it| self.keys.payout(it));
        Ok(iter::once(self.keys.account()).chain(payouts).collect())
    }

    pub(crate) fn sign(&self, transfer: Transfer, key: &SigningKey) -> SignedTransfer {
        transfer.sign(&self.federation.reserve_identity(), key)
    }

    /// Returns the key of an account that holds `amount` and the reserve's fee.
    ///
    /// Its transfers are not written down: whether they are made or lost, the money is the member's.
    async fn fund(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        amount: Amount,
    ) -> Result<SigningKey, Error> {
        self.find_hinted_accounts(network).await?;
        let (keys, fee) = (self.account_keys()?, network.transfer_fee().await?);
        let balance = |key| network.balance(account_of(key));
        let mut held = vec![balance(&keys[0]).await?];
        // To ask about the others shows the reserve's keeper that they are one member's.
        if funding(&held, amount, fee).is_err() {
            held.extend(at_once(keys[1..].iter().map(balance)).await?);
        }
        let Funding { payer, moves } = funding(&held, amount, fee).map_err(Error::AccountsShort)?;
        for (index, amount) in moves {
            let (from, to) = (Some(account_of(&keys[index])), account_of(&keys[payer]));
            let transfer =
                Transfer { from, to, amount, claim: None, nonce: Nonce(self.store.host.random()) };
            if let Some(refusal) = network.transfer(self.sign(transfer, &keys[index])).await? {
                return Err(Error::Preparing(Failure::Reserve(refusal)));
            }
        }
        Ok(keys[payer].clone())
    }
}

pub(crate) fn account_of(key: &SigningKey) -> Account {
    Account(key.public().0)
}

/// Links as few accounts as it can. If they hold too little, the error is the most that they can pay.
fn funding(
    held: &[Amount],
    Amount(amount): Amount,
    Amount(fee): Amount,
) -> Result<Funding, Amount> {
    let cost = amount.saturating_add(fee);
    let mut fullest: Vec<_> = (1..held.len()).filter(|&index| held[index].0 > 0).collect();
    fullest.sort_by_key(|&index| Reverse(held[index]));
    fullest.push(0);
    let payer = *fullest.iter().rfind(|&&index| held[index].0 >= cost).unwrap_or(&fullest[0]);
    let (mut gathered, mut moves) = (held[payer].0, Vec::new());
    for &index in fullest.iter().filter(|&&index| index != payer) {
        let moved = held[index].0.saturating_sub(fee).min(cost.saturating_sub(gathered));
        moves.extend((moved > 0).then_some((index, Amount(moved))));
        gathered += moved;
    }
    if gathered < cost {
        return Err(Amount(gathered.max(held[0].0).saturating_sub(fee)));
    }
    Ok(Funding { payer, moves })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deposit_links_accounts_only_if_none_covers_it_and_the_standing_one_last() {
        let plan = |amount, fee| {
            let Funding { payer, moves } =
                funding(&[20, 50, 0, 30].map(Amount), Amount(amount), Amount(fee))?;
            Ok((payer, moves.into_iter().map(|(from, moved)| (from, moved.0)).collect::<Vec<_>>()))
        };
        assert_eq!(plan(20, 0), Ok((0, vec![])));
        assert_eq!(plan(20, 1), Ok((3, vec![])));
        assert_eq!(plan(31, 0), Ok((1, vec![])));
        assert_eq!(plan(60, 1), Ok((1, vec![(3, 11)])));
        assert_eq!(plan(97, 1), Ok((1, vec![(3, 29), (0, 19)])));
        assert_eq!(plan(98, 1), Err(Amount(97)));
    }
}
