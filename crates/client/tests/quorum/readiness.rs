//! Guardians that call themselves ready, while requests show that nobody is served.

use futures::future::{Either, select};
use harbormint_client::{Config, Route};

use crate::{Scene, fakes::Conduct, keys, ms, simulate_with};

fn as_gateway(test: impl AsyncFnOnce(&Scene)) {
    let adjust = |config: &mut Config| (config.asks_ready, config.hold) = (true, ms(1_600));
    simulate_with(adjust, test);
}

/// A member asks, and leaves unserved within five seconds.
async fn ask_in_vain(scene: &Scene) {
    let submit = Box::pin(scene.submit(keys::request(0), Route::Any));
    let first = select(submit, Box::pin(scene.sleep(4_900))).await;
    assert!(!matches!(first, Either::Left((Ok(_), _))));
}

/// All disks are short, except perhaps that of guardian 0.
async fn leave_room_to_one(scene: &Scene, conduct: Conduct) {
    (1..7).for_each(|guardian| scene.fakes.set(guardian, Conduct::OnlySigns));
    scene.fakes.set(0, conduct);
    scene.sleep(4_000).await;
}

#[test]
fn a_claim_of_room_counts_no_more_once_a_request_has_come_to_nothing() {
    for conduct in [Conduct::Censors, Conduct::Busy, Conduct::Rejects, Conduct::Refuses] {
        as_gateway(async |scene| {
            leave_room_to_one(scene, conduct).await;
            ask_in_vain(scene).await;
            assert_eq!(scene.quorum.admitting(), 0, "{conduct:?}");
            scene.sleep(20_000).await;
            assert_eq!(scene.quorum.admitting(), 0, "{conduct:?}");
            scene.fakes.set(3, Conduct::Honest);
            scene.sleep(1_000).await;
            assert_eq!(scene.quorum.admitting(), 1);
        });
    }
}

#[test]
fn the_one_guardian_with_room_counts_whatever_strangers_send_and_again_after_a_busy_spell() {
    as_gateway(async |scene| {
        leave_room_to_one(scene, Conduct::Busy).await;
        ask_in_vain(scene).await;
        scene.fakes.set(0, Conduct::Honest);
        scene.sleep(31_000).await;
        assert_eq!(scene.quorum.admitting(), 1);
        for request in
            [keys::request(1), keys::damaged(&keys::request(2)), keys::rival(1), keys::request(1)]
        {
            let _ = scene.submit(request, Route::Any).await;
            scene.sleep(4_000).await;
            assert_eq!((scene.quorum.admitting(), scene.quorum.ready()), (1, 7));
        }
    });
}

#[test]
fn missing_or_bad_shares_close_the_mint_until_they_come_though_nobody_asks_any_more() {
    for conduct in [Conduct::WithholdsShares(1), Conduct::WrongShares(1), Conduct::TooFewShares] {
        for mended in [0, 2] {
            as_gateway(async |scene| {
                (0..2).for_each(|guardian| scene.fakes.set(guardian, conduct));
                scene.load(1..10, 1_000).await;
                assert_eq!(scene.quorum.ready(), 7);
                scene.fakes.set(2, Conduct::Dead);
                ask_in_vain(scene).await;
                assert_eq!(scene.quorum.ready(), 4, "{conduct:?}");
                scene.sleep(35_000).await;
                assert_eq!(scene.quorum.ready(), 4, "{conduct:?}");
                scene.fakes.set(mended, Conduct::Honest);
                scene.sleep(3_000).await;
                assert!(scene.quorum.ready() >= 5, "{conduct:?}");
            });
        }
    }
}
