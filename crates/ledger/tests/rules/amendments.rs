//! Four guardians, so three ballots carry an amendment and three endorsements make it a link.

use harbormint_ledger::Trailer;
use harbormint_protocol::{
    Amendment, AmendmentStep, Ballot, Change, Digest, Endorsement, Link, decode, encode,
};

use super::*;

fn moving(previous: Digest, url: &str) -> Amendment {
    Amendment { previous, changes: vec![Change::MoveReserve(url.parse().unwrap())] }
}

fn first(url: &str) -> Amendment {
    moving(Digest(DEALT.federation.id().0), url)
}

impl Ledger {
    fn step(&mut self, step: AmendmentStep) {
        assert!(step.verify(&DEALT.federation));
        self.decide(0, &[VerifiedEntry::Amendment(step.into())]).unwrap();
    }

    fn vote(&mut self, operators: &[u8], number: u64, choice: Option<&Amendment>) {
        for &id in operators {
            let (key, mint) = (&DEALT.guardians[usize::from(id)].identity, DEALT.federation.id());
            let ballot = Ballot::sign(key, mint, GuardianId(id), number, choice.cloned());
            self.step(AmendmentStep::Ballot(ballot));
        }
    }

    fn endorse(&mut self, guardians: &[u8], amendment: &Amendment) {
        for &id in guardians {
            let (key, mint) = (&DEALT.guardians[usize::from(id)].identity, DEALT.federation.id());
            let endorsement = Endorsement::sign(key, mint, GuardianId(id), amendment.id());
            self.step(AmendmentStep::Endorsement(amendment.id(), endorsement));
        }
    }

    fn carried(&self) -> Option<Amendment> {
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
fn a_federation_follows_only_the_next_link_with_t_good_endorsements() {
    let (mut ledger, a) = (Ledger::owing(0), first("a"));
    for (number, amendment) in (0..).zip([a.clone(), moving(a.id(), "b")]) {
        ledger.vote(&[0, 1, 2], number, Some(&amendment));
        ledger.endorse(&[0, 1, 3], &amendment);
    }
    let (links, federation) = (ledger.links(), DEALT.federation.clone());
    let forgeries: [fn(&mut Link); 5] = [
        |link| link.endorsements.truncate(2),
        |link| link.endorsements[1] = link.endorsements[0],
        |link| link.endorsements[2].guardian = GuardianId(2),
        |link| link.endorsements[2].guardian = GuardianId(4),
        |link| link.amendment = first("false"),
    ];
    for forge in forgeries {
        let mut link = links[0].clone();
        forge(&mut link);
        federation.follow(&[link, links[1].clone()]);
        assert_eq!(federation.amendments().0, []);
    }
    federation.follow(&links);
    federation.follow(&links[..1]);
    assert_eq!((federation.amendments().0.clone(), federation.reserve_url()), (links, "b".into()));
    assert_eq!(DEALT.federation.amendments().0, []);
}
