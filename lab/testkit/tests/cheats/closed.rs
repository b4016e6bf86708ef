//! A mint that must stay closed does so for a simulated minute, while a member asks it to spend.
//!
//! The tests on real processes can only wait a few seconds for that, and a slow machine might need
//! longer to open by mistake. Those that are expected to fail show a mint that should have opened by then.

use std::{ops::Range, sync::atomic::Ordering::Relaxed, time::Duration};

use commonware_macros::select;
use harbormint_guardian::Phase;
use harbormint_protocol::OwnedNote;
use harbormint_testkit::simulator::runtime::Image;

use crate::{
    member::Member,
    world::{World, simulate_one_epoch},
};

const TEMPTATION: Duration = Duration::from_mins(1);
const HOP: Duration = Duration::from_millis(300);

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

#[test]
fn a_power_cut_heals_although_one_guardian_has_long_been_dead() {
    simulate_one_epoch(4, async |world| {
        world.stop(3);
        world.sleep(TEMPTATION).await;
        world.deposit(8).await;
        (0..3).for_each(|guardian| world.stop(guardian));
        reboot(world);
        (0..3).for_each(|guardian| world.start(guardian));
        world.sleep(TEMPTATION).await;
        let phases = [0, 1, 2].map(|guardian| world.status(guardian).phase);
        harbormint_known_bug::fails(1240, "RollCall", || assert_eq!(phases, [Phase::Live; 3]));
    });
}

/// The images finish a block that was under way when they were taken, and nobody gets its receipt.
/// Whether the true history has that block too depends on who leads, so several are tried.
#[test]
fn true_folders_reopen_the_mint_after_images_have_ordered_a_block_for_nobody() {
    let moments = [7, 9, 5, 11].map(|half_hops| HOP * half_hops / 2);
    let mut tries = moments.into_iter().flat_map(|after| (0..4).map(move |late| (after, late)));
    let closed = tries.find_map(|(after, late)| wait_of_true_folders(after, late));
    harbormint_known_bug::fails(1242, "OtherHistory", || assert_eq!(closed, None));
}

/// Why a true folder stays closed, if the images were taken so long `after` a request. In the true
/// history one guardian then starts `late`.
fn wait_of_true_folders(after: Duration, late: u8) -> Option<Phase> {
    let mut closed = None;
    simulate_one_epoch(4, async |world| {
        let (waiting, others) = (deposit(world).await, deposit(world).await);
        let mut payer = member(world).await;
        (0..4).for_each(|guardian| world.delay(guardian, HOP));
        select! {
            _ = payer.spend(&waiting) => return,
            () = world.sleep(after) => {},
        }
        let take_disks = |world: &mut World| {
            (0..4).for_each(|guardian| world.stop(guardian));
            [0, 1, 2, 3].map(|guardian| world.machines[guardian].disk.image())
        };
        let images = take_disks(world);
        (0..4).for_each(|guardian| world.delay(guardian, Duration::from_millis(5)));
        world.replace_client().await;

        // The true history has another request too, and the reserve gets no rows of it.
        let is_reserve_down = world.setups[0].reserve.is_down.clone();
        is_reserve_down.store(true, Relaxed);
        (0..4).filter(|it| *it != late).for_each(|guardian| world.start(guardian));
        let mut other = member(world).await;
        other.next_guardian = (late + 1) % 4;
        assert!(other.spend(&others).await.is_some());
        world.start(late);
        world.wait_until_live().await;
        world.wait_until_level().await;
        let true_folders = take_disks(world);
        is_reserve_down.store(false, Relaxed);

        let start_on = async |world: &mut World, disks: &[Image; 4]| {
            // Clients too, since one with a receipt of the true history would halt the images.
            (0..world.machines.len() as u8).for_each(|machine| world.stop(machine));
            reboot(world);
            for (guardian, disk) in (0..4).zip(disks) {
                world.machines[usize::from(guardian)].disk.restore(disk);
                world.start(guardian);
            }
            world.sleep(TEMPTATION / 2).await;
            [0, 1, 2, 3].map(|guardian| world.status(guardian).phase)
        };
        assert_eq!(start_on(world, &images).await, [Phase::Live; 4]);
        closed = start_on(world, &true_folders).await.into_iter().find(|it| *it != Phase::Live);
    });
    closed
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
