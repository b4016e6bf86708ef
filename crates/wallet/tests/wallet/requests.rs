//! The vectors of `docs/payments.md`, which the TypeScript wallet made.

use harbormint_protocol::{
    Amount, Cheque, Denomination, Digest, FederationId, KeysetId, OutputSecret, PaymentEvidence,
    PaymentProof, PaymentRequest, PaymentTerms, Salt, Tag, Token, TokenRoot,
};
use harbormint_wallet::{AnyToken, Keys, Pointer, Seed};

use crate::{fake::World, token};

#[test]
fn requests_and_proofs_are_those_of_the_document() {
    let document = include_str!("../../../../docs/payments.md");
    let vector = |name: &str| {
        let mut lines =
            document.lines().filter_map(|line| line.strip_prefix(name)?.strip_prefix("  "));
        lines.next_back().unwrap().trim()
    };
    let keys = Seed::from_words(&format!("{}about", "abandon ".repeat(11))).unwrap();
    let (keys, salt) = (keys.keys(FederationId([1; 32])), Salt([4; 16]));
    let terms = PaymentTerms {
        payee: keys.payee(salt),
        amount: Amount(1250),
        id: "A-1042".into(),
        memo: "2 × café <b>".into(),
        expires: Some(1_800_000_000),
        deliver_to: Some("https://shop.example/pay".into()),
    };
    let request = PaymentRequest::sign(terms.clone(), &keys.payee_key(salt)).unwrap();
    assert_eq!(request.to_string(), vector("long request"));
    let token = vector("token id").parse().unwrap();
    let evidence =
        PaymentEvidence::Acknowledged(token, request.acknowledge(token, &keys.payee_key(salt)));
    assert_eq!(vector("proof").parse(), Ok(PaymentProof { request, evidence }));

    let forged = PaymentRequest::sign(terms, &keys.payee_key(Salt([5; 16]))).unwrap();
    assert_eq!(forged.to_string().parse::<PaymentRequest>().unwrap_err().code(), 154);
}

#[test]
fn fixed_tags_and_cheques_are_those_of_the_shared_vectors() {
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../../../spec/payment-vectors.json")).unwrap();
    let text = |name: &str| vectors[name].as_str().unwrap();
    let is = |name: &str, bytes: &[u8]| assert_eq!(hex::encode(bytes), text(name), "{name}");
    let keys = Seed::from_words(text("words")).unwrap().keys(FederationId([1; 32]));
    let (payee, salt) = (keys.payee(Salt([4; 16])), Salt([8; 16]));
    let request = text("request_text").parse().unwrap();
    is("payment_nonce", &keys.pointer_for(&request).nonce);
    let (root, digest) = (keys.root_of(&request), Digest([2; 32]));
    let (tag, notes) = (Tag::of(&root.tag_key()), [Denomination::new(4).unwrap(); 2]);
    let stamp = keys.stamp(tag, Digest([6; 32]));
    is("root", &root.0);
    is("payment_tag", &tag.0);
    is("locked_serial", &root.locked(&payee, digest, KeysetId([5; 8]), notes)[1].serial().0);
    let seed = hex::decode(text("claimed_seed")).unwrap().try_into().unwrap();
    let claimed = OutputSecret::from_seed(notes[1], &seed);
    assert_eq!(keys.claimed(tag, digest, notes)[1].serial(), claimed.serial());
    is("stamp", &stamp.salt.0);
    is("claim_memo", &keys.memo(salt, Some(stamp)).0);
    is("payer_pointer", &keys.memo(salt, Some(Pointer::to_payee(&payee))).0);
    is("payee_pointer", &keys.memo(salt, Some(Pointer::to_tag(tag))).0);
    let slot = Keys::of_slot(payee.federation, [4; 6]);
    is("slot", &keys.slot(1, 2));
    is("slot_tag_1", &Tag::of(&slot.tag(1)).0);
    is("slot_memo", &slot.memo(salt, Some(keys.pointer_for_payee(&request))).0);
    is("marked_salt", &payee.salt.marked().0);
    is("restore_salt", &keys.restore_salt(7, [1, 2]).0);

    let named = TokenRoot { salt: payee.salt, key: payee.key.encode(), root };
    assert_eq!(named.to_string(), text("root_text"));
    let cheque: Cheque = text("cheque_text").parse().unwrap();
    assert_eq!((cheque.to_string().as_str(), cheque.root), (text("cheque_text"), root));
    is("cheque_request_id", &cheque.endorse(&keys.payee_key(payee.salt)).id(payee.federation).0);
    is("cheque_token_id", &cheque.token_id().0);

    let whole = Token { root: Some(named), ..token(&World::new(1), &[3]) }.to_string();
    let Ok(AnyToken::Open(read)) = format!("Here: {whole}.").to_uppercase().parse() else {
        panic!()
    };
    assert_eq!(read.root, Some(named));
    assert_eq!(whole[..whole.len() - 1].parse::<Token>().unwrap_err().code(), 152);
}
