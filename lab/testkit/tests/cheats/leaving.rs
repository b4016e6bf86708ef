//! Guardians that hand over before they stop.

use std::time::Duration;

use futures::future::join;

use crate::world::{World, simulate};

const STEP: Duration = Duration::from_millis(5);

/// Has `guardian` begin to leave, and waits until it may stop.
async fn leave(world: &World, guardian: u8) {
    let departure = world.departure(guardian);
    departure.begin();
    for _ in 0..200 {
        world.sleep(STEP).await;
        if departure.is_complete() {
            return;
        }
    }
    panic!("guardian {guardian} has not handed over within a second");
}

#[test]
fn a_leader_leaves_behind_no_term_and_no_request_and_admits_no_more() {
    simulate(4, async |world| {
        for _ in 0..3 {
            let leaver = world.leader();
            let admitted = || world.requests_at(leaver, "admitted");
            let hand_over = async {
                let before = admitted();
                while admitted() < before + 3 {
                    world.sleep(STEP).await;
                }
                leave(world, leaver).await;
                assert_ne!(world.status(leaver).leader.unwrap().0, leaver);
            };
            join(world.deposit(100), hand_over).await;
            let turned_away = world.requests_at(leaver, "turned_away");
            world.pay_via(leaver).await;
            assert!(world.requests_at(leaver, "turned_away") > turned_away);
            world.stop(leaver);
            world.pay_promptly(2).await;
            world.start(leaver);
            world.wait_until_live().await;
        }
        world.assert_convicted(&[]).await;
    });
}

#[test]
fn a_guardian_does_not_leave_while_a_request_waits_in_its_lane() {
    simulate(4, async |world| {
        let leaver = (world.leader() + 1) % 4;
        let admitted = || world.requests_at(leaver, "admitted");
        let hand_over = async {
            let before = admitted();
            while admitted() == before {
                world.sleep(Duration::from_millis(1)).await;
            }
            let accepted = world.requests_at(leaver, "accepted");
            leave(world, leaver).await;
            assert!(world.requests_at(leaver, "accepted") > accepted);
        };
        join(world.spend_via(leaver), hand_over).await;
    });
}

#[test]
fn all_may_leave_at_once_and_come_back() {
    simulate(4, async |world| {
        (0..4).for_each(|guardian| world.departure(guardian).begin());
        world.sleep(Duration::from_secs(3)).await;
        (0..4).for_each(|guardian| world.stop(guardian));
        (0..4).for_each(|guardian| world.start(guardian));
        world.wait_until_live().await;
        world.pay_promptly(2).await;
        world.assert_convicted(&[]).await;
    });
}
