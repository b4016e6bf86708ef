//! The first leader, guardian 1, holds lanes back for as long as it can without losing its term.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use commonware_p2p::{Recipients, Sender as _};
use commonware_runtime::{Clock as _, Supervisor as _};
use commonware_utils::sync::Mutex;

use super::{
    network::BULK,
    world::{ms, simulate},
};
use crate::{elapsed, wire::Bulk};

/// The leader looks at `lanes` after each of the `pauses` in turn, and takes the batches that are
/// `age` old. Returns the longest that one took to be ordered, if it has kept its term.
fn hold_back(lanes: &'static [usize], pauses: &[u64], age: u64) -> Option<Duration> {
    simulate(0, 7, async |world| {
        world.warm_up().await;
        let kept = Arc::new(Mutex::new(BTreeMap::new()));
        let (keep, clock) = (kept.clone(), world.context.child("censor"));
        world.network.links().tamper = Box::new(move |packet| {
            if (packet.to, packet.channel) != (1, BULK) {
                return true;
            }
            let Bulk::Push(batch, _) = borsh::from_slice(&packet.bytes).unwrap() else {
                return false;
            };
            let key = (packet.from, batch.signed.header.sequence);
            let mut keep = keep.lock();
            if !lanes.contains(&packet.from) || keep.remove(&key).is_some() {
                return true;
            }
            keep.insert(key, (clock.current(), packet.bytes.clone()));
            false
        });
        let end = world.context.current() + ms(6000);
        for pause in pauses.iter().cycle() {
            world.wait(*pause).await;
            let now = world.context.current();
            if world.leader(0) != 1 {
                return None;
            } else if now > end {
                break;
            }
            let all = kept.lock().clone();
            for ((author, _), (since, bytes)) in all {
                if elapsed(since, now) >= ms(age) {
                    let leader = Recipients::One(world.roster[1].clone());
                    world.network.port(author, BULK).send(leader, bytes, false);
                }
            }
        }
        Some(world.history().slowest)
    })
}

#[test]
fn a_censor_that_keeps_its_term_has_no_batch_take_a_second_and_a_half() {
    for (pause, age) in [(1200, 0), (1350, 0), (40, 1300)] {
        let slowest = hold_back(&[4], &[pause], age);
        assert!(slowest < Some(ms(1500)), "{slowest:?} with pauses of {pause} ms");
    }
}

#[test]
fn a_censor_that_keeps_its_term_has_no_batch_take_a_second() {
    let slowest = [1000, 1100, 1200].map(|pause| hold_back(&[4], &[pause], 0));
    harbormint_known_bug::fails(1319, "it is held for", || {
        assert!(slowest.iter().all(|it| *it < Some(ms(1000))), "it is held for {slowest:?}");
    });
}

/// It makes up for each long pause with a spell of good service.
#[test]
fn a_dawdler_that_keeps_its_term_has_no_batch_take_a_second() {
    for pause in [740, 850] {
        let slowest = hold_back(&[0, 2, 3, 4, 5, 6], &[pause, 40, 40, 40, 40, 40, 40], 0);
        assert!(slowest < Some(ms(1000)), "{slowest:?} with pauses of {pause} ms");
    }
}
