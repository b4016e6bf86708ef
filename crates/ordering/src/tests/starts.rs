//! All guardians start together, as after a handover or a power cut.

use super::world::{ms, simulate};

/// With one away, the others wait a leader timeout for its answer to their probes. So one whose
/// timeout is longer begins to vote after the leader's first votes have reached it.
#[test]
fn a_guardian_that_begins_a_moment_late_does_not_cost_the_first_leader_its_term() {
    simulate(0, 4, async |world| {
        world.nodes[0].timing.leader_timeout += ms(100);
        (0..3).for_each(|node| world.start(node));
        world.wait_until(5, "the first blocks", |world| world.height() >= 5).await;
        assert_eq!(world.leader(2), 1);
    });
}
