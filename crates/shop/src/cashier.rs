//! Taking payments: each is cashed by itself, and those that are ready are swept together.

use std::sync::Arc;

use harbormint_protocol::PaymentRequest;
use harbormint_wallet::{self as wallet, ShopRefusal};
use tokio::{
    sync::{Semaphore, oneshot},
    task::JoinHandle,
    time::{Instant, sleep},
};
use tracing::warn;

use crate::{
    delivery::Delivery,
    error::Error,
    limits::{BATCH_SPACING, BATCH_TOKENS_MAX, BATCHES_AT_ONCE_MAX, RETRY_DELAY},
    orders::{self, Payment},
    shop::{Queue, Shop},
};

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
    let turn = shop.cashier.cashings.acquire().await;
    let cashed = insist(|| shop.wallet.cash(&shop.network, &delivery.tender)).await;
    drop(turn);
    let (payment, refusal) = match cashed {
        Ok(takings) => {
            let (answer, answered) = oneshot::channel();
            shop.cashier.sweeps.send((takings, answer)).or(Err(Error::Stopping))?;
            let operation = answered.await.or(Err(Error::Stopping))?;
            (Some(Payment { token_id: Some(delivery.tender.token_id()), operation }), None)
        }
        Err(ShopRefusal::Late) => (Some(Payment::BY_A_COPY), Some(ShopRefusal::Late)),
        Err(refusal) => (None, Some(refusal)),
    };
    let recorded = shop.with_books(move |shop, books| {
        orders::end_payment(shop, books, &delivery.request, delivery.tender.token_id())?;
        payment.map_or(Ok(()), |it| orders::record_payment(shop, books, &delivery.request, it))
    });
    recorded.await.map(|()| refusal)
}

/// A payment is swept at once while the shop is quiet. Once it is busy, those that wait share a request.
pub async fn sweep(shop: Arc<Shop>, Queue(mut queue): Queue) -> Result<(), Error> {
    let slots = Arc::new(Semaphore::new(BATCHES_AT_ONCE_MAX));
    loop {
        let (slot, shop, mut batch) =
            (slots.clone().acquire_owned().await, shop.clone(), Vec::new());
        if queue.recv_many(&mut batch, BATCH_TOKENS_MAX).await == 0 {
            return Err(Error::Stopping);
        }
        tokio::spawn(async move {
            let (takings, answers): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
            let takers = insist(|| shop.wallet.sweep(&shop.network, &takings)).await;
            answers.into_iter().zip(takers).for_each(|(answer, taker)| _ = answer.send(taker));
            drop(slot);
            // If this fails, the first token in that page files its pointer.
            let _ = shop.wallet.point_ahead(&shop.network).await;
        });
        sleep(BATCH_SPACING).await;
    }
}

/// Records which of the orders that were `open` at the start are paid. The books may be a copy
/// without knowing it, and a payer who has had its answer does not come back.
pub async fn find_payments(shop: Arc<Shop>, open: Vec<String>) -> Result<(), Error> {
    for texts in open.chunks(BATCH_TOKENS_MAX) {
        let requests: Vec<PaymentRequest> = texts.iter().flat_map(|it| it.parse()).collect();
        let are_paid = insist(|| shop.wallet.are_paid(&shop.network, &requests)).await;
        let recorded = shop.with_books(move |shop, books| {
            let mut paid = requests.iter().zip(are_paid).filter(|(_, is_paid)| *is_paid);
            paid.try_for_each(|(it, _)| orders::record_payment(shop, books, it, Payment::BY_A_COPY))
        });
        recorded.await?;
    }
    Ok(())
}

/// Repeats a call of the wallet until it succeeds.
async fn insist<T, F: Future<Output = Result<T, wallet::Error>>>(call: impl Fn() -> F) -> T {
    loop {
        match call().await {
            Ok(done) => return done,
            Err(error) => warn!(%error, "payments are waiting"),
        }
        sleep(RETRY_DELAY).await;
    }
}
