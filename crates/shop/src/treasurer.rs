//! The wallet's work that spends the shop's own notes: making transfers, and keeping itself in order.
//!
//! A program makes a transfer that has failed anew, under another key. Books from a backup may not know that
//! it has failed, so the shop says `failed` only once the ledger will take no payment under its key.

use std::{collections::BTreeMap, sync::Arc};

use harbormint_protocol::{Amount, TrySum};
use harbormint_wallet::{
    self as wallet, Doubt, Failure, KeyUse, Kind, Mark, Operation, Payment, Progress, Recipient,
    RedeemStep, Status, Wallet,
};
use tokio::time::{sleep, timeout};
use tracing::warn;

use crate::{
    error::Error,
    filing,
    limits::{BUSY_PAUSE, MINT_TIMEOUT, RETRY_DELAY, UPKEEP_INTERVAL},
    recall, refunds,
    shop::{Shop, Stage},
    transfers::{self, Outcome, Pending},
};

const NO_NOTE: &str = "the shop holds nothing. It will fail as soon as a note can record that";

/// Makes the pending refunds and payouts, oldest first. One that is held up is tried again after the others.
pub async fn make_transfers(shop: Arc<Shop>) -> Result<(), Error> {
    let mut held_up = BTreeMap::new();
    loop {
        let pending = shop.books.run(transfers::pending).await?;
        shop.metrics.pending_transfers.set(pending.len() as i64);
        shop.wait_for(Stage::Current).await;
        if pending.is_empty() {
            shop.new_transfer.notified().await;
        }
        let (mut is_reserve_silent, mut is_any_waiting) = (false, false);
        for transfer in pending {
            let id = transfer.payment.label.key.clone();
            if held_up.get(&id).is_some_and(|why| why == NO_NOTE) && shop.holds_nothing()? {
                is_any_waiting = true;
                continue;
            }
            let outcome = tokio::select! {
                biased;
                // A round waits the reserve out only once. The mint's part of the others is still made.
                () = until_at_reserve(&shop.wallet, &transfer.payment), if is_reserve_silent => continue,
                ended = until_in_the_way(&shop, &transfer.payment, &held_up) => {
                    ended?;
                    is_reserve_silent = true;
                    continue;
                }
                outcome = make(&shop, &transfer) => outcome,
            };
            match outcome.and_then(|it| shop.keep_amendments().map(|()| it).map_err(text)) {
                Ok(outcome) => {
                    held_up.remove(&id);
                    shop.with_books(move |shop, books| transfers::end(shop, books, &id, outcome))
                        .await?;
                }
                Err(why) => {
                    warn!(id, why, "a refund or payout is waiting");
                    is_reserve_silent |= is_at_reserve(&shop.wallet, &transfer.payment);
                    is_any_waiting = true;
                    held_up.insert(id, why);
                }
            }
        }
        if is_any_waiting {
            let _ = timeout(RETRY_DELAY, shop.new_transfer.notified()).await;
        }
    }
}

/// Whether the mint has taken `payment`, and only the reserve is left to pay it.
fn is_at_reserve(wallet: &Wallet, payment: &Payment) -> bool {
    wallet.paid_before(payment).ok().flatten().is_some_and(|it| {
        it.status == Status::Pending && matches!(it.kind, Kind::Redeem(_, RedeemStep::Delivering))
    })
}

/// Ends a moment after that, in which a reserve that works would have paid it.
async fn until_at_reserve(wallet: &Wallet, payment: &Payment) {
    while !is_at_reserve(wallet, payment) {
        sleep(BUSY_PAUSE).await;
    }
    sleep(RETRY_DELAY).await;
}

/// Ends once `payment` waits for the reserve, and a refund that needs none waits for its first try.
async fn until_in_the_way(
    shop: &Shop,
    payment: &Payment,
    held_up: &BTreeMap<String, String>,
) -> Result<(), Error> {
    let may_pass = |Pending { payment, .. }: &Pending| {
        !matches!(payment.to, Recipient::Reserve(_)) && !held_up.contains_key(&payment.label.key)
    };
    loop {
        sleep(RETRY_DELAY).await;
        if is_at_reserve(&shop.wallet, payment)
            && shop.books.run(transfers::pending).await?.iter().any(may_pass)
        {
            return Ok(());
        }
    }
}

/// Follows the mint, notices a restore elsewhere, finishes what is pending, and merges notes so that a
/// payout finds few.
pub async fn keep_up(shop: Arc<Shop>) -> Result<(), Error> {
    let (wallet, mut has_noted_returns) = (&shop.wallet, false);
    loop {
        let round = async {
            shop.network().follow_amendments(MINT_TIMEOUT).await;
            shop.keep_amendments()?;
            if shop.reach(Stage::Asking).await.is_err() {
                return Ok(false);
            }
            let network = &shop.network();
            wallet.resume_change(network).await?;
            if !wallet.read_notices(network).await?.is_empty() {
                warn!("a restore of the shop's 12 words has moved its money to another device");
            }
            let _ = shop.with_books(recall::note_restore_elsewhere).await;
            wallet.resume_incoming(network).await?;
            if !has_noted_returns {
                // That may have finished a take-back which a command has left.
                let noted =
                    shop.with_books(|shop, books| transfers::note_returns(shop, books, None));
                has_noted_returns = noted.await.is_ok();
            }
            // These may wait for the reserve, which says nothing about the mint. No refund is paid
            // meanwhile, so they are left for later while a transfer is waiting for it.
            let pending = shop.books.run(transfers::pending).await.unwrap_or_default();
            if !pending.iter().any(|it| is_at_reserve(wallet, &it.payment))
                && let Err(error) = wallet.resume_others(network).await
            {
                warn!(%error, "an operation of the wallet is waiting");
            }
            wallet.restock(network).await.map(|_| true)
        };
        let outcome = round.await.inspect_err(|error| warn!(%error, "the wallet cannot catch up"));
        shop.metrics.mint_up.set(matches!(outcome, Ok(true)).into());
        if !matches!(outcome, Ok(false)) {
            sleep(UPKEEP_INTERVAL).await;
        }
    }
}

/// How a transfer has ended, or else why it waits.
async fn make(shop: &Arc<Shop>, transfer: &Pending) -> Result<Outcome, String> {
    let (wallet, payment) = (&shop.wallet, &transfer.payment);
    let keyset = || wallet.federation().active_keyset().id();
    let began_in = keyset();
    if transfer.is_unfunded && is_unused(shop, payment).await.map_err(text)? {
        if shop.holds_nothing().map_err(text)? {
            return Err(NO_NOTE.into());
        }
        let why = wallet::Error::InsufficientFunds(Amount::ZERO);
        let message = "the shop held nothing when it was asked".into();
        return fail(shop, payment, (why.code(), message, None)).await;
    }
    let failure = match pay(shop, transfer).await {
        Ok(Progress::Done(done)) => {
            return wallet.token_of(&done).map(|token| Outcome::Done(done, token)).map_err(text);
        }
        Ok(Progress::InDoubt { why: Doubt::BegunElsewhere(paid), .. }) => {
            return Ok(Outcome::Unknown(paid));
        }
        Ok(Progress::InDoubt { number, why: Doubt::PartlyTakenBack(_) }) => {
            let back = wallet.operation(number).map_err(text)?;
            return back.map(|it| Outcome::Done(it, None)).ok_or("it is not in the history".into());
        }
        // A part is in the ledger, and has used the key.
        Ok(Progress::Failed(failed, why)) if failed.paid_out() > Amount::ZERO => {
            return Ok(Outcome::Failed(why.code(), why.to_string(), Some(failed)));
        }
        Ok(Progress::Failed(failed, why)) if is_lasting(&why) => {
            (why.code(), why.to_string(), Some(failed))
        }
        Ok(unfinished) => return Err(text(unfinished)),
        Err(Error::Wallet(wallet::Error::KeyReused(_))) => return Ok(Outcome::KeyReused),
        Err(Error::Wallet(wallet::Error::KeyClosed(mark))) => {
            let message = "it has failed before, as the mint's ledger shows".into();
            return Ok(Outcome::Failed(mark.text.parse().unwrap_or(738), message, None));
        }
        Err(why) if is_final(wallet, payment, &why).map_err(text)? => (why.code(), text(why), None),
        Err(why) => {
            // The money may be in a reissue that would wait for the upkeep, as after an accepted loss.
            if matches!(why, Error::Wallet(wallet::Error::InsufficientFunds(_))) {
                wallet.resume_incoming(&shop.network()).await.map_err(text)?;
            }
            return Err(text(why));
        }
    };
    // If the mint's keys or fee have changed under it, a new try may well succeed.
    if keyset() == began_in { fail(shop, payment, failure).await } else { Err(failure.1) }
}

/// Closes the key of `payment`, unless something else takes that first.
async fn fail(
    shop: &Shop,
    payment: &Payment,
    (code, message, operation): (u16, String, Option<Operation>),
) -> Result<Outcome, String> {
    let mark = Mark { amount: payment.amount, text: code.to_string() };
    let is_closed = (shop.wallet.close_key(&shop.network(), &payment.label.key, &mark).await)
        .map_err(|why| format!("{message}, and its key cannot be closed yet: {why}"))?;
    if is_closed { Ok(Outcome::Failed(code, message, operation)) } else { Err(message) }
}

/// Whether no copy of the shop has paid `payment`, or closed its key.
async fn is_unused(shop: &Shop, payment: &Payment) -> Result<bool, wallet::Error> {
    let keys = std::slice::from_ref(&payment.label.key);
    Ok(shop.wallet.uses_of(&shop.network(), keys).await? == [KeyUse::Free])
}

async fn pay(
    shop: &Arc<Shop>,
    Pending { order, payment, .. }: &Pending,
) -> Result<Progress, Error> {
    let (wallet, network) = (&shop.wallet, shop.network());
    if let Some(order) = order {
        if wallet.paid_before(payment)?.is_none() {
            wallet.recall_payments(&network, &[&payment.label]).await?;
        }
        match wallet.paid_before(payment)? {
            None => refunds::list(shop, order, payment).await?,
            Some(first) => refunds::check_order(shop, order, payment, first.number).await?,
        }
    }
    let mut way = None;
    if wallet.paid_before(payment)?.is_none() {
        // A key that is used takes no note, and an empty shop must still find how it has ended.
        match filing::clear_the_way(shop).await {
            Err(why) if is_unused(shop, payment).await? => return Err(why),
            cleared => way = cleared.ok(),
        }
    }
    // That call has the wallet's turn to spend, which customers' tokens need too. The reserve's part needs none.
    tokio::select! {
        biased;
        () = until_at_reserve(wallet, payment) => {}
        progress = wallet.pay_at_most_once(&network, payment) => return Ok(progress?),
    }
    drop(way);
    let begun = wallet.paid_before(payment)?.ok_or(Error::NotFound("payment"))?;
    Ok(wallet.carry_through(&network, begun.number).await?)
}

/// Whether another try would end the same way. Any trouble that is not named here is taken to pass.
fn is_final(wallet: &Wallet, payment: &Payment, why: &Error) -> Result<bool, wallet::Error> {
    use wallet::Error::*;
    let Error::Wallet(why) = why else { return Ok(matches!(why, Error::RefundTooLarge(_))) };
    Ok(match why {
        InsufficientFunds(_) | NoneLeftForFee(_) | NoneLeftForMerging(_) => {
            let held = wallet.balance()?;
            let coming = [held.pending, held.unconfirmed, held.locked].into_iter().try_sum()?;
            let may_come =
                coming > Amount::ZERO && coming.try_add(held.spendable)? >= payment.amount;
            match wallet.quote_once(payment.to, payment.amount) {
                // It counts only the notes whose keysets it has heard of.
                Err(InsufficientFunds(counted)) if counted < held.spendable => false,
                quoted => quoted.is_err() && !may_come,
            }
        }
        Preparing(failure) => is_lasting(failure),
        Rejected(_) | BadAmount | BelowFee(_) | NoChange { .. } | OtherMint | WindingDown => true,
        _ => false,
    })
}

/// After any other, the wallet has dropped the notes or the keys that were at fault.
fn is_lasting(failure: &Failure) -> bool {
    matches!(failure, Failure::Closed(_) | Failure::Reserve(_) | Failure::GivenUp)
}

fn text(why: impl ToString) -> String {
    why.to_string()
}
