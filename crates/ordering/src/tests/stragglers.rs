//! An honest guardian is slow, within the bounds that progress may assume, and cheats make use of it.
//!
//! Guardian 1 leads first. The cheats vote as they should, and lie only in their reports.

use commonware_runtime::Clock as _;

use super::{
    network::{BULK, CONTROL, Packet},
    world::{World, ms, simulate},
};
use crate::{
    Frontier,
    wire::{Bulk, Control, Report, encode},
};

const STRAGGLER: usize = 3;

#[test]
fn a_censor_loses_its_term_although_a_guardian_is_missed_now_and_then() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        let origin = world.origin.clone();
        world.network.links().tamper = Box::new(move |packet| {
            if [1, 6].contains(&packet.from) {
                lie(packet, |report| deny(report, 4, &origin));
            }
            packet.to != 1 || author(packet) != Some(4)
        });
        for _ in 0..8 {
            stutter(world, STRAGGLER, 300);
            world.wait(600).await;
        }
        assert_eq!(world.leader(0), 2);
    });
}

#[test]
fn a_crowded_lane_is_ordered_although_a_guardian_is_always_far_behind() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        let origin = world.origin.clone();
        world.network.links().tamper = Box::new(move |packet| {
            if packet.from >= 5 {
                lie(packet, |report| deny(report, 4, &origin));
            }
            true
        });
        world.network.links().far.insert(STRAGGLER, ms(1500));
        // An outage of its author's is enough to crowd a lane.
        world.history().load = Some(ms(20));
        let until = world.context.current() + ms(6000);
        world.network.links().held.extend((0..7).map(|to| ((4, to), until)));
        world.wait(12_000).await;
        let now = world.context.current();
        let oldest = world.history().waiting.values().map(|(_, at)| crate::elapsed(*at, now)).max();
        assert!(oldest < Some(ms(4000)), "{oldest:?}");
    });
}

#[test]
fn cheats_cannot_ask_the_leader_for_one_pace_and_the_others_for_another() {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        world.history().load = Some(ms(15));
        world.nodes[STRAGGLER].disk.slow_down(ms(40));
        world.network.links().tamper = Box::new(|packet| {
            if packet.from >= 5 {
                let view_ms = if packet.to == 1 { u16::MAX } else { 0 };
                lie(packet, |report| report.view_ms = view_ms);
            }
            true
        });
        world.wait(8000).await;
        assert_eq!(world.leader(0), 1);
    });
}

#[test]
fn a_dawdler_loses_its_term_whatever_pace_a_cheat_asks_for() {
    simulate(0, 7, async |world| {
        (world.nodes[1].timing.heartbeat, world.nodes[1].timing.block_gap) = (ms(200), ms(200));
        world.network.links().tamper = Box::new(|packet| {
            if [1, 6].contains(&packet.from) {
                lie(packet, |report| (report.view_ms, report.missing) = (u16::MAX, u32::MAX));
            }
            true
        });
        world.warm_up().await;
        world.wait_until(5, "the next term", |world| world.leader(0) == 2).await;
        world.wait(3000).await;
        assert_eq!(world.leader(0), 2);
    });
}

#[test]
fn timeouts_grow_to_fit_links_that_deliver_only_in_bursts() {
    simulate(0, 4, async |world| {
        world.warm_up().await;
        world.history().load = Some(ms(500));
        let mut height = 0;
        // No message takes longer than 2 s, and no two guardians are heard at the same time.
        for turn in 0..120 {
            stutter(world, turn % 4, 2000);
            world.wait(500).await;
            if turn == 20 {
                height = world.height();
            }
        }
        assert!(world.height() > height);
    });
}

#[test]
fn cheats_that_vouch_to_the_leader_alone_cannot_unseat_it_when_all_are_short_of_cores() {
    simulate(0, 7, async |world| {
        world.history().short_of_cores = true;
        world.warm_up().await;
        let origin = world.origin.clone();
        world.network.links().tamper = Box::new(move |packet| {
            if packet.from >= 5 && packet.to != 1 {
                lie(packet, |report| deny(report, 4, &origin));
            }
            true
        });
        world.wait(4000).await;
        assert_eq!(world.leader(0), 1);
    });
}

fn lie(packet: &mut Packet, alter: impl FnOnce(&mut Report)) {
    if packet.channel == CONTROL
        && let Control::Report(mut report) = borsh::from_slice(&packet.bytes).unwrap()
    {
        alter(&mut report);
        packet.bytes = encode(&Control::Report(report)).into();
    }
}

/// Claims to hold nothing of a lane.
fn deny(report: &mut Report, lane: usize, origin: &Frontier) {
    report.tips[lane] = origin.tips[lane];
    report.attested.retain(|(author, _)| usize::from(*author) != lane);
}

fn author(packet: &Packet) -> Option<u8> {
    match (packet.channel == BULK).then(|| borsh::from_slice(&packet.bytes).unwrap())? {
        Bulk::Push(batch, _) => Some(batch.signed.header.author),
        Bulk::Batches(all) => all.first().map(|batch| batch.signed.header.author),
        Bulk::Blocks(_) => None,
    }
}

/// Holds back all that `node` sends in the next `milliseconds`.
fn stutter(world: &World, node: usize, milliseconds: u64) {
    let until = world.context.current() + ms(milliseconds);
    world.network.links().held.extend((0..world.nodes.len()).map(|to| ((node, to), until)));
}
