//! A whole mint and its reserve in memory, behind routes that can misbehave.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::pending,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use harbormint_client::{Answer, Error, Issued, Mint, Readings};
use harbormint_crypto::bls;
use harbormint_protocol::{
    Acceptance, Account, Amendment, Amount, Attested, Bulletin, Certificate, Change, Conflict,
    Dealt, Deposit, Digest, Endorsement, Fact, Federation, GuardianId, GuardianKeys, Header,
    KeysetId, LedgerHead, LedgerKey, Link, Listing, Memo, Nonce, Note, NoteFee, NoticePage, Output,
    Paid, Position, Proof, Reading, Receipt, Record, Refusal, Rejection, Request, RestoreNotice,
    Serial, Statement, Summary, Tag, TransferId, Verified, verify_all,
};
use harbormint_reserve::{self as reserve, Accounts, Page, Reserve, SignedTransfer, Transfer};
use harbormint_reserve_server::LocalReserve;
use harbormint_wallet::Wallet;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use tokio::{sync::Notify, time::Instant};

use crate::host;

pub type Network = harbormint_wallet::Network<Route, Route>;

pub struct World {
    pub dealt: Dealt,
    pub reserve: LocalReserve,
    pub crashed: Notify,
    state: Mutex<State>,
}

#[derive(Default)]
pub struct State {
    pub spent: BTreeSet<LedgerKey>,
    pub records: BTreeMap<Tag, Record>,
    pub memos: BTreeMap<Tag, Memo>,
    pub notices: Vec<RestoreNotice>,
    /// What accepted losses have added to the position.
    pub leapt: u64,
    /// Every page of those that was asked for.
    pub listed: Vec<NoticePage>,
    /// A route that [lags](Conduct::Lags) shows only checks by guardians that are behind.
    pub hides_spends: bool,
    /// The `spent` and `records` of the guardians that lag. At first they have executed nothing.
    pub stale: (BTreeSet<LedgerKey>, BTreeMap<Tag, Record>),
    /// What is left to pay out, once the keyset is closed.
    pub closed_with: Option<Amount>,
    /// The requests that were refused because that was too little.
    pub overdrafts: Vec<Arc<Request>>,
    /// Every request that any route has been shown.
    pub seen: Vec<Arc<Request>>,
    /// Every tag that was asked for.
    pub looked_up: BTreeSet<Tag>,
    /// The serials of every check.
    pub asked: Vec<Vec<Serial>>,
    /// How many more moments pass before the wallet crashes. A call has one at each end.
    pub moments_left: Option<usize>,
    /// Calls of these kinds get no answer by any route.
    pub stuck: Vec<Call>,
    /// Nor does a request that hands in one of these, until its tag is taken.
    pub withheld: Vec<Serial>,
    /// Decides, at each end of a call, whether it is lost.
    pub losses: Option<ChaCha20Rng>,
    /// The reserve answers that it has not paid yet.
    pub holds_payouts: bool,
    /// The mint gets only so many more requests. With `true` the last one's answer is lost.
    pub submits_left: Option<(u64, bool)>,
    /// The whole keys of the keysets after the first.
    later_keys: BTreeMap<KeysetId, Vec<bls::SecretKey>>,
    /// A rate limit on reads: the time between two, and when the next may come.
    pub read_gap: Option<(Duration, Instant)>,
    /// Only so many more reads are answered.
    pub reads_left: Option<usize>,
    /// How many requests were collected.
    pub collected: usize,
    /// Every transfer that a wallet has sent.
    pub transfers: Vec<SignedTransfer>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Call {
    Submit,
    Attest,
    Find,
    Other,
}

/// How a route behaves.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Honest,
    Stalls,
    /// Claims a rejection, and keeps the request to have it ordered later.
    Denies,
    /// Has the request ordered, and then claims a rejection.
    OrdersAndDenies,
    /// Passes off what f guardians say as a refusal, or as a reading of "spent".
    ColludesWithF,
    /// Returns a true receipt with a wrong signature, or a deposit of another amount.
    Alters,
    /// Reads truly, and has a restore collect signatures of the wrong keys.
    Miscollects,
    /// Returns what a quorum truly said about something else.
    Replays,
    /// Is the payer as well, and spends one of a request's notes just ahead of it.
    Races,
    /// Has no room for payouts.
    Backlogged,
    /// Defers every request, as it does a deposit that an adopted journal lacks.
    Defers,
    /// Shows reads by a guardian that is up to date, a cheat, and two whose ledger is [`State::stale`].
    Lags,
    /// Is honest, but the quickest guardian to check a note claims the last position that there is.
    Overstates,
    /// Passes that claim on with only one true reading of "spent".
    BacksOverstater,
    /// Leads to a busy mint, and to guardians that look a tag up one check behind the others.
    Trails,
    /// Is honest, but has memos recalled by guardians that have executed nothing.
    Forgets,
}

#[derive(Clone)]
pub struct Route(Arc<World>, Conduct);

impl World {
    pub fn new(seed: u64) -> Arc<Self> {
        Self::with_fee(seed, 0)
    }

    pub fn with_fee(seed: u64, fee: u64) -> Arc<Self> {
        let rng = &mut ChaCha20Rng::seed_from_u64(seed);
        let dealt = Dealt::new(4, rng, |charter| charter.note_fee.0 = Amount(fee)).unwrap();
        let reserve = LocalReserve::new(dealt.reserve.clone(), &dealt.federation);
        Arc::new(Self { dealt, reserve, crashed: Notify::new(), state: Mutex::default() })
    }

    pub fn network(self: &Arc<Self>, mint: &[Conduct], reserve: Conduct) -> Network {
        let routes = mint.iter().map(|conduct| Route(self.clone(), *conduct)).collect();
        let (federation, reserve) = (self.dealt.federation.clone(), Route(self.clone(), reserve));
        Network::new(Arc::new(federation), routes, reserve, Duration::from_secs(30))
    }

    pub fn honest(self: &Arc<Self>) -> Network {
        self.network(&[Conduct::Honest], Conduct::Honest)
    }

    /// An honest network through which `wallet` learns of amendments.
    pub fn network_of(self: &Arc<Self>, wallet: &Wallet) -> Network {
        let route = Route(self.clone(), Conduct::Honest);
        Network::new(
            wallet.federation().clone(),
            vec![route.clone()],
            route,
            Duration::from_secs(30),
        )
    }

    /// Activates new keys with this fee, and retires the others.
    pub fn rotate(&self, fee: u64) {
        let (federation, rng) =
            (&self.dealt.federation, &mut ChaCha20Rng::from_seed(host().random()));
        let Dealt { federation: other, mint_keys, .. } = Dealt::new(4, rng, |_| ()).unwrap();
        let (spec, id) = (other.keyset_specs()[0].clone(), other.active_keyset().id());
        self.state().later_keys.insert(id, mint_keys);
        let announce = Change::AnnounceKeyset(spec.into(), NoteFee(Amount(fee)));
        for change in [announce, Change::ActivateKeyset(id), Change::RetireBefore(id)] {
            let previous = federation.amendments().head(federation.id());
            let amendment = Amendment { previous, changes: vec![change] };
            let endorse = |(guardian, keys): (_, &GuardianKeys)| {
                Endorsement::sign(&keys.identity, federation.id(), guardian, amendment.id())
            };
            let endorsements =
                federation.guardian_ids().zip(&self.dealt.guardians).map(endorse).collect();
            federation.follow(&[Link { amendment, endorsements }]);
        }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    pub fn order(&self, request: Arc<Request>) -> Result<Answer, Rejection> {
        let verified =
            verify_all(&self.dealt.federation, [request.clone()], &mut harbormint_seeds::rng())
                .remove(0)?;
        let (id, terms, mut state) = (verified.id(), &verified.request().terms, self.state());
        let refuse = |conflict| Ok(Answer::Refused(self.certify(Refusal { id, conflict }, 3)));
        match state.records.get(&terms.tag) {
            Some(record) if record.acceptance.id == id => {
                return Ok(self.issue(&state, &verified, record));
            }
            _ if verified.input_keys().iter().any(|key| state.spent.contains(key)) => {
                return refuse(Conflict::InputSpent);
            }
            Some(_) => return refuse(Conflict::TagUsed),
            None if request
                .inputs
                .second_tag()
                .is_some_and(|it| state.records.contains_key(&it)) =>
            {
                return refuse(Conflict::TagUsed);
            }
            None => {}
        }
        if terms.keyset != self.dealt.federation.active_keyset().id() && !terms.outputs.is_empty() {
            return refuse(Conflict::KeysetRetired);
        }
        if let Some(left) = &mut state.closed_with {
            let notes = verified.request().inputs.notes().iter();
            match left.try_sub(Amount(notes.map(|note| note.denomination.amount().0).sum())) {
                _ if !terms.outputs.is_empty() => return refuse(Conflict::KeysetClosed),
                Ok(rest) => *left = rest,
                Err(_) => {
                    state.overdrafts.push(request);
                    return refuse(Conflict::Overdraft);
                }
            }
        }
        let position = Position(state.leapt + state.records.len() as u64 + 1);
        let record = Record {
            acceptance: Acceptance { id, position, payout: terms.payout },
            inputs_digest: verified.inputs_digest(),
            keyset: terms.keyset,
            denominations: terms.outputs.iter().map(|output| output.denomination).collect(),
        };
        state.spent.extend(verified.input_keys());
        state.notices.extend(request.restore_notice());
        if let Some(memo) = request.inputs.memo() {
            state.memos.insert(terms.tag, memo);
            if let Some(tag) = request.inputs.second_tag() {
                let inputs_digest = harbormint_protocol::Digest([0; 32]);
                state
                    .records
                    .insert(tag, Record { inputs_digest, denominations: vec![], ..record });
                state.memos.insert(tag, memo);
            }
        }
        state.records.insert(terms.tag, record.clone());
        Ok(self.issue(&state, &verified, &record))
    }

    /// Delivers every redemption's receipt to the reserve, as the guardians would.
    pub async fn pay_out(&self) {
        let facts: Vec<_> = self.state().records.values().map(|record| record.acceptance).collect();
        let redemptions = facts.into_iter().filter(|fact| fact.payout.is_some());
        for fact in redemptions {
            self.reserve.present(self.certify(fact, 3)).await.unwrap();
        }
    }

    fn issue(&self, state: &State, verified: &Verified, record: &Record) -> Answer {
        let keys = state.later_keys.get(&record.keyset).unwrap_or(&self.dealt.mint_keys);
        let keys = record.denominations.iter().map(|d| &keys[d.exponent() as usize]);
        let outputs = verified.request().terms.outputs.iter();
        let blinded: Vec<_> =
            outputs.flat_map(|it| bls::BlindedMessage::decode(&it.blinded)).collect();
        let signatures = bls::sign_all(&keys.zip(&blinded).collect::<Vec<_>>());
        Answer::Issued(Issued { receipt: self.certify(record.acceptance, 3), signatures })
    }

    fn attest(&self, statement: Statement, signers: u8) -> Vec<Attested> {
        let attest = |guardian: u8| {
            let mark = LedgerHead { position: Position(0), head: Digest([0; 32]) };
            let header = Header { guardian: GuardianId(guardian), mark };
            let key = &self.dealt.guardians[usize::from(guardian)].identity;
            Bulletin::sign(key, self.dealt.federation.id(), header, vec![statement.clone()])
                .attested(0)
        };
        (0..signers).map(attest).collect()
    }

    fn position(&self) -> Position {
        let state = self.state();
        Position(state.leapt + state.records.len() as u64)
    }

    /// What each of these guardians says.
    fn read(&self, said: [(u8, Statement); 3]) -> Readings {
        Readings(said.map(|(guardian, it)| self.attest(it, guardian + 1).pop().unwrap()).into())
    }

    fn certify<F: Fact>(&self, fact: F, signers: u8) -> Certificate<F> {
        let attested = self.attest(fact.statement(), signers).into_iter();
        Certificate::new(fact, attested.map(|attested| attested.attestation).collect())
    }

    async fn moment(&self) {
        let left = self.state().moments_left;
        self.state().moments_left = left.and_then(|left| left.checked_sub(1));
        if left == Some(0) {
            self.crashed.notify_one();
            pending().await
        }
        let is_lost = self.state().losses.as_mut().is_some_and(|rng| rng.random_ratio(1, 6));
        if is_lost {
            pending().await
        }
    }
}

impl Route {
    /// Turns a read away, as a gateway would. Its burst is a second's worth.
    fn admit(&self) -> Result<(), Error> {
        let (state, now) = (&mut *self.0.state(), Instant::now());
        if let Some((gap, next)) = &mut state.read_gap {
            if *next > now + Duration::from_secs(1) {
                return Err(Error::Busy { retry_after: Duration::from_millis(500) });
            }
            *next = now.max(*next) + *gap;
        }
        if let Some(left) = &mut state.reads_left {
            *left = left.checked_sub(1).ok_or(Error::Unknown("it is down".into()))?;
        }
        Ok(())
    }

    async fn call<T>(&self, answer: impl Future<Output = T>) -> T {
        self.call_as(Call::Other, answer).await
    }

    async fn call_as<T>(&self, call: Call, answer: impl Future<Output = T>) -> T {
        if self.1 == Conduct::Stalls || self.0.state().stuck.contains(&call) {
            return pending().await;
        }
        self.0.moment().await;
        let answer = answer.await;
        self.0.moment().await;
        answer
    }
}

impl Mint for Route {
    async fn submit(&self, request: Arc<Request>) -> Result<Answer, Error> {
        let Self(world, conduct) = self;
        world.state().seen.push(request.clone());
        let limit = world.state().submits_left;
        world.state().submits_left = limit.map(|(left, is_lost)| (left.saturating_sub(1), is_lost));
        if let Some((left @ 0, _) | (left @ 1, true)) = limit {
            let _unheard = (left == 1).then(|| world.order(request));
            return pending().await;
        }
        let is_withheld = |note: &Note| world.state().withheld.contains(&note.serial);
        let is_free = !world.state().records.contains_key(&request.terms.tag);
        if is_free && request.inputs.notes().iter().any(is_withheld) {
            return pending().await;
        }
        let refusal = |id, signers| {
            Answer::Refused(world.certify(Refusal { id, conflict: Conflict::InputSpent }, signers))
        };
        if (*conduct == Conduct::Backlogged && request.terms.payout.is_some())
            || *conduct == Conduct::Defers
        {
            return Err(Error::PayoutsBacklogged);
        }
        let id = request.id(world.dealt.federation.id());
        let answer = async {
            match conduct {
                Conduct::Denies => Err(Rejection::ForgedNote),
                Conduct::OrdersAndDenies => world.order(request).and(Err(Rejection::ForgedNote)),
                Conduct::ColludesWithF => Ok(refusal(id, 1)),
                Conduct::Replays => Ok(refusal(harbormint_protocol::RequestId([0; 32]), 4)),
                Conduct::Alters => match world.order(request)? {
                    Answer::Issued(mut issued) if !issued.signatures.is_empty() => {
                        issued.signatures[0] = world.dealt.mint_keys[0].sign_message(&id.0);
                        Ok(Answer::Issued(issued))
                    }
                    _ => Err(Rejection::Malformed),
                },
                Conduct::Races => {
                    world.state().spent.insert(request.inputs.notes()[0].serial.ledger_key());
                    world.order(request)
                }
                Conduct::Honest
                | Conduct::Stalls
                | Conduct::Miscollects
                | Conduct::Backlogged
                | Conduct::Defers
                | Conduct::Lags
                | Conduct::Overstates
                | Conduct::BacksOverstater
                | Conduct::Forgets
                | Conduct::Trails => world.order(request),
            }
        };
        Ok(self.call_as(Call::Submit, answer).await?)
    }

    async fn check(&self, nonce: Nonce, serials: Vec<Serial>) -> Result<Readings, Error> {
        self.admit()?;
        let Self(world, conduct) = self;
        let (nonce, signers) = match conduct {
            Conduct::Honest | Conduct::Miscollects | Conduct::Races | Conduct::Forgets => {
                (nonce, 3)
            }
            Conduct::Replays => (Nonce([0; 32]), 4),
            _ => (nonce, 1),
        };
        world.state().asked.push(serials.clone());
        let is_spent = |serial: Serial| world.state().spent.contains(&serial.ledger_key());
        let at = |position, is_current: bool| {
            let items = serials.iter().map(|&s| (s, is_current && is_spent(s))).collect();
            Statement::Checked(Reading { nonce, position, items })
        };
        let (now, start, end) = (world.position(), Position(0), Position(u64::MAX));
        if *conduct == Conduct::Lags {
            let (spent, records) = world.state().stale.clone();
            let items = serials.iter().map(|&s| (s, spent.contains(&s.ledger_key()))).collect();
            let position = Position(records.len() as u64);
            let stale = Statement::Checked(Reading { nonce, position, items });
            if world.state().hides_spends {
                return Ok(Readings(world.attest(stale, 3)));
            }
            return Ok(world.read([(0, at(now, true)), (1, at(start, true)), (2, stale)]));
        }
        if *conduct == Conduct::BacksOverstater {
            return Ok(world.read([(0, at(end, true)), (1, at(now, true)), (2, at(start, false))]));
        }
        if *conduct == Conduct::Trails {
            let busy = Position(now.0 + world.state().asked.len() as u64);
            return Ok(world.read([0, 1, 2].map(|guardian| (guardian, at(busy, true)))));
        }
        if *conduct == Conduct::Overstates {
            return Ok(world.read([(0, at(end, true)), (1, at(now, true)), (2, at(now, true))]));
        }
        let items = serials.into_iter().map(|s| (s, is_spent(s) || signers != 3));
        let reading = Reading { nonce, position: world.position(), items: items.collect() };
        self.call(async { Ok(Readings(world.attest(Statement::Checked(reading), signers))) }).await
    }

    async fn attest_deposit(&self, transfer: TransferId) -> Result<Certificate<Deposit>, Error> {
        let Self(world, conduct) = self;
        let deposit = self.call_as(Call::Attest, world.reserve.deposit(transfer)).await.unwrap();
        let deposit = deposit.ok_or(Rejection::NoSuchDeposit)?;
        let mut attested = world.certify(deposit, 3);
        match conduct {
            Conduct::Denies => return Err(Rejection::NoSuchDeposit.into()),
            Conduct::ColludesWithF => attested.attestations.truncate(1),
            Conduct::Alters => attested.fact.amount = Amount(1),
            Conduct::Replays => {
                let other = Deposit { transfer: TransferId([0; 32]), amount: Amount(1), ..deposit };
                attested = world.certify(other, 3);
            }
            _ => {}
        }
        Ok(attested)
    }

    async fn collect(&self, summary: Summary) -> Result<Issued, Error> {
        self.admit()?;
        self.0.state().collected += 1;
        let Self(world, conduct) = self;
        let record = world.state().records[&summary.terms.tag].clone();
        assert_eq!(record.acceptance.id, summary.id(world.dealt.federation.id()));
        let sign = |output: &Output| {
            let exponent =
                if *conduct == Conduct::Honest { output.denomination.exponent() } else { 0 };
            let state = world.state();
            let keys = state.later_keys.get(&record.keyset).unwrap_or(&world.dealt.mint_keys);
            let key = &keys[usize::from(exponent)];
            bls::sign_all(&[(key, &bls::BlindedMessage::decode(&output.blinded).unwrap())])[0]
        };
        let signatures = summary.terms.outputs.iter().map(sign).collect();
        let receipt = world.certify(record.acceptance, 3);
        self.call(async { Ok(Issued { receipt, signatures }) }).await
    }

    async fn find(&self, nonce: Nonce, tags: Vec<Tag>) -> Result<Readings, Error> {
        self.admit()?;
        let Self(world, conduct) = self;
        world.state().looked_up.extend(&tags);
        let (nonce, signers, hides) = match conduct {
            Conduct::ColludesWithF => (nonce, 1, true),
            Conduct::Replays => (Nonce([0; 32]), 4, true),
            _ => (nonce, 3, false),
        };
        if *conduct == Conduct::Lags {
            let (_, records) = world.state().stale.clone();
            let at = |position| {
                let items = tags.iter().map(|&tag| (tag, records.get(&tag).cloned())).collect();
                Statement::Found(Reading { nonce, position, items })
            };
            let (now, then) = (world.position(), Position(records.len() as u64));
            return Ok(world.read([(1, at(now)), (2, at(then)), (3, at(then))]));
        }
        let record = |tag| world.state().records.get(&tag).filter(|_| !hides).cloned();
        let items = tags.into_iter().map(|tag| (tag, record(tag))).collect();
        let mut reading = Reading { nonce, position: world.position(), items };
        if *conduct == Conduct::Trails {
            reading.position.0 += world.state().asked.len().saturating_sub(1) as u64;
        }
        let found = async { Ok(Readings(world.attest(Statement::Found(reading), signers))) };
        self.call_as(Call::Find, found).await
    }

    async fn recall(&self, nonce: Nonce, tags: Vec<Tag>) -> Result<Readings, Error> {
        self.admit()?;
        let Self(world, conduct) = self;
        let knows = *conduct != Conduct::Forgets;
        let memo = |tag| world.state().memos.get(&tag).copied().filter(|_| knows);
        let items = tags.into_iter().map(|tag| (tag, memo(tag))).collect();
        let position = if knows { world.position() } else { Position(0) };
        let said = Statement::Recalled(Reading { nonce, position, items });
        self.call(async { Ok(Readings(world.attest(said, 3))) }).await
    }

    async fn list(&self, nonce: Nonce, page: NoticePage) -> Result<Readings, Error> {
        let Self(world, conduct) = self;
        world.state().listed.push(page);
        let (nonce, signers, all) = match conduct {
            Conduct::ColludesWithF => (nonce, 1, Vec::new()),
            Conduct::Replays => (Nonce([0; 32]), 4, Vec::new()),
            _ => (nonce, 3, world.state().notices.clone()),
        };
        let items = page.range().filter_map(|place| all.get(place as usize).copied()).collect();
        let reading = Reading { nonce, position: world.position(), items };
        let said = Statement::Listed(Listing { page, count: all.len() as u64, reading });
        self.call(async { Ok(Readings(world.attest(said, signers))) }).await
    }

    async fn follow_amendments(&self, federation: &Federation) -> Result<(), Error> {
        federation.follow(&self.0.dealt.federation.amendments().0);
        Ok(())
    }

    async fn accuse(&self, _: Proof) -> Result<(), Error> {
        Ok(())
    }
}

impl Accounts for Route {
    async fn terms(&self) -> Result<harbormint_reserve::Terms, harbormint_reserve::Error> {
        Ok(harbormint_reserve::Terms::PLAY)
    }

    async fn transfer(&self, transfer: SignedTransfer) -> Result<TransferId, reserve::Error> {
        self.0.state().transfers.push(transfer);
        let made = self.call(self.0.reserve.transfer(transfer)).await;
        match self.1 {
            Conduct::OrdersAndDenies => Err(reserve::Rejection::BadSignature.into()),
            _ => made,
        }
    }

    async fn balance(&self, account: Account) -> Result<Amount, reserve::Error> {
        // It is read before anything is written down, so a crash here would show nothing.
        self.0.reserve.balance(account).await
    }

    async fn transfers(&self, of: Account, after: u64) -> Result<Vec<Transfer>, reserve::Error> {
        self.call(self.0.reserve.transfers(of, after)).await
    }

    async fn journal(&self, after: u64) -> Result<Page, reserve::Error> {
        self.call(self.0.reserve.journal(after)).await
    }
}

impl Reserve for Route {
    async fn excerpt(
        &self,
        _: harbormint_protocol::ReserveCursor,
        _: harbormint_reserve::Subject,
    ) -> Result<harbormint_protocol::Excerpt, harbormint_reserve::Error> {
        unreachable!("only guardians ask")
    }

    async fn endorse(&self, bulletins: Vec<Bulletin>) -> Result<Paid, reserve::Error> {
        self.call(self.0.reserve.endorse(bulletins)).await
    }

    async fn present(&self, receipt: Receipt) -> Result<bool, reserve::Error> {
        let is_lost = |state: &State| {
            state.leapt > 0 && state.records.values().all(|it| it.acceptance != receipt.fact)
        };
        if self.0.state().holds_payouts || is_lost(&self.0.state()) {
            return Ok(false);
        }
        self.call(self.0.reserve.present(receipt)).await
    }

    async fn latest_payouts(&self) -> Result<Vec<Receipt>, reserve::Error> {
        self.call(self.0.reserve.latest_payouts()).await
    }
}
