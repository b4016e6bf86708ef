//! A federation whose every key is at hand, so that a test can play any part, honest or not.

use std::sync::{Arc, LazyLock};

use harbormint_crypto::{
    bls::{self, BlindedMessage, EncodedPoint},
    ed25519::SigningKey,
};
use harbormint_protocol::*;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

/// Seven guardians: f is 2 and t is 5.
pub static MINT: LazyLock<Mint> = LazyLock::new(|| Mint::new(7, 0));

/// Four guardians: t is 3.
pub static SMALL: LazyLock<Mint> = LazyLock::new(|| Mint::new(4, 4));

pub const OTHER_MINT: FederationId = FederationId([9; 32]);

/// A request with the secrets to sign it again after a change.
#[derive(Clone)]
pub struct Draft {
    pub notes: Vec<OwnedNote>,
    pub terms: Terms,
    pub tag: SigningKey,
}

pub struct Mint(pub Dealt);

impl Mint {
    pub fn new(n: usize, seed: u64) -> Self {
        Self(Dealt::new(n, &mut ChaCha20Rng::seed_from_u64(seed), |_| ()).unwrap())
    }

    pub fn federation(&self) -> &Federation {
        &self.0.federation
    }

    pub fn id(&self) -> FederationId {
        self.federation().id()
    }

    pub fn identity(&self, guardian: u8) -> &SigningKey {
        &self.0.guardians[usize::from(guardian)].identity
    }

    /// Spends and asks for notes of these exponents. `name` makes every key its own.
    pub fn draft(&self, name: &str, inputs: &[u8], outputs: &[u8]) -> Draft {
        let note = |(index, &exponent)| {
            self.0.mint(denomination(exponent), key(&format!("{name} input {index}")))
        };
        let output = |(index, &exponent): (usize, _)| {
            OutputSecret::from_seed(denomination(exponent), &hash(name, &index).0).output()
        };
        let tag = key(&format!("{name} tag"));
        let terms = Terms {
            tag: Tag::of(&tag),
            keyset: self.federation().active_keyset().id(),
            outputs: outputs.iter().enumerate().map(output).collect(),
            payout: None,
        };
        Draft { notes: inputs.iter().enumerate().map(note).collect(), terms, tag }
    }

    pub fn sign(&self, draft: &Draft) -> Request {
        Request::spend(self.federation().id(), &draft.notes, draft.terms.clone(), &draft.tag)
    }

    pub fn verify_all(&self, requests: &[Request]) -> Vec<Result<(), Rejection>> {
        let requests = requests.iter().cloned().map(Arc::new);
        let verdicts = verify_all(self.federation(), requests, &mut ChaCha20Rng::seed_from_u64(1));
        verdicts.into_iter().map(|verdict| verdict.map(drop)).collect()
    }

    pub fn verify(&self, request: &Request) -> Result<(), Rejection> {
        self.verify_all(std::slice::from_ref(request))[0]
    }

    pub fn bulletin(
        &self,
        guardian: u8,
        mark: LedgerHead,
        statements: Vec<Statement>,
    ) -> OpenBulletin {
        let header = Header { guardian: GuardianId(guardian), mark };
        Bulletin::sign(self.identity(guardian), self.id(), header, statements)
    }

    /// `statement`, signed beside another so that it has a path.
    pub fn say(&self, guardian: u8, statement: Statement) -> Attested {
        self.say_at(guardian, mark(100, "true"), statement)
    }

    pub fn say_at(&self, guardian: u8, mark: LedgerHead, statement: Statement) -> Attested {
        let other = acceptance(RequestId([guardian; 32]), 1).statement();
        self.bulletin(guardian, mark, vec![other, statement]).attested(1)
    }

    pub fn certify<F: Fact>(&self, fact: F, by: impl IntoIterator<Item = u8>) -> Certificate<F> {
        let attest = |guardian| self.say(guardian, fact.statement()).attestation;
        Certificate::new(fact, by.into_iter().map(attest).collect())
    }

    /// What an honest guardian returns for `terms`.
    pub fn shares(&self, guardian: u8, terms: &Terms) -> Vec<EncodedPoint> {
        let keys = &self.0.guardians[usize::from(guardian)];
        let share = |output: &Output| {
            let key = keys.share(terms.keyset, output.denomination).unwrap();
            bls::sign_all(&[(key, &BlindedMessage::decode(&output.blinded).unwrap())])[0]
        };
        terms.outputs.iter().map(share).collect()
    }
}

pub fn key(name: &str) -> SigningKey {
    SigningKey::from_seed(hash("test key", name).0)
}

pub fn denomination(exponent: u8) -> Denomination {
    Denomination::new(exponent).unwrap()
}

pub fn mark(position: u64, history: &str) -> LedgerHead {
    LedgerHead { position: Position(position), head: hash(history, &position) }
}

pub fn acceptance(id: RequestId, position: u64) -> Acceptance {
    Acceptance { id, position: Position(position), payout: None }
}

pub fn refusal(id: RequestId) -> Refusal {
    Refusal { id, conflict: Conflict::InputSpent }
}

/// Encodings that are no member of G1: infinity, (0, 2) of order 3, (0, 1) off the curve, and zeros.
pub fn invalid_points() -> [EncodedPoint; 4] {
    [(0x40, 0), (0, 2), (0, 1), (0, 0)].map(|(first, last)| {
        let mut bytes = [0; 96];
        (bytes[0], bytes[95]) = (first, last);
        EncodedPoint(bytes)
    })
}

/// `sound` passes the check, and does not after any one of `changes`.
#[track_caller]
pub fn each_spoils<T: Clone>(sound: &T, passes: impl Fn(&T) -> bool, changes: &[fn(&mut T)]) {
    assert!(passes(sound));
    for (number, change) in changes.iter().enumerate() {
        let mut changed = sound.clone();
        change(&mut changed);
        assert!(!passes(&changed), "it passes after change {number}");
    }
}
