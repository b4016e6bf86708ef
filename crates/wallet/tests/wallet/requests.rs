//! The vectors of `docs/payments.md`, which the TypeScript wallet made.

use harbormint_protocol::{
    Amount, FederationId, PaymentEvidence, PaymentProof, PaymentRequest, PaymentTerms, Salt,
};
use harbormint_wallet::Seed;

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
