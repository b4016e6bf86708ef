//! The reserve's rules, all of them. No clock, thread or socket is used here.

use std::{collections::BTreeMap, io};

use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    Account, Amount, Deposit, Federation, FederationId, Paid, Receipt, TransferId, hash,
};
use rusqlite::{Connection, Result};

use crate::{
    Movement, Page, Refusal, Rejection, SignedTransfer, Transfer,
    endorsements::Endorsements,
    limits::{FAUCET_AMOUNT_MAX, SUPPLY_MAX},
    tables::{MovementId, Tables},
    wire::{Balance, Transfers, Verdict},
};

/// Accounts and their journal.
///
/// An outer `Err` means that the disk has failed, after which the book must not be used again.
pub(crate) struct Book {
    identity: SigningKey,
    tables: Tables,
    mints: BTreeMap<Account, Mint>,
}

/// The book's answer to a call.
pub(crate) type Answer<T> = Result<Result<T, Rejection>>;

struct Mint {
    federation: Federation,
    endorsements: Endorsements,
}

impl Book {
    pub fn open(connection: Connection, identity: SigningKey) -> io::Result<Self> {
        let tables = Tables::new(connection, &identity.public()).map_err(io::Error::other)?;
        if tables.identity().map_err(io::Error::other)? != identity.public() {
            return Err(io::Error::other("the reserve's database was made with another key"));
        }
        let mints = tables.mints().map_err(io::Error::other)?;
        let mints = mints.into_iter().map(|mint| (mint.account(), Mint::new(mint))).collect();
        Ok(Self { identity, tables, mints })
    }

    /// Runs `calls` as one transaction. What they answer must not be told before this returns.
    pub fn transact<T>(&mut self, calls: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.tables.begin()?;
        let answers = calls(self)?;
        self.tables.commit()?;
        Ok(answers)
    }

    /// Opens a mint's account, for good. Only the operator may: each mint takes memory.
    pub fn register(&mut self, federation: Federation) -> io::Result<()> {
        if federation.charter().reserve.identity != self.identity.public() {
            return Err(io::Error::other("the federation file names another reserve"));
        }
        if !self.mints.contains_key(&federation.account()) {
            self.tables.add_mint(&federation).map_err(io::Error::other)?;
            self.mints.insert(federation.account(), Mint::new(federation));
        }
        Ok(())
    }

    /// Gives a transfer its one verdict, or repeats the verdict that it has.
    pub fn transfer(&mut self, signed: SignedTransfer) -> Answer<Verdict> {
        let Some(id) = signed.verify(&self.identity.public()) else {
            return Ok(Err(Rejection::BadSignature));
        };
        let transfer = signed.transfer;
        if transfer.claim.is_some() && !self.mints.contains_key(&transfer.to) {
            return Ok(Err(Rejection::UnknownMint));
        }
        let mut refusal = self.tables.refusal(id.0)?;
        if refusal.is_none() && self.tables.movement(id.0)?.is_none() {
            refusal = self.objection(&transfer)?;
            match refusal {
                Some(refusal) => self.tables.add_refusal(id.0, refusal)?,
                None => self.make(id.0, &Movement::Transfer(signed))?,
            }
        }
        Ok(Ok(Verdict { transfer: id, refusal }))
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

    pub fn endorse(&mut self, mint: FederationId, receipts: Vec<Receipt>) -> Answer<Vec<Paid>> {
        if !self.mints.contains_key(&Account(mint.0)) {
            return Ok(Err(Rejection::UnknownMint));
        }
        let mut paid = Vec::new();
        for partial in receipts {
            let request = partial.fact.id;
            // Promise 4: each redemption is paid once.
            let id = hash("harbormint/1/reserve/payout", &(mint, request)).0;
            if self.tables.movement(id)?.is_some() || self.pay(id, mint, partial)? {
                paid.push(Paid::sign(&self.identity, mint, request));
            }
        }
        Ok(Ok(paid))
    }

    pub fn balance(&self, account: Account) -> Result<Balance> {
        let (amount, length) = (self.tables.balance(account)?, self.tables.length()?);
        Ok(Balance { account, amount, length })
    }

    pub fn transfers(&self, account: Account, after: u64) -> Result<Transfers> {
        Ok(Transfers { account, after, transfers: self.tables.transfers(account, after)? })
    }

    pub fn journal(&self, after: u64) -> Result<Page> {
        Ok(Page { after, movements: self.tables.movements(after)?, length: self.tables.length()? })
    }

    fn objection(&self, transfer: &Transfer) -> Result<Option<Refusal>> {
        let Transfer { from, to, amount, claim, .. } = *transfer;
        let is_mint = |account| self.mints.contains_key(&account);
        Ok(if amount == Amount::ZERO {
            Some(Refusal::NoAmount)
        } else if is_mint(from.unwrap_or(to)) {
            Some(Refusal::MintAccount)
        } else if is_mint(to) && claim.is_none() {
            Some(Refusal::NoClaimKey)
        } else if let Some(payer) = from {
            (self.tables.balance(payer)? < amount).then_some(Refusal::InsufficientFunds)
        } else {
            let fits = self.tables.supply()?.try_add(amount).is_ok_and(|all| all <= SUPPLY_MAX);
            (amount > FAUCET_AMOUNT_MAX || !fits).then_some(Refusal::FaucetLimit)
        })
    }

    /// Makes a payout that has not been made, if `partial` brings its attestations to t.
    fn pay(&mut self, id: MovementId, mint: FederationId, partial: Receipt) -> Result<bool> {
        let account = Account(mint.0);
        let (Some(payout), Some(payer)) = (partial.fact.payout, self.mints.get_mut(&account))
        else {
            return Ok(false);
        };
        // Promise 7: fewer than t guardians move nothing.
        let Some(receipt) = payer.endorsements.add(&payer.federation, partial) else {
            return Ok(false);
        };
        if self.tables.balance(account)? < payout.amount {
            tracing::error!(%mint, request = %receipt.fact.id, "a mint cannot cover a payout");
            return Ok(false);
        }
        payer.endorsements.remove(&receipt.fact);
        self.make(id, &Movement::Payout { mint, receipt })?;
        Ok(true)
    }

    /// The only place where a balance changes. The caller has checked that the payer can pay.
    fn make(&self, id: MovementId, movement: &Movement) -> Result<()> {
        let (tables, checked) = (&self.tables, "the movement was checked");
        let (from, to, amount) = movement.flow().expect(checked);
        if let Some(payer) = from {
            tables.set_balance(payer, tables.balance(payer)?.try_sub(amount).expect(checked))?;
        } else {
            tables.set_supply(tables.supply()?.try_add(amount).expect(checked))?;
        }
        let balance = tables.balance(to)?.try_add(amount).expect("no balance exceeds the supply");
        tables.set_balance(to, balance)?;
        tables.add_movement(id, movement)
    }
}

impl Mint {
    fn new(federation: Federation) -> Self {
        Self { endorsements: Endorsements::new(&federation), federation }
    }
}
