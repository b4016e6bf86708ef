//! The accounts, and the rules for payouts. No clock, thread or socket is used here.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    Acceptance, Account, Amount, Approval, Deposit, Digest, Era, Eras, Federation, FederationId,
    GuardianId, Nonce, Paid, Position, Receipt, TransferId,
};
use harbormint_recovery::approvals::Approvals;
use harbormint_reserve::{
    Holdings, Inquiry, Movement, Page, Rejection, SignedTransfer, Terms, Turnover, payout_id,
    wire::{Balance, Transfers},
};
use rusqlite::{Connection, Result};

use crate::{
    basis::Bases,
    endorsements::{Delivery, Endorsements, stands},
    mirror::recorder::Recorder,
    rations::Rations,
    tables::{self, Tables},
};

/// Accounts and their journal.
///
/// An outer `Err` means that the disk has failed, after which the book must not be used again.
pub(crate) struct Book {
    pub identity: SigningKey,
    pub tables: Tables,
    pub terms: Terms,
    /// Tells the approvals of this start from those of every other.
    pub run: u32,
    pub approvals: BTreeMap<FederationId, Approvals<Approval>>,
    /// The amendment that each guardian last reported as the next for this reserve, and in which era.
    pub next_links: BTreeMap<FederationId, BTreeMap<GuardianId, (Era, Digest)>>,
    /// How many rows of guardians this run has written.
    pub rows_written: u64,
    /// The nonces of the keeper's calls about the bank that this run has taken.
    pub bank_calls: BTreeSet<[u8; 32]>,
    /// A book in memory has no mirror.
    pub recorder: Option<Recorder>,
    pub bases: Bases,
    pub rations: Rations,
    mints: BTreeMap<Account, Mint>,
}

/// The book's answer to a call.
pub(crate) type Answer<T> = Result<Result<T, Rejection>>;

/// A receipt that t guardians have signed, and the number of their roster.
pub(crate) struct Genuine(Receipt, u32);

struct Mint {
    federation: Federation,
    endorsements: Endorsements,
    turnover: Turnover,
}

const WITHIN_SUPPLY: &str = "no balance exceeds the supply";

impl Book {
    pub fn open(
        connection: Connection,
        identity: SigningKey,
        terms: Terms,
        run: u32,
    ) -> io::Result<Self> {
        let tables = Tables::new(connection, &identity.public()).map_err(io::Error::other)?;
        if tables::identity(&tables.0).map_err(io::Error::other)? != Some(identity.public()) {
            return Err(io::Error::other("the reserve's database was made with another key"));
        }
        let mints = tables.mints().map_err(io::Error::other)?;
        let mints = mints.into_iter().map(|mint| (mint.account(), Mint::new(mint))).collect();
        let mut book = Self {
            identity,
            tables,
            terms,
            run,
            approvals: BTreeMap::new(),
            next_links: BTreeMap::new(),
            rows_written: 0,
            bank_calls: BTreeSet::new(),
            recorder: None,
            bases: Bases::new(),
            rations: Rations::new(),
            mints,
        };
        let mut number = 0;
        let note = |movement| {
            number += 1;
            count(&mut book.mints, &movement);
            book.bases.note(number, &movement);
            book.rations.note(&movement, &book.identity);
        };
        book.tables.replay(note).map_err(io::Error::other)?;
        book.load_amendments().map_err(io::Error::other)?;
        Ok(book)
    }

    /// Runs `calls` as one transaction. What they answer must not be told before this returns.
    pub fn transact<T>(&mut self, calls: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let begun = self.tables.begin()?;
        let answers = calls(self)?;
        self.tables.commit(begun)?;
        Ok(answers)
    }

    /// How many transactions have changed anything.
    pub fn commits(&self) -> Result<u64> {
        self.tables.commits()
    }

    /// Opens a mint's account, for good. Only the operator may: each mint takes memory.
    ///
    /// The file replaces the one that the mint had, since its guardians may have moved.
    ///
    /// With `takes_over` the file may name another reserve, which the mint's operators are to replace.
    pub fn register(&mut self, federation: Federation, takes_over: bool) -> io::Result<()> {
        let is_ours = federation.charter().reserve.identity == self.identity.public();
        if !is_ours && !takes_over && !self.is_mint(federation.account()) {
            return Err(io::Error::other(
                "the federation file names another reserve. Start that one, or restore its backup. \
                 If its key is lost for good, see \"A lost key\" in docs/reserve.md",
            ));
        }
        let unit = &federation.charter().unit;
        if !self.is_mint(federation.account())
            && let Some(other) = self.federations().find(|it| it.charter().unit != *unit)
        {
            return Err(io::Error::other(format!(
                "{:?} has another unit, or other decimals, than {:?}. All accounts at a reserve \
                 count in one, so that mint needs a reserve of its own",
                federation.charter().name,
                other.charter().name
            )));
        }
        self.tables.put_mint(&federation).map_err(io::Error::other)?;
        let known = self.mints.get(&federation.account());
        let turnover = known.map(|it| it.turnover).unwrap_or_default();
        self.mints.insert(federation.account(), Mint { turnover, ..Mint::new(federation) });
        self.load_amendments().map_err(io::Error::other)
    }

    /// Takes only the newest era's roster from now on. After a change, it delivers again what is unpaid.
    pub fn enter_era(&mut self, mint: FederationId, eras: &Eras) {
        let Some(Mint { federation, endorsements, .. }) = self.mints.get_mut(&Account(mint.0))
        else {
            return;
        };
        let before = federation.roster_number();
        if federation.enter(eras) && federation.roster_number() != before {
            *endorsements = Endorsements::default();
            // The leaver's number must not bind the newcomer.
            self.approvals.entry(mint).and_modify(|all| all.retain(|it| it.verify(federation)));
        }
    }

    /// A call is verified before its turn, and the roster may have changed since.
    fn has_roster(&self, mint: FederationId, number: u32) -> bool {
        self.mints.get(&Account(mint.0)).is_some_and(|it| it.federation.roster_number() == number)
    }

    pub fn is_mint(&self, account: Account) -> bool {
        self.mints.contains_key(&account)
    }

    pub fn is_winding_down(&self, account: Account) -> bool {
        let mint = self.mints.get(&account);
        mint.is_some_and(|mint| mint.federation.amendments().wind_down().is_some())
    }

    pub fn deposit(&self, mint: FederationId, id: TransferId) -> Result<Option<Deposit>> {
        Ok(match self.tables.movement(id.0)? {
            Some(Movement::Transfer(SignedTransfer { transfer, .. }))
                if transfer.to == Account(mint.0) =>
            {
                transfer.claim.map(|claim| Deposit { transfer: id, amount: transfer.amount, claim })
            }
            _ => None,
        })
    }

    pub fn federations(&self) -> impl Iterator<Item = &Federation> {
        self.mints.values().map(|mint| &mint.federation)
    }

    /// Pays what now has t attestations. `delivery` was opened with this mint's federation file.
    pub fn endorse(&mut self, mint: FederationId, delivery: &Delivery) -> Result<Paid> {
        let (mut paid, mut all_paid) = (Vec::new(), true);
        let written_off = self.eras(mint)?.written_off();
        let is_current = self.has_roster(mint, delivery.roster);
        for (fact, attest) in delivery.redemptions().filter(|_| is_current) {
            // Paying removes the attestations, so the journal need not be asked about what is held.
            let was_paid =
                !self.endorsements(mint).holds(&fact) && self.is_paid(mint, &fact)? == Some(true);
            // Promise 7: fewer than t guardians move nothing.
            all_paid &= was_paid
                || match self.endorsements(mint).add(fact, attest(), (delivery.quorum, written_off))
                {
                    Some(receipt) => self.pay(mint, receipt, written_off)?,
                    None => false,
                };
            paid.extend(all_paid.then_some(fact));
        }
        self.note_delivered(mint, &paid)?;
        Ok(Paid::sign(&self.identity, mint, paid.iter().map(|fact| fact.id).collect()))
    }

    /// Pays on a whole receipt that was verified with this mint's federation file.
    pub fn present(&mut self, mint: FederationId, receipt: Genuine) -> Result<Paid> {
        let request = receipt.0.fact.id;
        let length = self.tables.length();
        let written_off = self.eras(mint)?.written_off();
        // A former roster's word moves nothing. The present one delivers what that has accepted.
        let is_paid = if self.has_roster(mint, receipt.1) {
            self.pay(mint, receipt.0, written_off)?
        } else {
            self.is_paid(mint, &receipt.0.fact)? == Some(true)
        };
        let paid = is_paid.then_some(request);
        if self.tables.length() > length {
            self.tables.add_undelivered(mint, length + 1)?;
        }
        Ok(Paid::sign(&self.identity, mint, paid.into_iter().collect()))
    }

    pub fn latest_payouts(&self, mint: FederationId) -> Result<Vec<Receipt>> {
        self.tables.latest_payouts(mint)
    }

    pub fn balance(&self, account: Account) -> Result<Balance> {
        let (amount, length) = (self.tables.balance(account)?, self.tables.length());
        Ok(Balance { account, amount, length })
    }

    pub fn holdings(&self, mint: FederationId, inquiry: &Inquiry, run: Nonce) -> Answer<Holdings> {
        let Some(&Mint { turnover, .. }) = self.mints.get(&Account(mint.0)) else {
            return Ok(Err(Rejection::UnknownMint));
        };
        let amount = |id| Ok(self.deposit(mint, id)?.map_or(Amount::ZERO, |it| it.amount));
        let amounts = inquiry.transfers.iter().copied().map(amount).collect::<Result<_>>()?;
        let balance = self.tables.balance(Account(mint.0))?;
        Ok(Ok(Holdings { inquiry: inquiry.digest(mint), run, balance, turnover, amounts }))
    }

    pub fn transfers(&self, account: Account, after: u64) -> Result<Transfers> {
        let (transfers, length) = (self.tables.transfers(account, after)?, self.tables.length());
        Ok(Transfers { account, after, transfers, length })
    }

    pub fn journal(&self, after: u64) -> Result<Page> {
        Ok(Page { after, movements: self.tables.movements(after)?, length: self.tables.length() })
    }

    /// Notes that a guardian's ledger has these payouts, which are made.
    fn note_delivered(&self, mint: FederationId, paid: &[Acceptance]) -> Result<()> {
        if self.tables.has_undelivered(mint)? {
            for fact in paid {
                self.tables.remove_undelivered(mint, payout_id(mint, fact.id))?;
            }
        }
        let Some(last) = paid.last() else { return Ok(()) };
        // Its word on the position is not taken, or one cheat could name the furthest for good.
        let id = payout_id(mint, last.id);
        match self.tables.movement(id)? {
            Some(Movement::Payout { receipt, .. }) => {
                self.tables.add_delivered(mint, id, receipt.fact.position)
            }
            _ => Ok(()),
        }
    }

    /// Makes the payout of a good receipt, unless it is made. Returns whether it now is.
    fn pay(&mut self, mint: FederationId, receipt: Receipt, written_off: Position) -> Result<bool> {
        let fact = receipt.fact;
        let Some(payout) = fact.payout else { return Ok(false) };
        // Promise 4: each redemption is paid once.
        let is_paid = self.is_paid(mint, &fact)?;
        if is_paid == Some(false) {
            tracing::error!(%mint, request = %fact.id, "another payout was made under this id");
            return Ok(false);
        }
        if is_paid.is_none() {
            if !receipt.attestations.iter().all(|it| stands(&fact, it, written_off)) {
                return Ok(false);
            }
            if self.tables.balance(Account(mint.0))? < payout.amount {
                tracing::error!(%mint, request = %fact.id, "a mint cannot cover a payout");
                return Ok(false);
            }
            self.make(&Movement::Payout { mint, receipt })?;
        }
        self.endorsements(mint).remove(&fact);
        Ok(true)
    }

    /// Whether the payout that was made under this request's id is the one in `fact`, if any was.
    /// Thieves with t keys can have another made.
    fn is_paid(&self, mint: FederationId, fact: &Acceptance) -> Result<Option<bool>> {
        let is_same = |made| matches!(made, Movement::Payout { receipt, .. } if receipt.fact.payout == fact.payout);
        Ok(self.tables.movement(payout_id(mint, fact.id))?.map(is_same))
    }

    fn endorsements(&mut self, mint: FederationId) -> &mut Endorsements {
        let mint = self.mints.get_mut(&Account(mint.0));
        &mut mint.expect("the caller has its federation file from this book").endorsements
    }

    /// The only place where a balance changes. The caller has checked that the payer can pay.
    pub fn make(&mut self, movement: &Movement) -> Result<()> {
        let (tables, checked) = (&self.tables, "the movement was checked");
        let (from, to, amount) = movement.flow().expect(checked);
        if let Some(payer) = from {
            tables.set_balance(payer, tables.balance(payer)?.try_sub(amount).expect(checked))?;
        } else {
            tables.set_supply(tables.supply()?.try_add(amount).expect(checked))?;
        }
        if let Some(payee) = to {
            tables
                .set_balance(payee, tables.balance(payee)?.try_add(amount).expect(WITHIN_SUPPLY))?;
        } else {
            tables.set_supply(tables.supply()?.try_sub(amount).expect(WITHIN_SUPPLY))?;
        }
        count(&mut self.mints, movement);
        tables.add_movement(movement.id(&self.identity.public()), movement)?;
        self.bases.note(tables.length(), movement);
        self.rations.note(movement, &self.identity);
        let Some(payee) = to else { return Ok(()) };
        self.keep_enrolled(payee)?;
        self.collect_arrears(payee)
    }
}

impl Genuine {
    pub fn verify(federation: &Federation, receipt: Receipt) -> Result<Self, Rejection> {
        let signers = federation.under_each_roster().find(|it| receipt.verify(it));
        Ok(Self(receipt, signers.ok_or(Rejection::BadSignature)?.roster_number()))
    }
}

impl Mint {
    fn new(federation: Federation) -> Self {
        Self { endorsements: Endorsements::default(), federation, turnover: Turnover::default() }
    }
}

fn count(mints: &mut BTreeMap<Account, Mint>, movement: &Movement) {
    if let Some(mint) = movement.mint().and_then(|account| mints.get_mut(&account)) {
        mint.turnover.add(movement);
    }
}
