//! The logs of all guardians are damaged at once, so that none has a whole one to give the others.

use super::world::{World, simulate};

const LOG: &str = "ordering-log";

#[test]
fn the_same_flipped_bit_in_every_log_loses_nothing() {
    // The first frame's checksum, its two lengths, its record, and what follows.
    for at in [3, 16, 21, 30, 180, 1000] {
        simulate(0, 4, async |world| {
            stop_all(world).await;
            for disk in world.nodes.iter().map(|node| &node.disk) {
                disk.flip(LOG, &disk.files(LOG)[0].0, at);
            }
            assert_goes_on(world).await;
        });
    }
}

#[test]
fn a_lost_sector_in_another_place_of_each_log_loses_nothing_though_the_power_fails_meanwhile() {
    simulate(0, 7, async |world| {
        stop_all(world).await;
        for (node, disk) in world.nodes.iter().map(|node| &node.disk).enumerate() {
            let sections = disk.files(LOG);
            let bytes = sections
                .iter()
                .flat_map(|(name, contents)| (0..contents.len()).map(move |offset| (name, offset)));
            let len = bytes.clone().count();
            assert!(len > 7 * 4 * 512);
            bytes.skip(len * node / 7).take(512).for_each(|(name, at)| disk.flip(LOG, name, at));
        }
        for moment in [10, 30, 100, 300] {
            world.start_all();
            world.wait(moment).await;
            (0..7).for_each(|node| world.cut_power(node));
        }
        assert_goes_on(world).await;
    });
}

#[test]
fn if_every_log_has_lost_the_same_block_nobody_gets_past_it() {
    simulate(0, 4, async |world| {
        stop_all(world).await;
        for disk in world.nodes.iter().map(|node| &node.disk) {
            let (name, contents) = &disk.files(LOG)[0];
            (0..contents.len() / 2).for_each(|at| disk.flip(LOG, name, at));
        }
        world.start_all();
        world.wait(20_000).await;
        for memory in (0..4).map(|node| world.memory(node)) {
            assert_eq!((memory.height, memory.status.unwrap().fresh_height), (0, None));
        }
    });
}

/// Under load, with all that they wrote on their disks.
async fn stop_all(world: &mut World) {
    world.warm_up().await;
    for node in 0..world.nodes.len() {
        world.nodes[node].disk.write_back();
        world.cut_power(node);
        world.nodes[node].memory.lock().seen_height = 0;
    }
}

/// The world checks each block that is delivered against what was delivered at that height before.
async fn assert_goes_on(world: &mut World) {
    let height = world.height();
    world.start_all();
    world.wait_until(20, "ordering goes on", |world| world.height() > height + 40).await;
    world.settle(5, &[]).await;
}
