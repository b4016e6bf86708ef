//! Seven scripted guardians behind real sessions, with one shared ledger in place of consensus.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, SystemTime},
};

use commonware_macros::select;
use commonware_runtime::{Listener, Sink, Stream};
use harbormint_client::{Config, Runtime};
use harbormint_crypto::{bls::EncodedPoint, ed25519::PublicKey};
use harbormint_protocol::{
    Listing, NoticeId, NoticeMac, RestoreNotice, limits::FRAME_BYTES_MAX, *,
};
use harbormint_transport::session;
use tokio::sync::mpsc;

use crate::keys::{self, DEALT, FEDERATION};

/// The one transfer that the reserve knows.
pub const DEPOSIT: Deposit =
    Deposit { transfer: TransferId([1; 32]), amount: Amount(8), claim: PublicKey([2; 32]) };

const BLOCK_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct Fakes(Arc<Mutex<State>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conduct {
    Honest,
    /// Closes its session and takes no other.
    Dead,
    /// Reads, and does nothing.
    Mute,
    /// Is honest about all but what is submitted to it, which it drops,
    Censors,
    /// or is too busy for,
    Busy,
    /// or has no room for, if it is a redemption,
    NoPayoutRoom,
    /// or calls forged,
    Rejects,
    /// or refuses.
    Refuses,
    /// Gives valid points that are wrong, for every request at a multiple of this position.
    WrongShares(u64),
    /// Signs with its keys plus one. Two guardians with opposite coefficients cancel.
    OffByOne,
    NoPoints,
    TooFewShares,
    /// States the acceptance, and keeps its shares of every request at a multiple of this position.
    WithholdsShares(u64),
    /// Reads from the empty ledger, and says so.
    Behind,
    /// Reads from the empty ledger, and claims the present position.
    StaleReads,
    FalseHead,
    DeniesDeposits,
    PausesDeposits,
    /// Says that it is ready though the mint has stalled.
    AlwaysReady,
    /// Turns new requests away, and says so.
    OnlySigns,
    /// Sends 100 KB of notices that nobody asked for with each block.
    Babbles,
    /// Sends 300 of this notice with each block.
    Repeats(Notice),
    /// Has no place for a watch.
    KeepsNoWatch,
    /// Never hears from the reserve.
    LacksReserve,
}

pub struct State {
    pub conduct: [Conduct; 7],
    /// The era that each guardian's heads name.
    pub era: [u32; 7],
    /// The era that each calls open. With none, it is of a release that cannot read the question.
    pub open_era: [Option<u32>; 7],
    /// How long each guardian's replies take.
    pub delay: [Duration; 7],
    /// From a guardian's taking a request to the block that holds it.
    pub ordering: Duration,
    pub stalled: bool,
    /// How many restore notices there are, if not one for each accepted request.
    pub notices: Option<u8>,
    /// All but pings, with the guardian that was asked.
    pub queries: Vec<(usize, Query)>,
    /// Who has had to make the shares of which request.
    pub signed: Vec<(usize, RequestId)>,
    verifiers: BTreeMap<RequestId, Vec<usize>>,
    now: SystemTime,
    sessions: [Option<Session>; 7],
    lane: VecDeque<(SystemTime, Arc<Request>)>,
    accepted: BTreeMap<RequestId, (Acceptance, Summary)>,
    spent: BTreeSet<Serial>,
}

struct Session {
    replies: mpsc::UnboundedSender<(SystemTime, Reply)>,
    watches: BTreeSet<RequestId>,
    /// Those of them that want only a verifier's shares.
    if_verifier: BTreeSet<RequestId>,
    avoided: u32,
    abridges: bool,
    statements: Vec<Statement>,
    notices: Vec<Notice>,
}

impl Fakes {
    /// Starts honest guardians that answer in about 250 ms, and says how to reach them.
    pub async fn start(context: &impl Runtime) -> (Self, Config) {
        let fakes = Self(Arc::new(Mutex::new(State {
            conduct: [Conduct::Honest; 7],
            era: [0; 7],
            open_era: [Some(0); 7],
            delay: [Duration::from_millis(40); 7],
            ordering: Duration::from_millis(190),
            stalled: false,
            notices: None,
            queries: Vec::new(),
            signed: Vec::new(),
            verifiers: BTreeMap::new(),
            now: context.current(),
            sessions: Default::default(),
            lane: VecDeque::new(),
            accepted: BTreeMap::new(),
            spent: BTreeSet::new(),
        })));
        let mut config = Config::new(FEDERATION.clone());
        for guardian in FEDERATION.guardian_ids() {
            // A simulated network does not pick ports, so each guardian has an address of its own.
            let address = ([127, 0, 0, 2 + guardian.0], 0).into();
            let mut listener = context.bind(address).await.unwrap();
            config.addresses.insert(guardian, listener.local_addr().unwrap().to_string());
            let fakes = fakes.clone();
            context.child("guardian").spawn(move |context| async move {
                while let Ok((_, sink, stream)) = listener.accept().await {
                    if fakes.state().conduct[guardian.index()] != Conduct::Dead {
                        let (fakes, session) = (fakes.clone(), context.child("session"));
                        session.spawn(move |c| fakes.serve(c, guardian.index(), sink, stream));
                    }
                }
            });
        }
        let orderer = fakes.clone();
        context.child("orderer").spawn(|context| async move {
            loop {
                context.sleep(BLOCK_INTERVAL).await;
                orderer.state().order(context.current());
            }
        });
        (fakes, config)
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    pub fn set(&self, guardian: usize, conduct: Conduct) {
        let mut state = self.state();
        state.conduct[guardian] = conduct;
        if conduct == Conduct::Dead {
            state.sessions[guardian] = None;
        }
    }

    /// The guardian of each query so far that `counts`.
    pub fn asked(&self, counts: impl Fn(&Query) -> bool) -> Vec<usize> {
        self.state().queries.iter().filter(|(_, query)| counts(query)).map(|(g, _)| *g).collect()
    }

    /// The guardian of each `Submit` so far.
    pub fn submits(&self) -> Vec<usize> {
        self.asked(|query| matches!(query, Query::Submit(_)))
    }

    async fn serve(self, context: impl Runtime, me: usize, sink: impl Sink, stream: impl Stream) {
        let (namespace, identity) = (FEDERATION.id().0, &DEALT.guardians[me].identity);
        let (handshake, bytes_max) = (context.child("handshake"), FRAME_BYTES_MAX as u32);
        let accepted = session::accept(handshake, &namespace, identity, sink, stream, bytes_max);
        let Ok((mut sender, mut receiver)) = accepted.await else { return };
        let (replies, mut outbox) = mpsc::unbounded_channel();
        let (watches, if_verifier, avoided, abridges, statements, notices) = Default::default();
        self.state().sessions[me] =
            Some(Session { replies, watches, if_verifier, avoided, abridges, statements, notices });
        let write = async {
            while let Some((due, reply)) = outbox.recv().await {
                context.sleep_until(due).await;
                let _ = sender.send(encode(&reply)).await;
            }
        };
        let read = async {
            while let Ok(frame) = receiver.recv().await {
                let mut state = self.state();
                state.now = context.current();
                let queries: Vec<Query> = decode(&frame).unwrap();
                if state.open_era[me].is_some()
                    || !queries.iter().any(|q| matches!(q, Query::Era(_)))
                {
                    queries.into_iter().for_each(|q| state.ask(me, q));
                }
                state.flush(me);
            }
        };
        select! {
            () = write => {},
            () = read => {},
        }
    }
}

impl State {
    fn position(&self) -> Position {
        Position(self.accepted.len() as u64)
    }

    fn ask(&mut self, me: usize, query: Query) {
        let is_ping = matches!(&query, Query::Check { serials, .. } if serials.is_empty());
        if !is_ping
            && !matches!(
                query,
                Query::Ready
                    | Query::Abridge
                    | Query::ExplainPauses
                    | Query::DivideShares
                    | Query::ExplainReadiness
            )
        {
            self.queries.push((me, query.clone()));
        }
        let conduct = self.conduct[me];
        let is_stale = matches!(conduct, Conduct::Behind | Conduct::StaleReads);
        let position = if conduct == Conduct::Behind { Position(0) } else { self.position() };
        match query {
            Query::Submit(request) => self.submit(me, request),
            Query::Inquire(request) => _ = self.decide(me, &request),
            Query::Watch { id, .. } | Query::WatchIfVerifier { id, .. }
                if self.accepted.contains_key(&id) =>
            {
                self.notify(me, Notice::Known(id));
            }
            Query::Watch { id, .. } => self.watch(me, id),
            Query::WatchIfVerifier { id, .. } => {
                self.watch(me, id);
                self.sessions[me].iter_mut().for_each(|it| _ = it.if_verifier.insert(id));
            }
            Query::Avoid(avoided) => {
                self.sessions[me].iter_mut().for_each(|it| it.avoided = avoided)
            }
            Query::Collect(summary) => _ = self.issue(me, summary.id(FEDERATION.id())),
            Query::Check { nonce, serials } => {
                let is_spent = |serial| (serial, !is_stale && self.spent.contains(&serial));
                let items = serials.into_iter().map(is_spent).collect();
                self.say(me, Statement::Checked(Reading { nonce, position, items }));
            }
            Query::Find { nonce, tags } => {
                let record = |tag| (tag, self.record(tag).filter(|_| !is_stale));
                let items = tags.into_iter().map(record).collect();
                self.say(me, Statement::Found(Reading { nonce, position, items }));
            }
            Query::List { nonce, page } => {
                let count = self.notices.unwrap_or(self.accepted.len() as u8);
                let count = if is_stale { 0 } else { count };
                let notice = |it| RestoreNotice { id: NoticeId([it; 16]), mac: NoticeMac([it; 8]) };
                let reading = Reading { nonce, position, items: (0..count).map(notice).collect() };
                self.say(me, Statement::Listed(Listing { page, count: count.into(), reading }));
            }
            Query::AttestDeposit(_) if conduct == Conduct::LacksReserve => {}
            Query::AttestDeposit(id) if conduct == Conduct::PausesDeposits => {
                self.notify(me, Notice::Paused(harbormint_protocol::Topic::Deposit(id)));
            }
            Query::AttestDeposit(id) if id != DEPOSIT.transfer => {
                self.notify(me, Notice::NoSuchDeposit(id));
            }
            Query::AttestDeposit(id) if conduct == Conduct::DeniesDeposits => {
                self.notify(me, Notice::NoSuchDeposit(id));
            }
            Query::AttestDeposit(_) => self.say(me, Statement::Deposited(DEPOSIT)),
            Query::Abridge => self.sessions[me].iter_mut().for_each(|it| it.abridges = true),
            Query::Accuse(_)
            | Query::Show(_)
            | Query::ExplainPauses
            | Query::DivideShares
            | Query::ExplainReadiness
            | Query::Recall { .. } => {}
            Query::Era(nonce) => {
                self.say(
                    me,
                    Statement::Open(OpenEra { nonce, number: self.open_era[me].unwrap() }),
                );
            }
            Query::Ready if conduct == Conduct::OnlySigns => self.notify(me, Notice::OnlySigns),
            Query::Ready => {
                self.notify(me, Notice::Ready(conduct == Conduct::AlwaysReady || !self.stalled));
            }
        }
    }

    fn submit(&mut self, me: usize, request: Arc<Request>) {
        let id = request.id(FEDERATION.id());
        if self.decide(me, &request) {
            return;
        }
        let rejected = |rejection| Notice::Rejected { id, rejection };
        match self.conduct[me] {
            Conduct::Dead | Conduct::Mute | Conduct::Censors => {}
            Conduct::Busy | Conduct::OnlySigns => {
                self.notify(me, Notice::Busy { id, retry_after_ms: 250 })
            }
            Conduct::NoPayoutRoom if request.terms.payout.is_some() => {
                self.notify(me, Notice::NoPayoutRoom(id));
            }
            Conduct::Rejects => self.notify(me, rejected(Rejection::ForgedNote)),
            Conduct::Refuses => self.say(me, refusal(id)),
            _ if request.witnesses[0] == request.witnesses[1] => {
                self.notify(me, rejected(Rejection::BadWitness));
            }
            _ => {
                self.verifiers.entry(id).or_insert(self.sessions[me].as_ref().map_or(
                    Vec::new(),
                    |it| {
                        // The author and the next four, with those whom it should not name last.
                        let mut line = Vec::from_iter((0..7).map(|step| (me + step) % 7));
                        line[1..].sort_by_key(|g| {
                            (self.conduct[*g] == Conduct::Dead, it.avoided >> g & 1)
                        });
                        line[..5].into()
                    },
                ));
                self.lane.push_back((self.now + self.ordering, request));
            }
        }
    }

    /// States the outcome if there is one, and otherwise watches for it.
    fn decide(&mut self, me: usize, request: &Request) -> bool {
        let id = request.id(FEDERATION.id());
        let is_refused = !self.accepted.contains_key(&id) && self.conflicts(request);
        if is_refused {
            self.say(me, refusal(id));
        }
        is_refused || self.issue(me, id)
    }

    /// States the acceptance if there is one, and otherwise watches for it.
    fn issue(&mut self, me: usize, id: RequestId) -> bool {
        let Some((acceptance, Summary { terms, .. })) = self.accepted.get(&id) else {
            self.watch(me, id);
            return false;
        };
        let shares = match self.conduct[me] {
            Conduct::WrongShares(every) if acceptance.position.0 % every == 0 => {
                keys::shares((me + 1) % 7, terms)
            }
            Conduct::OffByOne => keys::shares_off_by(1, me, terms),
            Conduct::NoPoints => vec![EncodedPoint([0; 96]); terms.outputs.len()],
            Conduct::TooFewShares => keys::shares(me, terms).split_off(1),
            _ => keys::shares(me, terms),
        };
        self.signed.push((me, id));
        let withholds = matches!(self.conduct[me], Conduct::WithholdsShares(every) if acceptance.position.0 % every == 0);
        self.say(me, Statement::Accepted(*acceptance));
        if !withholds {
            self.say(me, Statement::Divided(Shares { id, shares }));
        }
        true
    }

    fn order(&mut self, now: SystemTime) {
        self.now = now;
        while let Some((_, request)) = self.lane.pop_front_if(|(at, _)| *at <= now && !self.stalled)
        {
            let id = request.id(FEDERATION.id());
            if !self.conflicts(&request) {
                let position = Position(self.position().0 + 1);
                let acceptance = Acceptance { id, position, payout: request.terms.payout };
                self.accepted.insert(id, (acceptance, request.summary()));
                self.spent.extend(request.inputs.notes().iter().map(|note| note.serial));
            }
            for me in 0..7 {
                let Some(session) = self.sessions[me].as_mut() else { continue };
                let is_spare = session.if_verifier.remove(&id)
                    && self.verifiers.get(&id).is_some_and(|named| !named.contains(&me));
                match session.watches.remove(&id) {
                    true if is_spare && self.accepted.contains_key(&id) => {
                        self.notify(me, Notice::Known(id))
                    }
                    true => _ = self.decide(me, &request),
                    false => {}
                }
            }
        }
        for me in 0..7 {
            if self.conduct[me] == Conduct::Babbles {
                (0..3_000).for_each(|_| self.notify(me, Notice::Known(RequestId([0; 32]))));
            }
            if let Conduct::Repeats(notice) = self.conduct[me] {
                (0..300).for_each(|_| self.notify(me, notice));
            }
            self.flush(me);
        }
    }

    fn conflicts(&self, request: &Request) -> bool {
        request.inputs.notes().iter().any(|note| self.spent.contains(&note.serial))
    }

    fn record(&self, tag: Tag) -> Option<Record> {
        let (acceptance, summary) = self.accepted.values().find(|(_, s)| s.terms.tag == tag)?;
        Some(Record {
            acceptance: *acceptance,
            inputs_digest: summary.inputs_digest,
            keyset: summary.terms.keyset,
            denominations: summary.terms.outputs.iter().map(|o| o.denomination).collect(),
        })
    }

    fn watch(&mut self, me: usize, id: RequestId) {
        if self.conduct[me] == Conduct::KeepsNoWatch {
            return self.notify(me, Notice::AskAgain(Topic::Request(id)));
        }
        if let Some(session) = &mut self.sessions[me] {
            session.watches.insert(id);
            session.if_verifier.remove(&id);
        }
    }

    fn say(&mut self, me: usize, statement: Statement) {
        self.sessions[me].iter_mut().for_each(|session| session.statements.push(statement.clone()));
    }

    fn notify(&mut self, me: usize, notice: Notice) {
        self.sessions[me].iter_mut().for_each(|session| session.notices.push(notice));
    }

    fn flush(&mut self, me: usize) {
        let (position, conduct) = (self.position(), self.conduct[me]);
        let Some(session) = &mut self.sessions[me] else { return };
        let head = hash("head", &(position, conduct == Conduct::FalseHead));
        let mark = LedgerHead { position, head }.stamped(self.era[me]);
        let header = Header { guardian: GuardianId(me as u8), mark };
        let sign = |statements: &[Statement]| {
            let identity = &DEALT.guardians[me].identity;
            let open = Bulletin::sign(identity, FEDERATION.id(), header, statements.to_vec());
            let mut bulletin = open.into_bulletin();
            if session.abridges {
                bulletin.abridge();
            }
            Reply::Bulletin(bulletin)
        };
        let notices = session.notices.chunks(1_024).map(|notices| Reply::Notices(notices.to_vec()));
        if conduct != Conduct::Mute {
            for reply in session.statements.chunks(1_024).map(sign).chain(notices) {
                let _ = session.replies.send((self.now + self.delay[me], reply));
            }
        }
        session.statements.clear();
        session.notices.clear();
    }
}

fn refusal(id: RequestId) -> Statement {
    Statement::Refused(Refusal { id, conflict: Conflict::InputSpent })
}
