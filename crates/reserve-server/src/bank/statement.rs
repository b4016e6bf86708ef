//! What each line of the journal was made for. Only the keeper's statements use this.
//!
//! None of it is in the journal, which is public, and whose hashes must not depend on a clock.

use harbormint_bank::{
    Payout,
    orders::{Line, Outcome},
};
use harbormint_protocol::Nonce;
use harbormint_reserve::{Adjustment, Direction, Holding, Movement};
use rusqlite::Result;

use crate::book::Book;

pub(crate) const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS journal_causes (
        reference BLOB PRIMARY KEY,
        kind TEXT NOT NULL,
        name TEXT NOT NULL
    ) STRICT, WITHOUT ROWID;
";

impl Book {
    pub(super) fn note_cause(&self, reference: Nonce, (kind, name): (&str, &str)) -> Result<()> {
        let insert = "INSERT OR IGNORE INTO journal_causes VALUES (?, ?, ?)";
        self.tables.write(insert, (reference.0, kind, name))
    }

    /// How the journal stood before the Unix time `time_s`.
    pub(super) fn standing_before(&self, time_s: i64) -> Result<Outcome> {
        let (length, supply) = self.tables.standing_before(time_s)?;
        Ok(Outcome::Standing { length, supply })
    }

    /// The page of the journal that follows its first `after` lines.
    pub(super) fn lines(&self, after: u64) -> Result<Outcome> {
        let line = |(movement, number): (Movement, u64)| {
            let time_s = self.tables.time_of(number)?;
            let (from, to, amount) = movement.flow().unwrap_or_default();
            let (kind, details) = match movement {
                Movement::Transfer(_) if from.is_none() => ("play money", String::new()),
                Movement::Transfer(_) if movement.mint().is_some() => ("deposit", String::new()),
                Movement::Transfer(_) => ("transfer", String::new()),
                Movement::Payout { .. } => ("redemption", String::new()),
                Movement::Refusal { .. } => ("refusal", String::new()),
                Movement::Adjustment(adjustment) => self.explain(adjustment, number)?,
            };
            Ok(Line { number, time_s, kind: kind.into(), from, to, amount, details })
        };
        let numbered = self.tables.movements(after)?.into_iter().zip(after.saturating_add(1)..);
        Ok(Outcome::Lines(numbered.map(line).collect::<Result<_>>()?))
    }

    fn explain(&self, adjustment: Adjustment, number: u64) -> Result<(&'static str, String)> {
        let Adjustment { account, direction, reference, .. } = adjustment;
        let query = "SELECT kind, name FROM journal_causes WHERE reference = ?";
        let cause = self.tables.read(query, [reference.0], |row| row.try_into())?;
        let (kind, name): (String, String) = cause.unwrap_or_default();
        let is_holding = Holding::of(account).is_some();
        Ok(match (kind.as_str(), direction) {
            ("entry" | "settled", Direction::Debit) if !is_holding => {
                ("reversed by the bank", format!("item {name}"))
            }
            ("released", _) => ("cash-out given back", String::new()),
            ("entry", _) => {
                let query = "SELECT concat_ws(', from ', 'booked ' || date, nullif(sighting ->> 'iban', ''))
                             FROM bank_sightings WHERE item = ?";
                let seen = self.tables.read(query, [&name], |row| row.get::<_, String>(0))?;
                let kind = if is_holding { "from the bank, unmatched" } else { "from the bank" };
                (kind, format!("item {name} {}", seen.unwrap_or_default()).trim_end().into())
            }
            ("settled", _) => ("unmatched item settled", format!("item {name}")),
            ("payout", _) => {
                let to = |(Payout { payee, .. }, _)| format!(" to {}, {}", payee.name, payee.iban);
                (
                    "to the bank",
                    format!("{name}{}", self.payout(&name)?.map(to).unwrap_or_default()),
                )
            }
            ("reassigned", _) => ("payout debited to another account", name),
            ("cancelled", _) => ("payout cancelled", name),
            ("recalled", _) => ("cash taken back from the counter", String::new()),
            (_, Direction::Credit) => ("credit by hand", name),
            // A fee has the id of the transfer on the next line.
            _ if self.tables.number(reference.0)? == Some(number + 1) => ("transfer fee", name),
            _ if is_holding => ("debit by hand", name),
            _ => ("debit by hand, unasked", name),
        })
    }
}
