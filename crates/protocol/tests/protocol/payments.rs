//! The rules of a payment request, and the evidence that it was paid.

use harbormint_crypto::tweak::BaseKey;
use harbormint_protocol::{limits::*, *};

use crate::mint::*;

const LONGEST_PATH: usize = PAYMENT_TEXT_BYTES_MAX - "https://a.example/".len();

fn terms() -> PaymentTerms {
    PaymentTerms {
        payee: Payee {
            federation: SMALL.id(),
            salt: Salt([0; 16]),
            key: BaseKey::decode(key("payee").public()).unwrap(),
        },
        amount: Amount(1 << 45),
        id: "a".repeat(ORDER_ID_BYTES_MAX),
        memo: "é".repeat(PAYMENT_TEXT_BYTES_MAX / 2),
        expires: Some(PAYMENT_EXPIRY_MAX_S),
        deliver_to: Some(format!("https://a.example/{}", "a".repeat(LONGEST_PATH))),
    }
}

fn request() -> PaymentRequest {
    PaymentRequest::sign(terms(), &key("payee")).unwrap()
}

#[test]
fn terms_keep_every_limit() {
    assert_eq!(terms().origin(), Some("https://a.example"));
    let changes: [fn(&mut PaymentTerms); 12] = [
        |it| it.amount = Amount(0),
        |it| it.amount.0 += 1,
        |it| it.id.push('a'),
        |it| it.memo = "\n".into(),
        |it| it.memo = "\u{202e}".into(),
        |it| it.expires = Some(PAYMENT_EXPIRY_MAX_S + 1),
        |it| it.deliver_to.as_mut().unwrap().push('a'),
        |it| it.deliver_to = Some("ftp://a.example".into()),
        |it| it.deliver_to = Some("https:///a".into()),
        |it| it.deliver_to = Some("https://a.example@b.example".into()),
        |it| it.deliver_to = Some("https://a.example/#b".into()),
        |it| it.deliver_to = Some("https://a.example/ b".into()),
    ];
    each_spoils(&terms(), |it| PaymentRequest::sign(it.clone(), &key("payee")).is_ok(), &changes);
}

#[test]
fn only_its_payee_can_make_a_request() {
    let is_read = |it: &PaymentRequest| decode::<PaymentRequest>(&encode(it)).is_ok();
    each_spoils(
        &request(),
        is_read,
        &[|it| *it = PaymentRequest::sign(terms(), &key("thief")).unwrap()],
    );
}

#[test]
fn an_acknowledgement_is_the_payees_word_on_one_token() {
    let token = |name| {
        Token { root: None, notes: SMALL.draft(name, &[0], &[]).notes, federation: SMALL.id() }.id()
    };
    let signature = request().acknowledge(token("a"), &key("payee"));
    assert!(request().is_acknowledged(token("a"), &signature));
    assert!(!request().is_acknowledged(token("b"), &signature));
}
