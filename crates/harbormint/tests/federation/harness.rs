//! A running federation, and a member who can do anything to it.

use std::{
    cell::RefCell,
    net::SocketAddr,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use commonware_runtime::Supervisor;
use harbormint_client::{Answer, Config, Error, Issued, Mint, Quorum, Route, gateway::Gateway};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::*;
use harbormint_reserve::{Accounts, HttpReserve, Rejection, Transfer};
use harbormint_runtime as runtime;
use harbormint_runtime::Context;
use harbormint_seeds as seeds;
use harbormint_testkit::{
    draft::Draft,
    local::{Layout, Local, Node, seeded},
};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use crate::line::Line;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_harbormint");

/// How long anything may take. It ends a hang, and is no measure of speed.
pub const PATIENCE: Duration = Duration::from_secs(180);

/// Runs `test` against `n` guardians, a gateway and the reserve.
pub fn with_federation(n: usize, test: impl AsyncFnOnce(&mut Local, Member)) {
    with_rules(n, EpochRules::default(), test);
}

pub fn with_rules(n: usize, rules: EpochRules, test: impl AsyncFnOnce(&mut Local, Member)) {
    with_program(Path::new(PROGRAM), n, rules, test);
}

pub fn with_charter(
    n: usize,
    change: impl FnOnce(&mut Charter),
    test: impl AsyncFnOnce(&mut Local, Member),
) {
    let (_folder, mut local) = found_with(Path::new(PROGRAM), n, change);
    with_new_member(&mut local, test);
}

/// Afterwards, no process may have crashed, and no guardian may stand convicted: all are honest.
pub fn with_program(
    program: &Path,
    n: usize,
    rules: EpochRules,
    test: impl AsyncFnOnce(&mut Local, Member),
) {
    let (_folder, mut local) = found(program, n, rules);
    with_new_member(&mut local, test);
}

fn found(program: &Path, n: usize, rules: EpochRules) -> (Folder, Local) {
    found_with(program, n, |charter| charter.epochs = rules)
}

fn found_with(program: &Path, n: usize, change: impl FnOnce(&mut Charter)) -> (Folder, Local) {
    let folder = Folder::new();
    let local = seeded(program, Layout::new(folder.path()), n, change).unwrap();
    (folder, local)
}

/// Starts `local`, and runs `test` with a client that has seen nothing of its past.
pub fn with_new_member(local: &mut Local, test: impl AsyncFnOnce(&mut Local, Member)) {
    local.start_all().unwrap();
    runtime::without_disk(2, async |context| {
        let member = Member::new(context, local).await;
        test(local, member.clone()).await;
        assert_eq!(DIRECT.take().iter().flat_map(Quorum::convictions).collect::<Vec<_>>(), []);
    })
    .unwrap();
    assert_sound(local);
}

fn assert_sound(local: &mut Local) {
    local.check_running().unwrap();
    for guardian in local.guardians().filter(|guardian| local.pid(*guardian).is_some()) {
        local.status(guardian).inspect(|status| assert_eq!(status.convicted, [])).ok();
    }
}

thread_local! {
    /// See [`Member::quorum`]. Each test has a thread of its own.
    static DIRECT: RefCell<Option<Quorum>> = const { RefCell::new(None) };
}

/// Ends the member's own client, before a test forks the mint on purpose. One that heard both
/// histories would rightly convict. The next use starts another.
pub fn lose_direct_client() {
    DIRECT.take().inspect(|quorum| assert_eq!(quorum.convictions(), []));
}

/// A folder that is deleted unless its test fails.
pub struct Folder(TempDir);

impl Folder {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("the logs are in {}", self.path().display());
            self.0.disable_cleanup(true);
        }
    }
}

/// Every way to the mint.
#[derive(Clone)]
pub struct Member {
    pub federation: Arc<Federation>,
    pub gateway: Gateway,
    pub reserve: HttpReserve,
    context: Arc<Context>,
}

impl Member {
    async fn new(context: Context, local: &Local) -> Self {
        let federation = Arc::new(local.federation().clone());
        let quorum = Quorum::start(context.child("quorum"), Config::new(federation.clone()));
        quorum.wait_connected(federation.n()).await.unwrap();
        DIRECT.set(Some(quorum));
        let gateway = Gateway::new(&local.url(Node::Gateway(0))).unwrap();
        let reserve = HttpReserve::new(&federation, None);
        Self { federation, gateway, reserve, context: Arc::new(context) }
    }

    /// The member's own client of the guardians, which compares their heads all the while.
    pub fn quorum(&self) -> Quorum {
        DIRECT.with_borrow_mut(|direct| direct.get_or_insert_with(|| self.new_quorum()).clone())
    }

    /// The same member, with amendments of its own.
    pub fn apart(&self) -> Self {
        Self { federation: Arc::new(Federation::clone(&self.federation)), ..self.clone() }
    }

    /// A client that remembers nothing.
    pub fn new_quorum(&self) -> Quorum {
        Quorum::start(self.context.child("another"), Config::new(self.federation.clone()))
    }

    /// A session of its own with one guardian.
    pub async fn line(&self, guardian: GuardianId) -> Line {
        Line::dial(self.context.child("line"), self.federation.clone(), guardian).await
    }

    /// [`Self::line`], with a guardian that is reached at `address`.
    pub async fn line_at(&self, guardian: GuardianId, address: SocketAddr) -> Line {
        let (context, federation) = (self.context.child("line"), self.federation.clone());
        Line::dial_at(context, federation, guardian, &address.to_string()).await
    }

    /// Moves `amount` from the faucet to the mint, and returns the transfer and its claim key.
    pub async fn transfer(&self, amount: Amount) -> (TransferId, SigningKey) {
        let (owner, claim, mint) = (random_key(), random_key(), self.federation.account());
        let reserve = &self.federation.reserve_identity();
        let faucet = Transfer::faucet(owner.public(), amount, Nonce(seeds::random()));
        let deposit = Transfer::deposit(owner.public(), mint, amount, claim.public());
        // Like a wallet, it asks again while the reserve waits for slow guardians.
        let waits = [Rejection::MintUnheard, Rejection::Unpinned].map(Into::into);
        let make = async |transfer: Transfer| {
            let (signed, began) = (transfer.sign(reserve, &owner), Instant::now());
            loop {
                match self.reserve.transfer(signed).await {
                    Err(error) if waits.contains(&error) && began.elapsed() < PATIENCE => {}
                    made => return made.unwrap(),
                }
            }
        };
        make(faucet).await;
        (make(deposit).await, claim)
    }

    pub async fn attest(&self, transfer: TransferId) -> Certificate<Deposit> {
        persist(|| self.gateway.attest_deposit(transfer)).await.unwrap()
    }

    /// Deposits for notes of 2 to each of these powers.
    pub async fn deposit(&self, exponents: &[u8]) -> Vec<OwnedNote> {
        let draft = self.draft(exponents);
        let (transfer, claim) = self.transfer(draft.terms.amount().unwrap()).await;
        let request = draft.claim(self.attest(transfer).await, &claim);
        draft.notes(&self.accepted(&request).await.signatures).unwrap()
    }

    pub fn draft(&self, exponents: &[u8]) -> Draft<'_> {
        Draft::new(
            &self.federation,
            exponents.iter().map(|e| Denomination::new(*e).unwrap()),
            &mut seeds::rng(),
        )
    }

    pub fn replacing(&self, notes: &[OwnedNote]) -> Draft<'_> {
        Draft::replacing(&self.federation, notes, &mut seeds::rng())
    }

    /// Spends `notes`, which must be unspent, for new ones.
    pub async fn reissue(&self, notes: &[OwnedNote]) -> Vec<OwnedNote> {
        let draft = self.replacing(notes);
        draft.notes(&self.accepted(&draft.spend(notes)).await.signatures).unwrap()
    }

    /// The verified answer to `request`, through the gateway.
    pub async fn submit(&self, request: &Arc<Request>) -> Answer {
        self.verified(request, persist(|| self.gateway.submit(request.clone())).await)
    }

    /// The verified answer to `request`, which goes straight to `guardian` if that is up.
    pub async fn submit_to(&self, guardian: GuardianId, request: &Arc<Request>) -> Answer {
        let quorum = self.quorum();
        let submit = || quorum.submit_via(request.clone(), Route::Exactly(guardian));
        self.verified(request, persist(submit).await)
    }

    pub async fn accepted(&self, request: &Arc<Request>) -> Issued {
        issued(self.submit(request).await).expect("the request was refused")
    }

    pub async fn are_spent(&self, notes: &[OwnedNote]) -> Vec<bool> {
        let mut spent = Vec::new();
        for part in notes.chunks(limits::READ_ITEMS_MAX) {
            let serials: Vec<_> = part.iter().map(|owned| owned.note.serial).collect();
            let nonce = Nonce(seeds::random());
            let quorum = self.quorum();
            let readings = persist(|| quorum.check(nonce, serials.clone())).await.unwrap();
            spent.extend(readings.spent(&self.federation, nonce, &serials).unwrap());
        }
        spent
    }

    pub async fn balance(&self, account: Account) -> u64 {
        self.reserve.balance(account).await.unwrap().0
    }

    pub fn id(&self, request: &Request) -> RequestId {
        request.id(self.federation.id())
    }

    fn verified(&self, request: &Request, answer: Result<Answer, Error>) -> Answer {
        let answer = answer.unwrap();
        assert!(answer.verify(&self.federation, &request.summary(), &mut seeds::rng()));
        answer
    }
}

/// Asks again, as a wallet does, for as long as the outcome is unknown.
pub async fn persist<T, F>(call: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let began = Instant::now();
    loop {
        match timeout(PATIENCE, call()).await.expect("no answer") {
            Err(
                error @ (Error::Busy { .. }
                | Error::PayoutsBacklogged
                | Error::Paused
                | Error::Unknown(_)),
            ) => {
                assert!(began.elapsed() < PATIENCE, "no answer: {error}");
                sleep(Duration::from_millis(50)).await;
            }
            answer => return answer,
        }
    }
}

pub fn issued(answer: Answer) -> Option<Issued> {
    match answer {
        Answer::Issued(issued) => Some(issued),
        Answer::Refused(_) => None,
    }
}

pub fn random_key() -> SigningKey {
    SigningKey::random(&mut seeds::rng())
}

/// A payout to an account that nobody else uses.
pub fn payout(amount: u64) -> Payout {
    Payout { account: Account(random_key().public().0), amount: Amount(amount) }
}

pub fn guardian(number: u8) -> Node {
    Node::Guardian(GuardianId(number))
}
