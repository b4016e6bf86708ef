//! Guardians that fail, and a mint that stalls. An undisturbed request takes about 250 ms.

use std::sync::Arc;

use futures::{future::join_all, join};
use harbormint_client::{Error, Route};
use harbormint_protocol::{Account, Amount, GuardianId, Payout, Request};

use crate::{exactly, fakes::Conduct, keys::request, ms, simulate, simulate_with};

#[test]
fn a_guardian_that_disconnects_loses_its_requests_at_once() {
    simulate(async |scene| {
        scene.fakes.set(2, Conduct::Mute);
        let die = async {
            scene.sleep(20).await;
            scene.fakes.set(2, Conduct::Dead);
        };
        let (took, ()) = join!(scene.reissue(0, exactly(2)), die);
        assert!(took < ms(320), "{took:?}");
    });
}

#[test]
fn a_lone_request_gets_past_any_two_obstacles_and_convicts_nobody() {
    use Conduct::{Busy, Censors, Mute, Rejects};
    for (conduct, within_ms) in [(Mute, 700), (Censors, 700), (Busy, 350), (Rejects, 350)] {
        simulate(async |scene| {
            scene.fakes.set(2, conduct);
            let took = scene.reissue(0, exactly(2)).await;
            assert!(took < ms(within_ms), "{conduct:?}: {took:?}");

            scene.fakes.set(3, conduct);
            for number in 1..8 {
                assert!(scene.reissue(number, Route::Any).await < ms(2 * within_ms));
            }
            assert_eq!(scene.convicted(), []);
        });
    }
}

#[test]
fn under_load_silent_guardians_are_avoided_until_they_recover() {
    simulate(async |scene| {
        scene.fakes.set(2, Conduct::Mute);
        scene.fakes.set(5, Conduct::Censors);
        let took = scene.load(0..300, 5).await;
        assert!(took.iter().all(|took| *took < ms(750)), "{took:?}");
        assert!(took[100..].iter().all(|took| *took < ms(300)), "{took:?}");
        assert!(scene.reissue(300, Route::Prefer(GuardianId(2))).await < ms(300));

        scene.fakes.set(2, Conduct::Honest);
        scene.load(301..400, 50).await;
        assert!(scene.fakes.submits().iter().rev().take(7).any(|guardian| *guardian == 2));
        assert_eq!(scene.convicted(), []);
    });
}

#[test]
fn a_burst_that_all_went_to_a_censor_is_rescued() {
    simulate(async |scene| {
        scene.fakes.set(2, Conduct::Censors);
        let took = join_all((0..200).map(|number| scene.reissue(number, exactly(2)))).await;
        assert!(took.iter().all(|took| *took < ms(1_000)), "{took:?}");
    });
}

#[test]
fn a_stall_brings_no_storm_of_retries() {
    simulate(async |scene| {
        scene.fakes.state().stalled = true;
        let resume = async {
            scene.sleep(3_000).await;
            scene.fakes.state().stalled = false;
        };
        join!(scene.load(0..400, 5), resume);
        assert!(scene.fakes.submits().len() < 500, "{}", scene.fakes.submits().len());
    });
}

#[test]
fn a_busy_mint_is_tried_at_three_guardians_and_its_hint_passed_on() {
    simulate(async |scene| {
        (0..7).for_each(|guardian| scene.fakes.set(guardian, Conduct::Busy));
        let answer = scene.submit(request(0), Route::Any).await;
        assert_eq!(answer, Err(Error::Busy { retry_after: ms(250) }));
        assert_eq!(scene.fakes.submits().len(), 3);
    });
}

#[test]
fn a_gateway_holds_requests_while_the_guardians_are_busy_but_not_for_long() {
    simulate_with(
        |config| config.hold = ms(1_000),
        async |scene| {
            let set_all = |conduct| (0..7).for_each(|guardian| scene.fakes.set(guardian, conduct));
            set_all(Conduct::Busy);
            let recover = async {
                scene.sleep(500).await;
                set_all(Conduct::Honest);
            };
            join!(scene.load(0..100, 5), recover);
            assert!(scene.fakes.submits().len() < 200, "{}", scene.fakes.submits().len());

            set_all(Conduct::Busy);
            let answer = scene.submit(request(100), Route::Any).await;
            assert!(matches!(answer, Err(Error::Busy { .. })));
        },
    );
}

#[test]
fn two_guardians_that_claim_to_be_busy_cannot_set_a_limit_and_three_can() {
    for busy in [2, 3] {
        simulate(async |scene| {
            (0..busy).for_each(|guardian| scene.fakes.set(guardian, Conduct::Busy));
            let load = join_all((0..300).map(async |number| {
                scene.sleep(u64::from(number) * 10).await;
                let _ = scene.submit(request(number), Route::Any).await;
                scene.metric("quorum_limit")
            }));
            assert_eq!(load.await.iter().any(|limit| *limit > 0), busy == 3);
        });
    }
}

#[test]
fn three_full_links_set_a_limit_but_not_two_nor_links_that_are_only_long() {
    for (full, usual_ms) in [(2, 40), (3, 40), (0, 900)] {
        simulate_with(
            |config| config.hold = ms(1_000),
            async |scene| {
                scene.fakes.state().delay = [ms(usual_ms); 7];
                let fill = async {
                    let mut is_limited = false;
                    for _ in 0..30 {
                        scene.sleep(100).await;
                        scene.fakes.state().delay[..full].iter_mut().for_each(|it| *it += ms(50));
                        is_limited |= scene.metric("quorum_limit") > 0;
                    }
                    is_limited
                };
                assert_eq!(join!(scene.load(0..100, 30), fill).1, full == 3);
            },
        );
    }
}

#[test]
fn redemptions_that_find_no_room_are_told_so_and_hold_up_no_reissue() {
    simulate_with(
        |config| config.hold = ms(1_000),
        async |scene| {
            (0..7).for_each(|guardian| scene.fakes.set(guardian, Conduct::NoPayoutRoom));
            join_all((0..300).map(async |number| {
                scene.sleep(u64::from(number) * 10).await;
                let (answer, took) = join!(
                    scene.submit(redemption(1_000 + number), Route::Any),
                    scene.reissue(number, Route::Any)
                );
                assert_eq!(answer, Err(Error::PayoutsBacklogged));
                assert!(took < ms(400), "{took:?}");
                assert_eq!(scene.metric("quorum_limit"), 0);
            }))
            .await;
        },
    );
}

#[test]
fn a_redemption_goes_on_to_a_guardian_that_has_room() {
    simulate(async |scene| {
        (0..4).for_each(|guardian| scene.fakes.set(guardian, Conduct::NoPayoutRoom));
        for number in 0..7 {
            scene.submit(redemption(number), exactly(0)).await.unwrap();
        }
    });
}

fn redemption(number: u32) -> Arc<Request> {
    let mut request = Request::clone(&request(number));
    request.terms.outputs.pop();
    request.terms.payout = Some(Payout { account: Account([7; 32]), amount: Amount(1) });
    request.into()
}

#[test]
fn under_a_lasting_delay_of_5_s_requests_complete_and_retries_die_down() {
    simulate(async |scene| {
        // Questions arrive at once here, so replies take the whole round trip.
        scene.fakes.state().delay = [ms(10_000); 7];
        scene.fakes.state().ordering = ms(20_000);
        scene.load(0..100, 1_000).await;
        let before = scene.fakes.submits().len();
        scene.load(100..150, 1_000).await;
        let submits = scene.fakes.submits().len() - before;
        assert!(submits <= 60, "{submits}");
        assert_eq!(scene.convicted(), []);
    });
}

#[test]
fn questions_are_put_again_in_new_sessions() {
    simulate(async |scene| {
        scene.fakes.state().ordering = ms(1_000);
        let restart = async {
            scene.sleep(100).await;
            for conduct in [Conduct::Dead, Conduct::Honest] {
                (0..7).for_each(|guardian| scene.fakes.set(guardian, conduct));
            }
        };
        let (took, ()) = join!(scene.reissue(0, Route::Any), restart);
        assert!(took < ms(1_200), "{took:?}");
    });
}

#[test]
fn with_three_guardians_dead_members_are_told_so_and_service_returns_unaided() {
    simulate(async |scene| {
        let die = async {
            scene.sleep(20).await;
            (0..3).for_each(|guardian| scene.fakes.set(guardian, Conduct::Dead));
        };
        let (under_way, ()) = join!(scene.submit(request(0), Route::Any), die);
        assert!(matches!(under_way, Err(Error::Unknown(_))));
        assert!(matches!(scene.submit(request(1), Route::Any).await, Err(Error::Busy { .. })));

        scene.sleep(30_000).await;
        scene.fakes.set(1, Conduct::Honest);
        scene.sleep(1_100).await;
        scene.load(0..2, 0).await;
    });
}

#[test]
fn an_idle_session_is_kept_and_a_silent_one_replaced() {
    simulate(async |scene| {
        scene.fakes.set(4, Conduct::Mute);
        let mut fewest = 7;
        for _ in 0..2_500 {
            scene.sleep(10).await;
            fewest = fewest.min(scene.quorum.connected());
        }
        assert_eq!((fewest, scene.quorum.connected()), (6, 7));
    });
}

/// New sessions get no requests, but only as long as others take them.
#[test]
fn requests_get_past_two_obstacles_among_the_five_older_sessions() {
    use Conduct::{Busy, Censors, Mute, Rejects};
    for conduct in [Mute, Censors, Busy, Rejects] {
        simulate(async |scene| {
            scene.sleep(4_000).await;
            for state in [Conduct::Dead, Conduct::Honest] {
                (0..2).for_each(|guardian| scene.fakes.set(guardian, state));
            }
            scene.sleep(200).await;
            (2..4).for_each(|guardian| scene.fakes.set(guardian, conduct));
            let took = scene.load(0..400, 5).await;
            assert!(took.iter().all(|took| *took < ms(1_100)), "{conduct:?}: {took:?}");
            assert!(took[100..].iter().all(|took| *took < ms(400)), "{conduct:?}: {took:?}");
            assert!(scene.fakes.submits().iter().all(|guardian| *guardian >= 2));

            (2..7).for_each(|guardian| scene.fakes.set(guardian, Conduct::Honest));
            assert!(scene.reissue(400, exactly(0)).await < ms(300));
            assert_eq!(scene.fakes.submits().last(), Some(&0));
        });
    }
}

#[test]
fn sessions_that_end_in_turn_hold_up_no_request() {
    for (guardians, gap_ms) in [(7, 300), (7, 1_600), (2, 100)] {
        simulate(async |scene| {
            let restart = async {
                for turn in 0..8_000 / gap_ms {
                    scene.sleep(gap_ms).await;
                    for state in [Conduct::Dead, Conduct::Honest] {
                        scene.fakes.set(turn as usize % guardians, state);
                    }
                }
            };
            let (took, ()) = join!(scene.load(0..400, 20), restart);
            assert!(took.iter().all(|took| *took < ms(600)), "{guardians}, {gap_ms}: {took:?}");
        });
    }
}
