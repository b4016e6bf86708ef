//! The mint, reached through a session with each guardian.

mod event;
mod event_loop;
mod resize;

use std::sync::Arc;

use commonware_utils::sync::Mutex;
use harbormint_protocol::{
    Attested, Certificate, Deposit, Federation, Nonce, NoticePage, Proof, Query, Rejection,
    Request, Serial, ShownReceipt, Statement, Summary, Tag, TransferId,
    limits::{FRAME_BYTES_MAX, OUTPUTS_MAX, READ_ITEMS_MAX, REQUEST_BYTES_MAX},
};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};

use self::event::{Call, Event};
use crate::{
    Answer, Attempt, Config, Conviction, Error, Issued, Mint, Readings, Route, Runtime,
    caller::Caller, limits::RETRY_AFTER, session::readiness::Ready, throttle::Throttle,
};

/// Asks the guardians, and returns only answers that it has verified.
///
/// Clones share their sessions, which end when the last clone is dropped.
#[derive(Clone)]
pub struct Quorum(Arc<Handle>);

struct Handle {
    federation: Arc<Federation>,
    events: mpsc::UnboundedSender<Event>,
    throttle: Arc<Mutex<Throttle>>,
    calls_max: usize,
    submits: Arc<Semaphore>,
    /// Apart from the others, because asking for what does not exist is free and takes longest.
    collects: Arc<Semaphore>,
    /// Apart too, because they all wait while the reserve is down.
    deposits: Arc<Semaphore>,
    other_calls: Arc<Semaphore>,
    connected: watch::Receiver<usize>,
    ready: watch::Receiver<Ready>,
    convictions: watch::Receiver<Vec<Conviction>>,
    /// Random, for reads whose answers do not matter.
    nonce: Nonce,
}

impl Quorum {
    /// Starts dialling the guardians. Calls can be made at once.
    pub fn start(mut context: impl Runtime, config: Config) -> Self {
        let mut nonce = Nonce([0; 32]);
        context.fill_bytes(&mut nonce.0);
        let (federation, calls_max) = (config.federation.clone(), config.calls_max);
        let event_loop::Started { events, connected, ready, convictions, throttle } =
            event_loop::start(context, config);
        Self(Arc::new(Handle {
            federation,
            events,
            throttle,
            calls_max,
            submits: Arc::new(Semaphore::new(calls_max)),
            collects: Arc::new(Semaphore::new(calls_max.div_ceil(4))),
            deposits: Arc::new(Semaphore::new(calls_max.div_ceil(4))),
            other_calls: Arc::new(Semaphore::new(calls_max)),
            connected,
            ready,
            convictions,
            nonce,
        }))
    }

    /// Whose guardians these are.
    pub fn federation(&self) -> &Arc<Federation> {
        &self.0.federation
    }

    /// Whether the mint has room for one more request. It costs next to nothing.
    ///
    /// Whoever calls for many members asks this before each call that brings signatures.
    pub fn admit(&self, attempt: Attempt) -> Result<(), Error> {
        let in_flight = self.0.calls_max - self.0.submits.available_permits();
        self.0.throttle.lock().admit(attempt, in_flight)
    }

    /// [`Mint::submit`], with a say in which guardian gets the request first.
    pub async fn submit_via(&self, request: Arc<Request>, route: Route) -> Result<Answer, Error> {
        require_size(&request, REQUEST_BYTES_MAX)?;
        request.check_shape(self.federation())?;
        let summary = request.summary();
        let id = summary.id(self.federation().id());
        self.call(&self.0.submits, |caller| Call::Submit { id, summary, request, route, caller })
            .await
    }

    /// How many guardians there is a session with.
    pub fn connected(&self) -> usize {
        *self.0.connected.borrow()
    }

    /// How many of them say that they are ready, given [`Config::asks_ready`]. The mint needs t.
    ///
    /// It leaves out those for want of whose shares the client's own requests get no notes.
    pub fn ready(&self) -> usize {
        self.0.ready.borrow().signers()
    }

    /// How many of those also take new requests. The mint needs f + 1.
    pub fn admitting(&self) -> usize {
        self.0.ready.borrow().admitting.len()
    }

    /// Waits until there are sessions with `count` guardians.
    pub async fn wait_connected(&self, count: usize) -> Result<(), Error> {
        let mut connected = self.0.connected.clone();
        connected.wait_for(|connected| *connected >= count).await.map(drop).map_err(|_| stopped())
    }

    /// The first proof of each offence by each guardian, oldest first.
    pub fn convictions(&self) -> Vec<Conviction> {
        self.0.convictions.borrow().clone()
    }

    /// The receipt that each new session is shown. A later run can be given it as [`Config::shown`].
    pub async fn furthest_receipt(&self) -> Result<Option<ShownReceipt>, Error> {
        let (asker, answer) = oneshot::channel();
        self.0.events.send(Event::Furthest(asker)).map_err(|_| stopped())?;
        answer.await.map_err(|_| stopped())
    }

    /// Waits until late shares are checked and any proof has reached the guardians.
    ///
    /// For a program that has had all its answers and is about to exit.
    pub async fn finish(&self) -> Result<(), Error> {
        self.call(&self.0.other_calls, Call::Finish).await?;
        let none = self.0.convictions.borrow().is_empty();
        if none { Ok(()) } else { self.round_trip().await }
    }

    /// Sessions keep their order, so whoever answers this has all that was sent before.
    async fn round_trip(&self) -> Result<(), Error> {
        self.check(self.0.nonce, vec![Serial(self.0.nonce.0)]).await.map(drop)
    }

    async fn read(&self, items: usize, query: Query) -> Result<Readings, Error> {
        match items {
            0 => Ok(Readings(Vec::new())),
            1..=READ_ITEMS_MAX => self.poll(&self.0.other_calls, query).await.map(Readings),
            _ => Err(Rejection::TooManyItems.into()),
        }
    }

    async fn poll(&self, slots: &Arc<Semaphore>, query: Query) -> Result<Vec<Attested>, Error> {
        self.call(slots, |caller| Call::Poll { query, caller }).await
    }

    async fn call<T>(
        &self,
        slots: &Arc<Semaphore>,
        call: impl FnOnce(Caller<T>) -> Call,
    ) -> Result<T, Error> {
        let slot = slots.clone().try_acquire_owned();
        let (caller, result) =
            Caller::new(slot.map_err(|_| Error::Busy { retry_after: RETRY_AFTER })?);
        self.0.events.send(Event::Call(call(caller))).map_err(|_| stopped())?;
        result.await.map_err(|_| stopped())?
    }
}

impl Mint for Quorum {
    async fn submit(&self, request: Arc<Request>) -> Result<Answer, Error> {
        self.submit_via(request, Route::Any).await
    }

    async fn collect(&self, summary: Summary) -> Result<Issued, Error> {
        if summary.terms.outputs.len() > OUTPUTS_MAX {
            return Err(Rejection::TooManyOutputs.into());
        }
        self.federation().keyset(summary.terms.keyset).ok_or(Rejection::UnknownKeyset)?;
        let id = summary.id(self.federation().id());
        let call = |caller| Call::Collect { id, summary, caller };
        match self.call(&self.0.collects, call).await? {
            Answer::Issued(issued) => Ok(issued),
            Answer::Refused(_) => Err(Error::Unknown("there is nothing to collect".into())),
        }
    }

    async fn check(&self, nonce: Nonce, serials: Vec<Serial>) -> Result<Readings, Error> {
        self.read(serials.len(), Query::Check { nonce, serials }).await
    }

    async fn find(&self, nonce: Nonce, tags: Vec<Tag>) -> Result<Readings, Error> {
        self.read(tags.len(), Query::Find { nonce, tags }).await
    }

    async fn recall(&self, nonce: Nonce, tags: Vec<Tag>) -> Result<Readings, Error> {
        self.read(tags.len(), Query::Recall { nonce, tags }).await
    }

    async fn list(&self, nonce: Nonce, page: NoticePage) -> Result<Readings, Error> {
        self.poll(&self.0.other_calls, Query::List { nonce, page }).await.map(Readings)
    }

    async fn attest_deposit(&self, transfer: TransferId) -> Result<Certificate<Deposit>, Error> {
        let agreed = self.poll(&self.0.deposits, Query::AttestDeposit(transfer)).await?;
        let Statement::Deposited(deposit) = agreed[0].statement else {
            unreachable!("a poll is settled only by statements that answer it")
        };
        Ok(Certificate::new(deposit, agreed.into_iter().map(|a| a.attestation).collect()))
    }

    async fn accuse(&self, proof: Proof) -> Result<(), Error> {
        let proof = Box::new(proof);
        require_size(&vec![Query::Accuse(proof.clone())], FRAME_BYTES_MAX)?;
        self.call(&self.0.other_calls, |caller| Call::Accuse { proof, caller }).await?;
        self.round_trip().await
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        // The event loop may have been stopped with its runtime.
        let _ = self.events.send(Event::Stop);
    }
}

fn require_size(value: &impl borsh::BorshSerialize, bytes_max: usize) -> Result<(), Rejection> {
    let fits = borsh::object_length(value).is_ok_and(|bytes| bytes <= bytes_max);
    fits.then_some(()).ok_or(Rejection::TooLarge)
}

fn stopped() -> Error {
    Error::Unknown("the client has stopped".into())
}
