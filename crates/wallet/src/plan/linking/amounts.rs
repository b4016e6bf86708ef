//! The promise that guardians cannot link payments, where amounts break it.

use super::{CROWD, OURS, locks_found};

#[test]
fn a_payment_to_an_empty_wallet_is_not_linked_to_its_payer() {
    let found = locks_found(OURS, |payee, _| payee.held.clear());
    harbormint_known_bug::fails(30, "are linked", || {
        assert!(found <= 3.0, "{found:.1} of {CROWD} are linked");
    });
}
