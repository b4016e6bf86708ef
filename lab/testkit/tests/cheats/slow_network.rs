//! Progress should need no bound on the network's delay, only that there is one.

use std::time::Duration;

use harbormint_testkit::attackers::Attack::BadShares;

use crate::world::simulate;

#[test]
fn progress_resumes_when_every_packet_takes_five_seconds() {
    simulate(4, async |world| {
        world.cheat(3, BadShares, 1.0);
        (0..4).for_each(|guardian| world.delay(guardian, Duration::from_secs(5)));
        let longest = world.pay(2).await;
        assert!((15..240).contains(&longest.as_secs()), "{longest:?}");
        world.assert_convicted(&[3]).await;

        // The timeouts shrink again too.
        (0..4).for_each(|guardian| world.delay(guardian, Duration::from_millis(40)));
        world.pay(20).await;
        world.stop(world.leader());
        world.cheat(3, BadShares, 0.0);
        world.pay_promptly(1).await;
    });
}

#[test]
fn the_mint_is_open_when_every_packet_takes_eleven_seconds() {
    simulate(4, async |world| {
        (0..4).for_each(|guardian| world.delay(guardian, Duration::from_secs(11)));
        world.sleep(Duration::from_mins(1)).await;
        let mut most_heard = 0;
        for _ in 0..600 {
            world.sleep(Duration::from_secs(1)).await;
            most_heard = most_heard.max(world.status(0).readiness.census.heard);
        }
        harbormint_known_bug::fails(852, "hears no peer", || {
            assert!(most_heard > 1, "it hears no peer in ten minutes");
            assert!(world.status(0).is_ready());
        });

        (0..4).for_each(|guardian| world.delay(guardian, Duration::from_millis(40)));
        world.pay(1).await;
    });
}
