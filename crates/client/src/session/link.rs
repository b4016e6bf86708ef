//! Keeps a session with one guardian, and turns its frames into statements that can stand alone.

use std::{
    convert::Infallible,
    net::Ipv4Addr,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_macros::select;
use commonware_runtime::{Sink, Stream};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    Attested, Federation, GuardianId, Nonce, Notice, Query, Reply, decode, encode,
    limits::FRAME_BYTES_MAX, price::repeated,
};
use harbormint_transport::{
    fair::{Allowance, Budget},
    session::{self, Receiver, Sender},
};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};
use tracing::{debug, warn};

use super::{price, readiness::Ready};
use crate::{
    Direction, Runtime, Tap,
    limits::{
        BACK_SOON_TIMEOUT, PING_INTERVAL, READY_INTERVAL, READY_SILENCE_MAX, REDIAL_DELAY_MAX,
        REDIAL_DELAY_MIN, SILENCE_TIMEOUT, UNASKED_BUDGET, UNREAD_FRAMES_MAX, UNSENT_BYTES_MAX,
        WRITE_GAP, WRITE_QUERIES_MAX,
    },
    set::Set,
};

pub struct Link {
    pub federation: Arc<Federation>,
    pub guardian: GuardianId,
    /// It overrides the guardian's own.
    pub address: Option<String>,
    pub identity: Option<Arc<SigningKey>>,
    pub queries_max: usize,
    pub tap: Option<Tap>,
    pub unverified: Arc<Notify>,
    /// Until then it is as if the guardian had said that it will be back soon.
    pub awaited_until: Option<SystemTime>,
    pub news: Box<dyn Fn(News) + Send + Sync>,
    /// The guardians that say that they are ready, if we ask. Each link keeps its own guardian's part.
    pub ready: Option<watch::Sender<Ready>>,
}

/// What a link tells the event loop.
pub enum News {
    Connected(Session),
    Disconnected,
    Unreachable,
    /// The link reads no further while the event loop holds too many of these permits.
    Statements(Vec<Attested>, OwnedSemaphorePermit),
    Notices(Vec<Notice>, OwnedSemaphorePermit),
}

/// The event loop's end of a session. Dropping it hangs up.
pub struct Session {
    queries: mpsc::Sender<Unsent>,
    unsent_bytes: Arc<Semaphore>,
    _hang_up: oneshot::Sender<Infallible>,
}

/// A query, the price of its answer, and its part of the bytes that may wait.
type Unsent = (Query, Duration, OwnedSemaphorePermit);

impl Session {
    /// Queues a query whose `answer` has this price. `None` if the guardian is too far behind.
    pub fn send(&self, query: Query, answer: Duration) -> Option<()> {
        let bytes = borsh::object_length(&query).ok()?.try_into().ok()?;
        let bytes = self.unsent_bytes.clone().try_acquire_many_owned(bytes).ok()?;
        self.queries.try_send((query, answer, bytes)).ok()
    }
}

/// Why a session ended.
#[derive(Debug, thiserror::Error)]
enum End {
    #[error(transparent)]
    Transport(#[from] harbormint_transport::Error),
    #[error("the guardian fell silent")]
    Silent,
    #[error("the guardian does not read")]
    Clogged,
    #[error(
        "the guardian sent a frame that is malformed, not signed by it, or from before a handover"
    )]
    Garbled,
}

/// What to log of a failed dial that, unlike most, is likely to fail until somebody acts.
fn lasting(
    guardian: GuardianId,
    address: &str,
    error: &harbormint_transport::Error,
) -> Option<String> {
    use harbormint_transport::Error::{Address, Connect, Version};
    match error {
        Version(mismatch) => Some(format!("refusing guardian {guardian}: {mismatch}")),
        Address(_) | Connect(commonware_runtime::Error::ResolveFailed(_)) => {
            Some(format!("cannot look up guardian {guardian} at {address}: {error}"))
        }
        _ => None,
    }
}

impl Link {
    pub async fn run(self, mut context: impl Runtime) {
        let guardian = self.guardian;
        let namespace = self.federation.id().0;
        let unread = Arc::new(Semaphore::new(UNREAD_FRAMES_MAX));
        let budget = Budget::start(context.child("unasked"), UNASKED_BUDGET);
        let allowance = budget.allowance(Ipv4Addr::UNSPECIFIED.into());
        let mut delay = REDIAL_DELAY_MIN;
        let (mut warned, mut awaited_until) = (None, self.awaited_until);
        loop {
            let (mut dialer, bytes_max) = (context.child("dial"), FRAME_BYTES_MAX as u32);
            let identity = self.federation.guardians()[guardian.index()].identity;
            let me =
                self.identity.clone().unwrap_or_else(|| SigningKey::random(&mut dialer).into());
            let me = &me;
            let dial = |address: String| {
                let dialer = dialer.child("site");
                async move {
                    let dialled =
                        session::dial_as(dialer, &namespace, me, &address, identity, bytes_max);
                    dialled.await.map_err(|error| (address.clone(), error))
                }
            };
            let dialled = match self.address.clone() {
                Some(address) => dial(address).await,
                None => self.federation.reach(guardian, |site| dial(site.client_address)).await,
            };
            match dialled {
                Ok((sender, receiver)) => {
                    warned = None;
                    let steady_at = context.current() + REDIAL_DELAY_MAX;
                    let (end, is_back_soon) =
                        self.converse(&context, sender, receiver, &unread, &allowance).await;
                    awaited_until = is_back_soon
                        .then(|| context.current() + BACK_SOON_TIMEOUT)
                        .or(self.awaited_until);
                    debug!(%guardian, %end, "session ended");
                    self.report(News::Disconnected);
                    self.set_ready(Notice::Ready(false));
                    if context.current() >= steady_at {
                        delay = REDIAL_DELAY_MIN;
                    }
                }
                Err((address, error)) => {
                    debug!(%guardian, %error, "cannot reach guardian");
                    if let Some(warning) = lasting(guardian, &address, &error)
                        && warned.replace(warning.clone()).as_ref() != Some(&warning)
                    {
                        warn!("{warning}");
                    }
                    awaited_until.take_if(|until| context.current() >= *until);
                    if awaited_until.is_some() {
                        delay = REDIAL_DELAY_MIN;
                    } else {
                        self.report(News::Unreachable);
                    }
                }
            }
            // Clients that lost a guardian together should not all come back together.
            let jitter = Duration::from_micros(context.next_u64() % delay.as_micros() as u64);
            context.sleep((delay + jitter) / 2).await;
            delay = REDIAL_DELAY_MAX.min(delay * 2);
        }
    }

    /// Returns why it has ended, and whether the guardian has said that it will be back soon.
    async fn converse(
        &self,
        context: &impl Runtime,
        sender: Sender<impl Sink>,
        receiver: Receiver<impl Stream>,
        unread: &Arc<Semaphore>,
        allowance: &Allowance,
    ) -> (End, bool) {
        let mut is_back_soon = false;
        let (queries, queue) = mpsc::channel(self.queries_max);
        let (hang_up, hung_up) = oneshot::channel();
        let unsent_bytes = Arc::new(Semaphore::new(UNSENT_BYTES_MAX));
        self.report(News::Connected(Session { queries, unsent_bytes, _hang_up: hang_up }));
        let Err(end) = select! {
            _ = hung_up => Err(End::Clogged),
            end = self.write(context, sender, queue, allowance) => end,
            end = self.read(context, receiver, unread, allowance, &mut is_back_soon) => end,
        };
        (end, is_back_soon)
    }

    async fn write(
        &self,
        context: &impl Runtime,
        mut sender: Sender<impl Sink>,
        mut queue: mpsc::Receiver<Unsent>,
        allowance: &Allowance,
    ) -> Result<Infallible, End> {
        let (mut queries, mut queued) = (Vec::new(), Vec::new());
        let mut ping = Box::pin(context.sleep(PING_INTERVAL));
        let ready_timer = |delay| async move {
            match self.ready {
                Some(_) => context.sleep(delay).await,
                None => std::future::pending().await,
            }
        };
        if self.ready.is_some() {
            self.send(&mut sender, &[Query::ExplainReadiness]).await?;
        }
        let mut ask_ready = Box::pin(ready_timer(Duration::ZERO));
        loop {
            select! {
                _ = &mut ask_ready => {
                    queries.push(Query::Ready);
                    ask_ready.set(ready_timer(READY_INTERVAL));
                },
                _ = &mut ping => {
                    // A read of nothing, which a live guardian answers even if the mint has stalled.
                    queries.push(Query::Check { nonce: Nonce([0; 32]), serials: Vec::new() });
                    ping.set(context.sleep(PING_INTERVAL));
                },
                count = queue.recv_many(&mut queued, WRITE_QUERIES_MAX) => {
                    if count == 0 {
                        return Err(End::Clogged);
                    }
                    allowance.earn(queued.iter().map(|(_, answer, _)| answer).sum());
                    queries.extend(queued.drain(..).map(|(query, ..)| query));
                },
            }
            self.send(&mut sender, &queries).await?;
            queries.clear();
            // Each frame costs a system call and a wake-up, here and at the guardian.
            if queue.len() < WRITE_QUERIES_MAX {
                context.sleep(WRITE_GAP).await;
            }
        }
    }

    async fn send(&self, sender: &mut Sender<impl Sink>, queries: &[Query]) -> Result<(), End> {
        let mut frames = Vec::new();
        for together in queries.chunk_by(|a, b| !a.needs_own_frame() && !b.needs_own_frame()) {
            pack(together, &mut frames);
        }
        for frame in frames {
            self.show(Direction::Sent, &frame);
            sender.send(frame).await?;
        }
        Ok(())
    }

    async fn read(
        &self,
        context: &impl Runtime,
        mut receiver: Receiver<impl Stream>,
        unread: &Arc<Semaphore>,
        allowance: &Allowance,
        is_back_soon: &mut bool,
    ) -> Result<Infallible, End> {
        loop {
            let permit = unread.clone().acquire_owned().await.expect("it is never closed");
            let silence = async {
                context.sleep(READY_SILENCE_MAX).await;
                self.set_ready(Notice::Ready(false));
                context.sleep(SILENCE_TIMEOUT - READY_SILENCE_MAX).await;
            };
            let frame = select! {
                frame = receiver.recv() => frame?,
                () = silence => return Err(End::Silent),
            };
            self.show(Direction::Received, &frame);
            let mut reply = decode(&frame).map_err(|_| End::Garbled)?;
            let mut price = price::reply(&reply, frame.len());
            if let Reply::Bulletin(bulletin) = &mut reply {
                price += repeated(bulletin.unabridge().ok_or(End::Garbled)?);
            }
            drop(allowance.pay(price).await);
            self.report(match reply {
                Reply::Notices(notices) => {
                    if let Some(said) = notices
                        .iter()
                        .rfind(|it| matches!(it, Notice::Ready(_) | Notice::OnlySigns))
                    {
                        self.set_ready(*said);
                    }
                    *is_back_soon |= notices.contains(&Notice::BackSoon);
                    News::Notices(notices, permit)
                }
                Reply::Bulletin(bulletin) => {
                    let open = bulletin.open(&self.federation);
                    let own = open.filter(|open| open.header().guardian == self.guardian);
                    let own = own.filter(|it| self.federation.is_current(&it.header().mark));
                    if own.is_none() {
                        self.unverified.notify_one();
                    }
                    News::Statements(own.ok_or(End::Garbled)?.into_attested(), permit)
                }
            });
        }
    }

    fn set_ready(&self, said: Notice) {
        let Some(ready) = &self.ready else { return };
        ready.send_modify(|Ready { signing, admitting, .. }| {
            let put = |set: &mut Set, is_in| match is_in {
                true => _ = set.insert(self.guardian),
                false => set.remove(self.guardian),
            };
            put(signing, said != Notice::Ready(false));
            put(admitting, said == Notice::Ready(true));
        });
    }

    fn show(&self, direction: Direction, frame: &[u8]) {
        if let Some(tap) = &self.tap {
            tap(self.guardian, direction, frame);
        }
    }

    fn report(&self, news: News) {
        (self.news)(news);
    }
}

/// Encodes `queries`, in order, as frames that keep to the limit.
fn pack(queries: &[Query], frames: &mut Vec<Vec<u8>>) {
    let frame = encode(queries);
    if frame.len() <= FRAME_BYTES_MAX {
        frames.push(frame);
    } else if queries.len() > 1 {
        let (left, right) = queries.split_at(queries.len() / 2);
        pack(left, frames);
        pack(right, frames);
    } else {
        debug!(bytes = frame.len(), "a proof is too large to send");
    }
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::{Serial, limits::READ_ITEMS_MAX};

    use super::*;

    #[test]
    fn what_waits_for_a_guardian_that_does_not_read_is_bounded_in_bytes() {
        let ((queries, mut queue), _hang_up) = (mpsc::channel(1_000), oneshot::channel().0);
        let session = Session { queries, unsent_bytes: Semaphore::new(100 << 10).into(), _hang_up };
        let serials = vec![Serial([0; 32]); READ_ITEMS_MAX];
        let read = Query::Check { nonce: Nonce([0; 32]), serials };
        let fill = || std::iter::from_fn(|| session.send(read.clone(), Duration::ZERO)).count();
        assert_eq!(fill(), 12);
        drop(queue.try_recv());
        assert_eq!(fill(), 1);
    }
}
