//! Disks that are old in whole or in part, where no running peer remembers better.

use commonware_codec::{Decode as _, DecodeExt as _};
use commonware_consensus::{
    Viewable as _,
    simplex::{scheme::ed25519::Scheme, types::Certificate},
};
use commonware_cryptography::blake3;
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng as _, SeedableRng as _};

use super::{
    machine::Disk,
    network::{BULK, CERTIFICATES, CONTROL, Packet, VOTES},
    world::{World, ms, simulate},
};
use crate::{
    LastVotes, Milestone, Role, Vote,
    limits::OPTIMISTIC_VIEWS,
    wire::{Control, encode},
};

#[test]
fn a_far_guardian_notices_its_rollback_after_all_have_lost_power() {
    // Without a pause, its last messages are still on their way, and tell the peers again.
    let with_pauses = |(seed, distance)| [0, distance + 100].map(|pause| (seed, distance, pause));
    for (seed, distance, pause) in [(0, 50), (1, 300), (2, 2000)].into_iter().flat_map(with_pauses)
    {
        simulate(seed, 4, async |world| {
            world.warm_up().await;
            world.network.links().far.insert(0, ms(distance));
            let backup = world.backup(0);
            world.wait(distance + 800).await;
            (0..4).for_each(|node| world.cut_power(node));
            world.restore(0, backup);
            if pause > 0 {
                world.wait(pause).await;
            }
            world.start_all();
            assert_eq!(role_after_probe(world, 0).await, Role::Recovering);
            world.network.links().far.clear();
            world.settle(10, &[]).await;
        });
    }
}

#[test]
fn a_guardian_whose_votes_reach_nobody_notices_by_its_milestone() {
    simulate(0, 4, async |world| {
        world.network.links().tamper = Box::new(|it| it.from != 0 || it.channel != VOTES);
        world.warm_up().await;
        let backup = world.backup(0);
        world.wait(500).await;
        world.cut_power(0);
        world.restore(0, backup);
        world.start(0);
        assert_eq!(role_after_probe(world, 0).await, Role::Recovering);
    });
}

#[test]
fn a_start_on_an_empty_folder_that_never_voted_does_not_spoil_the_true_folder() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.cut_power(0);
        let (true_folder, height) = (world.backup(0), world.height());
        world.wait(1000).await;
        world.cut_power(1);
        world.wipe(0);
        world.start(0);
        world.wait(5000).await;
        assert_eq!(world.role(0), Some(Role::Recovering));
        assert!(world.memory(0).seen_height > height, "it has followed the others");

        world.cut_power(0);
        world.restore(0, true_folder);
        world.start(0);
        assert_eq!(role_after_probe(world, 0).await, Role::Voting);
        assert!(world.orders_within(10, |node| node != 1).await);
    });
}

/// Else its first votes could be lost with that milestone, and the folder before would vote again.
#[test]
fn a_recovered_guardian_votes_only_once_a_quorum_has_its_milestone() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.cut_power(0);
        let true_folder = world.backup(0);
        world.wait(500).await;
        world.wipe(0);
        let reaches = |heard: usize| {
            Box::new(move |it: &mut Packet| {
                let is_milestone = it.channel == CONTROL
                    && matches!(borsh::from_slice(&it.bytes), Ok(Control::Milestone(_)));
                it.from != 0 || it.channel != VOTES && (!is_milestone || it.to <= heard)
            })
        };
        world.network.links().tamper = reaches(1);
        world.start(0);
        world.wait(5000).await;
        assert_eq!(world.role(0), Some(Role::Recovering));
        world.network.links().tamper = reaches(2);
        world.wait_until(1, "it votes", |world| world.role(0) == Some(Role::Voting)).await;

        world.cut_power(0);
        world.restore(0, true_folder);
        world.network.links().cut.insert((1, 0));
        world.start(0);
        assert_eq!(role_after_probe(world, 0).await, Role::Recovering);
    });
}

/// Peers keep the highest unchecked, and show no other afterwards.
#[test]
fn a_guardian_that_once_sent_a_false_milestone_can_still_recover() {
    simulate(0, 4, async |world| {
        world.network.links().tamper = Box::new(|it| {
            if it.from == 0
                && it.channel == CONTROL
                && matches!(borsh::from_slice(&it.bytes), Ok(Control::Milestone(_)))
            {
                let milestone = Milestone { height: u64::MAX, view: 0, signature: [1; 64] };
                it.bytes = encode(&Control::Milestone(milestone)).into();
            }
            true
        });
        world.warm_up().await;
        world.cut_power(0);
        world.network.links().tamper = Box::new(|_| true);
        world.wipe(0);
        world.start(0);
        world.wait_until(10, "it votes", |world| world.role(0) == Some(Role::Voting)).await;
    });
}

#[test]
fn any_one_folder_that_is_old_or_missing_at_all_guardians_is_noticed() {
    let log = ["ordering-log", "ordering-synced"];
    for (folders, is_old) in
        [&log[..], &["ordering-votes"]].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        simulate(0, 4, async |world| {
            world.warm_up().await;
            let copies: Vec<_> = (0..4).map(|node| world.backup(node).0).collect();
            world.wait(1000).await;
            for (node, copy) in copies.into_iter().enumerate() {
                world.cut_power(node);
                let source = if is_old { copy } else { Disk::default() };
                folders.iter().for_each(|it| world.nodes[node].disk.take_from(&source, it));
                // Its next replay is not held against it.
                world.nodes[node].memory.lock().seen_height = 0;
            }
            world.start_all();
            for node in 0..4 {
                assert_eq!(role_after_probe(world, node).await, Role::Recovering, "{folders:?}");
            }
        });
    }
}

#[test]
fn a_missing_log_is_noticed_with_no_peer_to_ask() {
    simulate(0, 4, async |world| {
        world.nodes[0].disk.take_from(&Disk::default(), "ordering-log");
        world.start(0);
        assert_eq!(role_after_probe(world, 0).await, Role::Recovering);
    });
}

#[test]
fn a_missing_vote_journal_is_noticed_though_nobody_remembers_a_vote() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        for node in 0..4 {
            world.cut_power(node);
            for folder in ["ordering-votes", "ordering-synced", "ordering-peers"] {
                world.nodes[node].disk.take_from(&Disk::default(), folder);
            }
        }
        // No vote is still on its way.
        world.wait(500).await;
        world.start_all();
        for node in 0..4 {
            assert_eq!(role_after_probe(world, node).await, Role::Recovering);
        }
    });
}

/// Guardian 0 hears everything, and votes on it, but is not heard. Returns how far it had come.
async fn roll_back_unheard(world: &mut World) -> u64 {
    world.warm_up().await;
    world.network.links().cut.extend((1..4).map(|peer| (0, peer)));
    let backup = world.backup(0);
    world.wait(1000).await;
    let delivered = world.memory(0).height;
    world.cut_power(0);
    world.restore(0, backup);
    assert!(world.memory(0).height + 10 < delivered);
    world.network.links().cut.clear();
    world.wait(500).await;
    world.start(0);
    delivered
}

#[test]
fn a_rollback_that_no_peer_has_heard_is_noticed_by_the_last_votes_and_outlived() {
    simulate(0, 4, async |world| {
        world.history().heeds_run_files = true;
        roll_back_unheard(world).await;
        let last = world.history().run_files[&0];
        assert_eq!(role_after_probe(world, 0).await, Role::Waiting);
        assert!(world.memory(0).has_forgotten_votes);
        world.wait_until(5, "it votes", |world| world.role(0) == Some(Role::Voting)).await;
        let view = world.memory(0).status.unwrap().finalized_view;
        assert!(LastVotes::up_to(view).includes(last), "{last:?} after view {view}");
        world.settle(2, &[]).await;
    });
}

/// The views that must follow its fresh block pass while it lacks the blocks. No more pass without it.
#[test]
fn a_guardian_that_is_slow_to_refill_its_disk_needs_no_views_after_that() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.cut_power(0);
        world.wipe(0);
        world.network.links().tamper = Box::new(|it| it.to != 0 || it.channel != BULK);
        world.start(0);
        world.wait(3000).await;
        world.cut_power(1);
        world.wait(1000).await;
        assert_eq!(world.role(0), Some(Role::Recovering));
        world.network.links().tamper = Box::new(|_| true);
        world.wait_until(30, "it votes", |world| world.role(0) == Some(Role::Voting)).await;
        assert!(world.orders_within(30, |node| node != 1).await);
    });
}

#[test]
fn a_guardian_that_hears_nothing_while_its_votes_are_outlived_needs_no_views_after_that() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.cut_power(0);
        world.wipe(0);
        world.start(0);
        let fresh = |world: &World| world.memory(0).status?.fresh_height;
        world.wait_until(30, "a fresh block", |world| fresh(world).is_some()).await;
        world.network.links().tamper = Box::new(|it| it.to != 0);
        world.wait(3000).await;
        world.cut_power(1);
        world.wait(1000).await;
        assert_eq!(world.role(0), Some(Role::Recovering));
        world.network.links().tamper = Box::new(|_| true);
        world.wait_until(30, "it votes", |world| world.role(0) == Some(Role::Voting)).await;
        assert!(world.orders_within(30, |node| node != 1).await);
    });
}

/// Whether an empty guardian takes its votes for outlived, if the only finalization that it hears is
/// `views` after the one of its first fresh block. The others append every `load_ms`.
fn outlives_votes_after(views: u64, load_ms: u64) -> bool {
    simulate(views, 4, async |world| {
        world.warm_up().await;
        world.cut_power(0);
        world.wipe(0);
        world.history().load = Some(ms(load_ms));
        world.wait(2000).await;
        let old_lane = world.history().blocks.values().next_back().unwrap().0.tips[0].lane;
        let (mut fresh_block, mut fresh_view) = (None, None);
        world.network.links().tamper = Box::new(move |it| {
            if it.channel == CONTROL
                && let Ok(Control::Proposal(cut)) = borsh::from_slice(&it.bytes)
                && cut.tips[0].lane != old_lane
            {
                fresh_block.get_or_insert(blake3::Digest(cut.digest()));
            } else if it.channel == VOTES
                && let Ok(Vote::Notarize(vote)) = Vote::decode(it.bytes.clone())
                && Some(vote.proposal.payload) == fresh_block
            {
                fresh_view.get_or_insert(vote.view().get());
            } else if it.channel == CERTIFICATES && it.to == 0 {
                let shown = Certificate::<Scheme, blake3::Digest>::decode_cfg(it.bytes.clone(), &4);
                return fresh_view.is_some_and(|view| shown.unwrap().view().get() == view + views);
            }
            true
        });
        world.start(0);
        let fresh = |world: &World| world.memory(0).status?.fresh_height;
        world.wait_until(30, "a fresh block", |world| fresh(world).is_some()).await;
        world.wait(2000).await;
        world.role(0) == Some(Role::Voting)
    })
}

/// With a block in every view the count is exact. Heartbeats can only make the guardian wait longer.
#[test]
fn a_fresh_block_is_never_backdated_beyond_the_view_that_proposed_it() {
    for views in 0..OPTIMISTIC_VIEWS + 2 {
        assert_eq!(outlives_votes_after(views, 5), views >= OPTIMISTIC_VIEWS, "{views} views");
    }
    for load_ms in [100, 300, 1000] {
        assert!(!outlives_votes_after(OPTIMISTIC_VIEWS - 1, load_ms), "every {load_ms} ms");
    }
}

#[test]
fn a_halted_guardian_neither_votes_nor_follows() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.nodes[0].memory.lock().is_to_halt = true;
        world.wait(500).await;
        let seen = |world: &World| (world.history().run_files[&0], world.memory(0).height);
        let (before, height) = (seen(world), world.height());
        world.wait(5000).await;
        assert!(world.height() > height + 10 && world.memory(0).failure.is_none());
        assert_eq!(seen(world), before);
    });
}

#[test]
fn a_rollback_that_nobody_can_show_still_ends_above_all_that_was_delivered() {
    simulate(0, 4, async |world| {
        let delivered = roll_back_unheard(world).await;
        assert_eq!(role_after_probe(world, 0).await, Role::Voting);
        let fresh = |world: &World| world.memory(0).status?.fresh_height;
        world.wait_until(2, "a fresh block", |world| fresh(world).is_some()).await;
        assert!(fresh(world) > Some(delivered));
        // This also sees that it did not vote again in the views that it has forgotten.
        world.settle(2, &[]).await;
    });
}

#[test]
fn an_idle_federation_makes_a_fresh_block_for_each_start() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.settle(1, &[]).await;
        let height = world.height();
        world.cut_power(0);
        world.start(0);
        world.wait(1500).await;
        assert_eq!(world.memory(0).status.unwrap().fresh_height, Some(height + 1));
    });
}

/// More than f false alarms at once would stop the mint for good.
#[test]
fn no_run_of_power_cuts_makes_a_whole_disk_pass_for_an_old_one() {
    for (seed, distance) in (0..).zip([0, 20, 150, 700]) {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let mut below = move |bound: u64| rng.next_u64() % bound;
        simulate(seed, 4, async |world| {
            world.warm_up().await;
            world.network.links().far.insert(0, ms(distance));
            for _ in 0..25 {
                world.nodes[below(4) as usize].disk.slow_down(ms(below(60)));
                for node in (0..4).filter(|_| below(10) < 7) {
                    world.cut_power(node);
                    world.start(node);
                }
                world.wait(below(1500)).await;
                assert!((0..4).all(|node| world.role(node) != Some(Role::Recovering)), "{seed}");
                assert!((0..4).all(|node| !world.memory(node).has_forgotten_votes), "{seed}");
            }
            world.network.links().far.clear();
            world.settle(60, &[]).await;
        });
    }
}

pub async fn role_after_probe(world: &World, node: usize) -> Role {
    let role = |world: &World| world.role(node).filter(|role| *role != Role::Probing);
    world.wait_until(10, "the probe ends", |world| role(world).is_some()).await;
    role(world).unwrap()
}
