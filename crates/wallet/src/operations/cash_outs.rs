//! The addresses at the reserve whose money goes to a bank, or is handed out in cash.
//!
//! A reserve that is restored may have lost an enrolment, and then does not know whom to pay. So the wallet
//! remembers each payee, and enrols it again once the money lies at its address.

use harbormint_client::Mint;
use harbormint_protocol::{Account, Amount};
use harbormint_reserve::{Accounts, BankAccount, Enrolled, HttpReserve, Reserve};

use crate::{Error, Network, Wallet};

impl Wallet {
    /// How to pay the standing account through a bank or in cash, and the addresses that pay out.
    ///
    /// With a `payee` the answer has a cash-out address for it. To cash out, redeem to that.
    pub async fn enrol<M>(
        &self,
        network: &Network<M, HttpReserve>,
        payee: Option<&BankAccount>,
    ) -> Result<Enrolled, Error> {
        if payee.is_some_and(|it| it.iban.len() + it.name.len() > BankAccount::BYTES_MAX) {
            return Err(Error::CashOut("the IBAN or the name is too long".into()));
        }
        let enrolled = network.enrol(&self.keys.account(), payee).await?;
        let account = match (payee, &enrolled.cash_out) {
            (None, _) => enrolled.counter,
            (Some(_), Some(cash_out)) => cash_out.account,
            (Some(_), None) => return Err(Error::CashOut(enrolled.objection.unwrap_or_default())),
        };
        if !self.store.cash_outs()?.contains(&(account, payee.cloned())) {
            self.store.transact(|| Ok(self.store.add_cash_out(payee, account, &enrolled)?))?;
        }
        Ok(enrolled)
    }

    /// What [`Self::enrol`] has answered about this `payee` before. It needs no network.
    pub fn enrolled(&self, payee: Option<&BankAccount>) -> Result<Option<Enrolled>, Error> {
        Ok(self.store.enrolled(payee)?)
    }

    /// Moves all that waits at the counter to the standing account. It is safe to repeat.
    pub async fn recall_cash<M>(&self, network: &Network<M, HttpReserve>) -> Result<(), Error> {
        network.recall_cash(&self.keys.account()).await
    }

    /// Enrols each payee again whose money is still waiting at the reserve.
    pub async fn check_cash_outs(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<(), Error> {
        for account in self.store.waiting_cash_outs()? {
            match network.balance(account).await? {
                Amount::ZERO => {
                    self.store.transact(|| Ok(self.store.set_waiting(account, false)?))?;
                }
                _ => self.enrol_again(network, account).await?,
            }
        }
        Ok(())
    }

    /// The last step of a payment to `account`. It does nothing unless that is one of these addresses.
    pub(crate) async fn enrol_again(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        account: Account,
    ) -> Result<(), Error> {
        let Some((_, payee)) = self.store.cash_outs()?.into_iter().find(|(it, _)| *it == account)
        else {
            return Ok(());
        };
        network.enrol_again(&self.keys.account(), payee.as_ref()).await?;
        self.store.transact(|| Ok(self.store.set_waiting(account, true)?))
    }
}
