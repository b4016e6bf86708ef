//! The one task that owns the client's state. It routes events, and waits for nothing else.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
    time::SystemTime,
};

use commonware_macros::select;
use commonware_runtime::telemetry::metrics::GaugeExt;
use commonware_utils::sync::Mutex;
use harbormint_protocol::{
    Attested, Digest, Federation, GuardianId, Notice, Proof, Query, Rejection, RequestId,
    Statement, Topic,
};
use tokio::sync::{mpsc, watch};
use tracing::debug;

use crate::{
    Config, Conviction, Error, Runtime,
    backlog::Backlog,
    caller::{Caller, tell_all},
    context::Context,
    doubt::{Doubt, resolve},
    eras::Eras,
    event::{Call, Event},
    evidence::{Evidence, Said},
    heads::Heads,
    limits::{
        BATCH_GAP, CROSS_CHECK_DELAY, CROSS_CHECK_GAP, DOUBTS_MAX, EVENTS_PER_TURN_MAX, LINGER,
        RETRY_AFTER, SWEEP_ALL_MAX, SWEEP_INTERVAL, TURN_GAP, WRITE_QUERIES_MAX,
    },
    link::{Link, News},
    metrics::Metrics,
    owed::Owed,
    pace::Pace,
    pending_requests::PendingRequests,
    poll::{self, Poll},
    readiness::{Ready, Service},
    receipts::Receipts,
    sessions::{Sessions, State},
    shares::{self, Combination, Lies},
    signers::Signers,
    submission::Submission,
    throttle::Throttle,
};

/// The ends of the event loop's channels that a [`Quorum`](crate::Quorum) holds.
pub struct Started {
    /// Bounded by its senders: each call holds a slot, each frame a permit, each result a worker.
    pub events: mpsc::UnboundedSender<Event>,
    pub connected: watch::Receiver<usize>,
    pub ready: watch::Receiver<Ready>,
    pub convictions: watch::Receiver<Vec<Conviction>>,
    pub throttle: Arc<Mutex<Throttle>>,
}

struct EventLoop<E> {
    runtime: E,
    context: Context,
    requests: PendingRequests,
    polls: BTreeMap<Digest, Poll>,
    heads: Heads,
    eras: Eras,
    throttle: Arc<Mutex<Throttle>>,
    finishers: Vec<Caller<()>>,
    lingering_max: usize,
    is_gateway: bool,
    sweep_at: SystemTime,
    events: mpsc::UnboundedSender<Event>,
    connected: watch::Sender<usize>,
}

pub fn start(runtime: impl Runtime, config: Config) -> Started {
    let (events, inbox) = mpsc::unbounded_channel();
    let (connected, convictions) = (watch::Sender::new(0), watch::Sender::new(Vec::new()));
    let throttle = Arc::new(Mutex::new(Throttle::new(runtime.current())));
    let ready = watch::Sender::new(Ready::default());
    let started = Started {
        events: events.clone(),
        connected: connected.subscribe(),
        ready: ready.subscribe(),
        convictions: convictions.subscribe(),
        throttle: throttle.clone(),
    };
    runtime.spawn(move |mut runtime| {
        let Config {
            federation,
            addresses,
            identity,
            workers,
            calls_max,
            timeout,
            hold,
            asks_ready,
            tap,
            shown,
        } = config;
        for guardian in federation.guardian_ids() {
            let link = Link {
                federation: federation.clone(),
                guardian,
                address: addresses.get(&guardian).cloned(),
                identity: identity.clone(),
                // A new session must take a question about every call, and every proof.
                queries_max: 2 * calls_max + WRITE_QUERIES_MAX,
                tap: tap.clone(),
                events: events.clone(),
                ready: asks_ready.then(|| ready.clone()),
            };
            runtime.child("link").spawn(|runtime| link.run(runtime));
        }
        let (n, t, workers, now) =
            (federation.n(), federation.t(), workers.get(), runtime.current());
        let context = Context {
            federation,
            now,
            timeout,
            hold,
            linger: LINGER,
            sessions: Sessions::new(n),
            owed: Owed::new(n),
            pace: Pace::new(n, runtime.next_u32() as usize),
            service: Service::new(ready),
            signers: Signers::new(n, t),
            evidence: Evidence::new(n, convictions),
            receipts: Receipts::new(shown.map(|shown| *shown)),
            combinations: Backlog::new(calls_max, workers, BATCH_GAP),
            cross_checks: Backlog::new(calls_max, workers.div_ceil(2), CROSS_CHECK_GAP),
            doubts: Backlog::new(DOUBTS_MAX, workers.div_ceil(4), BATCH_GAP),
            metrics: Metrics::new(&runtime),
        };
        let event_loop = EventLoop {
            runtime,
            context,
            requests: PendingRequests::default(),
            polls: BTreeMap::new(),
            heads: Heads::new(n),
            eras: Eras::new(n),
            throttle,
            finishers: Vec::new(),
            lingering_max: calls_max,
            is_gateway: !hold.is_zero(),
            sweep_at: now,
            events,
            connected,
        };
        event_loop.run(inbox)
    });
    started
}

impl<E: Runtime> EventLoop<E> {
    async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<Event>) {
        let mut events = Vec::new();
        loop {
            let receive = inbox.recv_many(&mut events, EVENTS_PER_TURN_MAX);
            match self.wake_at() {
                Some(time) => select! {
                    _ = receive => {},
                    _ = self.runtime.sleep_until(time) => {},
                },
                None => _ = receive.await,
            }
            self.context.now = self.runtime.current();
            let was_full = events.len() == EVENTS_PER_TURN_MAX;
            for event in events.drain(..) {
                match event {
                    Event::Stop => return,
                    Event::Call(call) => self.call(call),
                    Event::Link(guardian, news) => self.news(guardian, news),
                    Event::Combined(combinations, lies) => self.combined(combinations, lies),
                    Event::CrossChecked(lies) => {
                        self.context.cross_checks.done();
                        self.convict(lies.proofs);
                    }
                    Event::Resolved(verdicts) => self.resolved(verdicts),
                    Event::Furthest(asker) => _ = asker.send(self.context.receipts.furthest()),
                }
            }
            if self.context.now >= self.sweep_at {
                self.sweep();
            }
            self.dispatch();
            if self.is_idle() {
                // No sweep is coming, and the gauges would keep their last values.
                self.sweep();
                tell_all(std::mem::take(&mut self.finishers), Ok(()));
            } else if !was_full && self.requests.len() > SWEEP_ALL_MAX {
                self.runtime.sleep(TURN_GAP).await;
            }
        }
    }

    fn is_idle(&self) -> bool {
        self.requests.is_empty()
            && self.polls.is_empty()
            && self.context.cross_checks.is_idle()
            && !self.eras.is_waiting(&self.context)
    }

    fn wake_at(&self) -> Option<SystemTime> {
        let Context { combinations, cross_checks, doubts, .. } = &self.context;
        let sweep = (!self.is_idle()).then_some(self.sweep_at);
        [sweep, combinations.due(), cross_checks.due(), doubts.due()].into_iter().flatten().min()
    }

    fn call(&mut self, call: Call) {
        let context = &mut self.context;
        let busy = Error::Busy { retry_after: RETRY_AFTER };
        match call {
            Call::Submit { caller, .. } | Call::Collect { caller, .. }
                if !context.has_quorum() || context.combinations.is_full() =>
            {
                caller.tell(Err(busy));
            }
            Call::Poll { caller, .. } if !context.has_quorum() => caller.tell(Err(busy)),
            Call::Accuse { caller, .. } if context.doubts.is_full() => caller.tell(Err(busy)),

            Call::Submit { id, summary, request, route, caller } => {
                let submission = Submission::new(request, route, caller, context);
                self.requests
                    .open(id, summary, context, |pending| pending.add_submission(submission));
            }
            Call::Collect { id, summary, caller } => {
                self.requests.open(id, summary, context, |pending| pending.add_collector(caller));
            }
            Call::Poll { query, caller } => {
                let key = poll::key(&query);
                self.polls.entry(key).or_insert_with(|| Poll::new(query, context));
                self.update_poll(key, |poll, context| poll.add_caller(caller, context));
            }
            Call::Accuse { proof, caller } => {
                context.doubts.push(Doubt::Proof(proof, caller), 1, context.now);
            }
            Call::Finish(caller) => self.finishers.push(caller),
        }
    }

    fn news(&mut self, guardian: GuardianId, news: News) {
        let context = &mut self.context;
        match news {
            News::Connected(session) => {
                context.sessions.set(guardian, State::Connected(session));
                context.owed.begin_session(guardian);
                context.pace.connected(guardian, context.now);
                context.sessions.send(guardian, Query::ExplainPauses);
                context.sessions.send(guardian, Query::DivideShares);
                // The guardian may have lost its disk since it was last told.
                if let Some(receipt) = context.receipts.furthest() {
                    context.sessions.send(guardian, Query::Show(Box::new(receipt)));
                }
                for proof in context.evidence.proofs() {
                    context.sessions.send(guardian, Query::Accuse(Box::new(proof)));
                }
                self.eras.ask(guardian, context);
                self.requests.wake_all(|_| ());
                self.sweep_at = context.now;
            }
            News::Disconnected => {
                context.sessions.set(guardian, State::Dialling);
                context.service.lost_session(guardian, context.federation.f());
                self.requests.wake_all(|e| e.lost_session(guardian, context.now));
                self.polls.values_mut().for_each(|poll| poll.lost_session(guardian));
                self.sweep_at = context.now;
            }
            News::Unreachable => {
                context.sessions.set(guardian, State::Unreachable);
                if !context.has_quorum() {
                    self.requests.wake_all(|_| ());
                }
            }
            News::Statements(statements, _permit) => {
                self.eras.note(&statements[0], context);
                let proofs = self.heads.note(&statements, context.now, context.federation.f());
                self.convict(proofs);
                self.hear(statements);
            }
            News::Notices(notices, _permit) => {
                notices.into_iter().for_each(|notice| self.notice(guardian, notice));
            }
        }
    }

    fn hear(&mut self, statements: Vec<Attested>) {
        let at = self.context.now;
        let mut rest = statements.into_iter().map(|attested| Said { attested, at }).peekable();
        while let Some(said) = rest.next() {
            if let Some(id) = said.request() {
                // An acceptance comes with its shares.
                self.requests.update(id, &mut self.context, |pending, context| {
                    pending.hear(said, context);
                    if let Some(said) = rest.next_if(|next| next.request() == Some(id)) {
                        pending.hear(said, context);
                    }
                });
            } else if let Statement::Open(open) = *said.statement() {
                self.eras.hear(open, said.attested.attestation, &mut self.context);
            } else if let Some(key) = poll::key_of(said.statement()) {
                if let Statement::Deposited(deposit) = said.statement() {
                    self.context.owed.hear(said.guardian(), deposit.transfer);
                }
                self.context.sessions.measured(said.guardian(), said.statement(), at);
                self.update_poll(key, |poll, context| poll.hear(said, context));
            }
        }
    }

    fn notice(&mut self, guardian: GuardianId, notice: Notice) {
        match notice {
            Notice::Rejected { id, .. }
            | Notice::Busy { id, .. }
            | Notice::Known(id)
            | Notice::AskAgain(Topic::Request(id))
            | Notice::Paused(Topic::Request(id))
            | Notice::NoPayoutRoom(id) => {
                self.requests.update(id, &mut self.context, |pending, context| {
                    pending.notice(guardian, notice, context)
                });
            }
            Notice::Paused(Topic::Deposit(transfer)) => {
                self.context.owed.hear(guardian, transfer);
                let key = poll::key(&Query::AttestDeposit(transfer));
                self.update_poll(key, |poll, context| poll.pause(guardian, context));
            }
            Notice::Paused(Topic::Read(_)) => {}
            Notice::NoSuchDeposit(transfer) => {
                if self.context.owed.hear_denial(guardian, transfer) {
                    let key = poll::key(&Query::AttestDeposit(transfer));
                    self.update_poll(key, |poll, context| poll.deny(guardian, context));
                }
            }
            Notice::Unreadable(rejection) => debug!(%guardian, %rejection, "query not understood"),
            // Polls are renewed in any case, and to hurry would add to the guardian's load.
            Notice::AskAgain(Topic::Read(_)) => {}
            Notice::AskAgain(Topic::Deposit(transfer)) => {
                self.context.owed.hear(guardian, transfer);
            }
            // The link has noted it.
            Notice::Ready(_) | Notice::OnlySigns => {}
        }
    }

    fn combined(&mut self, combinations: Vec<(RequestId, Combination)>, lies: Lies) {
        self.context.combinations.done();
        self.throttle.lock().served(combinations.len());
        self.context.metrics.spoiled_batches.inc_by(u64::from(!lies.proofs.is_empty()));
        self.convict(lies.proofs);
        for (id, combination) in combinations {
            self.requests.update(id, &mut self.context, |pending, context| {
                pending.combined(combination, lies.liars, context)
            });
        }
    }

    fn resolved(&mut self, verdicts: Vec<(Doubt, Result<(), Rejection>)>) {
        self.context.doubts.done();
        for (doubt, verdict) in verdicts {
            match doubt {
                Doubt::Request(id, request) => {
                    self.requests.update(id, &mut self.context, |pending, context| {
                        pending.verified(&request, verdict, context)
                    });
                }
                Doubt::Proof(proof, caller) => {
                    // No ban: the proof may be old, and anyone could show it again and again.
                    if verdict.is_ok() {
                        self.context.publish(*proof, self.context.now);
                    }
                    caller.tell(verdict.map_err(Error::from));
                }
            }
        }
    }

    fn convict(&mut self, proofs: Vec<(Proof, SystemTime)>) {
        let banned = self.context.banned();
        proofs.into_iter().for_each(|(proof, lied_at)| self.context.convict(proof, lied_at));
        // The requests that count on a liar need a spare.
        if self.context.banned() != banned {
            self.requests.wake_all(|_| ());
            self.sweep_at = self.context.now;
        }
    }

    fn update_poll(&mut self, key: Digest, change: impl FnOnce(&mut Poll, &mut Context)) {
        if let Entry::Occupied(mut entry) = self.polls.entry(key) {
            change(entry.get_mut(), &mut self.context);
            if !entry.get().is_crowded() && !entry.get_mut().advance(&mut self.context) {
                entry.remove();
            }
        }
    }

    /// Lets everything that waits look at the clock and at the sessions.
    fn sweep(&mut self) {
        let context = &mut self.context;
        self.sweep_at = context.now + SWEEP_INTERVAL;
        context.signers.review();
        let mut lingering = self.requests.sweep(context);
        self.polls.retain(|_, poll| {
            let goes_on = poll.advance(context);
            lingering += usize::from(goes_on && poll.is_answered());
            goes_on
        });
        // A silent guardian must not make us keep everything that it owes.
        context.linger = if lingering > self.lingering_max { CROSS_CHECK_DELAY } else { LINGER };

        let connected = context.sessions.connected().len();
        self.connected.send_if_modified(|old| std::mem::replace(old, connected) != connected);
        let waiting = self.requests.len() + self.polls.len() - lingering;
        if self.is_gateway && waiting > 0 {
            context.sessions.measure(context.now);
        }
        let mut throttle = self.throttle.lock();
        throttle.expect(context.pace.latency());
        throttle.observe(context.now, context.is_strained(), waiting);
        let metrics = &context.metrics;
        let _ = metrics.limit.try_set(throttle.limit().unwrap_or(0));
        let _ = metrics.connected.try_set(connected);
        let _ = metrics.banned.try_set(context.banned().len());
        let _ = metrics.waiting.try_set(waiting);
        let _ =
            metrics.backlog_delay_ms.try_set(context.combinations.delay(context.now).as_millis());
    }

    /// Gives the batches that are due to workers.
    fn dispatch(&mut self) {
        let (now, banned) = (self.context.now, self.context.banned());
        while let Some(ids) = self.context.combinations.take(now) {
            let gathered = |id| self.requests.gathered(id, &self.context);
            let batch: Vec<_> = ids.iter().filter_map(gathered).collect();
            self.context.metrics.batches.inc();
            self.context.metrics.combined.inc_by(batch.len() as u64);
            self.work(move |federation, rng| {
                let (combinations, lies) = shares::combine(federation, &batch, banned, rng);
                Event::Combined(combinations, lies)
            });
        }
        while let Some(batch) = self.context.cross_checks.take(now) {
            self.work(move |federation, _| {
                Event::CrossChecked(shares::cross_check(federation, &batch, banned))
            });
        }
        while let Some(batch) = self.context.doubts.take(now) {
            self.work(move |federation, rng| Event::Resolved(resolve(federation, batch, rng)));
        }
    }

    fn work(&self, job: impl FnOnce(&Federation, &mut E) -> Event + Send + 'static) {
        let (federation, events) = (self.context.federation.clone(), self.events.clone());
        self.runtime.child("worker").shared(true).spawn(move |mut runtime| async move {
            // The event loop may have stopped meanwhile.
            let _ = events.send(job(&federation, &mut runtime));
        });
    }
}
