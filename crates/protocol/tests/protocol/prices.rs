//! Gateways pass on what guardians charge, so both need the prices in `docs/limits.md`.

use harbormint_protocol::price;

use crate::mint::SMALL;

#[test]
fn a_request_is_priced_by_its_notes() {
    let request = SMALL.sign(&SMALL.draft("priced", &[1, 1], &[0, 0, 1]));
    let prices =
        [price::reservation(&request), price::reward(&request), price::shares(&request.terms)];
    assert_eq!(prices.map(|it| it.as_micros()), [1350, 65, 65]);
}
