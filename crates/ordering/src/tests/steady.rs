//! All guardians are up and honest.

use std::time::Duration;

use super::world::{World, ms, simulate};
use crate::{PAYLOAD_BYTES_MAX, limits::SECTION_BYTES};

#[test]
fn batches_are_ordered_in_four_hops() {
    for guardians in [4, 7, 16] {
        simulate(0, guardians, async |world| {
            world.warm_up().await;
            // While guardians start, attestations are late.
            world.wait(1000).await;
            let at_first = std::mem::take(&mut world.history().slowest);
            assert!(at_first < ms(5 * 40 + 50), "{at_first:?}");
            world.wait(1000).await;
            world.settle(1, &[]).await;
            let slowest = world.history().slowest;
            assert!(slowest < ms(4 * 40 + 50), "{slowest:?}");
        });
    }
}

#[test]
fn each_peers_batches_are_timed_from_arrival_to_order() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.wait(5000).await;
        let buckets = world.metric("wait_seconds_bucket");
        let timed: Vec<_> = buckets.as_chunks::<13>().0.iter().filter(|it| it[12] > 0).collect();
        assert_eq!(timed.len(), 4 * 3);
        // Three hops of 40 ms are left when a batch arrives, or a little less if it is the leader's.
        for &&[_, _, _, _, within_80_ms, _, within_320_ms, .., all] in &timed {
            assert!(2 * within_80_ms < all && 2 * within_320_ms > all, "{buckets:?}");
        }
        // The buckets are too coarse to tell three hops from four.
        let sums = world.metric_as::<f64>("wait_seconds_sum").into_iter().filter(|sum| *sum > 0.0);
        for (sum, [.., all]) in sums.zip(timed) {
            let hops = sum / *all as f64 / 0.040;
            assert!((2.0..4.0).contains(&hops), "{hops}");
        }
    });
}

#[test]
fn a_lone_batch_wakes_an_idle_leader() {
    for slowest in (0..4).map(|seed| slowest_lone_batch(seed, ms(0))) {
        assert!(ms(0) < slowest && slowest < ms(42), "{slowest:?}");
    }
}

#[test]
fn a_lone_batch_is_as_quick_on_a_network_with_jitter() {
    for slowest in (0..40).map(|seed| slowest_lone_batch(seed, ms(1))) {
        assert!(slowest < ms(45), "it took {slowest:?}");
    }
}

fn slowest_lone_batch(seed: u64, jitter: Duration) -> Duration {
    simulate(seed, 7, async |world| {
        world.network.links().delay = ms(0);
        world.network.links().jitter = jitter;
        world.warm_up().await;
        world.settle(1, &[]).await;
        (world.history().slowest, world.history().load) = (ms(0), Some(ms(1030)));
        world.wait(3500).await;
        world.history().slowest
    })
}

#[test]
fn an_idle_federation_keeps_its_leader_and_its_disk_does_not_grow() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.settle(1, &[]).await;
        world.wait(2000).await;
        let before = (world.height(), world.leader(0), most_bytes_in_a_second(world).await);
        world.wait(29_000).await;
        assert!(most_bytes_in_a_second(world).await < before.2 + 4096);
        assert_eq!((world.height(), world.leader(0)), (before.0, before.1));
    });
}

/// Each view adds a file of 4 KiB to guardian 0's disk, and a moment later deletes one.
async fn most_bytes_in_a_second(world: &World) -> usize {
    let mut most = 0;
    for _ in 0..1000 {
        world.wait(1).await;
        most = most.max(world.nodes[0].disk.bytes());
    }
    most
}

#[test]
fn pruning_bounds_the_disk() {
    simulate(0, 4, async |world| {
        (world.history().retention, world.history().payload_bytes) = (Some(20), 2000);
        world.warm_up().await;
        let mut sizes = Vec::new();
        for _ in 0..1000 {
            world.wait(10).await;
            sizes.push(world.nodes[0].disk.bytes());
        }
        // Whole files are deleted, so the size goes up and down by one of those.
        let bound = world.history().ordered.len() * 2000 / 8;
        let [median, most] = [50, 100].map(|percent| harbormint_seeds::percentile(&sizes, percent));
        assert!(median < bound && most < bound + SECTION_BYTES as usize, "{median}, {most}");
        harbormint_known_bug::fails(118, "at its peak", || {
            assert!(most < bound, "{most} at its peak")
        });
        world.cut_power(0);
        world.start(0);
        world.settle(5, &[]).await;
    });
}

#[test]
fn ordering_goes_on_while_a_reader_stalls() {
    simulate(0, 4, async |world| {
        // With one guardian down, the stalled one is needed for every quorum.
        for node in 0..3 {
            world.start(node);
        }
        (world.history().payload_bytes, world.history().load) = (PAYLOAD_BYTES_MAX, Some(ms(60)));
        world.nodes[0].memory.lock().stalled = true;
        world.wait_until(10, "more than memory holds", |it| it.history().ordered.len() > 200).await;
        world.nodes[0].memory.lock().stalled = false;
        world.settle(2, &[]).await;
    });
}

#[test]
fn what_waits_for_a_stalled_reader_is_bounded_in_bytes() {
    const ROOM_BYTES: usize = 4 * PAYLOAD_BYTES_MAX;
    simulate(0, 4, async |world| {
        world.nodes[0].undelivered_bytes_max = ROOM_BYTES;
        world.warm_up().await;
        world.nodes[0].memory.lock().stalled = true;
        (world.history().payload_bytes, world.history().load) = (PAYLOAD_BYTES_MAX, Some(ms(60)));
        world.wait(1200).await;
        let queued = world.metric("delivered_height").into_iter().min().unwrap();
        let unread = world.memory(0).height + 1..=queued;
        let bytes_of = |height| -> usize {
            world.history().blocks[&height].1.iter().map(|(_, payload)| payload.len()).sum()
        };
        let bytes: usize = unread.map(bytes_of).sum();
        assert!((PAYLOAD_BYTES_MAX..=2 * ROOM_BYTES).contains(&bytes), "{bytes}");
        world.nodes[0].memory.lock().stalled = false;
        world.settle(2, &[]).await;
    });
}

#[test]
fn slow_disks_everywhere_do_not_cost_the_leader_its_term() {
    simulate(0, 7, async |world| {
        world.network.links().delay = ms(1);
        world.warm_up().await;
        world.nodes.iter().for_each(|node| node.disk.slow_down(ms(40)));
        world.wait(15_000).await;
        assert_eq!(world.metric("leader_changes_total"), [0; 7]);
        world.settle(5, &[]).await;
    });
}

#[test]
fn timeouts_grow_to_fit_a_slow_network_and_shrink_again() {
    simulate(0, 4, async |world| {
        world.history().load = Some(ms(1000));
        world.start_all();
        world.wait(3000).await;
        world.network.links().delay = ms(5000);
        world.wait(6000).await;
        for _ in 0..3 {
            let height = world.height();
            world
                .wait_until(60, "progress at 5 s a hop", |world| world.height() > height + 5)
                .await;
        }
        world.network.links().delay = ms(40);
        world.wait(30_000).await;
        assert_eq!(world.metric("leader_timeout_ms"), [250; 4]);
        world.settle(2, &[]).await;
    });
}
