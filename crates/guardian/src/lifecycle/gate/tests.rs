use commonware_runtime::{Runner, deterministic};
use harbormint_crypto::ed25519::Signature;
use harbormint_disk::Quarantine;
use harbormint_ordering::Cut;
use harbormint_protocol::GuardianId;
use harbormint_reserve::Row;

use super::{Witness::*, *};

const OURS: u8 = 0;
const THEIRS: u8 = 1;

fn block((height, branch): (u64, u8)) -> FinalBlock {
    let cut = Cut { height, parent: [branch; 32], tips: Vec::new() };
    FinalBlock { era: Era::FIRST, cut, finalization: Vec::new() }
}

fn id(at: (u64, u8)) -> BlockId {
    BlockId::of(&block(at).anchor())
}

fn rows(blocks: &[(u64, u8)]) -> Rows {
    let signature = Signature([0; 64]);
    let row = |(id, at): (u8, &_)| Row {
        guardian: GuardianId(id),
        block: block(*at),
        signature,
        anchored: None,
        cursor: None,
    };
    let rows = (0..).zip(blocks).map(row).collect();
    Rows { era: Era::FIRST, is_frozen: false, has_opened: !blocks.is_empty(), rows, is_copy: false }
}

/// The ledger has `height` blocks, of which the older half are known only from the disk.
fn judge(height: u64, testimony: Testimony) -> Result<Witness, Wait> {
    deterministic::Runner::default().start(async |context| {
        let lineage = Lineage::open(context, Quarantine::default()).await.unwrap();
        (0..=height).for_each(|height| lineage.extend(id((height, OURS))));
        lineage.save(height / 2).await.unwrap();
        testimony.judge(&lineage).await.unwrap()
    })
}

fn heard(run_file: Option<(u64, u8)>, rows: Option<&Rows>) -> Testimony<'_> {
    static ERAS: std::sync::LazyLock<Eras> = std::sync::LazyLock::new(Eras::default);
    Testimony {
        me: GuardianId(0),
        eras: &ERAS,
        has_applied_fresh_block: false,
        run_file: run_file.map(|at| (Era::FIRST, id(at))),
        origin: Origin::Original((Era::FIRST, 0, Provenance::Original)),
        rows,
    }
}

#[test]
fn the_ledger_must_contain_every_row_by_hash() {
    let witness = Reserve;
    for (blocks, verdict) in [
        (&[][..], Ok(Reserve)),
        (&[(1, OURS), (8, OURS), (10, OURS)], Ok(Reserve)),
        (&[(10, OURS), (12, OURS), (11, OURS)], Err(Wait::Block { height: 12, witness })),
        (&[(12, OURS), (10, THEIRS)], Err(Wait::OtherHistory { height: 10, witness })),
        (&[(10, OURS), (2, THEIRS)], Err(Wait::OtherHistory { height: 2, witness })),
    ] {
        assert_eq!(judge(10, heard(None, Some(&rows(blocks)))), verdict, "{blocks:?}");
    }
    assert_eq!(judge(10, heard(None, None)), Err(Wait::Reserve));
    for ended in [Rows { era: Era([1; 32]), ..rows(&[]) }, Rows { is_frozen: true, ..rows(&[]) }] {
        assert_eq!(judge(10, heard(None, Some(&ended))), Err(Wait::Era));
    }
}

#[test]
fn a_row_of_another_history_holds_back_a_ledger_that_has_jumped_over_it() {
    harbormint_known_bug::fails(206, "the other history has opened", || {
        deterministic::Runner::default().start(async |context| {
            let lineage = Lineage::open(context, Quarantine::default()).await.unwrap();
            [0, 10].into_iter().for_each(|height| lineage.extend(id((height, OURS))));
            let verdict = heard(None, Some(&rows(&[(5, THEIRS)]))).judge(&lineage).await;
            assert!(verdict.unwrap().is_err(), "the other history has opened");
        });
    });
}

#[test]
fn a_frozen_row_that_the_ledger_has_jumped_over_is_told_to_the_operators() {
    deterministic::Runner::default().start(async |context| {
        let lineage = Lineage::open(context, Quarantine::default()).await.unwrap();
        [0, 10].into_iter().for_each(|height| lineage.extend(id((height, OURS))));
        let frozen = Rows { is_frozen: true, ..rows(&[(5, THEIRS), (10, OURS)]) };
        assert_eq!(heard(None, Some(&frozen)).unchecked_rows(&lineage).await.unwrap(), [5]);
    });
}

#[test]
fn the_run_file_needs_no_reserve_and_overrules_one_that_trails_it() {
    let (witness, trailing) = (RunFile, rows(&[(9, OURS)]));
    for rows in [None, Some(&trailing)] {
        let with = |file| judge(10, heard(Some(file), rows));
        assert_eq!(with((10, OURS)), Ok(RunFile));
        assert_eq!(with((11, OURS)), Err(Wait::Block { height: 11, witness }));
        assert_eq!(with((10, THEIRS)), Err(Wait::OtherHistory { height: 10, witness }));
    }
}

#[test]
fn rows_that_have_been_heard_overrule_a_stale_run_file() {
    let verdict = judge(10, heard(Some((3, OURS)), Some(&rows(&[(11, OURS)]))));
    assert_eq!(verdict, Err(Wait::Block { height: 11, witness: Reserve }));
}

#[test]
fn only_a_fresh_block_opens_a_copy() {
    let rows = rows(&[(9, OURS)]);
    for (origin, verdict) in [
        (Origin::Unanchored((Era::FIRST, 9, Provenance::Copy)), Ok(Reserve)),
        (Origin::Original((Era::FIRST, 10, Provenance::Original)), Ok(Reserve)),
        (Origin::Original((Era([1; 32]), 11, Provenance::Original)), Ok(Reserve)),
        (Origin::Original((Era::FIRST, 11, Provenance::Original)), Err(Wait::Copy)),
        (Origin::Original((Era::FIRST, 0, Provenance::Copy)), Err(Wait::Copy)),
        (Origin::Original((Era([1; 32]), 0, Provenance::Copy)), Ok(Reserve)),
        (Origin::Copy, Err(Wait::Copy)),
    ] {
        let with = |file| Testimony { origin, ..heard(file, Some(&rows)) };
        assert_eq!(judge(10, with(None)), verdict, "{origin:?}");
        assert_eq!(judge(10, with(Some((10, OURS)))), verdict.and(Ok(RunFile)));
        let fresh = Testimony { has_applied_fresh_block: true, ..with(None) };
        assert_eq!(judge(10, fresh), Ok(FreshBlock));
    }
}

#[test]
fn the_rows_open_a_folder_without_an_anchor_only_if_it_came_with_its_guardians_row() {
    let rows = rows(&[(8, OURS), (10, OURS)]);
    for (brought, verdict) in [(0, Err(Wait::Copy)), (7, Err(Wait::Copy)), (8, Ok(Reserve))] {
        let origin = Origin::Unanchored((Era::FIRST, brought, Provenance::Copy));
        let with = |file| Testimony { origin, ..heard(file, Some(&rows)) };
        assert_eq!(judge(10, with(None)), verdict, "{brought}");
        assert_eq!(judge(10, with(Some((10, OURS)))), Ok(RunFile));
        assert_eq!(judge(10, Testimony { me: GuardianId(2), ..with(None) }), Ok(Reserve));
    }
}

#[test]
fn a_folder_without_an_anchor_is_a_copy_if_its_guardians_row_came_from_one_with() {
    let mut rows = rows(&[(8, OURS), (8, OURS)]);
    rows.rows[0].anchored = Some(Signature([0; 64]));
    let with = |brought, file| Testimony {
        origin: Origin::Unanchored((Era::FIRST, brought, Provenance::Copy)),
        ..heard(file, Some(&rows))
    };
    let file = Some((8, OURS));
    assert_eq!(judge(10, with(10, None)), Err(Wait::Copy));
    assert_eq!(judge(10, with(10, file)), Err(Wait::Copy));
    assert_eq!(judge(10, with(0, file)), Ok(RunFile));
    assert_eq!(judge(10, Testimony { me: GuardianId(1), ..with(10, None) }), Ok(Reserve));
}

#[test]
fn rows_of_a_copy_of_the_reserve_hold_back_and_do_not_open() {
    let copied = |height| Rows { is_copy: true, ..rows(&[(height, OURS)]) };
    let (file, behind) = (Some((10, OURS)), Wait::Block { height: 11, witness: Reserve });
    assert_eq!(judge(10, heard(None, Some(&copied(10)))), Err(Wait::ReserveCopy));
    assert_eq!(judge(10, heard(file, Some(&copied(10)))), Ok(RunFile));
    assert_eq!(judge(10, heard(file, Some(&copied(11)))), Err(behind));
}

#[test]
fn a_fresh_block_needs_no_other_witness() {
    let testimony = Testimony { has_applied_fresh_block: true, ..heard(None, None) };
    assert_eq!(judge(10, testimony), Ok(FreshBlock));
}

#[test]
fn only_a_mint_that_never_opened_starts_from_nothing() {
    let (new, upgraded) = (rows(&[]), Rows { has_opened: true, ..rows(&[]) });
    assert_eq!(judge(0, heard(None, Some(&new))), Ok(Reserve));
    assert_eq!(judge(0, heard(None, Some(&upgraded))), Err(Wait::Ledger));
    assert_eq!(judge(10, heard(None, Some(&upgraded))), Ok(Reserve));

    assert!(heard(None, Some(&new)).mint_never_opened());
    for (file, rows) in [(None, None), (None, Some(&upgraded)), (Some((1, OURS)), Some(&new))] {
        assert!(!heard(file, rows).mint_never_opened());
    }
}
