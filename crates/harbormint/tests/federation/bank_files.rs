//! Reversals, batches and debits, in the shapes in which banks write them.

use std::fs;

use harbormint_protocol::{Account, Address, Unit};

use crate::{
    bank::{Office, THEIRS, credit, euros},
    harness::with_charter,
};

const OURS: &str = "DE02120300000000202051";
const OTHER: &str = "NL91ABNA0417164300";

fn with_office(test: fn(&Office)) {
    with_charter(4, euros, async |local, _| test(&Office::open(local)));
}

/// A debit has a minus.
fn signed(amount: &str) -> String {
    let way = if amount.starts_with('-') { "DBIT" } else { "CRDT" };
    format!("<Amt Ccy='EUR'>{}</Amt><CdtDbtInd>{way}</CdtDbtInd>", amount.trim_start_matches('-'))
}

pub fn entry(amount: &str, reference: &str, details: &str) -> String {
    format!(
        "<Ntry>{}<Sts>BOOK</Sts><BookgDt><Dt>2027-01-08</Dt></BookgDt>\
         <AcctSvcrRef>{reference}</AcctSvcrRef><NtryDtls>{details}</NtryDtls></Ntry>",
        signed(amount)
    )
}

fn reversal(amount: &str, reference: &str, details: &str) -> String {
    entry(amount, reference, details).replace("<Sts>", "<RvslInd>true</RvslInd><Sts>")
}

fn on(day: &str, entry: String) -> String {
    entry.replace("01-08", day)
}

pub fn text(text: &str) -> String {
    format!("<TxDtls><RmtInf><Ustrd>{text}</Ustrd></RmtInf></TxDtls>")
}

/// A transfer that tells only the amount that was ordered.
fn ordered(amount: &str, words: &str) -> String {
    let amount = format!("<AmtDtls><InstdAmt><Amt Ccy='EUR'>{amount}</Amt></InstdAmt></AmtDtls>");
    text(words).replace("<RmtInf>", &(amount + "<RmtInf>"))
}

fn batch(count: u32, shown: &str) -> String {
    format!("<Btch><NbOfTxs>{count}</NbOfTxs></Btch>{shown}")
}

fn report(day: &str, [opening, closing]: [&str; 2], entries: &str) -> String {
    let balances = [("OPBD", opening), ("CLBD", closing)].map(|(kind, amount)| {
        let kind = format!("<Tp><CdOrPrtry><Cd>{kind}</Cd></CdOrPrtry></Tp>");
        format!("<Bal>{kind}{}<Dt><Dt>2027-{day}</Dt></Dt></Bal>", signed(amount))
    });
    format!("<Stmt><Acct><Id><IBAN>{OURS}</IBAN></Id></Acct>{}{entries}</Stmt>", balances.concat())
}

/// Saves a camt.053, and returns the command that reconciles it.
fn reconcile(office: &Office, reports: &str) -> &'static str {
    let file = format!("<Document><BkToCstmrStmt>{reports}</BkToCstmrStmt></Document>");
    fs::write(office.shell.path("053.xml"), file).unwrap();
    "reconcile 053.xml"
}

fn assert_even(office: &Office, reports: &str) {
    let said = office.keeper(reconcile(office, reports));
    assert!(said.contains("with 0.00 EUR to spare"), "{said}");
}

fn notify(office: &Office, entries: &str) -> String {
    let file = format!(
        "<Document><BkToCstmrDbtCdtNtfctn><Ntfctn><Acct><Id><IBAN>{OURS}</IBAN></Id></Acct>\
         {entries}</Ntfctn></BkToCstmrDbtCdtNtfctn></Document>"
    );
    fs::write(office.shell.path("054.xml"), file).unwrap();
    office.keeper("import 054.xml")
}

/// The id on the line of `unmatched` that has `words`.
pub fn listed(office: &Office, words: &str) -> String {
    let list = office.keeper("unmatched");
    let line = list.lines().find(|it| it.contains(words));
    line.unwrap_or_else(|| panic!("{words}: {list}")).split(' ').next().unwrap().into()
}

/// Exports one payout for each amount, and returns their ids.
fn export<const N: usize>(office: &Office, name: &str, amounts: [&str; N]) -> [String; N] {
    for (number, amount) in amounts.iter().enumerate() {
        let enrol = format!("enrol {} --iban {THEIRS} --name {name}{number}", office.address);
        let enrolled = office.keeper(&enrol);
        office.keeper(&format!("credit {} {amount}", enrolled.trim().rsplit(' ').next().unwrap()));
    }
    office.export(name);
    std::array::from_fn(|number| listed(office, &format!("\"{name}{number}\"")))
}

#[test]
fn a_reversal_in_either_direction_undoes_its_credit_in_any_file() {
    with_office(|office| {
        let paid = &text(&office.reference);
        let again =
            entry("500", "A", paid) + &reversal("-500", "B", paid) + &entry("500", "C", paid);
        assert_even(office, &report("01-08", ["0", "500"], &again));
        assert_eq!(office.balance(), 50_000);
        listed(office, &format!("it reverses a credit of {}", office.address));

        let same_way = entry("50", "D", paid) + &reversal("50", "E", paid);
        assert_even(office, &report("01-09", ["500", "500"], &on("01-09", same_way)));
        assert_even(
            office,
            &report("03-01", ["500", "0"], &on("03-01", reversal("-500", "F", paid))),
        );
        assert_eq!(office.balance(), 0);

        // No balance tells which way the first has gone, and the second comes before its credit.
        notify(office, &entry("7", "G", paid));
        notify(office, &(reversal("7", "H", paid) + &reversal("-8", "J", paid)));
        notify(office, &entry("8", "I", paid));
        assert_eq!(office.balance(), 0);
        office.keeper(&format!(
            "assign {} {}",
            listed(office, "may have reversed"),
            office.address
        ));

        // A bare reversal has the only credit of its amount listed. Of several, the keeper picks one.
        notify(office, &on("04-01", reversal("-7", "K", "")));
        assert_eq!(office.balance(), 0);
        let enrolled = office.keeper(&format!("enrol {}", Address(Account([7; 32]))));
        let other = text(enrolled.trim().rsplit(": ").next().unwrap());
        notify(office, &(entry("9", "L", paid) + &entry("9", "M", &other)));
        notify(office, &on("05-01", reversal("-9", "N", "")));
        assert_eq!(office.balance(), 900);
        office.keeper(&format!("assign {} {}", listed(office, "05-01"), office.address));
        assert_eq!(office.balance(), 0);
    });
}

#[test]
fn a_reversed_credit_that_was_spent_is_named_and_not_credited_anew() {
    with_office(|office| {
        let paid = &text(&office.reference);
        notify(office, &(entry("50", "A", paid) + &entry("60", "B", paid)));
        office.shell.wallet("ada", "deposit 110.00").unwrap();
        notify(office, &reversal("-50", "C", paid));
        let open = listed(office, &format!("{}, which is not taken back", office.address));
        assert!(office.refused(&format!("assign {open} {}", office.address)).contains("has paid"));
        assert_even(office, &report("02-01", ["60", "110"], &on("02-01", entry("50", "D", paid))));
        assert_eq!(office.balance(), 0);
    });
}

#[test]
fn a_payout_that_is_reversed_and_debited_again_is_not_refunded() {
    with_office(|office| {
        let [first, second] = export(office, "a", ["30.00", "20.00"]).map(|it| text(&it));
        let thrice =
            entry("-30", "A", &first) + &reversal("30", "B", &first) + &entry("-30", "C", &first);
        assert_even(office, &report("01-08", ["50", "20"], &thrice));
        assert_eq!(office.balance(), 0);
        notify(office, &(entry("-20", "D", &second) + &reversal("20", "E", &second)));
        assert_eq!(office.balance(), 2000);
        notify(office, &on("02-01", reversal("20", "F", &second)));
        assert_eq!(office.balance(), 2000);
        notify(office, &on("02-02", entry("-20", "G", &second)));
        assert_eq!(office.balance(), 0);
    });
}

#[test]
fn a_statement_that_does_not_add_up_is_refused() {
    with_office(|office| {
        let file = report("01-08", ["0", "40"], &credit("50", "A", &office.reference));
        assert!(office.refused(reconcile(office, &file)).contains("differ by 40.00 EUR"));
        assert_eq!(office.balance(), 0);
    });
}

#[test]
fn a_batch_that_does_not_fit_is_listed_with_its_payers_and_the_cause() {
    with_office(|office| {
        let part = |amount| ordered(amount, &office.reference);
        let charge = "<Chrgs><Rcrd><Amt Ccy='EUR'>0.40</Amt></Rcrd></Chrgs><NtryDtls>";
        let entries = [
            entry("300", "A", &batch(3, &part("1"))),
            entry("301", "B", &batch(3, &text(&office.reference))),
            entry("302", "C", &part("2")),
            entry("99.60", "D", &(part("60") + &part("40"))).replace("<NtryDtls>", charge),
            entry("12", "E", &(part("7") + &part("5"))),
        ];
        notify(office, &entries.concat());
        assert_eq!(office.balance(), 1200);
        let list = office.keeper("unmatched");
        for (words, count) in [
            ("sum of 3 transfers", 2),
            ("add up to 2.00", 1),
            ("its charges", 2),
            (&office.reference, 5),
        ] {
            assert_eq!(list.matches(words).count(), count, "{words}: {list}");
        }
        office.keeper(&format!("assign {} {}", listed(office, " 59.76 "), office.address));
        notify(office, &entry("300", "A", &batch(3, &["1", "99", "200"].map(part).concat())));
        assert_eq!(office.balance(), 1200 + 5976 + 30_000);

        // The details of a sum that the bank has reversed come late.
        notify(office, &reversal("-301", "F", ""));
        office.keeper(&format!("dismiss {}", listed(office, "may reverse")));
        notify(office, &entry("301", "B", &batch(3, &["2", "98", "201"].map(part).concat())));
        assert_eq!(office.balance(), 1200 + 5976 + 30_000);
    });
}

#[test]
fn a_payout_is_booked_wherever_and_whenever_a_debit_names_it() {
    with_office(|office| {
        let [a, b, c, d] = export(office, "a", ["1.00", "2.00", "3.00", "3.00"]);
        export(office, "b", ["5.00", "6.00"]);
        let file = fs::read_to_string(office.shell.path("b.xml")).unwrap();
        let e = &file.split_once("<MsgId>").unwrap().1[..35];
        let [f, g] = export(office, "c", ["7.00", "8.00"]);
        let named = |id| format!("<TxDtls><Refs><EndToEndId>{id}</EndToEndId></Refs></TxDtls>");
        office.statement(&entry("-3", "A", ""));
        office.keeper(&format!("dismiss {}", listed(office, "no payout")));
        notify(office, &entry("-3", "A", &(ordered("1", &a) + &ordered("2", &b))));
        notify(office, &entry("-3", "B", &named(&c)));
        notify(office, &entry("-3", "B", &named(&d)));
        notify(office, &entry("-11", "C", &format!("<Btch><MsgId>{e}</MsgId></Btch>")));
        let wrapped = format!("SEPA {} {}, {g}", &f[..27], &f[27..].to_lowercase());
        notify(office, &entry("-15", "D", &text(&wrapped)));
        assert_eq!(office.keeper("unmatched").trim(), "Unmatched: 0.");
        assert!(office.refused(&format!("cancel {a}")).contains("has made"));
    });
}

#[test]
fn a_payout_that_a_debit_may_hide_is_not_cancelled_until_the_keeper_has_told() {
    with_office(|office| {
        let [made, rejected] = export(office, "a", ["30.00", "2.00"]);
        notify(office, &(entry("-30", "A", "") + &entry("-5", "B", &text("fee"))));
        let [debit, fee] = [" 30.00 EUR paid", "fee"].map(|it| listed(office, it));
        for id in [&debit, &fee] {
            office.keeper(&format!("dismiss {id}"));
        }
        assert!(office.refused(&format!("cancel {made}")).contains(&format!("book {debit}")));
        assert!(office.refused(&format!("book {debit} a")).contains("more than that debit"));
        (0..2).for_each(|_| _ = office.keeper(&format!("book {debit} {made}")));
        assert!(office.refused(&format!("cancel {made}")).contains("has made"));
        assert!(office.refused(&format!("cancel {rejected}")).contains(&fee));
        office.keeper(&format!("book {fee} --none"));
        office.keeper(&format!("cancel {rejected}"));
        assert_eq!(office.balance(), 200);
    });
}

#[test]
fn transfers_that_one_file_or_the_banks_ids_tell_apart_are_not_dropped() {
    with_office(|office| {
        let paid = |day, reference| on(day, credit("20", reference, &office.reference));
        let days = report("01-04", ["0", "20"], &paid("01-04", "A"))
            + &report("01-06", ["20", "40"], &paid("01-06", "B"));
        assert_even(office, &days);
        assert_eq!(office.balance(), 4000);
        for id in ["1", "2", "3", "2"] {
            notify(
                office,
                &paid("02-01", "C").replace("</Refs>", &format!("<UETR>{id}</UETR></Refs>")),
            );
        }
        assert_eq!(office.keeper("unmatched").matches("did not show").count(), 2);
    });
}

#[test]
fn a_long_file_that_shows_two_equal_transfers_credits_both() {
    with_office(|office| {
        let paid = |reference| credit("20", reference, &office.reference);
        notify(office, &paid("B"));
        let between = String::from_iter(
            (0..1000).map(|it| credit("0.01", &it.to_string(), &office.reference)),
        );
        office.statement(&(paid("A") + &between + &paid("B")));
        assert_eq!(office.balance(), 5000);
    });
}

#[test]
fn a_reversed_credit_is_undone_although_its_member_has_paid_since() {
    with_office(|office| {
        let paid = &text(&office.reference);
        notify(office, &(entry("50", "A", paid) + &entry("10", "B", paid)));
        office.shell.wallet("ada", "deposit 10.00").unwrap();
        notify(office, &reversal("-50", "C", paid));
        assert_eq!(office.balance(), 0);

        // The keeper takes the part that is left, and the next transfer of the rest makes up for that.
        notify(office, &entry("30", "D", paid));
        office.shell.wallet("ada", "deposit 12.00").unwrap();
        notify(office, &reversal("-30", "E", paid));
        let assign = format!("assign {} {}", listed(office, "which is not taken"), office.address);
        office.keeper(&assign);
        office.refused(&assign);
        listed(office, "of which 12.00 EUR is not taken back");
        assert_eq!(office.balance(), 0);
        assert_even(office, &report("02-01", ["10", "22"], &on("02-01", entry("12", "F", paid))));
        assert_eq!(office.balance(), 0);

        // It covers nothing, until the keeper has assigned a later transfer.
        notify(office, &on("03-01", entry("7", "G", paid)));
        office.shell.wallet("ada", "deposit 7.00").unwrap();
        notify(office, &on("03-01", reversal("-7", "H", paid) + &entry("9", "I", paid)));
        for words in ["may have reversed", "which is not taken back"] {
            office.keeper(&format!("assign {} {}", listed(office, words), office.address));
        }
        assert_eq!(office.balance(), 200);
    });
}

#[test]
fn a_reversal_that_is_in_any_doubt_takes_no_other_money_for_a_spent_credit() {
    with_office(|office| {
        let paid = &text(&office.reference);
        notify(office, &(entry("50", "A", paid) + &entry("200", "B", paid)));
        office.shell.wallet("ada", "deposit 50.00").unwrap();
        // The first is bare. The last may repeat the one before it, under a new reference.
        notify(office, &on("02-01", reversal("-50", "C", "")));
        office.keeper(&format!("dismiss {}", listed(office, "02-01")));
        notify(office, &on("03-01", entry("50", "D", paid)));
        notify(office, &on("03-02", reversal("-50", "E", paid)));
        notify(office, &on("04-01", reversal("-50", "F", paid)));
        assert_eq!(office.balance(), 20_000);
    });
}

/// A file's debits are entered first, so the reversal meets last month's credit before its own.
#[test]
fn a_credit_that_its_own_file_reverses_leaves_an_account_as_it_was_whatever_that_holds() {
    with_office(|office| {
        let paid = &text(&office.reference);
        notify(office, &(entry("50", "A", paid) + &entry("60", "B", paid)));
        for (day, deposit, left) in [("02-01", "50.00", 6000), ("03-01", "30.00", 3000)] {
            office.shell.wallet("ada", &format!("deposit {deposit}")).unwrap();
            let [credit, back] = ["C", "R"].map(|it| format!("{it}{deposit}"));
            notify(office, &on(day, entry("50", &credit, paid) + &reversal("-50", &back, paid)));
            assert_eq!(office.balance(), left);
            assert!(!office.keeper("unmatched").contains("not taken back"));
        }
    });
}

#[test]
fn reconcile_goes_by_the_entries_that_a_balance_includes() {
    with_office(|office| {
        let paid = |day, amount| on(day, credit(amount, amount, &office.reference));
        let ahead = report("01-08", ["100", "140"], &paid("01-11", "40"));
        let friday = ahead + &report("01-08", ["0", "100"], &paid("01-08", "100"));
        assert_even(office, &friday);
        notify(office, &(paid("01-08", "3") + &paid("01-12", "4")));
        assert_even(office, &friday);

        // The interest pays for a credit by hand, also by an older statement.
        let later = paid("01-08", "3")
            + &paid("01-12", "4")
            + &on("01-12", entry("9", "I", &text("interest")));
        assert_even(office, &report("01-12", ["140", "156"], &later));
        office.keeper(&format!("dismiss {}", listed(office, "interest")));
        office.keeper(&format!("credit {} 9.00", office.address));
        assert_even(office, &friday);
        office.keeper(&format!("credit {} 0.01", office.address));
        assert!(office.refused("reconcile 053.xml").contains("0.01 EUR less"));
    });
}

#[test]
fn an_export_has_only_payees_and_letters_that_sepa_takes() {
    with_office(|office| {
        let enrol = |iban, name| format!("enrol {} --iban {iban} --name {name}", office.address);
        assert!(office.refused(&enrol("BR1500000000000010932840814P2", "Ada")).contains("SEPA"));
        assert!(office.refused(&enrol(OTHER, "<>")).contains("a letter"));
        let enrolled = office.keeper(&enrol(OTHER, "Ада&Zoë<"));
        office.keeper(&format!("credit {} 1.00", enrolled.trim().rsplit(' ').next().unwrap()));
        assert!(office.keeper("export monday").contains("<Nm>Ada+Zoe</Nm>"));
    });
}

#[test]
fn a_return_that_keeps_the_first_roles_is_not_sent_to_the_reserve_itself() {
    with_office(|office| {
        let party = |role, name, iban| {
            format!(
                "<{role}><Nm>{name}</Nm></{role}><{role}Acct><Id><IBAN>{iban}</IBAN></Id></{role}Acct>"
            )
        };
        let both = party("Dbtr", "Mint", OURS) + &party("Cdtr", "Bo", OTHER);
        notify(
            office,
            &entry("80", "A", &format!("<TxDtls><RltdPties>{both}</RltdPties><RtrInf/></TxDtls>")),
        );
        office.keeper(&format!("send-back {}", listed(office, "\"Bo\"")));
        assert!(office.keeper("export monday").contains(&format!("<CdtrAcct><Id><IBAN>{OTHER}")));
    });
}

#[test]
fn cents_hold_up_no_import_in_a_mint_of_whole_euros() {
    let whole = |it: &mut harbormint_protocol::Charter| {
        it.unit = Some(Unit { code: "EUR".into(), decimals: 0 })
    };
    with_charter(4, whole, async |local, _| {
        let office = &Office::open(local);
        let entries = ["0.01", "20", "5.50"].map(|it| credit(it, it, &office.reference)).concat();
        let said = office.keeper(reconcile(office, &report("01-08", ["0", "25.51"], &entries)));
        assert!(said.contains("Credited: 1.") && said.contains("with 0 EUR to spare"), "{said}");
        office.keeper(&format!("dismiss {}", listed(office, "0.01 EUR exactly")));
        office.keeper(&format!("assign {} {}", listed(office, "5.50 EUR exactly"), office.address));
        assert_eq!(office.balance(), 25);
    });
}

#[test]
fn no_earlier_download_hides_that_the_bank_is_short() {
    with_office(|office| {
        let credit = |amount, name| entry(amount, name, &text(&office.reference));
        let assert_short = |reports: &str| {
            let said = office.refused(reconcile(office, reports));
            assert!(said.contains("less than the reserve owes"), "{said}");
        };
        let period = report("12-31", ["0", "100"], &on("01-04", credit("100", "A")));
        let ahead = |report: String, opened| {
            report.replacen("12-31", opened, 1).replace("2027-12-31", "9999-12-31")
        };
        assert_even(office, &ahead(period, "01-01"));

        let noon = on("01-05", credit("60", "B"));
        assert_even(office, &report("01-05", ["100", "160"], &noon));
        let spent = |name| entry("-60", name, &text("Card payment"));
        assert_short(&report("01-05", ["100", "100"], &(on("01-05", spent("C")) + &noon)));
        assert_short(&report("01-05", ["100", "160"], &noon));

        // The morning's has no entry, and is imported last.
        office
            .refused(reconcile(office, &report("01-06", ["100", "40"], &on("01-06", spent("D")))));
        let said = office.refused(reconcile(office, &report("01-06", ["100", "100"], "")));
        assert!(said.contains("120.00 EUR less"), "{said}");

        // Its only entry is booked back to before it opens.
        let period = report("12-31", ["40", "-20"], &on("01-02", spent("E")));
        let said = office.refused(reconcile(office, &ahead(period, "01-07")));
        assert!(said.contains("180.00 EUR less"), "{said}");
    });
}

#[test]
fn a_notification_of_the_closing_day_counts_beside_an_equal_entry() {
    harbormint_known_bug::fails(1672, "less than the reserve owes", || {
        with_office(|office| {
            let paid = |id: &str| {
                let ids = format!("<Refs><EndToEndId>{id}</EndToEndId></Refs><RmtInf>");
                entry("50", id, &text(&office.reference).replace("<RmtInf>", &ids))
            };
            let statement = report("01-08", ["0", "50"], &paid("A"));
            assert_even(office, &statement);
            notify(office, &paid("B"));
            assert_eq!(office.balance(), 10_000);
            assert_even(office, &statement);
        });
    });
}

#[test]
fn a_second_download_with_new_entries_at_both_ends_is_the_later() {
    harbormint_known_bug::fails(1672, "10.00 EUR less", || {
        with_office(|office| {
            let credit = |amount, name| entry(amount, name, &text(&office.reference));
            assert_even(office, &report("01-08", ["0", "60"], &credit("60", "A")));
            let spent = entry("-70", "B", &text("Card payment"));
            let night =
                report("01-08", ["0", "0"], &(spent + &credit("60", "A") + &credit("10", "C")));
            let said = office.refused(reconcile(office, &night));
            assert!(said.contains("70.00 EUR less"), "{said}");
        });
    });
}
