//! Ballots, links, and what a chain of links comes to.

use harbormint_protocol::{limits::*, *};

use crate::mint::*;

const TERMS: RotationTerms =
    RotationTerms { note_fee: NoteFee(Amount(NOTE_FEE_MAX)), notice_s: NOTICE_S_MIN, overlap_s: 0 };

fn line(text: &str) -> Line {
    text.parse().unwrap()
}

fn moves(guardian: u8, to: &str) -> Change {
    let site = Site { peer_address: line(to), client_address: line(to), url: line(to) };
    Change::MoveGuardian(GuardianId(guardian), site)
}

fn pays(amount: u64) -> Change {
    Change::PayFees(Payout { account: Account([1; 32]), amount: Amount(amount) })
}

fn link(federation: &Federation, changes: Vec<Change>) -> Link {
    let amendment = Amendment { previous: federation.amendments().head(SMALL.id()), changes };
    let endorse =
        |id| Endorsement::sign(SMALL.identity(id), SMALL.id(), GuardianId(id), amendment.id());
    Link { endorsements: [0, 1, 3].map(endorse).to_vec(), amendment }
}

/// Whether the federation takes the link with this change.
pub fn amend(federation: &Federation, change: Change) -> bool {
    let before = federation.amendments();
    federation.follow(&[link(federation, vec![change])]);
    federation.amendments() != before
}

fn ballot(changes: Vec<Change>) -> Ballot {
    let amendment = link(SMALL.federation(), changes).amendment;
    Ballot::sign(SMALL.identity(0), SMALL.id(), GuardianId(0), 1, Some(amendment))
}

#[test]
fn a_ballot_is_signed_and_keeps_the_limits() {
    let sound = ballot(vec![moves(3, "a"), pays(1), Change::RotateKeys(TERMS)]);
    assert_eq!(sound.amendment.as_ref().unwrap().rotation(), Some(TERMS));
    let changes: [fn(&mut Ballot); 10] = [
        |it| it.number += 1,
        |it| it.guardian = GuardianId(1),
        |it| it.amendment = None,
        |it| *it = ballot(vec![]),
        |it| *it = ballot(vec![pays(1); AMENDMENT_CHANGES_MAX + 1]),
        |it| *it = ballot(vec![pays(0)]),
        |it| *it = ballot(vec![moves(4, "a")]),
        |it| *it = ballot(vec![Change::RetireBefore(KeysetId([0; 8]))]),
        |it| *it = ballot(vec![Change::RotateKeys(RotationTerms { notice_s: 2, ..TERMS })]),
        |it| {
            let note_fee = NoteFee(Amount(NOTE_FEE_MAX + 1));
            *it = ballot(vec![Change::RotateKeys(RotationTerms { note_fee, ..TERMS })]);
        },
    ];
    each_spoils(
        &sound,
        |it| AmendmentStep::Ballot(it.clone()).verify(SMALL.federation()),
        &changes,
    );
}

#[test]
fn a_federation_follows_only_the_next_link_with_t_good_endorsements() {
    let is_followed = |link: &Link| {
        let federation = SMALL.federation().clone();
        federation.follow(&[link.clone(), link.clone()]);
        federation.amendments().0 == [link.clone()]
    };
    let changes: [fn(&mut Link); 7] = [
        |it| it.endorsements.truncate(2),
        |it| it.endorsements[1] = it.endorsements[0],
        |it| it.endorsements[2].guardian = GuardianId(2),
        |it| it.endorsements[2].guardian = GuardianId(4),
        |it| it.amendment.changes = vec![pays(2)],
        |it| *it = link(SMALL.federation(), vec![]),
        |it| {
            let retirement = Change::RetireBefore(SMALL.federation().active_keyset().id());
            *it = link(SMALL.federation(), vec![pays(1), retirement]);
        },
    ];
    each_spoils(&link(SMALL.federation(), vec![pays(1)]), is_followed, &changes);
}

#[test]
fn the_newest_change_of_each_kind_is_in_force() {
    let federation = SMALL.federation().clone();
    for to in ["old", "new"] {
        let closes = Change::WindDown(WindDown { notice: line(to), successor: None });
        for change in [moves(1, to), Change::MoveReserve(line(to)), closes] {
            let words = link(&federation, vec![change.clone()]).amendment.in_words(&federation);
            assert!(words[0].contains(to));
            assert!(amend(&federation, change));
        }
    }
    let (chain, mut roster) = (federation.amendments(), SMALL.federation().roster());
    let Guardian { peer_address, client_address, url, .. } = &mut roster[1];
    [*peer_address, *client_address, *url] = ["new"; 3].map(String::from);
    assert_eq!((federation.roster(), federation.reserve_url()), (roster, "new".into()));
    assert_eq!(chain.wind_down().unwrap().notice, line("new"));
    assert_eq!(
        [0, 1, 6, 7].map(|it| chain.link(it)),
        [None, chain.0.first(), chain.0.last(), None]
    );
}

#[test]
fn a_gateway_is_the_same_with_a_slash_and_without() {
    let [add, remove] = [Change::AddGateway, Change::RemoveGateway];
    let changes = vec![add(line("b/")), add(line("c")), remove(line("a"))];
    let chain = Chain(vec![link(SMALL.federation(), changes)]);
    assert_eq!(chain.gateways(&["a/".into(), "b".into()]), ["b", "c"]);
}

#[test]
fn a_line_is_short_and_steers_no_terminal() {
    let changes: [fn(&mut String); 3] =
        [String::clear, |it| it.push('a'), |it| *it = "\x1b".into()];
    each_spoils(&"a".repeat(LINE_BYTES_MAX), |it| decode::<Line>(&encode(it)).is_ok(), &changes);
}

#[test]
fn the_longest_ballot_is_within_the_limit_for_bodies() {
    let longest = ballot(vec![moves(0, &"a".repeat(LINE_BYTES_MAX)); AMENDMENT_CHANGES_MAX]);
    assert!(encode(&longest).len() <= AMENDMENT_BYTES_MAX);
}

#[test]
fn a_head_takes_the_fresh_word_of_t_different_guardians() {
    let (federation, nonce) = (SMALL.federation(), Nonce([1; 32]));
    let chain = Chain(vec![link(federation, vec![pays(1)])]);
    let head = chain.head(federation.id());
    let report = |signer: usize, guardian, nonce, head| {
        let identity = &SMALL.0.guardians[signer].identity;
        HeadReport::sign(identity, (federation.id(), GuardianId(guardian)), nonce, head)
    };
    let agreed = |third| {
        let reports = [report(0, 0, nonce, head), report(1, 1, nonce, head), third];
        HeadReport::agreed(&reports, &chain, federation, nonce).map(|it| it.head(federation.id()))
    };
    assert_eq!(agreed(report(2, 2, nonce, head)), Some(head));
    for third in [
        report(1, 1, nonce, head),
        report(1, 2, nonce, head),
        report(2, 2, Nonce([9; 32]), head),
        report(2, 2, nonce, Digest([9; 32])),
    ] {
        assert_eq!(agreed(third), None);
    }
}
