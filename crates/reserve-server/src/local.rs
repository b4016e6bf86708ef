//! The reserve inside the caller's process, for tests and the deterministic simulator.

use std::sync::{Arc, Mutex};

use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    Account, Amount, Bulletin, Deposit, Excerpt, Federation, Nonce, Paid, Receipt, ReserveCursor,
    TransferId,
};
use harbormint_reserve::{
    Accounts, Error, Page, Question, Reserve, SignedTransfer, Subject, Terms, Transfer,
};
use rusqlite::{Connection, backup::Backup};

use crate::{
    book::{Book, Genuine},
    endorsements::Delivery,
    excerpts::shows_deposit,
};

/// The same rules as the server's, kept in memory. Each call is ready when it is first polled.
///
/// Clones share one reserve. It does not wait for its guardians: that is the server's part.
#[derive(Clone)]
pub struct LocalReserve {
    book: Arc<Mutex<Book>>,
    pub(crate) mint: Arc<Federation>,
}

impl LocalReserve {
    /// An empty reserve with a faucet, for `federation`. Panics unless it names `identity`.
    pub fn new(identity: SigningKey, federation: &Federation) -> Self {
        let connection = Connection::open_in_memory().expect(IN_MEMORY);
        let mut book = Book::open(connection, identity, Terms::PLAY, 0).expect(IN_MEMORY);
        let federation = federation.clone();
        book.register(federation.share(), false).expect("it names this reserve");
        Self { book: Arc::new(Mutex::new(book)), mint: Arc::new(federation) }
    }

    /// Another reserve, started from a copy of this one's database.
    pub fn backup(&self) -> Self {
        Self { book: Arc::new(Mutex::new(self.copy(0))), mint: self.mint.clone() }
    }

    /// Restarts this reserve from a copy of the database of `backup`.
    pub fn restore(&self, backup: &Self) {
        let run = self.call(|book| Ok(book.run + 1));
        *self.book.lock().expect("no call panics") = backup.copy(run);
    }

    /// The deposit that `transfer` made into the federation's account, if it has made one.
    pub async fn deposit(&self, transfer: TransferId) -> Result<Option<Deposit>, Error> {
        Ok(self.call(|book| book.deposit(self.mint.id(), transfer)))
    }

    fn copy(&self, run: u32) -> Book {
        let book = self.book.lock().expect("no call panics");
        let mut copy = Connection::open_in_memory().expect(IN_MEMORY);
        Backup::new(&book.tables.0, &mut copy).and_then(|all| all.step(-1)).expect(IN_MEMORY);
        Book::open(copy, book.identity.clone(), book.terms, run).expect(IN_MEMORY)
    }

    pub(crate) fn call<T>(&self, call: impl FnOnce(&mut Book) -> rusqlite::Result<T>) -> T {
        self.book.lock().expect("no call panics").transact(call).expect(IN_MEMORY)
    }
}

const IN_MEMORY: &str = "a database in memory does not fail";

impl Reserve for LocalReserve {
    async fn excerpt(&self, pin: ReserveCursor, subject: Subject) -> Result<Excerpt, Error> {
        let question = Question { salt: Nonce([0; 32]), pin, subject };
        let excerpt = self.call(|book| book.excerpt(self.mint.id(), &question, u64::MAX))?;
        // There are no passes here, so one caller stands for all guardians.
        if shows_deposit(&excerpt) {
            self.call(|book| book.note_opened(self.mint.id()));
        }
        Ok(excerpt)
    }

    async fn endorse(&self, bulletins: Vec<Bulletin>) -> Result<Paid, Error> {
        let delivery = Delivery::open(&self.mint, bulletins)?;
        Ok(self.call(|book| book.endorse(self.mint.id(), &delivery)))
    }

    async fn present(&self, receipt: Receipt) -> Result<bool, Error> {
        let receipt = Genuine::verify(&self.mint, receipt)?;
        Ok(!self.call(|book| book.present(self.mint.id(), receipt)).requests.is_empty())
    }

    async fn latest_payouts(&self) -> Result<Vec<Receipt>, Error> {
        Ok(self.call(|book| book.latest_payouts(self.mint.id())))
    }
}

impl Accounts for LocalReserve {
    async fn terms(&self) -> Result<Terms, Error> {
        Ok(self.call(|book| Ok(book.terms)))
    }

    async fn transfer(&self, transfer: SignedTransfer) -> Result<TransferId, Error> {
        let verdict = self.call(|book| book.transfer(transfer, true))?;
        verdict.refusal.map_or(Ok(verdict.transfer), |refusal| Err(refusal.into()))
    }

    async fn balance(&self, account: Account) -> Result<Amount, Error> {
        Ok(self.call(|book| book.balance(account)).amount)
    }

    async fn transfers(&self, account: Account, after: u64) -> Result<Vec<Transfer>, Error> {
        Ok(self.call(|book| book.transfers(account, after)).transfers)
    }

    async fn journal(&self, after: u64) -> Result<Page, Error> {
        Ok(self.call(|book| book.journal(after)))
    }
}
