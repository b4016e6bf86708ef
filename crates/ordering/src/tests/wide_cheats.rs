//! Cheats whose lanes have grown, with the widest windows that a guardian allows.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::{
    lures::{batch, send},
    network::BULK,
    world::{LANE_PUSHED_BYTES_MAX, World, ms, simulate},
};
use crate::{
    PAYLOAD_BYTES_MAX,
    limits::{
        BATCH_WEIGHT_BYTES_MIN, LANE_PUSHED_WINDOWS_MAX, LANE_SLOW_BYTES_PER_S,
        LANE_WINDOW_BYTES_MAX,
    },
    wire::{Bulk, Spares, encode},
};

/// A window follows what its lane has lately had ordered. The load goes on.
async fn widen(world: &mut World) {
    world.nodes.iter_mut().for_each(|node| node.lane_window_bytes = LANE_WINDOW_BYTES_MAX);
    world.network.links().delay = ms(60);
    world.warm_up().await;
    world.history().payload_bytes = 32 * BATCH_WEIGHT_BYTES_MIN;
    world.history().load = Some(ms(10));
    world.wait(1000).await;
}

fn ease(world: &mut World) {
    world.history().payload_bytes = 200;
    world.history().load = Some(ms(40));
}

#[test]
fn a_cheat_that_has_widened_its_lane_fills_two_windows_and_no_more() {
    simulate(0, 4, async |world| {
        widen(world).await;
        world.cut_power(3);
        ease(world);
        let (junk, mut most) = (Bytes::from(vec![1; PAYLOAD_BYTES_MAX]), 0);
        let bound = LANE_PUSHED_WINDOWS_MAX * LANE_WINDOW_BYTES_MAX;
        for sequence in 0..(bound / PAYLOAD_BYTES_MAX) as u64 + 4 {
            let orphan = batch(world, 3, 100, 2 + sequence, junk.clone());
            send(world, 3, BULK, 0, encode(&Bulk::Push(orphan, Spares::default())));
            world.wait(10).await;
            most = most.max(world.metric("peer_held_bytes").into_iter().max().unwrap() as usize);
        }
        assert!(most > 2 * LANE_PUSHED_BYTES_MAX, "its lane was narrow: {} MiB", most >> 20);
        assert!(most <= bound + PAYLOAD_BYTES_MAX, "it held {} MiB", most >> 20);
        world.settle(2, &[3]).await;
        assert_eq!(world.leader(0), 1);
    });
}

/// A lane is given time to travel, but no more than a full window takes.
#[test]
fn a_leader_that_censors_a_wide_lane_loses_its_term() {
    simulate(0, 4, async |world| {
        widen(world).await;
        world.network.links().tamper = Box::new(|packet| {
            let is_fetched = !Bulk::is_push(&packet.bytes);
            (packet.to, packet.channel) != (1, BULK) || packet.from != 3 && !is_fetched
        });
        world.wait(1000).await;
        ease(world);
        let travel_s = LANE_WINDOW_BYTES_MAX.div_ceil(LANE_SLOW_BYTES_PER_S) as u64;
        world.wait_until(travel_s, "the next term", |world| world.leader(0) == 2).await;
        world.settle(5, &[1]).await;
    });
}

#[test]
fn an_invalid_batch_in_a_wide_lane_convicts_its_author_even_if_it_leads() {
    simulate(0, 4, async |world| {
        widen(world).await;
        world.history().poisoner = Some(1);
        world.wait(500).await;
        assert_eq!(world.convicted(), BTreeSet::from([1]));
        ease(world);
        world.wait(1000).await;
        assert_ne!(world.leader(0), 1);
        world.settle(2, &[1]).await;
    });
}
