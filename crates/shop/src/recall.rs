//! Asking the ledger about payments that the books may lack.
//!
//! Books may be a backup or a disk's image without knowing it, and a payer who has had its answer does not
//! come back. So the shop asks about its wallet and each open order when it starts, and about each id that is new to it.

use std::sync::Arc;

use harbormint_protocol::PaymentRequest;
use harbormint_reserve::HttpReserve;
use harbormint_wallet::{self as wallet, Kind, Network, Progress, Route, Sale, Wallet};
use rusqlite::Connection;
use tokio::{
    sync::{Semaphore, oneshot},
    time::timeout,
};
use tracing::warn;

use crate::{
    books::{read, write},
    database::distrust,
    error::Error,
    limits::{BATCH_TOKENS_MAX, PATIENCE, RECALLS_AT_ONCE_MAX},
    orders::{self, Order, Status},
    revocations, secrets,
    shop::{Asked, Paid, Questions, Shop, Stage, insist},
};

/// Finishes a restore of the wallet, which it begins if the folder is an old image. Returns whether it is.
pub async fn restore(shop: &Arc<Shop>) -> Result<bool, Error> {
    let has_missed_restore =
        shop.with_books(|shop, books| has_missed_restore(&shop.wallet, books)).await?;
    let ask = || async { is_image(&shop.wallet, &shop.network(), has_missed_restore).await };
    let is_image = insist("the shop is waiting for the mint", ask).await;
    if is_image {
        warn!(
            "this folder is an old image of a shop that has gone on. Its API keys are void, and its \
             wallet is now restored. See \"Backups\" in docs/shop.md"
        );
        // The books come first, since the restore ends the sign.
        shop.books.run(|books| Ok(distrust(books)?)).await?;
        shop.wallet.begin_restore()?;
    }
    insist("the wallet's restore is waiting", || finish_restore(shop)).await;
    Ok(is_image)
}

/// Reads the revocations of later books, and then records which of the `open` orders are paid.
pub async fn catch_up(shop: &Arc<Shop>, open: Vec<PaymentRequest>) -> Result<(), Error> {
    tokio::try_join!(revocations::recall(shop), secrets::recall(shop))?;
    shop.stage.send_replace(Stage::Asking);
    for requests in open.chunks(BATCH_TOKENS_MAX) {
        let asked = Vec::from_iter(requests.iter().map(|it| shop.asked(it.terms())));
        let found = insist("open orders are waiting", || find(shop, &asked)).await;
        let found = Vec::from_iter(requests.iter().cloned().zip(found));
        let recorded = shop.with_books(move |shop, books| {
            let mut paid = found.into_iter().filter_map(|(it, paid)| Some((it, paid?)));
            paid.try_for_each(|(it, paid)| orders::record_payment(shop, books, &it, paid))
        });
        recorded.await?;
    }
    shop.stage.send_replace(Stage::Current);
    Ok(())
}

/// Records the open orders that the wallet has swept, which takes no network. Returns the others.
pub fn open_orders(shop: &Shop, books: &Connection) -> Result<Vec<PaymentRequest>, Error> {
    let mut open = Vec::new();
    for request in orders::open(books)? {
        match shop.wallet.sweep_of(&request.terms().payee)? {
            None => open.push(request),
            operation => {
                orders::record_payment(
                    shop,
                    books,
                    &request,
                    Paid { operation, ..Paid::default() },
                )?;
            }
        }
    }
    Ok(open)
}

/// The order with this id. If the books lack it and the ledger has its payment, they get it.
pub async fn order(shop: &Arc<Shop>, id: &str) -> Result<Order, Error> {
    let read = || {
        let id = id.to_owned();
        shop.with_books(move |shop, books| orders::get(shop, books, &id))
    };
    match read().await {
        Ok(order) if order.status == Status::Open && !shop.has_reached(Stage::Current) => {
            shop.reach(Stage::Current).await?;
            read().await
        }
        Err(Error::NotFound(_)) => {
            let paid =
                payment(shop, Asked { payee: shop.wallet.order_payee(id), is_old: false }).await?;
            let Some(paid @ Paid { amount: Some(amount), .. }) = paid else { return read().await };
            let id = id.to_owned();
            shop.with_books(move |shop, books| orders::recover(shop, books, &id, amount, paid))
                .await
        }
        read => read,
    }
}

/// [`order`], which must be paid. Release 0.5 may have called one expired or cancelled whose money it had.
pub async fn order_to_refund(shop: &Arc<Shop>, id: &str) -> Result<(), Error> {
    let Order { status, request, .. } = order(shop, id).await?;
    if let (Status::Expired | Status::Cancelled, Ok(request)) =
        (status, request.parse::<PaymentRequest>())
        && let Some(paid) = payment(shop, shop.asked(request.terms())).await?
    {
        return shop
            .with_books(move |shop, books| orders::record_payment(shop, books, &request, paid))
            .await;
    }
    (status == Status::Paid).then_some(()).ok_or(Error::OrderIs(status.name()))
}

/// What has paid an order. Its money is swept when this returns.
pub async fn payment(shop: &Shop, asked: Asked) -> Result<Option<Paid>, Error> {
    let (answer, answered) = oneshot::channel();
    shop.cashier.questions.send((asked, answer)).or(Err(Error::Stopping))?;
    timeout(PATIENCE, answered).await.ok().and_then(Result::ok).ok_or(Error::NotYetKnown)
}

/// Answers [`payment`]. A question is asked at once while the shop is quiet, and those that wait share a call.
pub async fn answer(shop: Arc<Shop>, Questions(mut queue): Questions) -> Result<(), Error> {
    let slots = Arc::new(Semaphore::new(RECALLS_AT_ONCE_MAX));
    loop {
        let (slot, shop, mut batch) =
            (slots.clone().acquire_owned().await, shop.clone(), Vec::new());
        if queue.recv_many(&mut batch, BATCH_TOKENS_MAX).await == 0 {
            return Err(Error::Stopping);
        }
        batch.retain(|(_, answer)| !answer.is_closed());
        tokio::spawn(async move {
            let (asked, answers): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
            let found = find(&shop, &asked).await.unwrap_or_default();
            answers.into_iter().zip(found).for_each(|(answer, paid)| _ = answer.send(paid));
            drop(slot);
        });
    }
}

/// An order is paid only once the shop has the money, so this sweeps what a lost copy has only cashed.
pub async fn find(shop: &Shop, asked: &[Asked]) -> Result<Vec<Option<Paid>>, wallet::Error> {
    let payees = Vec::from_iter(asked.iter().map(|it| it.payee));
    let mut sales = shop.wallet.find_sales(&shop.network(), &payees).await?;
    let takings = Vec::from_iter(sales.iter_mut().flatten().filter_map(|it| it.takings.take()));
    futures::future::join_all(takings.into_iter().map(|it| shop.sweep(it))).await;
    let paid = |(asked, sale): (&Asked, Option<Sale>)| {
        let Some(Sale { amount, may_be_unswept, .. }) = sale else { return Ok(None) };
        let operation = shop.wallet.sweep_of(&asked.payee)?;
        // Only its payer's next delivery can bring that money, and the order is paid then.
        let may_lack = may_be_unswept && operation.is_none() && !asked.is_old;
        Ok((!may_lack).then_some(Paid { amount, token_id: None, operation }))
    };
    asked.iter().zip(sales).map(paid).collect()
}

/// An image has the anchors too, so only the ledger can tell. A wallet that is yet to search has no next tags.
pub async fn is_image(
    wallet: &Wallet,
    network: &Network<Route, HttpReserve>,
    has_missed_restore: bool,
) -> Result<bool, wallet::Error> {
    let is_searching = wallet.pending()?.iter().any(|it| it.kind == Kind::SEARCHING);
    Ok(!is_searching
        && (has_missed_restore
            || wallet.is_behind(network).await?
            || wallet.is_emptied_elsewhere(network).await?))
}

/// Whether a wallet command has read of a restore elsewhere while the shop was stopped.
pub fn has_missed_restore(wallet: &Wallet, books: &Connection) -> Result<bool, Error> {
    let heard = read(books, "SELECT notice FROM restore_elsewhere", (), |row| row.get(0))?.pop();
    Ok(wallet.restore_elsewhere()?.is_some_and(|it| Some(Some(it.0)) != heard))
}

/// A shop that has heard of a restore and sold on is no image.
pub fn note_restore_elsewhere(shop: &Shop, books: &Connection) -> Result<(), Error> {
    let query = "INSERT INTO restore_elsewhere VALUES (1, ?1)
        ON CONFLICT DO UPDATE SET notice = ?1 WHERE notice IS NOT ?1";
    write(books, query, [shop.wallet.restore_elsewhere()?.map(|it| it.0)]).map(drop)
}

/// Until its search has ended, the wallet knows neither its money nor its counters.
async fn finish_restore(shop: &Shop) -> Result<(), wallet::Error> {
    let is_restore = |it: &wallet::Operation| matches!(it.kind, Kind::Restore(_));
    if shop.wallet.pending()?.iter().any(is_restore) {
        // The operations that it has met unfinished hold a part of the balance.
        shop.wallet.resume(&shop.network()).await?;
    }
    while let Some(restore) = shop.wallet.pending()?.into_iter().find(is_restore) {
        let network = shop.network();
        if let Progress::Pending { why, .. } =
            shop.wallet.carry_through(&network, restore.number).await?
        {
            return Err(why);
        }
    }
    shop.keep_amendments()
}
