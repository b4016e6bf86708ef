//! A mint that signs whatever it is told to, and records it.

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use harbormint_crypto::{
    bls::{self, BlindedMessage, EncodedPoint, SecretKey},
    ed25519::SigningKey,
};
use harbormint_protocol::*;
use harbormint_testkit::history::{Books, Effort, Event, History, Opening, Recorder, Verdict};
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};

pub static DEALT: LazyLock<Dealt> =
    LazyLock::new(|| Dealt::new(4, &mut ChaCha20Rng::seed_from_u64(0), |_| {}).unwrap());

pub const OPENING: Opening = Opening {
    part: 0,
    parts: 1,
    mark: LedgerHead { position: Position(100), head: Digest([7; 32]) },
    outstanding: Amount(1000),
};

/// From one event to the next.
pub const TICK_US: u64 = 1_000_000;

/// Every note here is worth 8.
pub const NOTE: Amount = Amount(8);

pub struct Mint {
    /// Each event's time is its index, in ticks.
    pub events: Vec<Event>,
    pub mark: LedgerHead,
    pub outstanding: u64,
    /// That of the next change.
    pub era: u32,
    /// The key that signs for each seat.
    pub keys: Vec<SigningKey>,
    rng: ChaCha20Rng,
}

impl Mint {
    pub fn new() -> Self {
        let rng = ChaCha20Rng::seed_from_u64(1);
        let keys = DEALT.guardians.iter().map(|it| it.identity.clone()).collect();
        Self {
            events: Vec::new(),
            mark: OPENING.mark,
            outstanding: OPENING.outstanding.0,
            era: 0,
            keys,
            rng,
        }
    }

    pub fn key(&mut self) -> SigningKey {
        SigningKey::random(&mut self.rng)
    }

    pub fn note(&mut self) -> OwnedNote {
        DEALT.mint(denomination(), self.key())
    }

    pub fn terms(&mut self, tag: &SigningKey, outputs: usize) -> Terms {
        let output = |_| OutputSecret::from_seed(denomination(), self.key().seed()).output();
        let (tag, keyset) = (Tag::of(tag), DEALT.federation.active_keyset().id());
        Terms { tag, keyset, outputs: (0..outputs).map(output).collect(), payout: None }
    }

    /// A reissue of `notes`, whose terms are changed before they are signed.
    pub fn request_with(
        &mut self,
        notes: &[OwnedNote],
        change: impl FnOnce(&mut Terms),
    ) -> Request {
        let tag = self.key();
        let mut terms = self.terms(&tag, notes.len());
        change(&mut terms);
        Request::spend(DEALT.federation.id(), notes, terms, &tag)
    }

    pub fn spending(&mut self, note: &OwnedNote) -> Request {
        self.request_with(std::slice::from_ref(note), |_| {})
    }

    pub fn reissue(&mut self) -> Request {
        let note = self.note();
        self.spending(&note)
    }

    pub fn redemption(&mut self) -> Request {
        let (note, account) = (self.note(), Account(self.key().public().0));
        self.request_with(&[note], |terms| {
            (terms.outputs, terms.payout) = (Vec::new(), Some(Payout { account, amount: NOTE }));
        })
    }

    pub fn claim(&mut self, claim: &SigningKey) -> (Deposit, Request) {
        let transfer = TransferId(claim.public().0);
        let deposit = Deposit { transfer, amount: NOTE, claim: claim.public() };
        let tag = self.key();
        let (certificate, terms) = (self.certify(deposit, &[0, 1, 2]), self.terms(&tag, 1));
        (deposit, Request::deposit(DEALT.federation.id(), certificate, claim, terms, &tag))
    }

    pub fn send(&mut self, request: &Request) {
        self.events.push(Event::Sent { bytes: encode(request), suspect: false });
    }

    /// Puts `request` in the ledger, and tells nobody.
    pub fn apply(&mut self, request: &Request) -> Acceptance {
        self.advance(0, id(request));
        self.outstanding += request.terms.issued().unwrap().0;
        self.outstanding -= request.inputs.notes().len() as u64 * NOTE.0;
        Acceptance { id: id(request), position: self.mark.position, payout: request.terms.payout }
    }

    pub fn answer(&mut self, acceptance: Acceptance, signatures: Vec<EncodedPoint>) {
        let outcome = Outcome::Accepted(self.certify(acceptance, &[0, 1, 2]));
        self.events.push(Event::Outcome { outcome, signatures });
    }

    pub fn accept(&mut self, request: &Request) -> Acceptance {
        self.send(request);
        let acceptance = self.apply(request);
        self.answer(acceptance, signatures(request));
        acceptance
    }

    pub fn refuse(&mut self, request: &Request) {
        self.refuse_for(request, Conflict::InputSpent);
    }

    pub fn refuse_for(&mut self, request: &Request, conflict: Conflict) {
        self.send(request);
        let refusal = Refusal { id: id(request), conflict };
        let outcome = Outcome::Refused(self.certify(refusal, &[1, 2, 3]));
        self.events.push(Event::Outcome { outcome, signatures: Vec::new() });
    }

    pub fn pay(&mut self, request: &Request) {
        self.events.push(Event::ReserveOut(id(request), request.terms.payout.unwrap()));
        self.advance(1, id(request));
    }

    pub fn attest(&self, guardian: u8, statement: Statement) -> Attested {
        self.bulletin(guardian, statement).attested(0)
    }

    pub fn certify<F: Fact>(&self, fact: F, signers: &[u8]) -> Certificate<F> {
        let attest = |&guardian| self.attest(guardian, fact.statement()).attestation;
        Certificate::new(fact, signers.iter().map(attest).collect())
    }

    /// Has `guardian` say something straight to the client.
    pub fn say(&mut self, guardian: u8, statement: Statement) {
        let reply = Reply::Bulletin(self.bulletin(guardian, statement).into_bulletin());
        self.events.push(Event::FrameReceived(GuardianId(guardian), encode(&reply)));
    }

    pub fn reading<T>(&mut self, items: Vec<T>) -> Reading<T> {
        let mut nonce = Nonce([0; 32]);
        self.rng.fill_bytes(&mut nonce.0);
        Reading { nonce, position: self.mark.position, items }
    }

    pub fn read(&mut self, believed: Vec<(Serial, bool)>, answers: Vec<Attested>) {
        self.events.push(Event::Read { asked_us: self.now_us(), believed, answers });
    }

    pub fn now_us(&self) -> u64 {
        self.events.len() as u64 * TICK_US
    }

    pub fn wait(&mut self, ticks: usize) {
        self.events.extend(vec![Event::SpentBefore(Vec::new()); ticks]);
    }

    pub fn close(&mut self) {
        let (position, outstanding) = (self.mark.position, Amount(self.outstanding));
        for guardian in 0..4 {
            let statement = Statement::Checked(self.reading(Vec::new()));
            let attested = Box::new(self.attest(guardian, statement));
            let books = Books { position, outstanding, unpaid: Amount::ZERO };
            self.events.push(Event::Closing { attested, books });
        }
    }

    pub fn write_to(&self, recorder: Recorder) -> History {
        for (tick, event) in (0..).zip(&self.events) {
            recorder.record(Duration::from_micros(tick * TICK_US), event);
        }
        recorder.finish().unwrap()
    }

    pub fn check(&self, effort: Effort) -> Verdict {
        self.write_to(Recorder::in_memory(federation(), OPENING)).check(effort).unwrap()
    }

    fn advance(&mut self, kind: u8, id: RequestId) {
        let head = hash("harbormint/1/head", &(self.mark.head, kind, id));
        self.mark =
            LedgerHead { position: Position(self.mark.position.0 + 1), head }.stamped(self.era);
    }

    fn bulletin(&self, guardian: u8, statement: Statement) -> OpenBulletin {
        let header = Header { guardian: GuardianId(guardian), mark: self.mark };
        let identity = &self.keys[usize::from(guardian)];
        Bulletin::sign(identity, DEALT.federation.id(), header, vec![statement])
    }
}

pub fn federation() -> Arc<Federation> {
    Arc::new(DEALT.federation.clone())
}

pub fn id(request: &Request) -> RequestId {
    request.id(DEALT.federation.id())
}

pub fn signatures(request: &Request) -> Vec<EncodedPoint> {
    sign(&DEALT.mint_keys[usize::from(denomination().exponent())], request)
}

/// The shares of `request` under `guardian`'s key.
pub fn shares(guardian: usize, request: &Request) -> Statement {
    let key = DEALT.guardians[guardian].share(request.terms.keyset, denomination()).unwrap();
    Statement::Shares(Shares { id: id(request), shares: sign(key, request) })
}

fn sign(key: &SecretKey, request: &Request) -> Vec<EncodedPoint> {
    let sign = |o: &Output| bls::sign_all(&[(key, &BlindedMessage::decode(&o.blinded).unwrap())]);
    request.terms.outputs.iter().flat_map(sign).collect()
}

fn denomination() -> Denomination {
    Denomination::new(3).unwrap()
}
