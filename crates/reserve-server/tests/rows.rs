//! The guardians' rows and the board that freezes them, over real sockets and on a real disk.

mod common;

use std::{ops::Range, path::Path};

use axum::Router;
use common::{Cast, listen, run};
use harbormint_ordering::{Cut, FinalBlock, FinalizeVote};
use harbormint_protocol::{
    Approval, Digest, Era, Eras, GuardianId, LedgerHead, Motion, Nonce, Position, Restart,
    TransferId, decode, encode,
};
use harbormint_reserve::{
    Accounts, Board, Error, HttpReserve, RecordedTip, RecordedTips, Refusal, Rejection, Reserve,
    Subject, Terms, TipKeeper, wire::Hex,
};
use harbormint_reserve_server::serve_on;
use rusqlite::Connection;
use tokio::runtime::Runtime;

fn block(cast: &Cast, era: Era, height: u64, branch: u8) -> FinalBlock {
    cast.block(era, height, branch)
}

fn sign(cast: &Cast, guardian: u8, block: FinalBlock) -> RecordedTip {
    let identity = &cast.dealt.guardians[usize::from(guardian)].identity;
    RecordedTip::sign(identity, cast.dealt.federation.id(), GuardianId(guardian), block)
}

fn row(cast: &Cast, guardian: u8, height: u64, branch: u8) -> RecordedTip {
    cast.row(guardian, height, branch)
}

fn change(folder: &Path, statements: &str) {
    let database = Connection::open(folder.join("reserve.sqlite")).expect("it is there");
    database.execute_batch(statements).expect("they fit its tables");
}

const NO_ROWS: RecordedTips = RecordedTips {
    era: Era::FIRST,
    is_frozen: false,
    has_opened: false,
    rows: Vec::new(),
    is_copy: false,
};

/// Guardian 0's row with a vote for the next block, in place of any of `earlier`.
fn successor(cast: &Cast, height: u64, earlier: &[&RecordedTip]) -> RecordedTip {
    let vote = FinalizeVote { view: 70, block: block(cast, Era::FIRST, height + 1, 0).block() };
    let replaces = earlier.iter().map(|row| row.id()).collect();
    let said = (block(cast, Era::FIRST, height, 0), Some(vote), replaces);
    RecordedTip::sign_successor(
        &cast.dealt.guardians[0].identity,
        cast.dealt.federation.id(),
        GuardianId(0),
        said,
    )
}

#[test]
fn a_row_replaces_only_one_that_it_names_and_outlasts_a_restart() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    let first = row(&cast, 0, 5, 0);
    let overtaken = successor(&cast, 6, &[&first]);
    let last = successor(&cast, 7, &[&first, &overtaken]);
    let resumed = successor(&cast, 9, &[&first]);
    run(&cast, folder.path(), async |reserve, _| {
        assert_eq!(reserve.rows().await, Ok(NO_ROWS));
        for row in [&first, &last, &last, &row(&cast, 1, 2, 0)] {
            reserve.record_tip(row.clone()).await.unwrap();
        }
    });
    run(&cast, folder.path(), async |reserve, _| {
        for row in [&first, &overtaken, &resumed, &row(&cast, 0, 9, 0)] {
            assert_eq!(reserve.record_tip(row.clone()).await, Err(Rejection::OtherRow.into()));
        }
        let renamed = RecordedTip { replaces: vec![last.id()], ..overtaken.clone() };
        for forged in [renamed, RecordedTip { vote: None, ..last.clone() }] {
            assert_eq!(reserve.record_tip(forged).await, Err(Rejection::BadSignature.into()));
        }
        let rows = vec![last.clone(), row(&cast, 1, 2, 0)];
        assert_eq!(reserve.rows().await, Ok(RecordedTips { has_opened: true, rows, ..NO_ROWS }));
    });
}

/// Those end with their signature, or with a second one.
#[test]
fn rows_of_earlier_releases_stay_valid_and_must_be_named() {
    for second_signature in ["", " || hex(zeroblob(64))"] {
        let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
        let old = row(&cast, 0, 5, 0);
        run(&cast, folder.path(), async |reserve, _| {
            reserve.record_tip(old.clone()).await.unwrap()
        });
        let bytes = format!("unhex(hex(substr(row, 1, length(row) - 5)){second_signature})");
        change(folder.path(), &format!("UPDATE guardian_rows SET row = {bytes}"));
        run(&cast, folder.path(), async |reserve, _| {
            assert_eq!(reserve.rows().await.unwrap().of(GuardianId(0)), Some(&old));
            let put = reserve.record_tip(successor(&cast, 6, &[])).await;
            assert_eq!(put, Err(Rejection::OtherRow.into()));
            reserve.record_tip(successor(&cast, 6, &[&old])).await.unwrap();
        });
    }
}

/// A new anchor and the watermark would cost four syncs beside the database's one.
#[test]
fn a_commit_of_rows_alone_syncs_only_the_database() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    let synced_files = || {
        let names = std::fs::read_dir(folder.path().join("anchor"))
            .unwrap()
            .map(|it| it.unwrap().file_name());
        let anchors =
            Vec::from_iter(names.filter(|it| it.to_string_lossy().starts_with("anchor-")));
        (anchors, std::fs::read(folder.path().join("commits")).unwrap())
    };
    run(&cast, folder.path(), async |reserve, _| {
        reserve.record_tip(row(&cast, 0, 5, 0)).await.unwrap();
        let before = synced_files();
        for guardian in 1..7 {
            reserve.record_tip(row(&cast, guardian, 5, 0)).await.unwrap();
        }
        assert_eq!(synced_files(), before);
    });
    run(&cast, folder.path(), async |reserve, _| {
        let rows = reserve.rows().await.unwrap();
        assert_eq!((rows.rows.len(), rows.is_copy), (7, false));
    });
}

/// The reserve stops as soon as it has taken the row.
#[test]
fn a_backup_that_lacks_only_a_row_is_a_copy_when_it_is_written_over_the_folder() {
    let cast = Cast::new(1);
    for rows_before in 0..2 {
        let [folder, backup] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (folder, backup) = (folder.path(), backup.path().join("reserve.sqlite"));
        let connect = || Connection::open(folder.join("reserve.sqlite")).unwrap();
        let mut commits = Vec::new();
        run(&cast, folder, async |reserve, _| {
            assert_eq!(reserve.is_copy().await, Ok(false));
            for guardian in 0..rows_before {
                reserve.record_tip(row(&cast, guardian, 5, 0)).await.unwrap();
            }
            commits = std::fs::read(folder.join("commits")).unwrap();
            connect().backup("main", &backup, None::<fn(_)>).unwrap();
            reserve.record_tip(successor(&cast, 9, &[&row(&cast, 0, 5, 0)])).await.unwrap();
        });
        connect().restore("main", &backup, None::<fn(_)>).unwrap();
        std::fs::write(folder.join("commits"), commits).unwrap();
        run(&cast, folder, async |reserve, _| assert_eq!(reserve.is_copy().await, Ok(true)));
    }
}

/// A cheat that could claim any height would keep every guardian waiting.
#[test]
fn a_row_needs_a_certificate_for_its_block_and_era_and_its_guardians_signature() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    let (sound, other_era) = (block(&cast, Era::FIRST, 5, 0), block(&cast, Era([1; 32]), 5, 0));
    let false_blocks = [
        FinalBlock { cut: Cut { height: u64::MAX, ..sound.cut.clone() }, ..sound.clone() },
        FinalBlock { finalization: Vec::new(), ..sound.clone() },
        FinalBlock { era: Era::FIRST, ..other_era.clone() },
        block(&Cast::new(2), Era::FIRST, 5, 0),
    ];
    let misnamed = [1, 7].map(|it| RecordedTip { guardian: GuardianId(it), ..row(&cast, 0, 5, 0) });
    run(&cast, folder.path(), async |reserve, _| {
        for row in false_blocks.map(|block| sign(&cast, 0, block)).into_iter().chain(misnamed) {
            assert_eq!(reserve.record_tip(row).await, Err(Rejection::BadSignature.into()));
        }
        let put = reserve.record_tip(sign(&cast, 0, other_era)).await;
        assert_eq!(put, Err(Rejection::ClosedEra.into()));
        assert_eq!(reserve.rows().await, Ok(NO_ROWS));
    });
}

#[test]
fn an_unsigned_success_does_not_pass_for_a_stored_row() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    run(&cast, folder.path(), async |_, _| {
        let said = impostor(&cast, "null".into()).await.record_tip(row(&cast, 0, 5, 0)).await;
        assert!(said.is_err(), "it was believed");
    });
}

#[test]
fn a_rows_success_is_signed_only_for_a_nonce_and_its_recording_is_not_believed() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    run(&cast, folder.path(), async |_, url| {
        let post = async |query: &str| {
            let url = format!("{url}/mints/{}/rows{query}", cast.dealt.federation.id());
            let call = reqwest::Client::new().post(url).json(&Hex(row(&cast, 0, 5, 0)));
            call.send().await.unwrap().text().await.unwrap()
        };
        assert!(!post("").await.contains("signature"));
        let recording = post(&format!("?nonce={}", Nonce([0; 32]))).await;
        assert!(recording.contains("signature"), "{recording}");
        assert!(impostor(&cast, recording).await.record_tip(row(&cast, 0, 5, 0)).await.is_err());
    });
}

/// A server that gives one answer to every call.
async fn impostor(cast: &Cast, answer: String) -> HttpReserve {
    let (listener, url) = listen().await;
    let routes = Router::new().fallback(async move || answer);
    tokio::spawn(axum::serve(listener, routes).into_future());
    HttpReserve::new(&cast.dealt.federation, Some(&url))
}

#[test]
fn a_recorded_answer_is_not_believed() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    run(&cast, folder.path(), async |_, url| {
        let (mint, nonce) = (cast.dealt.federation.id(), Nonce([0; 32]));
        let answer = reqwest::get(format!("{url}/mints/{mint}/rows?nonce={nonce}")).await.unwrap();
        let recording = answer.error_for_status().unwrap().text().await.unwrap();
        let replayed = impostor(&cast, recording).await.rows().await;
        assert!(matches!(replayed, Err(Error::Unknown(why)) if why.contains("not its signed")));
    });
}

#[test]
fn a_rotten_row_gives_way_to_its_guardians_next() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    let put = async |reserve: HttpReserve, _| {
        reserve.record_tip(row(&cast, 0, 5, 0)).await.unwrap();
        assert_eq!(reserve.rows().await.unwrap().rows, [row(&cast, 0, 5, 0)]);
    };
    run(&cast, folder.path(), put);
    // The second raises the height, which follows the guardian's number and the era.
    for rot in ["x'00'", "unhex(hex(substr(row, 1, 40)) || '7f' || hex(substr(row, 42)))"] {
        change(folder.path(), &format!("UPDATE guardian_rows SET row = {rot}"));
        run(&cast, folder.path(), put);
    }
}

#[test]
fn a_mint_without_rows_has_opened_once_it_may_have_credited_a_deposit() {
    let cast = Cast::new(1);
    let deposit = cast.deposit(5, 0).transfer.id(&cast.dealt.reserve.public());
    let downgrade =
        "DROP TABLE opened; DROP TABLE chain; PRAGMA user_version = 5; PRAGMA application_id = 0";
    for is_upgraded in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        run(&cast, folder.path(), async |reserve, _| {
            reserve.transfer(cast.faucet(5, 0)).await.unwrap();
        });
        change(folder.path(), downgrade);
        run(&cast, folder.path(), async |reserve, _| {
            reserve.transfer(cast.deposit(5, 0)).await.unwrap();
            assert!(reserve.deposit(deposit).await.unwrap().is_some());
            assert_eq!(reserve.rows().await, Ok(NO_ROWS), "a stranger has opened it");
            for cheat in [0, 1, 0] {
                as_guardian(&cast, &reserve, cheat).deposit(deposit).await.unwrap();
            }
            // Behind a proxy, strangers call from a guardian's address.
            as_guardian(&cast, &reserve, 2).rows().await.unwrap();
            reserve.deposit(deposit).await.unwrap();
            let impostor = reserve.clone().of_guardian(GuardianId(2), &cast.member);
            impostor.deposit(deposit).await.unwrap();
            assert_eq!(reserve.rows().await, Ok(NO_ROWS), "cheats have opened it");
        });
        if is_upgraded {
            change(folder.path(), downgrade);
        }
        run(&cast, folder.path(), async |reserve, _| {
            let reserve = as_guardian(&cast, &reserve, 2);
            if !is_upgraded {
                let ask = |id| reserve.excerpt(Default::default(), Subject::Deposits(vec![id]));
                ask(TransferId([0; 32])).await.unwrap();
                assert_eq!(reserve.rows().await, Ok(NO_ROWS), "no deposit was shown");
                ask(deposit).await.unwrap();
            }
            assert_eq!(reserve.rows().await, Ok(RecordedTips { has_opened: true, ..NO_ROWS }));
        });
    }
}

async fn approve(
    cast: &Cast,
    reserve: &HttpReserve,
    operators: Range<usize>,
    motion: Option<Motion>,
) -> Eras {
    for keys in &cast.dealt.guardians[operators] {
        let minutes = reserve.minutes().await.expect("it answers");
        let approval = minutes.next_approval(&cast.dealt.federation, keys, motion.clone());
        reserve.approve(approval.expect("they are a guardian's")).await.expect("it is signed");
    }
    reserve.minutes().await.expect("it answers").eras
}

const SEAL: Option<Motion> = Some(Motion::Seal(Era::FIRST));

fn restart_at(height: u64) -> Option<Motion> {
    let (block, position) = (Digest([1; 32]), Position(height));
    let ledger = LedgerHead { position, head: block };
    Some(Motion::Restart(Restart {
        previous: Era::FIRST,
        height,
        block,
        ledger,
        writes_off: false,
        amendments: None,
    }))
}

/// V2 and V3 of the model.
#[test]
fn only_t_operators_who_approve_at_the_same_time_seal_an_era() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    run(&cast, folder.path(), async |reserve, _| {
        assert!(!approve(&cast, &reserve, 0..4, SEAL).await.is_sealed());
        let first = reserve.minutes().await.unwrap().approvals.remove(0);
        let misnamed = Approval { guardian: GuardianId(6), ..first.clone() };
        assert_eq!(reserve.approve(misnamed).await, Err(Rejection::BadSignature.into()));

        approve(&cast, &reserve, 0..1, None).await;
        reserve.approve(first).await.unwrap();
        assert!(!approve(&cast, &reserve, 3..5, SEAL).await.is_sealed());
        assert!(approve(&cast, &reserve, 5..6, SEAL).await.is_sealed());
    });
}

/// Bug 222. No image can bring back what no start keeps.
#[test]
fn approvals_last_for_one_run_and_cannot_be_posted_again() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    let mut earlier = Vec::new();
    run(&cast, folder.path(), async |reserve, _| {
        approve(&cast, &reserve, 0..4, SEAL).await;
        earlier = reserve.minutes().await.unwrap().approvals;
    });
    assert_eq!(earlier.len(), 4);
    run(&cast, folder.path(), async |reserve, _| {
        for approval in earlier {
            assert_eq!(reserve.approve(approval).await, Err(Rejection::OtherRun.into()));
        }
        assert_eq!(reserve.minutes().await.unwrap().approvals, []);
        assert!(!approve(&cast, &reserve, 4..5, SEAL).await.is_sealed());
    });
}

/// V1 of the model.
#[test]
fn a_seal_freezes_the_rows_and_one_successor_that_reaches_them_voids_them() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    run(&cast, folder.path(), async |reserve, _| {
        reserve.record_tip(row(&cast, 3, 5, 0)).await.unwrap();
        assert_eq!(approve(&cast, &reserve, 0..7, restart_at(5)).await, Eras::default());
        approve(&cast, &reserve, 0..7, SEAL).await;
    });
    run(&cast, folder.path(), async |reserve, _| {
        assert_eq!(reserve.record_tip(row(&cast, 3, 9, 0)).await, Err(Rejection::ClosedEra.into()));
        let RecordedTips { is_frozen, rows, .. } = reserve.rows().await.unwrap();
        assert_eq!((is_frozen, rows), (true, vec![row(&cast, 3, 5, 0)]));
        assert!(approve(&cast, &reserve, 0..7, restart_at(4)).await.is_sealed());

        let eras = approve(&cast, &reserve, 0..5, restart_at(5)).await;
        assert!(eras.verify(&cast.dealt.federation) && eras.current() != Era::FIRST);
        assert_eq!(approve(&cast, &reserve, 0..7, restart_at(6)).await, eras);
        assert_eq!(approve(&cast, &reserve, 0..7, SEAL).await, eras);
        assert_eq!(reserve.record_tip(row(&cast, 3, 9, 0)).await, Err(Rejection::ClosedEra.into()));
        let void = RecordedTips { era: eras.current(), has_opened: true, ..NO_ROWS };
        assert_eq!(reserve.rows().await, Ok(void));
    });
}

#[test]
fn a_restart_that_accepts_a_loss_may_lie_below_the_rows() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    run(&cast, folder.path(), async |reserve, _| {
        reserve.record_tip(row(&cast, 3, 5, 0)).await.unwrap();
        approve(&cast, &reserve, 0..7, SEAL).await;
        let Some(Motion::Restart(below)) = restart_at(4) else { unreachable!() };
        let motion = Some(Motion::Restart(Restart { writes_off: true, ..below }));
        assert!(approve(&cast, &reserve, 0..4, motion.clone()).await.is_sealed());
        assert!(!approve(&cast, &reserve, 4..5, motion).await.is_sealed());
    });
}

#[test]
fn a_reserve_that_went_back_is_reminded_of_true_eras_only_and_refuses_rotten_ones() {
    let (cast, [first, second]) = (Cast::new(1), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let (mut sealed, mut eras) = Default::default();
    run(&cast, first.path(), async |reserve, _| {
        sealed = approve(&cast, &reserve, 0..5, SEAL).await;
        eras = approve(&cast, &reserve, 0..5, restart_at(5)).await;
    });
    run(&cast, second.path(), async |reserve, _| {
        for at in (0..encode(&eras).len()).step_by(7) {
            let mut bytes = encode(&eras);
            bytes[at] ^= 1;
            if let Ok(forged) = decode(&bytes) {
                reserve.remind(forged).await.unwrap();
            }
        }
        assert_eq!(reserve.minutes().await.unwrap().eras, Eras::default());
        reserve.remind(eras.clone()).await.unwrap();
        reserve.remind(sealed).await.unwrap();
        assert_eq!(reserve.minutes().await.unwrap().eras, eras);
    });
    change(second.path(), "UPDATE eras SET eras = substr(eras, 2)");
    let refusal = Runtime::new().unwrap().block_on(async {
        serve_on(listen().await.0, second.path().into(), Vec::new(), Terms::PLAY).await.unwrap_err()
    });
    assert!(refusal.to_string().contains("eras are not the ones"), "{refusal}");
}

fn as_guardian(cast: &Cast, reserve: &HttpReserve, number: u8) -> HttpReserve {
    let identity = &cast.dealt.guardians[usize::from(number)].identity;
    reserve.clone().of_guardian(GuardianId(number), identity)
}

#[test]
fn rot_in_the_flag_of_a_copy_or_a_missing_refusal_stops_the_next_start() {
    let cast = Cast::new(1);
    let refuse = async |reserve: HttpReserve, _| {
        assert_eq!(
            reserve.transfer(cast.deposit(5, 1)).await,
            Err(Refusal::InsufficientFunds.into())
        );
    };
    let downgrade =
        "ALTER TABLE folder DROP checksum; PRAGMA user_version = 7; PRAGMA application_id = 0";
    for rot in ["DELETE FROM refusals", "UPDATE folder SET is_copy = 0"] {
        for age in ["", downgrade] {
            let folder = tempfile::tempdir().unwrap();
            run(&cast, folder.path(), refuse);
            std::fs::remove_dir_all(folder.path().join("anchor")).unwrap();
            run(&cast, folder.path(), refuse);
            change(folder.path(), age);
            run(&cast, folder.path(), refuse);
            run(&cast, folder.path(), async |it, _| assert_eq!(it.is_copy().await, Ok(true)));
            change(folder.path(), rot);
            let error = harbormint_reserve_server::confirm(folder.path()).expect_err(rot);
            assert!(error.to_string().contains("is damaged"), "{error}");
        }
    }
}
