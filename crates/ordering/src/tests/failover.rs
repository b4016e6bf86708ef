//! Two guardians of seven stop, and the others must not pause for long. Guardian 1 leads first.
//!
//! `ORDERING_DEATHS=40 cargo test -p harbormint-ordering any_two -- --nocapture` tries every pair
//! at that many moments, and prints the stalls.

use std::time::Duration;

use commonware_runtime::Clock as _;
use rand::RngExt as _;

use super::{
    floods::spoil,
    network::VOTES,
    world::{World, ms, simulate},
};

/// How a guardian stops. Ordering is never told of a closed connection, so both are silent.
#[derive(Clone, Copy, Debug)]
enum Death {
    /// All that it has sent arrives, as when its process is killed.
    Clean,
    /// Each link loses up to its last 60 ms, as when its machine loses power.
    Ragged,
}

#[test]
fn any_two_deaths_stall_the_others_for_well_under_half_a_second() {
    let sweep = std::env::var("ORDERING_DEATHS").ok().map(|moments| moments.parse().unwrap());
    let all = (0..7).flat_map(|a| (a + 1..7).map(move |b| [a, b]));
    let pairs = if sweep.is_some() { all.collect() } else { vec![[0, 1], [1, 2], [1, 3], [2, 3]] };
    for death in [Death::Clean, Death::Ragged] {
        let try_pair = move |pair: [usize; 2]| {
            let stalls = (0..sweep.unwrap_or(2)).map(|seed| (stall_after(seed, pair, death), seed));
            let (longest, seed) = stalls.max().unwrap();
            println!("{death:?} {pair:?}: {longest:?} with seed {seed}");
            assert!(longest < ms(if pair.contains(&1) { 450 } else { 250 }));
        };
        for some in pairs.chunks(7) {
            std::thread::scope(|scope| {
                some.iter().for_each(|pair| _ = scope.spawn(|| try_pair(*pair)))
            });
        }
    }
}

/// A death of the leader costs up to 450 ms.
#[test]
fn leaders_that_say_that_they_leave_hand_over_sooner_than_dead_ones() {
    for (seed, pair) in (0..).zip([[1, 4], [1, 2]].repeat(3)) {
        simulate(seed, 7, async |world| {
            world.warm_up().await;
            world.wait(seed * 31).await;
            pair.iter().for_each(|it| world.nodes[*it].memory.lock().is_to_leave = true);
            let handing_over = longest_stall(world, &all_but(pair), 1200).await;
            assert!(!pair.contains(&world.leader(0)));
            kill(world, pair, Death::Clean).await;
            let stall = handing_over.max(longest_stall(world, &all_but(pair), 1200).await);
            println!("{pair:?}: {handing_over:?} and {stall:?} with seed {seed}");
            assert!(stall < ms(250));
            world.settle(1, &[]).await;
        });
    }
}

#[test]
fn a_quiet_mint_lets_its_leader_leave_and_comes_to_rest_again() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.come_to_rest().await;
        world.nodes[1].memory.lock().is_to_leave = true;
        world.wait_until(1, "a new term", |world| world.leader(1) == 2).await;
        world.come_to_rest().await;
    });
}

#[test]
fn others_that_say_that_they_leave_cost_no_term() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        all_but([1, 2]).iter().for_each(|it| world.nodes[*it].memory.lock().is_to_leave = true);
        world.wait(3000).await;
        assert_eq!(world.metric("leader_changes_total").into_iter().max(), Some(0));
        world.settle(1, &[]).await;
    });
}

/// They still report, so they are not missed.
#[test]
fn two_leaders_in_a_row_that_are_muted_stall_the_others_no_longer_than_dead_ones() {
    for seed in 0..4 {
        simulate(seed, 7, async |world| {
            world.warm_up().await;
            world.wait(seed * 31).await;
            world.network.links().tamper = Box::new(|packet| {
                if [1, 2].contains(&packet.from) && packet.channel == VOTES {
                    packet.bytes = spoil(&packet.bytes);
                }
                true
            });
            let stall = longest_stall(world, &all_but([1, 2]), 1200).await;
            println!("{stall:?} with seed {seed}");
            assert!(stall < ms(450));
            world.settle(1, &[1, 2]).await;
        });
    }
}

#[test]
fn a_leader_keeps_its_term_through_jitter_and_short_silences() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        world.network.links().jitter = ms(60);
        for round in 0..8 {
            // Silence towards all must be brief. Towards a few, it may be as long as it likes.
            let (peers, silence) = if round % 2 == 0 { (0..7, 130) } else { (3..5, 400) };
            hold(world, peers.map(|peer| (1, peer)), silence);
            world.wait(700).await;
        }
        assert_eq!(world.metric("leader_changes_total"), [0; 7]);
        world.settle(2, &[]).await;
    });
}

#[test]
fn a_leader_that_fewer_than_a_quorum_miss_keeps_its_term() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        hold(world, (3..7).map(|peer| (1, peer)), 230);
        world.wait(1000).await;
        assert_eq!(world.leader(0), 1);
    });
}

#[test]
fn a_term_that_a_needed_guardian_has_quit_ends_at_once() {
    with_two_down(async |world| {
        hold(world, [(1, 5)], 400);
        let stall = longest_stall(world, &all_but(DOWN), 1500).await;
        assert!(stall < ms(450), "{stall:?}");
    });
}

#[test]
fn the_leader_keeps_the_pace_of_a_slow_disk_that_is_needed() {
    with_two_down(async |world| {
        world.nodes[5].disk.slow_down(ms(10));
        world.wait(3000).await;
        let slowest = world.history().slowest;
        assert!(slowest < ms(500), "{slowest:?}");
        assert_eq!(world.leader(0), 1);
    });
}

/// Each of its views takes four fsyncs, and a file that takes four more to make and delete.
#[test]
fn a_needed_disk_that_turns_slow_stalls_the_mint_for_under_a_second() {
    with_two_down(async |world| {
        world.nodes[5].disk.slow_down(ms(50));
        world.nodes[5].disk.slow_down_folders(ms(50));
        let stall = longest_stall(world, &[0, 1, 2, 6], 6000).await;
        assert!(stall < ms(1000), "{stall:?}");
    });
}

#[test]
fn a_needed_disk_that_turns_slow_costs_no_more_than_a_dead_leader() {
    with_two_down(async |world| {
        world.nodes[5].disk.slow_down(ms(50));
        world.nodes[5].disk.slow_down_folders(ms(50));
        let stall = longest_stall(world, &[0, 1, 2, 6], 6000).await;
        harbormint_known_bug::fails(1317, "it stalls for", || {
            assert!(stall < ms(450), "it stalls for {stall:?}");
        });
    });
}

#[test]
fn a_leader_with_a_slow_disk_is_replaced_and_then_slows_nobody() {
    for fsync in [20, 50, 200] {
        simulate(0, 7, async |world| {
            world.warm_up().await;
            world.nodes[1].disk.slow_down(ms(fsync));
            world.wait_until(2, "a new term", |world| world.leader(0) == 2).await;
            world.wait(1500).await;
            world.history().slowest = ms(0);
            world.wait(1000).await;
            let slowest = world.history().slowest;
            assert!(slowest < ms(250) && world.leader(0) == 2, "{slowest:?} at {fsync} ms");
        });
    }
}

#[test]
fn a_slow_disk_that_is_not_needed_slows_nobody() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        DOWN.into_iter().for_each(|node| world.nodes[node].disk.slow_down(ms(30)));
        world.wait(1000).await;
        let height = world.height();
        world.wait(1000).await;
        assert!(world.height() >= height + 30);
    });
}

/// Five guardians are up throughout. For how long the slow one was not needed must not matter.
#[test]
fn a_slow_disk_that_was_not_needed_builds_no_backlog() {
    let [at_once, later] = [0, 30_000].map(|milliseconds| {
        simulate(0, 7, async |world| {
            world.warm_up().await;
            world.nodes[5].disk.slow_down(ms(20));
            world.wait(milliseconds).await;
            kill(world, DOWN, Death::Clean).await;
            // What was under way is final by then.
            world.wait(500).await;
            let (height, began) = (world.height(), world.context.current());
            world.wait_until(600, "ten more blocks", |world| world.height() >= height + 10).await;
            crate::elapsed(began, world.context.current())
        })
    });
    assert!(later < at_once + ms(2000), "ten blocks took {at_once:?} at once, and {later:?} later");
}

/// Such an engine leaps from one finalization to the next, and each leap takes a new file.
#[test]
fn a_disk_that_is_slow_to_make_files_is_soon_of_use() {
    let took = simulate(0, 7, async |world| {
        world.warm_up().await;
        world.nodes[5].disk.slow_down(ms(70));
        world.nodes[5].disk.slow_down_folders(ms(70));
        world.wait(30_000).await;
        kill(world, DOWN, Death::Clean).await;
        let began = world.context.current();
        // What was under way is final by then.
        world.wait(500).await;
        let height = world.height();
        world.wait_until(60, "another block", |world| world.height() > height).await;
        crate::elapsed(began, world.context.current())
    });
    assert!(took < ms(3600), "{took:?}");
}

#[test]
fn two_that_come_back_link_by_link_hold_up_no_block() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        let links = Vec::from_iter(links_from([1, 2]));
        world.network.links().cut.extend(links.iter().flat_map(|&(a, b)| [(a, b), (b, a)]));
        world.wait(2000).await;
        // The new leader is the first to hear of what they have appended meanwhile.
        world.network.links().cut.retain(|&(a, b)| a != 3 && b != 3);
        let first = longest_stall(world, &all_but([1, 2]), 300).await;
        world.network.links().cut.clear();
        let stall = first.max(longest_stall(world, &all_but([1, 2]), 1000).await);
        assert!(stall < ms(100), "{stall:?}");
        world.settle(2, &[]).await;
    });
}

const DOWN: [usize; 2] = [3, 4];

/// Runs `story` while every guardian that is left is needed for a quorum.
fn with_two_down(story: impl AsyncFnOnce(&mut World)) {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        kill(world, DOWN, Death::Clean).await;
        world.wait(1000).await;
        world.history().slowest = Duration::ZERO;
        story(world).await;
        world.settle(2, &[]).await;
    });
}

fn hold(world: &World, links: impl IntoIterator<Item = (usize, usize)>, milliseconds: u64) {
    let until = world.context.current() + ms(milliseconds);
    world.network.links().held.extend(links.into_iter().map(|link| (link, until)));
}

fn links_from(pair: [usize; 2]) -> impl Iterator<Item = (usize, usize)> {
    pair.into_iter().flat_map(|from| (0..7).map(move |to| (from, to)))
}

/// The longest time, in the next `milliseconds`, in which `survivors` did not all get a new block.
async fn longest_stall(world: &World, survivors: &[usize], milliseconds: u64) -> Duration {
    let height = || survivors.iter().map(|node| world.memory(*node).height).min();
    let start = world.context.current();
    let (mut last, mut longest) = ((height(), start), Duration::ZERO);
    while world.context.current() < start + ms(milliseconds) {
        world.wait(2).await;
        let now = world.context.current();
        longest = longest.max(crate::elapsed(last.1, now));
        if height() != last.0 {
            last = (height(), now);
        }
    }
    longest
}

fn all_but(pair: [usize; 2]) -> Vec<usize> {
    (0..7).filter(|node| !pair.contains(node)).collect()
}

async fn kill(world: &mut World, pair: [usize; 2], death: Death) {
    if let Death::Ragged = death {
        let links = links_from(pair);
        let ends: Vec<_> = links.map(|link| (world.context.random_range(0..60), link)).collect();
        for now in 0..60 {
            world.network.links().cut.extend(ends.iter().filter(|it| it.0 == now).map(|it| it.1));
            world.wait(1).await;
        }
    }
    pair.into_iter().for_each(|node| world.cut_power(node));
}

fn stall_after(seed: u64, pair: [usize; 2], death: Death) -> Duration {
    simulate(seed, 7, async |world| {
        world.network.links().jitter = ms(3);
        world.warm_up().await;
        world.wait(seed * 7 % 120).await;
        kill(world, pair, death).await;
        let stall = longest_stall(world, &all_but(pair), 1200).await;
        world.settle(1, &[]).await;
        stall
    })
}
