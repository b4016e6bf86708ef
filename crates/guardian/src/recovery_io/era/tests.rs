//! How eras fit the messages that tell a peer of them, and inventories those for operators.

use std::sync::Arc;

use harbormint_checkpoint::{SetAside, SignedInventory};
use harbormint_crypto::ed25519::Signature;
use harbormint_ordering::{Cut, FinalBlock, Tip};
use harbormint_protocol::{
    Approval, Carried, Dealt, Digest, Era, Eras, GuardianId, LedgerHead, Motion, Nonce, Position,
    Restart, decode, encode, limits::GUARDIANS_MAX,
};
use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng;

use super::{Inventory, Provenance, gossip::EraNews};
use crate::{fixtures::DEALT, recovery_io::peers::TARIFF};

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
        let restart =
            Restart { previous, height, block, ledger, writes_off: false, amendments: None };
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

/// The bytes of a signed inventory, once this release has read it back whole.
fn inventory(provenance: Provenance, set_aside: Option<SetAside>) -> Vec<u8> {
    let (block, nonce, federation) = (Digest([0; 32]), Nonce([0; 32]), &DEALT.federation);
    let it = Inventory {
        era: Era::FIRST,
        is_sealed: true,
        height: 9,
        block,
        ledger: LedgerHead { position: Position(0), head: block },
        answered_height: 0,
        holds_rows: true,
        halted_for: None,
        provenance,
        set_aside,
    };
    let signed = SignedInventory::new(&DEALT.guardians[0].identity, federation, nonce, it.clone());
    let read = decode::<SignedInventory>(&encode(&signed)).unwrap();
    assert_eq!(read.open(federation, GuardianId(0), nonce), Some(it));
    encode(&signed)
}

#[test]
fn an_inventory_grows_only_by_what_an_earlier_release_could_not_say() {
    let plain = inventory(Provenance::Original, None);
    assert!(decode::<(Inventory, Signature)>(&plain).is_ok());
    assert_eq!(inventory(Provenance::Copy, None).len(), plain.len() + 1);
    let set_aside = Some(SetAside { era: 1, height: 12 });
    assert_eq!(inventory(Provenance::Original, set_aside).len(), plain.len() + 14);
}
