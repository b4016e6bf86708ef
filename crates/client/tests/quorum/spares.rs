//! A busy client has a request's five verifiers make shares, and the other two only when it must.

use std::collections::{BTreeMap, BTreeSet};

use harbormint_protocol::Query;

use crate::{Scene, fakes::Conduct, keys::FEDERATION, ms, simulate};

const SPARES_ASKED: &str = "quorum_spares_asked_total";

/// For each request since the last call: who was handed it first, and all who had to make its shares.
fn take_asked(scene: &Scene) -> Vec<(usize, BTreeSet<usize>)> {
    let mut asked = BTreeMap::<_, (Option<usize>, BTreeSet<usize>)>::new();
    let mut state = scene.fakes.state();
    for (guardian, query) in std::mem::take(&mut state.queries) {
        if let Query::Submit(request) = query {
            asked.entry(request.id(FEDERATION.id())).or_default().0.get_or_insert(guardian);
        }
    }
    for (guardian, id) in std::mem::take(&mut state.signed) {
        asked.entry(id).or_default().1.insert(guardian);
    }
    asked.into_values().filter_map(|(holder, all)| Some((holder?, all))).collect()
}

/// How many requests went to just the holder and the next four that are not `out`.
fn asked_in_turn(scene: &Scene, out: &[usize]) -> usize {
    let is_in_turn = |(holder, asked): &(usize, BTreeSet<usize>)| {
        let in_turn = (0..7).map(|step| (holder + step) % 7).filter(|it| !out.contains(it));
        *asked == in_turn.take(5).chain([*holder]).collect()
    };
    take_asked(scene).into_iter().filter(is_in_turn).count()
}

#[test]
fn the_five_that_verify_a_lane_sign_it_and_a_few_requests_go_to_all() {
    simulate(async |scene| {
        assert!(scene.load(0..200, 2).await.iter().all(|took| *took < ms(320)));
        assert!((160..=170).contains(&asked_in_turn(scene, &[])));
        scene.fakes.set(3, Conduct::Dead);
        scene.sleep(10).await;
        assert!(scene.load(200..400, 2).await.iter().all(|took| *took < ms(320)));
        assert!(asked_in_turn(scene, &[3]) >= 160);
        assert_eq!(scene.metric(SPARES_ASKED), 0);
    });
}

#[test]
fn two_that_are_silent_withhold_or_lie_are_replaced_and_return_when_they_recover() {
    for conduct in [Conduct::Mute, Conduct::WithholdsShares(1), Conduct::WrongShares(1)] {
        simulate(async |scene| {
            [5, 6].into_iter().for_each(|guardian| scene.fakes.set(guardian, conduct));
            let took = scene.load(0..200, 4).await;
            let slowest = if conduct == Conduct::Mute { 800 } else { 450 };
            assert!(took.iter().all(|took| *took < ms(slowest)), "{conduct:?}: {took:?}");
            take_asked(scene);
            let took = scene.load(200..300, 4).await;
            assert!(took.iter().all(|took| *took < ms(320)), "{conduct:?}: {took:?}");
            assert!(asked_in_turn(scene, &[5, 6]) >= 60, "{conduct:?}");

            [5, 6].into_iter().for_each(|guardian| scene.fakes.set(guardian, Conduct::Honest));
            scene.load(300..340, 1_000).await;
            take_asked(scene);
            scene.load(340..440, 4).await;
            assert!(asked_in_turn(scene, &[]) >= 60, "{conduct:?}");
        });
    }
}

#[test]
fn a_share_that_is_rarely_withheld_costs_only_its_request_a_round_trip() {
    simulate(async |scene| {
        [1, 2].into_iter().for_each(|it| scene.fakes.set(it, Conduct::WithholdsShares(25)));
        let took = scene.load(0..300, 2).await;
        assert!(took.iter().all(|took| *took < ms(450)), "{took:?}");
        assert!((1..=12).contains(&scene.metric(SPARES_ASKED)));
    });
}

#[test]
fn guardians_at_unequal_distances_bring_no_lasting_extra_work() {
    simulate(async |scene| {
        scene.fakes.state().delay = [10, 160, 20, 140, 30, 120, 100].map(ms);
        scene.load(0..200, 4).await;
        let before = scene.metric(SPARES_ASKED);
        scene.load(200..400, 4).await;
        assert!(scene.metric(SPARES_ASKED) <= before + 4);
    });
}

#[test]
fn two_liars_whose_errors_cancel_are_named_under_load_too() {
    simulate(async |scene| {
        // Among the first five, their coefficients are -10 and 10. Only those five are prompt.
        scene.fakes.state().delay = [10, 10, 10, 10, 10, 300, 300].map(ms);
        scene.load(0..200, 4).await;
        scene.sleep(1_000).await;
        [1, 2].into_iter().for_each(|guardian| scene.fakes.set(guardian, Conduct::OffByOne));
        scene.load(200..300, 4).await;
        scene.sleep(500).await;
        assert_eq!(scene.convicted(), [(1, "bad_share"), (2, "bad_share")]);
    });
}

#[test]
fn a_guardian_whose_shares_are_always_late_is_handed_no_requests_either() {
    simulate(async |scene| {
        scene.fakes.state().delay[3] = ms(140);
        scene.load(0..200, 4).await;
        take_asked(scene);
        scene.load(200..300, 4).await;
        assert!(!scene.fakes.submits().contains(&3));
        assert!(asked_in_turn(scene, &[3]) >= 60);
    });
}
