//! Signed reads.
//!
//! Promise 3: a read sees all that this guardian has ever attested, because statements are made
//! from the same state, and a restarted guardian serves no session until it is past them.

use harbormint_ledger::View;
use harbormint_protocol::{
    LedgerKey, Nonce, Notice, Reading, Rejection, Serial, Statement, Tag, limits::READ_ITEMS_MAX,
};

use crate::{Runtime, guardian::Guardian, reply::Outbox};

pub(crate) async fn check<E: Runtime>(
    guardian: &Guardian<E>,
    outbox: &Outbox,
    nonce: Nonce,
    serials: Vec<Serial>,
) {
    let spent = |view: &View, serial: &Serial| view.holds(&serial.ledger_key());
    if let Some(reading) = read(guardian, outbox, nonce, serials, Serial::ledger_key, spent).await {
        outbox.state(vec![Statement::Checked(reading)]);
    }
}

pub(crate) async fn find<E: Runtime>(
    guardian: &Guardian<E>,
    outbox: &Outbox,
    nonce: Nonce,
    tags: Vec<Tag>,
) {
    if let Some(reading) = read(guardian, outbox, nonce, tags, Tag::ledger_key, View::record).await
    {
        outbox.state(vec![Statement::Found(reading)]);
    }
}

/// There is no answer from a damaged segment. The other guardians will give one.
async fn read<E: Runtime, Q: Copy, A>(
    guardian: &Guardian<E>,
    outbox: &Outbox,
    nonce: Nonce,
    asked: Vec<Q>,
    key: fn(&Q) -> LedgerKey,
    answer: fn(&View, &Q) -> A,
) -> Option<Reading<(Q, A)>> {
    outbox.room().await;
    if asked.len() > READ_ITEMS_MAX {
        outbox.notify(Notice::Unreadable(Rejection::TooManyItems));
        return None;
    }
    let (view, position) = guardian.view(asked.iter().map(key).collect()).await.ok()?;
    let items = asked.iter().map(|item| (*item, answer(&view, item))).collect();
    Some(Reading { nonce, position, items })
}
