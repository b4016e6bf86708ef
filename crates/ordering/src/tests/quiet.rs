//! There is nothing to order, so there are no views.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use super::{
    network::CONTROL,
    world::{World, ms, simulate},
};
use crate::wire::{Activity, Control, encode};

async fn fall_quiet(world: &mut World) {
    world.come_to_rest().await;
    await_quiet(world).await;
}

async fn await_quiet(world: &World) {
    let is_quiet = |world: &World| {
        let mut running = (0..world.nodes.len()).filter(|node| world.is_up(*node));
        running.all(|node| world.memory(node).status.is_some_and(|status| status.is_quiet))
    };
    world.wait_until(10, "all are quiet", is_quiet).await;
    world.wait(500).await;
}

/// Has one batch appended, which must be ordered `within_ms`.
async fn order_one(world: &mut World, within_ms: u64) {
    let appended = world.history().appended;
    (world.history().slowest, world.history().load) = (ms(0), Some(ms(1)));
    while world.history().appended == appended {
        world.wait(1).await;
    }
    world.settle(3, &[]).await;
    let slowest = world.history().slowest;
    assert!(ms(0) < slowest && slowest < ms(within_ms), "{slowest:?}");
}

fn votes(world: &World) -> usize {
    world.network.links().votes.len()
}

#[test]
fn a_quiet_mint_casts_no_vote_and_sends_little() {
    simulate(0, 7, async |world| {
        fall_quiet(world).await;
        let (sent, before) = (Arc::new(AtomicUsize::new(0)), votes(world));
        let count = sent.clone();
        world.network.links().tamper = Box::new(move |packet| {
            count.fetch_add(packet.bytes.len(), Relaxed);
            true
        });
        world.wait(100_000).await;
        assert_eq!(votes(world), before);
        let bytes_per_s = sent.load(Relaxed) / 7 / 100;
        assert!(bytes_per_s < 4000, "{bytes_per_s}");
        order_one(world, 250).await;
        assert_eq!(world.metric("leader_changes_total"), [0; 7]);
    });
}

#[test]
fn the_first_batch_is_prompt_although_the_leader_has_died() {
    for (dead_for_ms, within_ms) in [(0, 650), (900, 650), (2400, 650), (10_000, 250)] {
        simulate(0, 7, async |world| {
            fall_quiet(world).await;
            world.cut_power(world.leader(0));
            world.wait(dead_for_ms).await;
            order_one(world, within_ms).await;
            await_quiet(world).await;
        });
    }
}

#[test]
fn a_leader_keeps_its_term_through_each_waking_on_long_round_trips() {
    simulate(0, 7, async |world| {
        fall_quiet(world).await;
        world.network.links().delay = ms(110);
        for _ in 0..4 {
            order_one(world, 700).await;
            await_quiet(world).await;
        }
        assert_eq!(world.metric("leader_changes_total"), [0; 7]);
    });
}

#[test]
fn a_guardian_recovers_from_an_empty_disk_in_a_quiet_mint() {
    simulate(0, 4, async |world| {
        fall_quiet(world).await;
        world.cut_power(3);
        world.wipe(3);
        world.wait(5000).await;
        world.start(3);
        world.settle(4, &[]).await;
        await_quiet(world).await;
    });
}

/// If that started their timeouts and not the leader's heartbeats, they would vote to end its term.
#[test]
fn cheats_that_wake_all_but_the_leader_cost_it_no_term() {
    simulate(0, 7, async |world| {
        fall_quiet(world).await;
        for victims in [&[0][..], &[0, 2, 3], &[0, 2, 3, 4]] {
            let before = votes(world);
            world.network.links().tamper = Box::new(move |packet| {
                if (packet.from >= 5 && packet.channel == CONTROL)
                    && let Control::Report(mut report) = borsh::from_slice(&packet.bytes).unwrap()
                {
                    let is_victim = victims.contains(&packet.to);
                    report.activity = if is_victim { Activity::Waiting } else { Activity::Idle };
                    packet.bytes = encode(&Control::Report(report)).into();
                }
                true
            });
            world.wait(3000).await;
            assert!(votes(world) > before);
            world.network.links().tamper = Box::new(|_| true);
            await_quiet(world).await;
        }
        assert_eq!(world.metric("leader_changes_total"), [0; 7]);
    });
}
