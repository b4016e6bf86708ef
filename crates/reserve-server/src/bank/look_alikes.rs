//! Tells whether a transfer with a new bank reference may be one that another file has shown.
//!
//! Where the files cannot tell which of several equal credits are the same, statements still count them.
//! A credit is made if its member has had fewer than the statements have booked.

use harbormint_bank::{
    Entry,
    orders::{Decision, Item},
    sighting::Sighting,
};
use rusqlite::{Result, Row, ToSql};

use super::{from_json, json, sightings::signed};
use crate::book::Book;

pub(super) const LOOK_ALIKE: &str =
    "another file had a transfer like it, under another bank reference";
const OVERTAKEN: &str = "another file had a transfer like it, under another bank reference, and one like it has been credited or undone since";

/// How far two files may differ about a transfer's day. It spans Easter, and spares weekly payments.
const DAYS_APART_MAX: i32 = 5;

const OF_MEMBER: &str = "member IS ?2";
const OF_PAYER: &str = "sighting ->> 'iban' = ?2";

/// Where and when a transfer was shown.
struct Place {
    file: Vec<u8>,
    date: String,
    is_in_balance: bool,
}

/// A transfer that the books have.
struct Seen {
    sighting: Sighting,
    item: String,
    place: Place,
    is_in_sum: bool,
}

impl Place {
    /// A notification may give a transfer another day, but a balance that includes it has fixed that.
    fn is_booked_apart(&self, other: &Self) -> bool {
        [self, other].iter().all(|it| it.is_in_balance && !it.date.is_empty())
            && self.date != other.date
    }
}

impl Book {
    /// `None` if another file has shown what may be the same transfer.
    ///
    /// Otherwise it has the listed repeats that `new` is like, and overtakes if it is credited.
    pub(super) fn tell_apart(
        &self,
        entry: &Entry,
        is_credit: bool,
        new: &Sighting,
    ) -> Result<Option<Vec<Item>>> {
        let (file, date) = (entry.file.to_vec(), entry.date.clone());
        let place = Place { file, date, is_in_balance: is_credit && entry.is_in_balance };
        let mut repeats = Vec::new();
        let is_seen = self.any_look_alike(new, is_credit, &place, &mut |other| {
            if !place.is_in_balance {
                return Ok(true);
            }
            let repeat = match self.listed_repeat(&other.item)? {
                Some(repeat) => Some(repeat).filter(|_| !other.place.is_in_balance),
                None => self.twin_of(other, &place)?,
            };
            Ok(repeat.map(|it| repeats.push(it)).is_none())
        })?;
        let is_seen = is_seen || !repeats.is_empty() && self.has_settled_equal(new, &entry.date)?;
        // The keeper may have given somebody the whole sum that this transfer is a part of.
        let is_given = "member IS NULL AND EXISTS (SELECT 1 FROM bank_unmatched
                        WHERE id = bank_sightings.item AND decision != ?2)";
        let (sum, dismissal) = (signed(entry.amount.0, true), json(&Decision::Dismiss));
        let is_seen = is_seen
            || is_credit
                && entry.transfers.len() > 1
                && self.any_near(sum, (is_given, &dismissal), &place, &mut |_| Ok(true))?;
        Ok((!is_seen).then_some(repeats))
    }

    /// Whether the keeper has paid out a listed equal of `credit` within a month of `date`.
    ///
    /// They cannot tell equal ones apart either, so that may have been the money of any listed repeat.
    fn has_settled_equal(&self, credit: &Sighting, date: &str) -> Result<bool> {
        let query = "SELECT 1 FROM bank_sightings JOIN bank_unmatched ON id = bank_sightings.item
                     WHERE amount = ?1 AND (member = ?2 OR member IS NULL) AND decision != ?4
                     AND coalesce(abs(julianday(date) - julianday(?3)), 0) <= 31";
        let (amount, member) = (signed(credit.amount.0, true), credit.member.map(|it| it.0));
        let values = (amount, member, date, json(&Decision::Dismiss));
        self.tables.0.prepare_cached(query)?.exists(values)
    }

    /// Tells the keeper, who may have made up their mind about these `repeats`.
    pub(super) fn note_overtaken(&self, repeats: Vec<Item>) -> Result<()> {
        let noted = |it| Item { reason: OVERTAKEN.into(), ..it };
        repeats.into_iter().try_for_each(|it| self.put_item(&noted(it)))
    }

    /// The credit `item`, if it is listed or dismissed only because it may repeat another.
    pub(super) fn listed_repeat(&self, item: &str) -> Result<Option<Item>> {
        let is_unpaid = matches!(self.decision(item)?, Some(None | Some(Decision::Dismiss)));
        Ok(self
            .item(item)?
            .filter(|it| is_unpaid && [LOOK_ALIKE, OVERTAKEN].contains(&&*it.reason)))
    }

    /// A listed repeat of `credit` and of no other, which a statement has booked beside the transfer at `place`.
    ///
    /// Whichever of those two `credit` is, its member has not had the other.
    fn twin_of(&self, credit: &Seen, place: &Place) -> Result<Option<Item>> {
        let mut found = None;
        self.any_look_alike(&credit.sighting, true, &credit.place, &mut |twin| {
            let is_apart = twin.place.file == place.file || twin.place.is_booked_apart(place);
            if !is_apart || !twin.place.is_in_balance || twin.is_in_sum {
                return Ok(false);
            }
            let Some(repeat) = self.listed_repeat(&twin.item)? else { return Ok(false) };
            let is_unclear = self.any_look_alike(&twin.sighting, true, &twin.place, &mut |it| {
                Ok(it.item != credit.item && self.listed_repeat(&it.item)?.is_none())
            })?;
            found = (!is_unclear).then_some(repeat);
            Ok(true)
        })?;
        Ok(found)
    }

    /// Whether `test` holds for any transfer that `one`, which was shown at `place`, may be.
    fn any_look_alike(
        &self,
        one: &Sighting,
        is_credit: bool,
        place: &Place,
        test: &mut dyn FnMut(&Seen) -> Result<bool>,
    ) -> Result<bool> {
        let (amount, nobody) = (signed(one.amount.0, is_credit), None::<[u8; 32]>);
        let mut test = |other: &Seen| Ok(other.sighting.may_be(one) && test(other)?);
        let mut any = |of, value: &dyn ToSql| self.any_near(amount, (of, value), place, &mut test);
        // One with no member is credited when that member enrols, so it needs as much care.
        Ok(match one.member {
            Some(it) if one.iban.is_empty() => any(OF_MEMBER, &it.0)? || any(OF_MEMBER, &nobody)?,
            None if one.iban.is_empty() => any(OF_PAYER, &"")? || any(OF_MEMBER, &nobody)?,
            _ => any(OF_PAYER, &one.iban)? || any(OF_PAYER, &"")?,
        })
    }

    /// Whether `test` holds for any row of [`near`] that balances do not tell from the transfer at `place`.
    fn any_near(
        &self,
        amount: i64,
        (condition, value): (&str, &dyn ToSql),
        place: &Place,
        test: &mut dyn FnMut(&Seen) -> Result<bool>,
    ) -> Result<bool> {
        // Most transfers have no equal in those days, and two probes spare them the two dozen of `near`.
        let select = format!("SELECT 1 FROM bank_sightings WHERE amount = ?1 AND {condition}");
        let any = format!(
            "{select} AND date BETWEEN coalesce(date(?3, '-{DAYS_APART_MAX} days'), ?3)
                                   AND coalesce(date(?3, '{DAYS_APART_MAX} days'), ?3)
             UNION ALL {select} AND date = ''"
        );
        let values = (amount, value, &place.date);
        if !place.date.is_empty() && !self.tables.0.prepare_cached(&any)?.exists(values)? {
            return Ok(false);
        }
        let mut query = self.tables.0.prepare_cached(&near(condition, &place.date))?;
        let mut rows = query.query((amount, value, &place.file, &place.date))?;
        while let Some(row) = rows.next()? {
            let other = self.seen(row)?;
            if !other.place.is_booked_apart(place) && test(&other)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn seen(&self, row: &Row) -> Result<Seen> {
        let query = "SELECT is_in_balance, is_sum FROM bank_stated WHERE id = ?";
        let stated = self.tables.read(query, [row.get_ref(2)?.as_blob()?], |it| it.try_into())?;
        let (is_in_balance, is_in_sum) = stated.unwrap_or_default();
        let place = Place { file: row.get(3)?, date: row.get(4)?, is_in_balance };
        Ok(Seen { sighting: from_json(row)?, item: row.get(1)?, place, is_in_sum })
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
    let columns = "sighting, item, entry, report, date";
    let select = format!("SELECT {columns} FROM {days} bank_sightings WHERE amount = ?1");
    ['<', '>']
        .map(|side| format!("{select} AND {condition} AND {is_near} AND report {side} ?3"))
        .join(" UNION ALL ")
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
