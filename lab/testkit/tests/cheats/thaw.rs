//! Guardians fail while the ones that must stand in for them have only just thawed.

use std::time::Duration;

use commonware_runtime::Clock;

use crate::world::simulate_one_epoch;

/// Bug 332 stalled the mint for 14 s, and for a minute.
const STALL_MAX: Duration = Duration::from_secs(8);

#[test]
fn the_mint_serves_soon_when_two_leaders_freeze_just_as_two_others_thaw() {
    simulate_one_epoch(7, async |world| {
        let leader = usize::from(world.leader());
        let freeze = |steps: [usize; 2], is_frozen| {
            steps.iter().for_each(|step| world.machines[(leader + step) % 7].freeze(is_frozen));
        };
        freeze([3, 4], true);
        let end = world.runtime.current() + Duration::from_secs(65);
        while world.runtime.current() < end {
            world.deposit(1).await;
        }
        freeze([3, 4], false);
        freeze([0, 1], true);
        let began = world.runtime.current();
        world.deposit(1).await;
        let took = world.runtime.current().duration_since(began).unwrap();
        assert!(took < STALL_MAX, "{took:?}");
    });
}
