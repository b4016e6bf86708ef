//! Most guardians wait for the word of others that a batch is valid. Here that word goes astray.
//!
//! Guardian 1 leads.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use super::{
    network::{BULK, CONTROL, Packet},
    world::{World, ms, simulate},
};
use crate::{
    Tip,
    wire::{Bulk, Control, Spares, encode},
};

/// Has `tamper` edit what the cheats send. They do not vote, so each block needs every honest
/// guardian. The leader must keep its term. Returns the longest that a batch took to be ordered.
fn slowest_under_attack(
    cheats: [usize; 2],
    mut tamper: impl FnMut(&mut Packet) -> bool + Send + 'static,
) -> Duration {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        world.network.links().tamper = Box::new(move |packet| {
            !cheats.contains(&packet.from)
                || ([BULK, CONTROL].contains(&packet.channel) && tamper(packet))
        });
        world.wait(5000).await;
        assert_eq!(world.metric("leader_changes_total"), [0; 7]);
        let slowest = world.history().slowest;
        world.network.links().tamper = Box::new(|_| true);
        world.settle(2, &[]).await;
        slowest
    })
}

/// The sequence number of the batch, if guardian 3 is pushing one.
fn pushed(packet: &Packet) -> Option<u64> {
    let is_bulk = (packet.from, packet.channel) == (3, BULK);
    match is_bulk.then(|| borsh::from_slice(&packet.bytes).unwrap())? {
        Bulk::Push(batch, _) => Some(batch.signed.header.sequence),
        _ => None,
    }
}

#[test]
fn a_batch_that_fills_a_gap_does_not_wait_for_reports_that_have_gone_by() {
    let slowest = slowest_under_attack([3, 4], |packet| {
        packet.to != 2 || pushed(packet).is_none_or(|sequence| sequence % 5 != 0)
    });
    assert!(slowest < ms(500), "{slowest:?}");
}

#[test]
fn a_lane_that_trails_the_reports_of_it_does_not_wait_for_them() {
    let mut delayed = VecDeque::new();
    let slowest = slowest_under_attack([3, 4], move |packet| {
        if packet.to != 2 || pushed(packet).is_none() {
            return true;
        }
        delayed.push_back(packet.bytes.clone());
        let due = (delayed.len() > 6).then(|| delayed.pop_front()).flatten();
        due.map(|bytes| packet.bytes = bytes).is_some()
    });
    assert!(slowest < ms(500), "{slowest:?}");
}

#[test]
fn an_author_that_gives_the_leader_every_other_batch_cannot_unseat_it() {
    let slowest = slowest_under_attack([3, 4], |packet| {
        ![1, 2].contains(&packet.to) || pushed(packet).is_none_or(|sequence| sequence % 2 != 0)
    });
    assert!(slowest < ms(1000), "{slowest:?}");
}

#[test]
fn cheats_that_vouch_to_the_leader_alone_cost_one_wave() {
    for cheats in [[2, 3], [0, 2]] {
        let slowest = slowest_under_attack(cheats, |packet| {
            if packet.channel == CONTROL
                && packet.to != 1
                && let Control::Report(mut report) = borsh::from_slice(&packet.bytes).unwrap()
            {
                report.tips.fill(Default::default());
                report.attested.clear();
                packet.bytes = encode(&Control::Report(report)).into();
            }
            true
        });
        assert!(slowest < ms(5 * 40 + 50 + 150), "{slowest:?}");
    }
}

/// The others hear a quorum vouch for each batch at once. The leader hears three, and waits its turn.
#[test]
fn cheats_that_vouch_to_all_but_the_leader_cannot_unseat_it() {
    for cheats in [[3, 4], [2, 5]] {
        let slowest = slowest_under_attack(cheats, |packet| {
            if packet.channel == CONTROL
                && packet.to == 1
                && let Control::Report(mut report) = borsh::from_slice(&packet.bytes).unwrap()
            {
                report.tips.fill(Default::default());
                report.attested.clear();
                packet.bytes = encode(&Control::Report(report)).into();
            }
            true
        });
        assert!(slowest < ms(5 * 40 + 50 + 150), "{slowest:?}");
    }
}

#[test]
fn an_author_that_tells_each_peer_to_leave_its_batches_to_others_stalls_no_lane() {
    // The leader is named alone, or is a spare like the rest.
    for named in [1, 3] {
        let slowest = slowest_under_attack([3, 4], move |packet| {
            if pushed(packet).is_some()
                && let Ok(Bulk::Push(batch, _)) = borsh::from_slice(&packet.bytes)
            {
                let spares = if packet.to == named { vec![] } else { vec![4, packet.to as u8] };
                packet.bytes = encode(&Bulk::Push(batch, Spares(spares))).into();
            }
            true
        });
        assert!(slowest < ms(700), "{slowest:?}");
    }
}

#[test]
fn guardians_that_withhold_attestations_soon_delay_no_batch() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        let before = slowest_of_the_others(world, 1000).await;
        world.network.links().tamper = Box::new(|packet| {
            if packet.channel == CONTROL
                && [0, 4].contains(&packet.from)
                && let Control::Report(mut report) = borsh::from_slice(&packet.bytes).unwrap()
            {
                report.tips.fill(Default::default());
                report.attested.clear();
                packet.bytes = encode(&Control::Report(report)).into();
            }
            true
        });
        let at_first = slowest_of_the_others(world, 2000).await;
        let later = slowest_of_the_others(world, 3000).await;
        assert!(at_first < before + ms(300), "{at_first:?} against {before:?}");
        assert!(later < before + ms(50), "{later:?} against {before:?}");
    });
}

/// A quorum has vouched as soon as the leader may propose, and the proposal has yet to travel.
#[test]
fn a_leader_keeps_its_term_on_long_round_trips() {
    for delay in [100, 150, 175] {
        simulate(0, 7, async |world| {
            world.warm_up().await;
            world.network.links().delay = ms(delay);
            world.wait(8000).await;
            assert_eq!(world.metric("leader_changes_total"), [0; 7], "{delay} ms one way");
        });
    }
}

#[test]
fn valid_batches_after_a_forged_one_do_not_vouch_it_in() {
    // The leader is a cheat, or first in line to check the forger, or last.
    for cheats @ [forger, accomplice] in [[1, 2], [0, 2], [3, 4]] {
        simulate(0, 7, async |world| {
            world.warm_up().await;
            let mut newest = Tip::default();
            world.network.links().tamper = Box::new(move |packet| {
                if packet.channel == CONTROL
                    && let Control::Report(mut report) = borsh::from_slice(&packet.bytes).unwrap()
                {
                    if packet.from == forger {
                        newest = report.tips[forger];
                    } else if packet.from == accomplice {
                        report.tips[forger] = newest;
                        packet.bytes = encode(&Control::Report(report)).into();
                    }
                }
                true
            });
            world.history().poisoner = Some(forger);
            world.wait(50).await;
            world.history().poisoner = None;
            // A guardian that restarts has forgotten the verdict, and must not trust its log for it.
            for honest in [5, 6] {
                world.wait(1000).await;
                world.cut_power(honest);
                world.start(honest);
            }
            world.settle(5, &cheats).await;
            assert_eq!(world.convicted(), BTreeSet::from([forger]));
        });
    }
}

/// That is more cheats than are tolerated. They can halt the mint, but cannot have it take forgeries.
#[test]
fn fewer_than_t_cheats_cannot_vouch_a_forged_batch_in_and_its_author_is_named() {
    // The forger comes first. The leader is a cheat, or is first in line to check it, or last.
    let coalitions: [&[usize]; 5] =
        [&[1, 2, 3], &[0, 2, 3], &[3, 4, 5], &[2, 3, 4, 5], &[1, 2, 3, 4]];
    for cheats in coalitions {
        simulate(0, 7, async |world| {
            world.warm_up().await;
            let (forger, mut newest) = (cheats[0], Tip::default());
            world.network.links().tamper = Box::new(move |packet| {
                if packet.channel == CONTROL
                    && let Control::Report(mut report) = borsh::from_slice(&packet.bytes).unwrap()
                {
                    if packet.from == forger {
                        newest = report.tips[forger];
                    } else if cheats.contains(&packet.from) {
                        report.tips[forger] = newest;
                        packet.bytes = encode(&Control::Report(report)).into();
                    }
                }
                true
            });
            // The accomplices vote for it too, and accuse nobody.
            world.history().credulous = cheats.to_vec();
            world.history().poisoner = Some(forger);
            // The world fails the test if a forged batch is ordered.
            world.wait(3000).await;
            assert_eq!(world.convicted(), BTreeSet::from([forger]));
        });
    }
}

/// Until it has filled the gap in a lane it cannot vouch for it, however near the last block it is.
#[test]
fn no_lane_waits_for_a_returning_guardian_that_lacks_part_of_it() {
    return_of_guardian_0(false);
}

#[test]
fn no_lane_waits_for_a_returning_guardian_that_is_busy_with_old_blocks() {
    return_of_guardian_0(true);
}

/// The longest that a batch takes to be ordered in the next `milliseconds`, but for those of guardian 0.
async fn slowest_of_the_others(world: &World, milliseconds: u64) -> Duration {
    world.history().slowest_of.clear();
    world.wait(milliseconds).await;
    world.history().slowest_of.remove(&0);
    *world.history().slowest_of.values().max().unwrap()
}

fn return_of_guardian_0(is_replaying: bool) {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        let before = slowest_of_the_others(world, 1000).await;
        world.cut_power(0);
        world.wait(800).await;
        world.history().replaying = is_replaying.then_some(0);
        world.start(0);
        let during = slowest_of_the_others(world, 3000).await;
        assert!(during < before * 11 / 10, "{during:?} against {before:?}");
        world.settle(2, &[]).await;
    });
}
