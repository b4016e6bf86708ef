//! What a mint's amounts are counted in.

use std::{cell::RefCell, fmt, io};

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::Amount;

/// The most decimal places. With more, the largest note would be worth less than 500 whole units.
pub const DECIMALS_MAX: u8 = 9;
/// The longest code.
pub const CODE_LEN_MAX: usize = 12;

const SYMBOLS: [(&str, &str); 5] =
    [("EUR", "€"), ("USD", "$"), ("GBP", "£"), ("JPY", "¥"), ("INR", "₹")];
/// The first digit of the Arabic, Persian, Devanagari, Bengali and Thai scripts.
const ZEROS: [char; 5] = ['\u{660}', '\u{6f0}', '\u{966}', '\u{9e6}', '\u{e50}'];

/// A currency, and how finely the mint divides it. An [`Amount`] counts the smallest part.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Unit {
    /// Such as `EUR`: ASCII letters.
    pub code: String,
    /// With 2, an amount of 1250 is 12.50.
    pub decimals: u8,
}

/// Why a text is no amount. It has one that would be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("that is not clearly an amount: write one such as {0}, with no other mark")]
pub struct BadAmount(String);

thread_local! {
    static SHOWN: RefCell<Option<Unit>> = const { RefCell::new(None) };
}

/// Reads what a person has typed. Either a point or a comma may come before the decimals, and a text
/// that could mean two amounts is refused, unless it is how amounts are shown.
pub fn parse_amount(text: &str, unit: Option<&Unit>) -> Result<Amount, BadAmount> {
    let (text, decimals) = (plain(text), unit.map_or(0, |it| usize::from(it.decimals)));
    let without = |name: String| text.strip_suffix(&name).or(text.strip_prefix(&name));
    let text = unit.into_iter().flat_map(Unit::names).find_map(without).unwrap_or(&text).trim();
    let text = text.strip_prefix('+').unwrap_or(text);
    let amount = match (read(text, '.', ','), read(text, ',', '.')) {
        // Where there are no decimals, `1,250` is a whole number.
        (Some(whole @ (_, "")), Some(_)) if decimals == 0 => Some(whole),
        // This is how a unit with three decimals is shown.
        (Some(shown), Some(_)) if decimals == 3 && text.contains('.') => Some(shown),
        (Some(english), Some(other)) => Some(english).filter(|it| *it == other),
        (english, other) => english.or(other),
    };
    let scale = |(whole, part): (String, &str)| {
        // Databases export more decimals than a currency has. But `1 250,000` may be thousands,
        // and so may `1250,000` where `250,000` is.
        let may_be_thousands = part.len() == 3
            && (text.contains([' ', '\'']) || decimals == 0 && text.ends_with(",000"));
        let part = if may_be_thousands { part } else { part.trim_end_matches('0') };
        (part.len() <= decimals).then(|| format!("0{whole}{part:0<decimals$}").parse().ok())?
    };
    let example = || {
        if decimals == 0 {
            "1250".into()
        } else {
            format!("12.{:0<1$}", 5, places_shown("", decimals))
        }
    };
    amount.and_then(scale).map(Amount).ok_or_else(|| BadAmount(example()))
}

/// In capitals, with the digits and marks of other scripts in ASCII, and without what is invisible.
fn plain(text: &str) -> String {
    let ascii = |c: char| match c {
        '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{feff}' => None,
        '\u{66b}' => Some('.'),
        '\u{66c}' | '’' => Some('\''),
        '–' | '—' => Some('-'),
        '￥' => Some('¥'),
        // The full-width forms, which East Asian keyboards type.
        '！'..='～' => char::from_u32(u32::from(c) - u32::from('！') + u32::from('!')),
        _ if c.is_whitespace() => Some(' '),
        _ => {
            let digit = |zero| char::from_digit(u32::from(c).checked_sub(u32::from(zero))?, 10);
            ZEROS.into_iter().find_map(digit).or(Some(c))
        }
    };
    String::from_iter(text.chars().filter_map(ascii)).trim().to_ascii_uppercase()
}

/// The digits before and after `point`, if `text` is a number whose thousands are all parted by
/// `group`, by a space or by an apostrophe, or not at all.
fn read(text: &str, point: char, group: char) -> Option<(String, &str)> {
    let (whole, part) = match text.split_once(point) {
        // As in `12,-`.
        Some((whole, "-" | "--")) => (whole, ""),
        Some((_, "")) => return None,
        parts => parts.unwrap_or((text, "")),
    };
    let mark = whole.chars().find(|c| [group, ' ', '\''].contains(c)).unwrap_or(group);
    let is_grouped = match Vec::from_iter(whole.split(mark).map(str::len))[..] {
        [_] => true,
        _ if whole.starts_with('0') => false,
        // India groups by two above the first thousand.
        [1..=2, 2, ref more @ .., 3] if mark == ',' => more.iter().all(|len| *len == 2),
        [1..=3, ref more @ ..] => more.iter().all(|len| *len == 3),
        _ => false,
    };
    let digits = whole.replace(mark, "");
    let is_number = digits.chars().chain(part.chars()).all(|c| c.is_ascii_digit())
        && digits.len() + part.len() > 0;
    (is_grouped && is_number).then_some((digits, part))
}

impl Amount {
    /// As people read it in `unit`, or as a whole number.
    pub fn shown_in(self, unit: Option<&Unit>) -> String {
        let Some(Unit { code, decimals }) = unit else { return self.0.to_string() };
        let (one, places) = (10u64.pow((*decimals).into()), usize::from(*decimals));
        let mut part =
            if places == 0 { String::new() } else { format!(".{:0places$}", self.0 % one) };
        part.truncate(1 + places_shown(&part, places));
        format!("{}{part} {code}", self.0 / one)
    }
}

impl fmt::Display for Amount {
    /// As a whole number, unless this thread [shows a unit](Unit::show_on_this_thread).
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        SHOWN.with_borrow(|unit| match unit {
            Some(unit) => f.pad(&self.shown_in(Some(unit))),
            None => self.0.fmt(f),
        })
    }
}

/// A mint may count finely for its fee's sake, and its prices should still read as `12.50`. So zeros are
/// dropped down to two places, but never to three, which could be read as thousands.
fn places_shown(part: &str, places: usize) -> usize {
    match part.trim_end_matches('0').len().saturating_sub(1) {
        _ if places <= 3 => places,
        ..=2 => 2,
        needed => needed.max(4),
    }
}

impl Unit {
    /// From now on this thread displays amounts in `unit`, also inside errors. It is for a program
    /// that speaks to a person about one mint, as a locale is. JSON and bytes do not change.
    pub fn show_on_this_thread(unit: Option<Self>) {
        SHOWN.set(unit);
    }

    /// Whether `text` is its code or its symbol.
    pub fn is_called(&self, text: &str) -> bool {
        self.names().any(|name| name == plain(text))
    }

    fn names(&self) -> impl Iterator<Item = String> {
        let code = self.code.to_ascii_uppercase();
        let symbol = SYMBOLS.iter().find(|it| it.0 == code).map(|it| it.1.into());
        [code].into_iter().chain(symbol)
    }

    pub(crate) fn is_valid(&self) -> bool {
        (1..=CODE_LEN_MAX).contains(&self.code.len())
            && self.code.bytes().all(|letter| letter.is_ascii_alphabetic())
            && self.decimals <= DECIMALS_MAX
    }
}

/// A mint without a unit has no bytes for it, so that its id and fingerprint stay as they were founded.
pub(crate) fn encode_if_some(unit: &Option<Unit>, writer: &mut impl io::Write) -> io::Result<()> {
    unit.as_ref().map_or(Ok(()), |unit| borsh::to_writer(writer, unit))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn unit(decimals: u8) -> Unit {
        Unit { code: "EUR".into(), decimals }
    }

    #[test]
    fn an_amount_is_read_as_people_write_it_or_not_at_all() {
        let read = |text, decimals| parse_amount(text, Some(&unit(decimals))).ok().map(|it| it.0);
        for text in
            ["1250.50", " 1250,5 ", "1,250.50", "1.250,50", "1\u{202f}250,50 eur", "EUR 1'250.5"]
        {
            assert_eq!(read(text, 2), Some(125_050), "{text}");
        }
        assert_eq!(
            [read("12", 2), read(".5", 2), read("1,250,000", 2)],
            [1200, 50, 125_000_000].map(Some)
        );
        assert_eq!([read("0.125", 3), read("1250.125", 3)], [125, 1_250_125].map(Some));
        let refused = [
            "1,250",
            "1.250",
            "12.505",
            "12.",
            "",
            "-5",
            "1e3",
            "12 50",
            "5 USD",
            "1,25,0",
            "1,250,50",
            "1.250 000",
            "1 250,000",
            "𞥘𞥗",
        ];
        for text in refused.into_iter().chain(["184467440737095517"]) {
            assert_eq!(read(text, 2), None, "{text}");
        }
        assert_eq!([read("1,250", 3), read("1.250", 4), read("1.250 000", 6)], [None; 3]);
        assert_eq!(read("1 250,500", 3), Some(1_250_500));
    }

    #[test]
    fn the_habits_of_other_countries_are_read_where_they_leave_no_doubt() {
        let read = |text, decimals| parse_amount(text, Some(&unit(decimals))).ok().map(|it| it.0);
        for (text, amount) in [
            ("12,50 €", 1250),
            ("€12.50", 1250),
            ("１２．５０\u{3000}ｅｕｒ", 1250),
            ("\u{200f}١٬٢٥٠٫٥٠\u{a0}€\u{200f}", 125_050),
            ("۱۲٫۵", 1250),
            ("१२.५०", 1250),
            ("1,25,000.50", 12_500_050),
            ("12,-", 1200),
            ("1.250,-- €", 125_000),
            ("1’250.–", 125_000),
        ] {
            assert_eq!(read(text, 2), Some(amount), "{text}");
        }
        for text in
            ["$5", "€", "€5€", "12€50", "12²", "½", ",-", "12-", "12,5-", "1,250 000,5", "(5)"]
        {
            assert_eq!(read(text, 2), None, "{text}");
        }
        // Two different marks cannot both part thousands.
        assert_eq!([read("1 250,500", 0), read("1 250,500", 3)], [None, Some(1_250_500)]);
        assert_eq!(read("1.250.000", 0), Some(1_250_000));
    }

    #[test]
    fn zeros_beyond_the_decimals_are_dropped_unless_they_may_be_thousands() {
        let read = |text, decimals| parse_amount(text, Some(&unit(decimals))).ok().map(|it| it.0);
        for text in ["1250.5000", "1250,500", "1,250.500", "1 250,5000"] {
            assert_eq!(read(text, 2), Some(125_050), "{text}");
        }
        assert_eq!([read("1250.00", 0), read(".0", 0), read("7,0", 0)], [1250, 0, 7].map(Some));
        assert_eq!([read("1.000", 0), read("1.000", 2), read("1250.5001", 2)], [None; 3]);
        assert_eq!([read("500,000", 0), read("1500.000", 0)], [500_000, 1500].map(Some));
        assert_eq!([read("1500,000", 0), read("1.500,000", 0)], [None; 2]);
    }

    #[test]
    fn a_mint_without_a_unit_takes_whole_numbers() {
        let read = |text| parse_amount(text, None).ok().map(|it| it.0);
        assert_eq!(["1250", "+1250", "1,250", "1 250"].map(read), [Some(1250); 4]);
        assert_eq!(["12.50", "1.250", "12,50", "1250 EUR", "1 250,000"].map(read), [None; 5]);
    }

    #[test]
    fn a_fine_unit_shows_prices_with_two_places_and_loses_no_digit() {
        Unit::show_on_this_thread(Some(unit(6)));
        for (amount, shown) in
            [(0, "0.00"), (12_500_000, "12.50"), (1_125_000, "1.1250"), (10, "0.00001")]
        {
            assert_eq!(Amount(amount).to_string(), format!("{shown} EUR"));
            assert_eq!(parse_amount(shown, Some(&unit(6))), Ok(Amount(amount)));
        }
    }

    #[test]
    fn what_is_shown_is_read_back() {
        for decimals in 0..=DECIMALS_MAX {
            let unit = Some(unit(decimals));
            Unit::show_on_this_thread(unit.clone());
            for amount in (0..15).map(|digits| Amount(123_456_789_012_345 / 10u64.pow(digits))) {
                assert_eq!(parse_amount(&amount.to_string(), unit.as_ref()), Ok(amount));
            }
            let BadAmount(example) = parse_amount("x", unit.as_ref()).unwrap_err();
            assert!(parse_amount(&example, unit.as_ref()).is_ok(), "{example}");
        }
        for (decimals, amount, shown) in
            [(2, 1250, "12.50 EUR"), (2, 5, "0.05 EUR"), (0, 7, "7 EUR")]
        {
            Unit::show_on_this_thread(Some(unit(decimals)));
            assert_eq!(Amount(amount).to_string(), shown);
            assert_eq!(parse_amount(shown, Some(&unit(decimals))), Ok(Amount(amount)));
        }
        Unit::show_on_this_thread(None);
        assert_eq!(Amount(1250).to_string(), "1250");
    }
}
