//! What the ledger keeps of a rotation's steps. It checks no signature or point, so there are none.

use harbormint_crypto::bls::EncodedKey;
use harbormint_ledger::{Amendments, Rotation, Sharing, Stage};
use harbormint_protocol::{
    Act, Amendment, AmendmentStep, Change, Dealing, DealingBody, Digest, Federation, KeysetSpec,
    Link, NoteFee, Proposal, RotationStep, RotationTerms, SealedShares, Seating, decode,
    limits::{DENOMINATIONS, GUARDIANS_MAX},
};

use super::{amendments::first, *};

fn announcement() -> Proposal {
    Proposal::Announce(Arc::new(DEALT.federation.keyset_specs()[0].clone()))
}

fn dealing(dealer: u8) -> Act {
    let point: EncodedKey = DEALT.federation.keyset_specs()[0].denominations[0].mint;
    let body = DealingBody {
        reshares: None,
        roster: 0,
        attempt: Digest([0; 32]),
        dealer: GuardianId(dealer),
        commitments: vec![],
        proof: (point, [0; 32]),
        ephemeral: DEALT.reserve.public(),
        shares: vec![],
    };
    Act::Deal(Arc::new(Dealing { body, signatures: [Signature([0; 64]); 2] }))
}

impl Ledger {
    fn rotating() -> Self {
        let terms = RotationTerms { note_fee: NoteFee::default(), notice_s: 3, overlap_s: 0 };
        let order = Amendment { changes: vec![Change::RotateKeys(terms)], ..first("a") };
        let mut ledger = Self::owing(0);
        ledger.vote(&[0, 1, 2], 0, Some(&order));
        ledger.endorse(&[0, 1, 2], &order);
        ledger
    }

    fn rotation(&self) -> &Rotation {
        self.books.amendments().rotations.current.as_ref().unwrap()
    }

    fn kept(&self) -> &Sharing {
        self.books.amendments().rotations.sharings.values().next().unwrap()
    }

    fn dealers(&self) -> Vec<u8> {
        self.rotation().sharing.dealings.iter().map(|it| it.body.dealer.0).collect()
    }

    fn act_in(&mut self, attempt: Digest, lane: u8, act: Act) {
        let step = AmendmentStep::Rotation(RotationStep { attempt, act });
        self.decide(lane, &[VerifiedEntry::Amendment(step.into())]).unwrap();
    }

    fn act(&mut self, lane: u8, act: Act) {
        self.act_in(self.rotation().sharing.attempt, lane, act);
    }

    fn agree(&mut self, proposal: &Proposal) {
        for (lane, clock_s) in [(0, u64::MAX), (1, 0), (2, 500)] {
            self.act(lane, Act::Vote(proposal.clone(), clock_s));
        }
        self.carried().inspect(|amendment| self.endorse(&[0, 1, 2], amendment));
    }
}

#[test]
fn the_first_t_dealings_count_and_each_only_in_its_dealers_lane() {
    let mut ledger = Ledger::rotating();
    for (lane, dealer) in [(0, 1), (3, 3), (3, 3), (0, 0), (2, 2), (1, 1)] {
        ledger.act(lane, dealing(dealer));
    }
    assert_eq!(ledger.dealers(), [3, 0, 2]);
}

#[test]
fn a_new_attempt_takes_no_old_dealing_and_none_of_a_barred_dealer() {
    let mut ledger = Ledger::rotating();
    ledger.act(3, dealing(3));
    for proposal in [Proposal::Bar(GuardianId(3)), Proposal::DealAgain] {
        let old = ledger.rotation().sharing.attempt;
        ledger.agree(&proposal);
        ledger.act_in(old, 1, dealing(1));
        ledger.act(3, dealing(3));
        assert!(ledger.dealers().is_empty());
        ledger.act(0, dealing(0));
        assert_eq!(ledger.dealers(), [0]);
    }
}

#[test]
fn no_stage_is_skipped_and_each_begins_at_the_median_of_the_clocks() {
    let mut ledger = Ledger::rotating();
    for proposal in [Proposal::Activate, announcement(), Proposal::Retire] {
        ledger.agree(&proposal);
    }
    assert!(matches!(ledger.rotation(), Rotation { stage: Stage::Announced(_), since_s: 500, .. }));
}

#[test]
fn an_accusers_first_complaint_stays_also_once_the_keyset_is_active() {
    let mut ledger = Ledger::rotating();
    let [one, other] = [1, 2].map(|byte| decode(&[byte; 96]).unwrap());
    ledger.act(0, Act::Complain(GuardianId(3), one));
    ledger.agree(&announcement());
    ledger.agree(&Proposal::Activate);
    ledger.act(0, Act::Complain(GuardianId(3), other));
    ledger.act(1, Act::Complain(GuardianId(3), other));
    assert!(ledger.kept().complaints.values().eq([&one, &other]));
}

#[test]
fn a_repair_takes_pieces_only_from_the_helpers_that_were_asked() {
    let mut ledger = Ledger::rotating();
    ledger.agree(&announcement());
    ledger.agree(&Proposal::Activate);
    let [asked, others] = [[0, 1, 2], [0, 1, 3]].map(|ids| ids.map(GuardianId).to_vec());
    ledger.act(0, Act::AskForRepair(asked.clone()));
    ledger.act(3, Act::AskForRepair(asked.clone()));
    let piece = Arc::new(SealedShares([[0; 32]; DENOMINATIONS]));
    for (lane, helpers) in [(3, &asked), (0, &others), (1, &asked)] {
        ledger.act(lane, Act::Help(GuardianId(3), helpers.clone(), piece.clone()));
    }
    let repairs = &ledger.kept().repairs;
    assert!(repairs.keys().eq([&GuardianId(3)]));
    assert!(repairs[&GuardianId(3)].pieces.keys().eq([&GuardianId(1)]));
}

/// A chain that nobody has endorsed, to count bytes by.
#[derive(Clone, Default)]
struct Room(Amendments);

const ANY_TERMS: RotationTerms =
    RotationTerms { note_fee: NoteFee(Amount(0)), notice_s: 3, overlap_s: 0 };

impl Room {
    fn push(&mut self, change: Change) {
        let amendment = Amendment { changes: vec![change], ..first("a") };
        self.0.chain.0.push(Link { amendment, endorsements: vec![] });
    }

    fn federation(&self) -> Federation {
        DEALT.federation.after_chain(&self.0.chain)
    }

    fn fits(&self, change: Change) -> bool {
        self.0.has_room_for(&self.federation(), &Amendment { changes: vec![change], ..first("a") })
    }

    fn keys_of(n: usize) -> Arc<KeysetSpec> {
        let mut spec = DEALT.federation.keyset_specs()[0].clone();
        spec.denominations.iter_mut().for_each(|it| it.shares.resize(n, it.mint));
        spec.into()
    }

    /// Adds guardians while there is room, and returns their number. The first few keysets become active.
    fn grow(&mut self, activations: usize) -> usize {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        while let n @ ..GUARDIANS_MAX = self.federation().n() {
            let (_, seating) = Dealt::newcomer(&DEALT.federation, GuardianId(0), &mut rng);
            let seating = Box::new(Seating::Add(seating.newcomer().unwrap().clone()));
            if !self.fits(Change::ChangeRoster(seating.clone(), ANY_TERMS)) {
                break;
            }
            let (keys, activated) = (Self::keys_of(n + 1), self.0.chain.activated().count());
            (0..=activated).for_each(|_| self.push(Change::ReshareKeyset(keys.id(), keys.clone())));
            self.push(Change::SeatGuardian(seating));
            self.push(Change::AnnounceKeyset(keys.clone(), NoteFee::default()));
            if activated < activations {
                self.push(Change::ActivateKeyset(keys.id()));
            }
        }
        self.federation().n()
    }
}

#[test]
fn rotations_end_when_the_checkpoints_have_no_room_for_another() {
    let (mut room, keys) = (Room::default(), Room::keys_of(DEALT.federation.n()));
    let mut count = 0;
    while room.fits(Change::RotateKeys(ANY_TERMS)) {
        room.push(Change::AnnounceKeyset(keys.clone(), NoteFee::default()));
        room.push(Change::ActivateKeyset(keys.id()));
        count += 1;
    }
    assert_eq!((DEALT.federation.n(), count), (4, 364));
}

#[test]
fn a_mint_grows_to_the_largest_size_and_never_so_far_that_it_cannot_replace_a_guardian() {
    let sizes = [0, 1, usize::MAX].map(|activations| {
        let mut room = Room::default();
        let size = room.grow(activations);
        room.push(Change::ActivateKeyset(Room::keys_of(size).id()));
        assert!(room.fits(Change::RotateKeys(ANY_TERMS)), "at {size}");
        size
    });
    assert_eq!(sizes, [GUARDIANS_MAX, GUARDIANS_MAX, 16]);
}

#[test]
fn the_largest_mint_can_remove_a_guardian_after_three_rotations() {
    let (mut room, keys) = (Room::default(), Room::keys_of(GUARDIANS_MAX));
    let removal = || Change::ChangeRoster(Box::new(Seating::Remove(GuardianId(0))), ANY_TERMS);
    assert_eq!(room.grow(0), GUARDIANS_MAX);
    assert!(room.fits(removal()));
    for _ in 0..3 {
        assert!(room.fits(Change::RotateKeys(ANY_TERMS)));
        room.push(Change::AnnounceKeyset(keys.clone(), NoteFee::default()));
        room.push(Change::ActivateKeyset(keys.id()));
    }
    harbormint_known_bug::fails(1306, "no room", || assert!(room.fits(removal()), "no room"));
}
