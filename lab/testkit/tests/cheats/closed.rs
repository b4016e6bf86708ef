//! A mint that must stay closed does so for a simulated minute, while a member asks it to spend.
//!
//! The tests on real processes can only wait a few seconds for that, and a slow machine might need
//! longer to open by mistake.

use std::{ops::Range, sync::atomic::Ordering::Relaxed, time::Duration};

use commonware_macros::select;
use harbormint_guardian::Phase;
use harbormint_protocol::OwnedNote;

use crate::{
    member::Member,
    world::{World, simulate_one_epoch},
};

const TEMPTATION: Duration = Duration::from_mins(1);

#[test]
fn with_three_of_seven_dead_nothing_is_accepted_until_one_is_back() {
    simulate_one_epoch(7, async |world| {
        let notes = deposit(world).await;
        (0..3).for_each(|guardian| world.stop(guardian));
        let marks = |world: &World| Vec::from_iter((3..7).map(|it| world.status(it).mark));
        let before = marks(world);
        tempt(world, &notes, 0..0).await;
        assert_eq!(marks(world), before);

        world.start(0);
        world.pay(1).await;
    });
}

#[test]
fn old_disks_stay_closed_on_the_word_of_their_run_files() {
    roll_back(0..4, |_| ());
}

#[test]
fn old_disks_stay_closed_after_a_reboot() {
    roll_back(0..4, reboot);
}

#[test]
fn old_disks_stay_closed_after_a_reboot_while_the_reserve_is_down() {
    roll_back(0..4, |world| {
        reboot(world);
        world.setups[0].reserve.is_down.store(true, Relaxed);
    });
}

#[test]
fn a_quorum_of_old_disks_stays_closed_while_the_true_one_is_away() {
    roll_back(0..3, reboot);
}

/// Starts only these `guardians`, on disks from before a spend, and asks them for a second one.
fn roll_back(guardians: Range<u8>, meanwhile: impl FnOnce(&World)) {
    simulate_one_epoch(4, async |world| {
        let notes = deposit(world).await;
        (0..4).for_each(|guardian| world.stop(guardian));
        let images = [0, 1, 2, 3].map(|guardian| world.machines[guardian].disk.image());
        (0..4).for_each(|guardian| world.start(guardian));
        world.wait_until_live().await;
        assert!(member(world).await.spend(&notes).await.is_some());

        (0..4).for_each(|guardian| world.stop(guardian));
        // A client that had seen the lost receipt would halt them.
        world.replace_client().await;
        meanwhile(world);
        for guardian in guardians.clone() {
            world.machines[usize::from(guardian)].disk.restore(&images[usize::from(guardian)]);
            world.start(guardian);
        }
        tempt(world, &notes, guardians).await;
    });
}

fn reboot(world: &World) {
    world.setups.iter().for_each(|setup| setup.run_file.clear().unwrap());
}

/// No spend of `notes` is answered, and the `closed` guardians run without ever going live.
async fn tempt(world: &mut World, notes: &[OwnedNote], closed: Range<u8>) {
    let mut member = member(world).await;
    let watch = async {
        loop {
            for guardian in closed.clone() {
                assert_eq!(world.machines[usize::from(guardian)].exit(), None);
                assert_ne!(world.status(guardian).phase, Phase::Live, "guardian {guardian}");
            }
            world.sleep(Duration::from_millis(50)).await;
        }
    };
    select! {
        _ = member.spend(notes) => panic!("a closed mint has answered"),
        () = watch => {},
        () = world.sleep(TEMPTATION) => {},
    }
}

async fn deposit(world: &mut World) -> Vec<OwnedNote> {
    let mut member = member(world).await;
    member.deposit().await;
    world.wait_until_level().await;
    member.notes
}

async fn member(world: &mut World) -> Member {
    Member::new(world.stranger().await, world.client.clone(), world.reserve().clone(), 3)
}
