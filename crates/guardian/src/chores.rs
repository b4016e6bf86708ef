//! Slow work that a session asks for, done beside its reading and within a share of the cores.

use futures::{StreamExt, stream};
use harbormint_ledger::Accepted;
use harbormint_protocol::{Notice, Output, Statement, TransferId};
use harbormint_reserve::Reserve;
use harbormint_transport::Place;
use tokio::sync::mpsc;

use crate::{
    Runtime,
    guardian::Guardian,
    limits::{CHORES_QUEUED_MAX, CHORES_RUNNING_MAX, RESERVE_TIMEOUT},
    memory::Memory,
    reply::Outbox,
    sign,
};

pub(crate) enum Chore {
    /// Promise 2: the shares of an accepted request can be had again, for ever.
    Shares(Vec<Accepted>),
    Deposit(TransferId),
}

/// One session's chores, waiting to be done.
pub(crate) struct Queue {
    chores: mpsc::Sender<(Chore, Place)>,
    memory: Memory,
}

impl Queue {
    pub fn new(memory: Memory) -> (Self, mpsc::Receiver<(Chore, Place)>) {
        let (chores, receiver) = mpsc::channel(CHORES_QUEUED_MAX);
        (Self { chores, memory }, receiver)
    }

    /// Returns whether there was room.
    pub fn offer(&self, chore: Chore) -> bool {
        let weigh = |accepted: &Accepted| {
            size_of::<Accepted>() + accepted.terms().outputs.len() * size_of::<Output>()
        };
        let bytes = match &chore {
            Chore::Shares(accepted) => accepted.iter().map(weigh).sum(),
            Chore::Deposit(_) => size_of::<Chore>(),
        };
        self.chores.try_send((chore, self.memory.hold(bytes))).is_ok()
    }
}

pub(crate) async fn run<E: Runtime>(
    guardian: &Guardian<E>,
    reserve: &impl Reserve,
    outbox: &Outbox,
    mut chores: mpsc::Receiver<(Chore, Place)>,
) {
    let each = |(chore, place)| async move {
        let _place = place;
        outbox.room().await;
        match chore {
            Chore::Shares(accepted) => {
                let keys = guardian.keys.clone();
                let answers =
                    guardian.spare(move |rng| sign::sign(&keys, accepted.iter(), rng)).await;
                answers.into_iter().for_each(|answer| outbox.state(answer));
            }
            Chore::Deposit(transfer) => {
                attest_deposit(guardian, reserve.clone(), outbox, transfer).await
            }
        }
    };
    stream::poll_fn(|cx| chores.poll_recv(cx)).for_each_concurrent(CHORES_RUNNING_MAX, each).await;
}

async fn attest_deposit<E: Runtime>(
    guardian: &Guardian<E>,
    reserve: impl Reserve,
    outbox: &Outbox,
    transfer: TransferId,
) {
    let _turn = guardian.gates.reserve.acquire().await;
    let ask = async move { reserve.deposit(transfer).await };
    match guardian.context.timeout(RESERVE_TIMEOUT, ask).await {
        Ok(Ok(Some(deposit))) => outbox.state(vec![Statement::Deposited(deposit)]),
        Ok(Ok(None)) => outbox.notify(Notice::NoSuchDeposit(transfer)),
        Ok(Err(_)) | Err(_) => tracing::debug!(%transfer, "the reserve did not answer"),
    }
}
