use harbormint_protocol::{Account, Address};

use super::*;

type Encode = fn(&str) -> Vec<u8>;

fn read(text: &str, encode: Encode) -> Result<Vec<Payment>, String> {
    read_by(text, &Headings::default(), encode)
}

/// `@` and `&` stand for two addresses.
fn read_by(text: &str, headings: &Headings, encode: Encode) -> Result<Vec<Payment>, String> {
    let text = text.replace('@', &address(7)).replace('&', &address(8));
    let file =
        WageFile::read(&encode(&text), headings, Some(&Unit { code: "EUR".into(), decimals: 2 }));
    Ok(file.map_err(|it| it.to_string())?.payments().map(|(_, it)| it.clone()).collect())
}

fn address(byte: u8) -> String {
    Address(Account([byte; 32])).to_string()
}

fn paid(text: &str, headings: &Headings) -> Vec<(String, u64)> {
    let payments = read_by(text, headings, |it| it.into()).expect(text);
    payments.iter().map(|it| (it.to.address().unwrap(), it.amount.0)).collect()
}

fn assert_refused(cases: &[(&str, &str)]) {
    for (text, cause) in cases {
        let refusal = read(text, |it| it.into()).expect_err(text);
        assert!(refusal.contains(cause), "{text}: {refusal}");
    }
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
    assert_refused(&[
        ("@,1\npayee,amount\n@,2", "first row"),
        ("payee,amount (gross),amount (net)\n@,2,1", "--amount-column"),
        ("payee,amount\n@,1\n\n@,12,50", "line 4: it has more cells"),
        ("payee,amount,note\n@,1,250", "may be one amount"),
        ("payee,amount,\n@,€12,50", "may be one amount"),
        ("payee,amount,memo\n@,2,\n@,0,50 Euro", "may be one amount"),
        ("payee,amount,memo\n@,1,250.00", "may be one amount"),
        ("payee;amount\r\n@;1\r\n@;1.250", "line 3: that is not clearly"),
        ("payee,Amount (cents)\n@,125000", "says \"cents\""),
        ("payee,Amount (USD)\n@,5", "counts in EUR"),
        ("payee,amount\n@,$5", "not clearly"),
        ("payee,amount\n@,1.2E+03", "not clearly"),
        ("payee,amount\n@,1\n,1", "total"),
        ("payee,amount,memo\n@,1,\"Al\n@,2,Bo", "quote"),
        ("payee,amount\n@x,1", "payee cannot be read"),
        ("payee,amount", "no payment"),
        ("PK\x03\x04", "save it as CSV"),
    ]);
}

#[test]
fn amounts_in_other_money_are_refused_wherever_the_file_says_so() {
    assert_refused(&[
        ("payee,amount,currency\n@,5000,JPY", "line 2: it says \"JPY\""),
        ("payee,amount,currency\n@,5,EUR\n&,5,usd", "line 3: it says \"usd\""),
        ("Ccy,payee,amount\nUS Dollar,@,5", "US Dollar"),
        ("payee;amount;Währung\n@;5;Fr.", "Fr."),
        ("payee,amount,Payment currency code\n@,5,840x", "840x"),
        ("payee,amount,\n@,5,CHF\n&,5,EUR", "CHF"),
        ("payee,amount,memo\n@,5,$", "says \"$\""),
        ("payee,amount,unit\n@,5,Cents", "Cents"),
        ("payee,Amount USD\n@,5", "USD"),
        ("payee,Amount [£]\n@,5", "£"),
        ("payee,amount_cents\n@,5", "cents"),
        ("payee,Amount ('000)\n@,5", "000"),
        ("payee,Amount (k)\n@,5", "--amount-column"),
        ("Wages for May in yen\npayee,amount\n@,5", "line 1: it says \"yen\""),
        ("Currency,GBP\npayee,amount\n@,5", "GBP"),
        ("payee,amount\n# All in USD\n@,5", "line 2"),
    ]);
    for text in [
        "payee,amount,currency\n@,5,eur",
        "payee,amount,currency\n@,5,",
        "ALL STAFF in Euros\npayee,Amount in €,unit\n@,5,Euro",
        "First name,payee,amount\nBob,@,5",
    ] {
        assert_eq!(paid(text, &Headings::default()), [(address(7), 500)]);
    }
}

#[test]
fn a_row_that_is_struck_out_is_never_paid() {
    assert_refused(&[
        ("payee,amount\n@,1\n#&,2", "line 3: it begins like a comment"),
        ("name,payee,amount\nAl,@,1\n// Bo,&,2", "line 3: it begins like a comment"),
        ("id,payee,amount\n1,@,1\n#2,&,2", "line 3: it begins like a comment"),
        ("id,payee,amount\n#1,@,1\n##2,&,2", "begins like a comment"),
        ("payee,amount\nDO NOT PAY &,2", "more than an address"),
        ("payee,amount\n& (left in May),2", "more than an address"),
        ("payee,amount\nx&,2", "more than an address"),
        ("payee,amount,status\n@,1,ok\n&,2,On Hold", "line 3: it says \"On Hold\""),
        ("name,payee,amount\nB\u{336}o\u{336},&,2", "Remove the row"),
        ("id,payee,amount\n#1,@,1\n#2,,2", "line 3: it has no payee"),
    ]);
    for text in ["id,payee,amount\n#1,@,5", "payee,amount\n# Monthly\n \"@\u{200b}\",5"] {
        assert_eq!(paid(text, &Headings::default()), [(address(7), 500)]);
    }
}

#[test]
fn a_row_is_not_paid_whatever_word_in_another_cell_strikes_it_out() {
    assert_refused(&[
        ("payee,amount,status\n@,1,ok\n&,2,storniert\n@,3,ok", "line 3: it says \"storniert\""),
        ("payee,amount,status\n&,2,取消", "--ignore-column \"status\""),
        ("payee;amount;active\n@;1;1\n&;2;0", "line 3: it says \"0\""),
        ("payee;amount;left on;team\n&;2;2027-01-31;Sales", "\"left on\" --ignore-column \"team\""),
        (",payee,amount\n,@,1\nx,&,2", "line 3: it says \"x\""),
        ("id,payee,amount\n1,@,1\n2x,&,2", "line 3: it says \"2x\""),
        ("name,payee,amount\nAl,@,1\n✗ Bo,&,2", "line 3: it begins like a comment"),
        ("name,payee,amount\nAl,@,1\n(Bo),&,2", "line 3: it begins like a comment"),
    ]);
    let headings = Headings { ignored_columns: vec!["Team".into()], ..Headings::default() };
    let text = "No.;Name;Memo;payee;amount;team;note\n1;Al;May;@;5;Sales;\n2;Bo;May;&;0;;left";
    assert_eq!(paid(text, &headings), [(address(7), 500)]);
}

#[test]
fn a_column_is_paid_only_if_no_other_could_be_meant() {
    assert_refused(&[
        ("Account,Beneficiary,Amount\n&,@,5", "--payee-column"),
        ("payee,amount,memo\n&,5,moved to @", "--payee-column"),
        ("From account,Payee,Amount\n&,Ann,5", "--payee-column"),
        ("payee,amount,net\n@,6;,5", "--amount-column"),
        ("payee,Tax amount,Salary\n@,1,5", "--amount-column"),
    ]);
    for text in [
        "Payee,Account,Amount\nAnn,@,5",
        "Empfänger;Betrag\n@;5,00",
        "Wallet address,Net pay\n@,5",
        "payee,amount\n&,0.00\n@,5\n,0",
    ] {
        assert_eq!(paid(text, &Headings::default()), [(address(7), 500)]);
    }
    let headings = Headings {
        payee_column: Some("an wen".into()),
        amount_column: Some("Lohn (Mai)".into()),
        memo_column: Some("Zweck".into()),
        ignored_columns: vec!["amount".into()],
    };
    let text = "Account;An  wen;Amount;Lohn (Mai);Zweck\n&;@;9;5;Mai";
    assert_eq!(paid(text, &headings), [(address(7), 500)]);
    assert_eq!(read_by(text, &headings, |it| it.into()).unwrap()[0].label.memo, "Mai");
}

#[test]
fn with_no_decimals_three_zeros_behind_a_decimal_comma_are_no_thousands() {
    let read = |delimiter: char, amount: &str| {
        let text = format!("payee{delimiter}amount\n{}{delimiter}\"{amount}\"\n", address(7));
        let file = WageFile::read(text.as_bytes(), &Headings::default(), None);
        file.ok().map(|it| it.payments().next().unwrap().1.amount.0)
    };
    assert_eq!([read(';', "500,000"), read(';', "1500,000"), read('\t', "1500,000")], [None; 3]);
    let clear = [read(',', "500,000"), read(';', "1,000,000"), read(';', "500,0000")];
    assert_eq!(clear, [500_000, 1_000_000, 500].map(Some));
}
