//! A dealt federation, and one member with an account at its reserve.

#![allow(dead_code, reason = "each test binary uses a part")]

use std::path::Path;

use harbormint_crypto::ed25519::SigningKey;
use harbormint_mirror::{Log, wire::Poll};
use harbormint_ordering::{Cut, FinalBlock, Tip};
use harbormint_protocol::{
    Acceptance, Account, Amount, Bulletin, Dealt, Digest, Era, Fact, GuardianId, Header,
    LedgerHead, Nonce, OpenBulletin, Payout, Position, Receipt, RequestId, ReserveCursor, encode,
    hash,
};
use harbormint_reserve::{
    Adjustment, Direction, HttpReserve, Keeper, RecordedTip, Reserve, SignedTransfer, Subject,
    Terms, Transfer,
    limits::{DELIVERY_BULLETINS_MAX, DELIVERY_PAYOUTS_MAX},
    wire::Signed,
};
use harbormint_reserve_server::{save_identity, serve_on};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tokio::{net::TcpListener, runtime::Runtime, task::JoinHandle};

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

    pub fn keeper<'a>(&'a self, url: &'a str) -> Keeper<'a> {
        Keeper { url, identity: &self.dealt.reserve }
    }

    pub fn block(&self, era: Era, height: u64, branch: u8) -> FinalBlock {
        let cut = Cut { height, parent: [branch; 32], tips: vec![Tip::default(); 7] };
        let quorum = self.dealt.guardians.iter().take(5).map(|keys| &keys.identity);
        FinalBlock::sign(&self.dealt.federation, era, cut, quorum).expect("five are a quorum")
    }

    pub fn row(&self, guardian: u8, height: u64, branch: u8) -> RecordedTip {
        let identity = &self.dealt.guardians[usize::from(guardian)].identity;
        let block = self.block(Era::FIRST, height, branch);
        RecordedTip::sign(identity, self.dealt.federation.id(), GuardianId(guardian), block)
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

/// An entry whose reference stands for its account and amount.
pub fn entry(direction: Direction, account: Account, amount: u64) -> Adjustment {
    let reference = Nonce(hash("reference", &(account, amount)).0);
    Adjustment { account, direction, amount: Amount(amount), reference }
}

/// How far a ledger that has pinned nothing may move its pin.
pub async fn pinnable(reserve: &HttpReserve) -> u64 {
    let excerpt = reserve.excerpt(ReserveCursor::default(), Subject::Extension { hashes: 0 });
    excerpt.await.expect("it answers").head.length
}

/// Has five guardians say that they have stored the whole mirror.
pub async fn mirror(cast: &Cast, reserve: &HttpReserve, folder: &Path) {
    let database = rusqlite::Connection::open(folder.join("reserve.sqlite")).expect("it is there");
    let (mint, held) = (cast.dealt.federation.id(), Log(&database).head().expect("it has a log"));
    let polls = cast.dealt.guardians[..5].iter().map(async |keys| {
        let poll = Signed::new(&keys.identity, Poll { mint, nonce: Nonce([0; 32]), held });
        let body = encode(&(keys.identity.public(), poll));
        reserve.long_poll(&format!("/mints/{mint}/mirror"), body).await.expect("it answers");
    });
    // The reserve counts a poll at once, and then holds it.
    let length = Log(&database).find(held).expect("it has a log");
    let counted = async { while Some(pinnable(reserve).await) < length {} };
    tokio::select! {
        _ = futures::future::join_all(polls) => {}
        () = counted => {}
    }
}

pub async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.expect("loopback has a free port");
    let url = format!("http://{}", listener.local_addr().expect("it is bound"));
    (listener, url)
}

/// A client for the new server, its URL, and its task.
pub type Started = (HttpReserve, String, JoinHandle<std::io::Result<()>>);

async fn start_waiting(terms: Terms, cast: &Cast, folder: &Path) -> Started {
    save_identity(folder, &cast.dealt.reserve).expect("the folder is ours");
    let ((listener, url), mint) = (listen().await, &cast.dealt.federation);
    let server = tokio::spawn(serve_on(listener, folder.into(), vec![mint.clone()], terms));
    (HttpReserve::new(mint, Some(&url)), url, server)
}

/// Starts a server that answers on its keeper's word, since the mint has no guardians that run.
pub async fn start_alone(terms: Terms, cast: &Cast, folder: &Path) -> Started {
    let started = start_waiting(terms, cast, folder).await;
    cast.keeper(&started.1).go_alone_with_a_single_copy().await.expect("it has started");
    started
}

/// One run of the server, which has ended and freed its folder when this returns.
pub fn run_waiting(cast: &Cast, folder: &Path, calls: impl AsyncFnOnce(HttpReserve, String)) {
    Runtime::new().expect("threads can be started").block_on(async {
        let (reserve, url, _) = start_waiting(Terms::PLAY, cast, folder).await;
        calls(reserve, url).await;
    });
}

/// The same, on its keeper's word, whether or not it has a spare log.
pub fn run(cast: &Cast, folder: &Path, calls: impl AsyncFnOnce(HttpReserve, String)) {
    run_waiting(cast, folder, async |reserve, url| {
        cast.keeper(&url).go_alone_with_a_single_copy().await.expect("it has started");
        calls(reserve, url).await;
    });
}
