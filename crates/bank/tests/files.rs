//! The shapes in which banks write their files, and files that no bank writes.

use std::io::{self, BufReader, Read};

use harbormint_bank::{BadParty, Batch, Party, Payout, camt, pain};
use harbormint_protocol::{Account, Amount, Unit};

const IBAN: &str = "DE02120300000000202051";

fn euros(decimals: u8) -> Unit {
    Unit { code: "EUR".into(), decimals }
}

fn statement(entries: &str) -> String {
    format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:camt.053.001.02'><BkToCstmrStmt><Stmt>\
         <Acct><Id><IBAN>{IBAN}</IBAN></Id></Acct>{entries}</Stmt></BkToCstmrStmt></Document>"
    )
}

fn entry(amount: &str, reference: &str, details: &str) -> String {
    format!(
        "<Ntry><Amt Ccy='EUR'>{amount}</Amt><CdtDbtInd>CRDT</CdtDbtInd><Sts>BOOK</Sts>\
         <BookgDt><Dt>2027-01-08</Dt></BookgDt><AcctSvcrRef>{reference}</AcctSvcrRef>\
         <NtryDtls>{details}</NtryDtls></Ntry>"
    )
}

fn read(file: impl AsRef<[u8]>) -> Result<camt::History, String> {
    camt::read(file.as_ref(), IBAN, &euros(2)).map_err(|it| it.to_string())
}

#[test]
fn versions_prefixes_and_encodings_give_the_same_entry() {
    let details = "<TxDtls><RltdPties><Dbtr><Nm>Müller &amp; Söhne</Nm></Dbtr><Cdtr><Nm>Us</Nm></Cdtr>\
        </RltdPties><RmtInf><Ustrd>RF18 53</Ustrd><Ustrd><![CDATA[90]]>&#10;</Ustrd></RmtInf></TxDtls>";
    let plain = statement(&entry("12.5", "A", details));
    let expected = read(&plain).unwrap();
    let transfer = &expected.entries[0].transfers[0];
    assert_eq!((transfer.amount, &*transfer.name), (Amount(1250), "Müller & Söhne"));
    assert_eq!(transfer.text, "RF18 53 90");

    let version_8 = plain
        .replace("BOOK", "\r\n <Cd>BOOK</Cd>\r\n")
        .replace("<Nm>", "<Pty><Nm>")
        .replace("</Nm>", "</Nm></Pty>")
        .replace("<Dt>2027-01-08</Dt>", "<DtTm>2027-01-08T10:00:00+01:00</DtTm>")
        .replace("12.5", " 0012.50000 ");
    let prefixed = plain.replace('<', "<n:").replace("<n:/", "</n:").replace("<n:!", "<!");
    let declared = |name| format!("<?xml version='1.0' encoding='{name}'?>\r\n{plain}");
    for file in [
        version_8.into_bytes(),
        plain.replace("BOOK", "Book").into_bytes(),
        format!("<AppHdr><BizMsgIdr>1</BizMsgIdr></AppHdr>{plain}").into_bytes(),
        prefixed.into_bytes(),
        format!("\u{feff}{}", declared("UTF-8")).into_bytes(),
        declared("ISO-8859-1").chars().map(|it| it as u8).collect(),
        format!("\u{feff}{}", declared("UTF-16"))
            .encode_utf16()
            .flat_map(u16::to_le_bytes)
            .collect(),
    ] {
        assert_eq!(read(&file).as_ref(), Ok(&expected), "{}", String::from_utf8_lossy(&file));
    }
}

#[test]
fn a_batch_is_split_only_if_it_adds_up_and_pending_entries_are_left_out() {
    let two = "<TxDtls><Amt Ccy='EUR'>1</Amt></TxDtls>\
               <TxDtls><AmtDtls><TxAmt><Amt Ccy='EUR'>.50</Amt></TxAmt></AmtDtls></TxDtls>";
    let pending = entry("9", "C", "").replace("BOOK", "PDNG");
    let history = read(statement(&(entry("1.50", "A", two) + &entry("1.40", "B", two) + &pending)));
    let amounts = history.unwrap().entries.into_iter().flat_map(|it| it.transfers);
    assert_eq!(amounts.map(|it| it.amount.0).collect::<Vec<_>>(), [100, 50, 140]);
}

#[test]
fn entries_without_a_reference_of_their_own_stay_apart() {
    let file = statement(&["", "", "A", "A"].map(|it| entry("1", it, "")).concat());
    let entries = read(&file).unwrap().entries;
    let other_report = read(file.replace("<Acct>", "<Id>2</Id><Acct>")).unwrap().entries;
    assert_ne!(entries[0].reference, other_report[0].reference);
    assert_eq!(
        entries.iter().map(|it| it.is_unnamed).collect::<Vec<_>>(),
        [true, true, false, true]
    );
    assert_ne!(entries[0].reference, entries[1].reference);
}

#[test]
fn a_bad_file_is_refused_with_its_cause() {
    let sound = statement(&entry("1", "A", ""));
    for (file, cause) in [
        (format!("<!DOCTYPE a [<!ENTITY a 'aaaa'><!ENTITY b '&a;&a;'>]>{sound}"), "DOCTYPE"),
        (format!("{sound}\n<?xml version='1.0'?>\n{sound}"), "several files"),
        (statement(&entry("1", "&b;", "")), "well-formed"),
        (sound.replace("</Document>", ""), "ends too early"),
        (sound.replace("EUR", "CHF"), "CHF"),
        (sound.replace("<Sts>BOOK</Sts>", ""), "whether it is booked"),
        (sound.replace(IBAN, "DE89370400440532013000"), "not about"),
        (sound.replace("CRDT", "?"), "direction"),
        (sound.replace("2027-01-08", "now"), "no date"),
        (statement(&entry("1.001", "A", "")), "no amount"),
        (statement(&entry("-1", "A", "")), "no amount"),
        (statement(&entry("", "A", "")), "no amount"),
        (statement(&entry("99999999999999999", "A", "")), "no amount"),
        (statement(&entry("1", "A", &"<TxDtls/>".repeat(5001))), "5000 transfers"),
        ("date;amount\n".into(), "no camt.053"),
        (String::new(), "no camt.053"),
        ("<a>".repeat(1000), "nested"),
        (format!("<a>{}</a>", "&lt;".repeat(70_000)), "64 KiB"),
    ] {
        let said = read(&file).unwrap_err();
        assert!(said.contains(cause), "{cause}: {said}");
    }
    for start in ["<a>", "<a b='", "<!--", "<a><![CDATA[", "<?xml "] {
        let endless = BufReader::new(start.as_bytes().chain(io::repeat(b'x')));
        let said = camt::read(endless, IBAN, &euros(2)).unwrap_err().to_string();
        assert!(said.contains("64 KiB"), "{start}: {said}");
    }
}

#[test]
fn an_iban_is_read_as_pasted_and_a_name_stays_text() {
    let payee =
        Party::new(" iban: de89 3704\u{a0}0044 0532 0130 00\n", "A <b> &\u{1b}\nC").unwrap();
    assert_eq!(Party::new("DE89370400440532013001", "A"), Err(BadParty::Iban));
    assert_eq!(Party::new(IBAN, " "), Err(BadParty::Name));
    let (id, batch, source) = ("HM1".into(), "today".into(), Account([0; 32]));
    let payouts = vec![Payout { id, batch, source, payee, amount: Amount(120_500) }];
    let (created, payer) = ("2027-01-08T10:00:00".into(), Party::new(IBAN, "Us").unwrap());
    let batch = Batch { created, payer, payouts };
    let file = pain::write(&batch, &euros(4), 2);
    let francs = pain::write(&batch, &Unit { code: "CHF".into(), decimals: 4 }, 2);
    assert!(francs.contains("<Nm>A &lt;b&gt; &amp; C</Nm>"), "{francs}");
    for part in ["<Nm>A b + C</Nm>", ">DE89370400440532013000<", "\"EUR\">12.05<"] {
        assert!(file.contains(part), "{part}: {file}");
    }
}

/// Reserves keep a hash of each, so another name would list the entry again.
#[test]
fn an_entry_without_a_reference_keeps_the_name_that_earlier_releases_gave_it() {
    let part = |place: &str, amount: &str| {
        let amount = format!("<AmtDtls><{place}><Amt Ccy='EUR'>{amount}</Amt></{place}></AmtDtls>");
        format!("<TxDtls>{amount}<RmtInf><Ustrd>rent</Ustrd></RmtInf></TxDtls>")
    };
    for (details, text) in [
        (part("InstdAmt", "1"), "rent"),
        (part("TxAmt", "1"), ""),
        (part("TxAmt", "3"), "rent"),
        (part("InstdAmt", "1").repeat(2), ""),
        (part("TxAmt", "1").repeat(2), "rent"),
    ] {
        let content = ("", "", "2027-01-08", true, Amount(200), "", text);
        let name =
            format!("{} 1", harbormint_protocol::hash("harbormint/1/bank/unnamed", &content));
        assert_eq!(read(statement(&entry("2", "", &details))).unwrap().entries[0].reference, name);
    }
}
