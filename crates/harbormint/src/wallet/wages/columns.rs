//! Which columns of a wage file hold the payee, the amount and the memo.

use std::collections::BTreeMap;

use clap::Args;
use harbormint_protocol::Unit;
use harbormint_sheet::Row;

use super::{
    currencies::{self, words},
    has_address, recipient,
};

/// A heading with one of these words may be the payee's,
const PAYEE: [&str; 8] =
    ["payee", "to", "address", "account", "beneficiary", "recipient", "wallet", "empfänger"];
/// unless it has one of these too.
const NOT_PAYEE: [&str; 8] =
    ["from", "debit", "debtor", "payer", "sender", "source", "old", "previous"];

const AMOUNT: [&str; 6] = ["amount", "net amount", "net pay", "betrag", "montant", "importe"];
/// Beside a second heading with one of these words, it is not clear which amount is to be paid.
const OTHER_AMOUNT: [&str; 7] =
    ["amount", "net", "netto", "payable", "betrag", "montant", "importe"];

/// The first of these that the file has is the memo.
const MEMO: [&str; 2] = ["memo", "name"];
/// Free text may stand under these too.
const NAME: [&str; 4] = ["payee", "first name", "last name", "employee"];
const ROW_NUMBER: [&str; 7] = ["id", "#", "no", "no.", "nr", "nr.", "number"];

/// The headings that the member has named.
#[derive(Args, Default)]
pub struct Headings {
    /// The heading of the column with each payee's address [default: `payee`, or the like]
    #[arg(long, value_name = "HEADING")]
    pub payee_column: Option<String>,
    /// The heading of the column with the amounts to pay [default: `amount`, or the like]
    #[arg(long, value_name = "HEADING")]
    pub amount_column: Option<String>,
    /// The heading of the column that says what each payment is for [default: `memo` or `name`]
    #[arg(long, value_name = "HEADING")]
    pub memo_column: Option<String>,
    /// A column that does not bear on which rows are paid. Give this once for each
    #[arg(long = "ignore-column", value_name = "HEADING")]
    pub ignored_columns: Vec<String>,
}

/// Places in a row, from 0.
pub struct Columns {
    pub payee: usize,
    pub amount: usize,
    pub memo: Option<usize>,
    pub currencies: Vec<usize>,
    /// Those with a name or a memo, which is free text.
    pub texts: Vec<usize>,
}

impl Headings {
    /// Whether `row` has a heading for the payee, and another for the amount.
    pub fn are_in(&self, row: &Row) -> bool {
        let amounts = self.amounts(row);
        !amounts.is_empty() && self.payees(row).iter().any(|at| !amounts.contains(at))
    }

    /// Each of `rows` must be as long as the `header`.
    pub fn find(&self, header: &Row, rows: &[Row], unit: Option<&Unit>) -> Result<Columns, String> {
        let (payee, amount) = (self.payee(header, rows)?, self.amount(header, unit)?);
        let memo = match self.memo_column.as_deref() {
            Some(name) => Some(only(header, named(header, name), "memo")?),
            None => MEMO.into_iter().find_map(|name| named(header, name).first().copied()),
        };
        let is_currency = |at: &usize| {
            ![payee, amount].contains(at) && currencies::is_column(&header.cells[*at], *at, rows)
        };
        let currencies = (0..header.cells.len()).filter(is_currency).collect();
        let names = MEMO.into_iter().chain(NAME).flat_map(|name| named(header, name));
        let texts = names.chain(memo).filter(|at| ![payee, amount].contains(at)).collect();
        Ok(Columns { payee, amount, memo, currencies, texts })
    }

    /// Fails if a row that is to be `paid` has anything that the program does not understand.
    ///
    /// Any word, mark, date or zero there may be how the file's author says not to pay it.
    pub fn refuse_unread(
        &self,
        (header, columns): (&Row, &Columns),
        paid: &[&Row],
    ) -> Result<(), String> {
        let mut read =
            [&[columns.payee, columns.amount][..], &columns.currencies, &columns.texts].concat();
        read.extend(self.ignored_columns.iter().flat_map(|name| named(header, name)));
        let (mut example, mut options) = (None, Vec::new());
        for (at, heading) in header.cells.iter().enumerate().filter(|(at, _)| !read.contains(at)) {
            let counts_rows = ROW_NUMBER.contains(&plain(heading).as_str());
            let is_clear = |cell: &str| {
                cell.is_empty() || is_address(cell) || counts_rows && is_row_number(cell)
            };
            let cells = paid.iter().map(|row| (row.line, &row.cells[at]));
            let unread = Vec::from_iter(cells.filter(|(_, cell)| !is_clear(cell)));
            let mut counts = BTreeMap::new();
            unread.iter().for_each(|(_, cell)| *counts.entry(cell).or_insert(0) += 1);
            // The rarest entry is the likeliest to matter.
            if let Some((line, cell)) = unread.iter().rev().min_by_key(|(_, cell)| counts[cell]) {
                example.get_or_insert(format!("line {line}: it says {cell:?} under {heading:?}"));
                options.push(format!("--ignore-column {heading:?}"));
            }
        }
        example.map_or(Ok(()), |example| {
            Err(format!(
                "{example}, which may mean that it is not to be paid. Remove each row that is not. \
                 To pay all rows whatever such columns say, add {}",
                options.join(" ")
            ))
        })
    }

    /// A bank's file has the account to debit in each row too, and a name may stand under `Payee`.
    fn payee(&self, header: &Row, rows: &[Row]) -> Result<usize, String> {
        let headed = self.payees(header);
        if self.payee_column.is_some() {
            return only(header, headed, "payee");
        }
        let has_addresses = |at: &usize| rows.iter().any(|row| has_address(&row.cells[*at]));
        match Vec::from_iter((0..header.cells.len()).filter(has_addresses))[..] {
            [] => Ok(headed[0]),
            [at] if !headed.contains(&at) => Err(format!(
                "the addresses are under {:?}. If that is whom to pay, name it with --payee-column",
                header.cells[at]
            )),
            ref filled => only(header, filled.into(), "payee"),
        }
    }

    fn amount(&self, header: &Row, unit: Option<&Unit>) -> Result<usize, String> {
        let mut headed = self.amounts(header);
        if self.amount_column.is_none() {
            let is_rival = |heading: &str| has_any(heading, &OTHER_AMOUNT);
            headed = places(header, is_rival);
        }
        let at = only(header, headed, "amount")?;
        let heading = &header.cells[at];
        if let Some(word) = currencies::foreign_word(heading, unit) {
            let why = currencies::refusal(word, unit);
            return Err(format!("the amounts are headed {heading:?}: {why}"));
        }
        // "Amount (gross)", "Amount (k)" and "Amount in hours" may not be what is to be paid.
        let is_remark =
            |word: &&str| !["net", "in"].contains(word) && !currencies::is_own(word, unit);
        let lower = plain(heading);
        let rest = AMOUNT.into_iter().find_map(|name| lower.strip_prefix(name)).unwrap_or(&lower);
        if self.amount_column.is_none() && words(rest).any(|word| is_remark(&word)) {
            return Err(format!(
                "the amounts are headed {heading:?}. If they are to be paid as they stand, name \
                 that column with --amount-column"
            ));
        }
        Ok(at)
    }

    fn payees(&self, row: &Row) -> Vec<usize> {
        match &self.payee_column {
            Some(name) => named(row, name),
            None => places(row, |it| has_any(it, &PAYEE) && !has_any(it, &NOT_PAYEE)),
        }
    }

    fn amounts(&self, row: &Row) -> Vec<usize> {
        let begins_with = |heading: &str, name: &str| {
            heading.strip_prefix(name).is_some_and(|rest| !rest.starts_with(char::is_alphanumeric))
        };
        match &self.amount_column {
            Some(name) => named(row, name),
            None => places(row, |it| AMOUNT.iter().any(|name| begins_with(it, name))),
        }
    }
}

fn is_row_number(cell: &str) -> bool {
    cell.strip_prefix('#').unwrap_or(cell).bytes().all(|it| it.is_ascii_digit()) && cell != "#"
}

fn is_address(cell: &str) -> bool {
    recipient(cell).is_ok()
}

/// The one column that is found for this `role`.
fn only(header: &Row, found: Vec<usize>, role: &str) -> Result<usize, String> {
    match found[..] {
        [at] => Ok(at),
        [] => Err(format!("no column has the heading that --{role}-column names")),
        [first, second, ..] => Err(format!(
            "the {role} may be under {:?} or under {:?}. Name one column with --{role}-column",
            header.cells[first], header.cells[second]
        )),
    }
}

fn named(row: &Row, name: &str) -> Vec<usize> {
    places(row, |heading| heading == plain(name))
}

fn places(row: &Row, is_it: impl Fn(&str) -> bool) -> Vec<usize> {
    (0..row.cells.len()).filter(|at| is_it(&plain(&row.cells[*at]))).collect()
}

/// In lower case, with one space between its words.
pub fn plain(heading: &str) -> String {
    Vec::from_iter(heading.to_lowercase().replace('_', " ").split_whitespace()).join(" ")
}

fn has_any(heading: &str, wanted: &[&str]) -> bool {
    words(heading).any(|word| wanted.contains(&word))
}
