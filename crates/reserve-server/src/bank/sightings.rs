//! Remembers each credit that a file has shown, to know it again whatever reference the bank gives it.
//!
//! A row's `report` is the last one that showed it. What one report shows twice has happened twice.

use harbormint_bank::{
    Entry,
    orders::Decision,
    sighting::{self, Sighting},
};
use rusqlite::{Result, ToSql};

use super::{from_json, json};
use crate::book::Book;

/// How far two files may differ about a transfer's day. It spans Easter, and spares weekly payments.
const DAYS_APART_MAX: u32 = 5;

impl Book {
    pub(super) fn record_sighting(
        &self,
        id: [u8; 32],
        item: &str,
        entry: &Entry,
        sighting: &Sighting,
    ) -> Result<()> {
        let (amount, member) = (sighting.amount.0, sighting.member.map(|it| it.0));
        let row = (item, id, entry.report, &entry.date, amount, member, json(sighting));
        self.tables.write("REPLACE INTO bank_sightings VALUES (?, ?, ?, ?, ?, ?, ?)", row)
    }

    pub(super) fn forget_sighting(&self, item: &str) -> Result<()> {
        self.tables.write("DELETE FROM bank_sightings WHERE item = ?", [item])
    }

    /// Which of the `sightings` of `entry` were seen before under its bank reference, whose hash is `id`.
    pub(super) fn recognize(
        &self,
        id: [u8; 32],
        entry: &Entry,
        sightings: &[Sighting],
    ) -> Result<Vec<bool>> {
        let query = "SELECT sighting, rowid FROM bank_sightings WHERE entry = ? ORDER BY rowid";
        let mut query = self.tables.0.prepare_cached(query)?;
        let rows = query.query_map([id], |row| Ok((from_json(row)?, row.get::<_, i64>(1)?)))?;
        let (earlier, rows): (Vec<Sighting>, Vec<i64>) = rows.collect::<Result<_>>()?;
        if entry.is_lump_sum() && earlier.len() > 1 {
            return Ok(vec![true]);
        }
        let pairs = sighting::pair(sightings, &earlier);
        for &place in pairs.iter().flatten() {
            let update = "UPDATE bank_sightings SET report = ?1 WHERE rowid = ?2 AND report != ?1";
            self.tables.write(update, (entry.report, rows[place]))?;
        }
        Ok(pairs.iter().map(Option::is_some).collect())
    }

    /// Whether another report has shown what may be the same transfer.
    pub(super) fn has_look_alike(&self, entry: &Entry, new: &Sighting) -> Result<bool> {
        let others = |amount: u64, condition, value: &dyn ToSql| {
            // Two ranges of the index skip this report's own rows. A day that cannot be read is near.
            let half = |side| {
                format!(
                    "SELECT sighting FROM bank_sightings WHERE amount = ?1 AND {condition} AND report {side} ?3
                     AND coalesce(abs(julianday(date) - julianday(?4)), 0) <= {DAYS_APART_MAX}"
                )
            };
            let mut query =
                self.tables.0.prepare_cached(&[half('<'), half('>')].join(" UNION ALL "))?;
            let rows = query.query_map((amount, value, entry.report, &entry.date), from_json)?;
            let is_part = amount != new.amount.0;
            let mut matches =
                rows.map(|it: Result<Sighting>| it.map(|it| is_part || it.may_be(new)));
            matches.find(|it| !matches!(it, Ok(false))).unwrap_or(Ok(false))
        };
        let (amount, nobody) = (new.amount.0, None::<[u8; 32]>);
        let of_member = |member: &dyn ToSql| others(amount, "member IS ?2", member);
        let of_payer = |iban: &dyn ToSql| others(amount, "sighting ->> 'iban' = ?2", iban);
        // One with no member is credited when that member enrols, so it needs as much care.
        let is_seen = match new.member {
            Some(member) => of_member(&member.0)? || of_member(&nobody)?,
            None if new.iban.is_empty() => of_payer(&"")? || of_member(&nobody)?,
            None => of_payer(&new.iban)? || of_payer(&"")?,
        };
        // The keeper may have given somebody the whole sum that this transfer is a part of.
        let is_given = "member IS NULL AND EXISTS (SELECT 1 FROM bank_unmatched
                        WHERE id = bank_sightings.item AND decision != ?2)";
        let is_part = entry.transfers.len() > 1;
        Ok(is_seen || is_part && others(entry.amount.0, is_given, &json(&Decision::Dismiss))?)
    }
}
