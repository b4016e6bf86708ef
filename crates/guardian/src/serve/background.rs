//! Slow work that a session asks for. It is done beside the session's reading, once it is paid for.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures::{StreamExt, stream};
use harbormint_ledger::Accepted;
use harbormint_protocol::{Output, TransferId, price};
use harbormint_transport::Permit;
use tokio::sync::mpsc;

use super::{
    intake::{self, Intake, Keyed},
    read::{self, Read},
    session::Session,
};
use crate::{
    Runtime,
    clients::{reply::Outbox, resources::Resources},
    limits::{BACKGROUND_JOBS_QUEUED_MAX, BACKGROUND_JOBS_RUNNING_MAX},
    sign::Signer,
};

pub(crate) enum Job {
    /// Promise 2: the shares of an accepted request can be had again, for ever.
    Shares(Vec<Accepted>),
    /// A question that needs so many pages of the disk.
    Question(Keyed, u32),
    /// A read that needs so many.
    Read(Read, u32),
}

/// A transfer that is to be attested, and since when.
pub(crate) type Asked = (TransferId, SystemTime);

/// One session's work of one kind, waiting to be done.
pub(crate) struct Queue<T> {
    items: mpsc::Sender<(T, Permit)>,
    resources: Arc<Resources>,
}

/// The other end of a [`Queue`].
pub(crate) struct Queued<T>(mpsc::Receiver<(T, Permit)>);

impl<T> Queue<T> {
    pub fn new(resources: Arc<Resources>) -> (Self, Queued<T>) {
        let (items, receiver) = mpsc::channel(BACKGROUND_JOBS_QUEUED_MAX);
        (Self { items, resources }, Queued(receiver))
    }

    /// `bytes` is what the item holds besides itself. Returns whether there was room.
    pub fn push(&self, item: T, bytes: usize) -> bool {
        let Ok(slot) = self.items.try_reserve() else { return false };
        slot.send((item, self.resources.hold(size_of::<T>() + bytes)));
        true
    }
}

impl Queue<Job> {
    /// Returns whether there was room.
    pub fn offer(&self, job: Job) -> bool {
        let weigh = |accepted: &Accepted| {
            size_of::<Accepted>() + accepted.terms().outputs.len() * size_of::<Output>()
        };
        let bytes = match &job {
            Job::Shares(accepted) => accepted.iter().map(weigh).sum(),
            Job::Question(keyed, _) => keyed.bytes(),
            Job::Read(read, _) => read.bytes(),
        };
        self.push(job, bytes)
    }
}

impl Queue<Asked> {
    /// Returns whether there was room.
    pub fn offer(&self, asked: Asked) -> bool {
        self.push(asked, 0)
    }
}

impl<T> Queued<T> {
    pub async fn for_each<F: Future<Output = ()>>(self, outbox: &Outbox, work: impl Fn(T) -> F) {
        let one = |mut lot: Vec<T>| work(lot.pop().expect("no lot is empty"));
        self.for_each_lot(outbox, (1, BACKGROUND_JOBS_RUNNING_MAX), one).await;
    }

    /// Works on all items that have gathered, up to `items_max` in a lot and `lots_max` lots at once.
    pub async fn for_each_lot<F: Future<Output = ()>>(
        mut self,
        outbox: &Outbox,
        (items_max, lots_max): (usize, usize),
        work: impl Fn(Vec<T>) -> F,
    ) {
        let each = async |lot: Vec<(T, Permit)>| {
            let (items, places): (_, Vec<_>) = lot.into_iter().unzip();
            outbox.resources().grow(&places[0], size_of::<F>());
            outbox.room().await;
            work(items).await;
        };
        let lots = stream::poll_fn(|cx| {
            let mut lot = Vec::new();
            self.0.poll_recv_many(cx, &mut lot, items_max).map(|count| (count > 0).then_some(lot))
        });
        lots.for_each_concurrent(lots_max, each).await;
    }
}

impl Job {
    fn price(&self) -> Duration {
        match self {
            Self::Shares(accepted) => accepted.iter().map(|it| price::shares(it.terms())).sum(),
            Self::Question(_, pages) | Self::Read(_, pages) => price::PAGE * *pages,
        }
    }
}

pub(crate) async fn run<E: Runtime>(
    intake: &Intake<E>,
    signer: &Signer<E>,
    session: &Session,
    jobs: Queued<Job>,
) {
    let outbox = &session.outbox;
    let each = |job: Job| async move {
        let _payment = outbox.resources().answers.pay(job.price()).await;
        match job {
            Job::Shares(accepted) => {
                let answers = signer.sign_again(&accepted, outbox.share_form()).await;
                answers.into_iter().for_each(|it| outbox.state(it));
            }
            Job::Question(keyed, _) => intake::answer_from_disk(intake, session, keyed).await,
            Job::Read(read, _) => read::answer_from_disk(intake, outbox, read).await,
        }
    };
    jobs.for_each(outbox, each).await;
}

#[cfg(test)]
mod tests {
    use std::{future::pending, hint::black_box};

    use futures::FutureExt;

    use super::*;

    const ASKED: Asked = (TransferId([0; 32]), SystemTime::UNIX_EPOCH);

    #[test]
    fn small_questions_that_wait_count_for_their_places_too() {
        let resources =
            Resources::with_memory(BACKGROUND_JOBS_QUEUED_MAX * size_of::<(Asked, Permit)>());
        let (queue, _queued) = Queue::<Asked>::new(resources.clone());
        while queue.offer(ASKED) {}
        assert!(resources.holder.evicted().now_or_never().is_some());
    }

    #[test]
    fn work_that_has_begun_counts_for_its_own_size() {
        const BYTES: usize = 4 << 10;
        let resources = Resources::with_memory(BYTES);
        let (queue, queued) = Queue::<Asked>::new(resources.clone());
        let (outbox, _replies) = Outbox::new(resources.clone());
        assert!(queue.offer(ASKED) && resources.holder.evicted().now_or_never().is_none());
        let work = async |_| {
            let state = [0_u8; BYTES];
            pending::<()>().await;
            black_box(state);
        };
        queued.for_each(&outbox, work).now_or_never();
        assert!(resources.holder.evicted().now_or_never().is_some());
    }
}
