//! Becoming the one device of these words that pays requests in person.
//!
//! The device before stops once it reads this one's restore notice. It may have paid until then, which
//! is after the restore's search. So the locks are looked for again once the notice is in the ledger.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_client::Mint;
use harbormint_protocol::TrySum;
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Error, Network, Wallet,
    counters::series_of,
    search::{Collecting, Found, look_up_outside},
};

/// How far the last restore has come in that.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Takeover {
    Done,
    /// It has searched, and no notice is filed since.
    Unannounced,
    /// The locks are yet to be looked for.
    Announced,
}

impl Wallet {
    /// Whether the next change must file a notice, since the restore had no note to file one with.
    ///
    /// After a later restore elsewhere, that would stop the other device too.
    pub(crate) fn owes_notice(&self) -> Result<bool, Error> {
        Ok(self.store.takeover()? == Takeover::Unannounced && !self.store.has_met_other_device()?)
    }

    /// The request with this counter has filed a notice. In another series it is from before the search.
    pub(crate) fn mark_announced(&self, counter: u64) -> Result<(), Error> {
        if self.store.takeover()? == Takeover::Unannounced && series_of(counter) == self.series()? {
            self.store.set_takeover(Takeover::Announced)?;
        }
        Ok(())
    }

    /// Lists the locks that other devices made before this one's notice, if that is still to do.
    ///
    /// It shows the member's past, so only a restore or the payment of a request may call it.
    pub(crate) async fn finish_takeover(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<(), Error> {
        // A wallet that has met another device since must be restored again anyway.
        if self.store.takeover()? != Takeover::Announced || self.store.has_met_other_device()? {
            return Ok(());
        }
        let (network, series) = (&network.for_questions(), self.series()?);
        let past = look_up_outside(network, &self.keys, series).await?;
        let accepted: Vec<_> =
            past.iter().map(|it| (it.tag, it.record.acceptance.position)).collect();
        let mut unlisted = Vec::new();
        for (past, memo) in past.iter().zip(network.memos(&accepted).await?) {
            let amount = past.record.denominations.iter().map(|it| it.amount()).try_sum()?;
            if let Some(payee) =
                memo.and_then(|memo| self.keys.read_memo(memo)?.payee(self.federation.id()))
                && self.locks_to(&payee, amount)?.is_empty()
            {
                unlisted.push(past);
            }
        }
        let collecting = Collecting { federation: &self.federation, keys: &self.keys, paid: &[] };
        let found = collecting.collect_all(network, &unlisted, &[].into()).await?;
        self.store.transact(|| {
            for found in found {
                if let Found::Locked(lock) = found {
                    self.add_lock(lock)?;
                }
            }
            Ok(self.store.set_takeover(Takeover::Done)?)
        })
    }

    fn series(&self) -> Result<u64, Error> {
        Ok(self.store.count(|counters| series_of(counters.next))?)
    }
}
