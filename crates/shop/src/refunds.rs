//! How much of an order is left to refund, whatever the books have forgotten.
//!
//! Before a refund is paid, it is *listed* in the ledger: a mark with its id and its amount, under a key
//! that follows from its order. The ledger puts those marks in one order for all copies of the shop, and a
//! refund is listed only if it fits beside those before it. One whose key is closed no longer counts.

use std::{collections::BTreeMap, sync::Arc};

use harbormint_protocol::Amount;
use harbormint_wallet::{self as wallet, KeyUse, Mark, Payment};
use rusqlite::Connection;

use crate::{
    books::{id_from, read},
    error::Error,
    orders::{self, Status},
    shop::Shop,
};

/// Release 0.5 listed no refunds. A shop with its orders marks this key before it lists its first.
const FIRST_LISTING: &str = "refunds are listed";

/// What the ledger has of one order's refunds.
#[derive(Default)]
pub struct Listed {
    /// By their ids, with 0 for one that has failed.
    amounts: BTreeMap<String, Amount>,
    marks: u32,
}

impl Listed {
    pub async fn read(shop: &Shop, order: &str) -> Result<Self, wallet::Error> {
        let network = shop.network();
        let marks = shop.wallet.marks(&network, &key_of(order)).await?;
        let ids = Vec::from_iter(marks.iter().map(|it| it.text.clone()));
        let uses = shop.wallet.uses_of(&network, &ids).await?;
        let amounts = marks.into_iter().zip(uses).map(|(Mark { amount, text }, used)| match used {
            KeyUse::Closed(_) => (text, Amount::ZERO),
            KeyUse::Free | KeyUse::Paid(_) => (text, amount),
        });
        Ok(Self { amounts: amounts.collect(), marks: ids.len() as u32 })
    }

    /// The amount of the refund with this id, unless it is not listed or has failed.
    pub fn amount_of(&self, id: &str) -> Option<Amount> {
        self.amounts.get(id).copied().filter(|it| *it > Amount::ZERO)
    }

    /// What the other refunds leave of `order` for the one with this id.
    ///
    /// The books may have some that are not listed: those of release 0.5, and those that wait before this one.
    pub fn left(
        &self,
        shop: &Shop,
        books: &Connection,
        order: &str,
        id: &str,
    ) -> Result<Amount, Error> {
        let sale = orders::get(shop, books, order)?;
        if sale.status != Status::Paid {
            return Err(Error::OrderIs(sale.status.name()));
        }
        let query = "SELECT id, status = 'failed' OR status = 'done' AND paid < amount,
                iif(status IN ('failed', 'done'), paid, amount) FROM transfers
            WHERE order_id = ?1 AND (status != 'pending'
                OR number < coalesce((SELECT number FROM transfers WHERE id = ?2), 1 << 62))";
        let mut amounts = self.amounts.clone();
        for row in read(books, query, (order, id), |row| row.try_into())? {
            let (other, is_cut_short, amount): (String, bool, u64) = row;
            if is_cut_short || !amounts.contains_key(&other) {
                amounts.insert(other, Amount(amount));
            }
        }
        amounts.remove(id);
        Ok(Amount(amounts.values().fold(sale.amount.0, |left, it| left.saturating_sub(it.0))))
    }
}

/// Sees to it that `refund` is listed, unless it does not fit.
pub async fn list(shop: &Arc<Shop>, order: &str, refund: &Payment) -> Result<(), Error> {
    let mark = Mark { amount: refund.amount, text: refund.label.key.clone() };
    loop {
        let listed = Listed::read(shop, order).await?;
        match listed.amount_of(&mark.text) {
            Some(amount) if amount == mark.amount => return Ok(()),
            Some(_) => return Err(wallet::Error::KeyReused(mark.text).into()),
            None => {}
        }
        let (count, of, id) = (listed.marks, order.to_owned(), mark.text.clone());
        let left = shop.with_books(move |shop, books| listed.left(shop, books, &of, &id)).await?;
        if mark.amount > left {
            return Err(Error::RefundTooLarge(left));
        }
        if shop.with_books(is_from_0_5).await? {
            shop.wallet.mark_once(&shop.network(), FIRST_LISTING, "from now on").await?;
        }
        if shop.wallet.add_mark(&shop.network(), (&key_of(order), count), &mark).await? {
            return Ok(());
        }
    }
}

/// Fails if the operation with this `number`, which has the key of `refund`, has refunded another order.
pub async fn check_order(
    shop: &Arc<Shop>,
    order: &str,
    refund: &Payment,
    number: u64,
) -> Result<(), Error> {
    let wallet = &shop.wallet;
    let is_own =
        !wallet.is_recalled(number)? && wallet.label(number)?.is_some_and(|it| it == refund.label);
    if !is_own
        && must_be_listed(shop, order, &refund.label.key).await?
        && Listed::read(shop, order).await?.amount_of(&refund.label.key).is_none()
    {
        return Err(wallet::Error::KeyReused(refund.label.key.clone()).into());
    }
    Ok(())
}

/// Whether the payment with this id, if it has refunded `order`, is sure to be listed there.
pub async fn must_be_listed(shop: &Arc<Shop>, order: &str, id: &str) -> Result<bool, Error> {
    let of = order.to_owned();
    let request = shop.with_books(move |shop, books| orders::get(shop, books, &of)).await?.request;
    Ok(is_fixed(shop, order, &request)
        || shop.wallet.is_used_before(&shop.network(), FIRST_LISTING, id).await?)
}

fn is_from_0_5(shop: &Shop, books: &Connection) -> Result<bool, Error> {
    let query = "SELECT id, request FROM orders ORDER BY number LIMIT 1";
    let first: Vec<(String, String)> = read(books, query, (), |row| row.try_into())?;
    Ok(first.iter().any(|(id, request)| !is_fixed(shop, id, request)))
}

/// No id fixed the tag of an order of release 0.5.
fn is_fixed(shop: &Shop, order: &str, request: &str) -> bool {
    orders::payee_of(request) == Some(shop.wallet.order_payee(order))
}

fn key_of(order: &str) -> String {
    id_from("refunds", &order)
}
