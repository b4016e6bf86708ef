//! Noticing that a wage file counts in another currency than the mint, or in cents or thousands.

use harbormint_protocol::Unit;
use harbormint_sheet::Row;
use iso_currency::Currency;

/// Words that say what an amount counts, each with its currency's code if it names only one.
const NAMES: [(&str, &str); 16] = [
    ("euro", "EUR"),
    ("yen", "JPY"),
    ("sterling", "GBP"),
    ("yuan", "CNY"),
    ("dollar", "USD"),
    ("pound", "GBP"),
    ("franc", "CHF"),
    ("rupee", "INR"),
    ("peso", "MXN"),
    ("btc", "BTC"),
    ("sat", ""),
    ("cent", ""),
    ("pence", ""),
    ("minor", ""),
    ("thousand", ""),
    ("000", ""),
];

/// What a column of currencies is headed, in the languages of the other headings.
const HEADINGS: [&str; 8] =
    ["currency", "curr", "cur", "ccy", "währung", "devise", "moneda", "valuta"];

/// The runs of letters or digits in `text`, and its currency signs.
pub fn words(text: &str) -> impl Iterator<Item = &str> {
    let runs = text.split(|c: char| !c.is_alphanumeric()).filter(|it| !it.is_empty());
    runs.chain(text.matches(is_sign))
}

/// Whether `word` is the mint's own unit.
pub fn is_own(word: &str, unit: Option<&Unit>) -> bool {
    unit.is_some_and(|unit| unit.is_called(code_of(word).unwrap_or(word)) || unit.is_called(word))
}

/// `text` without a name of the mint's unit at its end, as in `50 euros`.
pub fn without_own<'a>(text: &'a str, unit: Option<&Unit>) -> &'a str {
    let rest = text.trim_end_matches(char::is_alphabetic);
    if is_own(&text[rest.len()..], unit) { rest } else { text }
}

/// The first word of a heading or a title that names other money than the mint's.
pub fn foreign_word<'a>(text: &'a str, unit: Option<&Unit>) -> Option<&'a str> {
    // These codes are everyday words too.
    let is_plain = |word: &str| ["all", "top"].iter().any(|it| word.eq_ignore_ascii_case(it));
    words(text).find(|word| names_money(word) && !is_plain(word) && !is_own(word, unit))
}

/// Whether a column says what each row's amount counts: by its heading, or by holding nothing else.
pub fn is_column(heading: &str, at: usize, rows: &[Row]) -> bool {
    // "Bob" and "Ron" are people, and BOB and RON are currencies.
    let is_money = |cell: &String| {
        let is_in_one_case = [cell.to_uppercase(), cell.to_lowercase()].contains(cell);
        names_money(cell) && (is_in_one_case || code_of(cell).is_some())
    };
    let cells = Vec::from_iter(rows.iter().map(|row| &row.cells[at]).filter(|it| !it.is_empty()));
    words(&heading.to_lowercase()).any(|word| HEADINGS.contains(&word))
        || !cells.is_empty() && cells.into_iter().all(is_money)
}

/// Why an amount that is marked as `word` is not paid.
pub fn refusal(word: &str, unit: Option<&Unit>) -> String {
    let counted = unit.map_or("whole numbers", |unit| &unit.code);
    format!("it says {word:?}, and this mint counts in {counted}")
}

fn names_money(word: &str) -> bool {
    let is_short = word.chars().count() <= 3;
    is_short && word.contains(is_sign)
        || code_of(word).is_some()
        || Currency::from_code(&word.to_uppercase()).is_some()
}

fn code_of(word: &str) -> Option<&'static str> {
    let word = word.to_lowercase();
    let singular = word.strip_suffix('s').unwrap_or(&word);
    NAMES.into_iter().find(|(name, _)| *name == singular).map(|(_, code)| code)
}

fn is_sign(c: char) -> bool {
    matches!(c, '$' | '¢' | '£' | '¥' | '￥' | '円' | '元' | '฿' | '\u{20a0}'..='\u{20cf}')
}
