//! Keeps a folder that has gone back from paying out again what a newer one has exported.
//!
//! 1. A payout's id says which account it debited, under a check that only this reserve can make. So a
//!    pain.001 file, or the debit in a statement, is enough to enter a payout that the folder lacks.
//! 2. A folder that may have gone back exports nothing until its keeper has shown it the later files.

use harbormint_bank::{Batch, Party, Payout, Transfer, orders::Outcome, reference};
use harbormint_protocol::Amount;
use harbormint_reserve::Direction::Debit;
use rusqlite::Result;

use super::{from_json, refused};
use crate::{book::Book, freshness::Lineage};

/// An id is `HM`, the name of its source, a serial and a check: the 35 characters that banks carry.
const SOURCE_LENGTH: usize = 20;
const SERIAL_LENGTH: usize = 7;
const CHECK_LENGTH: usize = 6;

/// The name of the export for a payout that was entered from a file.
pub(super) const RECALLED: &str = "before the restore";

/// The part of a payout's id that names its source.
pub(super) fn source_name(id: &str) -> &str {
    id.get(2..2 + SOURCE_LENGTH).unwrap_or_default()
}

impl Book {
    /// An id that no payout has, for one from the [holding account](Book::holding_account) `source`.
    pub(super) fn new_payout_id(&self, source: &str, amount: Amount) -> Result<String> {
        let mut digest = self.secret_hash("payout", &self.tables.head()?);
        loop {
            let serial = &reference::code(digest)[..SERIAL_LENGTH];
            let id = self.with_check(&format!("HM{source}{serial}"), amount);
            if self.payout(&id)?.is_none() {
                return Ok(id);
            }
            digest = self.secret_hash("payout", &digest);
        }
    }

    /// Enters `transfer` as exported, if it is a payout of this reserve's that the folder lacks.
    pub(super) fn recall(&mut self, transfer: &Transfer) -> Result<()> {
        let Some(id) = self.own_id(transfer) else { return Ok(()) };
        if self.payout(id)?.is_some() {
            return Ok(());
        }
        let (source, amount) = (self.holding_account(source_name(id)), transfer.amount);
        // The redemption that brought the money may be lost too, until the mint has it paid again.
        self.owe(self.adjustment(Debit, source, amount, ("payout", id))?)?;
        let payee = Party { iban: transfer.iban.clone(), name: transfer.name.clone() };
        let batch = RECALLED.into();
        self.add_payout(&Payout { id: id.into(), batch, source, payee, amount })
    }

    /// [`Self::recall`] for the transfers of a pain.001 file.
    pub(super) fn recall_file(&mut self, transfers: &[Transfer]) -> Result<Outcome> {
        for transfer in transfers.iter().filter(|it| self.own_id(it).is_none()) {
            let id = self.foreign_id(transfer);
            let known = id.as_ref().map_or(Ok(None), |it| self.payout(it))?;
            let is_edited = match known {
                Some((known, _)) => known.amount != transfer.amount && !self.is_guessed(&known)?,
                None => id.is_none(),
            };
            if is_edited {
                return Ok(refused("this reserve has not written that file, or it was edited"));
            }
        }
        let enter = |it| {
            self.recall(it)?;
            self.correct_guess(it)?;
            self.inherit(it)
        };
        transfers.iter().try_for_each(enter).map(|()| Outcome::Done)
    }

    /// The refusal of an export, unless the folder is known to have all exports of `lineage`.
    pub(super) fn doubt_about_exports(&self, lineage: &Lineage) -> Result<Option<Outcome>> {
        let query = "SELECT lineage FROM bank_exports_known";
        let known = self.tables.read(query, (), |row| row.get::<_, Vec<u8>>(0))?;
        if known.unwrap_or_else(|| Lineage::FIRST.to_bytes()) == lineage.to_bytes() {
            return Ok(None);
        }
        let query = "SELECT batch FROM bank_batches ORDER BY rowid DESC LIMIT 1";
        let files = match self.tables.read(query, (), from_json::<Batch>)? {
            Some(Batch { created, .. }) => format!("exported after the one of {created}"),
            None => "ever exported".into(),
        };
        Ok(Some(Outcome::Refused(format!(
            "the reserve has been restored or moved, or has run without its guardians, so it may \
             lack an export and pay that money again. Give `harbormint reserve resume-exports` every \
             file that was {files}: see \"After a restore\" in docs/bank.md"
        ))))
    }

    /// Takes the keeper's word that the folder has been shown all exports.
    pub(super) fn resume_exports(&mut self, lineage: &Lineage) -> Result<Outcome> {
        self.cover_sent_back()?;
        self.cover_cash_outs()?;
        let replace = "REPLACE INTO bank_exports_known VALUES (1, ?)";
        self.tables.write(replace, [lineage.to_bytes()]).map(|()| Outcome::Done)
    }

    /// Stops exports under every lineage, since the original of this folder may have made more.
    pub(crate) fn suspend_exports(&self) -> Result<()> {
        self.tables.write("REPLACE INTO bank_exports_known VALUES (1, x'')", ())
    }

    /// The id of `transfer` that this reserve has made for its amount.
    pub(super) fn own_id<'a>(&self, transfer: &'a Transfer) -> Option<&'a str> {
        transfer
            .ids
            .iter()
            .chain(&transfer.mentions)
            .map(String::as_str)
            .find(|id| self.is_own(id, transfer.amount))
    }

    /// Whether a stored payout has the amount and the source that its id vouches for.
    pub(super) fn is_sound(&self, Payout { id, source, amount, .. }: &Payout) -> Result<bool> {
        let query = "SELECT 1 FROM bank_inherited WHERE id = ?";
        Ok(*source == self.holding_account(source_name(id))
            && (self.is_own(id, *amount) || self.tables.0.prepare_cached(query)?.exists([id])?))
    }

    fn is_own(&self, id: &str, amount: Amount) -> bool {
        let unchecked = id.get(..2 + SOURCE_LENGTH + SERIAL_LENGTH);
        unchecked.is_some_and(|it| self.with_check(it, amount) == id)
    }

    fn with_check(&self, unchecked: &str, amount: Amount) -> String {
        let check = reference::code(self.secret_hash("payout check", &(unchecked, amount)));
        format!("{unchecked}{}", &check[..CHECK_LENGTH])
    }
}
