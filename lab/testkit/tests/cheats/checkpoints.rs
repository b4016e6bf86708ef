//! Cheats at checkpoints. Most sign none while a guardian of four is away, so that none is certified.

use std::time::Duration;

use harbormint_testkit::attackers::Attack::{BadCheckpoints, Frame, WithholdCheckpoints};

use crate::world::{World, simulate, simulate_short_epochs, simulate_unsealed};

const CHEAT: u8 = 2;
const ABSENT: u8 = 3;

async fn leave_for(world: &mut World, epochs: u64) {
    world.cheat(CHEAT, BadCheckpoints, 1.0);
    world.pay_promptly(1).await;
    world.stop(ABSENT);
    let left = world.status(0).epoch;
    while world.status(0).epoch < left + epochs {
        world.pay(1).await;
    }
    assert!(world.status(0).certified_epoch <= left, "the cheat's signature was not needed");
}

async fn come_back(world: &mut World) {
    let missed = world.status(0).epoch;
    world.start(ABSENT);
    world.wait_until_live().await;
    carry_on(world, missed).await;
}

async fn carry_on(world: &mut World, missed: u64) {
    world.assert_did(CHEAT, BadCheckpoints, &["false_heading", "late_endorsement"]);
    world.pay(1).await;
    world.assert_convicted(&[CHEAT]).await;
    assert_certified(world, missed);
    // Now no request is answered without it.
    world.stop(CHEAT);
    world.pay(1).await;
}

fn assert_certified(world: &World, epoch: u64) {
    assert!([0, 1, ABSENT].iter().all(|it| world.status(*it).certified_epoch >= epoch));
}

#[test]
fn checkpoints_are_certified_again_once_the_absent_guardian_is_back() {
    simulate(4, async |world| {
        leave_for(world, 12).await;
        come_back(world).await;
    });
}

#[test]
fn a_tight_disk_gives_back_what_was_held_for_a_peer_though_no_epoch_ends() {
    simulate_unsealed(4, async |world| {
        world.cheat(CHEAT, BadCheckpoints, 1.0);
        while world.status(0).epoch < 20 {
            world.pay(1).await;
        }
        world.sleep(Duration::from_secs(5)).await;
        let tails = |world: &World| {
            let image = world.machines[0].disk.image();
            image
                .files()
                .keys()
                .filter(|(folder, _)| *folder == harbormint_store::PARTITION)
                .count()
        };
        let epoch = world.status(0).certified_epoch;
        assert!(tails(world) > 10, "nothing was held");
        world.tighten_disk(0);
        world.sleep(Duration::from_secs(5)).await;
        assert!(tails(world) <= 2, "{} tails are left", tails(world));
        assert_eq!(world.status(0).certified_epoch, epoch);

        world.stop(0);
        world.start(0);
        world.wait_until_live().await;
        world.pay(1).await;
    });
}

/// Signatures are exchanged for 32 epochs at a time.
#[test]
fn checkpoints_are_certified_again_after_a_hundred_epochs_with_none() {
    simulate_short_epochs(4, async |world| {
        leave_for(world, 100).await;
        come_back(world).await;
    });
}

#[test]
fn a_late_endorsement_of_a_checkpoint_that_nobody_offers_strands_nobody() {
    simulate(4, async |world| {
        leave_for(world, 12).await;
        // Honest donors drop it only after 64 MiB of later ones. These lose it sooner.
        (0..ABSENT).for_each(|donor| world.cheat(donor, WithholdCheckpoints, 1.0));
        // So that the blocks do not come before it would jump.
        let (delay, missed) = (Duration::from_millis(1500), world.status(0).epoch);
        world.delay(ABSENT, delay);
        world.start(ABSENT);
        world.wait_until_live().await;
        // Its signatures must be on their way by its next news, with no request to prompt them.
        world.sleep(delay + Duration::from_millis(250)).await;
        assert_certified(world, missed);
        carry_on(world, missed).await;
        world.assert_did(0, WithholdCheckpoints, &["ignored_ask"]);
    });
}

#[test]
fn an_endorsement_of_one_epoch_does_not_pass_for_that_of_the_next() {
    simulate(4, async |world| {
        world.cheat(CHEAT, Frame, 1.0);
        while world.status(0).certified_epoch < 3 {
            world.pay_promptly(1).await;
        }
        world.assert_did(CHEAT, Frame, &["forged_endorsement"]);
        world.assert_convicted(&[]).await;
    });
}

#[test]
fn a_guardian_that_has_diverged_stops_without_having_signed_its_checkpoint() {
    simulate(4, async |world| {
        world.start_diverged(3).await;
        world.sleep(Duration::from_secs(1)).await;
        assert_eq!(world.status(0).epoch, 0, "it must come to the checkpoint with the others");
        world.deposit(40).await;
        world.sleep(Duration::from_secs(1)).await;
        assert!(world.machines[3].exit().is_some_and(|why| why.contains("differs")));
        assert!((0..3).all(|judge| !world.offences(judge).contains(&"false_checkpoint")));
    });
}
