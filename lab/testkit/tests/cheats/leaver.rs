//! One of seven has been replaced and has kept its keys. It joins two present cheats, which makes f+1.
//!
//! Each forgery is made twice: by that gang, and by signers who could really make it. So each test
//! fails for the signers alone.

use std::sync::Arc;

use futures::executor::block_on;
use harbormint_client::Readings;
use harbormint_crypto::ed25519::SigningKey;
use harbormint_guardian::Misconduct;
use harbormint_ordering::{self as ordering, Evidence};
use harbormint_protocol::*;
use harbormint_reserve::{Accounts, Board, Reserve, Transfer};
use harbormint_reserve_server::LocalReserve;
use harbormint_transport::keys;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

const SEAT: u8 = 3;
const MARK: LedgerHead = LedgerHead { position: Position(9), head: Digest([1; 32]) };

/// A seat, and the key that signs for it.
type Signer = (GuardianId, SigningKey);

struct Mint {
    dealt: Dealt,
    newcomer: SigningKey,
    /// As a program knows it that has followed the seating.
    now: Federation,
    reserve: LocalReserve,
}

impl Mint {
    fn new() -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let dealt = Dealt::new(7, rng, |_| ()).unwrap();
        let (newcomer, seating) = Dealt::newcomer(&dealt.federation, GuardianId(SEAT), rng);
        let reserve = LocalReserve::new(dealt.reserve.clone(), &dealt.federation);
        let mint = Self { now: dealt.federation.clone(), dealt, newcomer, reserve };

        let founders = mint.founders(&[0, 1, 2, 3, 4]);
        mint.now.follow(&[mint.link(&founders, Change::SeatGuardian(seating.clone().into()))]);
        let (previous, block) = (Era::FIRST, Digest([0; 32]));
        let end = Restart {
            previous,
            height: 1,
            block,
            ledger: MARK,
            writes_off: false,
            amendments: None,
        };
        // Its number is the last that the board takes.
        mint.approve(&mint.founders(&[SEAT]), u32::MAX.into(), &Motion::Seal(previous));
        mint.approve(&mint.founders(&[0, 1, 2, 4, 5]), 0, &Motion::Handover(end, seating.into()));
        assert_eq!((mint.now.roster_number(), mint.eras().restarts().count()), (1, 1));
        mint
    }

    fn founders(&self, seats: &[u8]) -> Vec<Signer> {
        let key = |seat: u8| self.dealt.guardians[usize::from(seat)].identity.clone();
        seats.iter().map(|it| (GuardianId(*it), key(*it))).collect()
    }

    fn gang(&self) -> Vec<Signer> {
        self.founders(&[0, 1, SEAT])
    }

    /// The gang, with the word of two honest guardians that it has come by.
    fn former_quorum(&self) -> Vec<Signer> {
        self.founders(&[0, 1, 2, SEAT, 4])
    }

    /// The same seats in the hands of their present holders.
    fn present(&self, mut signers: Vec<Signer>) -> Vec<Signer> {
        signers.iter_mut().filter(|it| it.0.0 == SEAT).for_each(|it| it.1 = self.newcomer.clone());
        signers
    }

    /// The founding file alone, and then with the seating.
    fn stale_and_current(&self) -> [&Federation; 2] {
        [&self.dealt.federation, &self.now]
    }

    fn say(&self, (guardian, key): &Signer, mark: LedgerHead, said: Statement) -> OpenBulletin {
        Bulletin::sign(key, self.now.id(), Header { guardian: *guardian, mark }, vec![said])
    }

    fn certify<F: Fact>(&self, signers: &[Signer], fact: F) -> Certificate<F> {
        let attest = |it| self.say(it, MARK, fact.statement()).attestation(0);
        Certificate::new(fact, signers.iter().map(attest).collect())
    }

    fn link(&self, signers: &[Signer], change: Change) -> Link {
        let (mint, changes) = (self.now.id(), vec![change]);
        let amendment = Amendment { previous: self.now.amendments().head(mint), changes };
        let endorse = |(id, key): &Signer| Endorsement::sign(key, mint, *id, amendment.id());
        Link { endorsements: signers.iter().map(endorse).collect(), amendment }
    }

    fn approve(&self, signers: &[Signer], number: u64, motion: &Motion) {
        for (id, key) in signers {
            let approval = Approval::sign(key, self.now.id(), *id, number, Some(motion.clone()));
            _ = block_on(self.reserve.approve(approval));
        }
    }

    fn eras(&self) -> Eras {
        block_on(self.reserve.minutes()).unwrap().eras
    }

    /// The key that `misconduct` convicts, for a program that knows of the seating.
    fn convicted(&self, proof: Proof) -> Option<Guardian> {
        let misconduct = Misconduct::Statement(proof.into());
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let convicted = misconduct.convicted_key(&self.now, rng).map(|(_, it)| it);
        let seat = convicted.as_ref().and_then(|it| self.now.find(&it.identity));
        assert_eq!(misconduct.culprit(&self.now, rng), seat);
        convicted
    }

    /// Whether a program that knows `known` convicts guardian 0 of having signed this batch.
    fn convicts_author(&self, payload: Vec<u8>, known: &Federation) -> bool {
        let header = ordering::Header {
            author: 0,
            lane: ordering::LaneName::default(),
            sequence: 1,
            parent: [0; 32],
            payload: blake3::hash(&payload).into(),
        };
        let signed = header.sign(&known.id().0, &keys::signer(&self.dealt.guardians[0].identity));
        let evidence = Evidence::InvalidBatch { header: signed.into(), payload: payload.into() };
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        Misconduct::Ordering(evidence).convicted_key(known, rng).is_some()
    }

    fn deposit(&self, signers: &[Signer]) -> Arc<Request> {
        let key = SigningKey::from_seed([7; 32]);
        let (transfer, claim) = (TransferId([1; 32]), key.public());
        let attested = self.certify(signers, Deposit { transfer, amount: Amount(1), claim });
        let output = OutputSecret::from_seed(Denomination::new(0).unwrap(), &[0; 32]).output();
        let keyset = self.now.active_keyset().id();
        let terms = Terms { tag: Tag::of(&key), keyset, outputs: vec![output], payout: None };
        Request::deposit(self.now.id(), attested, &key, terms, &key).into()
    }

    /// A deposit, a step of an amendment and an adoption, each on the word of `signers`.
    fn entries_signed_by(&self, signers: &[Signer]) -> [Entry; 3] {
        let (mint, amendment) = (self.now.id(), Digest([1; 32]));
        let (seat, key) = signers.iter().find(|it| it.0.0 == SEAT).unwrap();
        let endorsement = Endorsement::sign(key, mint, *seat, amendment);
        let head = JournalHead::EMPTY.then(&0);
        let motion = Motion::Adopt(Adoption { generation: None, credits: 0, head });
        let approve = |(id, key): &Signer| {
            (*id, 0, Approval::sign(key, mint, *id, 0, Some(motion.clone())).signature)
        };
        let carried = Carried { approvals: signers.iter().map(approve).collect(), motion };
        [
            Entry::Request(self.deposit(signers)),
            Entry::Amendment(AmendmentStep::Endorsement(amendment, endorsement).into()),
            Entry::Adoption(AdoptionStep::Carried(carried).into()),
        ]
    }

    fn outvoted(&self, accused: &Signer, others: &[Signer]) -> Proof {
        let said = Statement::Open(OpenEra { nonce: Nonce([0; 32]), number: 0 });
        let other = LedgerHead { head: Digest([2; 32]), ..MARK };
        let others = others.iter().map(|it| self.say(it, other, said.clone()).attested(0));
        Proof::Outvoted { others: others.collect(), lie: self.say(accused, MARK, said).attested(0) }
    }
}

#[test]
fn they_forge_no_refusal_and_no_read_even_for_a_wallet_that_has_slept() {
    let mint = Mint::new();
    let refusal = Refusal { id: RequestId([1; 32]), conflict: Conflict::InputSpent };
    let (nonce, serial) = (Nonce([2; 32]), Serial([3; 32]));
    let spent =
        Statement::Checked(Reading { nonce, position: MARK.position, items: vec![(serial, true)] });
    let are_believed = |signers: &[Signer], wallet: &Federation| {
        let readings = signers.iter().map(|it| mint.say(it, MARK, spent.clone()).attested(0));
        let read = Readings(readings.collect()).spent(wallet, nonce, &[serial]);
        [mint.certify(signers, refusal).verify(wallet), read.is_some()]
    };
    for wallet in mint.stale_and_current() {
        assert_eq!(are_believed(&mint.gang(), wallet), [false; 2]);
    }
    assert_eq!(are_believed(&mint.former_quorum(), &mint.now), [false; 2]);
    assert_eq!(are_believed(&mint.present(mint.former_quorum()), &mint.now), [true; 2]);
}

#[test]
fn they_forge_no_deposit() {
    let mint = Mint::new();
    // As a guardian has it: the roster is the era's, whatever amendments say.
    let guardian = mint.dealt.federation.clone();
    assert!(guardian.enter(&mint.eras()));
    let rejection = |signers: Vec<Signer>| {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        verify_all(&guardian, [mint.deposit(&signers)], rng).remove(0).err()
    };
    assert_eq!(rejection(mint.gang()), Some(Rejection::UnattestedDeposit));
    assert_eq!(rejection(mint.former_quorum()), Some(Rejection::UnattestedDeposit));
    assert_eq!(rejection(mint.present(mint.former_quorum())), None);
}

#[test]
fn a_batch_convicts_its_author_exactly_if_it_is_forged_under_the_roster_that_it_names() {
    let mint = Mint::new();
    let [founders, now] = mint.stale_and_current();
    let by_former = mint.entries_signed_by(&mint.former_quorum());
    let by_present = mint.entries_signed_by(&mint.present(mint.former_quorum()));
    // By a program that has only the founding file, and by one that knows of the seating.
    let convicted = |entry: &Entry, roster| {
        let payload = encode(&LaneBatch::new(vec![entry.clone()], roster));
        [founders, now].map(|known| mint.convicts_author(payload.clone(), known))
    };
    for (former, present) in by_former.iter().zip(&by_present) {
        assert_eq!(convicted(former, founders), [false, false]);
        assert_eq!(convicted(present, now), [false, false]);
        assert_eq!(convicted(present, founders), [true, true]);
        assert_eq!(convicted(former, now), [false, true]);
        // As the releases that knew only the founders wrote it.
        assert!(mint.convicts_author(encode(&vec![present]), now));
    }
}

#[test]
fn a_batch_under_a_seating_that_was_lost_frames_nobody() {
    let mint = Mint::new();
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let (_, seating) = Dealt::newcomer(&mint.dealt.federation, GuardianId(SEAT), rng);
    let (other, mut link) =
        (mint.dealt.federation.clone(), mint.link(&[], Change::SeatGuardian(seating.into())));
    link.amendment.previous = Chain::default().head(other.id());
    let endorse = |(id, key): Signer| Endorsement::sign(&key, other.id(), id, link.amendment.id());
    link.endorsements = mint.former_quorum().into_iter().map(endorse).collect();
    other.follow(&[link]);
    assert_eq!(other.roster_number(), mint.now.roster_number());

    let entries = mint.entries_signed_by(&mint.present(mint.former_quorum()));
    assert!(!mint.convicts_author(encode(&LaneBatch::new(entries.into(), &mint.now)), &other));
}

#[test]
fn the_word_of_a_reserve_that_the_judge_has_not_heard_of_frames_nobody() {
    let (mint, successor) = (Mint::new(), SigningKey::from_seed([9; 32]));
    let (id, pin) = (mint.now.id(), ReserveCursor { generation: None, head: JournalHead::EMPTY });
    let excerpt =
        Excerpt::sign(&successor, id, (Nonce([1; 32]), pin), pin.head, Finding::NoDeposit);
    let paid = Paid::sign(&successor, id, vec![RequestId([1; 32])]);
    for entry in [Entry::Excerpt(excerpt.into()), Entry::Paid(paid)] {
        assert!(!mint.convicts_author(encode(&LaneBatch::new(vec![entry], &mint.now)), &mint.now));
    }
}

#[test]
fn they_have_nothing_paid_out() {
    let (mint, owner) = (Mint::new(), SigningKey::from_seed([7; 32]));
    let (reserve, amount, account) = (&mint.reserve, Amount(5), Account([9; 32]));
    let fill = Transfer::faucet(owner.public(), amount, Nonce([0; 32]));
    let pay_in = Transfer::deposit(owner.public(), mint.now.account(), amount, owner.public());
    for transfer in [fill, pay_in] {
        block_on(reserve.transfer(transfer.sign(&mint.dealt.reserve.public(), &owner))).unwrap();
    }
    let payout = Some(Payout { account, amount });
    let fact = Acceptance { id: RequestId([1; 32]), position: MARK.position, payout };
    let paid = |signers: Vec<Signer>| {
        for signer in &signers {
            _ = block_on(
                reserve.endorse(vec![mint.say(signer, MARK, fact.statement()).into_bulletin()]),
            );
        }
        _ = block_on(reserve.present(mint.certify(&signers, fact)));
        block_on(reserve.balance(account)).unwrap()
    };
    assert_eq!([paid(mint.gang()), paid(mint.former_quorum())], [Amount(0); 2]);
    assert_eq!(paid(mint.present(mint.former_quorum())), amount);
}

#[test]
fn they_forge_no_amendment_and_no_seal() {
    let mint = Mint::new();
    let seal = Motion::Seal(mint.eras().current());
    let are_carried = |signers: Vec<Signer>, number| {
        let wallet = mint.now.clone();
        wallet.follow(&[mint.link(&signers, Change::MoveReserve("a".parse().unwrap()))]);
        mint.approve(&signers, number, &seal);
        [wallet.amendments().0.len() == 2, mint.eras().is_sealed()]
    };
    assert_eq!(are_carried(mint.gang(), 1), [false; 2]);
    assert_eq!(are_carried(mint.former_quorum(), 2), [false; 2]);
    assert_eq!(are_carried(mint.present(mint.former_quorum()), 3), [true; 2]);
}

#[test]
fn they_frame_nobody() {
    let mint = Mint::new();
    let honest = &mint.founders(&[5])[0];
    assert_eq!(mint.convicted(mint.outvoted(honest, &mint.gang())), None);
    let truly = mint.outvoted(honest, &mint.present(mint.gang()));
    assert_eq!(mint.convicted(truly).as_ref(), mint.now.guardian(honest.0));

    let fact = Acceptance { id: RequestId([1; 32]), position: MARK.position, payout: None };
    let refusal = Refusal { id: fact.id, conflict: Conflict::InputSpent };
    let lie = mint.say(honest, MARK, fact.statement()).attested(0);
    let truth = Outcome::Refused(mint.certify(&mint.gang(), refusal));
    assert_eq!(mint.convicted(Proof::FalseOutcome { lie, truth }), None);
}

/// A limit of the design: such a program holds just what it would if nobody had left.
#[test]
fn t_former_guardians_deceive_only_a_program_that_has_not_heard_of_the_seating() {
    let mint = Mint::new();
    let fact = Acceptance { id: RequestId([1; 32]), position: MARK.position, payout: None };
    let receipt = mint.certify(&mint.former_quorum(), fact);
    let frame = mint.outvoted(&mint.founders(&[5])[0], &mint.gang());
    let is_deceived =
        |known: &Federation| [receipt.verify(known), frame.culprit(known) == Some(GuardianId(5))];
    let [[is_forged, is_framed], current] = mint.stale_and_current().map(is_deceived);
    assert_eq!((is_forged, current), (true, [false; 2]));
    // The framing takes only f+1 of them.
    harbormint_known_bug::fails(1657, "is framed", || assert!(!is_framed, "guardian 5 is framed"));
}

#[test]
fn the_leavers_lie_convicts_its_key_and_not_the_newcomer() {
    let mint = Mint::new();
    let proof = mint.outvoted(&mint.founders(&[SEAT])[0], &mint.founders(&[2, 4, 5]));
    assert_eq!(mint.convicted(proof).as_ref(), mint.dealt.federation.guardian(GuardianId(SEAT)));
}

#[test]
fn a_wallet_drops_a_seating_that_a_signed_restart_has_lost() {
    let mint = Mint::new();
    mint.now.rely_on(&Chain::default());
    assert_eq!(mint.now.guardians(), mint.dealt.federation.guardians());
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let (other, seating) = Dealt::newcomer(&mint.now, GuardianId(SEAT), rng);
    mint.now.follow(&[mint.link(&mint.former_quorum(), Change::SeatGuardian(seating.into()))]);
    assert_eq!(mint.now.clone().find(&other.public()), Some(GuardianId(SEAT)));
}

#[test]
fn a_receipt_from_before_the_change_still_shows_a_loss_and_the_gangs_does_not() {
    let mint = Mint::new();
    let fact = Acceptance { id: RequestId([1; 32]), position: MARK.position, payout: None };
    let halts =
        |signers: Vec<Signer>| ShownReceipt::from(mint.certify(&signers, fact)).verify(&mint.now);
    assert_eq!([halts(mint.gang()), halts(mint.former_quorum())], [false, true]);
}
