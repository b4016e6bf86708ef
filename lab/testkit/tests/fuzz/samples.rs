//! Valid messages to start from, in a federation of four.

use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::{
    bls::{self, BlindedMessage, EncodedPoint, SecretKey},
    ed25519::SigningKey,
};
use harbormint_fuzz::Target;
use harbormint_protocol::*;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

pub static DEALT: LazyLock<Dealt> = LazyLock::new(|| Dealt::new(4, &mut rng(), |_| ()).unwrap());

pub const NONCE: Nonce = Nonce([7; 32]);

pub fn federation() -> &'static Federation {
    &DEALT.federation
}

pub fn rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(1)
}

pub fn key(byte: u8) -> SigningKey {
    SigningKey::from_seed([byte; 32])
}

pub fn target<T: BorshSerialize>(name: &'static str, seeds: impl IntoIterator<Item = T>) -> Target {
    Target::new(name, seeds.into_iter().map(|seed| encode(&seed)))
}

/// Decodes, and insists that no value has a second encoding: hashes rest on that.
pub fn canonical<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    decode(bytes).ok().inspect(|value| assert!(encode(value) == bytes, "a second encoding"))
}

pub fn notes() -> Vec<OwnedNote> {
    (0..2).map(|exponent| DEALT.mint(denomination(exponent), key(exponent))).collect()
}

/// A redemption with change.
pub fn spend() -> Arc<Request> {
    let terms = terms(Some(Payout { account: Account([9; 32]), amount: Amount(1) }));
    Arc::new(Request::spend(federation().id(), &notes(), terms, &key(10)))
}

pub fn claim() -> Arc<Request> {
    let deposit = certify(deposit());
    Arc::new(Request::deposit(federation().id(), deposit, &key(11), terms(None), &key(10)))
}

pub fn deposit() -> Deposit {
    Deposit { transfer: TransferId([3; 32]), amount: Amount(2), claim: key(11).public() }
}

pub fn acceptance() -> Acceptance {
    let request = spend();
    let id = request.id(federation().id());
    Acceptance { id, position: Position(5), payout: request.terms.payout }
}

pub fn refusal() -> Refusal {
    Refusal { id: acceptance().id, conflict: Conflict::InputSpent }
}

/// The signature of `key` on the output of [`spend`].
pub fn signatures(key: &SecretKey) -> Vec<EncodedPoint> {
    bls::sign_all(&[(key, &BlindedMessage::decode(&terms(None).outputs[0].blinded).unwrap())])
}

pub fn checked(spent: bool) -> Statement {
    let items = notes().iter().map(|owned| (owned.note.serial, spent)).collect();
    Statement::Checked(Reading { nonce: NONCE, position: Position(9), items })
}

pub fn found() -> Statement {
    let Summary { inputs_digest, terms } = spend().summary();
    let (acceptance, denominations) = (acceptance(), vec![denomination(1)]);
    let record = Record { acceptance, inputs_digest, keyset: terms.keyset, denominations };
    let items = vec![(terms.tag, Some(record)), (Tag([0; 32]), None)];
    Statement::Found(Reading { nonce: NONCE, position: Position(9), items })
}

/// Not those of guardian 0.
pub fn wrong_shares() -> Statement {
    Statement::Shares(Shares { id: acceptance().id, shares: signatures(&DEALT.mint_keys[0]) })
}

pub fn bulletin(guardian: u8, statements: Vec<Statement>) -> OpenBulletin {
    let mark = LedgerHead { position: Position(9), head: Digest([9; 32]) };
    let header = Header { guardian: GuardianId(guardian), mark };
    let identity = &DEALT.guardians[usize::from(guardian)].identity;
    Bulletin::sign(identity, federation().id(), header, statements)
}

pub fn say(guardian: u8, statement: Statement) -> Attested {
    bulletin(guardian, vec![statement, Statement::Deposited(deposit())]).attested(0)
}

pub fn certify<F: Fact>(fact: F) -> Certificate<F> {
    Certificate::new(fact, (1..4).map(|by| say(by, fact.statement()).attestation).collect())
}

/// One of each kind, all against guardian 0.
pub fn proofs() -> Vec<Proof> {
    let (receipt, unspent) = (certify(acceptance()), say(0, checked(false)));
    let truth = Outcome::Accepted(receipt.clone());
    vec![
        Proof::BadShare { lie: say(0, wrong_shares()), summary: spend().summary(), output: 0 },
        Proof::FalseOutcome { lie: say(0, refusal().statement()), truth },
        Proof::FalseAbsence { lie: unspent.clone(), request: spend(), receipt },
        Proof::Outvoted { lie: unspent, others: (1..3).map(|by| say(by, checked(true))).collect() },
    ]
}

fn terms(payout: Option<Payout>) -> Terms {
    let outputs = vec![OutputSecret::from_seed(denomination(1), &[4; 32]).output()];
    Terms { tag: Tag::of(&key(10)), keyset: federation().active_keyset().id(), outputs, payout }
}

fn denomination(exponent: u8) -> Denomination {
    Denomination::new(exponent).unwrap()
}
