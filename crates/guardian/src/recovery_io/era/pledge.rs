//! Keeps this guardian's pledge: while its era may have been handed over, it answers from a block
//! only once the reserve has said, after that block was final here, that the era has not ended.
//!
//! Until the handover at most f guardians cheat, so such a block is the true ledger's. A row cannot
//! say as much: the reserve stores it before the block is final, and a leaver can later complete
//! a certificate from the votes of a view that the others gave up.

use std::convert::Infallible;

use harbormint_protocol::Era;
use harbormint_reserve::TipKeeper;
use tokio::sync::{mpsc, oneshot};

use crate::{Error, Runtime, limits::RESERVE_RETRY_INTERVAL, reserve::ask_reserve};

/// The end that the follower holds.
pub(crate) struct Pledge {
    ask: mpsc::Sender<oneshot::Sender<()>>,
    /// The last block that was final here before a call that the reserve has answered.
    confirmed_height: Option<u64>,
}

impl Pledge {
    /// Also returns the task that calls the reserve.
    pub fn new(
        context: impl Runtime,
        era: Era,
        reserve: impl TipKeeper,
    ) -> (Self, impl Future<Output = Result<Infallible, Error>>) {
        let (ask, mut asked) = mpsc::channel::<oneshot::Sender<()>>(1);
        let task = async move {
            while let Some(asker) = asked.recv().await {
                let mut has_warned = false;
                // A copy of the reserve may lack the handover that its original has countersigned.
                while !ask_reserve(&context, reserve.rows())
                    .await
                    .is_ok_and(|it| it.era == era && !it.is_copy)
                {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(
                            "a newcomer is about to be seated, so this guardian answers nothing \
                             until the reserve confirms its era"
                        );
                    }
                    reserve.reconnect();
                    context.sleep(RESERVE_RETRY_INTERVAL).await;
                }
                _ = asker.send(());
            }
            Err(Error::Stopped)
        };
        (Self { ask, confirmed_height: None }, task)
    }

    /// Returns once the guardian may answer from the block at `height`. One call does for all blocks
    /// up to `final_height`, which must be final here already.
    pub async fn keep(&mut self, height: u64, final_height: u64) -> Result<(), Error> {
        if self.confirmed_height < Some(height) {
            let (confirm, confirmed) = oneshot::channel();
            self.ask.send(confirm).await.map_err(|_| Error::Stopped)?;
            confirmed.await.map_err(|_| Error::Stopped)?;
            self.confirmed_height = Some(height.max(final_height));
        }
        Ok(())
    }
}
