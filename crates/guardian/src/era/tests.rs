//! How eras fit the messages that tell a peer of them.

use std::sync::Arc;

use harbormint_ordering::{Cut, FinalBlock, Tip};
use harbormint_protocol::{
    Approval, Carried, Dealt, Digest, Eras, LedgerHead, Motion, Position, Restart, encode,
    limits::GUARDIANS_MAX,
};
use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng;

use super::gossip::EraNews;
use crate::lost_history::peers::TARIFF;

#[test]
fn seven_guardians_can_tell_each_other_of_a_hundred_restarts() {
    tell(7, 100);
}

#[test]
fn the_most_guardians_can_tell_each_other_of_forty_restarts() {
    tell(GUARDIANS_MAX, 40);
}

fn tell(n: usize, restarts: u64) {
    let dealt = Dealt::new(n as _, &mut ChaCha8Rng::seed_from_u64(0), |_| ()).unwrap();
    let (federation, keys) = (&dealt.federation, dealt.guardians.iter().map(|it| &it.identity));
    let (mint, block) = (federation.id(), Digest([0; 32]));
    let ledger = LedgerHead { position: Position(0), head: block };
    let mut eras = Eras::default();
    for height in 0..restarts {
        let previous = eras.current();
        let restart = Restart { previous, height, block, ledger, writes_off: false };
        for motion in [Motion::Seal(previous), Motion::Restart(restart)] {
            let approve = |(id, key)| Approval::sign(key, mint, id, 0, Some(motion.clone()));
            let all = Vec::from_iter(federation.guardian_ids().zip(keys.clone()).map(approve));
            let carried = Carried::of(federation, &all).unwrap();
            eras = eras.resolve(&dealt.reserve, mint, carried).unwrap();
        }
    }
    let cut = Cut { height: restarts, parent: [0; 32], tips: vec![Tip::default(); n] };
    let highest = Some(Arc::new(FinalBlock::sign(federation, eras.current(), cut, keys).unwrap()));

    let mut gathered = Eras::default();
    assert!(!gathered.gather(&eras.parts().last().unwrap(), federation));
    for part in eras.parts() {
        assert!(gathered.gather(&part, federation));
        let news = EraNews { eras: part, highest: highest.clone() };
        assert!(encode(&news).len() < TARIFF.message_bytes_max, "the eras fit no message");
    }
    assert_eq!(gathered, eras);
}
