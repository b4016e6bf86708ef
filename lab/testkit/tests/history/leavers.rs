//! Whose word counts: that of t guardians, and after a handover none of a leaver's.

use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::*;
use harbormint_testkit::history::{Effort, Event, Promise, Recorder};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use crate::{
    mint::{DEALT, Mint, OPENING, id, signatures},
    sound_day,
};

/// Seat 0 signs all receipts and deposits of these tests.
const SEAT: usize = 0;

/// The promises that are broken if `later` follows a sound day and the replacement of one guardian.
///
/// It is given the leaver's key. The newcomer's is in the seat.
fn broken_after_a_handover(later: impl FnOnce(&mut Mint, SigningKey)) -> Vec<Promise> {
    let (mut mint, now) = (sound_day(), DEALT.federation.clone());
    let rng = &mut ChaCha20Rng::seed_from_u64(2);
    let (newcomer, seating) = Dealt::newcomer(&now, GuardianId(SEAT as u8), rng);
    let changes = vec![Change::SeatGuardian(seating.into())];
    let amendment = Amendment { previous: Digest(now.id().0), changes };
    let endorse = |(seat, key)| Endorsement::sign(key, now.id(), seat, amendment.id());
    let endorsements = now.guardian_ids().zip(&mint.keys).map(endorse).collect();
    now.follow(&[Link { amendment, endorsements }]);

    let leaver = std::mem::replace(&mut mint.keys[SEAT], newcomer);
    mint.era = 1;
    later(&mut mint, leaver);
    mint.close();
    let history = mint.write_to(Recorder::in_memory(now.into(), OPENING));
    history.check(Effort::Full).unwrap().breaches.into_keys().collect()
}

fn as_leaver<T>(mint: &mut Mint, leaver: SigningKey, act: impl FnOnce(&mut Mint) -> T) -> T {
    let newcomer = std::mem::replace(&mut mint.keys[SEAT], leaver);
    let done = act(mint);
    mint.keys[SEAT] = newcomer;
    done
}

#[test]
fn the_new_roster_takes_deposits_and_old_receipts_stay_good() {
    let broken = broken_after_a_handover(|mint, _| {
        let claim = mint.key();
        let (deposit, request) = mint.claim(&claim);
        mint.events.push(Event::ReserveIn(deposit));
        mint.accept(&request);
    });
    assert_eq!(broken, []);
}

#[test]
fn a_later_receipt_counts_the_leaver() {
    let broken = broken_after_a_handover(|mint, leaver| {
        let request = mint.reissue();
        mint.send(&request);
        let acceptance = mint.apply(&request);
        as_leaver(mint, leaver, |mint| mint.answer(acceptance, signatures(&request)));
    });
    assert_eq!(broken, [Promise::Evidence]);
}

#[test]
fn a_later_deposit_is_taken_on_the_leavers_word() {
    let broken = broken_after_a_handover(|mint, leaver| {
        let claim = mint.key();
        let (deposit, request) = as_leaver(mint, leaver, |mint| mint.claim(&claim));
        mint.events.push(Event::ReserveIn(deposit));
        mint.accept(&request);
    });
    assert_eq!(broken, [Promise::OnlySoundRequests]);
}

#[test]
fn a_true_refusal_with_fewer_than_t_signers_is_believed() {
    let mut mint = sound_day();
    let note = mint.note();
    let (winner, loser) = (mint.spending(&note), mint.spending(&note));
    mint.accept(&winner);
    mint.refuse(&loser);
    let refusal = Refusal { id: id(&loser), conflict: Conflict::InputSpent };
    let outcome = Outcome::Refused(mint.certify(refusal, &[1, 2]));
    mint.events.push(Event::Outcome { outcome, signatures: Vec::new() });
    mint.close();
    let verdict = mint.check(Effort::Full);
    assert!(verdict.breaches.keys().eq(&[Promise::Evidence]), "{verdict}");
}
