//! The last value that each limit lets through.

use harbormint_protocol::{limits::*, *};

use crate::mint::{MINT, key};

#[test]
fn a_charter_may_ask_the_highest_fee() {
    let check = |fee| {
        Charter { note_fee: NoteFee(Amount(fee)), ..MINT.federation().charter().clone() }.check()
    };
    assert_eq!([check(1 << 32), check((1 << 32) + 1)], [Ok(()), Err(FederationError::Fee)]);
}

#[test]
fn bytes_of_the_largest_size_are_still_read() {
    assert_eq!(Request::decode(&[0; REQUEST_BYTES_MAX]), Err(Rejection::Malformed));
}

#[test]
fn the_longest_text_is_read_and_a_longer_one_is_not_cut_to_fit() {
    let identity = key("founder").public();
    let code = GuardianCode { identity, name: "n".repeat(655_308), address: String::new() };
    let text = code.to_string();
    assert_eq!(text.len(), TEXT_CHARS_MAX);
    assert!(text.parse() == Ok(code));
    let longer = (text + "q").parse::<GuardianCode>();
    assert_eq!(longer.err(), Some(TextError::TooLong));
}

#[test]
fn a_bad_amount_is_answered_with_a_good_one() {
    let euros = Unit { code: "EUR".into(), decimals: 2 };
    assert!(parse_amount("many", Some(&euros)).unwrap_err().to_string().contains("12.50"));
}

#[test]
fn every_code_in_pasted_text_is_found() {
    let [one, other] = [1, 2].map(|byte| Address(Account([byte; 32])).to_string());
    let pasted = Pasted::new(&format!("Pay {one}, or {}.", other.to_uppercase())).unwrap();
    assert!(pasted.codes().into_iter().map(|code| &pasted.as_str()[code.range]).eq([&one, &other]));
    assert!(!Pasted::new(&one[..one.len() - 1]).unwrap().codes()[0].is_whole);
}
