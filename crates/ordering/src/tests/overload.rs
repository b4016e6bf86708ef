//! More is offered than the links carry. The excess is shed, and the rest stays quick.

use std::time::Duration;

use rand::RngExt as _;

use super::world::{World, ms, simulate};

/// What a MiB takes on a connection of 4 Mbit/s.
const THIN: Duration = Duration::from_millis(2100);
const BATCH_BYTES: usize = 16 << 10;
const SECONDS: u32 = 6;

#[derive(Clone, Copy, Debug)]
struct Served {
    /// Of what a connection of [`THIN`] carries, for each lane.
    percent: u128,
    slowest_at_first: Duration,
    slowest: Duration,
    terms_lost: u64,
}

/// Offers `times` as much as the links carry. Connections differ from [`THIN`] by `spread` percent.
async fn overload(world: &mut World, times: u32, spread: u32) -> Served {
    world.warm_up().await;
    for (from, to) in (0..7).flat_map(|from| (0..7).map(move |to| (from, to))) {
        let per_mib = THIN * world.context.random_range(100 - spread..=100 + spread) / 100;
        world.network.links().thin.insert((from, to), per_mib);
    }
    let batch_time = THIN * BATCH_BYTES as u32 / (1 << 20);
    world.history().sheds = true;
    world.history().payload_bytes = BATCH_BYTES;
    world.history().load = Some(batch_time / times);
    world.wait(4000).await;
    let slowest_at_first = std::mem::take(&mut world.history().slowest);
    let before = world.history().ordered.len();
    world.wait(u64::from(SECONDS) * 1000).await;
    let ordered = (world.history().ordered.len() - before) as u32;
    Served {
        percent: (batch_time * ordered / 7 / SECONDS).as_millis() / 10,
        slowest_at_first,
        slowest: world.history().slowest,
        terms_lost: world.metric("leader_changes_total").into_iter().max().unwrap(),
    }
}

fn assert_sheds(spread: u32, votes_pass: bool, percent_min: u128, slowest_max: Duration) {
    simulate(0, 7, async |world| {
        world.network.links().votes_pass = votes_pass;
        let served @ Served { percent, slowest_at_first, slowest, terms_lost } =
            overload(world, 3, spread).await;
        assert!(percent >= percent_min && terms_lost == 0, "{served:?}");
        assert!(slowest < slowest_max && slowest_at_first < ms(2500), "{served:?}");
        world.network.links().thin.clear();
        world.settle(3, &[]).await;
    });
}

#[test]
fn full_links_stay_busy_and_cost_no_term() {
    assert_sheds(0, true, 70, ms(1200));
}

#[test]
fn so_do_full_links_on_which_votes_wait_behind_batches() {
    assert_sheds(0, false, 65, ms(1500));
}

/// Each lane reaches some quorum in good time, but no quorum gets all lanes in good time.
#[test]
fn so_do_full_links_of_uneven_speeds() {
    assert_sheds(20, false, 55, ms(2500));
}

/// They go on reporting, and acknowledge each push half a second late.
#[test]
fn cheats_that_feign_full_links_have_nothing_shed() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        world.network.links().far.extend([(5, ms(500)), (6, ms(500))]);
        (world.history().sheds, world.history().payload_bytes) = (true, BATCH_BYTES);
        world.wait(4000).await;
        assert!(world.history().shedders.iter().all(|node| *node >= 5));
        world.settle(2, &[]).await;
    });
}

#[test]
fn a_longer_path_is_not_taken_for_a_queue_for_long() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        (world.history().sheds, world.history().payload_bytes) = (true, BATCH_BYTES);
        world.network.links().delay = ms(150);
        world.wait(7000).await;
        world.history().shedders.clear();
        world.wait(3000).await;
        assert_eq!(world.history().shedders, [].into());
    });
}
