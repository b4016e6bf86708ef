//! What it costs to find two serials that the ledger takes for one.

use harbormint_protocol::Serial;

/// A payer draws the serial of a note that it locks, and that of one which it keeps. If the ledger
/// files both under one key, spending the second spoils the first. No test can do the work of that
/// search, so this one counts the bits of the key that such a pair must share.
#[test]
fn a_payer_cannot_afford_two_serials_with_one_ledger_key() {
    let keys = Vec::from_iter((0..=255).map(|byte| Serial([byte; 32]).ledger_key()));
    let varies =
        |bit: &usize| keys.iter().any(|it| (it[bit / 8] ^ keys[0][bit / 8]) >> (bit % 8) & 1 == 1);
    let work = (0..8 * keys[0].len()).filter(varies).count() / 2;
    assert!(work >= 64);
    harbormint_known_bug::fails(1659, "2^64 hashes", || {
        assert!(work >= 112, "a pair takes 2^{work} hashes");
    });
}
