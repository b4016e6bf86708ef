//! Taking payments: each is cashed by itself, and those that are ready are swept together.

use std::sync::Arc;

use harbormint_protocol::Payee;
use harbormint_wallet::{self as wallet, ShopRefusal};
use tokio::{
    sync::Semaphore,
    task::JoinHandle,
    time::{Instant, sleep},
};
use tracing::warn;

use crate::{
    delivery::Delivery,
    error::Error,
    limits::{
        BATCH_SPACING, BATCH_TOKENS_MAX, BATCHES_AT_ONCE_MAX, MINT_TIMEOUT, RETRY_DELAY,
        UPKEEP_INTERVAL,
    },
    orders, recall, revocations,
    shop::{Paid, Queue, Shop, Stage, insist},
};

const WAITING: &str = "payments are waiting";

impl Shop {
    /// Cashes and sweeps a payment whose order is pending, or which is in the ledger already.
    /// It goes on if the result is dropped, which is the refusal, if there is one.
    pub fn take(
        self: &Arc<Self>,
        delivery: Arc<Delivery>,
    ) -> JoinHandle<Result<Option<ShopRefusal>, Error>> {
        let (shop, since) = (self.clone(), Instant::now());
        self.metrics.pending_orders.inc();
        self.cashier.threads.spawn(async move {
            let refusal = take(&shop, delivery).await?;
            shop.metrics.pending_orders.dec();
            shop.metrics.payment_seconds.observe(since.elapsed().as_secs_f64());
            Ok(refusal)
        })
    }
}

async fn take(shop: &Arc<Shop>, delivery: Arc<Delivery>) -> Result<Option<ShopRefusal>, Error> {
    shop.wait_for(Stage::Asking).await;
    let turn = shop.cashier.cashings.acquire().await;
    let cash = || async { shop.wallet.cash(&shop.network(), &delivery.tender).await };
    let cashed = insist(WAITING, cash).await;
    drop(turn);
    let (payment, refusal) = match cashed {
        Ok(takings) => {
            let (token_id, operation) = (delivery.tender.token_id(), shop.sweep(takings).await);
            if delivery.tender.hides_root() {
                mark_swept(shop, &delivery.request.terms().payee).await?;
            }
            let amount = Some(delivery.tender.amount());
            (Some(Paid { amount, token_id: Some(token_id), operation }), None)
        }
        Err(ShopRefusal::Late) => {
            let asked = [shop.asked(delivery.request.terms())];
            (insist(WAITING, || recall::find(shop, &asked)).await[0], Some(ShopRefusal::Late))
        }
        Err(refusal) => (None, Some(refusal)),
    };
    let recorded = shop.with_books(move |shop, books| {
        orders::end_payment(shop, books, &delivery.request, delivery.tender.token_id())?;
        payment.map_or(Ok(()), |it| orders::record_payment(shop, books, &delivery.request, it))
    });
    recorded.await.map(|()| refusal)
}

/// Without that mark, a restored shop would not call the order paid. If it cannot be filed now, it stays due.
async fn mark_swept(shop: &Shop, payee: &Payee) -> Result<(), Error> {
    use wallet::Error::{ChangeUnfinished, InsufficientFunds, NoAnswer};
    let _turn = shop.cashier.marking.lock().await;
    while let Err(error) = shop.wallet.mark_swept(&shop.network(), payee).await {
        warn!(%error, "the sweep of an old wallet's cheque is not in the ledger");
        let may_pass =
            matches!(error, NoAnswer { .. } | ChangeUnfinished { .. } | InsufficientFunds(_));
        if !may_pass || shop.holds_nothing()? {
            let payee = *payee;
            return shop.books.run(move |books| revocations::note_swept(books, &payee)).await;
        }
        sleep(RETRY_DELAY).await;
    }
    Ok(())
}

/// A payment is swept at once while the shop is quiet. Once it is busy, those that wait share a request.
pub async fn sweep(shop: Arc<Shop>, Queue(mut queue): Queue) -> Result<(), Error> {
    let slots = Arc::new(Semaphore::new(BATCHES_AT_ONCE_MAX));
    shop.wait_for(Stage::Asking).await;
    loop {
        let (slot, shop, mut batch) =
            (slots.clone().acquire_owned().await, shop.clone(), Vec::new());
        if queue.recv_many(&mut batch, BATCH_TOKENS_MAX).await == 0 {
            return Err(Error::Stopping);
        }
        tokio::spawn(async move {
            let (takings, answers): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
            let sweep = || async {
                shop.keep_amendments()?;
                let takers = shop.wallet.sweep(&shop.network(), &takings).await?;
                shop.keep_amendments().map(|()| takers)
            };
            let takers = insist(WAITING, sweep).await;
            answers.into_iter().zip(takers).for_each(|(answer, taker)| _ = answer.send(taker));
            drop(slot);
            // If this fails, the first token in that page files its pointer.
            let _ = shop.wallet.point_ahead(&shop.network()).await;
        });
        sleep(BATCH_SPACING).await;
    }
}

/// Takes up the request and the token of each order that was pending at the start.
pub async fn take_up(shop: &Arc<Shop>, mut pending: Vec<(String, String)>) -> Result<(), Error> {
    for round in 0.. {
        let mut waiting = Vec::new();
        for (request, token) in pending {
            match Delivery::read(shop, &request, &token) {
                Ok(delivery) => drop(shop.take(delivery.into())),
                // The shop may have stopped between learning the token's keyset and saving that.
                Err(wallet::Error::UnknownKeyset(_)) => waiting.push((request, token)),
                Err(error) => return Err(error.into()),
            }
        }
        if waiting.is_empty() {
            break;
        } else if round > 0 {
            warn!("pending orders are waiting for the mint's new keys");
            sleep(UPKEEP_INTERVAL).await;
        }
        shop.network().follow_amendments(MINT_TIMEOUT).await;
        pending = waiting;
    }
    Ok(())
}
