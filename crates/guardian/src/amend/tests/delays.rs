//! What makes a rotation or a replacement take less time than it should, or more.

use harbormint_ledger::Replacement;
use harbormint_protocol::{Digest, Link};

use super::*;

const NOTICE_S: u64 = TERMS.notice_s as u64;
const OVERLAP_S: u64 = TERMS.overlap_s as u64;

impl Mint {
    /// These guardians put their next steps in their lanes, where nothing is ordered for now.
    fn hold(&mut self, present: &[u8]) -> Vec<(u8, RotationStep)> {
        let mut held = Vec::new();
        for &id in present {
            let (keyring, rotator) = &mut self.guardians[usize::from(id)];
            keyring.follow(self.books.amendments());
            let due = rotator.due(&self.books.amendments().rotations, self.now_s, &mut self.rng);
            held.extend(due.steps.into_iter().map(|step| (id, step)));
        }
        held
    }

    fn release(&mut self, held: Vec<(u8, RotationStep)>) {
        held.into_iter().for_each(|(id, step)| self.post(id, AmendmentStep::Rotation(step)));
    }

    fn restart_all(&mut self) {
        self.guardians = (0..7).map(start).collect();
    }

    fn links_after<const N: usize>(&mut self, seconds: [u64; N], present: &[u8]) -> [usize; N] {
        seconds.map(|seconds| {
            self.run(seconds, present);
            self.links()
        })
    }
}

#[test]
fn an_outage_that_holds_up_the_activation_takes_nothing_from_the_overlap() {
    for do_restart in [false, true] {
        let mut mint = Mint::new();
        mint.run(0, FIVE);
        mint.now_s += NOTICE_S;
        let votes = mint.hold(FIVE);
        mint.now_s += 10 * OVERLAP_S;
        mint.release(votes);
        if do_restart {
            mint.restart_all();
        }
        assert_eq!(mint.links_after([0, OVERLAP_S - 1, 1], FIVE), [3, 3, 4]);
    }
}

#[test]
fn an_outage_that_holds_up_the_announcement_takes_nothing_from_the_notice() {
    let mut mint = Mint::new();
    let dealings = mint.hold(FIVE);
    mint.release(dealings);
    let votes = mint.hold(FIVE);
    mint.now_s += 10 * NOTICE_S;
    mint.release(votes);
    assert_eq!(mint.links_after([0, NOTICE_S - 1, 1], FIVE), [2, 2, 3]);
}

#[test]
fn neither_a_restart_nor_an_absence_begins_a_wait_again() {
    let mut mint = Mint::new();
    mint.links_after([0, NOTICE_S - 1], FIVE);
    mint.restart_all();
    assert_eq!(mint.links_after([0, 1], &[0, 1, 2, 5, 6]), [2, 3]);
    mint.now_s += OVERLAP_S;
    mint.run(0, &[0, 1, 2]);
    assert_eq!(mint.links_after([0], &[3, 4]), [4]);
}

#[test]
fn false_and_late_sightings_take_nothing_from_the_overlap() {
    let mut mint = Mint::new();
    mint.run(0, FIVE);
    let late = mint.hold(&[5, 6]);
    mint.run(NOTICE_S, FIVE);
    mint.release(late);
    [3, 4].into_iter().for_each(|cheat| mint.act(cheat, Act::Vote(Proposal::Retire, 0)));
    assert_eq!(mint.links_after([1, OVERLAP_S - 2, 1], &[0, 1, 2]), [3, 3, 4]);
}

/// Guardian 6 has been off since before the first replacement. The other six are up.
#[test]
fn a_second_replacement_waits_for_a_guardian_that_was_off_during_the_first() {
    let (federation, rng) = (DEALT.federation.clone(), &mut ChaCha20Rng::seed_from_u64(2));
    let (mint, first) = (federation.id(), Dealt::newcomer(&federation, GuardianId(3), rng).1);
    let amendment =
        Amendment { previous: Digest(mint.0), changes: vec![Change::SeatGuardian(first.into())] };
    let endorse = |(id, keys): (_, &GuardianKeys)| {
        Endorsement::sign(&keys.identity, mint, id, amendment.id())
    };
    let endorsements = federation.guardian_ids().zip(&DEALT.guardians).map(endorse).collect();
    federation.follow(&[Link { amendment, endorsements }]);

    let (roster, seating) =
        (federation.guardians(), Dealt::newcomer(&federation, GuardianId(0), rng).1);
    let second = Replacement {
        order: Digest([0; 32]),
        roster: federation.roster_number(),
        next: seating.apply(roster).unwrap().iter().map(|it| it.identity).collect(),
        seating,
        rotation: TERMS,
        keysets: Vec::new(),
        number: 1,
        helpers: Vec::new(),
        pieces: [].into(),
        accepted: None,
        is_ready: true,
        pledges: [0, 1, 2, 4, 5].map(|seat| (roster[seat].identity, 0)).into(),
    };
    let awaited = second.awaited(&federation, &[1, 2, 3, 4, 5].map(GuardianId));
    assert_eq!(awaited, [GuardianId(6)]);
}
