//! The leader cheats, and loses its term.

use std::time::Duration;

use harbormint_testkit::attackers::Attack::{self, *};

use crate::world::{WAIT_MAX, simulate};

/// The longest fsync of each guardian. Slow disks buy a leader time, so they are not left to the seed.
const SYNC_MS: [u64; 4] = [8, 32, 8, 2];

fn trial(attack: Attack, share: f64, deed: &str) {
    simulate(4, async |world| {
        for (machine, ms) in world.machines.iter().zip(SYNC_MS) {
            machine.disk.set_sync_time(Duration::from_millis(ms));
        }
        // The timeouts come to fit these disks.
        world.sleep(Duration::from_secs(6)).await;
        let leader = world.leader();
        world.cheat(leader, attack, share);
        world.pay_promptly(8).await;
        world.assert_did(leader, attack, &[deed]);
        assert_ne!(world.leader(), leader);
        let liars = Vec::from_iter(attack.is_provable().then_some(leader));
        world.assert_convicted(&liars).await;
        world.assert_honest_again().await;
    });
}

#[test]
fn one_that_leaves_out_every_other_lane() {
    trial(Censor, 1.0, "left_out_batch");
}

#[test]
fn one_that_leaves_out_a_single_lane() {
    trial(Censor, 0.1, "left_out_batch");
}

#[test]
fn a_censor_loses_its_term_although_every_disk_is_slow() {
    simulate(4, async |world| {
        world.machines.iter().for_each(|it| it.disk.set_sync_time(Duration::from_millis(32)));
        let leader = world.leader();
        world.cheat(leader, Censor, 1.0);
        let longest = world.pay(8).await;
        assert!(longest < WAIT_MAX * 2, "a member waited {longest:?}");
        assert_ne!(world.leader(), leader);
    });
}

#[test]
fn one_that_paces_itself_just_under_the_timeout() {
    trial(Dawdle, 1.0, "delayed_proposal");
}

#[test]
fn one_that_proposes_two_blocks() {
    trial(Equivocate, 1.0, "conflicting_proposal");
}

#[test]
fn one_that_proposes_forged_notes() {
    trial(ForgedBatches, 0.2, "proposed_invalid_batch");
}

#[test]
fn one_that_proposes_what_it_stole() {
    trial(Steal, 1.0, "proposed_invalid_batch");
}
