//! Attests the deposits that a session asks about, each only once the ledger's reserve cursor covers it.
//!
//! All that have gathered go to the reserve in one call. So the further or busier it is, the more share a call.

use futures::future::join;
use harbormint_protocol::{
    Excerpt, Finding, Notice, ReserveCursor, Statement, Topic, TransferId, price,
};
use harbormint_reserve::{Reserve, Subject, limits::INQUIRY_TRANSFERS_MAX};

use super::background::{Asked, Queue, Queued};
use crate::{
    Runtime,
    clients::reply::Outbox,
    limits::{DEPOSIT_CALLS_MAX, DEPOSIT_WAIT_MAX, RESERVE_CALL_PRICE},
    recovery_io::reserve_cursor::CursorWatch,
};

/// Deposits that wait for the reserve cursor to go on from `pin` to `length`.
pub(crate) struct Unpinned {
    transfers: Vec<TransferId>,
    pin: ReserveCursor,
    length: u64,
}

/// Deposits wait for the reserve cursor in a queue of their own, so that any number share one move of it.
pub(crate) async fn attest<E: Runtime>(
    cursor: &CursorWatch<E>,
    reserve: &impl Reserve,
    outbox: &Outbox,
    transfers: Queued<Asked>,
    (unpinned, waiting): (Queue<Unpinned>, Queued<Unpinned>),
) {
    let unpinned = &unpinned;
    let look_up = |mut asked: Vec<Asked>| async move {
        // Or what piled up while the reserve hung would hold up new deposits long after.
        let now = cursor.context.current();
        let is_stale =
            |(_, since): &mut Asked| now > *since + DEPOSIT_WAIT_MAX || cursor.is_paused();
        put_off(cursor, outbox, asked.extract_if(.., is_stale).map(|(transfer, _)| transfer));
        let transfers = asked.into_iter().map(|(transfer, _)| transfer).collect();
        if let Some(waits) = attest_pinned(cursor, reserve, outbox, transfers).await {
            let transfers = waits.transfers.clone();
            if !unpinned.push(waits, size_of_val(&transfers[..])) {
                put_off(cursor, outbox, transfers);
            }
        }
    };
    let wait = |Unpinned { mut transfers, pin, length }| async move {
        if cursor.reaches(pin, length).await {
            let left = attest_pinned(cursor, reserve, outbox, transfers).await;
            transfers = left.map(|it| it.transfers).unwrap_or_default();
        }
        put_off(cursor, outbox, transfers);
    };
    let lots = (INQUIRY_TRANSFERS_MAX, DEPOSIT_CALLS_MAX);
    join(transfers.for_each_lot(outbox, lots, look_up), waiting.for_each(outbox, wait)).await;
}

/// Answers the session about each of `transfers`, but for the deposits that must wait for the reserve cursor.
async fn attest_pinned<E: Runtime>(
    cursor: &CursorWatch<E>,
    reserve: &impl Reserve,
    outbox: &Outbox,
    transfers: Vec<TransferId>,
) -> Option<Unpinned> {
    if transfers.is_empty() {
        return None;
    }
    let price = RESERVE_CALL_PRICE + price::DEPOSIT * transfers.len() as u32;
    let _payment = outbox.resources().deposits.pay(price).await;
    let _call = cursor.calls.acquire().await;
    let (found, pin) = match cursor.excerpt(reserve, Subject::Deposits(transfers.clone())).await {
        Some(Excerpt { finding: Finding::Deposits(found), pin, .. })
            if found.len() == transfers.len() =>
        {
            (found, pin)
        }
        _ => {
            put_off(cursor, outbox, transfers);
            return None;
        }
    };
    let mut waits = Unpinned { transfers: Vec::new(), pin, length: 0 };
    for (transfer, found) in transfers.into_iter().zip(found) {
        match found.filter(|(deposit, _)| deposit.transfer == transfer) {
            // Promise 4: a reserve that loses this deposit no longer extends the reserve cursor.
            Some((deposit, number)) if number <= pin.head.length => {
                outbox.state(vec![Statement::Deposited(deposit)]);
            }
            Some((_, number)) => {
                waits.transfers.push(transfer);
                waits.length = waits.length.max(number);
            }
            None => outbox.notify(Notice::NoSuchDeposit(transfer)),
        }
    }
    (!waits.transfers.is_empty()).then_some(waits)
}

fn put_off<E: Runtime>(
    cursor: &CursorWatch<E>,
    outbox: &Outbox,
    transfers: impl IntoIterator<Item = TransferId>,
) {
    for transfer in transfers {
        outbox.put_off(Topic::Deposit(transfer), cursor.is_paused());
    }
}
