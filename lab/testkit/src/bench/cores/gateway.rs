//! A gateway that asks guardians as a busy one does, and checks no signature. It never asks twice.

use std::{
    collections::HashMap,
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use commonware_runtime::{Clock as _, Spawner, Supervisor};
use commonware_utils::sync::Mutex;
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    Federation, Notice, Position, Query, Reply, Request, RequestId, Statement, decode, encode,
    limits::{FRAME_BYTES_MAX, FRAME_QUERIES_MAX},
};
use harbormint_runtime::Context;
use harbormint_transport::session;
use rand::{RngExt, seq::IndexedRandom};
use tokio::sync::Notify;

use super::{report::Tally, requests};
use crate::bench::{Setup, clock::Clock, limits::POLL_INTERVAL, prepare::arrivals};

/// How often a true gateway writes to a guardian.
const WRITE_GAP: Duration = Duration::from_millis(4);
/// How long answers are waited for after the last phase.
const DRAIN_S: f64 = 3.0;

pub struct Gateway {
    pub key: SigningKey,
    number: u8,
    setup: Setup,
    federation: Arc<Federation>,
    sessions: Vec<Session>,
    state: Mutex<State>,
}

#[derive(Default)]
struct Session {
    is_up: AtomicBool,
    unsent: Mutex<Vec<Query>>,
    due: Notify,
}

#[derive(Default)]
struct State {
    pending: HashMap<RequestId, Pending>,
    tally: Tally,
}

struct Pending {
    request: Arc<Request>,
    /// When it was due, if that was in a measured phase.
    measured_s: Option<f64>,
    position: Option<Position>,
    /// A bit for each guardian whose shares have come.
    signers: u32,
}

impl Gateway {
    pub fn new(setup: &Setup, federation: &Arc<Federation>, number: u8) -> Self {
        Self {
            key: setup.seed.key("gateway", number),
            number,
            setup: setup.clone(),
            federation: federation.clone(),
            sessions: federation.guardian_ids().map(|_| Session::default()).collect(),
            state: Mutex::default(),
        }
    }

    pub async fn run(self, context: Context, clock: Clock) -> Tally {
        let this = Arc::new(self);
        for guardian in 0..this.sessions.len() {
            let this = this.clone();
            context.child("session").spawn(async move |context| {
                loop {
                    let _ = this.converse(&context, guardian, clock).await;
                    this.sessions[guardian].is_up.store(false, Relaxed);
                    context.sleep(POLL_INTERVAL).await;
                }
            });
        }
        let Setup { workload, seed, generators } = &this.setup;
        let due =
            Vec::from_iter(arrivals(workload, *generators, seed.rng("arrivals", this.number)));
        let (mut due, mut rng) = (due.into_iter().peekable(), seed.rng("requests", this.number));
        let is_waiting = || {
            !this.state.lock().pending.is_empty() && clock.now_s() < workload.seconds() + DRAIN_S
        };
        while due.peek().is_some() || is_waiting() {
            context.sleep(WRITE_GAP).await;
            let now_s = clock.now_s();
            while let Some(due_s) = due.next_if(|it| *it <= now_s) {
                this.submit(due_s, &mut rng);
            }
            this.sessions.iter().for_each(|it| it.due.notify_one());
        }
        std::mem::take(&mut this.state.lock().tally)
    }

    /// Hands a new request to one guardian, and watches it at the others.
    fn submit(&self, due_s: f64, rng: &mut impl rand::Rng) {
        let (workload, federation) = (&self.setup.workload, &self.federation);
        let shape = workload.shapes.choose_weighted(rng, |it| it.weight).expect("it was checked");
        let request = Arc::new(requests::make_up(*shape, federation.active_keyset().id(), rng));
        let (id, tag) = (request.id(federation.id()), request.terms.tag);
        let measured_s = workload.is_measured(due_s).then_some(due_s);
        let mut state = self.state.lock();
        state.tally.offered += usize::from(measured_s.is_some());
        let pending = Pending { request: request.clone(), measured_s, position: None, signers: 0 };
        state.pending.insert(id, pending);
        drop(state);

        let up = Vec::from_iter(self.sessions.iter().filter(|it| it.is_up.load(Relaxed)));
        let mut line = up.iter().cycle().skip(rng.random_range(0..up.len().max(1))).take(up.len());
        line.next().inspect(|author| author.unsent.lock().push(Query::Submit(request)));
        line.for_each(|it| it.unsent.lock().push(Query::WatchIfVerifier { id, tag }));
    }

    async fn converse(
        &self,
        context: &Context,
        guardian: usize,
        clock: Clock,
    ) -> Result<Infallible> {
        let (entry, session) =
            (&self.federation.charter().guardians[guardian], &self.sessions[guardian]);
        let (mut sender, mut receiver) = session::dial_as(
            context.child("dial"),
            &self.federation.id().0,
            &self.key,
            &entry.client_address,
            entry.identity,
            FRAME_BYTES_MAX as u32,
        )
        .await?;
        sender.send(encode(&vec![Query::DivideShares])).await?;
        session.is_up.store(true, Relaxed);
        let write = async {
            loop {
                session.due.notified().await;
                let queries = std::mem::take(&mut *session.unsent.lock());
                for frame in frames(&queries) {
                    sender.send(frame).await?;
                }
            }
        };
        let read = async {
            loop {
                self.hear(guardian, decode(&receiver.recv().await?)?, clock.now_s());
            }
        };
        tokio::select! {
            failure = write => failure,
            failure = read => failure,
        }
    }

    fn hear(&self, guardian: usize, reply: Reply, now_s: f64) {
        let mut state = self.state.lock();
        match reply {
            Reply::Bulletin(bulletin) => {
                for statement in &bulletin.statements {
                    let is_right = state.count(guardian, statement, self.federation.t(), now_s);
                    state.tally.wrong += usize::from(is_right == Some(false));
                }
            }
            Reply::Notices(notices) => notices.into_iter().for_each(|notice| match notice {
                Notice::Known(id) => {
                    let collect =
                        state.pending.get(&id).map(|it| Query::Collect(it.request.summary()));
                    self.sessions[guardian].unsent.lock().extend(collect);
                }
                Notice::Busy { id, .. } => {
                    let measured_s = state.pending.remove(&id).and_then(|it| it.measured_s);
                    state.tally.turned_away += usize::from(measured_s.is_some());
                }
                Notice::Rejected { .. } => state.tally.rejected += 1,
                _ => {}
            }),
        }
    }
}

impl State {
    /// Whether the statement fits its request and what others have said. `None` if none is pending.
    fn count(
        &mut self,
        guardian: usize,
        statement: &Statement,
        t: usize,
        now_s: f64,
    ) -> Option<bool> {
        match statement {
            Statement::Accepted(it) => Some(
                *self.pending.get_mut(&it.id)?.position.get_or_insert(it.position) == it.position,
            ),
            Statement::Divided(it) => {
                let pending = self.pending.get_mut(&it.id)?;
                let fits = pending.position.is_some()
                    && it.shares.len() == pending.request.terms.outputs.len();
                pending.signers |= 1 << guardian;
                if pending.signers.count_ones() as usize == t {
                    self.tally.waits_s.extend(pending.measured_s.map(|due_s| now_s - due_s));
                    self.pending.remove(&it.id);
                }
                Some(fits)
            }
            _ => Some(false),
        }
    }
}

fn frames(queries: &[Query]) -> Vec<Vec<u8>> {
    let frame = encode(queries);
    match queries.len() {
        0 => Vec::new(),
        1..=FRAME_QUERIES_MAX if frame.len() <= FRAME_BYTES_MAX => vec![frame],
        count => queries.chunks(count.div_ceil(2)).flat_map(frames).collect(),
    }
}
