//! The checker passes a sound record, and catches a doctored one for each promise.

#![allow(clippy::unwrap_used)]

mod doctored;
mod fees;
mod leavers;
mod mint;

use harbormint_protocol::*;
use harbormint_testkit::history::{Effort, Event, History, Opening, Promise, Recorder};

use crate::mint::{Mint, OPENING, federation, id, shares};

/// A day with a little of everything, and nothing wrong. It is not yet closed.
fn sound_day() -> Mint {
    let mut mint = Mint::new();

    let (contested, other) = (mint.note(), mint.note());
    let winner = mint.spending(&contested);
    let loser = mint.request_with(&[contested.clone(), other.clone()], |_| {});
    mint.accept(&winner);
    mint.refuse(&loser);
    let second_try = mint.spending(&other);
    let acceptance = mint.accept(&second_try);
    mint.answer(acceptance, mint::signatures(&second_try));

    let old = mint.note();
    mint.events.push(Event::SpentBefore(vec![old.note.serial]));
    let replay = mint.spending(&old);
    mint.refuse(&replay);

    let claim = mint.key();
    let (deposit, request) = mint.claim(&claim);
    mint.events.push(Event::ReserveIn(deposit));
    mint.accept(&request);

    let redemptions = [mint.redemption(), mint.redemption()];
    redemptions.iter().for_each(|request| _ = mint.accept(request));
    redemptions.iter().for_each(|request| mint.pay(request));

    let direct = mint.reissue();
    let frame = encode(&vec![Query::Submit(direct.clone().into())]);
    mint.events.push(Event::FrameSent(GuardianId(0), frame));
    let acceptance = mint.apply(&direct);
    for guardian in 0..3 {
        mint.say(guardian, Statement::Accepted(acceptance));
        mint.say(guardian, shares(guardian.into(), &direct));
    }

    let items = vec![(contested.note.serial, true), (mint.note().note.serial, false)];
    let statement = Statement::Checked(mint.reading(items.clone()));
    mint.read(items, (0..3).map(|guardian| mint.attest(guardian, statement.clone())).collect());

    let mut unsigned = mint.reissue();
    unsigned.witnesses.reverse();
    mint.events.push(Event::Sent { bytes: encode(&unsigned), suspect: true });
    mint.events.push(Event::Sent { bytes: vec![1, 2, 3], suspect: true });
    mint
}

#[test]
fn a_sound_record_passes() {
    let mut mint = sound_day();
    mint.close();
    let verdict = mint.check(Effort::Full);
    assert!(verdict.passed() && verdict.behind.is_empty() && verdict.is_whole, "{verdict}");
    let tally = verdict.tally;
    assert_eq!((tally.requests, tally.accepted, tally.refused, tally.sampled), (9, 6, 2, 6));
    assert_eq!((tally.positions, tally.positions_chained), (8, 8));
}

#[test]
fn a_cheat_may_say_anything_and_is_named() {
    let mut mint = sound_day();
    let request = mint.reissue();
    let acceptance = mint.accept(&request);
    let refusal = Refusal { id: acceptance.id, conflict: Conflict::InputSpent };
    mint.say(3, Statement::Refused(refusal));
    mint.say(3, shares(0, &request));
    let lie = mint.attest(3, shares(0, &request));
    let proof = Proof::BadShare { lie, summary: request.summary(), output: 0 };
    mint.events.extend([
        Event::FrameReceived(GuardianId(3), vec![9]),
        Event::Proof(proof.into()),
        Event::Cheats(GuardianId(3)),
    ]);
    mint.close();
    let verdict = mint.check(Effort::Full);
    assert!(verdict.passed(), "{verdict}");
    assert_eq!(verdict.liars, [GuardianId(3)].into());
}

#[test]
fn guardians_that_took_turns_to_cheat_are_held_to_their_certificates() {
    let day = |is_spent_twice| {
        let mut mint = Mint::new();
        let note = mint.note();
        let (first, second) = (mint.spending(&note), mint.spending(&note));
        mint.accept(&first);
        if is_spent_twice {
            mint.accept(&second);
        } else {
            mint.refuse(&second);
        }
        mint.events.extend((0..4).map(GuardianId).map(Event::Cheats));
        mint.close();
        mint.check(Effort::Full)
    };
    let (sound, doctored) = (day(false), day(true));
    assert!(sound.passed(), "{sound}");
    assert!(doctored.breaches.contains_key(&Promise::SpentOnce), "{doctored}");
}

#[test]
fn an_unanswered_request_may_be_settled_by_looking_up_its_tag() {
    let mut mint = sound_day();
    let (lost, kept) = (mint.reissue(), mint.reissue());
    mint.send(&lost);
    mint.send(&kept);
    let record = Record {
        acceptance: mint.apply(&kept),
        inputs_digest: kept.inputs.digest(),
        keyset: kept.terms.keyset,
        denominations: vec![kept.terms.outputs[0].denomination],
    };
    let reading = mint.reading(vec![(lost.terms.tag, None), (kept.terms.tag, Some(record))]);
    mint.say(0, Statement::Found(reading));
    mint.close();
    let verdict = mint.check(Effort::Full);
    assert!(verdict.passed(), "{verdict}");
}

#[test]
fn a_sample_says_so_and_always_holds_the_suspects() {
    let mut mint = sound_day();
    let mut note = mint.note();
    note.note.signature = mint.note().note.signature;
    let forged = mint.spending(&note);
    mint.accept(&forged);
    mint.events.push(Event::Sent { bytes: encode(&forged), suspect: true });
    mint.close();
    let verdict = mint.check(Effort::Sample(0));
    assert!(verdict.breaches.contains_key(&Promise::OnlySoundRequests), "{verdict}");
    assert_eq!(verdict.tally.sampled, 1);
    assert!(verdict.to_string().contains("SAMPLED"));
}

#[test]
fn parts_are_checked_alone_and_together() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = sound_day();
    let first = std::mem::take(&mut mint.events);
    let request = mint.reissue();
    mint.accept(&request);
    mint.close();
    let second = std::mem::replace(&mut mint.events, first);
    mint.close();
    let first = std::mem::take(&mut mint.events);

    for (part, events) in [(0, first), (1, second)] {
        let path = folder.path().join(format!("machine{part}/record"));
        mint.events = events;
        let opening = Opening { part, parts: 2, ..OPENING };
        mint.write_to(Recorder::in_folder(&path, federation(), opening).unwrap());
        let history = History::open(&path).unwrap();
        let verdict = history.check(Effort::Full).unwrap();
        assert!(verdict.passed() && !verdict.is_whole, "{verdict}");
        assert!(history.clone().merge(history).is_err());
    }
    let verdict = History::open(folder.path()).unwrap().check(Effort::Full).unwrap();
    assert!(verdict.passed() && verdict.is_whole, "{verdict}");
    assert_eq!(verdict.tally.accepted, 7, "{} is in the second part", id(&request));
}

#[test]
fn the_verdicts_on_parts_add_up_to_a_check_of_the_totals() {
    let merged = |last_part: fn(&mut Mint)| {
        let mut mint = sound_day();
        let check = |mint: &mut Mint, part| {
            mint.close();
            let opening = Opening { part, parts: 2, ..OPENING };
            let history = mint.write_to(Recorder::in_memory(federation(), opening));
            let verdict = history.check(Effort::Full).unwrap();
            assert!(verdict.passed() && verdict.to_string().contains("unknown"), "{verdict}");
            mint.events.clear();
            verdict
        };
        let first = check(&mut mint, 0);
        let request = mint.redemption();
        mint.accept(&request);
        mint.pay(&request);
        last_part(&mut mint);
        first.merge(check(&mut mint, 1))
    };
    let sound = merged(|_| ());
    assert!(sound.passed() && !sound.to_string().contains("unknown"), "{sound}");
    assert_eq!(sound.tally.accepted, 7);

    let unrecorded = |mint: &mut Mint| {
        let request = mint.reissue();
        mint.apply(&request);
    };
    for doctored in [merged(|mint| mint.outstanding += 1), merged(unrecorded)] {
        assert!(doctored.breaches.keys().eq(&[Promise::TrueBooks]), "{doctored}");
    }
}
