//! Slow work that a session asks for, done beside its reading and within a share of the cores.

use futures::{StreamExt, stream};
use harbormint_ledger::Accepted;
use harbormint_protocol::{Notice, Statement, TransferId};
use harbormint_reserve::Reserve;
use tokio::sync::mpsc;

use crate::{
    Runtime,
    guardian::Guardian,
    limits::{CHORES_RUNNING_MAX, RESERVE_TIMEOUT},
    metrics::Stage,
    reply::Outbox,
    sign,
};

pub(crate) enum Chore {
    /// Promise 2: the shares of an accepted request can be had again, for ever.
    Shares(Vec<Accepted>),
    Deposit(TransferId),
}

pub(crate) async fn run<E: Runtime>(
    guardian: &Guardian<E>,
    reserve: &impl Reserve,
    outbox: &Outbox,
    mut chores: mpsc::Receiver<Chore>,
) {
    let each = |chore| async move {
        outbox.room().await;
        match chore {
            Chore::Shares(accepted) => {
                let keys = guardian.keys.clone();
                let answers = guardian.spare(move |_| sign::sign(&keys, accepted.iter())).await;
                answers.into_iter().for_each(|answer| outbox.state(answer));
            }
            Chore::Deposit(transfer) => {
                attest_deposit(guardian, reserve.clone(), outbox, transfer).await
            }
        }
    };
    stream::poll_fn(|cx| chores.poll_recv(cx)).for_each_concurrent(CHORES_RUNNING_MAX, each).await;
}

impl<E: Runtime> Guardian<E> {
    /// Runs a job that any client can cause for free, and so must not crowd out new requests.
    pub async fn spare<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut rand_chacha::ChaCha20Rng) -> T + Send + 'static,
    ) -> T {
        let _turn = self.gates.chores.acquire().await;
        self.pool.run(Stage::Chore, job).await
    }
}

async fn attest_deposit<E: Runtime>(
    guardian: &Guardian<E>,
    reserve: impl Reserve,
    outbox: &Outbox,
    transfer: TransferId,
) {
    let ask = async move { reserve.deposit(transfer).await };
    match guardian.context.timeout(RESERVE_TIMEOUT, ask).await {
        Ok(Ok(Some(deposit))) => outbox.state(vec![Statement::Deposited(deposit)]),
        Ok(Ok(None)) => outbox.notify(Notice::NoSuchDeposit(transfer)),
        Ok(Err(_)) | Err(_) => tracing::debug!(%transfer, "the reserve did not answer"),
    }
}
