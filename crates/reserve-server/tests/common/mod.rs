//! A dealt federation, and one member with an account at its reserve.

#![allow(dead_code, reason = "each test binary uses a part")]

use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    Acceptance, Account, Amount, Bulletin, Dealt, Digest, Fact, GuardianId, Header, LedgerHead,
    Nonce, OpenBulletin, Payout, Position, Receipt, RequestId, hash,
};
use harbormint_reserve::{
    SignedTransfer, Transfer,
    limits::{DELIVERY_BULLETINS_MAX, DELIVERY_PAYOUTS_MAX},
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

pub struct Cast {
    pub dealt: Dealt,
    pub member: SigningKey,
}

pub const PAYEE: Account = Account([9; 32]);

impl Cast {
    pub fn new(seed: u64) -> Self {
        let dealt = Dealt::new(7, &mut ChaCha20Rng::seed_from_u64(seed), |_| {}).expect("7 fit");
        Self { dealt, member: SigningKey::from_seed([1; 32]) }
    }

    pub fn account(&self) -> Account {
        Account(self.member.public().0)
    }

    pub fn sign(&self, transfer: Transfer) -> SignedTransfer {
        transfer.sign(&self.dealt.reserve.public(), &self.member)
    }

    pub fn faucet(&self, amount: u64, number: u64) -> SignedTransfer {
        let nonce = Nonce(hash("nonce", &number).0);
        self.sign(Transfer::faucet(self.member.public(), Amount(amount), nonce))
    }

    pub fn deposit(&self, amount: u64, number: u64) -> SignedTransfer {
        let claim = SigningKey::from_seed(hash("claim", &number).0).public();
        let mint = self.dealt.federation.account();
        self.sign(Transfer::deposit(self.member.public(), mint, Amount(amount), claim))
    }

    /// One guardian's delivery of `facts`.
    pub fn endorsements(&self, guardian: u8, facts: &[Acceptance]) -> Vec<Bulletin> {
        let parts = facts.chunks(DELIVERY_PAYOUTS_MAX / DELIVERY_BULLETINS_MAX);
        parts.map(|facts| self.bulletin(guardian, facts).into_bulletin()).collect()
    }

    /// A receipt that these guardians attest.
    pub fn receipt(&self, guardians: impl Iterator<Item = u8>, fact: Acceptance) -> Receipt {
        let attest = |guardian| self.bulletin(guardian, &[fact]).attestation(0);
        Receipt::new(fact, guardians.map(attest).collect())
    }

    pub fn bulletin(&self, guardian: u8, facts: &[Acceptance]) -> OpenBulletin {
        self.bulletin_at(Position(0), guardian, facts)
    }

    /// What a guardian signs while its ledger is at `position`.
    pub fn bulletin_at(
        &self,
        position: Position,
        guardian: u8,
        facts: &[Acceptance],
    ) -> OpenBulletin {
        let mark = LedgerHead { position, head: Digest([0; 32]) };
        let header = Header { guardian: GuardianId(guardian), mark };
        let identity = &self.dealt.guardians[usize::from(guardian)].identity;
        let statements = facts.iter().map(|fact| fact.statement()).collect();
        Bulletin::sign(identity, self.dealt.federation.id(), header, statements)
    }
}

pub fn redemption(position: u64, amount: u64) -> Acceptance {
    Acceptance {
        id: RequestId(hash("request", &position).0),
        position: Position(position),
        payout: Some(Payout { account: PAYEE, amount: Amount(amount) }),
    }
}
