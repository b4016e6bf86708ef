//! Two guardians of seven cheat at once. They are the first two to lead, unless a test says not.

use harbormint_testkit::attackers::Attack::{self, *};

use crate::world::simulate;

fn trial(cheats: [(u8, Attack); 2]) {
    simulate(7, async |world| {
        cheats.into_iter().for_each(|(guardian, attack)| world.cheat(guardian, attack, 1.0));
        world.pay_promptly(4).await;
        for (guardian, attack) in cheats {
            assert!(!world.deeds(guardian, attack).is_empty(), "{attack} did nothing");
        }
        let liars = cheats.into_iter().filter(|it| it.1.is_provable()).map(|it| it.0);
        world.assert_convicted(&Vec::from_iter(liars)).await;
    });
}

#[test]
fn two_whose_errors_cancel_in_the_signature_are_both_named() {
    simulate(7, async |world| {
        // The first five shares to arrive are the ones that their plan counts on.
        for late in [3, 4] {
            world.delay(late, std::time::Duration::from_millis(120));
        }
        for cheat in [5, 6] {
            world.cheat(cheat, ColludingShares, 1.0);
        }
        world.pay_promptly(1).await;
        world.assert_did(5, ColludingShares, &["colluding_share"]);
        world.assert_convicted(&[5, 6]).await;
    });
}

#[test]
fn a_liar_and_a_withholder() {
    trial([(1, BadShares), (2, WithholdShares)]);
}

#[test]
fn two_that_tell_the_same_false_outcomes() {
    trial([(1, FalseOutcomes), (2, FalseOutcomes)]);
}

#[test]
fn two_stale_readers() {
    trial([(1, StaleReads), (2, StaleReads)]);
}

/// Each takes the other's copies for members' requests.
#[test]
fn two_thieves_do_not_copy_each_other_for_ever() {
    simulate(7, async |world| {
        [1, 2].into_iter().for_each(|thief| world.cheat(thief, Steal, 1.0));
        world.pay_promptly(4).await;
        let copies: u64 = world.deeds(1, Steal).values().sum();
        assert!((1..10_000).contains(&copies), "{copies} copies");
        world.assert_convicted(&[1, 2]).await;
    });
}

#[test]
fn two_equivocators() {
    trial([(1, Equivocate), (2, Equivocate)]);
}

/// The second is one of the two that are to verify the first one's lane.
#[test]
fn two_forgers_who_vouch_for_each_other_make_no_money() {
    simulate(7, async |world| {
        let mut changes = Vec::new();
        for cheats in [&[][..], &[1, 2]] {
            cheats.iter().for_each(|cheat| world.cheat(*cheat, ForgedBatches, 1.0));
            let before = world.status(0).mark.position.0;
            world.pay_promptly(4).await;
            world.assert_convicted(cheats).await;
            changes.push(world.status(0).mark.position.0 - before);
        }
        world.assert_did(2, ForgedBatches, &["forged_batch", "false_attestation"]);
        assert_eq!(changes[0], changes[1], "the ledger took more than the members' payments");
    });
}

#[test]
fn two_censors() {
    trial([(1, Censor), (2, Censor)]);
}

#[test]
fn a_thief_and_a_framer() {
    trial([(1, Steal), (2, Frame)]);
}

#[test]
fn a_bad_donor_while_another_guardian_refills_its_disk() {
    simulate(7, async |world| {
        // With more files than donors, every donor is asked for one.
        while world.status(0).certified_epoch < 10 {
            world.pay(1).await;
        }
        world.cheat(0, BadSegments, 1.0);
        world.wipe_beside(5, 0).await;
        let deeds = ["false_news", "wrong_checkpoint", "wrong_chunk", "forged_endorsement"];
        world.assert_did(0, BadSegments, &deeds);
        assert!(world.has_muted(5, 0), "no forgery was read");
        // Now no request is answered without what guardian 5 has fetched.
        world.stop(0);
        world.stop(6);
        world.pay(1).await;
        world.assert_convicted(&[]).await;
    });
}
