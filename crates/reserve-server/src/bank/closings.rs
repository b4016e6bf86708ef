//! What the bank holds: its latest closing balance, and the entries that this does not include.

use harbormint_bank::{
    Entry, Party,
    balance::Closing,
    orders::{Decision, Outcome},
};
use rusqlite::Result;

use super::json;
use crate::book::Book;

impl Book {
    /// Only the closings of the latest day are kept. One that is told again becomes the last.
    pub(super) fn note_closing(&self, account: &Party, closing: &Closing) -> Result<Outcome> {
        let row = (&account.iban, &closing.date, json(closing));
        self.tables
            .write("DELETE FROM bank_closings WHERE iban = ? AND closing = ?", (row.0, &row.2))?;
        self.tables.write("INSERT INTO bank_closings VALUES (?, ?, ?)", row)?;
        let delete = "DELETE FROM bank_closings
                      WHERE iban = ?1 AND date < (SELECT max(date) FROM bank_closings WHERE iban = ?1)";
        self.tables.write(delete, [&account.iban]).map(|()| Outcome::Done)
    }

    /// Notes that a statement shows the entry `id`, and whether its closing balance includes it.
    pub(super) fn note_stated(&self, id: [u8; 32], entry: &Entry) -> Result<()> {
        if entry.is_notification {
            return Ok(());
        }
        let insert = "INSERT INTO bank_stated VALUES (?1, ?2, ?3)
                      ON CONFLICT DO UPDATE SET is_in_balance = ?2 WHERE ?2 > is_in_balance";
        self.tables
            .write(insert, (id, entry.is_in_balance, entry.size() > 1 || entry.is_lump_sum()))
    }

    /// `None` until a statement has told a closing balance.
    pub(super) fn at_bank(&self, account: &Party) -> Result<Option<i128>> {
        let query = "SELECT closing FROM bank_closings WHERE iban = ? ORDER BY rowid";
        let Some(closing) = Closing::latest(self.json_rows(query, [&account.iban])?) else {
            return Ok(None);
        };
        // A notification of the closing day is later too, unless a statement may show it under
        // another bank reference. What the keeper has dismissed as a repeat is counted once.
        let query = "
            WITH day AS MATERIALIZED (
                SELECT DISTINCT amount, is_sum FROM bank_entries JOIN bank_stated USING (id) WHERE date = ?1
            )
            SELECT amount - (
                SELECT coalesce(sum(amount), 0)
                FROM bank_sightings JOIN bank_unmatched ON bank_unmatched.id = bank_sightings.item
                WHERE entry = it.id AND decision IN (?2, ?3)
                AND coalesce(bank_unmatched.item ->> 'may_repeat', is_credit)
            )
            FROM bank_entries AS it LEFT JOIN bank_stated USING (id)
            WHERE date > ?1 AND is_in_balance IS NOT 1
            OR date = ?1 AND is_in_balance IS NULL
            AND EXISTS (SELECT 1 FROM bank_sightings WHERE entry = it.id AND sighting ->> 'is_notification')
            AND it.amount NOT IN (SELECT amount FROM day)
            AND it.amount NOT BETWEEN (SELECT min(0, coalesce(min(amount), 0)) FROM day WHERE is_sum)
                                  AND (SELECT max(0, coalesce(max(amount), 0)) FROM day WHERE is_sum)";
        let values = (&closing.date, json(&Decision::Dismiss), json(&Decision::Booked));
        Ok(Some(i128::from(closing.amount) + self.sum(query, values)?))
    }
}
