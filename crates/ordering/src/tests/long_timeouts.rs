//! A bad network has driven the timeouts to their longest, and then heals.

use rand::RngExt as _;

use super::{
    chaos::sweep,
    network::VOTES,
    world::{ms, simulate},
};

/// Lost votes are the quickest way to those timeouts. Changing partitions then lose messages of every kind.
#[test]
fn service_returns_soon_after_partitions_that_began_with_the_longest_timeouts() {
    sweep("0..4", |seed| {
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
            world.settle(60, &[]).await;
        });
    });
}
