//! A mint that must stay closed does so for a simulated minute, while a member asks it to spend.
//!
//! The tests on real processes can only wait a few seconds for that, and a slow machine might need
//! longer to open by mistake. Those that are expected to fail show a mint that should have opened by then.

use std::{ops::Range, sync::atomic::Ordering::Relaxed, time::Duration};

use commonware_macros::select;
use harbormint_client::{Config, Quorum};
use harbormint_guardian::{
    Phase, Wait,
    era::{Choices, Objection, Survey},
};
use harbormint_protocol::{GuardianId, Motion, OwnedNote, ShownReceipt};
use harbormint_reserve::{Board, TipKeeper};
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

/// The dead one may have come back unseen, and have a receipt that the others have lost.
#[test]
fn after_a_power_cut_with_one_guardian_dead_the_rest_wait_until_two_operators_give_their_word() {
    simulate_one_epoch(4, async |world| {
        world.stop(3);
        world.sleep(TEMPTATION).await;
        world.deposit(8).await;
        (0..3).for_each(|guardian| world.stop(guardian));
        reboot(world);
        (0..3).for_each(|guardian| world.start(guardian));
        for guardian in 0..2 {
            world.sleep(TEMPTATION).await;
            for closed in guardian..3 {
                assert_eq!(wait_of(world, closed), Some(Wait::RollCall));
            }
            assert!(world.setups[usize::from(guardian)].run_file.confirm().unwrap());
        }
        world.sleep(TEMPTATION).await;
        assert_eq!([0, 1, 2].map(|guardian| world.status(guardian).phase), [Phase::Live; 3]);
    });
}

/// Nobody can tell whether that block has had a receipt.
#[test]
fn true_folders_wait_for_a_signed_restart_after_images_have_ordered_a_block() {
    simulate_one_epoch(4, async |world| {
        let (true_folders, spent, _) = let_images_order_a_block_for_nobody(world).await;
        put_back(world, &true_folders).await;
        for guardian in 0..4 {
            assert!(matches!(wait_of(world, guardian), Some(Wait::OtherHistory { .. })));
        }

        approve(world, |survey, _| survey.seal()).await;
        let choices = Choices { accept_loss: true, ..Choices::default() };
        approve(world, |survey, operator| survey.restart(operator, &choices)).await;
        world.wait_until_live().await;
        assert!(member(world).await.spend(&spent).await.is_none());
        deposit(world).await;
    });
}

/// Guardians that have halted know that they will never answer from that block.
#[test]
fn true_folders_reopen_the_mint_after_images_have_ordered_a_block_for_nobody_and_halted() {
    simulate_one_epoch(4, async |world| {
        let (true_folders, _, shown) = let_images_order_a_block_for_nobody(world).await;
        let config = Config { shown: Some(shown.into()), ..Config::new(world.federation.clone()) };
        let _gateway = Quorum::start(world.stranger().await, config);
        world.sleep(TEMPTATION / 2).await;
        assert!((0..4).all(|it| matches!(world.status(it).phase, Phase::Halted { .. })));

        let phases = put_back(world, &true_folders).await;
        harbormint_known_bug::fails(1242, "OtherHistory", || assert_eq!(phases, [Phase::Live; 4]));
    });
}

/// The images order one request, whose sender is gone by then. So nobody gets its receipt.
///
/// Returns the true folders, the notes that only those have as spent, and the receipt for that.
async fn let_images_order_a_block_for_nobody(
    world: &mut World,
) -> ([Image; 4], Vec<OwnedNote>, ShownReceipt) {
    let (first, second) = (deposit(world).await, deposit(world).await);
    let (position, images) = (world.status(0).mark.position, take_disks(world));

    // The reserve gets no rows of the true history.
    world.setups[0].reserve.is_down.store(true, Relaxed);
    assert_eq!(start_on(world, &images).await, [Phase::Live; 4]);
    assert!(member(world).await.spend(&first).await.is_some());
    world.wait_until_level().await;
    let shown = world.client.furthest_receipt().await.unwrap().unwrap();
    let true_folders = take_disks(world);
    world.setups[0].reserve.is_down.store(false, Relaxed);

    reboot(world);
    assert_eq!(start_on(world, &images).await, [Phase::Live; 4]);
    (0..4).for_each(|guardian| world.delay(guardian, HOP));
    let mut sender = member(world).await;
    select! {
        _ = sender.spend(&second) => panic!("it is answered already"),
        () = world.sleep(HOP) => {},
    }
    (4..world.machines.len() as u8).for_each(|client| world.stop(client));
    world.sleep(TEMPTATION / 2).await;
    assert!(world.status(0).mark.position > position, "the images have ordered nothing");
    (0..4).for_each(|guardian| world.delay(guardian, HOP / 60));
    (true_folders, first, shown)
}

fn take_disks(world: &mut World) -> [Image; 4] {
    // Clients too, since one with a receipt of the true history would halt the images.
    (0..world.machines.len() as u8).for_each(|machine| world.stop(machine));
    [0, 1, 2, 3].map(|guardian| world.machines[guardian].disk.image())
}

async fn start_on(world: &mut World, disks: &[Image; 4]) -> [Phase; 4] {
    for (guardian, disk) in (0..4).zip(disks) {
        world.machines[usize::from(guardian)].disk.restore(disk);
        world.start(guardian);
    }
    world.replace_client().await;
    world.sleep(TEMPTATION / 2).await;
    [0, 1, 2, 3].map(|guardian| world.status(guardian).phase)
}

async fn put_back(world: &mut World, disks: &[Image; 4]) -> [Phase; 4] {
    take_disks(world);
    reboot(world);
    start_on(world, disks).await
}

/// Three operators take a step of `harbormint recover`, and the guardians start again for it.
async fn approve(
    world: &mut World,
    step: impl Fn(&Survey, GuardianId) -> Result<Motion, Objection>,
) {
    let (federation, reserve) = (world.federation.clone(), world.reserve().clone());
    let (minutes, rows) = (reserve.minutes().await.unwrap(), reserve.rows().await.unwrap());
    let held = world.setups.iter().map(|it| it.controls.monitor().inventory().unwrap());
    let inventories = federation.guardian_ids().zip(held).collect();
    let survey =
        Survey::new(&federation, minutes.eras.clone(), &rows.tips(&federation), inventories);
    for (operator, setup) in federation.guardian_ids().zip(&world.setups).take(3) {
        let motion = Some(step(&survey, operator).unwrap());
        let approval = minutes.next_approval(&federation, &setup.keys, motion).unwrap();
        reserve.approve(approval).await.unwrap();
    }
    world.sleep(TEMPTATION / 10).await;
    (0..4).for_each(|guardian| world.stop(guardian));
    (0..4).for_each(|guardian| world.start(guardian));
    world.sleep(TEMPTATION / 10).await;
}

fn wait_of(world: &World, guardian: u8) -> Option<Wait> {
    if let Phase::Waiting(wait) = world.status(guardian).phase { Some(wait) } else { None }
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
