use super::{Fit::*, FreshnessSource::*, *};

/// A ledger of ten blocks, with keys from block 3 on.
fn block(height: u64, is_ours: bool) -> Sighting {
    let is_filed = is_ours && (3..=10).contains(&height);
    Sighting { height, fit: Fit::by_key(height, 10, Some(3), is_filed) }
}

/// The first row is the guardian's own.
fn rows(blocks: &[(u64, bool)]) -> RecordedTips {
    let row = |(nth, &(height, is_ours))| RecordedTip {
        is_own: nth == 0,
        block: block(height, is_ours),
        vote: None,
    };
    RecordedTips {
        are_of_open_era: true,
        has_opened: true,
        is_copy: false,
        rows: blocks.iter().enumerate().map(row).collect(),
        first_keyed_height: Some(3),
    }
}

fn peers(open: usize, closed: usize) -> Vec<Peer> {
    (0..open + closed).map(|nth| Peer { is_open: nth < open, fit: Contained }).collect()
}

/// All seven have rebooted, and are back with the reserve.
fn cold() -> Observations {
    Observations {
        n: 7,
        is_sealed: false,
        is_halted: false,
        folder: Folder::Original,
        is_empty: false,
        has_lost_votes: false,
        has_outlived_votes: false,
        is_stalled: false,
        era_start: None,
        run_file: super::RunFile::Empty,
        rows: Some(rows(&[(10, true)])),
        has_awaited_reminders: true,
        peers: peers(0, 6),
    }
}

#[test]
fn a_roll_call_of_closed_guardians_waits_until_a_newcomer_can_have_reminded_the_reserve() {
    let early = Observations { has_awaited_reminders: false, ..cold() };
    assert_eq!(early.judge(), Err(Wait::Reserve));
    assert_eq!(Observations { peers: peers(3, 3), ..early }.judge(), Ok(RollCall));
}

fn killed(height: u64, is_ours: bool) -> Observations {
    let run_file = super::RunFile::Open { block: block(height, is_ours), has_votes: true };
    Observations { run_file, rows: None, peers: Vec::new(), ..cold() }
}

fn with_rows(blocks: &[(u64, bool)]) -> Observations {
    Observations { rows: Some(rows(blocks)), ..cold() }
}

#[test]
fn a_roll_call_takes_more_than_f_open_peers_or_else_all() {
    for (open, closed, verdict) in [
        (0, 6, Ok(RollCall)),
        (2, 4, Ok(RollCall)),
        (3, 2, Ok(RollCall)),
        (0, 5, Err(Wait::RollCall)),
        (2, 3, Err(Wait::RollCall)),
    ] {
        assert_eq!(Observations { peers: peers(open, closed), ..cold() }.judge(), verdict);
    }
    for (open, closed, fit) in [(0, 6, Ahead), (0, 6, Conflicting), (3, 3, Ahead)] {
        let mut peers = peers(open, closed);
        peers[0].fit = fit;
        assert_eq!(Observations { peers, ..cold() }.judge(), Err(Wait::RollCall));
    }
    assert_eq!(Observations { rows: None, ..cold() }.judge(), Err(Wait::Reserve));
}

#[test]
fn a_roll_call_opens_nobody_while_t_others_may_be_ordering() {
    for (open, closed) in [(6, 0), (5, 1), (3, 0)] {
        let warm = Observations { peers: peers(open, closed), ..cold() };
        assert_eq!(warm.judge(), Err(Wait::FreshBlock));
        assert_eq!(Observations { is_stalled: true, ..warm }.judge(), Ok(RollCall));
    }
}

#[test]
fn the_ledger_must_contain_every_row_by_hash() {
    let witness = Reserve;
    for (blocks, verdict) in [
        (&[][..], Ok(RollCall)),
        (&[(3, true), (8, true), (10, true)], Ok(RollCall)),
        (&[(10, true), (12, true), (11, true)], Err(Wait::Block { height: 12, witness })),
        (&[(12, true), (10, false)], Err(Wait::OtherHistory { height: 10, witness })),
        (&[(10, true), (3, false)], Err(Wait::OtherHistory { height: 3, witness })),
    ] {
        assert_eq!(with_rows(blocks).judge(), verdict, "{blocks:?}");
    }
    let ended = RecordedTips { are_of_open_era: false, ..rows(&[]) };
    assert_eq!(Observations { rows: Some(ended), ..cold() }.judge(), Err(Wait::Era));
}

#[test]
fn a_row_from_before_the_block_keys_holds_back_a_roll_call_until_t_rows_have_passed_it() {
    let beside = |keyed| [vec![(3, true); keyed], vec![(2, false)]].concat();
    assert_eq!(with_rows(&beside(4)).judge(), Err(Wait::OldRow { height: 2 }));
    assert_eq!(with_rows(&beside(5)).judge(), Ok(RollCall));
    assert_eq!([4, 5].map(|keyed| rows(&beside(keyed)).are_contained(7)), [false, true]);
    assert_eq!(
        Observations { rows: Some(rows(&beside(0))), ..killed(2, true) }.judge(),
        Ok(RunFile)
    );
}

#[test]
fn a_vote_in_its_row_must_be_in_its_journal_unless_at_most_f_rows_have_such_votes() {
    let lacks_it = Err(Wait::Vote { witness: Reserve });
    for (own, others, verdict) in [
        (LooseVote::Journaled, 6, Ok(RollCall)),
        (LooseVote::Unknown, 0, lacks_it),
        (LooseVote::Abandoned, 1, Ok(RollCall)),
        (LooseVote::Abandoned, 2, lacks_it),
    ] {
        let mut rows = rows(&[(9, true); 7]);
        rows.rows[0].vote = Some(own);
        rows.rows[1..=others].iter_mut().for_each(|row| row.vote = Some(LooseVote::Unknown));
        assert_eq!(Observations { rows: Some(rows), ..cold() }.judge(), verdict, "{own:?}");
    }
}

#[test]
fn the_run_file_needs_nobody_else_but_yields_to_rows_that_are_at_hand() {
    let witness = RunFile;
    assert_eq!(killed(10, true).judge(), Ok(RunFile));
    assert_eq!(killed(11, true).judge(), Err(Wait::Block { height: 11, witness }));
    assert_eq!(killed(10, false).judge(), Err(Wait::OtherHistory { height: 10, witness }));
    let stale = Observations { rows: Some(rows(&[(11, true)])), ..killed(3, true) };
    assert_eq!(stale.judge(), Err(Wait::Block { height: 11, witness: Reserve }));
}

#[test]
fn a_vote_that_only_the_run_file_knows_of_overrules_a_roll_call() {
    let run_file = super::RunFile::Open { block: block(10, true), has_votes: false };
    let forgetful = Observations { run_file, ..cold() };
    assert_eq!(forgetful.judge(), Err(Wait::Vote { witness: RunFile }));
    assert_eq!(Observations { has_outlived_votes: true, ..forgetful }.judge(), Ok(FreshBlock));
}

#[test]
fn an_operators_word_stands_in_for_the_reserve_and_the_peers_but_overrules_no_row() {
    let confirmed = Observations { run_file: super::RunFile::Confirmed, ..killed(0, true) };
    assert_eq!(confirmed.judge(), Ok(Operator));
    let behind = Observations { rows: Some(rows(&[(11, true)])), ..confirmed.clone() };
    assert_eq!(behind.judge(), Err(Wait::Block { height: 11, witness: Reserve }));
    assert_eq!(Observations { folder: Folder::Copy, ..confirmed }.judge(), Err(Wait::Copy));
}

#[test]
fn only_a_fresh_block_opens_a_copy_and_no_roll_call_opens_a_folder_without_an_anchor() {
    for (folder, by_run_file) in [
        (Folder::Copy, Err(Wait::Copy)),
        (Folder::Blank, Ok(RunFile)),
        (Folder::Inherited, Ok(RunFile)),
    ] {
        assert_eq!(Observations { folder, ..cold() }.judge(), Err(Wait::Copy));
        assert_eq!(Observations { folder, ..killed(10, true) }.judge(), by_run_file);
        let fresh = Observations { folder, has_outlived_votes: true, rows: None, ..cold() };
        assert_eq!(fresh.judge(), Ok(FreshBlock));
    }
    assert_eq!(Observations { has_lost_votes: true, ..cold() }.judge(), Err(Wait::FreshBlock));
}

#[test]
fn a_first_folder_whose_guardian_has_never_had_a_row_answers_to_the_roll_call() {
    let mut rows = rows(&[(10, true)]);
    rows.rows[0].is_own = false;
    let late = Observations { folder: Folder::Blank, rows: Some(rows), ..cold() };
    assert_eq!(late.judge(), Ok(RollCall));
    assert_eq!(Observations { peers: peers(2, 3), ..late.clone() }.judge(), Err(Wait::RollCall));
    assert_eq!(Observations { has_lost_votes: true, ..late }.judge(), Err(Wait::FreshBlock));
}

#[test]
fn rows_of_a_copy_of_the_reserve_hold_back_and_do_not_open() {
    let copied = |height| Some(RecordedTips { is_copy: true, ..rows(&[(height, true)]) });
    assert_eq!(Observations { rows: copied(10), ..cold() }.judge(), Err(Wait::ReserveCopy));
    assert_eq!(Observations { rows: copied(10), ..killed(10, true) }.judge(), Ok(RunFile));
    assert!(Observations { rows: copied(11), ..killed(10, true) }.judge().is_err());
}

#[test]
fn not_even_a_fresh_block_ends_a_halt_or_a_seal_or_overrules_its_own_row() {
    let fresh = Observations { has_outlived_votes: true, ..with_rows(&[(9, true), (9, false)]) };
    assert_eq!(fresh.judge(), Ok(FreshBlock));
    assert_eq!(Observations { is_halted: true, ..fresh.clone() }.judge(), Err(Wait::Halt));
    assert_eq!(Observations { is_sealed: true, ..fresh.clone() }.judge(), Err(Wait::Restart));
    let forked = Observations { rows: Some(rows(&[(9, false)])), ..fresh };
    assert_eq!(forked.judge(), Err(Wait::OtherHistory { height: 9, witness: Reserve }));
}

fn beside_a_new_reserve(folder: Folder, is_empty: bool, peers: Vec<Peer>) -> Observations {
    let rows = Some(RecordedTips { has_opened: false, ..rows(&[]) });
    Observations { folder, is_empty, rows, peers, ..cold() }
}

#[test]
fn only_a_mint_that_never_opened_starts_from_nothing() {
    let first = beside_a_new_reserve(Folder::Original, true, Vec::new());
    assert_eq!((first.judge(), first.is_new_mint()), (Ok(Reserve), true));
    let late = Observations { rows: Some(rows(&[])), ..first.clone() };
    assert_eq!((late.judge(), late.is_new_mint()), (Err(Wait::Ledger), false));
    assert!(!Observations { run_file: killed(1, true).run_file, ..first }.is_new_mint());
}

#[test]
fn an_empty_folder_that_the_ceremony_did_not_make_needs_every_guardian_to_show_no_ledger() {
    for (folder, wait) in [(Folder::Blank, Wait::RollCall), (Folder::Copy, Wait::Copy)] {
        let mut seen = beside_a_new_reserve(folder, true, peers(0, 5));
        assert_eq!((seen.judge(), seen.is_new_mint()), (Err(wait), false));
        seen.peers.push(Peer { is_open: false, fit: Fit::Ahead });
        assert_eq!((seen.judge(), seen.is_new_mint()), (Err(wait), false));
        assert_eq!(beside_a_new_reserve(folder, true, peers(0, 6)).judge(), Ok(Reserve));
    }
}

#[test]
fn a_reserve_from_before_the_first_opening_opens_no_ledger() {
    let judge = |folder, peers| beside_a_new_reserve(folder, false, peers).judge();
    assert_eq!(judge(Folder::Original, peers(0, 5)), Err(Wait::RollCall));
    assert_eq!(judge(Folder::Blank, peers(0, 5)), Err(Wait::RollCall));
    assert_eq!(judge(Folder::Inherited, peers(0, 6)), Err(Wait::Copy));
}
