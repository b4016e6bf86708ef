use std::cell::RefCell;

use futures::future::pending;
use tokio::time::sleep;

use super::*;

const GATEWAYS: usize = 4;

/// When each try was made, in seconds, if all of three routes fail with `error`.
async fn tries(error: harbormint_client::Error) -> Vec<(f64, Attempt)> {
    let (began, tries) = (Instant::now(), RefCell::new(Vec::new()));
    let fail = |_: &(), attempt| {
        tries.borrow_mut().push((began.elapsed().as_secs_f64(), attempt));
        std::future::ready(Err::<(), _>(error.clone().into()))
    };
    let routes = Routes::new(Party::Mint, vec![(); 3]);
    assert!(routes.ask_counting(Duration::from_secs(30), fail).await.is_err());
    tries.into_inner()
}

#[tokio::test(start_paused = true)]
async fn a_busy_mint_is_asked_rarely_and_told_that_it_is_not_the_first_try() {
    let busy = harbormint_client::Error::Busy { retry_after: Duration::MAX };
    let (one, other) = (tries(busy.clone()).await, tries(busy).await);
    assert!((3..=5).contains(&one.len()) && one[1].0 < 2.01, "{one:?}");
    assert_eq!(one[0], (0.0, Attempt::First));
    assert!(one[1..].iter().all(|(_, attempt)| *attempt == Attempt::Later));
    assert_ne!(one, other);
}

#[tokio::test(start_paused = true)]
async fn gateways_that_all_claim_to_be_busy_leave_time_for_the_guardians() {
    let routes = Routes::new(Party::Mint, (0..=GATEWAYS).collect());
    let ask = async |route: &usize| {
        if *route < GATEWAYS {
            return Err(harbormint_client::Error::Busy { retry_after: Duration::MAX }.into());
        }
        tokio::time::sleep(Duration::from_secs(5)).await;
        Ok(())
    };
    for _ in 0..100 {
        routes.best.store(0, Relaxed);
        routes.ask(Duration::from_secs(30), ask).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn stalling_gateways_leave_time_for_the_guardians_however_short_the_question() {
    // They are silent, or call themselves busy after this long.
    for stall_ms in (0..2_500).step_by(50).chain([60_000]) {
        let ask = async |route: &usize| {
            if *route < GATEWAYS {
                tokio::time::sleep(Duration::from_millis(stall_ms)).await;
                let busy = harbormint_client::Error::Busy { retry_after: Duration::MAX };
                return Err(busy.into());
            }
            tokio::time::sleep(Duration::from_millis(1_900)).await;
            Ok(())
        };
        let routes = Routes::new(Party::Mint, (0..=GATEWAYS).collect());
        assert!(routes.ask(Duration::from_secs(5), ask).await.is_ok(), "{stall_ms}");
    }
}

/// A gateway so many milliseconds away, whose machine vanishes at that time.
struct Far(u64, Instant);

impl Far {
    async fn answer(&self, work_ms: u64) -> bool {
        sleep(Duration::from_millis(self.0 + work_ms)).await;
        Instant::now() < self.1 || pending().await
    }
}

/// How long a call takes that the mint works on for `work_ms`, and how many gateways get it.
async fn call(round_trip_ms: u64, work_ms: u64, first_lives_ms: u64) -> (u64, usize) {
    let (began, tries) = (Instant::now(), RefCell::new(0));
    let far = |lives_ms| Far(round_trip_ms, began + Duration::from_millis(lives_ms));
    let routes = Routes::new(Party::Mint, vec![far(first_lives_ms), far(60_000)]);
    let routes = routes.with_probe(|far| Box::pin(far.answer(0)));
    let ask = |far| {
        *tries.borrow_mut() += 1;
        Far::answer(far, work_ms).map(Ok)
    };
    routes.ask(Duration::from_secs(30), ask).await.unwrap();
    (began.elapsed().as_millis() as u64, tries.into_inner())
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_vanishes_at_any_moment_costs_under_a_second() {
    for lives_ms in (0..1_100).step_by(20) {
        let (took_ms, tries) = call(80, 1_100, lives_ms).await;
        assert!(tries == 2 && took_ms - lives_ms - 1_180 < 1_000, "{lives_ms}: {took_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn neither_a_slow_mint_nor_a_slow_link_has_a_call_sent_twice() {
    for (round_trip_ms, work_ms) in [(10, 1_900), (600, 1_300), (1_500, 400)] {
        assert_eq!(call(round_trip_ms, work_ms, 60_000).await, (round_trip_ms + work_ms, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_broken_route_costs_neither_time_nor_rank() {
    let tries = tries(harbormint_client::Error::Unknown(String::new())).await;
    assert_eq!(tries[..3], [(0.0, Attempt::First); 3]);
    assert!(tries[3].0 >= 0.5);
}

/// A gateway that is behind. It connects, and answers each probe and each call, after so long.
struct Behind {
    delay: Duration,
    connected_at: Instant,
    calls: AtomicUsize,
    probes: AtomicUsize,
}

impl Behind {
    fn by(delay_ms: u64, connects_ms: u64) -> Self {
        let connected_at = Instant::now() + Duration::from_millis(connects_ms);
        let delay = Duration::from_millis(delay_ms);
        Self { delay, connected_at, calls: 0.into(), probes: 0.into() }
    }

    async fn answer(&self, count: &AtomicUsize, work: Duration) {
        sleep_until(self.connected_at).await;
        count.fetch_add(1, Relaxed);
        sleep(self.delay + work).await;
    }

    fn routes(gateways: Vec<Self>) -> Routes<Self> {
        Routes::new(Party::Mint, gateways)
            .with_probe(|it| Box::pin(it.answer(&it.probes, Duration::ZERO).map(|()| true)))
            .with_connections(|it| Instant::now() >= it.connected_at)
    }
}

/// Asks once, and returns how long that took, and the calls and probes at all the gateways.
async fn ask_behind(routes: &Routes<Behind>, work_s: impl Fn(usize) -> u64) -> (f64, usize, usize) {
    let began = Instant::now();
    let ask = async |it: &Behind| {
        let index = routes.all().iter().position(|other| std::ptr::eq(it, other)).unwrap();
        it.answer(&it.calls, Duration::from_secs(work_s(index))).await;
        Ok(())
    };
    routes.ask(Duration::from_secs(30), ask).await.unwrap();
    let sum = |of: fn(&Behind) -> &AtomicUsize| {
        routes.all().iter().map(|it| of(it).load(Relaxed)).sum::<usize>()
    };
    (began.elapsed().as_secs_f64(), sum(|it| &it.calls), sum(|it| &it.probes))
}

#[tokio::test(start_paused = true)]
async fn gateways_that_are_unevenly_behind_get_a_request_once() {
    for delay_ms in (700..8_000).step_by(100) {
        let behind = [10, 8, 9, 7].map(|tenths| Behind::by(delay_ms * tenths / 10, 0));
        let (_, calls, probes) = ask_behind(&Behind::routes(behind.into()), |_| 1).await;
        assert!(calls == 1 && probes <= 4, "{delay_ms} ms: {calls} calls and {probes} probes");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_mint_shows_the_member_to_no_other_gateway() {
    let routes = Behind::routes([80; 4].map(|delay_ms| Behind::by(delay_ms, 0)).into());
    assert_eq!(ask_behind(&routes, |_| 11).await.1, 1);
    assert!(routes.all()[1..].iter().all(|it| it.probes.load(Relaxed) == 0));
}

#[tokio::test(start_paused = true)]
async fn a_live_gateway_that_swallows_a_request_is_passed_over() {
    let routes = Behind::routes([80; 2].map(|delay_ms| Behind::by(delay_ms, 0)).into());
    let (took_s, calls, _) = ask_behind(&routes, |index| [1_000, 1][index]).await;
    assert!(calls == 2 && took_s < 14.0, "{took_s} s");
}

#[tokio::test(start_paused = true)]
async fn a_call_that_is_passed_over_before_it_has_a_connection_is_never_sent() {
    let routes = Behind::routes(vec![Behind::by(0, 2_000), Behind::by(80, 0)]);
    assert_eq!(ask_behind(&routes, |_| 5).await.1, 1);
}

#[tokio::test(start_paused = true)]
async fn a_quick_cheat_cannot_keep_a_wallet_from_a_gateway_that_is_slow_to_connect() {
    let routes = Behind::routes(vec![Behind::by(0, 20_000), Behind::by(0, 0)]);
    assert_eq!(ask_behind(&routes, |index| [1, 1_000][index]).await.0, 21.0);
}

#[tokio::test(start_paused = true)]
async fn the_only_gateway_is_passed_over_soon_if_it_is_gone_and_late_if_it_is_slow() {
    for (delay_ms, work_s, expected_s) in [(1_000_000, 0, 2.0), (0, 9, 9.0)] {
        let routes = Behind::routes(vec![Behind::by(delay_ms, 0), Behind::by(0, 0)]);
        let took = ask_behind(&routes.with_gateways(1), |index| [work_s, 0][index]).await;
        assert_eq!(took.0, expected_s);
    }
}

#[tokio::test(start_paused = true)]
async fn repeats_thin_out_after_every_kind_of_refusal_and_are_never_far_apart() {
    let busy = harbormint_client::Error::Busy { retry_after: Duration::from_millis(100) };
    let broken = harbormint_client::Error::Unknown(String::new());
    for (error, tries_max) in [(busy, 14), (broken, 3 * 11)] {
        let tries = tries(error).await;
        assert!(tries.len() <= tries_max, "{tries:?}");
        assert!(tries.windows(2).all(|it| it[1].0 - it[0].0 <= 8.01), "{tries:?}");
        assert!(tries.last().unwrap().0 > 28.4, "{tries:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn questions_that_are_turned_away_together_come_back_together() {
    let routes = Routes::new(Party::Mint, vec![(); 2]);
    let ask = async || {
        let times = RefCell::new(Vec::new());
        let refuse = async |(): &()| {
            times.borrow_mut().push(Instant::now());
            Err::<(), _>(harbormint_client::Error::Busy { retry_after: Duration::ZERO }.into())
        };
        assert!(routes.ask(Duration::from_secs(30), refuse).await.is_err());
        times.into_inner()
    };
    let (one, other) = tokio::join!(ask(), ask());
    assert_eq!(one, other);
}

#[tokio::test(start_paused = true)]
async fn a_short_crowd_at_the_gateway_sends_nobody_to_the_guardians() {
    let (routes, began) = (Routes::new(Party::Mint, vec![0, 1]).with_gateways(1), Instant::now());
    let ask = async |route: &usize| match *route == 0 && began.elapsed().as_secs() < 4 {
        true => Err(harbormint_client::Error::Busy { retry_after: Duration::ZERO }.into()),
        false => Ok(*route),
    };
    assert_eq!(routes.ask(Duration::from_secs(30), ask).await.unwrap(), 0);
}
