mod equal_credits;
mod fuzz;
mod history;
mod two_readings;

use harbormint_bank::{Entry, Transfer, camt, orders::Decision};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_reserve::Terms;
use rusqlite::Connection;

use super::*;

const MEMBER: Account = Account([2; 32]);
const PAYER: &str = "DE89370400440532013000";

const OURS: &str = "DE02120300000000202051";

fn ours() -> Party {
    Party::new(OURS, "Mint").unwrap()
}

fn new_book() -> Book {
    let (key, database) = (SigningKey::from_seed([1; 32]), Connection::open_in_memory());
    Book::open(database.unwrap(), key, Terms::PLAY, 0).unwrap()
}

fn import(book: &mut Book, file: &str) {
    assert!(matches!(try_import(book, file.as_bytes()), Outcome::Imported(_)));
}

fn try_import(book: &mut Book, file: &[u8]) -> Outcome {
    let euros = Unit { code: "EUR".into(), decimals: 2 };
    let mut history = camt::read(file, OURS, &euros).unwrap();
    let references =
        Vec::from_iter(history.entries.iter().map(|it| (it.is_credit, it.reference.clone())));
    let Ok(Outcome::Known(are_known)) = book.known(&ours(), &references) else { panic!() };
    history.put_known_first(are_known);
    let camt::History { entries, closing } = history;
    let outcome = book.import(&ours(), entries).unwrap();
    closing.inspect(|it| drop(book.note_closing(&ours(), it).unwrap()));
    outcome
}

/// A book that has been shown one transfer for a member whom it does not know, in a file for each
/// of the `ibans`, and under a new bank reference each time.
fn after_files(ibans: [&str; 2]) -> Book {
    let mut book = new_book();
    for (file, iban) in (0u8..).zip(ibans) {
        let (amount, text) = (Amount(11), book.reference_of(MEMBER));
        let entry = Entry {
            reference: file.to_string(),
            file: [file; 32],
            date: "2027-01-08".into(),
            is_credit: true,
            amount,
            transfers: vec![Transfer { amount, text, iban: iban.into(), ..Transfer::default() }],
            ..Entry::default()
        };
        book.import(&ours(), vec![entry]).unwrap();
    }
    book
}

#[test]
fn a_member_who_enrols_late_gets_once_what_two_files_have_shown() {
    for ibans in [["", PAYER], [PAYER, ""], ["", ""], [PAYER, PAYER]] {
        let mut book = after_files(ibans);
        book.enrol(MEMBER, None).unwrap();
        assert_eq!(book.tables.balance(MEMBER).unwrap(), Amount(11), "{ibans:?}");
        assert_eq!(book.books(&ours()).unwrap().unmatched_count, 1, "{ibans:?}");
    }
}

#[test]
fn a_dismissed_repeat_is_no_money_that_the_bank_has_booked_since() {
    let mut book = after_files([PAYER, PAYER]);
    let repeat = book.undecided().unwrap().pop().unwrap();
    book.settle(&repeat.id, Decision::Dismiss).unwrap();
    for (day, closing) in [("2027-01-07", "0"), ("2027-01-08", "0.11"), ("2027-01-09", "0.11")] {
        import(&mut book, &history::statement(&history::balance("CLBD", closing, day)));
        let books = book.books(&ours()).unwrap();
        assert_eq!((books.supply, books.at_bank), (Amount(11), Some(11)), "{day}");
    }
}

fn exported() -> (Book, String) {
    let mut book = new_book();
    let payee = Party::new(PAYER, "Ada").unwrap();
    let Ok(Outcome::Enrolled { cash_out: Some(address), .. }) = book.enrol(MEMBER, Some(payee))
    else {
        panic!("not enrolled")
    };
    book.post(Direction::Credit, address, Amount(3000), ("test", "")).unwrap();
    book.export("monday", String::new(), Amount(1), ours()).unwrap();
    let id = book.payouts_of("monday").unwrap().remove(0).0.id;
    (book, id)
}

#[test]
fn a_payout_whose_rows_have_rotted_is_not_refunded_or_printed() {
    for rot in [
        "UPDATE bank_payouts SET payout = replace(payout, '3000', '7000')",
        "UPDATE bank_payees SET member = zeroblob(32)",
    ] {
        let (mut book, id) = exported();
        book.tables.write(rot, ()).unwrap();
        assert!(book.cancel(&id).is_err(), "{rot}");
    }
    let (mut book, _) = exported();
    book.tables
        .write("UPDATE bank_batches SET batch = replace(batch, '3000', '7000')", ())
        .unwrap();
    assert!(book.export("monday", String::new(), Amount(1), ours()).is_err());
}

/// Such a reserve kept no sighting of a debit, and none of the bank's ids and marks.
#[test]
fn files_that_version_9_has_imported_bring_nothing_new() {
    let (mut book, id) = exported();
    let entry = |reference: &str, way: &str, text: &str| {
        format!(
            "<Ntry><Amt Ccy='EUR'>30</Amt><CdtDbtInd>{way}</CdtDbtInd><Sts>BOOK</Sts>\
             <AcctSvcrRef>{reference}</AcctSvcrRef><NtryDtls><TxDtls><Refs><UETR>{reference}</UETR></Refs>\
             <RmtInf><Ustrd>{text}</Ustrd></RmtInf></TxDtls></NtryDtls></Ntry>"
        )
    };
    let entries =
        [("A", "CRDT", &*book.reference_of(MEMBER)), ("B", "DBIT", &id), ("C", "DBIT", "fee")]
            .map(|(reference, way, text)| entry(reference, way, text));
    let file = history::statement(&entries.concat());
    import(&mut book, &file);
    let as_before = "
        DELETE FROM bank_sightings WHERE amount < 0;
        UPDATE bank_sightings SET report = x'00', sighting = json_remove(
            sighting, '$.payout', '$.uetr', '$.transaction_id', '$.bank_reference', '$.is_reversal');
        UPDATE bank_unmatched SET item = json_remove(item, '$.shown', '$.may_repeat', '$.payouts_before');
        UPDATE bank_payouts SET state = 'exported';";
    book.tables.0.execute_batch(as_before).unwrap();
    import(&mut book, &file);
    let Books { supply, under_way, unmatched_count, .. } = book.books(&ours()).unwrap();
    assert_eq!((supply, under_way, unmatched_count), (Amount(3000), Amount::ZERO, 1));
}

#[test]
fn a_full_export_tells_how_many_wait_and_does_not_leave_out_the_same_ones_each_time() {
    let mut book = new_book();
    let addresses = Vec::from_iter((0..1100).map(|number| {
        let payee = Party::new(PAYER, &number.to_string()).unwrap();
        match book.enrol(MEMBER, Some(payee)).unwrap() {
            Outcome::Enrolled { cash_out: Some(address), .. } => address,
            other => panic!("{other:?}"),
        }
    }));
    let [first, second] = ["a", "b"].map(|name| {
        for (number, address) in addresses.iter().enumerate() {
            book.post(Direction::Credit, *address, Amount(1), (name, &number.to_string())).unwrap();
        }
        book.export(name, String::new(), Amount(1), ours()).unwrap();
        assert_eq!(book.books(&ours()).unwrap().waiting_count, 101);
        Vec::from_iter(
            addresses.iter().filter(|it| book.tables.balance(**it).unwrap() > Amount::ZERO),
        )
    });
    assert!(first.iter().all(|it| !second.contains(it)));
    assert_eq!(book.books(&ours()).unwrap().payouts_count, 1998);
}

#[test]
fn one_member_cannot_fill_an_export_with_single_cents() {
    harbormint_known_bug::fails(1072, "transfers of one cent", || {
        let mut book = new_book();
        for name in (0..100).map(|it| it.to_string()) {
            let enrolled = book.enrol(MEMBER, Some(Party::new(PAYER, &name).unwrap())).unwrap();
            if let Outcome::Enrolled { cash_out: Some(address), .. } = enrolled {
                book.post(Direction::Credit, address, Amount(1), ("test", &name)).unwrap();
            }
        }
        book.export("monday", String::new(), Amount(1), ours()).unwrap();
        let count = book.payouts_of("monday").unwrap().len();
        assert!(count < 100, "the bank is given {count} transfers of one cent");
    });
}
