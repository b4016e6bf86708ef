//! How the ledger carries a seat's shares to its newcomer, and seats it. It reads no piece.

use harbormint_crypto::ed25519::SigningKey;
use harbormint_ledger::{Amendments, Replacement};
use harbormint_protocol::{
    Amendment, AmendmentStep, Ballot, Change, Digest, Endorsement, Federation, NoteFee, Petition,
    Plea, RotationTerms, SealedShares, Seating, decode, limits::DENOMINATIONS,
};

use super::*;

const SEAT: GuardianId = GuardianId(3);
const HELPERS: [u8; 3] = [0, 1, 2];
const TERMS: RotationTerms =
    RotationTerms { note_fee: NoteFee(Amount(0)), notice_s: 3, overlap_s: 0 };

impl Ledger {
    fn amendments(&self) -> &Amendments {
        self.books.amendments()
    }

    fn replacement(&self) -> &Replacement {
        self.amendments().replacements.current.as_ref().unwrap()
    }

    fn next(&self, change: Change) -> Amendment {
        Amendment {
            previous: self.amendments().chain.head(DEALT.federation.id()),
            changes: vec![change],
        }
    }

    fn carry(&mut self, change: Change) {
        let order = self.next(change);
        self.vote(&HELPERS, self.amendments().chain.0.len() as u64, Some(&order));
        self.endorse(&HELPERS, &order);
    }

    /// Returns the newcomer's key.
    fn order_replacement(&mut self, seed: u64) -> SigningKey {
        let (key, seating) =
            Dealt::newcomer(&DEALT.federation, SEAT, &mut ChaCha8Rng::seed_from_u64(seed));
        self.carry(Change::ChangeRoster(seating.into(), TERMS));
        key
    }

    fn in_era(&mut self, era: u32, lane: u8, step: AmendmentStep) {
        let entries = [(GuardianId(lane), VerifiedEntry::Amendment(step.into()))];
        self.books.apply(&DEALT.federation, era, self.read_set(keys(&entries)), &entries).unwrap();
    }

    fn petition(&mut self, key: &SigningKey, number: u64, helpers: Option<[u8; 3]>) {
        let plea = helpers.map_or(Plea::Ready, |it| Plea::Ask(it.map(GuardianId).to_vec()));
        let petition = Petition::sign(key, self.replacement().order, number, plea);
        self.in_era(0, 0, AmendmentStep::Petition(petition));
    }

    fn help(&mut self, lanes: &[u8], number: u64) {
        let piece: SealedShares = decode(&[0; 32 * DENOMINATIONS]).unwrap();
        for &lane in lanes {
            let pieces = Arc::new(vec![piece.clone()]);
            self.in_era(0, lane, AmendmentStep::Pieces(self.replacement().order, number, pieces));
        }
    }

    fn pledge(&mut self, lanes: &[u8]) {
        let order = self.replacement().order;
        lanes.iter().for_each(|lane| self.in_era(0, *lane, AmendmentStep::Pledge(order)));
    }

    fn get_ready(&mut self, key: &SigningKey) {
        self.petition(key, 1, Some(HELPERS));
        self.help(&HELPERS, 1);
        self.petition(key, 1, None);
    }

    fn needs_reserve(&self) -> bool {
        self.amendments().replacements.may_have_ended(0)
    }

    fn seat(&mut self, key: &SigningKey) {
        self.get_ready(key);
        self.pledge(&HELPERS);
        self.endorse(&HELPERS, &self.carried().unwrap());
    }
}

#[test]
fn only_the_newcomers_word_on_the_pieces_that_are_kept_seats_it() {
    let mut ledger = Ledger::owing(0);
    let key = ledger.order_replacement(1);
    ledger.petition(&key, 1, Some(HELPERS));
    ledger.help(&[0, 1, 3], 1);
    ledger.petition(&key, 1, None);
    ledger.help(&[2], 1);
    ledger.petition(&DEALT.guardians[3].identity, 1, None);
    assert!(!ledger.replacement().is_ready);

    ledger.petition(&key, 2, Some([0, 1, 3]));
    ledger.help(&[0, 1, 3], 1);
    ledger.petition(&key, 1, None);
    ledger.petition(&key, 2, None);
    assert!(!ledger.replacement().is_ready);
    ledger.help(&[0, 1, 3], 2);
    ledger.petition(&key, 2, None);
    ledger.pledge(&HELPERS);
    assert_eq!(
        ledger.carried().unwrap().seating().unwrap().newcomer().unwrap().identity,
        key.public()
    );
}

#[test]
fn neither_the_leavers_pledge_counts_nor_an_early_one_nor_one_for_another_order() {
    let mut ledger = Ledger::owing(0);
    let key = ledger.order_replacement(1);
    ledger.pledge(&[0]);
    ledger.get_ready(&key);
    ledger.in_era(0, 0, AmendmentStep::Pledge(Digest([0; 32])));
    ledger.pledge(&[1, 2, 3]);
    assert_eq!(ledger.carried(), None);
    assert_eq!(ledger.replacement().awaited(&DEALT.federation, &[]), [GuardianId(0)]);
    ledger.pledge(&[0]);
    assert!(ledger.carried().is_some());
}

#[test]
fn the_reserve_is_needed_from_the_newcomers_word_until_a_link_calls_it_off_or_the_era_is_over() {
    let mut ledger = Ledger::owing(0);
    let key = ledger.order_replacement(1);
    assert!(!ledger.needs_reserve());
    ledger.get_ready(&key);
    ledger.pledge(&[0, 1]);
    ledger.carry(Change::MoveReserve("a".parse().unwrap()));
    let call_off = ledger.next(Change::RotateKeys(TERMS));
    ledger.vote(&HELPERS, 9, Some(&call_off));
    ledger.endorse(&[0, 1], &call_off);
    assert!(ledger.needs_reserve());
    ledger.endorse(&[2], &call_off);
    assert!(!ledger.needs_reserve());

    let mut ledger = Ledger::owing(0);
    let key = ledger.order_replacement(1);
    ledger.seat(&key);
    assert!(ledger.needs_reserve() && !ledger.amendments().replacements.may_have_ended(1));
}

/// Two leavers, two cheats and one guardian that has missed both handovers would be five of seven.
#[test]
fn a_second_leaver_waits_for_the_guardian_that_missed_the_first_unless_it_is_that_one() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let Dealt { federation, guardians, .. } = Dealt::new(7, rng, |_| ()).unwrap();
    let first = Dealt::newcomer(&federation, SEAT, rng).1;
    assert_eq!(awaited(&federation, &first, &[], &[0, 1, 2, 3, 4]), [5, 6]);
    assert_eq!(awaited(&federation, &first, &[], &[0, 1, 2, 4, 5]), []);

    let (mint, changes) = (federation.id(), vec![Change::SeatGuardian(first.into())]);
    let amendment = Amendment { previous: Digest(mint.0), changes };
    let endorse = |(id, keys): (_, &harbormint_protocol::GuardianKeys)| {
        Endorsement::sign(&keys.identity, mint, id, amendment.id())
    };
    let endorsements = federation.guardian_ids().zip(&guardians).map(endorse).collect();
    federation.follow(&[harbormint_protocol::Link { amendment, endorsements }]);
    let mut second = |leaver, up: &[u8]| {
        let seating = Dealt::newcomer(&federation, GuardianId(leaver), rng).1;
        awaited(&federation, &seating, &[0, 1, 2, 4, 5], up)
    };
    assert_eq!(second(0, &[1, 2, 3, 4, 5]), [6]);
    assert_eq!(second(0, &[1, 2, 3, 4, 6]), []);
    assert_eq!(second(6, &[0, 1, 2, 3]), [4, 5]);
    assert_eq!(second(6, &[0, 1, 2, 3, 4]), []);
}

#[test]
fn a_further_guardian_waits_until_those_that_stay_are_a_quorum_without_it() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let newcomer = Dealt::newcomer(&DEALT.federation, SEAT, rng).1.newcomer().unwrap().clone();
    let awaited = |up| awaited(&DEALT.federation, &Seating::Add(newcomer.clone()), &[], up);
    assert_eq!([awaited(&[0, 1, 2]), awaited(&[0, 1, 2, 3])], [vec![3], vec![]]);
}

/// Whom `seating` would wait for, if these seats had pledged as founders, and those that are `up` did now.
fn awaited(federation: &Federation, seating: &Seating, pledged: &[u8], up: &[u8]) -> Vec<u8> {
    let mut ledger = Ledger::owing(0);
    ledger.order_replacement(1);
    let roster = federation.guardians();
    let replacement = Replacement {
        roster: federation.roster_number(),
        next: seating.apply(roster).unwrap().iter().map(|it| it.identity).collect(),
        pledges: pledged.iter().map(|it| (roster[usize::from(*it)].identity, 0)).collect(),
        ..ledger.replacement().clone()
    };
    let up = Vec::from_iter(up.iter().copied().map(GuardianId));
    replacement.awaited(federation, &up).iter().map(|it| it.0).collect()
}

#[test]
fn a_later_order_calls_a_replacement_off_and_another_can_follow() {
    let mut ledger = Ledger::owing(0);
    let absent = ledger.order_replacement(1);
    ledger.carry(Change::RotateKeys(TERMS));
    assert_eq!(ledger.amendments().replacements.current, None);

    let key = ledger.order_replacement(2);
    ledger.petition(&absent, 1, Some(HELPERS));
    assert!(ledger.replacement().helpers.is_empty());
    ledger.seat(&key);
    let Amendments { chain, rotations, .. } = ledger.amendments();
    assert_eq!(Vec::from_iter(chain.seatings().map(|it| it.brings(&key.public()))), [true]);
    assert_eq!(rotations.current.as_ref().unwrap().sharing.roster, 1);
}

#[test]
fn after_the_seating_the_leaver_neither_votes_nor_endorses() {
    let mut ledger = Ledger::owing(0);
    let (key, leaver, mint) =
        (ledger.order_replacement(1), &DEALT.guardians[3].identity, DEALT.federation.id());
    ledger.vote(&[3], u64::MAX, None);
    ledger.seat(&key);

    let next = ledger.next(Change::MoveReserve("a".parse().unwrap()));
    let ballot = |key, seat, number| {
        AmendmentStep::Ballot(Ballot::sign(key, mint, GuardianId(seat), number, Some(next.clone())))
    };
    let founder = |seat: u8| &DEALT.guardians[usize::from(seat)].identity;
    // The rest of the era's last block counts for nothing.
    HELPERS.into_iter().for_each(|seat| ledger.in_era(0, 0, ballot(founder(seat), seat, 9)));
    for seat in [0, 1, 3] {
        ledger.in_era(1, 0, ballot(founder(seat), seat, 10));
    }
    assert_eq!(ledger.carried(), None);
    ledger.in_era(1, 0, ballot(&key, 3, 0));
    assert_eq!(ledger.carried(), Some(next.clone()));

    let endorsement = Endorsement::sign(leaver, mint, SEAT, next.id());
    ledger.in_era(1, 0, AmendmentStep::Endorsement(next.id(), endorsement));
    assert_eq!(ledger.amendments().carried.as_ref().unwrap().endorsements, []);
}
