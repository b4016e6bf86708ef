use std::{collections::BTreeMap, ops::Range};

use super::*;

const CAPACITY_PER_MS: usize = 18;
const NETWORK_MS: u64 = 250;
const STRAIN_MS: u64 = 200;

/// A mint that is one queue behind a fixed delay, and is strained while that queue is long.
struct Model {
    throttle: Throttle,
    now_ms: u64,
    /// When each call in flight was let in.
    in_flight: VecDeque<u64>,
    delay_ms: u64,
    is_always_strained: bool,
    capacity_per_ms: usize,
    /// What the last call that was served took.
    latency_ms: u64,
}

#[derive(Default)]
struct Seen {
    served: usize,
    firsts_refused: usize,
    laters_admitted: usize,
    slowest_ms: u64,
}

impl Model {
    fn warm() -> Self {
        let (throttle, in_flight) = (Throttle::new(SystemTime::UNIX_EPOCH), VecDeque::new());
        let mut model = Self {
            throttle,
            now_ms: 0,
            in_flight,
            delay_ms: NETWORK_MS,
            is_always_strained: false,
            capacity_per_ms: CAPACITY_PER_MS,
            latency_ms: NETWORK_MS,
        };
        model.run(5_000, 15, 0, 0..0);
        model
    }

    /// A gateway whose first calls meet a stall, and which has only guessed the latency.
    /// With f dead, one busy guardian is strain.
    fn cold(delay_ms: u64, stall_ms: u64) -> Self {
        let mut model = Self { delay_ms, is_always_strained: true, ..Self::warm() };
        model.run(5_000, 0, 0, 0..0);
        model.throttle = Throttle::new(SystemTime::UNIX_EPOCH);
        model.latency_ms = NETWORK_MS;
        model.run(stall_ms, 15, 0, 0..stall_ms);
        model
    }

    /// Offers first tries, and tells the throttle what they take, as the event loop does.
    fn run_timed(&mut self, ms: u64, firsts: usize) -> Seen {
        let mut all = Seen::default();
        for _ in 0..ms {
            self.throttle.expect(Duration::from_millis(self.latency_ms));
            let seen = self.run(1, firsts, 0, 0..0);
            all.served += seen.served;
            all.firsts_refused += seen.firsts_refused;
            all.slowest_ms = all.slowest_ms.max(seen.slowest_ms);
        }
        all
    }

    /// Offers so many first and later tries in each millisecond. Serves none during `stall`.
    fn run(&mut self, ms: u64, firsts: usize, laters: usize, stall: Range<u64>) -> Seen {
        let mut seen = Seen::default();
        for tick in 0..ms {
            self.now_ms += 1;
            for (attempt, count) in [(Attempt::Later, laters), (Attempt::First, firsts)] {
                for _ in 0..count {
                    let is_in = self.throttle.admit(attempt, self.in_flight.len()).is_ok();
                    self.in_flight.extend(is_in.then_some(self.now_ms));
                    seen.firsts_refused += usize::from(!is_in && attempt == Attempt::First);
                    seen.laters_admitted += usize::from(is_in && attempt == Attempt::Later);
                }
            }
            let age_ms = self.in_flight.front().map_or(0, |at| self.now_ms - at);
            seen.slowest_ms = seen.slowest_ms.max(age_ms);
            let is_due = |at: &mut u64| *at + self.delay_ms <= self.now_ms;
            let capacity = if stall.contains(&tick) { 0 } else { self.capacity_per_ms };
            let served = (0..capacity).filter_map(|_| self.in_flight.pop_front_if(is_due));
            let served = served.inspect(|at| self.latency_ms = self.now_ms - at).count();
            seen.served += served;
            self.throttle.served(served);
            let now = SystemTime::UNIX_EPOCH + Duration::from_millis(self.now_ms);
            let is_strained = self.is_always_strained || age_ms > self.delay_ms + STRAIN_MS;
            self.throttle.observe(now, is_strained, self.in_flight.len());
        }
        seen
    }
}

#[test]
fn a_burst_keeps_the_mint_busy_and_quick_and_its_retries_take_only_spare_room() {
    let mut model = Model::warm();
    assert!(model.run(5_000, 36, 36, 0..0).served >= 4_700 * CAPACITY_PER_MS);
    let burst = model.run(25_000, 36, 36, 0..0);
    assert_eq!(burst.served, 25_000 * CAPACITY_PER_MS);
    assert!(burst.slowest_ms < 1_000, "{}", burst.slowest_ms);
    assert!(burst.laters_admitted > burst.served / (2 * FIRSTS_PER_LATER));

    model.run(1_000, 15, 36, 0..0);
    let after = model.run(20_000, 15, 36, 0..0);
    assert_eq!(after.firsts_refused, 0);
    assert!(after.slowest_ms < 500, "{}", after.slowest_ms);
    assert!(after.laters_admitted > 20_000 * 2, "{}", after.laters_admitted);

    let later_limit = model.throttle.later.calls;
    model.run(2_000, 15, 36, 0..600);
    assert!(model.throttle.later.calls <= later_limit, "strain must not make room for them");

    model.run(5_000, 15, 0, 0..0);
    assert_eq!((model.throttle.first.calls, model.throttle.later.calls), (None, None));
}

#[test]
fn the_first_moments_of_a_burst_wait_little_longer_than_the_rest() {
    let onset = Model::warm().run(3_000, 60, 0, 0..0);
    assert!(onset.slowest_ms < 1_600, "{}", onset.slowest_ms);
}

#[test]
fn a_far_mint_that_always_seems_strained_is_kept_busy() {
    let mut model = Model { delay_ms: 700, is_always_strained: true, ..Model::warm() };
    model.throttle.expect(Duration::from_millis(700));
    model.run(10_000, 36, 0, 0..0);
    assert_eq!(model.run(10_000, 36, 0, 0..0).served, 10_000 * CAPACITY_PER_MS);
}

/// With f dead, one busy guardian is strain. And a cold gateway has only guessed the latency.
#[test]
fn a_mint_that_is_slower_than_was_known_when_the_limit_came_is_not_starved() {
    let mut model = Model { delay_ms: 700, is_always_strained: true, ..Model::warm() };
    model.run(1_000, 0, 0, 0..0);
    model.throttle = Throttle::new(SystemTime::UNIX_EPOCH);
    model.run(1_200, 15, 0, 0..1_200);
    for _ in 0..200 {
        model.throttle.expect(Duration::from_millis(700));
        model.run(100, 15, 0, 0..0);
    }
    assert_eq!(model.run(10_000, 15, 0, 0..0).served, 10_000 * 15);
}

#[test]
fn a_cold_gateway_soon_lets_in_all_that_a_slow_mint_can_serve() {
    for (delay_ms, stall_ms) in [(600, 1_200), (700, 4_000), (1_000, 0), (1_150, 1_200)] {
        let mut model = Model::cold(delay_ms, stall_ms);
        model.run_timed(4_000, 15);
        assert_eq!(model.run_timed(10_000, 15).firsts_refused, 0, "{delay_ms}");
    }
}

/// What is served in 10 s, long after an overloaded mint has become slower without a stall.
fn served_once_slower(delay_ms: u64) -> usize {
    let mut model = Model { is_always_strained: true, ..Model::warm() };
    model.run_timed(10_000, 36);
    model.delay_ms = delay_ms;
    model.run_timed(20_000, 15);
    model.run_timed(10_000, 15).served
}

#[test]
fn a_mint_that_becomes_slower_under_a_limit_is_not_starved() {
    assert_eq!(served_once_slower(700), 10_000 * 15);
}

#[test]
fn nor_does_one_lose_any_of_its_rate_that_becomes_a_little_or_far_slower() {
    assert_eq!([600, 1_500].map(served_once_slower), [10_000 * 15; 2]);
    for delay_ms in (300..=1_500).step_by(30) {
        let served = served_once_slower(delay_ms);
        assert!(served >= 9_990 * 15, "{served} at {delay_ms}");
    }
}

/// Gateways at different distances feed one queue, which each could take for the length of its path.
#[test]
fn gateways_outbid_each_other_only_so_far_in_a_long_overload() {
    let delays_ms = [250, 300, 400, 550];
    let mut throttles = delays_ms.map(|_| Throttle::new(SystemTime::UNIX_EPOCH));
    let (mut queue, mut on_the_way) = (VecDeque::new(), delays_ms.map(|_| VecDeque::new()));
    let (mut in_flight, mut latencies_ms) = ([0; 4], delays_ms);
    let (mut served, mut waited_ms, mut slowest_ms) = (0, 0, 0);
    for now_ms in 0..300_000 {
        for gateway in [0, 1, 2, 3].repeat(if now_ms < 5_000 { 3 } else { 12 }) {
            if throttles[gateway].admit(Attempt::First, in_flight[gateway]).is_ok() {
                queue.push_back((gateway, now_ms));
                in_flight[gateway] += 1;
            }
        }
        for (gateway, at) in queue.drain(..queue.len().min(CAPACITY_PER_MS)) {
            on_the_way[gateway].push_back((now_ms + delays_ms[gateway], at));
        }
        let is_strained = queue.front().is_some_and(|(_, at)| now_ms > at + STRAIN_MS);
        for (gateway, throttle) in throttles.iter_mut().enumerate() {
            while let Some((_, at)) = on_the_way[gateway].pop_front_if(|(due, _)| *due <= now_ms) {
                throttle.served(1);
                (in_flight[gateway], latencies_ms[gateway]) = (in_flight[gateway] - 1, now_ms - at);
                (served, waited_ms) = (served + 1, waited_ms + now_ms - at);
                slowest_ms = slowest_ms.max(now_ms - at);
            }
            throttle.expect(Duration::from_millis(latencies_ms[gateway]));
            let now = SystemTime::UNIX_EPOCH + Duration::from_millis(now_ms);
            throttle.observe(now, is_strained, in_flight[gateway]);
        }
    }
    assert!(served >= 297_000 * CAPACITY_PER_MS as u64, "{served}");
    assert!(waited_ms / served < 1_750, "{}", waited_ms / served);
    assert!(slowest_ms < 2_600, "{slowest_ms}");
}

#[test]
fn a_lasting_fall_in_capacity_is_not_taken_for_a_longer_path() {
    let mut model = Model::warm();
    model.run_timed(10_000, 36);
    for capacity_per_ms in [12, CAPACITY_PER_MS].repeat(4) {
        model.capacity_per_ms = capacity_per_ms;
        assert!(model.run_timed(10_000, 36).slowest_ms < 1_000);
    }
}

#[test]
fn a_mint_whose_capacity_swings_in_overload_stays_quick() {
    let mut model = Model::warm();
    model.run_timed(10_000, 36);
    for capacity_per_ms in [12, CAPACITY_PER_MS].repeat(8) {
        model.capacity_per_ms = capacity_per_ms;
        assert!(model.run_timed(3_000, 36).slowest_ms < 1_000);
    }
}

/// Bug 581. Those who are turned away pause as a wallet does, and give up after 30 s.
#[test]
fn after_a_burst_only_its_own_crowd_is_turned_away_and_only_while_the_mint_is_full() {
    let (mut model, mut due, mut draw) = (Model::warm(), BTreeMap::<u64, Vec<_>>::new(), 0);
    for second in 0..40 {
        let (mut served, mut refused) = (0, Vec::new());
        for _ in 0..1_000 {
            let now = model.now_ms;
            let new = vec![(now, Attempt::First); if second < 8 { 80 } else { 5 }];
            for (began, attempt) in due.remove(&now).into_iter().flatten().chain(new) {
                let answer = model.throttle.admit(attempt, model.in_flight.len());
                let Err(Error::Busy { retry_after }) = answer else {
                    model.in_flight.push_back(now);
                    continue;
                };
                refused.push(attempt);
                let believed = if attempt == Attempt::First { 1_000 } else { 10_000 };
                let pause = (retry_after.as_millis() as u64).min(believed);
                draw += 7_919;
                let again = now + pause + draw % pause;
                if again < began + 30_000 {
                    due.entry(again).or_default().push((began, Attempt::Later));
                }
            }
            served += model.run_timed(1, 0).served;
        }
        if second >= 8 && !refused.is_empty() {
            assert!(!refused.contains(&Attempt::First), "in second {second}");
            assert!(served >= 900 * CAPACITY_PER_MS, "{served} in second {second}");
        }
    }
    assert!(due.is_empty() && model.throttle.later.calls.is_none());
}

#[test]
fn a_small_crowd_is_soon_called_back_however_long_the_overload_has_lasted() {
    let mut model = Model::warm();
    for (laters, hint) in [(2, OVERLOAD_HINT_MIN), (70, OVERLOAD_HINT_MAX), (2, OVERLOAD_HINT_MIN)]
    {
        model.run(10_000, 20, laters, 0..0);
        let refusal = model.throttle.admit(Attempt::First, usize::MAX);
        assert!(matches!(refusal, Err(Error::Busy { retry_after }) if retry_after == hint));
    }
}

#[test]
fn a_short_stall_turns_nobody_away() {
    for start in (0..500).step_by(50) {
        assert_eq!(Model::warm().run(10_000, 15, 0, start..start + 600).firsts_refused, 0);
    }
}

#[test]
fn a_stall_sends_nobody_away_for_longer_than_it_has_lasted() {
    let mut model = Model::warm();
    for lasted_ms in [3_000, 6_000] {
        model.run(3_000, 15, 0, 0..3_000);
        let refusal = model.throttle.admit(Attempt::First, model.in_flight.len());
        let Err(Error::Busy { retry_after }) = refusal else { panic!("{refusal:?}") };
        let hint_ms = retry_after.as_millis();
        assert!((lasted_ms / 3..=lasted_ms).contains(&hint_ms), "{hint_ms}");
    }
}

#[test]
fn slowness_without_strain_sets_no_limit_and_outgrows_an_old_one() {
    let mut model = Model::warm();
    model.delay_ms = 2_000;
    assert_eq!(model.run(20_000, 15, 0, 0..0).firsts_refused, 0);

    let mut model = Model::warm();
    model.run(10_000, 36, 0, 0..0);
    model.delay_ms = 2_000;
    model.run(10_000, 15, 0, 0..0);
    assert_eq!(model.run(10_000, 15, 0, 0..0).firsts_refused, 0);
}

#[test]
fn later_tries_find_the_spare_room_of_a_mint_that_has_become_slower() {
    let mut model = Model::warm();
    model.run(10_000, 36, 36, 0..0);
    model.delay_ms = 700;
    model.run(10_000, 5, 1, 0..0);
    model.run(10_000, 10, 1, 0..0);
    assert_eq!(model.run(5_000, 10, 1, 0..0).laters_admitted, 5_000);
}
