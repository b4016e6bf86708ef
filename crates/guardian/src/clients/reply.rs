//! Sends a session its replies: all that is waiting goes under one signature.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
};

use commonware_runtime::SinkOf;
use commonware_utils::sync::Mutex;
use harbormint_protocol::{
    Acceptance, Bulletin, Notice, Reply, RequestId, ShareForm, Statement, Topic, encode,
    limits::BULLETIN_STATEMENTS_MAX, price::repeated,
};
use harbormint_steps::{self as steps, Step};
use harbormint_transport::{Permit, fair::Rewarded, price, session::Sender};
use tokio::sync::Notify;

use super::resources::Resources;
use crate::{
    Monitor, Readiness, Runtime,
    limits::{
        BULLETIN_BYTES_TARGET, BULLETIN_GAP, FRAME_NOTICES_MAX, OUTBOX_BYTES_MAX,
        OUTBOX_BYTES_PAUSE, RETRY_AFTER_MS,
    },
    metrics::{Metrics, Stage},
    seat::Seat,
};

/// Takes replies for one session. It never waits: a client that falls too far behind is dropped.
#[derive(Clone)]
pub(crate) struct Outbox(Arc<Shared>);

/// The other end. Dropping it closes the outbox.
pub(crate) struct Replies(Arc<Shared>);

struct Shared {
    resources: Arc<Resources>,
    /// `None` once closed.
    queue: Mutex<Option<Queue>>,
    filled: Notify,
    drained: Notify,
    /// Whether the client knows [`Notice::OnlySigns`].
    knows_only_signs: AtomicBool,
    /// Whether the client knows [`Notice::Paused`].
    knows_pauses: AtomicBool,
    divides_shares: AtomicBool,
    abridges: AtomicBool,
    /// See [`Query::Avoid`](harbormint_protocol::Query::Avoid).
    avoided: AtomicU32,
}

#[derive(Default)]
struct Queue {
    /// Groups that stay in one bulletin, each with its length in bytes.
    statements: VecDeque<(Vec<Statement>, usize)>,
    notices: VecDeque<Notice>,
    bytes: usize,
    /// What the statements take in memory besides.
    overhead: usize,
    /// Counts both until they are written.
    place: Option<Permit>,
}

const NOTICE_BYTES: usize = size_of::<Notice>();

impl Outbox {
    pub fn new(resources: Arc<Resources>) -> (Self, Replies) {
        let (filled, drained, knows_only_signs, knows_pauses, divides_shares) = Default::default();
        let queue = Mutex::new(Some(Queue::default()));
        let shared = Arc::new(Shared {
            resources,
            queue,
            filled,
            drained,
            knows_only_signs,
            knows_pauses,
            divides_shares,
            abridges: AtomicBool::new(false),
            avoided: AtomicU32::new(0),
        });
        (Self(shared.clone()), Replies(shared))
    }

    /// The means of the session that it belongs to.
    pub fn resources(&self) -> &Resources {
        &self.0.resources
    }

    /// Queues a few statements, to be signed together.
    pub fn state(&self, statements: Vec<Statement>) {
        let bytes = borsh::object_length(&statements).expect("statements encode");
        let overhead = overhead(&statements);
        self.push(bytes, overhead, |queue| queue.statements.push_back((statements, bytes)));
    }

    pub fn notify(&self, notice: Notice) {
        self.push(NOTICE_BYTES, 0, |queue| queue.notices.push_back(notice));
    }

    pub fn busy(&self, id: RequestId) {
        self.notify(Notice::Busy { id, retry_after_ms: RETRY_AFTER_MS });
    }

    pub fn ask_again(&self, topic: Topic) {
        self.notify(Notice::AskAgain(topic));
    }

    pub fn explain_pauses(&self) {
        self.0.knows_pauses.store(true, Relaxed);
    }

    pub fn explain_readiness(&self) {
        self.0.knows_only_signs.store(true, Relaxed);
    }

    pub fn tell(&self, readiness: Readiness) {
        self.notify(readiness.notice(self.0.knows_only_signs.load(Relaxed)));
    }

    pub fn divide_shares(&self) {
        self.0.divides_shares.store(true, Relaxed);
    }

    pub fn abridge(&self) {
        self.0.abridges.store(true, Relaxed);
    }

    pub fn avoid(&self, guardians: u32) {
        self.0.avoided.store(guardians, Relaxed);
    }

    /// The guardians whose shares the client cannot use, with a bit for each.
    pub fn avoided(&self) -> u32 {
        self.0.avoided.load(Relaxed)
    }

    /// The only form of shares that the client can use.
    pub fn share_form(&self) -> ShareForm {
        if self.0.divides_shares.load(Relaxed) { ShareForm::Divided } else { ShareForm::Plain }
    }

    /// Says "try later" to what needs the reserve. It is not `busy`, which would slow the client's reissues.
    pub fn put_off(&self, topic: Topic, is_paused: bool) {
        self.notify(match topic {
            _ if is_paused && self.0.knows_pauses.load(Relaxed) => Notice::Paused(topic),
            Topic::Request(id) => Notice::NoPayoutRoom(id),
            _ => Notice::AskAgain(topic),
        });
    }

    /// Counts an accepted request to the weight of the first session that shows that it knows of it.
    pub fn give_weight(&self, rewarded: &Rewarded, acceptance: Acceptance) {
        if rewarded.is_first(acceptance.position.0) {
            self.resources().add_weight();
        }
    }

    pub fn is_open(&self) -> bool {
        self.0.queue.lock().is_some()
    }

    /// Waits until the client has read most of its replies, so that asking cannot fill our memory.
    pub async fn room(&self) {
        loop {
            let drained = self.0.drained.notified();
            if self.0.queue.lock().as_ref().is_some_and(|queue| queue.bytes <= OUTBOX_BYTES_PAUSE) {
                return;
            }
            drained.await;
        }
    }

    fn push(&self, bytes: usize, overhead: usize, add: impl FnOnce(&mut Queue)) {
        let mut slot = self.0.queue.lock();
        match slot.as_mut() {
            Some(queue) if queue.bytes + bytes <= OUTBOX_BYTES_MAX => {
                queue.bytes += bytes;
                queue.overhead += overhead;
                let resources = &self.0.resources;
                let place = queue.place.get_or_insert_with(|| resources.hold(0));
                resources.grow(place, bytes + overhead);
                add(queue);
            }
            _ => *slot = None,
        }
        self.0.filled.notify_one();
    }
}

/// Returns when the session is to end.
pub(crate) async fn write<E: Runtime>(
    context: &E,
    (seat, monitor): (&Seat, &Monitor),
    metrics: &Metrics,
    replies: Replies,
    mut sender: Sender<SinkOf<E>>,
) {
    loop {
        let take = |queue: &mut Queue| queue.take(&replies.0.resources);
        let Some((mut statements, notices, bytes)) = replies.0.queue.lock().as_mut().map(take)
        else {
            return;
        };
        if statements.is_empty() && notices.is_empty() {
            replies.0.filled.notified().await;
            continue;
        }
        let place = replies.0.resources.hold(bytes + overhead(&statements));
        replies.0.drained.notify_waiters();
        // Beforehand: a reply can be many times its question, and an overdraft would hold up others.
        let abridges = replies.0.abridges.load(Relaxed);
        let left_out = if abridges { Bulletin::repeated_bytes(&mut statements) } else { 0 };
        let price = price::MESSAGE + price::bytes(bytes - left_out) + repeated(left_out);
        drop(replies.0.resources.frames.pay(price).await);

        let accepted = statements.iter().filter_map(|it| match it {
            Statement::Accepted(acceptance) => Some(acceptance.id),
            _ => None,
        });
        steps::requests(Step::Sent, accepted);
        let (since, queued) = (context.current(), metrics.enqueue(Stage::Reply));
        let frames: Vec<_> = metrics.charge(Stage::Reply, || {
            let mut bulletin =
                (!statements.is_empty()).then(|| seat.attest(monitor.mark(), statements));
            bulletin.iter_mut().filter(|_| abridges).for_each(Bulletin::abridge);
            let notices = (!notices.is_empty()).then_some(Reply::Notices(notices));
            bulletin.map(Reply::Bulletin).iter().chain(&notices).map(encode).collect()
        });
        if sender.send_many(frames).await.is_err() {
            return;
        }
        metrics.observe(Stage::Reply, since, context.current());
        drop((queued, place));

        // Each bulletin costs a signature here, and a check to the gateway and to its members.
        if replies.0.queue.lock().as_ref().is_some_and(|queue| queue.bytes < BULLETIN_BYTES_TARGET)
        {
            context.sleep(BULLETIN_GAP).await;
        }
    }
}

impl Queue {
    /// As much as fits in one bulletin and one frame of notices, and its length in bytes.
    fn take(&mut self, resources: &Resources) -> (Vec<Statement>, Vec<Notice>, usize) {
        let (mut statements, mut bytes) = (Vec::new(), 0);
        while let Some((group, len)) = self.statements.pop_front_if(|(group, _)| {
            bytes < BULLETIN_BYTES_TARGET
                && statements.len() + group.len() <= BULLETIN_STATEMENTS_MAX
        }) {
            statements.extend(group);
            bytes += len;
        }
        let notices: Vec<_> =
            self.notices.drain(..self.notices.len().min(FRAME_NOTICES_MAX)).collect();
        let taken = bytes + notices.len() * NOTICE_BYTES;
        self.bytes -= taken;
        self.overhead -= overhead(&statements);
        // Or an idle session would keep, uncounted, the room that its longest backlog took.
        if self.bytes == 0 {
            *self = Self::default();
        }
        // What is left gets a new place, so a client that keeps reading is never the oldest.
        self.place = None;
        self.place = (self.bytes > 0).then(|| resources.hold(self.bytes + self.overhead));
        (statements, notices, taken)
    }
}

/// What statements take in memory beyond their length. A record that is absent is one byte long,
/// but takes as much as any other.
fn overhead(statements: &[Statement]) -> usize {
    let records = |statement: &Statement| match statement {
        Statement::Found(reading) => size_of_val(&reading.items[..]),
        _ => 0,
    };
    size_of_val(statements) + statements.iter().map(records).sum::<usize>()
}

impl PartialEq for Outbox {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

#[cfg(test)]
impl Replies {
    pub fn notices(&self) -> Vec<Notice> {
        self.0.queue.lock().iter().flat_map(|queue| queue.notices.clone()).collect()
    }

    /// Whether the client is to ask again about `topic`.
    pub fn holds(&self, topic: Topic) -> bool {
        self.notices().contains(&Notice::AskAgain(topic))
    }
}

impl Drop for Replies {
    fn drop(&mut self) {
        *self.0.queue.lock() = None;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use harbormint_crypto::bls::EncodedPoint;
    use harbormint_protocol::{
        Nonce, Position, Reading, Shares, Tag,
        limits::{FRAME_BYTES_MAX, OUTPUTS_MAX, READ_ITEMS_MAX},
    };

    use super::*;

    fn largest_shares() -> Vec<Statement> {
        let shares = vec![EncodedPoint([0; 96]); OUTPUTS_MAX];
        vec![Statement::Shares(Shares { id: RequestId([0; 32]), shares })]
    }

    #[test]
    fn a_client_that_does_not_read_is_paused_and_then_dropped() {
        let (outbox, _replies) = Outbox::new(Resources::plenty());
        let len = encode(&largest_shares()).len();
        assert!(outbox.room().now_or_never().is_some());
        (0..OUTBOX_BYTES_MAX / len).for_each(|_| outbox.state(largest_shares()));
        assert!(outbox.room().now_or_never().is_none() && outbox.is_open());
        outbox.state(largest_shares());
        assert!(!outbox.is_open());
    }

    #[test]
    fn an_unread_reply_counts_for_the_memory_that_it_takes() {
        let items = vec![(Tag([0; 32]), None); READ_ITEMS_MAX];
        let resources = Resources::with_memory(size_of_val(&items[..]));
        let (outbox, _replies) = Outbox::new(resources.clone());
        let reading = Reading { nonce: Nonce([0; 32]), position: Position(0), items };
        outbox.state(vec![Statement::Found(reading)]);
        assert!(resources.holder.evicted().now_or_never().is_some());
    }

    #[test]
    fn a_backlog_that_has_gone_leaves_no_memory_behind() {
        let (outbox, replies) = Outbox::new(Resources::plenty());
        (0..FRAME_NOTICES_MAX).for_each(|_| outbox.notify(Notice::Ready(true)));
        outbox.state(largest_shares());
        let mut queue = replies.0.queue.lock().take().unwrap();
        queue.take(&Resources::plenty());
        assert_eq!((queue.notices.capacity(), queue.statements.capacity()), (0, 0));
    }

    #[test]
    fn a_backlog_comes_out_whole_in_frames_that_fit() {
        let (outbox, replies) = Outbox::new(Resources::plenty());
        let most = OUTBOX_BYTES_MAX / encode(&largest_shares()).len();
        (0..most).for_each(|_| outbox.state(largest_shares()));
        let mut queue = replies.0.queue.lock().take().unwrap();
        let mut taken = 0;
        while queue.bytes > 0 {
            let (statements, ..) = queue.take(&Resources::plenty());
            assert!(encode(&statements).len() < FRAME_BYTES_MAX / 2);
            taken += statements.len();
        }
        assert_eq!(taken, most);
    }
}
