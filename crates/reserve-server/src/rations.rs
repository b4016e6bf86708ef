//! Bounds the lines that members can add to the journal for nothing.
//!
//! Keys are free, so no room is given to a key. Money that comes from the keeper or from a mint brings
//! a few free transfers with it, and a transfer hands half of what is left to its payee. Beyond those,
//! all members share one ration, which grows back slowly. Whoever uses that up takes nobody's own.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, RandomState},
    time::Duration,
};

use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{Account, Amount};
use harbormint_reserve::{Adjustment, Direction, Holding, Movement, Transfer};

use crate::bank::counter_of;

/// The refusals that an account may have recorded once its whole balance has left.
const LAST_REFUSALS: u8 = 4;
/// What a credit or a payout brings.
const OWN_LINES: u8 = 16;
/// What all share, at a start and at most. They take about 70 MB.
const SHARED_LINES_MAX: u32 = if cfg!(test) { 40 } else { 1 << 18 };
/// How long one of those takes to grow back.
const SHARED_LINE_GAP: Duration = Duration::from_secs(10);

pub(crate) struct Rations {
    /// By a secret hash of the account. A start works them out from the journal.
    own: BTreeMap<u64, u8>,
    /// What is left of [`LAST_REFUSALS`]. They end the transfers that were told `busy` before.
    emptied: BTreeMap<u64, u8>,
    hasher: RandomState,
    /// What is left of the shared ration, as the time that it has taken to grow.
    shared: Duration,
    /// What the last line has taken from a counter. Its member can have that credited back for nothing.
    recalled: Option<(Account, Amount)>,
}

impl Rations {
    pub fn new() -> Self {
        let (own, emptied, hasher, recalled) = Default::default();
        Self { own, emptied, hasher, shared: SHARED_LINE_GAP * SHARED_LINES_MAX, recalled }
    }

    /// Takes in the next line of the journal of the reserve with this key.
    pub fn note(&mut self, movement: &Movement, key: &SigningKey) {
        let recalled = self.recalled.take();
        match (movement, movement.flow().unwrap_or_default()) {
            (Movement::Transfer(_), (Some(payer), Some(payee), _)) => {
                let left = self.own.remove(&self.hasher.hash_one(payer)).unwrap_or_default();
                let left = left.saturating_sub(1);
                let is_spendable = movement.mint().is_none() && Holding::of(payee).is_none();
                let handed = if is_spendable { left / 2 } else { 0 };
                self.give(payer, left - handed);
                self.give(payee, handed);
            }
            (
                &Movement::Adjustment(Adjustment {
                    direction: Direction::Debit,
                    account,
                    amount,
                    ..
                }),
                _,
            ) => {
                self.recalled =
                    (Holding::of(account) == Some(Holding::Counter)).then_some((account, amount));
            }
            (Movement::Adjustment(_), (_, Some(payee), amount))
                if recalled.is_some_and(|it| it == (counter_of(key, payee), amount)) => {}
            (_, (_, Some(payee), _)) if Holding::of(payee).is_none() => self.give(payee, OWN_LINES),
            _ => {}
        }
    }

    pub fn grow(&mut self, elapsed: Duration) {
        self.shared = (self.shared + elapsed).min(SHARED_LINE_GAP * SHARED_LINES_MAX);
    }

    /// Whether `transfer`, from an account that holds `balance`, may be made with no fee.
    ///
    /// No money is ever stuck: a whole balance can go to a mint or to a bank, which ends its way here.
    pub fn admit(&mut self, transfer: &Transfer, balance: Amount) -> bool {
        let leaves = transfer.claim.is_some() || Holding::of(transfer.to) == Some(Holding::Bank);
        let payer = transfer.from.map(|it| self.hasher.hash_one(it));
        if leaves && transfer.amount == balance {
            self.emptied.extend(payer.map(|it| (it, LAST_REFUSALS)));
            return true;
        }
        payer.is_some_and(|it| self.own.contains_key(&it)) || self.take_shared()
    }

    /// Whether a refusal of `payer`, where `None` is the faucet, may have a line.
    pub fn has_refusal(&self, payer: Option<Account>) -> bool {
        self.has_shared()
            || payer.is_some_and(|it| self.emptied.contains_key(&self.hasher.hash_one(it)))
    }

    /// Takes that line.
    pub fn take_refusal(&mut self, payer: Option<Account>) {
        if !self.take_shared()
            && let Some(payer) = payer.map(|it| self.hasher.hash_one(it))
            && let Some(left @ 2..) = self.emptied.remove(&payer)
        {
            self.emptied.insert(payer, left - 1);
        }
    }

    /// Takes one of the account's own lines, if it has any.
    pub fn take_own(&mut self, account: Account) -> bool {
        let left = self.own.remove(&self.hasher.hash_one(account));
        left.map(|it| self.give(account, it - 1)).is_some()
    }

    fn has_shared(&self) -> bool {
        self.shared >= SHARED_LINE_GAP
    }

    fn take_shared(&mut self) -> bool {
        let has_shared = self.has_shared();
        if has_shared {
            self.shared -= SHARED_LINE_GAP;
            if !self.has_shared() {
                tracing::warn!("the shared free transfers are used up: consider a --transfer-fee");
            }
        }
        has_shared
    }

    fn give(&mut self, account: Account, lines: u8) {
        if lines > 0 {
            let own = self.own.entry(self.hasher.hash_one(account)).or_default();
            *own = (*own + lines).min(OWN_LINES);
        }
    }
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::{Dealt, Nonce, hash};
    use harbormint_reserve::{Rejection, Terms};
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;
    use rusqlite::Connection;

    use super::*;
    use crate::book::Book;

    /// Far more calls than there are lines to be had.
    const TRIES: u32 = 300;
    const LINES_MAX: u64 = SHARED_LINES_MAX as u64 + OWN_LINES as u64;

    /// A reserve with the default terms, and its mint's account.
    fn open() -> (Book, Account) {
        let dealt = Dealt::new(4, &mut ChaCha20Rng::seed_from_u64(0), |_| {}).unwrap();
        let database = Connection::open_in_memory().unwrap();
        let mut book = Book::open(database, dealt.reserve, Terms::default(), 0).unwrap();
        let mint = dealt.federation.account();
        book.register(dealt.federation, false).map(|()| (book, mint)).unwrap()
    }

    fn key(number: u32) -> SigningKey {
        SigningKey::from_seed(hash("key", &number).0)
    }

    fn account(number: u32) -> Account {
        Account(key(number).public().0)
    }

    fn enter(book: &mut Book, direction: Direction, account: Account, amount: u64) {
        let (amount, reference) = (Amount(amount), Nonce(rand::random()));
        book.make(&Movement::Adjustment(Adjustment { account, direction, amount, reference }))
            .unwrap();
    }

    /// Returns whether it was made.
    fn pay(book: &mut Book, payer: u32, to: Account, amount: u64) -> Result<bool, Rejection> {
        let (from, claim) = (Some(account(payer)), book.is_mint(to).then(|| key(0).public()));
        let transfer =
            Transfer { from, to, amount: Amount(amount), claim, nonce: Nonce(rand::random()) };
        let signed = transfer.sign(&book.identity.public(), &key(payer));
        book.transfer(signed, true).unwrap().map(|it| it.refusal.is_none())
    }

    #[test]
    fn one_member_does_not_grow_the_journal_without_end() {
        let bank = Holding::Bank.account([1; 32]);
        for way in ["circle", "new keys", "overdrafts", "deposits", "cash-outs", "recalls"] {
            let ((mut book, mint), mut holder) = (open(), 0);
            let counter = counter_of(&book.identity, account(0));
            enter(&mut book, Direction::Credit, account(0), TRIES.into());
            for _ in 0..TRIES {
                let (to, amount) = match way {
                    "circle" => (account(0), 1),
                    "new keys" | "overdrafts" => (account(holder + 1), TRIES.into()),
                    "deposits" => (mint, 1),
                    "cash-outs" => (bank, 1),
                    _ => (counter, 1),
                };
                let is_made = pay(&mut book, holder, to, amount) == Ok(true);
                holder += u32::from(is_made && amount > 1);
                if way == "overdrafts" {
                    (0..3).for_each(|_| _ = pay(&mut book, holder, to, amount + 1));
                } else if way == "recalls" && is_made {
                    enter(&mut book, Direction::Debit, counter, 1);
                    enter(&mut book, Direction::Credit, account(0), 1);
                }
            }
            let lines_each = if way == "recalls" { 3 } else { 1 };
            assert!(book.tables.length() <= 1 + lines_each * LINES_MAX, "{way}");
        }
    }

    /// A reserve where member 0 has money, and has used up their own ration and the shared one.
    fn exhausted() -> (Book, Account) {
        let (mut book, mint) = open();
        enter(&mut book, Direction::Credit, account(0), 100);
        while pay(&mut book, 0, account(0), 1) == Ok(true) {}
        (book, mint)
    }

    #[test]
    fn a_deposit_that_was_told_busy_is_refused_once_the_account_is_emptied() {
        let (mut book, mint) = exhausted();
        assert_eq!(pay(&mut book, 0, mint, 10), Err(Rejection::Busy));
        assert_eq!(pay(&mut book, 0, mint, 100), Ok(true));
        for _ in 0..LAST_REFUSALS {
            assert_eq!(pay(&mut book, 0, mint, 10), Ok(false));
        }
        assert_eq!(pay(&mut book, 0, mint, 10), Err(Rejection::Undecided));
    }

    #[test]
    fn a_credit_after_another_members_cash_out_of_that_amount_brings_its_ration() {
        let (mut book, _) = exhausted();
        let counter = counter_of(&book.identity, account(2));
        enter(&mut book, Direction::Credit, counter, 50);
        enter(&mut book, Direction::Debit, counter, 50);
        enter(&mut book, Direction::Credit, account(1), 50);
        assert_eq!(pay(&mut book, 1, account(0), 1), Ok(true));
    }

    #[test]
    fn other_members_pay_on_once_one_has_used_up_what_all_share() {
        let (mut book, mint) = open();
        [0, 1].into_iter().for_each(|it| enter(&mut book, Direction::Credit, account(it), 100));
        let exhaust = |book: &mut Book| {
            let made = (0..TRIES).filter(|_| pay(book, 0, account(0), 1) == Ok(true)).count();
            assert_eq!(pay(book, 0, account(0), 1), Err(Rejection::Busy));
            made as u64
        };
        assert_eq!(exhaust(&mut book), LINES_MAX);
        assert_eq!(pay(&mut book, 1, account(2), 50), Ok(true));
        for payer in [1, 2].repeat(7) {
            assert_eq!(pay(&mut book, payer, mint, 1), Ok(true));
        }
        assert_eq!(pay(&mut book, 2, mint, 42), Err(Rejection::Busy));
        assert_eq!(pay(&mut book, 2, mint, 43), Ok(true));
        book.rations.grow(3 * SHARED_LINE_GAP);
        assert_eq!(exhaust(&mut book), 3);
        book.terms.transfer_fee = Amount(1);
        assert_eq!(pay(&mut book, 0, account(0), 1), Ok(true));
    }
}
