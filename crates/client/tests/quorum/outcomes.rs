//! Each way in which a request can end.

use std::sync::{Arc, Mutex};

use futures::{future::join_all, join};
use harbormint_client::{Answer, Direction, Error, Mint, Route};
use harbormint_crypto::bls::EncodedPoint;
use harbormint_protocol::{Query, Rejection, Reply, decode};

use crate::{
    exactly,
    fakes::Conduct,
    keys::{self, FEDERATION, damaged, request, rival},
    ms, simulate, simulate_with,
};

#[test]
fn a_lone_request_goes_to_one_guardian_and_is_watched_at_the_others() {
    simulate(async |scene| {
        assert!(scene.reissue(0, exactly(3)).await < ms(300));
        assert_eq!(scene.fakes.submits(), [3]);
        assert_eq!(scene.fakes.asked(|query| matches!(query, Query::Watch { .. })).len(), 6);
        assert_eq!(scene.fakes.asked(|_| true).len(), 7);
    });
}

#[test]
fn requests_share_frames_and_batches_and_take_turns_among_guardians() {
    let frames = Arc::new(Mutex::new(Vec::new()));
    let seen = frames.clone();
    let tap = move |_, direction, frame: &[u8]| {
        seen.lock().unwrap().push((direction, frame.to_vec()));
    };
    simulate_with(
        |config| config.tap = Some(Arc::new(tap)),
        async |scene| {
            scene.load(0..70, 0).await;
            assert!(scene.metric("quorum_batches_total") <= 3);
            let submits = scene.fakes.submits();
            assert!((0..7).all(|g| submits.iter().filter(|&&other| other == g).count() == 10));
        },
    );
    let frames = frames.lock().unwrap();
    let going = |way| frames.iter().filter(move |(to, _)| *to == way).map(|(_, frame)| frame);
    let queries = going(Direction::Sent).flat_map(|frame| decode::<Vec<Query>>(frame).unwrap());
    assert_eq!(queries.count(), 2 * 7 + 7 * 70, "each session begins with two queries");
    assert!(going(Direction::Sent).count() <= 14);
    assert!(going(Direction::Received).filter(|frame| decode::<Reply>(frame).is_ok()).count() >= 5);
}

#[test]
fn the_largest_requests_are_split_over_frames() {
    simulate(async |scene| {
        let request = keys::spend(0, 0, &[0; 256], &[0; 256]);
        let submit = |_| scene.quorum.submit_via(request.clone(), exactly(0));
        let answers = join_all((0..24).map(submit)).await;
        assert_eq!(scene.fakes.submits(), [0; 24]);
        assert!(answers.iter().all(|answer| *answer == answers[0]));
        assert!(answers[0].clone().unwrap().verify(
            &FEDERATION,
            &request.summary(),
            &mut keys::rng()
        ));
    });
}

#[test]
fn an_old_request_gets_the_same_signatures_with_any_two_guardians_dead() {
    simulate(async |scene| {
        let Ok(Answer::Issued(first)) = scene.submit(request(0), Route::Any).await else {
            panic!()
        };
        scene.fakes.set(0, Conduct::Dead);
        scene.fakes.set(3, Conduct::Dead);
        let Ok(Answer::Issued(again)) = scene.submit(request(0), Route::Any).await else {
            panic!()
        };
        let collected = scene.quorum.collect(request(0).summary()).await.unwrap();
        for later in [again, collected] {
            assert_eq!(
                (later.receipt.fact, &later.signatures),
                (first.receipt.fact, &first.signatures)
            );
        }
    });
}

#[test]
fn a_race_has_one_winner_and_a_replay_is_refused_without_being_ordered() {
    simulate(async |scene| {
        let answers =
            join!(scene.submit(request(0), exactly(1)), scene.submit(rival(0), exactly(2)));
        let loser = match answers {
            (Ok(Answer::Issued(_)), Ok(Answer::Refused(_))) => rival(0),
            (Ok(Answer::Refused(_)), Ok(Answer::Issued(_))) => request(0),
            other => panic!("{other:?}"),
        };
        scene.sleep(100).await;
        scene.fakes.state().stalled = true;
        assert!(matches!(scene.submit(loser, Route::Any).await, Ok(Answer::Refused(_))));
        assert_eq!(scene.fakes.submits().len(), 3);
        assert_eq!(scene.convicted(), []);
    });
}

#[test]
fn a_damaged_copy_fails_alone_whichever_comes_first() {
    simulate(async |scene| {
        for (number, sound_after_ms, damaged_after_ms) in [(0, 0, 10), (1, 10, 0), (2, 0, 0)] {
            let sound = async {
                scene.sleep(sound_after_ms).await;
                scene.reissue(number, exactly(4)).await
            };
            let twin = async {
                scene.sleep(damaged_after_ms).await;
                scene.submit(damaged(&request(number)), exactly(4)).await
            };
            let (took, twin) = join!(sound, twin);
            assert!(took < ms(300));
            assert_eq!(twin, Err(Rejection::BadWitness.into()));
        }
    });
}

#[test]
fn what_is_plainly_bad_never_reaches_a_guardian() {
    simulate(async |scene| {
        let unbalanced = keys::spend(0, 0, &[1], &[2]);
        assert_eq!(scene.submit(unbalanced, Route::Any).await, Err(Rejection::Unbalanced.into()));
        let mut summary = request(0).summary();
        summary.terms.keyset.0[0] ^= 1;
        assert_eq!(scene.quorum.collect(summary).await, Err(Rejection::UnknownKeyset.into()));
        assert!(scene.fakes.state().queries.is_empty());
    });
}

#[test]
fn overload_is_refused_at_once_and_a_caller_who_leaves_makes_room() {
    simulate_with(
        |config| config.calls_max = 2,
        async |scene| {
            scene.fakes.state().stalled = true;
            let mut waiting = Box::pin(scene.load(0..2, 0));
            futures::future::select(&mut waiting, Box::pin(scene.sleep(100))).await;
            let third = futures::FutureExt::now_or_never(scene.submit(request(2), Route::Any));
            assert!(matches!(third, Some(Err(Error::Busy { .. }))));

            drop(waiting);
            scene.fakes.state().stalled = false;
            scene.sleep(50).await;
            scene.reissue(2, Route::Any).await;
        },
    );
}

#[test]
fn without_an_outcome_in_time_it_is_unknown() {
    simulate_with(
        |config| config.timeout = ms(5_000),
        async |scene| {
            scene.fakes.state().stalled = true;
            let (submitted, collected) =
                join!(scene.quorum.submit(request(0)), scene.quorum.collect(request(1).summary()));
            assert!(matches!(submitted, Err(Error::Unknown(_))));
            assert!(matches!(collected, Err(Error::Unknown(_))));
        },
    );
}

#[test]
fn a_wallet_sees_through_a_doctored_answer() {
    simulate(async |scene| {
        let Ok(Answer::Issued(issued)) = scene.submit(request(0), Route::Any).await else {
            panic!()
        };
        let refused = scene.submit(rival(0), Route::Any).await.unwrap();
        let passes =
            |answer: Answer| answer.verify(&FEDERATION, &request(0).summary(), &mut keys::rng());
        assert!(!passes(refused));

        let changes: [fn(&mut harbormint_client::Issued); 5] = [
            |issued| issued.signatures.swap(0, 1),
            |issued| issued.signatures.truncate(1),
            |issued| issued.signatures.push(EncodedPoint([0; 96])),
            |issued| issued.receipt.attestations.truncate(4),
            |issued| issued.receipt.fact.position.0 += 1,
        ];
        for change in changes {
            let mut issued = issued.clone();
            change(&mut issued);
            assert!(!passes(Answer::Issued(issued)));
        }
    });
}

#[test]
fn one_seed_gives_one_trace() {
    let run = || {
        simulate_with(
            |_| (),
            async |scene| {
                scene.fakes.set(1, Conduct::WrongShares(1));
                scene.fakes.set(2, Conduct::Mute);
                scene.load(0..20, 10).await;
            },
        )
    };
    assert_eq!(run(), run());
}
