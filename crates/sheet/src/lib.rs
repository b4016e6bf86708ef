//! CSV, as spreadsheets save it and as they open it, and the dates of a statement.

mod period;

use std::io;

use csv::{ReaderBuilder, Trim, WriterBuilder};
use encoding_rs::{UTF_8, WINDOWS_1252};
use harbormint_protocol::Amount;
pub use period::{date, period, time_cell};

/// The cells of one row, without the space around them.
pub struct Row {
    /// Where it begins in the file, from 1.
    pub line: u64,
    /// From left to right.
    pub cells: Vec<String>,
}

/// A file does not say what parts its cells, and that depends on the country where it was saved.
pub const DELIMITERS: [u8; 3] = *b",;\t";

/// Follows a byte-order mark. What has none and is not UTF-8 is read as Windows-1252, unless it does
/// not look like Western text then: other countries' encodings use the same bytes for other letters.
pub fn decode(bytes: &[u8]) -> Option<String> {
    let text = match UTF_8.decode(bytes) {
        (text, _, false) => text,
        _ => Some(WINDOWS_1252.decode(bytes).0).filter(|text| looks_western(text))?,
    };
    Some(text.replace("\r\n", "\n").replace('\r', "\n"))
}

fn looks_western(text: &str) -> bool {
    let is_usual = |c: char| c.is_alphabetic() || "\u{a0}€£¥‘’“”„«»–—…´°§·×".contains(c);
    text.split(|c: char| c.is_ascii()).all(|run| run.chars().count() < 4 && run.chars().all(is_usual))
        // These count as letters, but no language has them in its names.
        && !text.contains(['ƒ', 'ˆ'])
}

/// The rows that are not empty.
pub fn rows(text: &str, delimiter: u8) -> impl Iterator<Item = Row> {
    let mut reader = ReaderBuilder::new();
    reader.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All);
    let rows = reader.from_reader(text.as_bytes()).into_records().map(|record| {
        let record = record.expect("any text is flexible CSV");
        let at = record.position().expect("it was read");
        let empty_lines = text[at.byte() as usize..].bytes().take_while(|it| *it == b'\n').count();
        Row {
            line: at.line() + empty_lines as u64,
            cells: record.iter().map(String::from).collect(),
        }
    });
    rows.filter(|row| row.cells.iter().any(|cell| !cell.is_empty()))
}

/// A file of rows that are all as long, without its last line end.
pub fn write(rows: impl IntoIterator<Item = Vec<String>>, delimiter: u8) -> String {
    let mut writer = WriterBuilder::new().delimiter(delimiter).from_writer(Vec::new());
    rows.into_iter().try_for_each(|row| writer.write_record(row)).expect("they are all as long");
    let bytes = writer.into_inner().expect("it writes to memory");
    // Without the mark, Excel reads UTF-8 in Windows' own encoding.
    let mark = if bytes.is_ascii() { "" } else { "\u{feff}" };
    format!("{mark}{}", String::from_utf8_lossy(&bytes).trim_end_matches('\n'))
}

/// A file of `N` columns that may be too long for memory.
pub struct Writer<W: io::Write, const N: usize>(csv::Writer<W>);

impl<W: io::Write, const N: usize> Writer<W, N> {
    /// Begins with a byte-order mark, since later rows may need it, and the `columns`.
    pub fn new(mut output: W, columns: [&str; N]) -> io::Result<Self> {
        output.write_all("\u{feff}".as_bytes())?;
        let mut writer = csv::Writer::from_writer(output);
        writer.write_record(columns)?;
        Ok(Self(writer))
    }

    /// Adds a row.
    pub fn add(&mut self, row: [String; N]) -> io::Result<()> {
        Ok(self.0.write_record(row)?)
    }

    /// Fails unless all of it is written.
    pub fn finish(mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// Somebody's words, in a form that no spreadsheet takes for a formula or a number.
///
/// One that expects another delimiter than ours begins a cell after that, whatever the quotes say.
pub fn text_cell(text: &str) -> String {
    let pieces = text.split_inclusive([',', ';', '\t', '\n']).enumerate().map(|(at, piece)| {
        let is_risky = match at {
            0 => !piece.starts_with(char::is_alphabetic),
            _ => piece.trim_start_matches([' ', '"']).starts_with(['=', '+', '-', '@']),
        };
        [if is_risky { "'" } else { "" }, piece]
    });
    pieces.flatten().collect()
}

/// An amount without its unit's code, so that it can be summed.
pub fn amount_cell(amount: Amount) -> String {
    amount.to_string().split(' ').take(1).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_part_of_a_text_begins_a_formula_by_any_delimiter() {
        for (text, cell) in [
            ("", ""),
            ("May, 2nd half; Zoë", "May, 2nd half; Zoë"),
            ("=1+1", "'=1+1"),
            ("007", "'007"),
            ("a;=1+1,@b\t \"-c", "a;'=1+1,'@b\t' \"-c"),
        ] {
            assert_eq!(super::text_cell(text), cell);
        }
    }
}
