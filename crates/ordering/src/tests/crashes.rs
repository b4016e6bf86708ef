//! Guardians lose power, disks or time, but none lies.

use bytes::Bytes;
use commonware_codec::DecodeExt as _;

use super::world::{World, ms, simulate};
use crate::{Error, Frontier, Role, Vote, limits::OPTIMISTIC_VIEWS};

#[test]
fn two_dead_leaders_in_a_row_cost_under_a_second() {
    for seed in 0..4 {
        simulate(seed, 7, async |world| {
            world.warm_up().await;
            world.wait(seed * 7).await;
            let leader = world.leader(0);
            world.cut_power(leader);
            world.cut_power((leader + 1) % 7);
            world.wait(2000).await;
            world.settle(1, &[]).await;
            let slowest = world.history().slowest;
            assert!(slowest < ms(1000), "{slowest:?}");
        });
    }
}

#[test]
fn a_quorum_resumes_after_all_lose_power() {
    for seed in 0..8 {
        simulate(seed, 4, async |world| {
            world.warm_up().await;
            for round in 0..4 {
                world.wait(seed * 3 + round).await;
                (0..4).for_each(|node| world.cut_power(node));
                (0..4).filter(|node| *node != round as usize).for_each(|node| world.start(node));
                let height = world.height();
                world.wait_until(5, "ordering resumes", |world| world.height() > height + 20).await;
            }
            world.start_all();
            world.settle(5, &[]).await;
        });
    }
}

#[test]
fn nothing_is_ordered_without_a_quorum_and_service_returns_at_once() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        (2..5).for_each(|node| world.cut_power(node));
        world.wait(500).await;
        let height = world.height();
        world.wait(30_000).await;
        assert_eq!(world.height(), height);
        // Lanes stopped at their windows, of 512 batches each.
        assert!(world.history().waiting.len() <= 4 * (512 + 2));
        world.start(3);
        world.wait_until(2, "service returns", |world| world.height() > height).await;
        world.settle(3, &[]).await;
    });
}

#[test]
fn a_guardian_far_behind_catches_up_under_load() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.cut_power(0);
        world.wait(20_000).await;
        world.start(0);
        world.wait_until(5, "it catches up", |it| it.memory(0).height + 5 > it.height()).await;
        assert_eq!(world.memory(0).jumps, 0);
        world.settle(1, &[]).await;
    });
}

#[test]
fn a_guardian_behind_what_peers_keep_jumps() {
    simulate(0, 4, async |world| {
        world.history().retention = Some(50);
        world.warm_up().await;
        world.cut_power(0);
        world.wait(4000).await;
        world.start(0);
        world.wait_until(2, "it jumps", |world| world.memory(0).jumps > 0).await;
        world.cut_power(2);
        world.wait(1000).await;
        world.settle(2, &[]).await;
    });
}

#[test]
fn a_guardian_with_another_origin_delivers_nothing_until_it_jumps() {
    // Guardian 1 leads first.
    for stray in [0, 1] {
        simulate(0, 4, async |world| {
            for node in (0..4).filter(|node| *node != stray) {
                world.nodes[node].memory.lock().checkpoint =
                    Frontier::origin([2; 32], 1_000_000, 4);
            }
            world.start_all();
            world.wait_until(3, "it jumps", |world| world.memory(stray).jumps > 0).await;
            world.cut_power(2);
            world.wait(1000).await;
            world.settle(2, &[]).await;
            assert_eq!(world.history().blocks.keys().next(), Some(&1_000_001));
        });
    }
}

#[test]
fn an_empty_or_old_disk_is_noticed_and_never_votes_twice() {
    for seed in 0..12 {
        simulate(seed, 4, async |world| {
            world.warm_up().await;
            // The leader has the most to contradict.
            let node = world.leader(0);
            let backup = world.backup(node);
            world.wait(100).await;
            if seed % 3 == 0 {
                world.settle(1, &[]).await;
            }
            world.cut_power(node);
            if seed % 2 == 0 {
                world.wipe(node)
            } else {
                world.restore(node, backup)
            }
            world.start(node);
            world.wait_until(1, "it notices", |it| it.role(node) == Some(Role::Recovering)).await;

            // It must remember that, though its peers now forget what they showed it.
            (0..4).for_each(|node| world.cut_power(node));
            world.start_all();
            world.wait(100).await;
            assert_eq!(world.role(node), Some(Role::Recovering));
            world.wait_until(8, "it recovers", |it| it.role(node) == Some(Role::Voting)).await;

            world.cut_power((node + 1) % 4);
            world.history().load = Some(ms(40));
            world.wait(1000).await;
            world.settle(2, &[]).await;
        });
    }
}

#[test]
fn an_empty_disk_recovers_in_an_idle_federation_by_jumping_over_its_own_nonce() {
    simulate(0, 4, async |world| {
        world.history().retention = Some(0);
        world.warm_up().await;
        world.settle(1, &[]).await;
        world.cut_power(0);
        world.wipe(0);
        world.nodes[0].memory.lock().stalled = true;
        world.start(0);
        world.wait(1000).await;
        world.nodes[0].memory.lock().stalled = false;
        world.settle(3, &[]).await;
    });
}

#[test]
fn a_recovered_guardian_votes_only_well_above_the_view_that_finalized_its_nonce() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.settle(1, &[]).await;
        world.cut_power(0);
        world.wipe(0);
        world.network.links().votes.clear();
        world.start(0);
        world.settle(5, &[]).await;
        world.wait(500).await;

        // The federation is idle, so the last block is the one with the nonce.
        let block = world.history().blocks.values().next_back().unwrap().0.digest;
        let names_block = |vote: &Bytes| vote.windows(32).any(|bytes| bytes == block);
        let links = world.network.links();
        let mut leaders = links.votes.range((1, 0)..(2, 0));
        let ((_, nonce_view), _) = leaders.find(|(_, all)| all.iter().any(names_block)).unwrap();
        let (&(node, first_view), _) = links.votes.first_key_value().unwrap();
        assert!(node == 0 && first_view > nonce_view + OPTIMISTIC_VIEWS);
    });
}

#[test]
fn no_block_is_finalized_or_delivered_on_the_word_of_a_disk_that_has_not_synced_it() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.nodes[0].disk.hang("ordering-log");
        world.wait(300).await;
        world.network.links().votes.clear();
        let (ours, theirs) = (world.memory(0).height, world.height());
        world.wait(500).await;
        assert!(world.memory(0).height == ours && world.height() > theirs);
        let links = world.network.links();
        let votes = links.votes.range(..(1, 0)).flat_map(|(_, votes)| votes);
        let finalizes = |vote: &Bytes| matches!(Vote::decode(vote.clone()), Ok(Vote::Finalize(_)));
        assert!(votes.clone().count() > 0 && !votes.clone().any(finalizes));
    });
}

#[test]
fn an_empty_disk_does_not_make_up_a_quorum() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.cut_power(0);
        world.cut_power(1);
        world.wipe(1);
        world.wait(500).await;
        let votes_of_1 = |world: &World| {
            world.network.links().votes.keys().filter(|(node, _)| *node == 1).count()
        };
        let before = (world.height(), votes_of_1(world));
        world.start(1);
        world.wait(10_000).await;
        assert_eq!((world.height(), votes_of_1(world)), before);
        world.start(0);
        world.settle(8, &[]).await;
    });
}

#[test]
fn a_full_disk_stops_a_guardian_until_there_is_room() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        for partition in ["ordering-log", "ordering-votes"] {
            world.wait(1000).await;
            assert_eq!(world.memory(0).failure, None);
            world.nodes[0].disk.fill(partition);
            world.wait(500).await;
            assert!(matches!(world.memory(0).failure, Some(Error::Disk(_))), "{partition}");
            world.cut_power(0);
            world.start(0);
        }
        world.settle(3, &[]).await;
    });
}
