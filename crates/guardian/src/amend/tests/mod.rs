//! Rotations among seven, with the real ledger and no network.

use std::{collections::BTreeSet, sync::LazyLock};

use harbormint_ceremony::rotation::deal;
use harbormint_ledger::{Books, ReadSet};
use harbormint_protocol::{
    Act, Amendment, Amount, Change, Dealt, Disclosure, Federation, GuardianKeys, NoteFee, Proposal,
    RotationStep, RotationTerms, VerifiedEntry,
};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use super::*;

mod delays;
mod resizing;

static DEALT: LazyLock<Dealt> =
    LazyLock::new(|| Dealt::new(7, &mut ChaCha20Rng::seed_from_u64(0), |_| {}).unwrap());

const TERMS: RotationTerms =
    RotationTerms { note_fee: NoteFee(Amount(2)), notice_s: 100, overlap_s: 50 };

struct Mint {
    books: Books,
    guardians: Vec<(Arc<Keyring>, Rotator)>,
    now_s: u64,
    named: BTreeSet<u8>,
    rng: ChaCha20Rng,
}

/// A guardian as it starts from its first backup.
fn start(id: u8) -> (Arc<Keyring>, Rotator) {
    let keys = GuardianKeys::from_bytes(&DEALT.guardians[usize::from(id)].to_bytes()).unwrap();
    let keyring = Keyring::new(DEALT.federation.clone().into(), GuardianId(id), keys.into());
    let keyring = Arc::new(keyring);
    (keyring.clone(), Rotator::new(keyring))
}

impl Mint {
    /// Its operators have ordered a rotation.
    fn new() -> Self {
        let (books, rng) = (Books::new(DEALT.federation.id()), ChaCha20Rng::seed_from_u64(1));
        let guardians = (0..7).map(start).collect();
        let mut mint = Self { books, guardians, now_s: 1000, named: BTreeSet::new(), rng };
        mint.order();
        mint
    }

    fn order(&mut self) {
        self.carry(Change::RotateKeys(TERMS));
    }

    fn carry(&mut self, change: Change) {
        let (mint, chain) = (DEALT.federation.id(), self.books.amendments().chain.clone());
        let order = Amendment { previous: chain.head(mint), changes: vec![change] };
        for (id, keys) in DEALT.federation.guardian_ids().zip(&DEALT.guardians) {
            let ballot = Ballot::sign(&keys.identity, mint, id, self.now_s, Some(order.clone()));
            self.post(id.0, AmendmentStep::Ballot(ballot));
        }
    }

    /// Orders `step`, and then the endorsements of whatever it carries.
    fn post(&mut self, lane: u8, step: AmendmentStep) {
        let federation = &DEALT.federation;
        let apply = |books: &mut Books, step: AmendmentStep| {
            assert!(step.verify(federation));
            let entry = (GuardianId(lane), VerifiedEntry::Amendment(step.into()));
            books.apply(federation, 0, ReadSet::new(vec![], vec![]), &[entry]).unwrap();
        };
        apply(&mut self.books, step);
        let Some(carried) = self.books.amendments().carried.clone() else { return };
        for (guardian, keys) in federation.guardian_ids().zip(&DEALT.guardians) {
            let id = carried.amendment.id();
            let endorsement = Endorsement::sign(&keys.identity, federation.id(), guardian, id);
            apply(&mut self.books, AmendmentStep::Endorsement(id, endorsement));
        }
    }

    fn act(&mut self, lane: u8, act: Act) {
        let attempt = self.rotation().sharing.attempt;
        self.post(lane, AmendmentStep::Rotation(RotationStep { attempt, act }));
    }

    /// `cheat` deals shares that are true for all but `victim`.
    fn deal_falsely(&mut self, cheat: u8, victim: usize) {
        let mut charter = DEALT.federation.charter().clone();
        charter.guardians[victim].identity.0[31] ^= 0x80;
        let misled = Federation::new(charter, DEALT.federation.keyset_specs().to_vec()).unwrap();
        let dealer = (GuardianId(cheat), &DEALT.guardians[usize::from(cheat)].identity);
        let dealing = deal(&misled, self.rotation().sharing.attempt, dealer, &mut self.rng);
        self.act(cheat, Act::Deal(dealing.unwrap().into()));
    }

    /// After so many seconds, these guardians do all that they have to.
    fn run(&mut self, seconds: u64, present: &[u8]) {
        self.now_s += seconds;
        loop {
            let before = self.books.clone();
            for &id in present {
                let (keyring, rotator) = &mut self.guardians[usize::from(id)];
                keyring.follow(self.books.amendments());
                let due =
                    rotator.due(&self.books.amendments().rotations, self.now_s, &mut self.rng);
                let culprits = due.proofs.iter().map(|it| it.culprit(&DEALT.federation).unwrap().0);
                self.named.extend(culprits);
                due.steps.into_iter().for_each(|it| self.post(id, AmendmentStep::Rotation(it)));
            }
            if self.books == before {
                return;
            }
        }
    }

    fn rotation(&self) -> &harbormint_ledger::Rotation {
        self.books.amendments().rotations.current.as_ref().unwrap()
    }

    fn links(&self) -> usize {
        self.books.amendments().chain.0.len()
    }

    /// Whether guardian `id` can sign in each keyset that has been activated.
    fn signs(&self, id: usize) -> Vec<bool> {
        let activated = self.books.amendments().chain.activated();
        activated.map(|keyset| self.guardians[id].0.holds(keyset)).collect()
    }
}

const FIVE: &[u8] = &[0, 1, 2, 3, 4];

#[test]
fn five_rotate_twice_on_time_and_one_that_slept_then_signs_in_every_keyset() {
    let mut mint = Mint::new();
    let links = [0, 99, 1, 49, 1].map(|seconds| {
        mint.run(seconds, FIVE);
        mint.links()
    });
    assert_eq!(links, [2, 2, 3, 3, 4]);
    mint.order();
    [0, 100, 50].into_iter().for_each(|seconds| mint.run(seconds, FIVE));
    mint.run(0, &[6]);
    assert_eq!((mint.signs(6), mint.links(), mint.named.len()), (vec![true; 2], 8, 0));
    assert_eq!(mint.guardians[6].0.federation.active_keyset().note_fee(), TERMS.note_fee);
}

#[test]
fn two_cheats_are_barred_in_turn_also_if_the_complaint_comes_after_the_announcement() {
    let mut mint = Mint::new();
    mint.deal_falsely(6, 0);
    mint.run(0, &[1, 2, 3, 4, 5]);
    assert_eq!(mint.links(), 2);
    mint.run(1, &[0, 1, 2, 3]);
    mint.act(4, Act::Vote(Proposal::Bar(GuardianId(6)), 0));
    mint.deal_falsely(6, 0);
    assert_eq!(mint.rotation().sharing.dealings, []);
    mint.deal_falsely(5, 1);
    [0, 100].into_iter().for_each(|seconds| mint.run(seconds, FIVE));
    assert_eq!((mint.links(), &mint.named), (4, &[5, 6].into()));
    assert!((0..5).all(|id| mint.signs(id) == [true]));
}

#[test]
fn false_complaints_and_clocks_of_two_change_nothing() {
    let mut mint = Mint::new();
    mint.run(0, &[0, 1, 2, 3]);
    for (cheat, key) in [(5, 5), (6, 0)] {
        let ephemeral = mint.rotation().sharing.dealings[0].body.ephemeral;
        let disclosure = Disclosure::new(&DEALT.guardians[key].identity, &ephemeral).unwrap();
        mint.act(cheat, Act::Complain(GuardianId(0), disclosure));
        mint.act(cheat, Act::Vote(Proposal::Bar(GuardianId(0)), 0));
    }
    mint.run(0, FIVE);
    [5, 6].into_iter().for_each(|cheat| mint.act(cheat, Act::Vote(Proposal::Activate, u64::MAX)));
    [100, 50].into_iter().for_each(|seconds| mint.run(seconds, FIVE));
    assert_eq!((mint.links(), mint.named.len()), (4, 0));
}

#[test]
fn an_absentee_names_its_dealer_and_is_repaired_for_good() {
    let mut mint = Mint::new();
    mint.deal_falsely(6, 5);
    [0, 100, 50].into_iter().for_each(|seconds| mint.run(seconds, FIVE));
    assert_eq!((mint.links(), mint.named.len()), (4, 0));
    mint.run(0, &[5, 0, 1, 2, 3]);
    assert_eq!((mint.signs(5), &mint.named), (vec![false], &[6].into()));
    mint.run(0, &[4, 5]);
    mint.guardians[5] = start(5);
    mint.run(1000, &[5]);
    assert_eq!(mint.signs(5), [true]);
}

#[test]
fn dealings_that_add_up_to_no_new_keyset_are_made_again_and_bar_nobody() {
    let mut mint = Mint::new();
    mint.run(0, &[0, 1, 2, 3, 6]);
    mint.now_s += 1;
    mint.order();
    // The same secrets give the same keys again.
    mint.rng = ChaCha20Rng::seed_from_u64(1);
    mint.run(0, &[0, 1, 2, 3, 6, 4]);
    assert_eq!((mint.links(), mint.rotation().barred.len()), (4, 0));
}
