//! Operators' motions, and the eras that they end and begin.

use harbormint_protocol::*;

use crate::mint::*;

const SEAL: Motion = Motion::Seal(Era::FIRST);
const GAP: u64 = 1_000_000_000_000;

fn approval(guardian: u8, motion: &Motion) -> Approval {
    let motion = Some(motion.clone());
    Approval::sign(SMALL.identity(guardian), SMALL.id(), GuardianId(guardian), 1, motion)
}

pub fn carried(motion: &Motion) -> Carried {
    Carried::of(SMALL.federation(), &[0, 1, 3].map(|it| approval(it, motion))).unwrap()
}

fn after(eras: &Eras, motion: &Motion) -> Option<Eras> {
    eras.clone().resolve(&SMALL.0.reserve, SMALL.id(), carried(motion))
}

fn restart(eras: &Eras, height: u64, writes_off: bool) -> Restart {
    let (previous, ledger) = (eras.current(), mark(height * 10, "true"));
    Restart { previous, height, block: Digest([1; 32]), ledger, writes_off, amendments: None }
}

fn restarted(eras: &Eras, height: u64, writes_off: bool) -> Option<Eras> {
    let sealed = after(eras, &Motion::Seal(eras.current()))?;
    after(&sealed, &Motion::Restart(restart(eras, height, writes_off)))
}

#[test]
fn an_approval_binds_its_mint_guardian_number_and_motion() {
    let changes: [fn(&mut Approval); 5] = [
        |it| it.guardian = GuardianId(1),
        |it| it.guardian = GuardianId(4),
        |it| it.number += 1,
        |it| it.motion = None,
        |it| *it = Approval::sign(SMALL.identity(0), OTHER_MINT, it.guardian, 1, Some(SEAL)),
    ];
    each_spoils(&approval(0, &SEAL), |it| it.verify(SMALL.federation()), &changes);
}

#[test]
fn a_motion_takes_t_different_operators() {
    let changes: [fn(&mut Vec<Approval>); 4] = [
        |all| all.truncate(2),
        |all| all[1] = all[0].clone(),
        |all| all[1].number += 1,
        |all| all[1] = approval(1, &Motion::Seal(Era([1; 32]))),
    ];
    let approvals = [0, 1, 2].map(|it| approval(it, &SEAL)).to_vec();
    each_spoils(&approvals, |all| Carried::of(SMALL.federation(), all).is_some(), &changes);

    let changes: [fn(&mut Carried); 3] = [
        |it| it.approvals.truncate(2),
        |it| it.approvals[1] = it.approvals[0],
        |it| it.motion = Motion::Seal(Era([1; 32])),
    ];
    each_spoils(&carried(&SEAL), |it| it.verify(SMALL.federation()), &changes);
}

#[test]
fn seals_and_restarts_alternate_and_never_go_back() {
    let first = Eras::default();
    let (sealed, step) = (after(&first, &SEAL).unwrap(), restart(&first, 5, false));
    let second = after(&sealed, &Motion::Restart(step)).unwrap();
    let state = |it: &Eras| (it.current(), it.is_sealed(), it.has_ended(Era::FIRST));
    assert_eq!(state(&first), (Era::FIRST, false, false));
    assert_eq!(state(&sealed), (Era::FIRST, true, true));
    assert_eq!(state(&second), (step.era(), false, true));
    assert!(!second.has_ended(step.era()));

    assert_eq!(after(&first, &Motion::Restart(step)), None);
    assert_eq!(after(&sealed, &SEAL), None);
    assert_eq!(after(&sealed, &Motion::Restart(restart(&second, 5, false))), None);
    assert_eq!(after(&second, &SEAL), None);
    assert_eq!(restarted(&second, 4, false), None);
    assert!(restarted(&second, 5, false).is_some());
}

#[test]
fn only_a_longer_list_that_operators_and_the_reserve_signed_is_taken() {
    let (federation, first) = (SMALL.federation(), Eras::default());
    let [second, rival] = [5, 6].map(|height| restarted(&first, height, false).unwrap());
    let third = restarted(&second, 7, false).unwrap();
    assert!(third.extends(&second, federation));
    assert!(!third.extends(&third, federation) && !second.extends(&third, federation));
    assert!(!third.extends(&rival, federation));

    let mut too_few = carried(&SEAL);
    too_few.approvals.pop();
    let forgeries = [
        (&key("stranger"), SMALL.id(), carried(&SEAL)),
        (&SMALL.0.reserve, OTHER_MINT, carried(&SEAL)),
        (&SMALL.0.reserve, SMALL.id(), too_few),
    ];
    for (signer, mint, carried) in forgeries {
        assert!(!first.clone().resolve(signer, mint, carried).unwrap().extends(&first, federation));
    }
    let mut steps: Vec<(Carried, [u8; 64])> = decode(&encode(&second)).unwrap();
    steps.reverse();
    assert!(!decode::<Eras>(&encode(&steps)).unwrap().verify(federation));
}

#[test]
fn a_write_off_leaves_out_positions_from_the_next_block_on() {
    let second = restarted(&Eras::default(), 5, false).unwrap();
    let fourth = restarted(&restarted(&second, 7, true).unwrap(), 9, false).unwrap();
    assert_eq!((second.start(), second.written_off()), (Position(50), Position(0)));
    assert_eq!((fourth.start(), fourth.written_off()), (Position(GAP + 70), Position(GAP + 70)));
    let at = |height| (fourth.number_at(height), fourth.start_at(height).0);
    assert_eq!([5, 6, 7, 8, 10].map(at), [(0, 0), (1, 50), (1, 50), (2, GAP + 70), (3, GAP + 70)]);
}

#[test]
fn heads_and_votes_name_every_era_but_the_first() {
    let head = mark(1, "true");
    assert_eq!(head.stamped(0), head);
    assert_eq!([0, 1, 300].map(|era| head.stamped(era).era_number()), [0, 1, 300]);
    assert_eq!(Era::FIRST.namespace(OTHER_MINT), OTHER_MINT.0);
    assert_ne!(Era([1; 32]).namespace(OTHER_MINT), Era([2; 32]).namespace(OTHER_MINT));
}

#[test]
fn a_restart_without_amendments_keeps_the_bytes_of_earlier_releases() {
    for writes_off in [false, true] {
        let it = restart(&Eras::default(), 5, writes_off);
        assert_eq!(encode(&it), encode(&(it.previous, it.height, it.block, it.ledger, writes_off)));
        let naming = Restart { amendments: Some(Digest([2; 32])), ..it };
        assert_ne!(naming.era(), it.era());
        assert_eq!([it, naming].map(|it| decode::<Restart>(&encode(&it)).unwrap()), [it, naming]);
    }
}

#[test]
fn a_succession_seals_the_era_and_only_the_new_key_countersigns_from_then_on() {
    let (federation, lost, new) = (SMALL.federation(), &SMALL.0.reserve, SMALL.identity(2));
    let (previous, identity, url) = (lost.public(), new.public(), "https://new".parse().unwrap());
    let succession = Succession { era: Era::FIRST, previous, identity, url };
    let next = |eras: &Eras, key, motion| {
        eras.clone().resolve(key, SMALL.id(), carried(&motion)).filter(|it| it.verify(federation))
    };
    for before in [Eras::default(), after(&Eras::default(), &SEAL).unwrap()] {
        let stranger = Succession { previous: SMALL.identity(1).public(), ..succession.clone() };
        assert_eq!(next(&before, new, Motion::ReplaceReserve(stranger)), None);
        let motion = Motion::ReplaceReserve(succession.clone());
        assert_eq!(next(&before, lost, motion.clone()), None);
        let sealed = next(&before, new, motion).unwrap();
        assert!(sealed.is_sealed() && sealed.has_ended(Era::FIRST));
        let back = Succession { previous: identity, identity: previous, ..succession.clone() };
        assert_eq!(next(&sealed, lost, Motion::ReplaceReserve(back)), None);

        let motion = Motion::Restart(restart(&sealed, 5, false));
        assert_eq!(next(&sealed, lost, motion.clone()), None);
        let (eras, mut gathered) = (next(&sealed, new, motion).unwrap(), before);
        assert!(gathered.gather(&eras, federation) && gathered.gather(&sealed, federation));
        assert_eq!(gathered, eras);

        let following = federation.clone();
        following.follow_successors(eras.successors());
        assert_eq!(
            (following.reserve_identity(), &*following.reserve_url()),
            (identity, "https://new")
        );
    }
}

#[test]
fn a_reversion_gives_up_the_later_eras_and_uses_no_number_or_position_again() {
    let second = restarted(&Eras::default(), 5, false).unwrap();
    let third = restarted(&second, 9, true).unwrap();
    let revert =
        |eras: &Eras, resumed| Motion::Revert(Reversion { ended: eras.current(), resumed });
    assert_eq!([2, 3].map(|it| after(&third, &revert(&third, it))), [None, None]);
    assert_eq!(after(&third, &revert(&second, 0)), None);

    let back = after(&third, &revert(&third, 1)).unwrap();
    assert!(back.is_sealed() && back.is_reverted() && back.has_ended(third.current()));
    assert_eq!(back.beginning(), second.beginning());
    assert_eq!([&second, &third].map(|it| back.kept_height(it)), [None, Some(9)]);
    // Neither the old end of that era can be replayed, nor can a loss be denied.
    for step in [restart(&second, 9, true), restart(&back, 7, false), restart(&back, 4, true)] {
        assert_eq!(after(&back, &Motion::Restart(step)), None);
    }

    let fourth = after(&back, &Motion::Restart(restart(&back, 7, true))).unwrap();
    assert!(fourth.verify(SMALL.federation()) && !fourth.is_reverted());
    let at = |height| (fourth.number_at(height), fourth.start_at(height).0);
    assert_eq!([5, 7, 8, 10].map(at), [(0, 0), (1, 50), (3, 2 * GAP + 90), (3, 2 * GAP + 90)]);
    assert_eq!(fourth.written_off(), Position(2 * GAP + 90));
    assert_eq!([&second, &third, &back].map(|it| fourth.kept_height(it)), [Some(7); 3]);
    assert_eq!(after(&fourth, &revert(&fourth, 2)), None);
}
