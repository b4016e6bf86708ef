//! Four guardians, so three ballots carry an amendment and three endorsements make it a link.

use harbormint_ledger::Trailer;
use harbormint_protocol::{
    Act, Amendment, AmendmentStep, Ballot, Change, Digest, Endorsement, Link, NoteFee, Proposal,
    RequestId, RotationStep, RotationTerms, decode, encode,
};

use super::*;

fn moving(previous: Digest, url: &str) -> Amendment {
    Amendment { previous, changes: vec![Change::MoveReserve(url.parse().unwrap())] }
}

pub fn first(url: &str) -> Amendment {
    moving(Digest(DEALT.federation.id().0), url)
}

impl Ledger {
    fn step(&mut self, step: AmendmentStep) {
        assert!(step.verify(&DEALT.federation));
        self.decide(0, &[VerifiedEntry::Amendment(step.into())]).unwrap();
    }

    pub fn vote(&mut self, operators: &[u8], number: u64, choice: Option<&Amendment>) {
        for &id in operators {
            let (key, mint) = (&DEALT.guardians[usize::from(id)].identity, DEALT.federation.id());
            let ballot = Ballot::sign(key, mint, GuardianId(id), number, choice.cloned());
            self.step(AmendmentStep::Ballot(ballot));
        }
    }

    pub fn endorse(&mut self, guardians: &[u8], amendment: &Amendment) {
        for &id in guardians {
            let (key, mint) = (&DEALT.guardians[usize::from(id)].identity, DEALT.federation.id());
            let endorsement = Endorsement::sign(key, mint, GuardianId(id), amendment.id());
            self.step(AmendmentStep::Endorsement(amendment.id(), endorsement));
        }
    }

    pub fn carried(&self) -> Option<Amendment> {
        self.books.amendments().carried.clone().map(|link| link.amendment)
    }

    fn links(&self) -> Vec<Link> {
        self.books.amendments().chain.0.clone()
    }
}

#[test]
fn it_takes_t_ballots_at_one_time_and_a_withdrawn_one_cannot_be_cast_again() {
    let (mut ledger, a) = (Ledger::owing(0), first("a"));
    ledger.vote(&[0, 1], 0, Some(&a));
    ledger.vote(&[1], 1, None);
    ledger.vote(&[1, 2, 2], 0, Some(&a));
    ledger.vote(&[1], 1, Some(&a));
    ledger.endorse(&[0, 1, 2], &a);
    assert_eq!((ledger.carried(), ledger.links()), (None, vec![]));
    assert_eq!(ledger.books.mark().position, Position(0));

    ledger.vote(&[3], 0, Some(&a));
    assert_eq!((ledger.carried(), ledger.books.mark().position), (Some(a), Position(1)));
}

#[test]
fn an_amendment_has_one_successor_although_operators_change_their_minds() {
    let (mut ledger, a, rival) = (Ledger::owing(0), first("a"), first("rival"));
    let b = moving(a.id(), "b");
    ledger.vote(&[0, 1, 2], 0, Some(&a));
    ledger.vote(&[0, 1, 2], 1, Some(&rival));
    ledger.endorse(&[3], &rival);
    ledger.endorse(&[2, 2, 0], &a);
    assert_eq!((ledger.carried(), ledger.links()), (Some(a.clone()), vec![]));

    // Ballots may be ahead of the chain.
    ledger.vote(&[1, 2, 3], 2, Some(&b));
    ledger.endorse(&[1], &a);
    assert_eq!(ledger.carried(), Some(b.clone()));
    ledger.endorse(&[3, 1, 0, 2], &b);
    ledger.vote(&[0, 1, 2], 3, Some(&rival));
    assert_eq!(Vec::from_iter(ledger.links().into_iter().map(|it| it.amendment)), [a, b]);
    assert_eq!((ledger.carried(), ledger.books.mark().position), (None, Position(2)));

    let (mut trailer, mut loaded) = (Trailer::default(), Ledger::owing(0).books);
    ledger.books.write_trailer(&mut trailer);
    loaded.read_trailer(&mut decode(&encode(&trailer)).unwrap()).unwrap();
    assert_eq!(loaded.amendments(), ledger.books.amendments());
}

#[test]
fn a_keyset_takes_outputs_from_its_activation_until_it_is_retired() {
    let mut later = deal(0);
    later.add_keyset(&mut ChaCha8Rng::seed_from_u64(2)).unwrap();
    let spec = Arc::new(later.federation.keyset_specs()[1].clone());
    let terms = RotationTerms { note_fee: NoteFee::default(), notice_s: 3, overlap_s: 0 };
    let order = Amendment { changes: vec![Change::RotateKeys(terms)], ..first("a") };
    let mut ledger = Ledger::owing(9);
    ledger.vote(&[0, 1, 2], 0, Some(&order));
    ledger.endorse(&[0, 1, 2], &order);
    let agree = |ledger: &mut Ledger, proposal: Proposal| {
        for lane in [0, 1, 1, 2] {
            assert_eq!(ledger.carried(), None);
            let step = RotationStep { attempt: order.id(), act: Act::Vote(proposal.clone(), 0) };
            ledger
                .decide(lane, &[VerifiedEntry::Amendment(AmendmentStep::Rotation(step).into())])
                .unwrap();
        }
        ledger.endorse(&[0, 1, 2], &ledger.carried().unwrap());
    };
    let mut moving = request(2, &[2]);
    moving.terms.keyset = spec.id();
    let moving = [vouch(&later, moving).unwrap()];

    agree(&mut ledger, Proposal::Announce(spec));
    assert!(matches!(ledger.decide(0, &moving).unwrap()[..], [Decision::Deferred { .. }]));
    agree(&mut ledger, Proposal::Activate);
    assert_eq!(ledger.apply(&[moving[0].clone(), entry(request(1, &[1]))]), Ok(vec![Ok(4), Ok(5)]));
    agree(&mut ledger, Proposal::Retire);
    let requests = [request(1, &[1]), request(3, &[3]), redemption(3, &[3])].map(entry);
    assert_eq!(ledger.apply(&requests), Ok(vec![Ok(5), Err(Conflict::KeysetRetired), Ok(7)]));

    let (mut trailer, mut loaded) =
        (Trailer::default(), decode::<Books>(&encode(&ledger.books)).unwrap());
    ledger.books.write_trailer(&mut trailer);
    loaded.read_trailer(&mut decode(&encode(&trailer)).unwrap()).unwrap();
    assert_eq!(loaded, ledger.books);
}

#[test]
fn no_more_fees_are_paid_out_than_were_collected_and_none_to_the_mint_itself() {
    let (mut ledger, mut paying) = (Ledger::owing(9), request(1, &[1, 2, 3, 4]));
    paying.terms.outputs.truncate(1);
    ledger.apply(&[vouch(&deal(2), paying).unwrap()]).unwrap();
    let (mint, keeper) = (DEALT.federation.id(), Account([7; 32]));
    let orders =
        [(DEALT.federation.account(), 1, 3), (keeper, 2, 1), (keeper, 9, 0), (keeper, 1, 0)];
    for (number, (account, amount, left)) in (0..).zip(orders) {
        let changes = vec![Change::PayFees(Payout { account, amount: Amount(amount) })];
        let order = Amendment { previous: ledger.books.amendments().chain.head(mint), changes };
        ledger.vote(&[0, 1, 2], number, Some(&order));
        ledger.endorse(&[0, 1, 2], &order);
        assert_eq!(ledger.books.fees(), left);
    }
    assert_eq!(ledger.books.unpaid().count_in(GuardianId(0)), 2);
    let ids = [4, 6].map(|position| RequestId::of_fee_payout(mint, Position(position)).0);
    ledger.apply(&[VerifiedEntry::Paid(ids.into())]).unwrap();
    assert_eq!((ledger.books.unpaid().count_in(GuardianId(0)), ledger.books.redeemed()), (0, 3));
}

#[test]
fn a_lost_link_is_taken_in_once_and_only_where_it_has_no_rival() {
    let (mut before, lost) = (Ledger::owing(0), first("lost"));
    before.vote(&[0, 1, 2], 0, Some(&lost));
    before.endorse(&[0, 1, 2], &lost);
    let step = AmendmentStep::Lost(before.links().remove(0));

    let mut ledger = Ledger::owing(0);
    (0..2).for_each(|_| ledger.step(step.clone()));
    assert_eq!((ledger.links(), ledger.books.mark().position), (before.links(), Position(1)));

    let mut ledger = Ledger::owing(0);
    ledger.vote(&[0, 1, 2], 0, Some(&first("rival")));
    ledger.step(step);
    assert_eq!((ledger.carried(), ledger.links()), (Some(first("rival")), vec![]));
}
