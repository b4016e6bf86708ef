//! What floods get, and what is left for others, in simulated time.

use std::{cell::Cell, sync::atomic::AtomicUsize};

use commonware_runtime::{Runner, Supervisor, deterministic};
use futures::{FutureExt, future::join};
use rand_core::Rng;

use super::*;
use crate::limits::WEIGHTS_MAX;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

struct Server {
    context: deterministic::Context,
    budget: Budget,
}

/// One core, with a tenth of a second to spare.
fn with_server(story: impl AsyncFnOnce(Server)) {
    let config = deterministic::Config::default().with_cycle(Duration::from_micros(10));
    deterministic::Runner::new(config).start(async |context| {
        let size = Size { per_second: ms(1_000), burst: ms(100) };
        story(Server { budget: Budget::start(context.child("budget"), size), context }).await;
    });
}

impl Server {
    fn connect(&self, address: &str) -> Allowance {
        self.budget.allowance(address.parse().expect("it is an address"))
    }

    /// Has `connections` from `address` pay `price` again and again. Counts the milliseconds paid.
    fn flood(&self, address: &str, connections: usize, price_ms: u64) -> Arc<AtomicUsize> {
        let paid = Arc::new(AtomicUsize::new(0));
        for _ in 0..connections {
            let (allowance, paid) = (self.connect(address), paid.clone());
            self.context.child("flood").spawn(async move |_| {
                loop {
                    drop(allowance.pay(ms(price_ms)).await);
                    paid.fetch_add(price_ms as usize, Relaxed);
                }
            });
        }
        paid
    }

    async fn time(&self, work: impl Future) -> Duration {
        let start = self.context.current();
        work.await;
        self.context.current().duration_since(start).expect("time goes on")
    }
}

#[test]
fn stakes_that_come_back_do_not_use_up_their_payers_turn() {
    with_server(async |server| {
        (1..=20).for_each(|host| _ = server.flood(&format!("10.0.0.{host}"), 2, 1));
        server.context.sleep(ms(200)).await;
        let reservations = futures::future::join_all((0..20).map(|_| async {
            server.connect("10.0.1.1").pay(ms(10)).await.into_reservation().refund();
        }));
        // The first waits until each flood has had as much, which takes 200 ms.
        let took = server.time(reservations).await;
        assert!(took < ms(600), "{took:?}");
    });
}

/// A gateway that has just started has a backlog of frames too, which would take every turn.
#[test]
fn a_stake_that_comes_back_pays_for_the_next_one_that_waits() {
    with_server(async |server| {
        (1..=20).for_each(|host| _ = server.flood(&format!("10.0.0.{host}"), 2, 1));
        server.flood("10.0.1.1", 2, 1);
        server.context.sleep(ms(200)).await;
        let gateway = server.connect("10.0.1.1");
        let reservations = futures::future::join_all((0..20).map(|_| async {
            gateway.pay(ms(10)).await.into_reservation().refund();
        }));
        // The first waits until its neighbours have had as much each, which takes 600 ms.
        let took = server.time(reservations).await;
        assert!(took < ms(1_000), "{took:?}");
        assert!(gateway.balance().is_zero(), "it has earned nothing by that");
    });
}

#[test]
fn a_source_that_has_brought_all_useful_work_gets_half_however_large_the_crowd() {
    for crowd in [3, 200] {
        with_server(async |server| {
            server.connect("10.0.1.1").add_weight();
            (1..=crowd).for_each(|host| _ = server.flood(&format!("10.0.0.{host}"), 2, 5));
            let gateway = server.flood("10.0.1.1", 2, 1);
            server.context.sleep(ms(4_000)).await;
            let paid = gateway.load(Relaxed);
            assert!((1_900..2_700).contains(&paid), "{paid} ms against {crowd}");
        });
    }
}

/// Each of the eleven has more weight than all that come before it, and they come again together.
#[test]
fn sources_with_little_merit_cannot_take_the_half_of_those_who_have_none() {
    with_server(async |server| {
        let gateway = server.connect("10.0.1.1");
        (0..WEIGHTS_MAX / 2).for_each(|_| gateway.add_weight());
        let crowd =
            Vec::from_iter((1..=250).map(|host| server.flood(&format!("10.0.0.{host}"), 2, 5)));
        let gang = Vec::from_iter((0..11).map(|host| server.connect(&format!("10.0.2.{host}"))));
        for (host, member) in gang.iter().enumerate() {
            (0..1 << host).for_each(|_| member.add_weight());
        }
        let end = server.context.current() + ms(6_000);
        while server.context.current() < end {
            futures::future::join_all(gang.iter().map(|it| it.pay(ms(1)).map(drop))).await;
        }
        let paid: usize = crowd.iter().map(|paid| paid.load(Relaxed)).sum();
        assert!(paid >= 3_000, "they got {paid} ms");
    });
}

/// The new gateway needs a tenth of the budget, and all that it pays for is useful work.
#[test]
fn a_new_gateway_at_a_busy_mint_keeps_a_quarter_of_its_rate_in_a_crowd() {
    let served_beside = |crowd: u8| {
        let served = Cell::new(0);
        with_server(async |server| {
            let (old, new) = (server.connect("10.0.1.1"), server.connect("10.0.1.2"));
            (0..WEIGHTS_MAX / 2).for_each(|_| old.add_weight());
            (1..=crowd).for_each(|host| _ = server.flood(&format!("10.0.0.{host}"), 2, 5));
            let end = server.context.current() + ms(5_000);
            while server.context.current() < end {
                join(new.pay(ms(1)).map(drop), server.context.sleep(ms(10))).await;
                new.add_weight();
                served.set(served.get() + 1);
            }
        });
        served.get()
    };
    let (alone, crowded) = (served_beside(0), served_beside(250));
    assert!(4 * crowded >= alone, "it is starved: {crowded} of {alone}");
}

#[test]
fn credit_pays_at_once_in_a_crowd_and_new_connections_get_no_more_of_it() {
    with_server(async |server| {
        (1..=250).for_each(|host| _ = server.flood(&format!("10.0.0.{host}"), 2, 5));
        server.context.sleep(ms(200)).await;
        let credit = server.budget.credit(ms(500));
        let paid_at_once = || {
            let gateway = server.connect("10.0.1.1");
            gateway.draw_on(&credit);
            std::iter::from_fn(|| gateway.pay(ms(1)).now_or_never()).count()
        };
        assert_eq!([paid_at_once(), paid_at_once()], [500, 0]);
        server.context.sleep(ms(1_000)).await;
        assert_eq!(paid_at_once(), 100);
    });
}

#[test]
fn floods_share_the_rate_by_address_whatever_their_prices_and_connections() {
    with_server(async |server| {
        let many = server.flood("10.0.0.1", 200, 1);
        let dear = server.flood("10.0.0.2", 1, 25);
        let site = [server.flood("1:2:3:4::1", 5, 5), server.flood("1:2:3:5::1", 5, 5)];
        server.context.sleep(ms(6_000)).await;
        let site = site.iter().map(|paid| paid.load(Relaxed)).sum();
        let paid = [many.load(Relaxed), dear.load(Relaxed), site];
        assert!(paid.iter().all(|paid| (1_950..2_150).contains(paid)), "{paid:?}");
        assert!(server.budget.spent() <= ms(6_000 + 100 + 25));
    });
}

#[test]
fn a_newcomer_goes_ahead_of_a_flood_even_from_its_own_address() {
    with_server(async |server| {
        server.flood("10.0.0.1", 100, 5);
        server.context.sleep(ms(2_000)).await;
        let [elsewhere, next_door] = ["10.0.0.2", "10.0.0.1"].map(|it| server.connect(it));
        assert!(server.time(elsewhere.pay(ms(5))).await <= ms(11));
        // At worst it waits for one round of its neighbours.
        assert!(server.time(next_door.pay(ms(5))).await <= ms(510));
    });
}

#[test]
fn cheap_payments_in_a_row_do_not_each_wait_out_a_dear_one() {
    with_server(async |server| {
        server.flood("10.0.0.1", 40, 25);
        server.context.sleep(ms(2_000)).await;
        for member in ["10.0.0.2", "10.0.0.1"].map(|it| server.connect(it)) {
            let frames = async {
                for _ in 0..100 {
                    drop(member.pay(Duration::from_micros(50)).await);
                }
            };
            assert!(server.time(frames).await <= ms(35));
        }
    });
}

#[test]
fn earnings_pay_at_once_end_a_wait_and_fade() {
    with_server(async |server| {
        let gateway = server.connect("10.0.0.1");
        server.connect("10.0.0.2").charge(ms(60_000));
        let mut waiting = pin!(gateway.pay(ms(10)));
        assert!((&mut waiting).now_or_never().is_none());
        gateway.earn(ms(1_000));
        assert!(waiting.now_or_never().is_some() && server.budget.waiting() == 0);
        assert!(gateway.pay_leaving(ms(10), ms(990)).is_none());
        assert!(gateway.pay_leaving(ms(10), ms(900)).is_some());

        server.context.sleep(EARNINGS_LIFE).await;
        assert_eq!(gateway.balance(), Duration::ZERO);
    });
}

#[test]
fn every_stake_that_is_out_or_lost_was_earned() {
    with_server(async |server| {
        let mut rng = server.context.child("choices");
        let mut below = |bound: usize| rng.next_u32() as usize % bound;
        let (client, price, mut out) = (server.connect("10.0.0.1"), ms(5), Vec::new());
        let (mut earned, mut lost) = (Duration::ZERO, 0);
        for _ in 0..10_000 {
            let reward = ms(below(20) as u64);
            client.earn(reward);
            earned += reward;
            out.extend((0..below(200)).map_while(|_| client.pay_leaving(price, Duration::ZERO)));
            assert!(price * (lost + out.len()) as u32 <= earned);

            out.drain(..below(out.len() + 1)).for_each(Reservation::refund);
            lost += out.drain(..below(out.len() + 1)).count();
        }
        assert!(lost > 1_000);
    });
}

#[test]
fn steady_earnings_cannot_be_saved_up() {
    with_server(async |server| {
        let patient = server.connect("10.0.0.1");
        for _ in 0..6_000 {
            patient.earn(ms(1));
            server.context.sleep(ms(10)).await;
        }
        assert!(patient.balance() <= EARNINGS_LIFE / 10);
    });
}

#[test]
fn free_work_that_has_not_ended_holds_back_more_of_its_size() {
    with_server(async |server| {
        let stranger = server.connect("10.0.0.1");
        let slow = futures::future::join_all([ms(30); 3].map(|price| stranger.pay(price))).await;
        let mut next = pin!(stranger.pay(ms(30)));
        assert!((&mut next).now_or_never().is_none());
        server.context.sleep(ms(5_000)).await;
        assert!((&mut next).now_or_never().is_none());
        assert!(server.time(server.connect("10.0.0.2").pay(ms(1))).await < ms(1));
        drop(slow);
        assert!(server.time(next).await < ms(1));
    });
}

#[test]
fn a_refund_goes_back_where_it_came_from_and_a_forfeit_does_not() {
    with_server(async |server| {
        let member = server.connect("10.0.0.1");
        let honest = async {
            for _ in 0..100 {
                member.pay(ms(200)).await.into_reservation().refund();
            }
        };
        assert!(server.time(honest).await < ms(1) && member.balance().is_zero());

        let mut reservation = member.pay(ms(600)).await.into_reservation();
        reservation.split_off(ms(200)).refund();
        drop(reservation);
        assert!((ms(300)..ms(302)).contains(&server.time(member.pay(ms(1))).await));
    });
}

#[test]
fn a_cost_that_is_charged_afterwards_outlasts_its_connection() {
    with_server(async |server| {
        let other = server.flood("10.0.0.2", 1, 1);
        server.context.sleep(ms(500)).await;
        let before = other.load(Relaxed);
        server.connect("10.0.0.1").charge(ms(300));
        drop(server.connect("10.0.0.1").pay(ms(1)).await);
        assert!(other.load(Relaxed) - before >= 299);
    });
}
