//! Bits that flip in the log and in the vote journal while a guardian is down.

use std::{cell::Cell, ops::Range};

use super::{
    machine::Disk,
    network::{Packet, VOTES},
    rollbacks::role_after_probe,
    world::{World, simulate},
};
use crate::Role;

const LOG: &str = "ordering-log";
const JOURNAL: &str = "ordering-votes";

#[test]
fn three_rotten_logs_cost_no_vote_though_the_power_fails_before_they_are_refilled() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        let height = world.height();
        for node in 0..3 {
            kill(world, node);
            let disk = &world.nodes[node].disk;
            disk.flip(LOG, &disk.files(LOG)[0].0, 30);
            world.nodes[node].memory.lock().seen_height = 0;
            world.start(node);
        }
        world.wait(30).await;
        assert!((0..3).all(|node| has_lost_disk(world, node)));
        (0..3).for_each(|node| world.cut_power(node));
        world.start_all();
        world.wait_until(10, "ordering goes on", |world| world.height() > height + 40).await;
        world.settle(5, &[]).await;

        // An old log is noticed again once the new one is whole.
        let backup = world.backup(0).0;
        world.history().load = Some(super::world::ms(40));
        world.wait(1000).await;
        world.cut_power(0);
        [LOG, "ordering-synced"].iter().for_each(|it| world.nodes[0].disk.take_from(&backup, it));
        world.nodes[0].memory.lock().seen_height = 0;
        world.start(0);
        assert_eq!(role_after_probe(world, 0).await, Role::Recovering);
    });
}

/// Its journal has those blocks as certified, so the engine never asks about them again.
#[test]
fn a_needed_guardian_fetches_the_blocks_that_it_certified_before_its_log_rotted() {
    for (guardians, open_ms) in [(4, 200), (4, 350), (7, 200), (7, 500)] {
        simulate(0, guardians, async |world| {
            world.warm_up().await;
            let is_vote_to_finalize = |it: &Packet| it.channel == VOTES && it.bytes[0] == 2;
            world.network.links().tamper = Box::new(move |it| !is_vote_to_finalize(it));
            world.wait(open_ms).await;
            (0..guardians).for_each(|node| kill(world, node));
            world.network.links().tamper = Box::new(|_| true);
            let disk = &world.nodes[0].disk;
            disk.flip(LOG, &disk.files(LOG)[0].0, 30);
            world.nodes[0].memory.lock().seen_height = 0;
            let height = world.height();
            (0..guardians - guardians / 3).for_each(|node| world.start(node));
            world.wait_until(30, "ordering goes on", |world| world.height() > height + 40).await;
            world.settle(5, &[]).await;
        });
    }
}

#[test]
fn a_folder_that_was_replaced_is_noticed_though_its_log_has_rotted() {
    assert_eq!(put_back_with_a_rotten_log(true), Role::Recovering);
}

#[test]
fn so_is_an_old_copy_of_a_guardian_whose_votes_reach_nobody() {
    assert_eq!(put_back_with_a_rotten_log(false), Role::Recovering);
}

/// The engine reports the peers' finalization that it starts from before its journal holds that.
#[test]
fn a_milestone_names_no_finalization_that_a_power_cut_can_take() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.cut_power(0);
        world.wait(1000).await;
        world.start(0);
        world.wait_until(1, "it starts", |world| world.role(0).is_some()).await;
        world.nodes[0].disk.hang(JOURNAL);
        assert_eq!(role_after_probe(world, 0).await, Role::Voting);
        world.wait(500).await;
        lose_unsynced(world, 0);
        world.start(0);
        assert_eq!(role_after_probe(world, 0).await, Role::Voting);
    });
}

/// Only milestones can show that the folder is old.
fn put_back_with_a_rotten_log(was_replaced: bool) -> Role {
    simulate(0, 4, async |world| {
        world.network.links().tamper =
            Box::new(|it| it.from != 0 || it.channel != super::network::VOTES);
        world.warm_up().await;
        world.cut_power(0);
        let folder = world.backup(0);
        if was_replaced {
            world.wipe(0);
        }
        world.start(0);
        world.wait_until(10, "it votes", |world| world.role(0) == Some(Role::Voting)).await;
        world.wait(500).await;
        world.cut_power(0);
        world.restore(0, folder);
        let disk = &world.nodes[0].disk;
        disk.flip(LOG, &disk.files(LOG)[0].0, 30);
        world.nodes[0].memory.lock().seen_height = 0;
        world.start(0);
        role_after_probe(world, 0).await
    })
}

#[test]
fn rot_in_the_last_write_of_the_log_is_noticed() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.settle(1, &[]).await;
        kill(world, 0);
        let disk = &world.nodes[0].disk;
        let (name, contents) = disk.files(LOG).pop().unwrap();
        disk.flip(LOG, &name, contents.len() - 1);
        world.nodes[0].memory.lock().seen_height = 0;
        world.start(0);
        world.wait(30).await;
        assert!(has_lost_disk(world, 0));
        world.settle(3, &[]).await;
    });
}

#[test]
fn rot_in_any_open_vote_is_mended_from_its_spare_or_noticed_with_no_peers_help() {
    for nth in 0..4 {
        assert_eq!(rot_in_an_open_vote(nth, 1, kill), (Role::Voting, true), "{nth}");
        assert_eq!(rot_in_an_open_vote(nth, 2, kill).0, Role::Recovering, "{nth}");
    }
}

#[test]
fn no_open_vote_is_lost_to_rot_though_a_power_cut_took_the_watermark() {
    for nth in 0..4 {
        assert_ne!(rot_in_an_open_vote(nth, 1, lose_unsynced), (Role::Voting, false), "{nth}");
        assert_eq!(rot_in_an_open_vote(nth, 1, lose_all), (Role::Voting, true), "{nth}");
    }
}

/// A power cut during a page's last write leaves the same bytes, and must halt nobody.
#[test]
fn with_no_watermark_rot_in_both_copies_passes_for_a_tear_only_in_the_last_write_of_a_page() {
    for nth in 0..4 {
        let is_in_last_write = Cell::new(false);
        let stop = |world: &mut World, node: usize| {
            lose_all(world, node);
            let (_, contents, vote) = open_vote(world, nth);
            // A page ends with two checksums, each after the length that it covers.
            let covered = |at: usize| u16::from_be_bytes([contents[at], contents[at + 1]]);
            is_in_last_write.set(vote.start >= usize::from(covered(2028).min(covered(2034))));
        };
        let (role, _) = rot_in_an_open_vote(nth, 2, stop);
        let expected = if is_in_last_write.get() { Role::Voting } else { Role::Recovering };
        assert_eq!(role, expected, "{nth}");
    }
}

/// An fsynced watermark would tell such rot from a tear.
#[test]
fn no_open_vote_is_lost_to_rot_in_both_copies_after_a_power_cut() {
    let is_lost = |nth| rot_in_an_open_vote(nth, 2, lose_all) == (Role::Voting, false);
    let lost = (0..4).filter(|nth| is_lost(*nth)).count();
    harbormint_known_bug::fails(16, "votes on", || {
        assert!(lost == 0, "it votes on without a vote of its own, in {lost} cases of 4");
    });
}

#[test]
fn rot_in_a_long_view_is_mended_or_noticed_after_a_power_cut() {
    simulate(0, 31, async |world| {
        world.warm_up().await;
        (1..31).for_each(|node| kill(world, node));
        world.wait(100).await;
        lose_unsynced(world, 0);
        // All finalizations rot, which would leave their views open. Nobody is there to tell.
        let mut long = world.nodes[0].disk.files(JOURNAL);
        long.retain(|(_, contents)| contents.len() == 8192);
        assert!(!long.is_empty());
        let mut rot = async |offsets: &[usize]| {
            let disk = &world.nodes[0].disk;
            disk.take_from(&Disk::default(), "ordering-synced");
            for (name, _) in &long {
                offsets.iter().for_each(|at| disk.flip(JOURNAL, name, 4096 + at));
            }
            world.start(0);
            world.wait(500).await;
            let role = world.role(0);
            lose_unsynced(world, 0);
            let files = world.nodes[0].disk.files(JOURNAL);
            (role, long.iter().all(|file| files.contains(file)))
        };
        assert_eq!(rot(&[400]).await, (Some(Role::Probing), true));
        // Both copies of their second page, and its stamp.
        assert_eq!(rot(&[400, 2048 + 400, 2047]).await.0, Some(Role::Recovering));
    });
}

#[test]
fn a_blank_page_of_votes_is_noticed_though_a_power_cut_took_the_watermark() {
    simulate(0, 4, async |world| {
        let view = vote_unheard(world).await;
        lose_unsynced(world, 0);
        world.nodes[0].disk.blank(JOURNAL, |name| name == view.to_be_bytes());
        world.start(0);
        assert!(role_after_probe(world, 0).await == Role::Recovering, "it votes");
    });
}

#[test]
fn rot_in_both_copies_of_an_earlier_write_is_noticed_though_a_power_cut_took_the_watermark() {
    simulate(0, 4, async |world| {
        vote_unheard(world).await;
        lose_unsynced(world, 0);
        let disk = &world.nodes[0].disk;
        disk.take_from(&Disk::default(), "ordering-synced");
        // Every finalization is lost with it, so every view is open. Nobody is there to tell.
        for (name, _) in disk.files(JOURNAL).iter().filter(|it| it.1.len() == 4096) {
            [30, 2048 + 30].into_iter().for_each(|at| disk.flip(JOURNAL, name, at));
        }
        (1..3).for_each(|node| kill(world, node));
        world.start(0);
        world.wait(500).await;
        assert_eq!(world.role(0), Some(Role::Recovering));
    });
}

/// The library cuts a blank page off, and the proof of the loss with it.
#[test]
fn a_blank_page_of_votes_is_noticed_whenever_the_next_start_is_cut_short() {
    for moment in 1..20 {
        simulate(0, 4, async |world| {
            let view = vote_unheard(world).await;
            lose_unsynced(world, 0);
            world.nodes[0].disk.blank(JOURNAL, |name| name == view.to_be_bytes());
            world.start(0);
            world.wait(moment).await;
            lose_unsynced(world, 0);
            world.start(0);
            assert_eq!(role_after_probe(world, 0).await, Role::Recovering, "{moment}");
        });
    }
}

#[test]
fn no_moment_of_a_joint_power_cut_passes_for_rot() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        // The first cuts strike during the start.
        for moment in (1..40).chain((40..900).step_by(23)) {
            (0..4).for_each(|node| world.cut_power(node));
            world.start_all();
            world.wait(moment).await;
            assert!(!(0..4).any(|node| has_lost_disk(world, node)), "{moment}");
        }
        world.settle(5, &[]).await;
    });
}

#[test]
fn rot_in_a_view_that_is_decided_costs_no_vote() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        for node in 0..4 {
            kill(world, node);
            let disk = &world.nodes[node].disk;
            disk.flip(JOURNAL, &disk.files(JOURNAL)[0].0, 30);
        }
        world.start_all();
        world.settle(5, &[]).await;
    });
}

/// Guardian 0 votes unheard until ordering stalls. Its `nth` newest vote then rots in so many
/// `copies`. Returns its role after that, and whether its journal has the vote again.
fn rot_in_an_open_vote(
    nth: usize,
    copies: usize,
    stop: impl Fn(&mut World, usize),
) -> (Role, bool) {
    simulate(0, 4, async |world| {
        vote_unheard(world).await;
        stop(world, 0);

        let (name, before, vote) = open_vote(world, nth);
        let disk = &world.nodes[0].disk;
        (0..copies).for_each(|copy| disk.flip(JOURNAL, &name, copy * 2048 + vote.end - 1));
        // Alone, it cannot sign the vote anew.
        (1..3).for_each(|node| kill(world, node));
        world.start(0);
        world.wait(100).await;
        let files = world.nodes[0].disk.files(JOURNAL);
        let is_there = |contents: &[u8]| contents.get(vote.clone()) == before.get(vote.clone());
        let is_back = files.iter().any(|it| it.0 == name && is_there(&it.1));
        (1..3).for_each(|node| world.start(node));
        (role_after_probe(world, 0).await, is_back)
    })
}

/// The name and contents of the file that has guardian 0's `nth` newest vote, and where that is.
fn open_vote(world: &World, nth: usize) -> ([u8; 8], Vec<u8>, Range<usize>) {
    let votes = world.network.links().votes.clone();
    let mut votes = votes.range(..(1, 0)).rev().flat_map(|((_, view), votes)| {
        votes.iter().map(|vote| (view.to_be_bytes(), vote[1..].to_vec()))
    });
    let (name, vote) = votes.nth(nth).unwrap();
    let disk = &world.nodes[0].disk;
    let (_, contents) = disk.files(JOURNAL).into_iter().find(|it| it.0 == name).unwrap();
    let at = contents.windows(vote.len()).position(|bytes| bytes == vote).unwrap();
    (name, contents, at..at + vote.len())
}

/// Returns the last view in which guardian 0 has voted, once ordering has stalled.
async fn vote_unheard(world: &mut World) -> u64 {
    world.network.links().tamper = Box::new(|it| it.from != 0 || it.channel != VOTES);
    world.warm_up().await;
    world.cut_power(3);
    world.wait(2000).await;
    world.network.links().votes.range(..(1, 0)).next_back().unwrap().0.1
}

/// Stops it with all that it wrote on its disk.
fn kill(world: &mut World, node: usize) {
    world.nodes[node].disk.write_back();
    world.cut_power(node);
}

/// Stops it with only what it fsynced on its disk.
fn lose_unsynced(world: &mut World, node: usize) {
    world.nodes[node].disk.drop_unsynced();
    world.cut_power(node);
}

/// Stops it with all that it wrote on its disk, but for the watermarks.
fn lose_all(world: &mut World, node: usize) {
    kill(world, node);
    world.nodes[node].disk.take_from(&Disk::default(), "ordering-synced");
}

fn has_lost_disk(world: &World, node: usize) -> bool {
    world.memory(node).status.is_some_and(|status| status.lost_disk)
}
