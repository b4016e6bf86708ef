//! The wallet's work that spends the shop's own notes: making transfers, and keeping itself in order.

use std::sync::Arc;

use harbormint_protocol::{Amount, Conflict};
use harbormint_wallet::{self as wallet, Doubt, Progress};
use tokio::time::{sleep, timeout};
use tracing::warn;

use crate::{
    error::Error,
    limits::{MINT_TIMEOUT, RETRY_DELAY, UPKEEP_INTERVAL},
    shop::Shop,
    transfers::{self, Outcome},
};

/// Makes the pending refunds and payouts, oldest first. One that is held up is tried again after the others.
pub async fn make_transfers(shop: Arc<Shop>) -> Result<(), Error> {
    loop {
        let pending = shop.books.run(transfers::pending).await?;
        shop.metrics.pending_transfers.set(pending.len() as i64);
        if pending.is_empty() {
            shop.new_transfer.notified().await;
        }
        for payment in pending {
            let keyset = || shop.wallet.federation().active_keyset().id();
            let (began_in, made) = (keyset(), shop.wallet.pay_once(&shop.network, &payment).await);
            // The mint's keys or fee have changed under it, so a new try may well succeed.
            let is_outdated = |code| code == Conflict::KeysetRetired.code() || keyset() != began_in;
            let outcome = match made {
                Ok(Progress::Done(done)) => shop
                    .wallet
                    .token_of(&done)
                    .map(|token| Outcome::Done(done, token))
                    .map_err(|it| it.to_string()),
                Ok(Progress::Failed(failed, why))
                    if failed.paid_out() == Amount::ZERO && is_outdated(why.code()) =>
                {
                    Err(why.to_string())
                }
                Ok(Progress::Failed(failed, why)) => Ok(Outcome::Failed(failed, why)),
                Ok(Progress::InDoubt { why: Doubt::BegunElsewhere(paid), .. }) => {
                    Ok(Outcome::Unknown(paid))
                }
                Ok(unfinished) => Err(unfinished.to_string()),
                Err(error) if may_pass(&error) || is_outdated(error.code()) => {
                    Err(error.to_string())
                }
                Err(error) => Ok(Outcome::NotBegun(error)),
            };
            let id = payment.label.key;
            match outcome {
                Ok(outcome) => {
                    shop.with_books(move |shop, books| transfers::end(shop, books, &id, outcome))
                        .await?;
                }
                Err(why) => {
                    warn!(id, why, "a refund or payout is waiting");
                    let _ = timeout(RETRY_DELAY, shop.new_transfer.notified()).await;
                }
            }
        }
    }
}

/// Follows the mint, notices a restore elsewhere, and merges notes so that a payout finds few.
pub async fn keep_up(shop: Arc<Shop>) -> Result<(), Error> {
    let (wallet, network) = (&shop.wallet, &shop.network);
    loop {
        let round = async {
            network.follow_amendments(MINT_TIMEOUT).await;
            wallet.keep_amendments()?;
            wallet.resume_change(network).await?;
            if !wallet.read_notices(network).await?.is_empty() {
                warn!("a restore of the shop's 12 words has moved its money to another device");
            }
            wallet.resume_incoming(network).await?;
            wallet.restock(network).await
        };
        let outcome = round.await.inspect_err(|error| warn!(%error, "the wallet cannot catch up"));
        shop.metrics.mint_up.set(outcome.is_ok().into());
        sleep(UPKEEP_INTERVAL).await;
    }
}

fn may_pass(error: &wallet::Error) -> bool {
    use wallet::Error::*;
    matches!(error, NoAnswer { .. } | ChangeUnfinished { .. } | Storage(_))
}
