//! Answers wait for their rows at a reserve that is slow, and for none at one that hangs.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use commonware_macros::select;
use harbormint_protocol::GuardianId;
use harbormint_reserve::TipKeeper;
use harbormint_testkit::simulator::runtime::Stop;

use crate::world::{World, simulate_one_epoch, simulate_young};

#[test]
fn a_slow_reserve_is_waited_for_again_after_an_outage() {
    for delay in [100, 300, 480].map(Duration::from_millis) {
        simulate_one_epoch(4, async |world| {
            slow_down_rows(world, delay).await;
            let is_down = world.setups[0].reserve.is_down.clone();
            is_down.store(true, Relaxed);
            world.pay_promptly(1).await;
            assert!(world.metric_max("unsecured_blocks") > 0);
            is_down.store(false, Relaxed);
            world.sleep(Duration::from_secs(2)).await;
            select! {
                () = world.deposit(40) => {},
                () = until_a_change_has_no_row(world) => panic!("unsecured, at {delay:?}"),
            }
        });
    }
}

#[test]
fn a_reserve_that_hangs_holds_up_no_payment_and_shows_in_the_gauge() {
    simulate_one_epoch(4, async |world| {
        slow_down_rows(world, Duration::from_mins(1)).await;
        world.sleep(Duration::from_secs(3)).await;
        assert_eq!(world.metric_max("unsecured_blocks"), 0);
        world.pay_promptly(1).await;
        assert!(world.metric_max("unsecured_blocks") > 0);
    });
}

/// The blocks that these rows name have been pruned, so only their keys can show them to be the ledger's.
#[test]
fn a_mint_opens_after_a_power_cut_though_the_reserve_has_only_its_very_first_rows() {
    for seed in 0..3 {
        simulate_young(seed, 4, async |world| {
            while world.reserve().rows().await.unwrap().rows.is_empty() {
                world.sleep(Duration::from_millis(1)).await;
            }
            slow_down_rows(world, Duration::from_mins(10)).await;
            world.wait_until_live().await;
            for _ in 0..4 {
                world.deposit(1).await;
            }
            world.wait_until_level().await;
            world.sleep(Duration::from_secs(2)).await;
            for guardian in 0..4 {
                world.machines[guardian].stop(Stop::PowerCut);
                world.setups[guardian].run_file.clear().unwrap();
            }
            (0..4).for_each(|guardian| world.start(guardian));
            world.wait_until_live().await;
            world.deposit(1).await;
        });
    }
}

/// The `delay` is by guardian 0's clock. Two machines' clocks may differ by a fifth in speed.
async fn slow_down_rows(world: &mut World, delay: Duration) {
    let clock = world.stranger().await;
    world.machines.last().unwrap().keep_pace_with(&world.machines[0]);
    assert!(world.setups[0].reserve.slow_rows.set((clock, delay)).is_ok());
}

async fn until_a_change_has_no_row(world: &World) {
    loop {
        let before = world.status(0);
        world.sleep(Duration::from_millis(1)).await;
        let rows = world.reserve().rows().await.unwrap();
        let vote = rows.of(GuardianId(0)).and_then(|row| row.vote);
        let row = vote.map_or(rows.height_of(GuardianId(0)), |vote| vote.block.height);
        if world.status(0).deposited > before.deposited && row <= before.height {
            return;
        }
    }
}
