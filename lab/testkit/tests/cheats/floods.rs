//! A guardian cannot fill its peers' memory or disk.

use harbormint_testkit::attackers::Attack::{Flood, Replay};

use crate::world::{World, simulate};

const CHEAT: u8 = 3;
const MIB: u64 = 1 << 20;

/// A guardian keeps one junk batch on purpose, as the proof.
fn disk_max(world: &World) -> u64 {
    let disks = world.honest().into_iter().map(|guardian| {
        world.machines[usize::from(guardian)].disk.bytes() - world.proof_bytes(guardian)
    });
    disks.max().unwrap()
}

#[test]
fn junk_reaches_no_disk_and_only_so_much_memory() {
    simulate(4, async |world| {
        world.cheat(CHEAT, Flood, 1.0);
        let mut held_max = 0;
        while world.deeds(CHEAT, Flood).get("junk_batch") < Some(&150) {
            world.pay_promptly(1).await;
            held_max = held_max.max(world.metric_max("peer_held_bytes"));
        }
        // Of the 150 MiB in its lanes.
        assert!((MIB..=17 * MIB).contains(&held_max), "{held_max}");
        assert!(world.proof_bytes(0) < MIB + 1024);
        assert!(disk_max(world) < MIB, "{}", disk_max(world));
        world.assert_convicted(&[CHEAT]).await;
        world.assert_honest_again().await;
    });
}

#[test]
fn copies_of_old_requests_are_ordered_and_change_nothing() {
    simulate(4, async |world| {
        world.cheat(CHEAT, Replay, 0.002);
        let before = world.status(0).mark.position.0;
        world.pay_promptly(8).await;
        world.assert_did(CHEAT, Replay, &["replayed_batch"]);
        world.assert_convicted(&[]).await;
        assert_eq!(world.status(0).mark.position.0, before + 2 * 8);
        world.assert_honest_again().await;
    });
}
