//! Reads the reserve's rows while the guardian waits at the gate, and then keeps its own up to date.

use std::{convert::Infallible, pin::pin, sync::Arc};

use commonware_macros::select;
use futures::future::try_join;
use harbormint_ordering::{FinalBlock, Handle, Status};
use harbormint_reserve::{Row, RowKeeper, Rows};
use tokio::sync::watch;

use super::securing::{OwnRow, Securing};
use crate::{
    Error, Runtime,
    checked::Checked,
    guardian::Guardian,
    limits::{RESERVE_RETRY_INTERVAL, ROW_PATIENCE, ROW_REPEAT_INTERVAL, ROW_RETRY_INTERVAL},
    metrics::Stage,
};

pub(crate) async fn run<E: Runtime>(
    guardian: Arc<Guardian<E>>,
    reserve: impl RowKeeper,
    ordering: Handle<Checked>,
    securing: Arc<Securing<E>>,
    heard: watch::Sender<Option<Arc<Rows>>>,
) -> Result<Infallible, Error> {
    // A call for the rows that hangs must not hold back the first row.
    let read = read(&guardian, &reserve, &securing, &heard);
    Ok(try_join(read, write(&guardian, &reserve, ordering, &securing)).await?.1)
}

async fn read<E: Runtime>(
    guardian: &Guardian<E>,
    reserve: &impl RowKeeper,
    securing: &Securing<E>,
    heard: &watch::Sender<Option<Arc<Rows>>>,
) -> Result<(), Error> {
    let mut last_failure = None;
    while guardian.monitor.lifecycle().gate.is_err() {
        match guardian.ask_reserve(reserve.rows()).await {
            Ok(mut rows) => {
                // The era takes no more answers, and the operators choose what the next begins
                // with. So no folder is more current than the one that they have started.
                if rows.is_frozen && rows.era == guardian.eras.current() {
                    securing.anchor_for_next_era(OwnRow::among(&rows, guardian.me)).await?;
                }
                let federation = guardian.federation.clone();
                let valid = guardian.pool.run(Stage::Background, move |_| {
                    rows.rows.retain(|it| it.block.era == rows.era && it.block.verify(&federation));
                    rows
                });
                heard.send_replace(Some(Arc::new(valid.await)));
                guardian.context.sleep(ROW_REPEAT_INTERVAL).await;
            }
            Err(error) => {
                if last_failure.replace(error.clone()).as_ref() != Some(&error) {
                    tracing::info!("cannot read the rows at the reserve: {error}");
                }
                guardian.context.sleep(RESERVE_RETRY_INTERVAL).await;
            }
        }
    }
    Ok(())
}

/// Keeps a certificate at the reserve that covers the block which the guardian is to answer from.
///
/// It is the oldest that does. Backups that opened by mistake, and were halted before they changed
/// the ledger, then leave no row that the true folders would conflict with.
async fn write<E: Runtime>(
    guardian: &Guardian<E>,
    reserve: &impl RowKeeper,
    handle: Handle<Checked>,
    securing: &Securing<E>,
) -> Result<Infallible, Error> {
    let Guardian { context, federation, keys, me, monitor, .. } = guardian;
    let mut ordering = handle.status();
    let mut cover = match handle.recalled_proof() {
        Some(proof) => proof,
        None => proof_from(&mut ordering, 0).await?,
    };
    let mut repeat_at = context.current();
    loop {
        let due = async {
            let wanted = securing.until(|it| it.wanted > it.stored).await.wanted;
            match wanted.filter(|wanted| *wanted > cover.height()) {
                Some(wanted) => proof_from(&mut ordering, wanted).await,
                None => Ok(cover.clone()),
            }
        };
        select! {
            due = due => cover = due?,
            () = guardian.cursor_changed() => if !monitor.lifecycle().may_answer() {
                continue;
            },
            () = context.sleep_until(repeat_at) => if !monitor.lifecycle().may_answer() {
                repeat_at = context.current() + ROW_REPEAT_INTERVAL;
                continue;
            },
        }
        let began = context.current();
        let row = Row::sign(&keys.identity, federation.id(), *me, FinalBlock::clone(&cover));
        let row = Row { cursor: guardian.cursor_report(), ..row.with_anchor(&keys.identity) };
        let mut call = pin!(async { guardian.ask_reserve(reserve.put_row(row)).await.ok() });
        let (answer, is_prompt) = select! {
            answer = &mut call => (answer, true),
            () = context.sleep(ROW_PATIENCE) => {
                securing.note_lateness();
                (call.await, false)
            },
        };
        if answer.is_some() {
            securing.note_row(cover.height(), is_prompt);
            repeat_at = began + if is_prompt { ROW_REPEAT_INTERVAL } else { ROW_RETRY_INTERVAL };
        } else {
            securing.note_lateness();
            context.sleep_until(began + ROW_RETRY_INTERVAL).await;
        }
    }
}

/// The highest certificate in the log, once that is at least at `height`.
async fn proof_from(
    ordering: &mut watch::Receiver<Status>,
    height: u64,
) -> Result<Arc<FinalBlock>, Error> {
    let has_it = |it: &Status| it.proof.as_ref().is_some_and(|it| it.height() >= height);
    ordering.wait_for(has_it).await.ok().and_then(|it| it.proof.clone()).ok_or(Error::Stopped)
}
