//! One guardian of four cheats, and is then needed again.

use std::time::Duration;

use harbormint_testkit::attackers::Attack::{self, *};

use crate::world::simulate;

/// It does not lead at first.
const CHEAT: u8 = 3;

fn trial(attack: Attack, deeds: &[&str], offences: &[&str]) {
    simulate(4, async |world| {
        world.cheat(CHEAT, attack, 1.0);
        world.pay_promptly(6).await;
        world.pay_until_it_did(CHEAT, attack, deeds).await;
        let found = world.assert_convicted(if attack.is_provable() { &[CHEAT] } else { &[] }).await;
        assert!(offences.iter().all(|offence| found.contains(offence)), "{found:?}");
        world.assert_honest_again().await;
    });
}

#[test]
fn bad_shares() {
    trial(BadShares, &["wrong_share", "cancelling_pair", "colluding_share"], &["bad_share"]);
}

#[test]
fn shares_whose_errors_cancel() {
    trial(CancellingShares, &["cancelling_pair"], &["bad_share"]);
}

#[test]
fn withheld_shares() {
    trial(WithholdShares, &["withheld_shares"], &[]);
}

#[test]
fn withheld_verdicts() {
    trial(WithholdVerdicts, &["withheld_verdict"], &[]);
}

#[test]
fn censorship() {
    trial(Censor, &["dropped_request"], &[]);
}

#[test]
fn equivocation() {
    trial(Equivocate, &["forked_batch", "conflicting_vote"], &["forked_lane", "double_vote"]);
}

#[test]
fn stale_reads() {
    trial(StaleReads, &["old_read", "false_read"], &["false_absence"]);
}

#[test]
fn false_outcomes() {
    let deeds = ["false_refusal", "false_position", "false_acceptance", "false_head"];
    trial(FalseOutcomes, &deeds, &["false_outcome", "outvoted"]);
}

#[test]
fn theft() {
    trial(Steal, &["swapped_outputs", "swapped_payout", "damaged_witness"], &["invalid_batch"]);
}

#[test]
fn forged_batches() {
    trial(ForgedBatches, &["forged_batch"], &["invalid_batch"]);
}

#[test]
fn framing() {
    simulate(4, async |world| {
        world.cheat(CHEAT, Frame, 1.0);
        world.pay_promptly(6).await;
        let deeds = [
            "false_accusation",
            "batch_in_false_name",
            "vote_in_false_name",
            "bulletin_in_false_name",
            "forged_endorsement",
        ];
        world.pay_until_it_did(CHEAT, Frame, &deeds).await;
        world.assert_convicted(&[]).await;
        // Members are served as promptly while it goes on forging.
        world.pay_promptly(6).await;
        world.assert_convicted(&[]).await;
        world.assert_honest_again().await;
    });
}

#[test]
fn one_late_lie_is_proved_within_a_second() {
    simulate(4, async |world| {
        // Its shares are never among the first three.
        world.delay(CHEAT, Duration::from_millis(200));
        world.cheat_once(CHEAT, BadShares, 0.05);
        while world.deeds(CHEAT, BadShares).is_empty() {
            assert_eq!(world.client.convictions(), []);
            world.pay_promptly(1).await;
        }
        world.assert_convicted(&[CHEAT]).await;
        assert_eq!(world.deeds(CHEAT, BadShares).values().sum::<u64>(), 1);
        let conviction = &world.client.convictions()[0];
        assert!(conviction.proved_at < conviction.lied_at + Duration::from_secs(1));
    });
}

#[test]
fn slow_frozen_dead_and_forgetful_guardians_are_never_named() {
    simulate(4, async |world| {
        world.delay(CHEAT, Duration::from_millis(600));
        world.pay(2).await;
        world.delay(CHEAT, Duration::from_millis(40));
        world.machines[usize::from(CHEAT)].freeze(true);
        world.pay(2).await;
        world.machines[usize::from(CHEAT)].freeze(false);
        world.pay(2).await;
        world.stop(CHEAT);
        world.pay(2).await;
        world.wipe(CHEAT).await;
        world.pay(2).await;
        world.assert_convicted(&[]).await;
    });
}
