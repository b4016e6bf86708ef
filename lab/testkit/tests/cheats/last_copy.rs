//! The one guardian that has the true history returns to a false one, and has rot as well.

use std::{convert::identity, time::Duration};

use harbormint_guardian::Certified;
use harbormint_protocol::decode;
use harbormint_store::{Manifest, SegmentRef};
use harbormint_testkit::simulator::runtime::{Image, Stop};

use crate::world::{World, simulate, simulate_sealing_at, simulate_unsealed};

const BOUND_BYTES: u64 = 4 << 30;
const LOG_COPY: (&str, &[u8]) = ("damaged-ordering-log", &[0; 8]);

#[test]
fn rot_in_a_segment_that_the_others_have_does_not_cost_the_true_history() {
    simulate(4, async |world| {
        return_with_rot(world, |[_, newest]| Some(vec![*newest.segments.first()?])).await;
        assert_has_stopped(world);
    });
}

#[test]
fn rot_in_a_segment_that_no_other_has_does_not_cost_the_true_history() {
    simulate(4, async |world| {
        return_with_rot(world, |[_, newest]| Some(vec![*newest.segments.last()?])).await;
    });
}

#[test]
fn rot_in_the_newest_tail_does_not_cost_the_true_history() {
    simulate_unsealed(4, async |world| {
        return_with_rot(world, newest_tail).await;
        assert_has_stopped(world);
    });
}

#[test]
fn rot_in_both_tails_does_not_cost_a_segment_of_the_true_history() {
    simulate_sealing_at(4, 200, async |world| {
        return_with_rot(world, |both| both[0].segments.first().and(both_tails(both))).await;
        assert_has_stopped(world);
    });
}

#[test]
fn rot_in_both_tails_does_not_cost_the_true_history() {
    simulate_unsealed(4, async |world| return_with_rot(world, both_tails).await);
}

#[test]
fn rot_in_both_checkpoints_does_not_cost_the_true_history() {
    simulate_unsealed(4, async |world| return_with(world, no_files, rot_in_checkpoints).await);
}

#[test]
fn rot_in_the_newest_tail_and_the_log_does_not_cost_the_true_history() {
    simulate_unsealed(4, async |world| return_with(world, newest_tail, rot_in_the_log).await);
}

#[test]
fn rot_in_both_tails_and_a_half_full_quarantine_do_not_cost_the_true_history() {
    simulate_unsealed(4, async |world| return_with(world, both_tails, half_full).await);
}

#[test]
fn a_rotten_log_that_may_be_the_last_is_not_deleted_to_make_room() {
    simulate_unsealed(4, async |world| {
        return_with(world, newest_tail, |disk| half_full(rot_in_the_log(disk))).await;
    });
}

#[test]
fn a_log_is_kept_whole_though_it_passes_the_bound() {
    simulate_unsealed(4, async |world| {
        return_with(world, both_tails, nearly_full_of_logs).await;
        assert_eq!(world.machines[3].exit(), None);
    });
}

#[test]
fn a_guardian_that_cannot_keep_its_log_stops_and_says_why() {
    simulate_unsealed(4, async |world| {
        return_with(world, both_tails, |disk| with_copy(disk, LOG_COPY, BOUND_BYTES)).await;
        let exit = world.machines[3].exit();
        assert!(exit.as_ref().is_some_and(|why| why.contains("another disk")), "{exit:?}");
    });
}

#[test]
fn a_guardian_that_can_load_no_checkpoint_comes_back_to_a_sound_mint() {
    come_back_from(&[
        (both_tails, identity),
        (no_files, rot_in_checkpoints),
        (newest_tail, rot_in_the_log),
        (both_tails, half_full),
    ]);
}

#[test]
fn the_copy_of_its_log_does_not_stop_a_guardian_of_a_sound_mint() {
    come_back_from(&[(both_tails, nearly_full_of_logs)]);
}

/// The guardian also loses power again and again on its way back.
fn come_back_from(cases: &[(Pick, Harm)]) {
    simulate_unsealed(4, async |world| {
        for &(pick, harm) in cases {
            pass_epochs(world, 3).await;
            world.sleep(Duration::from_secs(1)).await;
            world.stop(3);
            rot(world, 3, pick);
            damage(world, 3, harm);
            // By then the others have dropped its tails.
            pass_epochs(world, 4).await;
            world.sleep(Duration::from_secs(60)).await;
            pass_epochs(world, 2).await;
            for doublings in 0..12 {
                world.start(3);
                world.sleep(Duration::from_millis(1 << doublings)).await;
                assert_eq!(world.machines[3].exit(), None);
                world.machines[3].stop(Stop::PowerCut);
            }
            world.start(3);
            world.wait_until_live().await;
            world.stop(0);
            world.pay(1).await;
            world.start(0);
            world.wait_until_live().await;
        }
    });
}

#[test]
fn the_same_rot_in_every_first_tail_is_mended_from_the_blocks() {
    simulate_unsealed(4, async |world| {
        pass_epochs(world, 1).await;
        world.sleep(Duration::from_secs(1)).await;
        (0..4).for_each(|guardian| world.stop(guardian));
        for guardian in 0..4 {
            damage(world, guardian, |disk| rot_in_all(disk, "segments"));
            world.start(guardian);
        }
        world.wait_until_live().await;
        world.pay(1).await;
        world.wipe(3).await;
    });
}

#[test]
fn the_same_rot_in_every_newest_tail_is_mended_from_the_blocks() {
    simulate_unsealed(4, async |world| {
        pass_epochs(world, 3).await;
        world.sleep(Duration::from_secs(1)).await;
        (0..4).for_each(|guardian| world.stop(guardian));
        for guardian in 0..4 {
            rot(world, guardian, newest_tail);
            world.start(guardian);
        }
        world.wait_until_live().await;
        world.pay(1).await;
        world.wipe(3).await;
    });
}

#[test]
fn checkpoints_with_worse_rot_at_every_guardian_are_combined() {
    simulate_unsealed(4, async |world| {
        pass_epochs(world, 6).await;
        world.sleep(Duration::from_secs(1)).await;
        (0..4).for_each(|guardian| world.stop(guardian));
        for guardian in 0..4 {
            let disk = &world.machines[usize::from(guardian)].disk;
            let offsets = [100, 200].map(|it| it + usize::from(guardian)).into_iter();
            disk.restore(&offsets.fold(disk.image(), |it, at| rot_at(it, "checkpoints", at)));
            world.start(guardian);
        }
        world.sleep(Duration::from_secs(30)).await;
        assert!(world.status(0).is_ready(), "the mint stays closed");
        world.wait_until_live().await;
        world.pay(1).await;
    });
}

#[test]
fn rot_that_all_checkpoints_share_takes_one_sound_file_from_an_operator() {
    simulate_unsealed(4, async |world| {
        pass_epochs(world, 6).await;
        world.sleep(Duration::from_secs(1)).await;
        (0..4).for_each(|guardian| world.stop(guardian));
        let sound = world.machines[0].disk.image();
        for guardian in 0..4 {
            let disk = &world.machines[usize::from(guardian)].disk;
            let offsets = [40, 50].into_iter();
            disk.restore(&offsets.fold(disk.image(), |it, at| rot_at(it, "checkpoints", at)));
            world.start(guardian);
        }
        world.sleep(Duration::from_secs(30)).await;
        harbormint_known_bug::fails(764, "the mint stays closed", || {
            assert!(world.status(0).is_ready(), "the mint stays closed");
        });

        world.stop(0);
        let disk = &world.machines[0].disk;
        disk.restore(&disk.image().with_partition_of(&sound, "checkpoints"));
        world.start(0);
        world.wait_until_live().await;
        world.pay(1).await;
    });
}

#[test]
fn segments_are_rebuilt_if_half_the_guardians_share_one_rot_and_half_another() {
    simulate(4, async |world| {
        pass_epochs(world, 6).await;
        world.sleep(Duration::from_secs(1)).await;
        (0..4).for_each(|guardian| world.stop(guardian));
        for guardian in 0..4 {
            let disk = &world.machines[usize::from(guardian)].disk;
            let offsets = [9, 11].map(|it| it + usize::from(guardian / 2)).into_iter();
            disk.restore(&offsets.fold(disk.image(), |it, at| rot_at(it, "segments", at)));
            world.start(guardian);
        }
        world.sleep(Duration::from_secs(30)).await;
        assert!(world.status(0).is_ready(), "the mint stays closed");
        world.wait_until_live().await;
        world.pay(1).await;
    });
}

/// Chooses among the files of a guardian's two checkpoints, if they are fit for the test.
type Pick = fn(&[Manifest; 2]) -> Option<Vec<SegmentRef>>;

/// What else happens to its disk.
type Harm = fn(Image) -> Image;

fn no_files(_: &[Manifest; 2]) -> Option<Vec<SegmentRef>> {
    Some(Vec::new())
}

fn newest_tail([_, newest]: &[Manifest; 2]) -> Option<Vec<SegmentRef>> {
    Some(vec![newest.tail?])
}

fn both_tails(both: &[Manifest; 2]) -> Option<Vec<SegmentRef>> {
    both.iter().map(|manifest| manifest.tail).collect()
}

/// Two bits in each, since one would be undone.
fn rot_in_checkpoints(disk: Image) -> Image {
    rot_at(rot_in_all(disk, "checkpoints"), "checkpoints", 10)
}

fn rot_in_the_log(disk: Image) -> Image {
    rot_in_all(disk, "ordering-log")
}

fn rot_in_all(disk: Image, partition: &str) -> Image {
    rot_at(disk, partition, 9)
}

fn rot_at(disk: Image, partition: &str, offset: usize) -> Image {
    let files = disk.files().into_keys().filter(|file| file.0 == partition);
    files.fold(disk.clone(), |all, (_, name)| all.with_rot(partition, name, offset))
}

fn half_full(disk: Image) -> Image {
    with_copy(disk, ("damaged-segments", &[0; 32]), BOUND_BYTES / 2)
}

fn nearly_full_of_logs(disk: Image) -> Image {
    with_copy(disk, LOG_COPY, BOUND_BYTES - 1)
}

/// The quarantine goes by the length in a copy's name.
fn with_copy(disk: Image, (folder, name): (&str, &[u8]), len: u64) -> Image {
    disk.with_file(folder, &[name, &len.to_be_bytes(), &[0; 8]].concat())
}

async fn return_with_rot(world: &mut World, pick: Pick) {
    return_with(world, pick, identity).await;
}

/// Three of four go back to copies, and make another history. The fourth returns with rot. Whatever
/// it then does, it must keep its ledger.
async fn return_with(world: &mut World, pick: Pick, harm: Harm) {
    pass_epochs(world, 2).await;
    (0..4).for_each(|guardian| world.stop(guardian));
    let copies = [0, 1, 2].map(|guardian| world.machines[guardian].disk.image());
    (0..4).for_each(|guardian| world.start(guardian));
    world.wait_until_live().await;
    pass_epochs(world, 1).await;
    loop {
        pass_epochs(world, 1).await;
        world.deposit(3).await;
        world.sleep(Duration::from_secs(1)).await;
        let disk = world.machines[3].disk.image();
        // With a log that still begins at the first block, no other file would be missed.
        let is_pruned = !disk.files().contains_key(&("ordering-log", &[0; 8][..]));
        if is_pruned && pick(&manifests(&disk)).is_some() {
            break;
        }
    }
    (0..4).for_each(|guardian| world.stop(guardian));

    rot(world, 3, pick);
    damage(world, 3, harm);
    let before = world.machines[3].disk.image();

    // A client that had seen the lost receipts would halt them, and the gate would hold them.
    world.lose_witnesses();
    world.replace_client().await;
    for (guardian, copy) in (0..).zip(&copies) {
        world.machines[usize::from(guardian)].disk.restore(copy);
        // So would guardian 3's silence, but for false words.
        assert!(world.setups[usize::from(guardian)].run_file.confirm().unwrap());
        world.start(guardian);
    }
    world.wait_until_live().await;
    pass_epochs(world, world.status(3).epoch - world.status(0).epoch + 4).await;

    // So a repair takes it more than a second.
    world.delay(3, Duration::from_millis(500));
    world.start(3);
    world.sleep(Duration::from_secs(20)).await;
    pass_epochs(world, 4).await;
    let after = world.machines[3].disk.image();
    let after = after.files();
    for ((partition, name), bytes) in before.files() {
        let is_copy = |(folder, copy): &(&str, &[u8])| {
            folder.trim_start_matches("damaged-") == partition && copy.starts_with(name)
        };
        let is_kept = after.iter().any(|(file, now)| is_copy(file) && now.starts_with(bytes));
        let is_ledger = ["checkpoints", "segments", "ordering-log"].contains(&partition);
        assert!(is_kept || !is_ledger, "a file of {partition} is gone");
    }
}

fn assert_has_stopped(world: &World) {
    let exit = world.machines[3].exit();
    assert!(exit.as_ref().is_some_and(|why| why.contains("last copy")), "{exit:?}");
}

async fn pass_epochs(world: &World, epochs: u64) {
    let goal = world.status(0).epoch + epochs;
    while world.status(0).certified_epoch < goal {
        world.deposit(10).await;
    }
}

/// Flips a bit in each of the files.
fn rot(world: &World, guardian: u8, pick: Pick) {
    let disk = &world.machines[usize::from(guardian)].disk;
    let files = pick(&manifests(&disk.image())).unwrap();
    let image = files.iter().fold(disk.image(), |all, it| all.with_rot("segments", &it.hash, 9));
    disk.restore(&image);
}

fn damage(world: &World, guardian: u8, harm: Harm) {
    let disk = &world.machines[usize::from(guardian)].disk;
    disk.restore(&harm(disk.image()));
}

fn manifests(image: &Image) -> [Manifest; 2] {
    let checkpoints = image.files().into_iter().filter(|(file, _)| file.0 == "checkpoints");
    // A byte of state and a hash come first.
    let checkpoints = checkpoints.map(|(_, file)| decode::<Certified>(&file[33..]).unwrap());
    Vec::from_iter(checkpoints.map(|it| it.checkpoint.manifest)).try_into().unwrap()
}
