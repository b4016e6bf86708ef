use super::{model::Model, *};

const CAPACITY_PER_MS: usize = 18;

/// A mint whose guardians are far away, and whose answers come in waves.
fn far() -> Model {
    let mut model = Model::cold();
    (model.delay_ms, model.block_ms) = (450, 160);
    model.run(5_000, 15);
    model
}

#[test]
fn a_burst_keeps_the_mint_busy_and_quick_and_its_retries_take_only_spare_room() {
    for (mut model, burst_ms_max, after_ms_max) in
        [(Model::warm(), 1_000, 550), (far(), 1_100, 750)]
    {
        assert!(model.run(5_000, 36).served >= 4_700 * CAPACITY_PER_MS);
        let burst = model.run(25_000, 36);
        assert!(burst.served >= 24_800 * CAPACITY_PER_MS, "{burst:?}");
        assert!(burst.slowest_ms < burst_ms_max, "{burst:?}");
        assert!(burst.laters_served > burst.served / (2 * FIRSTS_PER_LATER));
        assert_eq!(u128::from(burst.longest_hint_ms), OVERLOAD_HINT_MAX.as_millis());

        model.run(3_000, 12);
        let after = model.run(20_000, 12);
        assert_eq!(after.firsts_refused, 0);
        assert!(after.slowest_ms < after_ms_max && after.laters_served > 20_000 * 5, "{after:?}");

        model.run(15_000, 12);
        assert!(model.gateways.iter().all(|it| it.throttle.first.or(it.throttle.later).is_none()));
    }
}

#[test]
fn the_first_moments_of_a_burst_wait_little_longer_than_the_rest() {
    for mut model in [Model::warm(), far()] {
        let onset = model.run(4_000, 60);
        assert!(onset.slowest_ms < 1_600, "{onset:?}");
    }
}

#[test]
fn a_stall_makes_no_room_for_the_crowd_that_a_burst_has_left() {
    let mut model = Model::warm();
    model.run(20_000, 36);
    model.run(3_000, 12);
    model.run_stalled(2_500, 12, 0..600);
    let after = model.run(3_000, 12);
    assert!(after.slowest_ms < 550, "{after:?}");
}

#[test]
fn a_far_mint_that_always_seems_busy_is_kept_so() {
    let mut model = Model::warm();
    (model.delay_ms, model.reported_ms) = (700, |_, _| 1_000);
    model.run(10_000, 36);
    assert!(model.run(10_000, 36).served >= 9_900 * CAPACITY_PER_MS);
}

#[test]
fn a_mint_that_takes_over_a_second_is_kept_busy_with_short_queues() {
    let mut model = Model::warm();
    model.delay_ms = 1_200;
    model.run(10_000, 36);
    let burst = model.run(10_000, 36);
    assert!(burst.served >= 9_800 * CAPACITY_PER_MS && burst.slowest_ms < 1_500, "{burst:?}");
}

#[test]
fn a_slow_guardian_that_every_quorum_needs_costs_nothing_that_can_be_served() {
    let standing = |_, queue_ms| queue_ms + 200;
    let in_waves = |now_ms, queue_ms| if now_ms % 1_000 < 200 { 500 } else { queue_ms };
    for reported_ms in [standing, in_waves] {
        let mut model = far();
        model.reported_ms = reported_ms;
        assert_eq!(model.run(10_000, 17).firsts_refused, 0);
        assert!(model.run(10_000, 36).served >= 9_700 * CAPACITY_PER_MS);
    }
}

#[test]
fn guardians_that_seem_busy_in_the_first_second_of_a_load_turn_nobody_away() {
    let mut model = Model::cold();
    (model.delay_ms, model.block_ms) = (450, 160);
    model.reported_ms = |now_ms, queue_ms| if now_ms < 1_000 { 1_000 } else { queue_ms };
    assert_eq!(model.run(5_000, 17).firsts_refused, 0);
}

#[test]
fn a_cold_start_is_soon_worked_off() {
    let mut model = Model::cold();
    for capacity_per_ms in [1, 2, 4, 8, CAPACITY_PER_MS] {
        model.capacity_per_ms = capacity_per_ms;
        model.run(400, 15);
    }
    model.run(1_000, 15);
    let rest = model.run(10_000, 15);
    assert_eq!((rest.firsts_refused, rest.gave_up, model.crowd()), (0, 0, 0));
}

#[test]
fn only_a_queue_that_lasts_lowers_the_limit() {
    let served = |reported_ms| {
        let mut model = Model::warm();
        model.delay_ms = 1_200;
        model.run(5_000, 36);
        model.reported_ms = reported_ms;
        model.run(5_000, 36).served
    };
    assert!(served(|_, _| 250) < 4_000 * CAPACITY_PER_MS);
    let in_waves = served(|now_ms, _| [0, 50, 250, 50][now_ms as usize / 100 % 4]);
    assert!(in_waves >= 4_750 * CAPACITY_PER_MS, "{in_waves}");
}

#[test]
fn a_short_stall_turns_nobody_away() {
    for start in (0..25).step_by(5) {
        assert_eq!(Model::warm().run_stalled(6_000, 15, start..start + 600).firsts_refused, 0);
    }
}

#[test]
fn a_stall_sends_nobody_away_for_longer_than_it_has_lasted() {
    let mut model = Model::warm();
    for lasted_ms in [3_000, 6_000] {
        let hint_ms = model.run_stalled(3_000, 15, 0..3_000).longest_hint_ms;
        assert!((lasted_ms / 3..=lasted_ms).contains(&hint_ms), "{hint_ms}");
    }
    assert!(model.run(5_000, 15).served >= 4_500 * CAPACITY_PER_MS);
}

#[test]
fn slowness_without_a_queue_sets_no_limit_and_outgrows_an_old_one() {
    let mut model = Model::warm();
    model.delay_ms = 2_000;
    assert_eq!(model.run(20_000, 15).firsts_refused, 0);

    let mut model = Model::warm();
    model.run(10_000, 36);
    model.delay_ms = 2_000;
    model.run(10_000, 15);
    let slow = model.run(10_000, 15);
    assert!(slow.firsts_refused == 0 && slow.laters_served > 10_000 * 2, "{slow:?}");
}

#[test]
fn those_who_were_turned_away_soon_get_the_spare_room_of_a_mint_that_has_become_slower() {
    let mut model = Model::warm();
    model.run(20_000, 36);
    model.delay_ms = 700;
    model.run(5_000, 3);
    assert!(model.run(2_000, 3).laters_served >= 2_000 * 12);
}

#[test]
fn a_clock_that_is_set_back_lifts_the_limit_until_it_is_needed_again() {
    let mut model = Model::warm();
    model.run(3_000, 36);
    let throttle = &mut model.gateways[0].throttle;
    throttle.observe(UNIX_EPOCH, Duration::ZERO);
    assert_eq!(throttle.limit(), None);
    model.run(2_000, 36);
    assert!(model.gateways[0].throttle.limit().is_some());
}
