//! The mint that a closing one names. An account is only a key, so it does not tell which reserve its owner uses.

use std::{sync::Arc, time::Duration};

use harbormint_client::Mint;
use harbormint_protocol::{Address, Amount, Federation, Invite};
use harbormint_reserve::{Accounts, Holding, Reserve};
use harbormint_transport::http::proxy::Proxy;

use crate::{Destination, Error, Network, Recipient, Wallet, fetch_federation_via};

/// Whether the mint with the invite code `successor` has the reserve of `federation`, if it can be reached.
pub async fn shares_reserve(
    federation: &Federation,
    successor: &str,
    proxy: &Proxy,
    timeout: Duration,
) -> Option<bool> {
    let invite = successor.parse::<Invite>().ok()?;
    let fetched = fetch_federation_via(&invite, &invite.gateways, proxy, timeout).await;
    let other = Arc::new(fetched.ok()?);
    Network::over(&other, &invite.gateways, proxy, timeout).follow_amendments(timeout).await;
    Some(other.reserve_identity() == federation.reserve_identity())
}

impl Wallet {
    /// Fails if one of `to` may be an account that only a wallet at another reserve knows.
    pub async fn refuse_stranding(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        proxy: &Proxy,
        to: impl IntoIterator<Item = Recipient>,
    ) -> Result<(), Error> {
        let Some(successor) = self.wind_down().and_then(|it| it.successor) else { return Ok(()) };
        let own = self.accounts()?;
        let foreign = Vec::from_iter(to.into_iter().filter_map(|to| match to {
            Recipient::Reserve(Destination::Account(it)) if Holding::of(it).is_none() => {
                Some(Address(it)).filter(|it| !own.contains(it))
            }
            _ => None,
        }));
        if foreign.is_empty() {
            return Ok(());
        }
        let why = match shares_reserve(&self.federation, &successor, proxy, network.timeout).await {
            Some(true) => return Ok(()),
            Some(false) => {
                "the other mint has another reserve, so its wallet could not use the money"
            }
            None => "the wallet cannot reach the other mint to see whether it has the same reserve",
        };
        for to in foreign {
            if network.balance(to.0).await? == Amount::ZERO
                && network.transfers(to.0).await?.is_empty()
            {
                return Err(Error::CashOut(format!(
                    "the account {to} has never been used at this reserve, and {why}. Take the \
                     money out with `harbormint wallet cash-out`, and pay it in there"
                )));
            }
        }
        Ok(())
    }
}
