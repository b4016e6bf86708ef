use harbormint_bank::{Entry, Transfer};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_reserve::Terms;
use rusqlite::Connection;

use super::*;

const MEMBER: Account = Account([2; 32]);
const PAYER: &str = "DE89370400440532013000";

/// A book that has been shown one transfer for a member whom it does not know, in a file for each
/// of the `ibans`, and under a new bank reference each time.
fn after_files(ibans: [&str; 2]) -> Book {
    let (key, database) = (SigningKey::from_seed([1; 32]), Connection::open_in_memory());
    let mut book = Book::open(database.unwrap(), key, Terms::PLAY, 0).unwrap();
    let ours = Party::new("DE02120300000000202051", "Mint").unwrap();
    for (file, iban) in (0u8..).zip(ibans) {
        let (amount, text) = (Amount(11), book.reference_of(MEMBER));
        let entry = Entry {
            reference: file.to_string(),
            report: [file; 32],
            date: "2027-01-08".into(),
            is_credit: true,
            amount,
            transfers: vec![Transfer { amount, text, iban: iban.into(), ..Transfer::default() }],
            ..Entry::default()
        };
        book.import(&ours, vec![entry]).unwrap();
    }
    book
}

#[test]
fn a_member_who_enrols_late_gets_once_what_two_files_have_shown() {
    for ibans in [["", PAYER], [PAYER, ""], ["", ""], [PAYER, PAYER]] {
        let mut book = after_files(ibans);
        book.enrol(MEMBER, None).unwrap();
        assert_eq!(book.tables.balance(MEMBER).unwrap(), Amount(11), "{ibans:?}");
        assert_eq!(book.books(None, "").unwrap().unmatched_count, 1, "{ibans:?}");
    }
}

#[test]
fn a_dismissed_repeat_is_no_money_that_the_bank_has_booked_since() {
    let mut book = after_files([PAYER, PAYER]);
    let repeat = book.books(None, "").unwrap().unmatched.pop().unwrap();
    book.settle(&repeat.id, Decision::Dismiss).unwrap();
    let [before, that_day] = ["2027-01-07", "2027-01-08"].map(|it| book.books(None, it).unwrap());
    assert_eq!((before.supply, before.later, that_day.later), (Amount(11), 11, 0));
}
