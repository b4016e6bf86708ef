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
