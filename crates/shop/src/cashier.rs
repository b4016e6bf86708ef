//! Taking payments: each is cashed by itself, and those that are ready are swept together.

use std::sync::{Arc, atomic::Ordering::Relaxed};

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
    filing,
    limits::{
        BATCH_SPACING, BATCH_TOKENS_MAX, BATCHES_AT_ONCE_MAX, MINT_TIMEOUT, REVOCATIONS_MAX,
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
    let (payee, mut needs_mark) = (delivery.request.terms().payee, delivery.tender.hides_root());
    // The shop may have stopped between a sweep and its mark.
    let mut unmarked = None;
    if needs_mark && shop.wallet.sweep_of(&payee)?.is_some() {
        unmarked = Some(shop.cashier.unmarked.read().await);
    }
    shop.wait_for(Stage::Asking).await;
    let has_root = needs_mark && unmarked.is_none() && mark_root(shop, &delivery).await?;
    needs_mark &= !has_root;
    let turn = shop.cashier.cashings.acquire().await;
    let cash = || async { shop.wallet.cash(&shop.network(), &delivery.tender).await };
    let cashed = insist(WAITING, cash).await;
    drop(turn);
    shop.vain_marks.fetch_add((has_root && cashed.is_err()).into(), Relaxed);
    let (payment, refusal) = match cashed {
        Ok(takings) => {
            if needs_mark && unmarked.is_none() {
                unmarked = Some(shop.cashier.unmarked.read().await);
            }
            let (token_id, operation) = (delivery.tender.token_id(), shop.sweep(takings).await);
            // Without that mark, a restored shop would not call the order paid.
            if let Some(unmarked) = unmarked {
                let due = shop.books.run(move |books| revocations::note_swept(books, &payee));
                let subject = due.await?;
                drop(unmarked);
                filing::file_sweep(shop, &subject).await?;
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

/// Whether the ledger now has the root that this cheque hides. Anybody can deliver cheques that the mint
/// refuses, so after a few of those no root is filed until the next sale.
async fn mark_root(shop: &Shop, delivery: &Delivery) -> Result<bool, Error> {
    if shop.holds_nothing()? {
        return Ok(false);
    }
    let _turn = shop.cashier.marking.lock().await;
    if shop.vain_marks.load(Relaxed) >= u64::from(REVOCATIONS_MAX) {
        return Ok(false);
    }
    let marked = shop.wallet.mark_root(&shop.network(), &delivery.tender).await;
    Ok(marked.inspect_err(|error| warn!(%error, "a cheque's root is not filed")).unwrap_or(false))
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
