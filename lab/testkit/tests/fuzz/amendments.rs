//! Links, which anyone can show a wallet, and the steps that a cheat can put in its lane.

use std::sync::Arc;

use harbormint_ceremony::rotation::{Commitments, FalseDealing, deal, open, reshare};
use harbormint_protocol::{
    Account, Act, Amendment, AmendmentStep, Amount, Ballot, Change, Dealing, DealingBody, Dealt,
    Digest, Disclosure, Endorsement, GuardianId, Link, NoteFee, Payout, Petition, Plea, Proposal,
    Resharing, RotationStep, RotationTerms, Seating, StagedVersion, WindDown,
};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use crate::samples::*;

const TERMS: RotationTerms =
    RotationTerms { note_fee: NoteFee(Amount(1)), notice_s: 3, overlap_s: 4 };

fn seating() -> Box<Seating> {
    Dealt::newcomer(federation(), GuardianId(1), &mut ChaCha20Rng::seed_from_u64(1)).1.into()
}

fn by_operators() -> Amendment {
    let line = || "https://example.org".parse().unwrap();
    let changes = vec![
        Change::MoveReserve(line()),
        Change::WindDown(WindDown { notice: line(), successor: Some(line()) }),
        Change::RotateKeys(TERMS),
        Change::ChangeRoster(seating(), TERMS),
        Change::PayFees(Payout { account: Account([1; 32]), amount: Amount(2) }),
    ];
    Amendment { previous: Digest(federation().id().0), changes }
}

#[test]
fn links() {
    let endorsed = |amendment: Amendment| {
        let keys = federation().guardian_ids().zip(&DEALT.guardians);
        let sign = |(id, keys): (_, &harbormint_protocol::GuardianKeys)| {
            Endorsement::sign(&keys.identity, federation().id(), id, amendment.id())
        };
        Link { endorsements: keys.map(sign).collect(), amendment }
    };
    let spec = Arc::new(federation().keyset_specs()[0].clone());
    let of_keys = [
        Change::ActivateKeyset(spec.id()),
        Change::ReshareKeyset(spec.id(), spec.clone()),
        Change::AnnounceKeyset(spec, TERMS.note_fee),
    ];
    let further = Seating::Add(seating().newcomer().unwrap().clone()).into();
    let seatings = [seating(), further, Seating::Remove(GuardianId(1)).into()];
    let alone = of_keys.into_iter().chain(seatings.map(Change::SeatGuardian));
    let alone = alone.map(|change| Amendment { changes: vec![change], ..by_operators() });
    let seeds = Vec::from_iter(alone.chain([by_operators()]).map(endorsed));
    target("amendment's link", seeds.clone()).fewer(10).check_every(50).run(
        canonical::<Link>,
        |link| {
            let follower = federation().clone();
            follower.follow(std::slice::from_ref(&link));
            let is_genuine = seeds.iter().any(|it| it.amendment == link.amendment);
            assert!(follower.amendments().0.is_empty() || is_genuine);
            assert_eq!(follower.keysets().count(), 1, "no key is announced twice");
        },
    );
}

#[test]
fn steps() {
    let (attempt, me, key) = (Digest([1; 32]), GuardianId(0), &DEALT.guardians[0].identity);
    let dealing = deal(federation(), attempt, (me, key), &mut ChaCha20Rng::seed_from_u64(0));
    let dealing = Arc::new(dealing.unwrap());
    let disclosure = Disclosure::new(key, &dealing.body.ephemeral).unwrap();
    let helpers = Vec::from_iter(federation().guardian_ids().skip(federation().f()));
    let petition = Petition::sign(key, attempt, 1, Plea::Ask(helpers.clone()));
    let of_newcomers = [
        AmendmentStep::Petition(petition.clone()),
        AmendmentStep::Pieces(attempt, 1, vec![dealing.body.shares[0].clone()].into()),
    ];
    let acts = [
        Act::Complain(me, disclosure),
        Act::Vote(Proposal::Bar(me), 1),
        Act::Help(me, helpers.clone(), dealing.body.shares[0].clone().into()),
        Act::AskForRepair(helpers),
        Act::Deal(dealing.clone()),
    ];
    let ballot = Ballot::sign(key, federation().id(), me, 1, Some(by_operators()));
    let steps = acts.map(|act| AmendmentStep::Rotation(RotationStep { attempt, act }));
    let seeds = steps.into_iter().chain([AmendmentStep::Ballot(ballot)]).chain(of_newcomers);
    let staged = StagedVersion { version: "2".parse().unwrap(), absent: vec![me] };
    let seeds =
        seeds.chain([AmendmentStep::Staged(1, Some(staged)), AmendmentStep::Pledge(attempt)]);
    target("amendment's step", seeds).fewer(10).check_every(50).run(
        canonical::<AmendmentStep>,
        |step| {
            let is_valid = step.verify(federation());
            match step {
                AmendmentStep::Rotation(RotationStep { act: Act::Deal(other), .. }) => {
                    assert!(!is_valid || other.body == dealing.body);
                    Commitments::of(&other, federation());
                }
                AmendmentStep::Rotation(RotationStep {
                    act: Act::Complain(accuser, shown),
                    ..
                }) => {
                    let proof = FalseDealing {
                        dealing: dealing.clone(),
                        complaint: Some((accuser, shown)),
                    };
                    assert_eq!(proof.culprit(federation()), None);
                }
                AmendmentStep::Petition(other) if other.identity == petition.identity => {
                    assert!(!is_valid || other.plea == petition.plea);
                }
                _ => {}
            }
        },
    );
}

/// A cheat can sign whatever it likes, so each damaged body is signed anew.
#[test]
fn resharings() {
    let (me, keys, ephemeral) = (GuardianId(0), &DEALT.guardians[0], key(9));
    let mut recipients = Resharing::recipients(&None, federation());
    recipients.push(key(8).public());
    let resharing = Resharing { keyset: federation().keyset_specs()[0].id(), recipients };
    let own = (&keys.shares[&resharing.keyset][..], &resharing);
    let dealer = (me, &keys.identity);
    let seed = reshare(federation(), Digest([1; 32]), dealer, own, &mut rng()).unwrap().body;
    target("resharing", [seed.clone()]).fewer(20).check_every(50).run(
        canonical::<DealingBody>,
        |body| {
            let body = DealingBody { ephemeral: ephemeral.public(), ..body };
            let signatures = [&keys.identity, &ephemeral].map(|key| key.sign(&body.digest().0));
            let dealing = Arc::new(Dealing { body, signatures });
            if dealing.verify(federation()) && Commitments::of(&dealing, federation()).is_some() {
                assert!(dealing.body.commitments == seed.commitments, "it deals another secret");
                open(std::slice::from_ref(&dealing), dealer, |_| false);
            }
            // The new ephemeral key has spoilt all shares, and that is the dealer's doing alone.
            let complaint =
                Some((me, Disclosure::new(&keys.identity, &ephemeral.public()).unwrap()));
            assert!(
                FalseDealing { dealing, complaint }.culprit(federation()).is_none_or(|it| it == me)
            );
        },
    );
}
