//! Finding payout accounts without the mint, by the [hints](Hint) that each redemption leaves at the reserve.

use harbormint_client::Mint;
use harbormint_protocol::{Amount, Payout};
use harbormint_reserve::{Accounts, Hint, Reserve, wire::Signed};
use tokio::time::timeout;

use crate::{
    Destination, Error, Kind, Network, Operation, Wallet, operations::accounts::account_of,
};

impl Wallet {
    /// Adds the accounts that the reserve has hints of, if a restore is still waiting for the mint.
    ///
    /// All wallets read the same pages, so the reserve learns nothing from that.
    pub async fn find_hinted_accounts(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<(), Error> {
        let mut next = self.pending()?.iter().any(|it| it.kind == Kind::SEARCHING).then_some(0);
        while let Some(after) = next {
            let page = network.hints(after).await?;
            for Hint { account, inputs_digest } in page.hints {
                if account == account_of(&self.keys.payout(inputs_digest)) {
                    self.store.transact(|| Ok(self.store.add_payout_account(inputs_digest)?))?;
                }
            }
            next = page.next.filter(|it| *it > after);
        }
        Ok(())
    }

    /// Leaves one for each payout account that holds money, as far as one timeout allows. Release 0.5 left
    /// none, and a call may have failed.
    ///
    /// `held` is what the reserve has just said of all [`Self::accounts`], so it learns no new link.
    pub async fn renew_hints(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        held: &[Amount],
    ) -> Result<(), Error> {
        let accounts = self.store.payout_accounts()?.into_iter().zip(held.iter().skip(1));
        let leave = async {
            for (inputs_digest, _) in accounts.filter(|(_, held)| **held > Amount::ZERO) {
                let key = self.keys.payout(inputs_digest);
                let hint = Hint { account: account_of(&key), inputs_digest };
                network.leave_hint(&Signed::new(&key, hint)).await;
            }
        };
        _ = timeout(network.timeout, leave).await;
        Ok(())
    }

    /// Leaves one for each payout account that the reserve has just paid for `redemption`.
    pub(crate) async fn leave_hints(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        redemption: &Operation,
    ) -> Result<(), Error> {
        if !matches!(redemption.kind, Kind::Redeem(Destination::Own, _)) {
            return Ok(());
        }
        let digests = self.store.payout_accounts()?;
        for Payout { account, .. } in
            redemption.payouts().filter(|it| it.account != self.address().0)
        {
            let mut keys = digests.iter().rev().map(|it| (*it, self.keys.payout(*it)));
            if let Some((inputs_digest, key)) = keys.find(|(_, key)| account_of(key) == account) {
                network.leave_hint(&Signed::new(&key, Hint { account, inputs_digest })).await;
            }
        }
        Ok(())
    }
}
