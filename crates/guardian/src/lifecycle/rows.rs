//! Reads the reserve's rows while the guardian waits at the gate, and then keeps its own up to date.

use std::{convert::Infallible, sync::Arc};

use futures::{FutureExt, future::try_join};
use harbormint_ordering::{FinalBlock, Status};
use harbormint_reserve::{Row, RowKeeper, Rows};
use tokio::sync::watch;

use crate::{
    Error, RunFile, Runtime,
    guardian::Guardian,
    limits::{FOLLOW_INTERVAL, RESERVE_RETRY_INTERVAL, ROW_INTERVAL, ROW_REPEAT_INTERVAL},
    metrics::{Stage, show},
};

pub(crate) async fn run<E: Runtime>(
    guardian: Arc<Guardian<E>>,
    reserve: impl RowKeeper,
    ordering: watch::Receiver<Status>,
    run_file: RunFile,
    heard: watch::Sender<Option<Arc<Rows>>>,
) -> Result<Infallible, Error> {
    // A call for the rows that hangs must not hold back the first row.
    let read = read(&guardian, &reserve, &heard).map(Ok);
    Ok(try_join(read, write(&guardian, &reserve, ordering, run_file)).await?.1)
}

async fn read<E: Runtime>(
    guardian: &Guardian<E>,
    reserve: &impl RowKeeper,
    heard: &watch::Sender<Option<Arc<Rows>>>,
) {
    let mut last_failure = None;
    while guardian.monitor.lifecycle().gate.is_err() {
        match guardian.ask_reserve(reserve.rows()).await {
            Ok(mut rows) => {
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
}

/// Keeps a certificate at the reserve that covers the block in the run file.
///
/// It is the oldest that does. Backups that opened by mistake, and were halted before they changed
/// the ledger, then leave no row that the true folders would conflict with.
async fn write<E: Runtime>(
    guardian: &Guardian<E>,
    reserve: &impl RowKeeper,
    ordering: watch::Receiver<Status>,
    run_file: RunFile,
) -> Result<Infallible, Error> {
    let Guardian { context, federation, keys, me, monitor, metrics, .. } = guardian;
    let (mut stored_height, mut repeat_at) = (0, context.current());
    let era = guardian.eras.current();
    let mut cover: Option<Arc<FinalBlock>> = None;
    loop {
        let (now, answered) = (context.current(), run_file.read(era)?);
        let answered_height = answered.map_or(0, |block| block.height);
        show(&metrics.unsecured_blocks, answered_height.saturating_sub(stored_height));
        if cover.as_ref().is_none_or(|it| it.height() < answered_height) {
            cover = ordering.borrow().proof.clone();
        }
        let is_due = |it: &&FinalBlock| it.height() > stored_height || now >= repeat_at;
        let Some(block) = cover.as_deref().filter(is_due) else {
            guardian.lag.pause(context, FOLLOW_INTERVAL).await;
            continue;
        };
        // The log runs ahead of the ledger.
        while !monitor.lifecycle().may_answer() || monitor.read(|it| it.height) < block.height() {
            context.sleep(FOLLOW_INTERVAL).await;
        }
        let row = Row::sign(&keys.identity, federation.id(), *me, block.clone());
        if guardian.ask_reserve(reserve.put_row(row)).await.is_ok() {
            (stored_height, repeat_at) = (block.height(), now + ROW_REPEAT_INTERVAL);
        }
        context.sleep_until(now + ROW_INTERVAL).await;
    }
}
