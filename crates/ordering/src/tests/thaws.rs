//! Links change all at once: they thaw, or become slow.

use commonware_runtime::Clock as _;

use super::world::{World, ms, simulate};

/// Bug 332. What piled up for the two must not pass for a queue on their links.
#[test]
fn two_that_thaw_are_soon_of_use_when_two_leaders_freeze() {
    simulate(0, 7, async |world| {
        // Then several reports that acknowledge a push are sure to be held up.
        world.network.links().delay = ms(100);
        world.warm_up().await;
        let leader = world.leader(0);
        let links_of = |steps: [usize; 2]| {
            let nodes = steps.into_iter().map(move |step| (leader + step) % 7);
            nodes.flat_map(|node| (0..7).flat_map(move |other| [(node, other), (other, node)]))
        };
        let thaw = world.context.current() + ms(4000);
        world.network.links().held.extend(links_of([2, 3]).map(|link| (link, thaw)));
        world.wait(4000).await;
        world.network.links().cut.extend(links_of([0, 1]));
        for _ in 0..50 {
            world.wait(10).await;
            let backlog = world.metric("backlog_ms").into_iter().max().unwrap();
            assert!(backlog < 1000, "a queue of {backlog} ms");
        }
        assert_orders_a_new_batch(world, 3).await;
    });
}

#[test]
fn a_jump_to_a_delay_of_seconds_costs_a_bounded_number_of_them() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.history().load = Some(ms(500));
        world.network.links().delay = ms(2500);
        world.network.links().jitter = ms(100);
        assert_orders_a_new_batch(world, 20).await;
    });
}

async fn assert_orders_a_new_batch(world: &World, seconds: u64) {
    let began = world.context.current();
    let new = |world: &World| {
        let history = world.history();
        let new = history.waiting.iter().filter(|(_, (_, at))| *at >= began);
        Vec::from_iter(new.map(|(batch, _)| batch.to_owned()))
    };
    world.wait(500).await;
    let new = new(world);
    let is_ordered = |world: &World| new.iter().any(|it| !world.history().waiting.contains_key(it));
    world.wait_until(seconds, "a new batch is ordered", is_ordered).await;
}
