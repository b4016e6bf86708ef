//! What the window costs members.

use super::fill_the_window;
use crate::world::simulate;

#[test]
fn the_mint_stays_open_while_a_cheat_signs_no_checkpoint_and_another_guardian_is_down() {
    simulate(4, async |world| {
        fill_the_window(world, &[2]).await;
        world.sleep(std::time::Duration::from_secs(10)).await;
        let outage = world.status(0).readiness.outage;
        harbormint_known_bug::fails(406, "NotCertifying", || assert_eq!(outage, None));
    });
}
