//! How many eras fit the message that tells a peer of them.

use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    Carried, Digest, Eras, FederationId, GuardianId, LedgerHead, Motion, Position, Restart, encode,
};

use crate::lost_history::peers::TARIFF;

#[test]
fn seven_guardians_can_tell_each_other_of_a_hundred_restarts() {
    let key = SigningKey::from_seed([1; 32]);
    let approvals = Vec::from_iter((0..5).map(|it| (GuardianId(it), 0, key.sign(&[0; 32]))));
    let block = Digest([0; 32]);
    let ledger = LedgerHead { position: Position(0), head: block };
    let mut eras = Eras::default();
    for height in 0..100 {
        let previous = eras.current();
        let restart = Restart { previous, height, block, ledger, writes_off: false };
        for motion in [Motion::Seal(previous), Motion::Restart(restart)] {
            let carried = Carried { motion, approvals: approvals.clone() };
            eras = eras.resolve(&key, FederationId([0; 32]), carried).unwrap();
        }
    }
    harbormint_known_bug::fails(405, "fit no message", || {
        assert!(encode(&eras).len() <= TARIFF.message_bytes_max, "the eras fit no message");
    });
}
