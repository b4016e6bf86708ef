//! Lanes that run further ahead of finality than one block can order.

use super::world::{ms, simulate};
use crate::{BLOCK_LANE_BYTES_MAX, limits::BATCH_WEIGHT_BYTES_MIN};

/// How many blocks' worth of each lane are ordered in a second, with windows of so many blocks.
fn blocks_worth_a_second(windows: [usize; 4]) -> f64 {
    simulate(0, 4, async |world| {
        for (node, blocks) in world.nodes.iter_mut().zip(windows) {
            node.lane_window_bytes = blocks * BLOCK_LANE_BYTES_MAX;
        }
        // At this distance a window of one block is too small for the load.
        world.network.links().delay = ms(60);
        world.warm_up().await;
        let (before, batch_bytes) = (world.history().ordered.len(), 32 * BATCH_WEIGHT_BYTES_MIN);
        world.history().payload_bytes = batch_bytes;
        world.history().load = Some(ms(10));
        world.wait(1000).await;
        let ordered = world.history().ordered.len() - before;
        world.history().payload_bytes = 200;
        world.history().load = Some(ms(40));
        world.settle(2, &[]).await;
        assert_eq!(world.metric("leader_changes_total").into_iter().max(), Some(0));
        (ordered * batch_bytes) as f64 / (4 * BLOCK_LANE_BYTES_MAX) as f64
    })
}

#[test]
fn wider_windows_carry_more_also_beside_a_guardian_with_the_narrowest() {
    let [narrow, wide] = [[1; 4], [4, 4, 4, 1]].map(blocks_worth_a_second);
    assert!(wide > 1.15 * narrow, "{wide} against {narrow}");
}
