//! All that the wallet does for the shop: taking tokens, making transfers, and keeping itself in order.

use std::sync::Arc;

use harbormint_protocol::{Amount, Conflict, hash};
use harbormint_wallet::{self as wallet, Offer, Progress};
use tokio::{
    sync::{Semaphore, mpsc, oneshot},
    time::{Instant, sleep, timeout},
};
use tracing::warn;

use crate::{
    delivery::Delivery,
    error::Error,
    limits::{BATCH_TOKENS_MAX, BATCHES_AT_ONCE_MAX, MINT_TIMEOUT, RETRY_DELAY, UPKEEP_INTERVAL},
    orders,
    shop::Shop,
    transfers::{self, Outcome},
};

/// The queue of tokens that wait to be reissued. Each has a pending order, which bounds it.
pub struct Cashier(mpsc::UnboundedSender<Waiting>);

pub struct Queue(mpsc::UnboundedReceiver<Waiting>);

struct Waiting {
    delivery: Arc<Delivery>,
    since: Instant,
    answer: oneshot::Sender<bool>,
}

impl Cashier {
    pub fn new() -> (Self, Queue) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), Queue(receiver))
    }
}

impl Shop {
    /// Has the token of a pending order reissued. The answer, which may be dropped, is whether it has paid.
    pub fn take(&self, delivery: Arc<Delivery>) -> oneshot::Receiver<bool> {
        let (answer, answered) = oneshot::channel();
        self.metrics.pending_orders.inc();
        // If the shop is stopping, its next start finds the order.
        let _ = self.cashier.0.send(Waiting { delivery, since: Instant::now(), answer });
        answered
    }
}

/// A token goes at once while the shop is quiet. Once it is busy, those that wait share a request.
pub async fn take_tokens(shop: Arc<Shop>, Queue(mut queue): Queue) -> Result<(), Error> {
    let slots = Arc::new(Semaphore::new(BATCHES_AT_ONCE_MAX));
    loop {
        let (slot, shop, mut batch) =
            (slots.clone().acquire_owned().await, shop.clone(), Vec::new());
        if queue.recv_many(&mut batch, BATCH_TOKENS_MAX).await == 0 {
            return Err(Error::Stopping);
        }
        tokio::spawn(async move { (take_batch(shop, batch).await, slot).0 });
    }
}

async fn take_batch(shop: Arc<Shop>, batch: Vec<Waiting>) -> Result<(), Error> {
    let deliveries = Vec::from_iter(batch.iter().map(|it| it.delivery.clone()));
    let offer = |it: &Arc<Delivery>| Offer {
        key: hash("harbormint/1/shop/offer", &(it.request.digest(), it.token_id)),
        token: it.token.clone(),
    };
    let offers: Vec<_> = deliveries.iter().map(offer).collect();
    let takers = loop {
        match shop.wallet.receive_many(&shop.network, &offers).await {
            Ok(takers) => break takers,
            Err(error) => warn!(%error, "payments are waiting"),
        }
        sleep(RETRY_DELAY).await;
    };
    let recorded = shop.with_books(move |shop, books| {
        for (delivery, taker) in deliveries.iter().zip(&takers) {
            orders::end_payment(shop, books, &delivery.request.terms().id, *taker)?;
        }
        Ok(takers)
    });
    for (Waiting { since, answer, .. }, taker) in batch.into_iter().zip(recorded.await?) {
        shop.metrics.pending_orders.dec();
        shop.metrics.payment_seconds.observe(since.elapsed().as_secs_f64());
        let _ = answer.send(taker.is_some());
    }
    Ok(())
}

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
