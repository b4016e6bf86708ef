//! At most f guardians are faulty and the network is timely, so batches must go on being ordered.
//!
//! Guardian 1 leads first.

use std::time::Duration;

use commonware_runtime::Clock as _;

use super::{
    network::{BULK, CERTIFICATES, CONTROL, Packet, RESOLVER, VOTES},
    world::{ms, simulate},
};
use crate::{Role, limits::LEAD_BLOCKS_MAX, wire::Control};

/// The cheats take no batches, so they vote for no honest block, and as leaders they only beat.
/// Their heartbeats are finalized without the slow guardian, and that keeps the timeouts too short
/// for the five honest ones. With the cheats simply dead, ordering resumes within 40 s.
#[test]
fn timeouts_grow_to_fit_the_honest_although_cheats_finalize_heartbeats() {
    const CHEATS: [usize; 2] = [1, 4];
    simulate(0, 7, async |world| {
        world.warm_up().await;
        world.history().load = Some(ms(500));
        world.network.links().far.insert(3, ms(5000));
        world.network.links().tamper = Box::new(|packet| {
            packet.channel != BULK
                || !(CHEATS.contains(&packet.to) || CHEATS.contains(&packet.from))
        });
        world.wait(10_000).await;
        let is_honest = |author| !CHEATS.contains(&author);
        assert!(world.orders_within(300, is_honest).await, "nothing was ordered in 300 s");
    });
}

/// One bad link, or a leader that sends it nothing, must not keep a guardian from its vote.
#[test]
fn a_guardian_recovers_although_the_leader_sends_it_no_blocks() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        world.cut_power(0);
        world.wipe(0);
        world.network.links().cut.insert((1, 0));
        world.start(0);
        world.wait_until(30, "it recovers", |it| it.role(0) == Some(Role::Voting)).await;
    });
}

/// Whether the packet is a vote to finalize, or a finalization. Encodings start with the kind.
fn is_about_finality(packet: &Packet) -> bool {
    [VOTES, CERTIFICATES].contains(&packet.channel) && packet.bytes[0] == 2
}

/// Guardian 0 misses the finalizations of some 55 blocks, and stores none that is more than 64 above
/// its head. The others go a little further, and then f of them die. Nobody lies, and from then on
/// nothing is lost, but no guardian ever repeats the finalization that 0 needs.
#[test]
fn service_returns_although_a_guardian_has_missed_the_last_finalization() {
    for (guardians, dead) in [(7, 5..7), (4, 3..4)] {
        simulate(0, guardians, async |world| {
            world.history().load = Some(ms(20));
            world.warm_up().await;
            let is_lost = |packet: &Packet| {
                let is_answer = packet.channel == RESOLVER
                    || packet.channel == CONTROL
                        && matches!(borsh::from_slice(&packet.bytes), Ok(Control::Signed { .. }));
                packet.to == 0 && (is_about_finality(packet) || is_answer)
            };
            world.network.links().tamper = Box::new(move |packet| !is_lost(packet));
            let far = world.height() + 2 * LEAD_BLOCKS_MAX - 10;
            world.wait_until(5, "the others go on", |world| world.height() >= far).await;
            world.network.links().tamper =
                Box::new(move |packet| !is_lost(packet) && !is_about_finality(packet));
            world.wait(500).await;
            dead.clone().for_each(|node| world.cut_power(node));
            world.wait(100).await;

            world.network.links().tamper = Box::new(|_| true);
            if !world.orders_within(60, |_| true).await {
                (0..dead.start).for_each(|node| world.cut_power(node));
                (0..dead.start).for_each(|node| world.start(node));
                let helps = world.orders_within(60, |_| true).await;
                panic!("nothing was ordered in 60 s. Does restarting the rest help? {helps}");
            }
        });
    }
}

#[test]
fn a_cheat_that_reports_and_does_not_vote_costs_no_more_than_a_dead_one() {
    for fsync in [20, 30] {
        silent_against_dead(0, fsync);
    }
}

#[test]
fn a_cheat_that_reports_and_does_not_vote_costs_no_more_with_any_seed() {
    (1..8).for_each(|it| silent_against_dead(it, 30));
}

/// Such a disk is too slow for the shortest timeouts, and too quick to stall the mint for long.
#[test]
fn a_slow_disk_that_is_needed_does_not_cost_one_term_after_another() {
    for is_dead in [true, false] {
        let (terms_lost, _) = with_a_slow_disk_needed(0, 38, is_dead);
        assert!(terms_lost <= 1, "{terms_lost} terms");
    }
}

/// The control is that the cheat is dead.
fn silent_against_dead(seed: u64, fsync: u64) {
    let [dead, silent] = [true, false].map(|is_dead| with_a_slow_disk_needed(seed, fsync, is_dead));
    assert!(silent.0 <= dead.0 && silent.1 < dead.1 * 3 / 2, "{silent:?}, and dead {dead:?}");
}

/// Guardian 5 is down and 0 has a slow disk. Unless guardian 6 `is_dead`, it goes on reporting that
/// it is quick, so that the leader sees no need to keep the slow one's pace.
///
/// Returns the terms that were lost, and the longest that a batch took.
fn with_a_slow_disk_needed(seed: u64, fsync: u64, is_dead: bool) -> (u64, Duration) {
    simulate(seed, 7, async |world| {
        world.warm_up().await;
        world.nodes[0].disk.slow_down(ms(fsync));
        world.cut_power(5);
        world.wait(2000).await;
        world.history().slowest = ms(0);
        world.network.links().tamper = Box::new(move |packet| {
            packet.from != 6 || !is_dead && ![VOTES, CERTIFICATES].contains(&packet.channel)
        });
        world.wait(12_000).await;
        let terms_lost = world.metric("leader_changes_total").into_iter().max().unwrap();
        (terms_lost, world.history().slowest)
    })
}

/// Guardian 0 is far away, and needed in every other second, in which the cheats cast no vote.
#[test]
fn cheats_that_vote_by_fits_beside_a_distant_guardian_cannot_unseat_the_leader() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        world.network.links().far.insert(0, ms(350));
        for second in 0..8 {
            world.network.links().tamper = Box::new(move |packet| {
                second % 2 == 0
                    || packet.from < 5
                    || ![VOTES, CERTIFICATES].contains(&packet.channel)
            });
            world.wait(1000).await;
        }
        assert_eq!(world.metric("leader_changes_total"), [0; 7]);
        world.settle(3, &[5, 6]).await;
    });
}

/// The others go on voting meanwhile, and wait for its next proposal.
#[test]
fn a_leader_that_hears_nothing_for_half_a_second_keeps_its_term() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        for _ in 0..4 {
            let until = world.context.current() + ms(450);
            world.network.links().held.extend((0..7).map(|from| ((from, 1), until)));
            world.wait(1500).await;
        }
        assert_eq!(world.metric("leader_changes_total"), [0; 7]);
        world.settle(2, &[]).await;
    });
}

/// The term ends only once the slow guardian has come to the view that the others want to end.
#[test]
fn a_leader_that_has_voted_to_end_its_term_adds_nothing_to_a_slow_voters_queue() {
    for is_dead in [true, false] {
        let (terms_lost, slowest) = with_a_slow_disk_needed(0, 42, is_dead);
        assert!(terms_lost <= 1 && slowest < ms(2200), "{terms_lost} terms, {slowest:?}");
    }
}
