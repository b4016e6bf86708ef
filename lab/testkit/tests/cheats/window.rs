//! Cheats vote, fill their lanes and sign no true checkpoint, while an honest guardian is away.

mod pause;

use std::time::Duration;

use harbormint_guardian::{Obstacle, Outage};
use harbormint_testkit::attackers::Attack::{BadCheckpoints, Replay};

use crate::world::{World, simulate};

const ABSENT: u8 = 3;

/// Returns once the mint has stopped taking work.
async fn fill_the_window(world: &mut World, cheats: &[u8]) {
    for cheat in cheats {
        world.cheat(*cheat, BadCheckpoints, 1.0);
        world.cheat(*cheat, Replay, 0.002);
    }
    world.pay_promptly(2).await;
    world.stop(ABSENT);
    let left = world.status(0).height;
    world.sleep(Duration::from_secs(30)).await;
    assert!(world.status(0).height > left + 200, "the cheats' lanes were not ordered");
}

/// Asserts that no honest guardian gains a block or fills its disk in ten seconds.
async fn assert_at_rest(world: &World) {
    let measure = |guardian: u8| {
        (world.status(guardian).height, world.machines[usize::from(guardian)].disk.bytes())
    };
    let before: Vec<_> = world.honest().into_iter().map(measure).collect();
    world.sleep(Duration::from_secs(10)).await;
    for (guardian, (height, bytes)) in world.honest().into_iter().zip(before) {
        let after = measure(guardian);
        assert!(after.0 == height && after.1 < bytes + 16_384, "{height}, {bytes}, then {after:?}");
    }
}

#[test]
fn two_cheats_cannot_fill_the_disks_and_service_returns_with_the_absent_guardian() {
    simulate(7, async |world| {
        fill_the_window(world, &[1, 2]).await;
        assert_at_rest(world).await;
        assert!(world.assert_convicted(&[1, 2]).await.contains("false_checkpoint"));
        for guardian in world.honest() {
            let readiness = world.status(guardian).readiness;
            assert_eq!(readiness.obstacle, Some(Obstacle::WindowFull));
            assert_eq!(readiness.outage, Some(Outage::NotCertifying));
        }

        world.start(ABSENT);
        world.wait_until_live().await;
        world.pay_promptly(1).await;
        assert!(world.honest().into_iter().all(|guardian| world.status(guardian).is_ready()));
    });
}

#[test]
fn restarts_open_no_new_window_and_an_empty_disk_can_end_the_pause() {
    simulate(4, async |world| {
        fill_the_window(world, &[2]).await;
        let height = world.status(0).height;
        for guardian in [0, 1] {
            world.stop(guardian);
            world.start(guardian);
        }
        world.sleep(Duration::from_secs(5)).await;
        assert_eq!(world.status(0).height, height);
        assert_at_rest(world).await;

        // It may vote only after a new block, and there is none until it has signed.
        world.wipe(ABSENT).await;
        world.pay(1).await;
        world.assert_convicted(&[2]).await;
    });
}

/// It cannot jump, since nothing ahead of it is certified, and every note needs its shares.
#[test]
fn a_slow_guardian_is_left_no_further_behind_than_the_window() {
    const WINDOW_BLOCKS: u64 = 256;
    const EPOCH_BLOCKS: u64 = 16;
    simulate(4, async |world| {
        world.cheat(2, BadCheckpoints, 1.0);
        world.cheat(2, Replay, 0.002);
        world.pay_promptly(2).await;
        world.machines[3].disk.delay_reads(Duration::from_secs(1));
        let mut most = 0;
        for _ in 0..75 {
            world.sleep(Duration::from_secs(1)).await;
            most = most.max(world.status(0).height.saturating_sub(world.status(3).height));
        }
        assert!(most > WINDOW_BLOCKS / 2, "it has kept within {most} blocks by itself");
        assert!(most <= WINDOW_BLOCKS + EPOCH_BLOCKS, "it fell {most} blocks behind");
        world.machines[3].disk.delay_reads(Duration::ZERO);
        world.pay(1).await;
    });
}
