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
    Attested, Digest, Federation, GuardianId, Notice, Proof, Query, Rejection, RequestId, Topic,
};
use tokio::sync::{mpsc, watch};
use tracing::debug;

use crate::{
    Config, Conviction, Error, Runtime,
    backlog::Backlog,
    caller::{Caller, tell_all},
    doubt::{Doubt, resolve},
    errand::Errand,
    event::{Call, Event},
    evidence::{Evidence, Said},
    exchanges::Exchanges,
    heads::Heads,
    limits::{
        BATCH_GAP, CROSS_CHECK_DELAY, CROSS_CHECK_GAP, DOUBTS_MAX, EVENTS_PER_TURN_MAX, LINGER,
        RETRY_AFTER, SWEEP_INTERVAL, WRITE_QUERIES_MAX,
    },
    link::{Link, News},
    metrics::Metrics,
    pace::Pace,
    poll::{self, Poll},
    receipts::Receipts,
    sessions::{Sessions, Set, State},
    shares::{self, Combination, Lies},
    throttle::Throttle,
    world::World,
};

/// The ends of the switchboard's channels that a [`Quorum`](crate::Quorum) holds.
pub struct Started {
    /// Bounded by its senders: each call holds a slot, each frame a permit, each result a worker.
    pub events: mpsc::UnboundedSender<Event>,
    pub connected: watch::Receiver<usize>,
    pub ready: watch::Receiver<Set>,
    pub convictions: watch::Receiver<Vec<Conviction>>,
    pub throttle: Arc<Mutex<Throttle>>,
}

struct Switchboard<E> {
    context: E,
    world: World,
    exchanges: Exchanges,
    polls: BTreeMap<Digest, Poll>,
    heads: Heads,
    throttle: Arc<Mutex<Throttle>>,
    finishers: Vec<Caller<()>>,
    lingering_max: usize,
    sweep_at: SystemTime,
    events: mpsc::UnboundedSender<Event>,
    connected: watch::Sender<usize>,
}

pub fn start(context: impl Runtime, config: Config) -> Started {
    let (events, inbox) = mpsc::unbounded_channel();
    let (connected, convictions) = (watch::Sender::new(0), watch::Sender::new(Vec::new()));
    let throttle = Arc::new(Mutex::new(Throttle::new(context.current())));
    let ready = watch::Sender::new(Set::default());
    let started = Started {
        events: events.clone(),
        connected: connected.subscribe(),
        ready: ready.subscribe(),
        convictions: convictions.subscribe(),
        throttle: throttle.clone(),
    };
    context.spawn(move |mut context| {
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
            context.child("link").spawn(|context| link.run(context));
        }
        let (n, workers, now) = (federation.n(), workers.get(), context.current());
        let world = World {
            federation,
            now,
            timeout,
            hold,
            linger: LINGER,
            sessions: Sessions::new(n),
            pace: Pace::new(n, context.next_u32() as usize),
            evidence: Evidence::new(n, convictions),
            receipts: Receipts::new(shown.map(|shown| *shown)),
            combinations: Backlog::new(calls_max, workers, BATCH_GAP),
            cross_checks: Backlog::new(calls_max, workers.div_ceil(2), CROSS_CHECK_GAP),
            doubts: Backlog::new(DOUBTS_MAX, workers.div_ceil(4), BATCH_GAP),
            metrics: Metrics::new(&context),
        };
        let switchboard = Switchboard {
            context,
            world,
            exchanges: Exchanges::default(),
            polls: BTreeMap::new(),
            heads: Heads::new(n),
            throttle,
            finishers: Vec::new(),
            lingering_max: calls_max,
            sweep_at: now,
            events,
            connected,
        };
        switchboard.run(inbox)
    });
    started
}

impl<E: Runtime> Switchboard<E> {
    async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<Event>) {
        let mut events = Vec::new();
        loop {
            let receive = inbox.recv_many(&mut events, EVENTS_PER_TURN_MAX);
            match self.wake_at() {
                Some(time) => select! {
                    _ = receive => {},
                    _ = self.context.sleep_until(time) => {},
                },
                None => _ = receive.await,
            }
            self.world.now = self.context.current();
            for event in events.drain(..) {
                match event {
                    Event::Stop => return,
                    Event::Call(call) => self.call(call),
                    Event::Link(guardian, news) => self.news(guardian, news),
                    Event::Combined(combinations, lies) => self.combined(combinations, lies),
                    Event::CrossChecked(lies) => {
                        self.world.cross_checks.done();
                        self.convict(lies.proofs);
                    }
                    Event::Resolved(verdicts) => self.resolved(verdicts),
                    Event::Furthest(asker) => _ = asker.send(self.world.receipts.furthest()),
                }
            }
            if self.world.now >= self.sweep_at {
                self.sweep();
            }
            self.dispatch();
            if self.is_idle() {
                // No sweep is coming, and the gauges would keep their last values.
                self.sweep();
                tell_all(std::mem::take(&mut self.finishers), Ok(()));
            }
        }
    }

    fn is_idle(&self) -> bool {
        self.exchanges.is_empty() && self.polls.is_empty() && self.world.cross_checks.is_idle()
    }

    fn wake_at(&self) -> Option<SystemTime> {
        let World { combinations, cross_checks, doubts, .. } = &self.world;
        let sweep = (!self.is_idle()).then_some(self.sweep_at);
        [sweep, combinations.due(), cross_checks.due(), doubts.due()].into_iter().flatten().min()
    }

    fn call(&mut self, call: Call) {
        let world = &mut self.world;
        let busy = Error::Busy { retry_after: RETRY_AFTER };
        match call {
            Call::Submit { caller, .. } | Call::Collect { caller, .. }
                if !world.has_quorum() || world.combinations.is_full() =>
            {
                caller.tell(Err(busy));
            }
            Call::Poll { caller, .. } if !world.has_quorum() => caller.tell(Err(busy)),
            Call::Accuse { caller, .. } if world.doubts.is_full() => caller.tell(Err(busy)),

            Call::Submit { id, summary, request, route, caller } => {
                let errand = Errand::new(request, route, caller, world);
                self.exchanges.open(id, summary, world, |exchange| exchange.add_errand(errand));
            }
            Call::Collect { id, summary, caller } => {
                self.exchanges.open(id, summary, world, |exchange| exchange.add_collector(caller));
            }
            Call::Poll { query, caller } => {
                let key = poll::key(&query);
                if self.polls.get(&key).is_none_or(Poll::is_answered) {
                    self.polls.insert(key, Poll::new(query, world));
                }
                self.update_poll(key, |poll, _| poll.add_caller(caller));
            }
            Call::Accuse { proof, caller } => {
                world.doubts.push(Doubt::Proof(proof, caller), 1, world.now);
            }
            Call::Finish(caller) => self.finishers.push(caller),
        }
    }

    fn news(&mut self, guardian: GuardianId, news: News) {
        let world = &mut self.world;
        match news {
            News::Connected(session) => {
                world.sessions.set(guardian, State::Connected(session));
                world.pace.connected(guardian, world.now);
                world.sessions.send(guardian, Query::ExplainPauses);
                // The guardian may have lost its disk since it was last told.
                if let Some(receipt) = world.receipts.furthest() {
                    world.sessions.send(guardian, Query::Show(Box::new(receipt)));
                }
                for proof in world.evidence.proofs() {
                    world.sessions.send(guardian, Query::Accuse(Box::new(proof)));
                }
                self.exchanges.wake_all(|_| ());
                self.sweep_at = world.now;
            }
            News::Disconnected => {
                world.sessions.set(guardian, State::Dialling);
                self.exchanges.wake_all(|e| e.lost_session(guardian, world.now));
                self.polls.values_mut().for_each(|poll| poll.lost_session(guardian));
                self.sweep_at = world.now;
            }
            News::Unreachable => {
                world.sessions.set(guardian, State::Unreachable);
                if !world.has_quorum() {
                    self.exchanges.wake_all(|_| ());
                }
            }
            News::Statements(statements, _permit) => {
                let proofs = self.heads.note(&statements, world.now, world.federation.f());
                self.convict(proofs);
                self.hear(statements);
            }
            News::Notices(notices, _permit) => {
                notices.into_iter().for_each(|notice| self.notice(guardian, notice));
            }
        }
    }

    fn hear(&mut self, statements: Vec<Attested>) {
        let at = self.world.now;
        let mut rest = statements.into_iter().map(|attested| Said { attested, at }).peekable();
        while let Some(said) = rest.next() {
            if let Some(id) = said.request() {
                // An acceptance comes with its shares.
                self.exchanges.update(id, &mut self.world, |exchange, world| {
                    exchange.hear(said, world);
                    if let Some(said) = rest.next_if(|next| next.request() == Some(id)) {
                        exchange.hear(said, world);
                    }
                });
            } else if let Some(key) = poll::key_of(said.statement()) {
                self.update_poll(key, |poll, world| poll.hear(said, world));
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
                self.exchanges.update(id, &mut self.world, |exchange, world| {
                    exchange.notice(guardian, notice, world)
                });
            }
            Notice::Paused(Topic::Deposit(transfer)) => {
                let key = poll::key(&Query::AttestDeposit(transfer));
                self.update_poll(key, |poll, world| poll.pause(guardian, world));
            }
            Notice::Paused(Topic::Read(_)) => {}
            Notice::NoSuchDeposit(transfer) => {
                let key = poll::key(&Query::AttestDeposit(transfer));
                self.update_poll(key, |poll, world| poll.deny(guardian, world));
            }
            Notice::Unreadable(rejection) => debug!(%guardian, %rejection, "query not understood"),
            // Polls are renewed in any case, and to hurry would add to the guardian's load.
            Notice::AskAgain(Topic::Read(_) | Topic::Deposit(_)) => {}
            // The link has noted it.
            Notice::Ready(_) => {}
        }
    }

    fn combined(&mut self, combinations: Vec<(RequestId, Combination)>, lies: Lies) {
        self.world.combinations.done();
        self.throttle.lock().served(combinations.len());
        self.world.metrics.spoiled_batches.inc_by(u64::from(!lies.proofs.is_empty()));
        self.convict(lies.proofs);
        for (id, combination) in combinations {
            self.exchanges.update(id, &mut self.world, |exchange, world| {
                exchange.combined(combination, lies.liars, world.now)
            });
        }
    }

    fn resolved(&mut self, verdicts: Vec<(Doubt, Result<(), Rejection>)>) {
        self.world.doubts.done();
        for (doubt, verdict) in verdicts {
            match doubt {
                Doubt::Request(id, request) => {
                    self.exchanges.update(id, &mut self.world, |exchange, world| {
                        exchange.verified(&request, verdict, world)
                    });
                }
                Doubt::Proof(proof, caller) => {
                    // No ban: the proof may be old, and anyone could show it again and again.
                    if verdict.is_ok() {
                        self.world.publish(*proof, self.world.now);
                    }
                    caller.tell(verdict.map_err(Error::from));
                }
            }
        }
    }

    fn convict(&mut self, proofs: Vec<(Proof, SystemTime)>) {
        proofs.into_iter().for_each(|(proof, lied_at)| self.world.convict(proof, lied_at));
    }

    fn update_poll(&mut self, key: Digest, change: impl FnOnce(&mut Poll, &mut World)) {
        if let Entry::Occupied(mut entry) = self.polls.entry(key) {
            change(entry.get_mut(), &mut self.world);
            if !entry.get().is_crowded() && !entry.get_mut().advance(&mut self.world) {
                entry.remove();
            }
        }
    }

    /// Lets everything that waits look at the clock and at the sessions.
    fn sweep(&mut self) {
        let world = &mut self.world;
        self.sweep_at = world.now + SWEEP_INTERVAL;
        let mut lingering = self.exchanges.sweep(world);
        self.polls.retain(|_, poll| {
            let goes_on = poll.advance(world);
            lingering += usize::from(goes_on && poll.is_answered());
            goes_on
        });
        // A silent guardian must not make us keep everything that it owes.
        world.linger = if lingering > self.lingering_max { CROSS_CHECK_DELAY } else { LINGER };

        let connected = world.sessions.connected().len();
        self.connected.send_if_modified(|old| std::mem::replace(old, connected) != connected);
        let waiting = self.exchanges.len() + self.polls.len() - lingering;
        let mut throttle = self.throttle.lock();
        throttle.observe(world.now, world.is_strained(), waiting);
        let metrics = &world.metrics;
        let _ = metrics.limit.try_set(throttle.limit().unwrap_or(0));
        let _ = metrics.connected.try_set(connected);
        let _ = metrics.banned.try_set(world.banned().len());
        let _ = metrics.waiting.try_set(waiting);
        let _ = metrics.backlog_delay_ms.try_set(world.combinations.delay(world.now).as_millis());
    }

    /// Gives the batches that are due to workers.
    fn dispatch(&mut self) {
        let (now, banned) = (self.world.now, self.world.banned());
        while let Some(ids) = self.world.combinations.take(now) {
            let gathered = |id| self.exchanges.gathered(id, &self.world);
            let batch: Vec<_> = ids.iter().filter_map(gathered).collect();
            self.world.metrics.batches.inc();
            self.world.metrics.combined.inc_by(batch.len() as u64);
            self.work(move |federation, rng| {
                let (combinations, lies) = shares::combine(federation, &batch, banned, rng);
                Event::Combined(combinations, lies)
            });
        }
        while let Some(batch) = self.world.cross_checks.take(now) {
            self.work(move |federation, _| {
                Event::CrossChecked(shares::cross_check(federation, &batch, banned))
            });
        }
        while let Some(batch) = self.world.doubts.take(now) {
            self.work(move |federation, rng| Event::Resolved(resolve(federation, batch, rng)));
        }
    }

    fn work(&self, job: impl FnOnce(&Federation, &mut E) -> Event + Send + 'static) {
        let (federation, events) = (self.world.federation.clone(), self.events.clone());
        self.context.child("worker").shared(true).spawn(move |mut context| async move {
            // The switchboard may have stopped meanwhile.
            let _ = events.send(job(&federation, &mut context));
        });
    }
}
