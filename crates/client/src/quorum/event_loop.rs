//! The one task that owns the client's state. It routes events, and waits for nothing else.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_macros::select;
use commonware_runtime::telemetry::metrics::GaugeExt;
use commonware_utils::sync::Mutex;
use harbormint_protocol::{
    Attested, Federation, GuardianId, Notice, Proof, Query, Rejection, RequestId, Statement, Topic,
};
use tokio::sync::{mpsc, watch};
use tracing::debug;

use super::{
    event::{Call, Event},
    resize::{Inbox, for_each_size},
};
use crate::{
    Config, Conviction, Error, Runtime,
    caller::{Caller, Timeouts, tell_all},
    evidence::{
        Evidence, Said,
        eras::Eras,
        heads::Heads,
        receipts::{self, Receipts},
    },
    limits::{
        BACK_SOON_TIMEOUT, BACKLOG_DELAY_TOLERATED, CROSS_CHECK_DELAY, EVENTS_PER_TURN_MAX, LINGER,
        RETRY_AFTER, SWEEP_ALL_MAX, SWEEP_INTERVAL, TURN_GAP, WRITE_QUERIES_MAX,
    },
    metrics::Metrics,
    poll::{self, Polls},
    request::{PendingRequest, Requests, Shared, Submission},
    routing::{Pace, Signers},
    session::{
        Sessions, State,
        link::{Link, News},
        readiness::{Ready, Service},
    },
    throttle::Throttle,
    work::{
        Backlogs,
        doubt::{Doubt, resolve},
        shares::{self, Combination, Lies},
    },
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
    federation: Arc<Federation>,
    /// When this turn began.
    now: SystemTime,
    sessions: Sessions,
    requests: Requests,
    polls: Polls,
    evidence: Evidence,
    heads: Heads,
    eras: Eras,
    throttle: Arc<Mutex<Throttle>>,
    finishers: Vec<Caller<()>>,
    lingering_max: usize,
    /// How long a request waits for busy guardians. Only at a gateway is it more than zero.
    hold: Duration,
    sweep_at: SystemTime,
    events: mpsc::UnboundedSender<Event>,
    connected: watch::Sender<usize>,
    metrics: Metrics,
}

pub fn start<E: Runtime>(runtime: E, config: Config) -> Started {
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
    let metrics = Metrics::new(&runtime);
    let own_events = events.clone();
    let run = move |mut runtime: E, config: Config, inbox: Inbox, has_resized: bool| {
        let (events, connected, convictions) =
            (events.clone(), connected.clone(), convictions.clone());
        let (ready, throttle, metrics) = (ready.clone(), throttle.clone(), metrics.clone());
        connected.send_replace(0);
        convictions.send_replace(Vec::new());
        ready.send_replace(Ready::default());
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
            unverified,
        } = config;
        // After a change of size, all guardians start again.
        let awaited_until = has_resized.then(|| runtime.current() + BACK_SOON_TIMEOUT);
        for guardian in federation.guardian_ids() {
            let events = events.clone();
            let link = Link {
                federation: federation.clone(),
                guardian,
                address: addresses.get(&guardian).cloned(),
                identity: identity.clone(),
                // A new session must take a question about every call, and every proof.
                queries_max: 3 * calls_max + WRITE_QUERIES_MAX,
                tap: tap.clone(),
                unverified: unverified.clone(),
                awaited_until,
                // If the event loop has ended, the link is about to.
                news: Box::new(move |news| _ = events.send(Event::Link(guardian, news))),
                ready: asks_ready.then(|| ready.clone()),
            };
            runtime.child("link").spawn(|runtime| link.run(runtime));
        }
        let (n, t, workers, now) =
            (federation.n(), federation.t(), workers.get(), runtime.current());
        let timeouts =
            Timeouts { call: timeout, linger: LINGER, callers_seen: metrics.callers_seen.clone() };
        let requests = Requests::new(Shared {
            federation: federation.clone(),
            timeouts: timeouts.clone(),
            pace: Pace::new(n, runtime.next_u32() as usize),
            signers: Signers::new(n, t),
            service: Service::new(ready),
            receipts: Receipts::new(shown.map(|shown| *shown)),
            backlogs: Backlogs::new(calls_max, workers),
            metrics: metrics.clone(),
        });
        let event_loop = EventLoop {
            runtime,
            now,
            sessions: Sessions::new(n),
            requests,
            polls: Polls::new(federation.clone(), timeouts),
            evidence: Evidence::new(federation.clone(), convictions, metrics.convictions.clone()),
            federation,
            heads: Heads::new(n),
            eras: Eras::new(n),
            throttle,
            finishers: Vec::new(),
            lingering_max: calls_max,
            hold,
            sweep_at: now,
            events,
            connected,
            metrics,
        };
        event_loop.run(inbox)
    };
    runtime.spawn(|runtime| for_each_size(runtime, config, (own_events, inbox), run));
    started
}

impl<E: Runtime> EventLoop<E> {
    /// Gives `inbox` back if a guardian has been added or removed.
    async fn run(mut self, mut inbox: Inbox) -> Option<Inbox> {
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
            if self.federation.is_outgrown() {
                events.into_iter().for_each(|event| _ = self.events.send(event));
                return Some(inbox);
            }
            self.now = self.runtime.current();
            let was_full = events.len() == EVENTS_PER_TURN_MAX;
            for event in events.drain(..) {
                match event {
                    Event::Stop => return None,
                    Event::Call(call) => self.call(call),
                    Event::Link(guardian, news) => self.news(guardian, news),
                    Event::Combined(combinations, lies) => self.combined(combinations, lies),
                    Event::CrossChecked(lies) => {
                        self.requests.shared.backlogs.cross_checks.done();
                        self.convict(lies.proofs);
                    }
                    Event::Resolved(verdicts) => self.resolved(verdicts),
                    Event::Furthest(asker) => {
                        _ = asker.send(self.requests.shared.furthest_receipt())
                    }
                }
            }
            if self.now >= self.sweep_at {
                self.sweep();
            }
            self.dispatch();
            if self.is_idle() {
                // No sweep is coming, and the gauges would keep their last values.
                self.sweep();
                tell_all(std::mem::take(&mut self.finishers), Ok(()));
            } else if !was_full && self.requests.len() + self.polls.len() > SWEEP_ALL_MAX {
                self.runtime.sleep(TURN_GAP).await;
            }
        }
    }

    fn is_idle(&self) -> bool {
        self.requests.is_empty()
            && self.polls.is_empty()
            && self.requests.shared.backlogs.cross_checks.is_idle()
            && !self.eras.is_waiting(self.requests.shared.timeouts.linger, self.now)
    }

    fn wake_at(&self) -> Option<SystemTime> {
        let sweep = (!self.is_idle()).then_some(self.sweep_at);
        sweep.into_iter().chain(self.requests.shared.backlogs.due()).min()
    }

    fn call(&mut self, call: Call) {
        let busy = Error::Busy { retry_after: RETRY_AFTER };
        match call {
            Call::Submit { caller, .. } | Call::Collect { caller, .. }
                if !self.sessions.has_quorum()
                    || self.requests.shared.backlogs.combinations.is_full() =>
            {
                caller.tell(Err(busy));
            }
            Call::Poll { caller, .. } if !self.sessions.has_quorum() => caller.tell(Err(busy)),
            Call::Accuse { caller, .. } if self.requests.shared.backlogs.doubts.is_full() => {
                caller.tell(Err(busy))
            }

            Call::Submit { id, summary, request, route, caller } => {
                let submission = Submission::new(request, route, caller, self.hold, self.now);
                self.requests.open(id, summary, self.now);
                self.update(id, |pending, _| pending.add_submission(submission));
            }
            Call::Collect { id, summary, caller } => {
                self.requests.open(id, summary, self.now);
                self.update(id, |pending, _| pending.add_collector(caller));
            }
            Call::Poll { query, caller } => {
                self.polls.ask(query, caller, &mut self.sessions, self.now)
            }
            Call::Accuse { proof, caller } => {
                self.requests.shared.backlogs.doubts.push(Doubt::Proof(proof, caller), 1, self.now);
            }
            Call::Finish(caller) => self.finishers.push(caller),
        }
    }

    fn news(&mut self, guardian: GuardianId, news: News) {
        match news {
            News::Connected(session) => {
                self.sessions.set(guardian, State::Connected(session));
                self.polls.begin_session(guardian);
                self.requests.shared.pace.connected(guardian, self.now);
                self.sessions.send(guardian, Query::ExplainPauses);
                self.sessions.send(guardian, Query::DivideShares);
                // Only a gateway reads one page for many.
                if !self.hold.is_zero() {
                    self.sessions.send(guardian, Query::Abridge);
                }
                // The guardian may have lost its disk since it was last told.
                if let Some(receipt) = self.requests.shared.furthest_receipt() {
                    for form in receipts::forms(receipt, &self.federation) {
                        self.sessions.send(guardian, Query::Show(Box::new(form)));
                    }
                }
                self.evidence.forget_leavers();
                for proof in self.evidence.proofs() {
                    self.sessions.send(guardian, Query::Accuse(Box::new(proof)));
                }
                self.eras.ask(guardian, &mut self.sessions);
                self.requests.wake_all(|_| ());
                self.sweep_at = self.now;
            }
            News::Disconnected => {
                self.sessions.set(guardian, State::Dialling);
                self.requests.shared.service.lost_session(guardian, self.federation.f());
                self.requests.wake_all(|e| e.lost_session(guardian, self.now));
                self.polls.lost_session(guardian);
                self.sweep_at = self.now;
            }
            News::Unreachable => {
                self.sessions.set(guardian, State::Unreachable);
                if !self.sessions.has_quorum() {
                    self.requests.wake_all(|_| ());
                }
            }
            News::Statements(statements, _permit) => {
                self.eras.note(&statements[0], &mut self.sessions, self.now);
                let proofs = self.heads.note(&statements, self.now, self.federation.f());
                self.convict(proofs);
                self.hear(statements);
            }
            News::Notices(notices, _permit) => {
                notices.into_iter().for_each(|notice| self.notice(guardian, notice));
            }
        }
    }

    fn hear(&mut self, statements: Vec<Attested>) {
        let at = self.now;
        let mut rest = statements.into_iter().map(|attested| Said { attested, at }).peekable();
        while let Some(said) = rest.next() {
            if let Some(id) = said.request() {
                // An acceptance comes with its shares.
                let Self { requests, evidence, sessions, .. } = self;
                requests.update(
                    id,
                    evidence,
                    sessions,
                    at,
                    |pending, shared, evidence, sessions| {
                        pending.hear(said, shared, evidence, sessions);
                        if let Some(said) = rest.next_if(|next| next.request() == Some(id)) {
                            pending.hear(said, shared, evidence, sessions);
                        }
                    },
                );
            } else if let Statement::Open(open) = *said.statement() {
                let proof = self.eras.hear(open, said.attested.attestation, self.federation.t());
                self.prove(proof);
            } else if let Some(key) = poll::key_of(said.statement()) {
                self.sessions.measured(said.guardian(), said.statement(), at);
                let receipts = &mut self.requests.shared.receipts;
                let proofs = self.polls.hear(key, said, receipts, &mut self.sessions);
                self.prove(proofs);
            }
        }
    }

    fn notice(&mut self, guardian: GuardianId, notice: Notice) {
        let now = self.now;
        match notice {
            Notice::Rejected { id, .. }
            | Notice::Busy { id, .. }
            | Notice::Known(id)
            | Notice::AskAgain(Topic::Request(id))
            | Notice::Paused(Topic::Request(id))
            | Notice::NoPayoutRoom(id) => {
                self.update(id, |pending, shared| pending.notice(guardian, notice, shared, now));
            }
            Notice::Paused(Topic::Deposit(transfer)) => {
                self.polls.pause(guardian, transfer, &mut self.sessions, now)
            }
            Notice::Paused(Topic::Read(_)) => {}
            Notice::NoSuchDeposit(transfer) => {
                self.polls.deny(guardian, transfer, &mut self.sessions, now)
            }
            Notice::Unreadable(rejection) => debug!(%guardian, %rejection, "query not understood"),
            // Polls are renewed in any case, and to hurry would add to the guardian's load.
            Notice::AskAgain(Topic::Read(_)) => {}
            Notice::AskAgain(Topic::Deposit(transfer)) => self.polls.put_off(guardian, transfer),
            // The link has noted it.
            Notice::Ready(_) | Notice::OnlySigns | Notice::BackSoon => {}
        }
    }

    fn combined(&mut self, combinations: Vec<(RequestId, Combination)>, lies: Lies) {
        let now = self.now;
        self.requests.shared.backlogs.combinations.done();
        self.throttle.lock().served(combinations.len());
        self.metrics.spoiled_batches.inc_by(u64::from(!lies.proofs.is_empty()));
        self.convict(lies.proofs);
        for (id, combination) in combinations {
            self.update(id, |pending, shared| {
                pending.combined(combination, lies.liars, &mut shared.service, now)
            });
        }
    }

    fn resolved(&mut self, verdicts: Vec<(Doubt, Result<(), Rejection>)>) {
        let now = self.now;
        self.requests.shared.backlogs.doubts.done();
        for (doubt, verdict) in verdicts {
            match doubt {
                Doubt::Request(id, request) => {
                    self.update(id, |pending, shared| {
                        pending.verified(&request, verdict, &mut shared.pace, now)
                    });
                }
                Doubt::Proof(proof, caller) => {
                    // No ban: the proof may be old, and anyone could show it again and again.
                    if verdict.is_ok() {
                        self.evidence.publish(*proof, now, &mut self.sessions, now);
                    }
                    caller.tell(verdict.map_err(Error::from));
                }
            }
        }
    }

    fn convict(&mut self, proofs: Vec<(Proof, SystemTime)>) {
        let banned = self.evidence.banned(self.now);
        self.prove(proofs);
        // The requests that count on a liar need a spare.
        if self.evidence.banned(self.now) != banned {
            self.requests.wake_all(|_| ());
            self.sweep_at = self.now;
        }
    }

    fn prove(&mut self, proofs: impl IntoIterator<Item = (Proof, SystemTime)>) {
        for (proof, lied_at) in proofs {
            self.evidence.convict(proof, lied_at, &mut self.sessions, self.now);
        }
    }

    fn update(&mut self, id: RequestId, change: impl FnOnce(&mut PendingRequest, &mut Shared)) {
        let Self { requests, evidence, sessions, now, .. } = self;
        requests
            .update(id, evidence, sessions, *now, |pending, shared, _, _| change(pending, shared));
    }

    /// Whether more calls would only wait. f guardians cannot make it so.
    fn is_strained(&self) -> bool {
        let Shared { pace, backlogs, .. } = &self.requests.shared;
        let (connected, t) = (self.sessions.connected(), self.federation.t());
        // Every quorum then has a busy guardian in it.
        let free = connected.without(pace.resting(self.now));
        let free = free.without(self.sessions.congested(self.now));
        (connected.len() >= t && free.len() < t)
            || backlogs.delay(self.now) > BACKLOG_DELAY_TOLERATED
    }

    /// Lets everything that waits look at the clock and at the sessions.
    fn sweep(&mut self) {
        self.sweep_at = self.now + SWEEP_INTERVAL;
        let banned = self.evidence.banned(self.now);
        let lingering = self.requests.sweep(&mut self.sessions, banned, self.now)
            + self.polls.sweep(&mut self.sessions, self.now);
        // A silent guardian must not make us keep everything that it owes.
        let linger = if lingering > self.lingering_max { CROSS_CHECK_DELAY } else { LINGER };
        self.requests.shared.timeouts.linger = linger;
        self.polls.set_linger(linger);

        let connected = self.sessions.connected().len();
        self.connected.send_if_modified(|old| std::mem::replace(old, connected) != connected);
        let waiting = self.requests.len() + self.polls.len() - lingering;
        if !self.hold.is_zero() && waiting > 0 {
            self.sessions.measure(self.now);
        }
        let mut throttle = self.throttle.lock();
        throttle.expect(self.requests.shared.pace.latency());
        throttle.observe(self.now, self.is_strained(), waiting);
        let metrics = &self.metrics;
        let _ = metrics.limit.try_set(throttle.limit().unwrap_or(0));
        let _ = metrics.connected.try_set(connected);
        let _ = metrics.banned.try_set(banned.len());
        let _ = metrics.waiting.try_set(waiting);
        let _ = metrics
            .backlog_delay_ms
            .try_set(self.requests.shared.backlogs.combinations.delay(self.now).as_millis());
    }

    /// Gives the batches that are due to workers.
    fn dispatch(&mut self) {
        let (now, banned) = (self.now, self.evidence.banned(self.now));
        while let Some(ids) = self.requests.shared.backlogs.combinations.take(now) {
            let gathered = |id| self.requests.gathered(id, &self.sessions, banned, now);
            let batch: Vec<_> = ids.iter().filter_map(gathered).collect();
            self.metrics.batches.inc();
            self.metrics.combined.inc_by(batch.len() as u64);
            self.work(move |federation, rng| {
                let (combinations, lies) = shares::combine(federation, &batch, banned, rng);
                Event::Combined(combinations, lies)
            });
        }
        while let Some(batch) = self.requests.shared.backlogs.cross_checks.take(now) {
            let ignored = self.evidence.ignored(now);
            self.work(move |federation, _| {
                Event::CrossChecked(shares::cross_check(federation, &batch, ignored))
            });
        }
        while let Some(batch) = self.requests.shared.backlogs.doubts.take(now) {
            self.work(move |federation, rng| Event::Resolved(resolve(federation, batch, rng)));
        }
    }

    fn work(&self, job: impl FnOnce(&Federation, &mut E) -> Event + Send + 'static) {
        let (federation, events) = (self.federation.clone(), self.events.clone());
        self.runtime.child("worker").shared(true).spawn(move |mut runtime| async move {
            // The event loop may have stopped meanwhile.
            let _ = events.send(job(&federation, &mut runtime));
        });
    }
}
