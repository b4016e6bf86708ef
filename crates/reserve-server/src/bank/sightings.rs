//! Remembers each transfer that a file has shown, to know it again whatever reference the bank gives it.
//!
//! A row's `report` is the last file that showed it. What one file shows twice has happened twice.
//! Its `amount` is negative if money has left.

use harbormint_bank::{
    Entry, Party, Payout,
    sighting::{self, Sighting},
};
use rusqlite::{Result, Row};

use super::{from_json, incoming::Arrival, json};
use crate::book::Book;

impl Book {
    pub(super) fn record_sighting(
        &self,
        id: [u8; 32],
        item: &str,
        entry: &Entry,
        is_credit: bool,
        sighting: &Sighting,
    ) -> Result<()> {
        let (amount, member) =
            (signed(sighting.amount.0, is_credit), sighting.member.map(|it| it.0));
        let row = (item, id, entry.file, &entry.date, amount, member, json(sighting));
        self.tables.write("REPLACE INTO bank_sightings VALUES (?, ?, ?, ?, ?, ?, ?)", row)
    }

    pub(super) fn forget_sighting(&self, item: &str) -> Result<()> {
        self.tables.write("DELETE FROM bank_sightings WHERE item = ?", [item])
    }

    /// Has the transfer `item` go on as `copy`, which belongs to no entry.
    pub(super) fn copy_sighting(&self, item: &str, copy: &str) -> Result<()> {
        let insert = "REPLACE INTO bank_sightings
                      SELECT ?, x'', report, date, amount, member, sighting FROM bank_sightings WHERE item = ?";
        self.tables.write(insert, [copy, item])
    }

    /// For each transfer of `entry`, the item that has stood for it under its bank reference, whose hash is `id`.
    pub(super) fn recognize(
        &self,
        account: &Party,
        id: [u8; 32],
        entry: &Entry,
        is_credit: bool,
        arrivals: &[Arrival],
    ) -> Result<Vec<Option<String>>> {
        let query = "SELECT sighting, item FROM bank_sightings WHERE entry = ? ORDER BY rowid";
        let mut query = self.tables.0.prepare_cached(query)?;
        let rows = query.query_map([id], with_item)?;
        let rows =
            rows.map(|it| it.map(|(sighting, item)| (sighting.without(&account.iban), item)));
        let (earlier, items): (Vec<Sighting>, Vec<String>) = rows.collect::<Result<_>>()?;
        // Reserves before version 10 kept no sighting of a debit.
        if earlier.is_empty() && !is_credit {
            let adopt = |(index, arrival): (u32, &Arrival)| {
                let item = self.item_name(id, entry, index);
                self.record_sighting(id, &item, entry, false, &arrival.sighting)
                    .map(|()| Some(item))
            };
            return (0..).zip(arrivals).map(adopt).collect();
        }
        if entry.is_lump_sum() && earlier.len() > 1 {
            let update = "UPDATE bank_sightings SET report = ?1 WHERE entry = ?2 AND report != ?1";
            self.tables.write(update, (entry.file, id))?;
            return Ok(vec![Some(self.item_name(id, entry, 0))]);
        }
        let sightings = Vec::from_iter(arrivals.iter().map(|it| it.sighting.clone()));
        let pairs = sighting::pair(&sightings, &earlier);
        for &place in pairs.iter().flatten() {
            let update = "UPDATE bank_sightings SET report = ?1 WHERE item = ?2 AND report != ?1";
            self.tables.write(update, (entry.file, &items[place]))?;
        }
        Ok(pairs.iter().map(|it| it.map(|place| items[place].clone())).collect())
    }

    /// Whether the file of `entry` has shown another debit of `payout` than `debit`.
    pub(super) fn has_shown(
        &self,
        entry: &Entry,
        debit: &Sighting,
        payout: &Payout,
    ) -> Result<bool> {
        let query = "SELECT 1 FROM bank_sightings
                     WHERE amount = ? AND member IS ? AND report = ? AND sighting ->> 'payout' = ?";
        let member = debit.member.map(|it| it.0);
        let values = (signed(debit.amount.0, false), member, entry.file, &payout.id);
        self.tables.0.prepare_cached(query)?.exists(values)
    }

    /// Whether this debit is the one of `payout` that the other kind of file has shown for its day.
    ///
    /// Had there been two on that day, the statement would show both.
    pub(super) fn is_second_sight(&self, debit: &Arrival, payout: &Payout) -> Result<bool> {
        let Arrival { entry, sighting, doubt, sum, .. } = debit;
        if doubt.is_none() || sum.is_some() || debit.is_undoing() {
            return Ok(false);
        }
        let query = "SELECT 1 FROM bank_sightings
                     WHERE amount = ? AND member IS ? AND date = ? AND sighting ->> 'payout' = ?
                     AND sighting ->> 'is_notification' != ?";
        let (amount, member) = (signed(sighting.amount.0, false), sighting.member.map(|it| it.0));
        let values = (amount, member, &entry.date, &payout.id, entry.is_notification);
        Ok(self.tables.0.prepare_cached(query)?.exists(values)?
            && !self.has_shown(entry, sighting, payout)?)
    }

    /// The transfers of the one batch of credits that has the amount of `reversal` and is not later.
    pub(super) fn batch_like(&self, reversal: &Entry) -> Result<Vec<(Sighting, String)>> {
        let query = "
            WITH batches AS (
                SELECT id FROM bank_entries WHERE amount = ? AND date <= ?
                AND (SELECT count(*) FROM bank_sightings WHERE entry = id) > 1
            )
            SELECT sighting, item FROM bank_sightings JOIN batches ON entry = id
            WHERE (SELECT count(*) FROM batches) = 1";
        let mut query = self.tables.0.prepare_cached(query)?;
        query.query_map((reversal.amount.0, &reversal.date), with_item)?.collect()
    }

    /// The credits that are listed for the item `reversal`.
    pub(super) fn withheld_by(&self, reversal: &str) -> Result<Vec<(Sighting, String)>> {
        let query = "SELECT sighting, item FROM bank_withheld JOIN bank_sightings USING (item) WHERE reversal = ?";
        self.tables.0.prepare_cached(query)?.query_map([reversal], with_item)?.collect()
    }

    /// The credits with the amount of `reversal` that have its member or payer, or else any. The latest is first.
    pub(super) fn credits_near(&self, reversal: &Sighting) -> Result<Vec<(Sighting, String)>> {
        let select =
            "SELECT sighting, item, date, rowid AS place FROM bank_sightings WHERE amount = ?1";
        let order = "ORDER BY date DESC, place DESC";
        let query = format!(
            "{select} AND member = ?2 UNION {select} AND sighting ->> 'iban' = ?3 AND ?3 != '' {order}"
        );
        let values = (reversal.amount.0, reversal.member.map(|it| it.0), &reversal.iban);
        let mut query = self.tables.0.prepare_cached(&query)?;
        let near = query.query_map(values, with_item)?.collect::<Result<Vec<_>>>()?;
        // A payout's return has its member.
        if !near.is_empty() || reversal.member.is_some() && !reversal.payout.is_empty() {
            return Ok(near);
        }
        let mut query = self.tables.0.prepare_cached(&format!("{select} {order}"))?;
        query.query_map([reversal.amount.0], with_item)?.collect()
    }
}

pub(super) fn signed(amount: u64, is_credit: bool) -> i64 {
    amount.cast_signed() * if is_credit { 1 } else { -1 }
}

fn with_item(row: &Row) -> Result<(Sighting, String)> {
    Ok((from_json(row)?, row.get(1)?))
}
