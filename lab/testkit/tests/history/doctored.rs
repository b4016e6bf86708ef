//! Each test adds one wrong to a sound day.

use harbormint_protocol::*;
use harbormint_testkit::history::{Effort, Event, Promise, Promise::*, Recorder};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use crate::{
    mint::{DEALT, Mint, OPENING, TICK_US, id, shares, signatures},
    sound_day,
};

/// Asserts that `doctor` breaks exactly these promises.
#[track_caller]
fn breaks(promises: &[Promise], doctor: impl FnOnce(&mut Mint)) {
    let mut mint = sound_day();
    doctor(&mut mint);
    mint.close();
    let verdict = mint.check(Effort::Full);
    assert!(verdict.breaches.keys().eq(promises), "{verdict}");
}

#[test]
fn two_winners_of_a_race() {
    breaks(&[SpentOnce, NoInflation], |mint| {
        let note = mint.note();
        for request in [mint.spending(&note), mint.spending(&note)] {
            mint.accept(&request);
        }
    });
}

#[test]
fn a_note_spent_long_ago_is_spent_again() {
    breaks(&[SpentOnce, NoInflation], |mint| {
        let note = mint.note();
        mint.events.push(Event::SpentBefore(vec![note.note.serial]));
        let request = mint.spending(&note);
        mint.accept(&request);
    });
}

#[test]
fn a_tag_serves_twice() {
    breaks(&[SpentOnce], |mint| {
        let tag = mint.key();
        for note in [mint.note(), mint.note()] {
            let request = Request::spend(DEALT.federation.id(), &[note], mint.terms(&tag, 1), &tag);
            mint.accept(&request);
        }
    });
}

#[test]
fn no_winner_of_a_race() {
    breaks(&[JustRefusals], |mint| {
        let note = mint.note();
        for request in [mint.spending(&note), mint.spending(&note)] {
            mint.refuse(&request);
        }
    });
}

#[test]
fn a_refusal_before_the_winner_was_sent() {
    breaks(&[JustRefusals], |mint| {
        let note = mint.note();
        let (early, late) = (mint.spending(&note), mint.spending(&note));
        mint.refuse(&early);
        mint.accept(&late);
    });
}

#[test]
fn a_keyset_is_closed() {
    for conflict in [Conflict::KeysetClosed, Conflict::Overdraft] {
        breaks(&[NoInflation], |mint| {
            let request = mint.reissue();
            mint.refuse_for(&request, conflict);
        });
    }
}

#[test]
fn a_refusal_is_taken_back() {
    breaks(&[JustRefusals, OneAnswer], |mint| {
        let request = mint.reissue();
        mint.refuse(&request);
        mint.accept(&request);
    });
}

#[test]
fn a_forged_note() {
    breaks(&[OnlySoundRequests], |mint| {
        let mut note = mint.note();
        note.note.signature = mint.note().note.signature;
        let request = mint.spending(&note);
        mint.accept(&request);
    });
}

#[test]
fn a_note_spent_by_a_stranger() {
    breaks(&[OnlySoundRequests], |mint| {
        let note = OwnedNote { key: mint.key(), ..mint.note() };
        let request = mint.spending(&note);
        mint.accept(&request);
    });
}

#[test]
fn more_out_than_in() {
    breaks(&[OnlySoundRequests, NoInflation], |mint| {
        let note = mint.note();
        let request = mint.request_with(&[note], |terms| terms.outputs.push(terms.outputs[0]));
        mint.accept(&request);
    });
}

#[test]
fn a_retry_gets_another_position() {
    breaks(&[OneAnswer], |mint| {
        let request = mint.reissue();
        let acceptance = mint.accept(&request);
        mint.say(3, Statement::Accepted(Acceptance { position: Position(101), ..acceptance }));
    });
}

#[test]
fn a_retry_gets_other_shares() {
    breaks(&[OneAnswer, Collectable], |mint| {
        let request = mint.reissue();
        mint.accept(&request);
        mint.say(0, shares(0, &request));
        mint.say(0, shares(1, &request));
    });
}

#[test]
fn a_share_is_given_under_no_known_key() {
    let mut mint = sound_day();
    let request = mint.reissue();
    mint.accept(&request);
    mint.close();

    // A fifth guardian is seated, and no keyset has been reshared for it.
    let (grown, rng) = (DEALT.federation.clone(), &mut ChaCha20Rng::seed_from_u64(2));
    let newcomer = Dealt::newcomer(&grown, GuardianId(0), rng).1.newcomer().unwrap().clone();
    let changes = vec![Change::SeatGuardian(Seating::Add(newcomer).into())];
    let amendment = Amendment { previous: Digest(grown.id().0), changes };
    let endorse = |(seat, keys): (_, &GuardianKeys)| {
        Endorsement::sign(&keys.identity, grown.id(), seat, amendment.id())
    };
    let endorsements = grown.guardian_ids().zip(&DEALT.guardians).map(endorse).collect();
    grown.follow(&[Link { amendment, endorsements }]);
    let check = |mint: &Mint| {
        let history = mint.write_to(Recorder::in_memory(grown.clone().into(), OPENING));
        history.check(Effort::Full).unwrap()
    };
    assert!(check(&mint).passed(), "{}", check(&mint));

    let key = &DEALT.guardians[3].identity;
    let header = Header { guardian: grown.find(&key.public()).unwrap(), mark: mint.mark };
    let share = Bulletin::sign(key, grown.statement_domain(), header, vec![shares(3, &request)]);
    let frame = encode(&Reply::Bulletin(share.into_bulletin()));
    mint.events.push(Event::FrameReceived(GuardianId(3), frame));
    assert!(check(&mint).breaches.keys().eq(&[Collectable]), "{}", check(&mint));
}

#[test]
fn a_receipt_without_signatures() {
    breaks(&[Collectable], |mint| {
        let request = mint.reissue();
        mint.send(&request);
        let acceptance = mint.apply(&request);
        mint.answer(acceptance, Vec::new());
    });
}

#[test]
fn a_receipt_with_wrong_signatures() {
    breaks(&[Collectable], |mint| {
        let (request, other) = (mint.reissue(), mint.reissue());
        mint.send(&request);
        let acceptance = mint.apply(&request);
        mint.answer(acceptance, signatures(&other));
    });
}

#[test]
fn a_receipt_is_forgotten() {
    breaks(&[Collectable], |mint| {
        let request = mint.reissue();
        mint.accept(&request);
        mint.events.push(Event::GaveUp(id(&request)));
    });
}

#[test]
fn two_requests_at_one_position() {
    breaks(&[OneOrder, TrueBooks], |mint| {
        let (a, b, mark) = (mint.reissue(), mint.reissue(), mint.mark);
        mint.send(&b);
        mint.accept(&a);
        mint.mark = mark;
        mint.accept(&b);
    });
}

/// The heads give this wrong away too, so the test above passes without the check on positions.
#[test]
fn a_position_taken_twice_is_named() {
    let mut mint = sound_day();
    let (a, b, mark) = (mint.reissue(), mint.reissue(), mint.mark);
    mint.send(&b);
    mint.accept(&a);
    mint.mark = mark;
    let position = mint.accept(&b).position;
    mint.close();
    let verdict = mint.check(Effort::Full).to_string();
    assert!(verdict.contains(&format!(" are at {position}")), "{verdict}");
}

#[test]
fn two_heads_at_one_position() {
    breaks(&[OneOrder], |mint| {
        let (mark, reading) = (mint.mark, mint.reading(Vec::new()));
        mint.mark.head = Digest([0xff; 32]);
        mint.say(3, Statement::Checked(reading));
        mint.mark = mark;
    });
}

#[test]
fn all_agree_on_a_head_that_does_not_follow() {
    breaks(&[OneOrder], |mint| {
        mint.mark.head = Digest([1; 32]);
        let request = mint.reissue();
        mint.accept(&request);
    });
}

#[test]
fn ordered_before_a_receipt_that_came_before_it_was_sent() {
    breaks(&[RealTime], |mint| {
        let (late, early) = (mint.reissue(), mint.reissue());
        let acceptance = mint.apply(&late);
        mint.accept(&early);
        mint.send(&late);
        mint.answer(acceptance, signatures(&late));
    });
}

#[test]
fn a_client_believes_a_read_from_before_its_receipt() {
    breaks(&[FreshReads], |mint| {
        let note = mint.note();
        let request = mint.spending(&note);
        mint.accept(&request);
        mint.read(vec![(note.note.serial, false)], Vec::new());
    });
}

#[test]
fn a_guardian_calls_an_unspent_note_spent() {
    breaks(&[FreshReads], |mint| {
        let serial = mint.note().note.serial;
        let reading = mint.reading(vec![(serial, true)]);
        mint.say(0, Statement::Checked(reading));
    });
}

/// Guardian 0 signs a receipt, and then truthfully reads an older state.
fn read_from_the_past(mint: &mut Mint) {
    let note = mint.note();
    let reading = mint.reading(vec![(note.note.serial, false)]);
    let answer = mint.attest(0, Statement::Checked(reading));
    let request = mint.spending(&note);
    mint.accept(&request);
    mint.read(Vec::new(), vec![answer]);
}

#[test]
fn a_guardian_answers_from_before_its_own_receipt() {
    breaks(&[FreshReads], read_from_the_past);
}

#[test]
fn a_guardian_answers_from_an_old_disk() {
    breaks(&[CatchUp], |mint| {
        mint.events.push(Event::LostDisk(GuardianId(0)));
        read_from_the_past(mint);
    });
}

/// Guardian 0 signs a receipt, cheats for a moment, loses its disk, and reads from before all that.
fn a_cheat_reads_from_an_old_disk(mint: &mut Mint, after_ticks: usize) {
    let (guardian, note) = (GuardianId(0), mint.note());
    let reading = mint.reading(vec![(note.note.serial, false)]);
    let answer = mint.attest(0, Statement::Checked(reading));
    let request = mint.spending(&note);
    mint.accept(&request);
    mint.wait(10);
    let (from_us, until_us) = (mint.now_us(), mint.now_us());
    mint.events.push(Event::CheatsBetween { guardian, from_us, until_us });
    mint.events.push(Event::LostDisk(guardian));
    mint.wait(after_ticks);
    mint.read(Vec::new(), vec![answer]);
}

#[test]
fn a_guardian_that_has_stopped_cheating_answers_from_an_old_disk() {
    breaks(&[], |mint| a_cheat_reads_from_an_old_disk(mint, 0));
    breaks(&[CatchUp], |mint| a_cheat_reads_from_an_old_disk(mint, 5));
}

#[test]
fn a_guardian_lies_before_or_long_after_it_cheats() {
    for (lies_at, promises) in [(0, &[OneAnswer][..]), (20, &[]), (70, &[]), (90, &[OneAnswer])] {
        breaks(promises, |mint| {
            let request = mint.reissue();
            mint.accept(&request);
            let (guardian, from_us) = (GuardianId(3), mint.now_us() + 20 * TICK_US);
            mint.events.push(Event::CheatsBetween { guardian, from_us, until_us: from_us });
            mint.wait(lies_at);
            let acceptance = Acceptance { id: id(&request), position: Position(1), payout: None };
            mint.say(3, Statement::Accepted(acceptance));
        });
    }
}

#[test]
fn shares_for_a_loser_that_one_cheat_could_complete() {
    let mut mint = sound_day();
    let note = mint.note();
    let (winner, loser) = (mint.spending(&note), mint.spending(&note));
    mint.accept(&winner);
    mint.refuse(&loser);
    mint.close();
    // One share is a breach. With two of the three needed, the money counts as made.
    for (guardian, breaches) in [(0, 1), (1, 2)] {
        mint.say(guardian, shares(guardian.into(), &loser));
        assert_eq!(mint.check(Effort::Full).breaches[&NoInflation].count, breaches);
    }
}

#[test]
fn books_that_are_off_by_one() {
    breaks(&[TrueBooks], |mint| mint.outstanding += 1);
}

#[test]
fn a_deposit_that_was_never_made() {
    breaks(&[NoInflation, ReserveOnce], |mint| {
        let claim = mint.key();
        let (_, request) = mint.claim(&claim);
        mint.accept(&request);
    });
}

#[test]
fn a_deposit_credited_twice() {
    breaks(&[NoInflation, ReserveOnce], |mint| {
        let claim = mint.key();
        let ((deposit, first), (_, second)) = (mint.claim(&claim), mint.claim(&claim));
        mint.events.push(Event::ReserveIn(deposit));
        mint.accept(&first);
        mint.accept(&second);
    });
}

#[test]
fn a_redemption_paid_twice() {
    breaks(&[ReserveOnce], |mint| {
        let request = mint.redemption();
        mint.accept(&request);
        mint.pay(&request);
        mint.events.push(Event::ReserveOut(id(&request), request.terms.payout.unwrap()));
    });
}

#[test]
fn a_redemption_never_paid() {
    breaks(&[TrueBooks, ReserveOnce], |mint| {
        let request = mint.redemption();
        mint.accept(&request);
    });
}

#[test]
fn a_payout_for_nothing() {
    breaks(&[NoInflation, ReserveOnce], |mint| {
        let request = mint.redemption();
        mint.events.push(Event::Sent { bytes: encode(&request), suspect: true });
        mint.events.push(Event::ReserveOut(id(&request), request.terms.payout.unwrap()));
    });
}

#[test]
fn a_request_left_in_doubt() {
    breaks(&[Service], |mint| {
        let request = mint.reissue();
        mint.send(&request);
    });
}

#[test]
fn a_record_that_nobody_closed() {
    assert!(sound_day().check(Effort::Full).breaches.keys().eq(&[Service]));
}

#[test]
fn an_output_that_was_not_blinded() {
    breaks(&[Unlinkable], |mint| {
        let (old, new, one) =
            (mint.note(), mint.note(), std::array::from_fn(|i| u8::from(i == 63)));
        let bare = harbormint_crypto::bls::Blinding::from_seed(&one).blind(&new.note.serial.0);
        let issue = mint.request_with(&[old], |terms| terms.outputs[0].blinded = bare.encode());
        for request in [issue, mint.spending(&new)] {
            mint.accept(&request);
        }
    });
}

#[test]
fn a_serial_shown_as_a_tag() {
    breaks(&[Unlinkable], |mint| {
        let (old, new) = (mint.note(), mint.note());
        let issue =
            Request::spend(DEALT.federation.id(), &[old], mint.terms(&new.key, 1), &new.key);
        for request in [issue, mint.spending(&new)] {
            mint.accept(&request);
        }
    });
}

#[test]
fn a_payout_redirected() {
    breaks(&[NoTheft], |mint| {
        let request = mint.redemption();
        let mut acceptance = mint.accept(&request);
        mint.pay(&request);
        acceptance.payout.as_mut().unwrap().account = Account([6; 32]);
        mint.say(3, Statement::Accepted(acceptance));
    });
}

#[test]
fn a_change_that_no_member_asked_for() {
    breaks(&[OneOrder, TrueBooks, NoTheft], |mint| {
        let stolen = mint.reissue();
        mint.apply(&stolen);
    });
}

#[test]
fn an_honest_guardian_convicted() {
    breaks(&[NoFraming], |mint| {
        let request = mint.reissue();
        mint.accept(&request);
        let lie = mint.attest(3, shares(0, &request));
        let proof = Proof::BadShare { lie, summary: request.summary(), output: 0 };
        mint.events.push(Event::Proof(proof.into()));
    });
}

#[test]
fn a_receipt_with_too_few_signers() {
    breaks(&[Evidence], |mint| {
        let request = mint.reissue();
        let acceptance = mint.accept(&request);
        let outcome = Outcome::Accepted(mint.certify(acceptance, &[0, 1, 1]));
        mint.events.push(Event::Outcome { outcome, signatures: Vec::new() });
    });
}
