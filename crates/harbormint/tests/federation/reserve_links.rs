//! A reserve drops the links after a restart when it hears of that, and guardians bring them again.

use std::time::{Duration, Instant};

use harbormint_testkit::local::Node;

use crate::{
    amended::{carry, get},
    harness::with_federation,
    reserve_lost::lose_the_key,
    restart::{insist, restart},
    shell::{Shell, wait_until},
};

/// Guardians that believe the reserve to have every link ask again only after a minute.
const WELL_BEFORE_THE_REMINDER: Duration = Duration::from_secs(45);

#[test]
fn a_new_reserve_that_hears_late_of_a_restart_gets_the_later_links_again() {
    with_federation(4, async |local, member| {
        restart(local, 0, 0..3, "");
        carry(local, "--add-gateway http://127.0.0.1:1");
        let new = lose_the_key(local, &Shell::new(), &local.ports().reserve().to_string());
        let (reserve, mint) = (local.url(Node::Reserve), member.federation.id());
        let has_link = || get(&format!("{reserve}/mints/{mint}/amendments/1")).is_some();
        wait_until(has_link);

        insist(local, 0, &format!("replace-reserve {new}"), "Signed").unwrap();
        let has_heard = Instant::now();
        wait_until(has_link);
        assert!(has_heard.elapsed() < WELL_BEFORE_THE_REMINDER);
    });
}
