//! Attests the deposits that a session asks about, each only once the ledger's reserve cursor covers it.

use futures::future::join;
use harbormint_protocol::{Deposit, Finding, Notice, ReserveCursor, Statement, Topic, price};
use harbormint_reserve::{Reserve, Subject};

use super::background::{Asked, Queue, Queued};
use crate::{
    Runtime, clients::reply::Outbox, limits::DEPOSIT_WAIT_MAX,
    recovery_io::reserve_cursor::CursorWatch, reserve::ask_reserve,
};

/// A deposit that waits for the reserve cursor to go on from `pin` to `length`.
pub(crate) struct Unpinned {
    deposit: Deposit,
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
    let put_off = |transfer| outbox.put_off(Topic::Deposit(transfer), cursor.is_paused());
    let look_up = |(transfer, since)| async move {
        // Or what piled up while the reserve hung would hold up new deposits long after.
        if cursor.context.current() > since + DEPOSIT_WAIT_MAX || cursor.is_paused() {
            return put_off(transfer);
        }
        let _payment = outbox.resources().deposits.pay(price::DEPOSIT).await;
        let _call = cursor.calls.acquire().await;
        match ask_reserve(&cursor.context, reserve.deposit(transfer)).await {
            Ok(Some(deposit)) => {
                let waits = attest_if_pinned(cursor, reserve, outbox, deposit).await;
                if waits.is_some_and(|it| !unpinned.push(it, 0)) {
                    put_off(transfer);
                }
            }
            Ok(None) => outbox.notify(Notice::NoSuchDeposit(transfer)),
            Err(_) => put_off(transfer),
        }
    };
    let wait = |Unpinned { deposit, pin, length }| async move {
        if cursor.reaches(pin, length).await {
            let _payment = outbox.resources().deposits.pay(price::DEPOSIT).await;
            let _call = cursor.calls.acquire().await;
            if attest_if_pinned(cursor, reserve, outbox, deposit).await.is_none() {
                return;
            }
        }
        put_off(deposit.transfer);
    };
    join(transfers.for_each(outbox, look_up), waiting.for_each(outbox, wait)).await;
}

/// Answers the session, unless the deposit must wait for the reserve cursor.
async fn attest_if_pinned<E: Runtime>(
    cursor: &CursorWatch<E>,
    reserve: &impl Reserve,
    outbox: &Outbox,
    deposit: Deposit,
) -> Option<Unpinned> {
    let excerpt = cursor.excerpt(reserve, Subject::Deposit(deposit.transfer)).await;
    match excerpt.map(|it| (it.finding, it.pin)) {
        // Promise 4: a reserve that loses this deposit no longer extends the reserve cursor.
        Some((Finding::Deposited(it), _)) if it == deposit.transfer => {
            outbox.state(vec![Statement::Deposited(deposit)]);
        }
        Some((Finding::Unpinned(length), pin)) => return Some(Unpinned { deposit, pin, length }),
        _ => outbox.put_off(Topic::Deposit(deposit.transfer), cursor.is_paused()),
    }
    None
}
