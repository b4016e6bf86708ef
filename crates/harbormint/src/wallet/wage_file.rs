//! Reading the list for `pay-many`. Whatever is in doubt is refused, with its line.

use harbormint_protocol::{Unit, parse_amount};
use harbormint_wallet::{Error, Label, Payment, Recipient};

use super::sheet::{self, Row};

/// The largest file, which has room for 100,000 rows.
pub const FILE_BYTES_MAX: u64 = 32 << 20;

const PAYEE: [&str; 4] = ["payee", "to", "address", "account"];

/// A list of payments. Each row is as long as the header.
pub struct WageFile {
    pub delimiter: u8,
    pub header: Vec<String>,
    pub amount_column: usize,
    pub rows: Vec<(Row, Payment)>,
}

struct Columns {
    payee: usize,
    amount: usize,
    memo: Option<usize>,
}

impl WageFile {
    /// The payments have no keys yet.
    pub fn read(bytes: &[u8], unit: Option<&Unit>) -> Result<Self, Error> {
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
            let has_no_payee = |row: &Row| row.cells.iter().all(|it| !is_like_an_address(it));
            let mut top = sheet::rows(&text, delimiter).take(20).take_while(has_no_payee);
            top.find_map(|row| Some((delimiter, Columns::of(&row.cells)?, row)))
        };
        let Some((delimiter, columns, header)) = sheet::DELIMITERS.into_iter().find_map(headed)
        else {
            return refuse("its first row must name one column `payee`, and one `amount`");
        };
        // "Amount (cents)" and "Amount (USD)" must not be paid in whole euros.
        if let Some((_, remark)) = header.cells[columns.amount].split_once('(')
            && let remark = remark.trim_end_matches(')').trim()
            && !remark.eq_ignore_ascii_case("net")
            && !unit.is_some_and(|unit| unit.is_called(remark))
        {
            let counted = unit.map_or("whole numbers", |unit| &unit.code);
            return refuse(&format!(
                "its amounts are headed {remark:?}, and this mint counts in {counted}. If they \
                 are right as they stand, call that column `amount`"
            ));
        }
        let mut rows = Vec::new();
        for mut row in sheet::rows(&text, delimiter).filter(|row| row.line > header.line) {
            let at_line = |why| Error::BadList(format!("line {}: {why}", row.line));
            if row.cells.iter().skip(header.cells.len()).any(|cell| !cell.is_empty()) {
                return Err(at_line(
                    "it has more cells than the header. Put an amount with a comma in quotes"
                        .into(),
                ));
            }
            row.cells.resize(header.cells.len(), String::new());
            let payment = columns.payment(&row.cells, delimiter, unit).map_err(at_line)?;
            rows.push((row, payment));
        }
        if rows.is_empty() {
            return refuse("it has no payment");
        }
        Ok(Self { delimiter, header: header.cells, amount_column: columns.amount, rows })
    }
}

impl Columns {
    fn of(header: &[String]) -> Option<Self> {
        let named = |name: &str| {
            // As in "Amount (EUR)".
            let is_it = |at: &usize| {
                header[*at].split('(').take(1).any(|it| it.trim().eq_ignore_ascii_case(name))
            };
            <[_; 1]>::try_from(Vec::from_iter((0..header.len()).filter(is_it))).ok().map(|[at]| at)
        };
        let memo = named("memo").or(named("name"));
        Some(Self { payee: PAYEE.into_iter().find_map(named)?, amount: named("amount")?, memo })
    }

    fn payment(
        &self,
        cells: &[String],
        delimiter: u8,
        unit: Option<&Unit>,
    ) -> Result<Payment, String> {
        if cells.iter().any(|cell| cell.lines().skip(1).any(is_like_an_address)) {
            return Err("a quote is not closed".into());
        }
        let to: Recipient = match cells[self.payee].as_str() {
            "" => return Err("it has no payee. If it is a total, remove it".into()),
            text => text.parse().map_err(|why| format!("the payee cannot be read: {why}"))?,
        };
        if delimiter == b','
            && let [first, next, ..] = &cells[self.amount..]
            && [unit, None]
                .iter()
                .any(|unit| parse_amount(&format!("{first},{next}"), *unit).is_ok())
        {
            return Err(format!(
                "{first},{next} may be one amount, or two cells. Make `amount` the last column"
            ));
        }
        let amount = parse_amount(&cells[self.amount], unit);
        let words = self.memo.into_iter().flat_map(|at| cells[at].split_whitespace());
        let label = Label { key: String::new(), memo: Vec::from_iter(words).join(" ") };
        Ok(Payment { label, to, amount: amount.map_err(|why| why.to_string())? })
    }
}

fn is_like_an_address(text: &str) -> bool {
    ["hmpayee1", "hmaddr1"].iter().any(|prefix| text.to_lowercase().contains(prefix))
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::{Account, Address};

    use super::*;

    type Encode = fn(&str) -> Vec<u8>;

    fn read(text: &str, encode: Encode) -> Result<Vec<Payment>, String> {
        let text = text.replace('@', &Address(Account([7; 32])).to_string());
        let file = WageFile::read(&encode(&text), Some(&Unit { code: "EUR".into(), decimals: 2 }));
        Ok(file
            .map_err(|it| it.to_string())?
            .rows
            .into_iter()
            .map(|(_, payment)| payment)
            .collect())
    }

    #[test]
    fn every_spreadsheet_gives_the_same_payments() {
        let clean = read("payee,amount,memo\n@,1250.50,Zoë May\n@,3,", |it| it.into()).unwrap();
        assert!(clean[0].amount.0 == 125_050 && clean[1].amount.0 == 300);
        let encodings: [Encode; 3] = [
            |it| format!("\u{feff}{it}").into(),
            |it| format!("\u{feff}{it}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
            |it| encoding_rs::WINDOWS_1252.encode(it).0.into(),
        ];
        for text in [
            "sep=;\r\nName;Payee;Amount (EUR);;\r\nZoë May;@;1.250,50 €;;\r\n;@;3;;\r\n;;;;\r\n",
            "Wages, May\r\rid\tMEMO\t Address \tAmount\r7\tZoë May\t@\t1\u{a0}250,5\r8\t\t @\t3,00",
            "\"amount\",\"to\",\"memo\"\n\"€1,250.50\",\"@\",\"Zoë\nMay\"\n\n3 EUR,@\n",
        ] {
            encodings
                .into_iter()
                .for_each(|it| assert_eq!(read(text, it), Ok(clean.clone()), "{text}"));
        }
    }

    #[test]
    fn names_in_the_encodings_of_other_countries_are_not_garbled() {
        let encodings: [(_, Encode); 4] = [
            ("Иванов", |it| encoding_rs::WINDOWS_1251.encode(it).0.into()),
            ("Wałęsa", |it| encoding_rs::WINDOWS_1250.encode(it).0.into()),
            ("山田太郎", |it| encoding_rs::SHIFT_JIS.encode(it).0.into()),
            ("Hélène", |it| encoding_rs::MACINTOSH.encode(it).0.into()),
        ];
        for (name, encode) in encodings {
            let refusal = read(&format!("name,payee,amount\n{name},@,1"), encode).unwrap_err();
            assert!(refusal.contains("UTF-8"), "{name}: {refusal}");
        }
    }

    #[test]
    fn doubt_is_refused_with_its_cause() {
        for (text, cause) in [
            ("@,1\npayee,amount\n@,2", "first row"),
            ("payee,amount (gross),amount (net)\n@,2,1", "first row"),
            ("payee,amount\n@,1\n\n@,12,50", "line 4: it has more cells"),
            ("payee,amount,note\n@,1,250", "may be one amount"),
            ("payee,amount,\n@,€12,50", "may be one amount"),
            ("payee,amount,memo\n@,1,250.00", "may be one amount"),
            ("payee;amount\r\n@;1\r\n@;1.250", "line 3: that is not clearly"),
            ("payee,Amount (cents)\n@,125000", "headed \"cents\""),
            ("payee,Amount (USD)\n@,5", "counts in EUR"),
            ("payee,amount\n@,$5", "not clearly"),
            ("payee,amount\n@,1.2E+03", "not clearly"),
            ("payee,amount\n@,1\n,1", "total"),
            ("payee,amount,memo\n@,1,\"Al\n@,2,Bo", "quote"),
            ("payee,amount\n@x,1", "payee cannot be read"),
            ("payee,amount", "no payment"),
            ("PK\x03\x04", "save it as CSV"),
        ] {
            let refusal = read(text, |it| it.into()).unwrap_err();
            assert!(refusal.contains(cause), "{text}: {refusal}");
        }
    }
}
