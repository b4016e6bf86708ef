//! Filing the marks that the books have as due.
//!
//! A mark takes a note, and a payout may take the last. So no refund or payout begins while a mark is due.

use std::sync::Arc;

use harbormint_wallet::Error::{ChangeUnfinished, InsufficientFunds, NoAnswer};
use tokio::{
    sync::RwLockWriteGuard,
    time::{Instant, sleep, timeout, timeout_at},
};
use tracing::warn;

use crate::{
    error::Error,
    limits::{PATIENCE, RETRY_DELAY},
    revocations::{due, due_for, mark, note_filed, sharing},
    shop::{Shop, Stage},
};

/// Files the marks that are due. It also looks unasked, since another process removes keys.
pub async fn keep_filing(shop: Arc<Shop>) -> Result<(), Error> {
    shop.wait_for(Stage::Current).await;
    loop {
        match shop.books.run(due).await?.first() {
            Some((subject, _)) if !shop.holds_nothing()? => match file(&shop, subject).await {
                Err(Error::Wallet(_)) => sleep(RETRY_DELAY).await,
                filed => filed?,
            },
            _ => _ = timeout(RETRY_DELAY, shop.new_revocation.notified()).await,
        }
    }
}

/// Waits for the mark of `subject`, if one is due and can be filed. The books have it in any case.
pub async fn until_filed(shop: &Arc<Shop>, subject: String) -> Result<(), Error> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let (change, own) = (shop.changes.next(&subject), subject.clone());
        let is_due = shop.with_books(move |shop, books| {
            Ok(due_for(books, &own)?.is_some() && !shop.holds_nothing()?)
        });
        if !is_due.await? {
            return Ok(());
        }
        shop.new_revocation.notify_one();
        if timeout_at(deadline, change).await.is_err() {
            return Ok(());
        }
    }
}

/// Files the mark of a sweep, however long the mint takes. If the wallet cannot, it stays due.
pub async fn file_sweep(shop: &Arc<Shop>, subject: &str) -> Result<(), Error> {
    let _turn = shop.cashier.marking.lock().await;
    loop {
        match file(shop, subject).await {
            Err(why) if may_pass(&why) && !shop.holds_nothing()? => sleep(RETRY_DELAY).await,
            Err(Error::Wallet(_)) => return Ok(()),
            filed => return filed,
        }
    }
}

/// Files all that is due, and keeps new sweeps that need a mark waiting until the result is dropped.
///
/// A mark that the wallet refuses for good is passed over, or it would lock the shop's money in.
pub async fn clear_the_way(shop: &Arc<Shop>) -> Result<RwLockWriteGuard<'_, ()>, Error> {
    let way = shop.cashier.unmarked.write().await;
    for (subject, _) in shop.books.run(due).await? {
        match file(shop, &subject).await {
            Err(why @ Error::Wallet(_)) if !may_pass(&why) => {}
            filed => filed?,
        }
    }
    Ok(way)
}

async fn file(shop: &Arc<Shop>, subject: &str) -> Result<(), Error> {
    let (_turn, own) = (shop.cashier.filing.lock().await, subject.to_owned());
    let due = shop.books.run(move |books| Ok((due_for(books, &own)?, sharing(books, &own)?)));
    let (Some(text), subjects) = due.await? else { return Ok(()) };
    let marked = mark(&shop.wallet, &shop.network(), subject, &text).await;
    marked
        .and_then(|()| shop.keep_amendments())
        .inspect_err(|error| warn!(%error, subject, "a mark is not in the ledger yet"))?;
    let filed = shop.with_books(move |shop, books| {
        subjects.iter().try_for_each(|subject| {
            shop.changes.announce(subject);
            note_filed(books, subject, &text)
        })
    });
    filed.await
}

fn may_pass(why: &Error) -> bool {
    matches!(why, Error::Wallet(NoAnswer { .. } | ChangeUnfinished { .. } | InsufficientFunds(_)))
}
