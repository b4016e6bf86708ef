//! The leader cheats, and loses its term.

use harbormint_testkit::attackers::Attack::{self, *};

use crate::world::simulate;

fn trial(attack: Attack, share: f64, deed: &str) {
    simulate(4, async |world| {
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
