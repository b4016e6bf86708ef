//! A cheat signs no checkpoint while a guardian of four is away, so that none is certified.

use std::time::Duration;

use harbormint_testkit::attackers::Attack::{BadCheckpoints, WithholdCheckpoints};

use crate::world::{World, simulate};

const CHEAT: u8 = 2;
const ABSENT: u8 = 3;

async fn leave_for_twelve_epochs(world: &mut World) {
    world.cheat(CHEAT, BadCheckpoints, 1.0);
    world.pay_promptly(1).await;
    world.stop(ABSENT);
    let left = world.status(0).epoch;
    while world.status(0).epoch < left + 12 {
        world.pay(1).await;
    }
    assert!(world.status(0).certified_epoch <= left, "the cheat's signature was not needed");
}

async fn come_back(world: &mut World) {
    let missed = world.status(0).epoch;
    world.start(ABSENT);
    world.wait_until_live().await;
    world.assert_did(CHEAT, BadCheckpoints, &["false_heading", "late_endorsement"]);
    world.pay(1).await;
    world.assert_convicted(&[]).await;
    assert!([0, 1, ABSENT].iter().all(|it| world.status(*it).certified_epoch >= missed));
    // Now no request is answered without it.
    world.stop(CHEAT);
    world.pay(1).await;
}

#[test]
fn checkpoints_are_certified_again_once_the_absent_guardian_is_back() {
    simulate(4, async |world| {
        leave_for_twelve_epochs(world).await;
        come_back(world).await;
    });
}

#[test]
fn a_late_endorsement_of_a_checkpoint_that_nobody_offers_strands_nobody() {
    simulate(4, async |world| {
        leave_for_twelve_epochs(world).await;
        // Honest donors drop it only after 64 MiB of later ones. These lose it sooner.
        (0..ABSENT).for_each(|donor| world.cheat(donor, WithholdCheckpoints, 1.0));
        // So that the blocks do not come before it would jump.
        world.delay(ABSENT, Duration::from_millis(1500));
        come_back(world).await;
        world.assert_did(0, WithholdCheckpoints, &["ignored_ask"]);
    });
}
