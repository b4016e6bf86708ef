//! No checkpoint is certified.

use super::world::{World, simulate};
use crate::Window;

fn is_full_everywhere(world: &World) -> bool {
    (0..world.nodes.len()).all(|node| world.memory(node).status.is_some_and(|it| it.is_window_full))
}

#[test]
fn a_full_window_stops_the_blocks_and_costs_no_leader_its_term() {
    simulate(0, 4, async |world| {
        world.nodes.iter_mut().for_each(|it| it.window = Window { blocks: 60, ..Window::ENDLESS });
        world.warm_up().await;
        for end in [60, 120] {
            world.wait(8000).await;
            assert!(is_full_everywhere(world));
            assert_eq!(world.height(), end);
            world.history().certified = end;
        }
        world.settle(2, &[]).await;
        assert_eq!(world.metric("leader_changes_total"), [0; 4]);
    });
}

#[test]
fn a_leader_that_heeds_no_window_gets_no_votes_beyond_it_even_after_a_power_cut() {
    const PAYLOAD_BYTES: u64 = 40_000;
    simulate(0, 4, async |world| {
        let window = Window { payload_bytes: PAYLOAD_BYTES, ..Window::ENDLESS };
        // The first two leaders ignore it, and need one more vote.
        for node in [0, 3] {
            world.nodes[node].window = window;
        }
        world.warm_up().await;
        assert_eq!(world.leader(0), 1);
        world.wait(8000).await;
        let ordered = |world: &World| world.history().ordered.len() as u64 * 200;
        let before = ordered(world);
        assert!((PAYLOAD_BYTES..PAYLOAD_BYTES * 5 / 4).contains(&before), "{before}");

        (0..4).for_each(|node| world.cut_power(node));
        world.start_all();
        world.wait(8000).await;
        assert_eq!(ordered(world), before);

        world.history().certified = u64::MAX;
        world.settle(20, &[]).await;
    });
}
