//! The two files that say whether a disk may vote.

use super::{
    rollbacks::role_after_probe,
    world::{World, ms, simulate},
};
use crate::Role;

const LOG: &str = "ordering-log";
const STANDING: &str = "ordering-standing";
const MARKS: [&[u8]; 2] = [b"mark.0", b"mark.1"];

#[test]
fn a_noticed_rollback_outlives_either_mark() {
    for name in MARKS {
        simulate(0, 4, async |world| {
            notice_a_rollback(world).await;
            world.nodes[0].disk.delete(STANDING, name);
            assert_eq!(role_alone(world).await, Some(Role::Recovering));
        });
    }
}

#[test]
fn a_noticed_rollback_outlives_a_rotten_mark_whenever_the_next_start_is_cut_short() {
    simulate(0, 4, async |world| {
        notice_a_rollback(world).await;
        for (name, moment) in MARKS.into_iter().flat_map(|name| (1..40).map(move |at| (name, at))) {
            let noticed = world.backup(0);
            world.nodes[0].disk.flip(STANDING, name, 10);
            world.nodes[0].disk.slow_down_folders(ms(2));
            world.start(0);
            world.wait(moment).await;
            world.cut_power(0);
            assert_eq!(role_alone(world).await, Some(Role::Recovering), "{moment}");
            world.restore(0, noticed);
        }
    });
}

#[test]
fn rot_in_one_mark_costs_no_vote() {
    let roles = MARKS.map(|name| {
        simulate(0, 4, async |world| {
            world.warm_up().await;
            world.cut_power(0);
            world.nodes[0].disk.flip(STANDING, name, 10);
            world.start(0);
            role_after_probe(world, 0).await
        })
    });
    assert_eq!(roles, [Role::Voting; 2]);
}

/// Guardians that start together also write their marks together.
#[test]
fn rotten_logs_cost_no_vote_though_a_power_cut_tears_the_marks() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        (0..4).for_each(|node| world.cut_power(node));
        for node in 0..2 {
            let disk = &world.nodes[node].disk;
            disk.flip(LOG, &disk.files(LOG)[0].0, 30);
            world.nodes[node].memory.lock().seen_height = 0;
        }
        for _ in 0..8 {
            (0..2).for_each(|node| world.nodes[node].disk.hang(STANDING));
            world.start_all();
            world.wait(100).await;
            (0..4).for_each(|node| world.cut_power(node));
        }
        let height = world.height();
        world.start_all();
        world.wait_until(10, "ordering goes on", |world| world.height() > height + 40).await;
        world.settle(5, &[]).await;
    });
}

/// Leaves all stopped, and guardian 0 on an old disk that its peers have told it of.
async fn notice_a_rollback(world: &mut World) {
    world.warm_up().await;
    let backup = world.backup(0);
    world.wait(500).await;
    world.cut_power(0);
    world.restore(0, backup);
    world.start(0);
    assert_eq!(role_after_probe(world, 0).await, Role::Recovering);
    (0..4).for_each(|node| world.cut_power(node));
    // No answer is still on its way.
    world.wait(500).await;
}

/// What guardian 0 makes of its disk with no peer to remind it.
async fn role_alone(world: &mut World) -> Option<Role> {
    world.start(0);
    world.wait(100).await;
    let role = world.role(0);
    world.cut_power(0);
    role
}
