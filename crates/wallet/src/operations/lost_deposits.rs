//! Deposits that the reserve has made, and has then lost by going back to a backup.
//!
//! The mint waits for such a transfer, so the wallet sends it again. If the reserve now refuses it, the
//! deposit has failed. But the reserve's newer files may yet come back, and the transfer with them.

use std::{future::pending, time::Duration};

use harbormint_client::Mint;
use harbormint_reserve::{Accounts, Refusal, Reserve, SignedTransfer};
use tokio::time::sleep;

use crate::{DepositStep, Error, Kind, Network, Operation, Status, Wallet, limits::RETRY_DELAY_MS};

impl Wallet {
    /// Takes up the deposits that the reserve has made, then refused, and now has after all.
    ///
    /// [`Self::resume`] claims them.
    pub async fn revive_deposits(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<(), Error> {
        for mut deposit in self.store.refused_by_reserve()? {
            // A restore that has found it has made an operation of its own.
            if let Kind::Deposit(SignedTransfer { transfer, .. }, DepositStep::Claiming) =
                deposit.kind
                && let Some(payer) = transfer.from
                && self
                    .store
                    .operations_with(&transfer)?
                    .iter()
                    .all(|it| it.number <= deposit.number)
                && (network.transfers(payer).await?.contains(&transfer)
                    || is_claimed(&network.for_questions(), &deposit).await?)
            {
                self.end(&mut deposit, Status::Pending)?;
            }
        }
        Ok(())
    }
}

/// Waits for the mint's `answer` about a deposit, and sends its transfer again if that takes a while.
pub(crate) async fn renewing<T>(
    network: &Network<impl Mint, impl Accounts + Reserve>,
    (deposit, transfer): (&Operation, SignedTransfer),
    answer: impl Future<Output = Result<T, Error>>,
) -> Result<Result<T, Refusal>, Error> {
    let refusal = async {
        sleep(Duration::from_millis(RETRY_DELAY_MS)).await;
        if let Ok(Some(refusal)) = network.transfer(transfer).await
            && let Ok(false) = is_claimed(network, deposit).await
        {
            return refusal;
        }
        pending().await
    };
    tokio::select! {
        biased;
        answer = answer => answer.map(Ok),
        refusal = refusal => Ok(Err(refusal)),
    }
}

/// Whether the mint may have accepted its claim. The notes are then good, whatever the reserve says.
async fn is_claimed(
    network: &Network<impl Mint, impl Accounts + Reserve>,
    deposit: &Operation,
) -> Result<bool, Error> {
    match deposit.in_flight.first() {
        Some(claim) => network.has_record(claim.request.terms.tag).await,
        None => Ok(false),
    }
}
