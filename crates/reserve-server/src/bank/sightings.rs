//! Remembers each transfer that a file has shown, to know it again whatever reference the bank gives it.
//!
//! A row's `report` is the last file that showed it. What one file shows twice has happened twice.
//! Its `amount` is negative if money has left.

use harbormint_bank::{
    Entry, Party, Payout,
    orders::Decision,
    sighting::{self, Sighting},
};
use rusqlite::{Result, Row, ToSql};

use super::{from_json, incoming::Arrival, json};
use crate::book::Book;

/// How far two files may differ about a transfer's day. It spans Easter, and spares weekly payments.
const DAYS_APART_MAX: i32 = 5;

const OF_MEMBER: &str = "member IS ?2";
const OF_PAYER: &str = "sighting ->> 'iban' = ?2";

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

    /// Whether another file has shown what may be the same transfer.
    pub(super) fn has_look_alike(
        &self,
        entry: &Entry,
        is_credit: bool,
        new: &Sighting,
    ) -> Result<bool> {
        let others = |amount: u64, condition: &str, value: &dyn ToSql| {
            let mut query = self.tables.0.prepare_cached(&near(condition, &entry.date))?;
            let values = (signed(amount, is_credit), value, entry.file, &entry.date);
            let is_part = amount != new.amount.0;
            let may_be = |row: &Row| {
                let is_other = is_credit && self.is_booked_apart(entry, row)?;
                Ok(!is_other && (is_part || from_json::<Sighting>(row)?.may_be(new)))
            };
            let mut matches = query.query_map(values, may_be)?;
            matches.find(|it| !matches!(it, Ok(false))).unwrap_or(Ok(false))
        };
        let (amount, nobody) = (new.amount.0, None::<[u8; 32]>);
        let of_member = |member: &dyn ToSql| others(amount, OF_MEMBER, member);
        let of_payer = |iban: &dyn ToSql| others(amount, OF_PAYER, iban);
        // One with no member is credited when that member enrols, so it needs as much care.
        let is_seen = match new.member {
            Some(member) if new.iban.is_empty() => of_member(&member.0)? || of_member(&nobody)?,
            None if new.iban.is_empty() => of_payer(&"")? || of_member(&nobody)?,
            _ => of_payer(&new.iban)? || of_payer(&"")?,
        };
        // The keeper may have given somebody the whole sum that this transfer is a part of.
        let is_given = "member IS NULL AND EXISTS (SELECT 1 FROM bank_unmatched
                        WHERE id = bank_sightings.item AND decision != ?2)";
        let is_part = is_credit && entry.transfers.len() > 1;
        Ok(is_seen || is_part && others(entry.amount.0, is_given, &json(&Decision::Dismiss))?)
    }

    /// Whether statements' balances have `entry` on one day, and the transfer in `row` of [`near`] on another.
    ///
    /// A notification may give a transfer another day, but a balance that includes it has fixed that.
    fn is_booked_apart(&self, entry: &Entry, row: &Row) -> Result<bool> {
        let (other, day) = (row.get_ref(1)?.as_blob()?, row.get_ref(2)?.as_str()?);
        let query = "SELECT 1 FROM bank_stated WHERE id = ? AND is_in_balance";
        Ok(entry.is_in_balance
            && ![day, &entry.date].contains(&"")
            && day != entry.date
            && self.tables.0.prepare_cached(query)?.exists([other])?)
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

/// The query for sightings of the amount `?1` that meet `condition`, in other files than `?3`, near the day `?4`.
///
/// An index leads to each near day, and two of its ranges skip the file's own rows. So the time does
/// not grow with old transfers. One with no day is near to all.
///
/// The days are joined, since SQLite would build a table for `IN` in each call.
fn near(condition: &str, day: &str) -> String {
    let days = (-DAYS_APART_MAX..=DAYS_APART_MAX).map(|it| format!("(date(?4, '{it} days'))"));
    let (days, is_near) = match day.is_empty() {
        true => (String::new(), "?4 = ''"),
        false => {
            let days = Vec::from_iter(days).join(", ");
            (format!("(VALUES (''), (?4), {days}) CROSS JOIN"), "date = column1")
        }
    };
    let select =
        format!("SELECT sighting, entry, date FROM {days} bank_sightings WHERE amount = ?1");
    ['<', '>']
        .map(|side| format!("{select} AND {condition} AND {is_near} AND report {side} ?3"))
        .join(" UNION ALL ")
}

fn signed(amount: u64, is_credit: bool) -> i64 {
    amount.cast_signed() * if is_credit { 1 } else { -1 }
}

fn with_item(row: &Row) -> Result<(Sighting, String)> {
    Ok((from_json(row)?, row.get(1)?))
}

#[cfg(test)]
mod tests {
    use rusqlite::{Connection, StatementStatus};

    use super::*;

    #[test]
    fn the_search_for_a_look_alike_passes_no_old_transfer_and_none_of_its_own_file() {
        let database = Connection::open_in_memory().unwrap();
        database.execute_batch(crate::bank::SCHEMA).unwrap();
        for number in 0..2000 {
            let (file, day) = [([1u8], "2027-01-05"), ([2], "2027-04-06")][number % 2];
            let insert =
                r#"INSERT INTO bank_sightings VALUES (?, x'', ?, ?, 50, NULL, '{"iban":""}')"#;
            database.execute(insert, (number.to_string(), file, day)).unwrap();
        }
        for (condition, value) in [(OF_MEMBER, None), (OF_PAYER, Some(""))] {
            let mut query = database.prepare(&near(condition, "2027-04-06")).unwrap();
            assert!(!query.exists((50, value, [2u8], "2027-04-06")).unwrap());
            assert!(query.get_status(StatementStatus::VmStep) < 1000, "{condition}");
            assert!(query.exists((50, value, [2u8], "2027-01-10")).unwrap());
        }
    }
}
