//! Reading the list for `pay-many`. Whatever is in doubt is refused, with its line.

mod columns;
mod currencies;
pub mod keys;
#[cfg(test)]
mod tests;

use columns::Columns;
pub use columns::Headings;
use harbormint_protocol::{Amount, Pasted, Unit, parse_amount};
use harbormint_sheet::{self as sheet, Row};
use harbormint_wallet::{Error, Label, Payment, Recipient};

/// The largest file, which has room for 100,000 rows.
pub const FILE_BYTES_MAX: u64 = 32 << 20;

/// A row that begins with one of these, and has no address and no amount, is a comment.
const COMMENT_MARKS: [&str; 9] = ["#", "//", "/*", "--", ";", "*", "%", "!", "~"];
/// A memo is free text, and an ignored column is the member's affair. These words are in doubt even there.
const STRIKING_WORDS: [&str; 12] = [
    "cancelled",
    "canceled",
    "void",
    "voided",
    "deleted",
    "removed",
    "rejected",
    "inactive",
    "skip",
    "hold",
    "on hold",
    "do not pay",
];

/// The characters that draw a line through the one before.
const OVERLAYS: [char; 4] = ['\u{335}', '\u{336}', '\u{337}', '\u{338}'];

/// A list of payments. Each row is as long as the header, and one whose amount is zero has no payment.
pub struct WageFile {
    pub delimiter: u8,
    pub header: Vec<String>,
    pub amount_column: usize,
    pub rows: Vec<(Row, Option<Payment>)>,
}

/// What it takes to read one row.
struct Layout<'a> {
    delimiter: u8,
    columns: Columns,
    unit: Option<&'a Unit>,
    /// Every row begins with a number such as `#7`, so that mark is no comment.
    is_numbered: bool,
}

impl WageFile {
    /// The payments have no keys yet.
    pub fn read(bytes: &[u8], headings: &Headings, unit: Option<&Unit>) -> Result<Self, Error> {
        let refuse = |why: &str| Err(Error::BadList(why.into()));
        if bytes.len() as u64 > FILE_BYTES_MAX {
            return refuse("it is larger than 32 MiB");
        } else if bytes.starts_with(b"PK\x03\x04") || bytes.starts_with(b"\xd0\xcf\x11\xe0") {
            return refuse("it is a spreadsheet's own format: save it as CSV");
        }
        let Some(text) = sheet::decode(bytes) else {
            return refuse("its letters are in an unknown encoding: save it as CSV in UTF-8");
        };
        let headed = |delimiter| {
            // A title may stand above the header, but no payment.
            let mut top = sheet::rows(&text, delimiter).take(20).take_while(has_no_address);
            Some((delimiter, top.find(|row| headings.are_in(row))?))
        };
        let Some((delimiter, header)) = sheet::DELIMITERS.into_iter().find_map(headed) else {
            return refuse(
                "its first row must name one column `payee`, and one `amount`. Give other \
                 headings with --payee-column and --amount-column",
            );
        };
        let mut rows = Vec::new();
        for mut row in sheet::rows(&text, delimiter).filter(|row| row.line != header.line) {
            if row.line < header.line || is_comment(&row, unit) {
                // A title or a comment may say what all the amounts count.
                let word = row.cells.iter().find_map(|it| currencies::foreign_word(it, unit));
                word.map_or(Ok(()), |word| Err(at(&row, currencies::refusal(word, unit))))?;
            } else if row.cells.iter().any(|cell| cell.lines().skip(1).any(has_address)) {
                return Err(at(&row, "a quote is not closed".into()));
            } else if row.cells.iter().skip(header.cells.len()).any(|cell| !cell.is_empty()) {
                let why = "it has more cells than the header. Put an amount with a comma in quotes";
                return Err(at(&row, why.into()));
            } else {
                row.cells.resize(header.cells.len(), String::new());
                rows.push(row);
            }
        }
        let columns = headings.find(&header, &rows, unit).map_err(|why| at(&header, why))?;
        let is_numbered = rows.iter().all(is_numbered);
        let layout = Layout { delimiter, columns, unit, is_numbered };
        let read = |row: Row| match layout.payment(&row) {
            Ok(payment) => Ok((row, payment)),
            Err(why) => Err(at(&row, why)),
        };
        let rows = rows.into_iter().map(read).collect::<Result<Vec<_>, _>>()?;
        if rows.iter().all(|(_, payment)| payment.is_none()) {
            return refuse("it has no payment");
        }
        let paid = Vec::from_iter(rows.iter().filter(|it| it.1.is_some()).map(|(row, _)| row));
        headings.refuse_unread((&header, &layout.columns), &paid).map_err(Error::BadList)?;
        Ok(Self { delimiter, header: header.cells, amount_column: layout.columns.amount, rows })
    }

    /// The rows that pay something.
    pub fn payments(&self) -> impl Iterator<Item = (&Row, &Payment)> {
        self.rows.iter().filter_map(|(row, payment)| Some((row, payment.as_ref()?)))
    }
}

/// The refusal of a file for one `row`.
pub fn at(row: &Row, why: String) -> Error {
    Error::BadList(format!("line {}: {why}", row.line))
}

impl Layout<'_> {
    fn payment(&self, row: &Row) -> Result<Option<Payment>, String> {
        let (cells, Columns { payee, amount, memo, .. }) = (&row.cells, &self.columns);
        if self.delimiter == b','
            && let [first, next, ..] = &cells[*amount..]
            && let rest = currencies::without_own(next, self.unit)
            && [self.unit, None]
                .iter()
                .any(|unit| parse_amount(&format!("{first},{rest}"), *unit).is_ok())
        {
            return Err(format!(
                "{first},{next} may be one amount, or two cells. Make the amount the last column"
            ));
        }
        let text = &cells[*amount];
        let amount = parse_amount(text, self.unit);
        // Spreadsheets part cells with semicolons where a comma comes before the decimals.
        if self.delimiter == b';'
            && self.unit.is_none_or(|it| it.decimals == 0)
            && let (Ok(large), Ok(small)) =
                (&amount, parse_amount(&text.replace(",000", ",0"), self.unit))
            && *large != small
        {
            return Err(format!("{text} may be {small} or {large}. Write it with no comma"));
        }
        if amount == Ok(Amount::ZERO) {
            return Ok(None);
        }
        self.refuse_if_struck_out(row)?;
        let to = recipient(&cells[*payee])?;
        let mut currencies = self.columns.currencies.iter().map(|at| &cells[*at]);
        if let Some(it) = currencies.find(|it| !it.is_empty() && !currencies::is_own(it, self.unit))
        {
            return Err(currencies::refusal(it, self.unit));
        }
        let words = memo.iter().flat_map(|at| cells[*at].split_whitespace());
        let label = Label { key: String::new(), memo: Vec::from_iter(words).join(" ") };
        Ok(Some(Payment { label, to, amount: amount.map_err(|why| why.to_string())? }))
    }

    fn refuse_if_struck_out(&self, row: &Row) -> Result<(), String> {
        let is_striking = |cell: &&String| {
            STRIKING_WORDS.contains(&columns::plain(cell).as_str()) || cell.contains(OVERLAYS)
        };
        let first = row.cells.iter().position(|cell| !cell.is_empty());
        let is_marked = is_marked(row)
            || first.is_some_and(|at| {
                self.columns.texts.contains(&at)
                    && !row.cells[at].starts_with(char::is_alphanumeric)
            });
        let mark = match row.cells.iter().find(is_striking) {
            Some(cell) => format!("says {cell:?}"),
            None if is_marked && !self.is_numbered => "begins like a comment".into(),
            None => return Ok(()),
        };
        Err(format!("it {mark}. Remove the row, or remove that if it is to be paid"))
    }
}

/// Words beside an address may say not to pay it, so the cell must have none.
fn recipient(cell: &str) -> Result<Recipient, String> {
    if cell.is_empty() {
        return Err("it has no payee. If it is a total, remove it".into());
    }
    let unreadable = |why: Error| format!("the payee cannot be read: {why}");
    let to: Recipient = cell.parse().map_err(unreadable)?;
    let clean = Pasted::new(cell).map_err(|why| unreadable(why.into()))?;
    let bare = String::from_iter(clean.as_str().trim_matches(['"', '\'']).split_whitespace());
    if Some(bare) != to.address() {
        return Err("the payee's cell has more than an address. Remove the rest, or the row".into());
    }
    Ok(to)
}

/// A marked row with an address or an amount may be a wage that lacks the other.
fn is_comment(row: &Row, unit: Option<&Unit>) -> bool {
    is_marked(row)
        && has_no_address(row)
        && row.cells.iter().all(|it| parse_amount(it, unit).is_err())
}

fn is_marked(row: &Row) -> bool {
    let first = row.cells.iter().find(|cell| !cell.is_empty());
    first.is_some_and(|cell| COMMENT_MARKS.iter().any(|mark| cell.starts_with(mark)))
}

fn is_numbered(row: &Row) -> bool {
    row.cells[0].strip_prefix('#').is_some_and(|number| number.parse::<u64>().is_ok())
}

fn has_no_address(row: &Row) -> bool {
    !row.cells.iter().any(|cell| has_address(cell))
}

fn has_address(text: &str) -> bool {
    let text = text.to_lowercase();
    ["hmpayee1", "hmaddr1"].iter().any(|prefix| text.contains(prefix))
}
