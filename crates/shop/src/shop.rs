//! What the calls and the background tasks of a running shop share.

use std::{
    hash::{BuildHasher, RandomState},
    sync::Arc,
};

use harbormint_protocol::PaymentRequest;
use harbormint_reserve::HttpReserve;
use harbormint_wallet::{Network, Order, Route, Takings, Wallet};
use rusqlite::Connection;
use tokio::{
    runtime::Handle,
    sync::{Mutex, Notify, Semaphore, futures::Notified, mpsc, oneshot},
};

use crate::{books::Books, error::Error, limits::CASHINGS_AT_ONCE_MAX, metrics::Metrics};

pub struct Shop {
    pub books: Books,
    pub wallet: Wallet,
    pub network: Network<Route, HttpReserve>,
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
    pub metrics: Metrics,
}

/// The way to the wallet's threads.
pub struct Cashier {
    pub threads: Handle,
    pub cashings: Semaphore,
    pub sweeps: mpsc::UnboundedSender<Sweep>,
}

/// What waits to be swept. The ledger has accepted each, which bounds it.
pub struct Queue(pub mpsc::UnboundedReceiver<Sweep>);

/// Its answer is the wallet's operation that has taken the money, unless a copy's has.
pub type Sweep = (Takings, oneshot::Sender<Option<u64>>);

impl Cashier {
    pub fn new(threads: Handle) -> (Self, Queue) {
        let (sweeps, queue) = mpsc::unbounded_channel();
        (Self { threads, cashings: Semaphore::new(CASHINGS_AT_ONCE_MAX), sweeps }, Queue(queue))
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

    /// A request whose payer posts the payment to this shop.
    pub fn request(&self, order: Order) -> Result<PaymentRequest, harbormint_wallet::Error> {
        self.wallet.request_at(order, &format!("{}/pay", self.url))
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
