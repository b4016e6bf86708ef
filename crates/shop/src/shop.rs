//! What the calls and the background tasks of a running shop share.

use std::{
    hash::{BuildHasher, RandomState},
    path::PathBuf,
    sync::{Arc, atomic::AtomicU64},
};

use harbormint_protocol::{Amount, Digest, Payee, PaymentRequest, PaymentTerms};
use harbormint_reserve::HttpReserve;
use harbormint_transport::http::proxy::Proxy;
use harbormint_wallet::{self as wallet, Network, Order, Route, Takings, Wallet};
use rusqlite::Connection;
use tokio::{
    runtime::Handle,
    sync::{Mutex, Notify, RwLock, Semaphore, futures::Notified, mpsc, oneshot, watch},
    time::{sleep, timeout},
};
use tracing::warn;

use crate::{
    books::Books,
    error::Error,
    limits::{CASHINGS_AT_ONCE_MAX, MINT_TIMEOUT, PATIENCE, RETRY_DELAY},
    metrics::Metrics,
};

pub struct Shop {
    pub books: Books,
    pub wallet: Wallet,
    pub wallet_folder: PathBuf,
    pub ways: Ways,
    pub stage: watch::Sender<Stage>,
    pub cashier: Cashier,
    /// Where payers reach the shop.
    pub url: String,
    pub wallet_url: Option<String>,
    pub has_webhook: bool,
    /// One permit for each token that may be verified at a time.
    pub verifiers: Arc<Semaphore>,
    /// One for each question about a payment that the books would refuse.
    pub look_ups: Semaphore,
    /// Held for a while after a token has made the shop ask for amendments.
    pub learning: Arc<Mutex<()>>,
    pub changes: Changes,
    pub new_transfer: Notify,
    pub new_event: Notify,
    pub new_revocation: Notify,
    /// How many marks the calls of tills have asked for since the last sale.
    pub till_marks: AtomicU64,
    /// How many cheques the mint has refused since then, after their roots were filed.
    pub vain_marks: AtomicU64,
    pub metrics: Metrics,
}

/// What is known of an order's payment.
#[derive(Clone, Copy, Default)]
pub struct Paid {
    /// What the ledger shows, if that may differ from what the order asks for.
    pub amount: Option<Amount>,
    /// Only a payer who delivers it to this shop shows which token it was.
    pub token_id: Option<Digest>,
    /// The one in this wallet's history that has swept it.
    pub operation: Option<u64>,
}

/// How far the shop has come since its start.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// Its folder may be an old image, or its wallet's restore unfinished. No money may move.
    Restoring,
    /// It asks the ledger about its open orders, so it cannot say that one is unpaid.
    Asking,
    Current,
}

type SharedNetwork = Arc<Network<Route, HttpReserve>>;

/// The shop's ways to the mint.
pub struct Ways {
    /// Those of `--gateway`, which no amendment changes.
    named: Vec<String>,
    pub proxy: Proxy,
    /// The gateways that are in use, and the network over them.
    present: watch::Sender<(Vec<String>, SharedNetwork)>,
}

impl Ways {
    pub fn new(wallet: &Wallet, named: Vec<String>, proxy: Proxy) -> Result<Self, wallet::Error> {
        let gateways = if named.is_empty() { wallet.gateways() } else { named.clone() };
        let network = Network::over(wallet.federation(), &gateways, &proxy, MINT_TIMEOUT);
        network.check_routes()?;
        Ok(Self { named, proxy, present: watch::Sender::new((gateways, network.into())) })
    }

    fn follow(&self, wallet: &Wallet) {
        let gateways = wallet.gateways();
        if self.named.is_empty() && self.present.borrow().0 != gateways {
            let network = Network::over(wallet.federation(), &gateways, &self.proxy, MINT_TIMEOUT);
            self.present.send_replace((gateways, network.into()));
        }
    }
}

/// The way to the wallet's threads.
pub struct Cashier {
    pub threads: Handle,
    pub cashings: Semaphore,
    /// Held while the root or the sweep of an old wallet's cheque is filed. Those who wait keep their order.
    pub marking: Mutex<()>,
    /// Held while any mark that is due is filed.
    pub filing: Mutex<()>,
    /// Shared by the sweeps whose marks the books do not have as due yet. A new transfer needs it alone.
    pub unmarked: RwLock<()>,
    pub sweeps: mpsc::UnboundedSender<Sweep>,
    pub questions: mpsc::UnboundedSender<Question>,
}

/// What waits to be swept. The ledger has accepted each, which bounds it.
pub struct Queue(pub mpsc::UnboundedReceiver<Sweep>);

/// Its answer is the wallet's operation that has taken the money, unless a copy's has.
pub type Sweep = (Takings, oneshot::Sender<Option<u64>>);

/// What is to be asked about orders that are new to the books. Each has a caller with a key, which bounds it.
pub struct Questions(pub mpsc::UnboundedReceiver<Question>);

pub type Question = (Asked, oneshot::Sender<Option<Paid>>);

/// An order that the ledger is asked about.
#[derive(Clone, Copy)]
pub struct Asked {
    pub payee: Payee,
    /// Release 0.5 has made it, and may have swept its payment without a mark.
    pub is_old: bool,
}

impl Cashier {
    pub fn new(threads: Handle) -> (Self, Queue, Questions) {
        let ((sweeps, queue), (questions, asked)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let cashings = Semaphore::new(CASHINGS_AT_ONCE_MAX);
        let (marking, filing, unmarked) = Default::default();
        (
            Self { threads, cashings, marking, filing, unmarked, sweeps, questions },
            Queue(queue),
            Questions(asked),
        )
    }
}

/// Wakes the calls that wait for an order or a transfer. Now and then it wakes one in vain.
pub struct Changes(RandomState, Vec<Notify>);

impl Shop {
    /// [`Books::run`]. Whoever `work` wakes reads the books after it, and so after its commit.
    pub async fn with_books<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self, &Connection) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let shop = self.clone();
        self.books.run(move |books| work(&shop, books)).await
    }

    /// Take it anew for each try, since an amendment may replace it.
    pub fn network(&self) -> SharedNetwork {
        self.ways.present.borrow().1.clone()
    }

    /// Saves the amendments that any call has learnt, and moves to the gateways that they name.
    ///
    /// Call it before a write that names a keyset, or the next start may not know that keyset.
    pub fn keep_amendments(&self) -> Result<(), wallet::Error> {
        self.ways.follow(&self.wallet);
        self.wallet.keep_amendments()
    }

    /// Whether the wallet has no note, and none on its way. It takes one to file a mark.
    pub fn holds_nothing(&self) -> Result<bool, Error> {
        let held = self.wallet.balance()?;
        Ok([held.spendable, held.pending, held.unconfirmed, held.locked] == [Amount::ZERO; 4])
    }

    pub fn has_reached(&self, stage: Stage) -> bool {
        *self.stage.borrow() >= stage
    }

    pub async fn wait_for(&self, stage: Stage) {
        let _ = self.stage.subscribe().wait_for(|it| *it >= stage).await;
    }

    /// [`Self::wait_for`], as long as a caller can wait.
    pub async fn reach(&self, stage: Stage) -> Result<(), Error> {
        timeout(PATIENCE, self.wait_for(stage)).await.or(Err(Error::NotYetKnown))
    }

    /// Waits until `takings` are swept, and returns the operation that has taken them, unless a copy's has.
    pub async fn sweep(&self, takings: Takings) -> Option<u64> {
        let (answer, answered) = oneshot::channel();
        let _ = self.cashier.sweeps.send((takings, answer));
        match answered.await {
            Ok(operation) => operation,
            // The task that sweeps has ended, and takes the process with it.
            Err(_) => std::future::pending().await,
        }
    }

    /// A request whose payer posts the payment to this shop.
    pub fn request(&self, order: Order) -> Result<PaymentRequest, wallet::Error> {
        self.wallet.request_at(order, &format!("{}/pay", self.url))
    }

    pub fn asked(&self, PaymentTerms { id, payee, .. }: &PaymentTerms) -> Asked {
        Asked { payee: *payee, is_old: *payee != self.wallet.order_payee(id) }
    }

    /// Opens a request or a token in the web wallet.
    pub fn link(&self, code: &str) -> Option<String> {
        self.wallet_url.as_ref().map(|url| format!("{url}#{code}"))
    }
}

impl Changes {
    pub fn new() -> Self {
        Self(RandomState::new(), (0..4096).map(|_| Notify::new()).collect())
    }

    /// Ends at the first change after this call, even if it is awaited later.
    pub fn next(&self, id: &str) -> Notified<'_> {
        self.slot(id).notified()
    }

    pub fn announce(&self, id: &str) {
        self.slot(id).notify_waiters();
    }

    fn slot(&self, id: &str) -> &Notify {
        &self.1[self.0.hash_one(id) as usize % self.1.len()]
    }
}

/// Repeats a call of the wallet until it succeeds.
pub async fn insist<T, F>(what: &str, call: impl Fn() -> F) -> T
where
    F: Future<Output = Result<T, wallet::Error>>,
{
    loop {
        match call().await {
            Ok(done) => return done,
            Err(error) => warn!(%error, "{what}"),
        }
        sleep(RETRY_DELAY).await;
    }
}
