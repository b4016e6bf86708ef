//! A bad network has driven the timeouts to their longest, and then heals.

use rand::RngExt as _;

use super::{
    chaos::sweep,
    network::VOTES,
    world::{ms, simulate},
};

#[test]
fn service_returns_soon_after_partitions_that_began_with_the_longest_timeouts() {
    sweep("0..4", |seed| heal(seed, 60));
}

/// On this seed, the last requests for one lane are lost just before the network heals.
#[test]
fn ordering_does_not_stall_again_for_a_lane_that_only_its_author_has() {
    harbormint_known_bug::fails(1620, "all is ordered and delivered", || heal(1034, 15));
}

/// Lost votes are the quickest way to those timeouts. Changing partitions then lose messages of every kind.
fn heal(seed: u64, settle_seconds: u64) {
    simulate(seed, 4, async |world| {
        world.warm_up().await;
        world.history().load = Some(ms(2000));
        world.network.links().tamper = Box::new(|packet| packet.channel != VOTES);
        while world.metric("leader_timeout_ms").iter().any(|it| *it < 32_000) {
            world.wait(5000).await;
        }
        world.network.links().tamper = Box::new(|_| true);
        for _ in 0..world.context.random_range(50..200) {
            let sides = [(); 4].map(|()| world.context.random_range(0..3));
            let pairs = (0..4).flat_map(|from| (0..4).map(move |to| (from, to)));
            world.network.links().cut = pairs.filter(|it| sides[it.0] != sides[it.1]).collect();
            world.wait(200).await;
        }
        world.network.links().cut.clear();
        assert!(world.orders_within(15, |_| true).await, "nothing is ordered in 15 s");
        world.settle(settle_seconds, &[]).await;
    });
}
