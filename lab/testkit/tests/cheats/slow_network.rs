//! Progress needs no bound on the network's delay, only that there is one.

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
