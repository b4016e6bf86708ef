//! The guardians' rows and the board that freezes them, over real sockets and on a real disk.

mod common;

use std::{
    future::pending,
    ops::Range,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Instant,
};

use axum::{
    Router, extract,
    http::{StatusCode, Uri},
    routing::get,
};
use common::{Cast, PAYEE, redemption};
use futures::future::join_all;
use harbormint_ordering::{Cut, FinalBlock, Tip};
use harbormint_protocol::{
    Amendment, Approval, Change, Dealt, Digest, Endorsement, Era, Eras, GuardianId, JournalHead,
    LedgerHead, Link, Motion, Nonce, Pin, PinReport, Position, Restart, decode, encode,
};
use harbormint_reserve::{
    Accounts, Board, Error, HttpReserve, Refusal, Rejection, Reserve, Row, RowKeeper, Rows,
    Subject, Terms, Transfer,
    limits::{FIRST_ROWS_PATIENCE, GUARDIAN_PATIENCE},
    wire::Hex,
};
use harbormint_reserve_server::{save_identity, serve_on};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use rusqlite::Connection;
use tokio::{net::TcpListener, runtime::Runtime};

async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.expect("loopback has a free port");
    let url = format!("http://{}", listener.local_addr().expect("it is bound"));
    (listener, url)
}

/// One run of the server, which has ended and freed its folder when this returns.
fn run(cast: &Cast, folder: &Path, calls: impl AsyncFnOnce(HttpReserve, String)) {
    save_identity(folder, &cast.dealt.reserve).expect("the folder is ours");
    Runtime::new().expect("threads can be started").block_on(async {
        let (listener, url) = listen().await;
        tokio::spawn(serve_on(
            listener,
            folder.into(),
            vec![cast.dealt.federation.clone()],
            Terms::PLAY,
        ));
        calls(HttpReserve::new(&cast.dealt.federation, Some(&url)), url).await;
    });
}

fn block(cast: &Cast, era: Era, height: u64, branch: u8) -> FinalBlock {
    let cut = Cut { height, parent: [branch; 32], tips: vec![Tip::default(); 7] };
    let quorum = cast.dealt.guardians.iter().take(5).map(|keys| &keys.identity);
    FinalBlock::sign(&cast.dealt.federation, era, cut, quorum).expect("five are a quorum")
}

fn sign(cast: &Cast, guardian: u8, block: FinalBlock) -> Row {
    let identity = &cast.dealt.guardians[usize::from(guardian)].identity;
    Row::sign(identity, cast.dealt.federation.id(), GuardianId(guardian), block)
}

fn row(cast: &Cast, guardian: u8, height: u64, branch: u8) -> Row {
    sign(cast, guardian, block(cast, Era::FIRST, height, branch))
}

fn change(folder: &Path, statements: &str) {
    let database = Connection::open(folder.join("reserve.sqlite")).expect("it is there");
    database.execute_batch(statements).expect("they fit its tables");
}

const NO_ROWS: Rows =
    Rows { era: Era::FIRST, is_frozen: false, has_opened: false, rows: Vec::new(), is_copy: false };

#[test]
fn each_guardians_highest_row_outlasts_a_restart() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    run(&cast, folder.path(), async |reserve, _| {
        assert_eq!(reserve.rows().await, Ok(NO_ROWS));
        for (guardian, height, branch) in [(3, 5, 0), (3, 9, 0), (3, 7, 0), (3, 9, 1), (1, 2, 0)] {
            reserve.put_row(row(&cast, guardian, height, branch)).await.unwrap();
        }
    });
    run(&cast, folder.path(), async |reserve, _| {
        let rows = vec![row(&cast, 1, 2, 0), row(&cast, 3, 9, 0)];
        assert_eq!(reserve.rows().await, Ok(Rows { has_opened: true, rows, ..NO_ROWS }));
    });
}

#[test]
fn only_its_guardian_says_that_a_row_is_anchored_and_only_a_higher_row_takes_that_back() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    let anchored = |branch, signer: usize| {
        row(&cast, 0, 5, branch).with_anchor(&cast.dealt.guardians[signer].identity)
    };
    let [plain, higher] = [5, 6].map(|height| row(&cast, 0, height, 0));
    run(&cast, folder.path(), async |reserve, url| {
        assert_eq!(reserve.put_row(anchored(0, 1)).await, Err(Rejection::BadSignature.into()));
        for (put, kept) in [
            (&plain, &plain),
            (&anchored(1, 0), &plain),
            (&anchored(0, 0), &anchored(0, 0)),
            (&plain, &anchored(0, 0)),
            (&higher, &higher),
        ] {
            reserve.put_row(put.clone()).await.unwrap();
            assert_eq!(reserve.rows().await.unwrap().of(GuardianId(0)), Some(kept));
            // An earlier release could not verify a longer statement.
            let (mint, nonce) = (cast.dealt.federation.id(), Nonce([0; 32]));
            let answer = reqwest::get(format!("{url}/mints/{mint}/rows?nonce={nonce}")).await;
            let answer = answer.unwrap().text().await.unwrap();
            assert!(answer.contains("signature") && !answer.contains("anchored"), "{answer}");
        }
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
                reserve.put_row(row(&cast, guardian, 5, 0)).await.unwrap();
            }
            commits = std::fs::read(folder.join("commits")).unwrap();
            connect().backup("main", &backup, None::<fn(_)>).unwrap();
            reserve.put_row(row(&cast, 0, 9, 0)).await.unwrap();
        });
        connect().restore("main", &backup, None::<fn(_)>).unwrap();
        std::fs::write(folder.join("commits"), commits).unwrap();
        run(&cast, folder, async |reserve, _| assert_eq!(reserve.is_copy().await, Ok(true)));
    }
}

/// W02 of the model: a cheat that could claim any height would keep every guardian waiting.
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
    let misnamed = [1, 7].map(|it| Row { guardian: GuardianId(it), ..row(&cast, 0, 5, 0) });
    run(&cast, folder.path(), async |reserve, _| {
        for row in false_blocks.map(|block| sign(&cast, 0, block)).into_iter().chain(misnamed) {
            assert_eq!(reserve.put_row(row).await, Err(Rejection::BadSignature.into()));
        }
        let put = reserve.put_row(sign(&cast, 0, other_era)).await;
        assert_eq!(put, Err(Rejection::ClosedEra.into()));
        assert_eq!(reserve.rows().await, Ok(NO_ROWS));
    });
}

#[test]
fn an_unsigned_success_does_not_pass_for_a_stored_row() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    run(&cast, folder.path(), async |reserve, url| {
        let said = impostor(&cast, "null".into()).await.put_row(row(&cast, 0, 5, 0)).await;
        assert!(said.is_err(), "it was believed");

        // It drops each row, and answers as a reserve of an earlier release does.
        let (listener, proxy) = listen().await;
        let pass_on = async move |uri: Uri| {
            reqwest::get(format!("{url}{uri}")).await.unwrap().text().await.unwrap()
        };
        let routes = Router::new().fallback(get(pass_on).post(async || "null"));
        tokio::spawn(axum::serve(listener, routes).into_future());
        let proxy = HttpReserve::new(&cast.dealt.federation, Some(&proxy));
        for (guardian, height, is_stored) in [(0, 4, false), (1, 5, false), (0, 5, true)] {
            reserve.put_row(row(&cast, guardian, height, 0)).await.unwrap();
            assert_eq!(proxy.put_row(row(&cast, 0, 5, 0)).await.is_ok(), is_stored);
        }
    });
}

#[test]
fn a_rows_success_is_signed_only_for_a_nonce_and_its_recording_is_not_believed() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    run(&cast, folder.path(), async |_, url| {
        let post = async |query: &str| {
            let url = format!("{url}/mints/{}/rows{query}", cast.dealt.federation.id());
            let call = reqwest::Client::new().post(url).json(&Hex(row(&cast, 0, 5, 0)));
            call.send().await.unwrap().error_for_status().unwrap().text().await.unwrap()
        };
        assert_eq!(post("").await, "null");
        let recording = post(&format!("?nonce={}", Nonce([0; 32]))).await;
        assert!(recording.contains("signature"), "{recording}");
        assert!(impostor(&cast, recording).await.put_row(row(&cast, 0, 5, 0)).await.is_err());
    });
}

/// A server that gives one answer to every call.
async fn impostor(cast: &Cast, answer: String) -> HttpReserve {
    let (listener, url) = listen().await;
    let routes = Router::new().fallback(async move || answer);
    tokio::spawn(axum::serve(listener, routes).into_future());
    HttpReserve::new(&cast.dealt.federation, Some(&url))
}

/// W08 of the model.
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
        reserve.put_row(row(&cast, 0, 5, 0)).await.unwrap();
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
    let downgrade = "DROP TABLE opened; DROP TABLE chain; PRAGMA user_version = 5";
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
                reserve.deposit(deposit).await.unwrap();
            }
            assert_eq!(reserve.rows().await, Ok(Rows { has_opened: true, ..NO_ROWS }));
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

#[test]
fn an_approval_of_another_series_is_rejected() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    run(&cast, folder.path(), async |reserve, _| {
        let (minutes, keys) = (reserve.minutes().await.unwrap(), &cast.dealt.guardians[0]);
        let approval = minutes.next_approval(&cast.dealt.federation, keys, SEAL).unwrap();
        change(folder.path(), "REPLACE INTO board VALUES (1, 7)");
        assert_eq!(reserve.approve(approval).await, Err(Rejection::OtherSeries.into()));
        assert_eq!(reserve.minutes().await.unwrap().approvals, []);
    });
}

/// W14, W15 and V1 of the model.
#[test]
fn a_seal_freezes_the_rows_and_one_successor_that_reaches_them_voids_them() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    run(&cast, folder.path(), async |reserve, _| {
        reserve.put_row(row(&cast, 3, 5, 0)).await.unwrap();
        assert_eq!(approve(&cast, &reserve, 0..7, restart_at(5)).await, Eras::default());
        approve(&cast, &reserve, 0..7, SEAL).await;
    });
    run(&cast, folder.path(), async |reserve, _| {
        assert_eq!(reserve.put_row(row(&cast, 3, 9, 0)).await, Err(Rejection::ClosedEra.into()));
        let Rows { is_frozen, rows, .. } = reserve.rows().await.unwrap();
        assert_eq!((is_frozen, rows), (true, vec![row(&cast, 3, 5, 0)]));
        assert!(approve(&cast, &reserve, 0..7, restart_at(4)).await.is_sealed());

        let eras = approve(&cast, &reserve, 0..5, restart_at(5)).await;
        assert!(eras.verify(&cast.dealt.federation) && eras.current() != Era::FIRST);
        assert_eq!(approve(&cast, &reserve, 0..7, restart_at(6)).await, eras);
        assert_eq!(approve(&cast, &reserve, 0..7, SEAL).await, eras);
        assert_eq!(reserve.put_row(row(&cast, 3, 9, 0)).await, Err(Rejection::ClosedEra.into()));
        let void = Rows { era: eras.current(), has_opened: true, ..NO_ROWS };
        assert_eq!(reserve.rows().await, Ok(void));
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

/// It may have wound down for good, and its guardians would then never credit a deposit.
#[test]
fn a_mint_that_has_been_silent_since_the_reserves_start_gets_no_new_deposit() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    run(&cast, folder.path(), async |reserve, _| {
        reserve.transfer(cast.faucet(9, 0)).await.unwrap();
        reserve.transfer(cast.deposit(1, 0)).await.unwrap();
        reserve.put_row(row(&cast, 0, 5, 0)).await.unwrap();
    });
    run(&cast, folder.path(), async |reserve, _| {
        reserve.transfer(cast.faucet(9, 1)).await.unwrap();
        reserve.transfer(cast.deposit(1, 0)).await.unwrap();
        let guardians = (0..5).zip(&cast.dealt.guardians).map(|(number, keys)| {
            (
                reserve.clone().of_guardian(GuardianId(number), &keys.identity),
                row(&cast, number, 5, 0),
            )
        });
        // A guardian reads before it has its ledger, and a stranger can repeat its row.
        for (guardian, row) in guardians.clone() {
            reserve.put_row(row).await.unwrap();
            guardian.rows().await.unwrap();
        }
        for (guardian, row) in guardians {
            assert_eq!(
                reserve.transfer(cast.deposit(1, 1)).await,
                Err(Rejection::MintUnheard.into())
            );
            guardian.put_row(row).await.unwrap();
            ask_about(&guardian, JournalHead::EMPTY).await;
        }
        reserve.transfer(cast.deposit(1, 1)).await.unwrap();
    });
}

/// Returns the end of the journal.
async fn ask_about(reserve: &HttpReserve, head: JournalHead) -> JournalHead {
    let excerpt = reserve.excerpt(Pin { generation: None, head }, Subject::Extension { hashes: 0 });
    excerpt.await.expect("it answers").head
}

fn as_guardian(cast: &Cast, reserve: &HttpReserve, number: u8) -> HttpReserve {
    let identity = &cast.dealt.guardians[usize::from(number)].identity;
    reserve.clone().of_guardian(GuardianId(number), identity)
}

#[test]
fn a_reserve_that_cannot_call_out_gives_verdicts_only_if_it_has_the_pins_that_it_is_asked_about() {
    for is_old in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let (cast, _guardians) = opened_mint(folder.path(), |_, _| Router::new());
        let payment = cast.sign(Transfer { to: PAYEE, claim: None, ..cast.deposit(1, 0).transfer });
        run(&cast, folder.path(), async |reserve, _| {
            reserve.transfer(cast.faucet(9, 0)).await.unwrap();
            let end = ask_about(&reserve, JournalHead::EMPTY).await;
            for number in 0..5 {
                let guardian = as_guardian(&cast, &reserve, number);
                // It replays its ledger, serves, and is restarted.
                ask_about(&guardian, JournalHead::EMPTY).await;
                guardian.put_row(row(&cast, number, 5, 0)).await.unwrap();
                ask_about(&reserve, JournalHead::EMPTY).await;
                ask_about(&guardian, if is_old { end.then(&0) } else { end }).await;
                ask_about(&guardian, JournalHead::EMPTY).await;
            }
            let rejection = reserve.transfer(payment).await.err();
            assert_eq!(rejection, is_old.then_some(Rejection::MintUnheard.into()));
        });
    }
}

#[test]
fn an_image_that_cannot_call_out_gives_no_verdict_before_the_guardians_first_rows() {
    let folder = tempfile::tempdir().unwrap();
    let (cast, _guardians) = opened_mint(folder.path(), |_, _| Router::new());
    let payment = cast.sign(Transfer { to: PAYEE, claim: None, ..cast.deposit(1, 0).transfer });
    let began = Instant::now();
    run(&cast, folder.path(), async |reserve, _| {
        reserve.transfer(cast.faucet(9, 0)).await.unwrap();
        let lacking = ask_about(&reserve, JournalHead::EMPTY).await.then(&0);
        let (verdict, were_late) = tokio::join!(reserve.transfer(payment), async {
            tokio::time::sleep(FIRST_ROWS_PATIENCE / 3).await;
            for number in 0..3 {
                let guardian = as_guardian(&cast, &reserve, number);
                guardian.put_row(row(&cast, number, 5, 0)).await.unwrap();
                ask_about(&guardian, lacking).await;
            }
            began.elapsed() > GUARDIAN_PATIENCE
        });
        // On a busy machine the rows can come too late. The reserve must still have waited for them.
        let has_waited = were_late && began.elapsed() >= FIRST_ROWS_PATIENCE;
        assert!(verdict == Err(Rejection::MintUnheard.into()) || has_waited, "{verdict:?}");
    });
}

#[test]
fn an_image_that_lacks_a_link_still_notices_the_pins_that_it_lacks() {
    let folder = tempfile::tempdir().unwrap();
    let (cast, _guardians) = opened_mint(folder.path(), |_, _| Router::new());
    let payment = cast.sign(Transfer { to: PAYEE, claim: None, ..cast.deposit(1, 0).transfer });
    run(&cast, folder.path(), async |reserve, _| {
        reserve.transfer(cast.faucet(9, 0)).await.unwrap();
        let lacking = ask_about(&reserve, JournalHead::EMPTY).await.then(&0);
        for number in 0..7 {
            let guardian = as_guardian(&cast, &reserve, number);
            guardian.put_row(Row { links: 1, ..row(&cast, number, 5, 0) }).await.unwrap();
            ask_about(&guardian, lacking).await;
        }
        assert_eq!(reserve.transfer(payment).await, Err(Rejection::MintUnheard.into()));
    });
}

#[test]
fn a_reserve_calls_the_guardians_where_the_newest_file_has_them() {
    let (folder, calls) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(0)));
    let (founded, _guardians) = opened_mint(folder.path(), |_, _| {
        let calls = calls.clone();
        let count = async move || _ = calls.fetch_add(1, SeqCst);
        Router::new().route("/moved/report/{nonce}", get(count))
    });
    let (first, id) = (&founded.dealt.federation, GuardianId(0));
    let mut guardian = first.guardian(id).unwrap().clone();
    guardian.url += "/moved";
    let federation = first.clone().after_move(guardian).unwrap();
    assert_eq!(federation.id(), first.id());
    let moved = Cast { dealt: Dealt { federation, ..founded.dealt }, ..founded };
    run(&moved, folder.path(), async |reserve, _| {
        reserve.transfer(moved.faucet(1, 0)).await.unwrap();
    });
    assert!(calls.load(SeqCst) > 0);
}

/// They show no pin and store no row.
#[test]
fn a_reserve_that_is_upgraded_before_guardians_of_the_first_release_serves_them() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    run(&cast, folder.path(), async |reserve, _| {
        reserve.transfer(cast.faucet(9, 0)).await.unwrap();
        reserve.transfer(cast.deposit(5, 0)).await.unwrap();
    });
    change(folder.path(), "DROP TABLE opened; DROP TABLE chain; PRAGMA user_version = 5");
    run(&cast, folder.path(), async |reserve, _| {
        assert!(reserve.rows().await.unwrap().has_opened);
        reserve.transfer(cast.deposit(1, 1)).await.unwrap();
        assert_eq!(reserve.present(cast.receipt(0..5, redemption(1, 6))).await, Ok(true));
    });
}

/// The reserve cannot call out, one guardian is silent, and one asks about a false pin.
#[test]
fn neither_a_closed_mint_nor_f_cheats_stop_another_mint() {
    let folder = tempfile::tempdir().unwrap();
    let (closed, _guardians) = opened_mint(folder.path(), |_, _| Router::new());
    let dealt = Dealt::new(7, &mut ChaCha20Rng::seed_from_u64(2), |charter| {
        charter.reserve.identity = closed.dealt.reserve.public();
    });
    let dealt = Dealt { reserve: closed.dealt.reserve.clone(), ..dealt.unwrap() };
    let cast = Cast { dealt, ..closed };
    // It is new at the first start, and has rows at the second.
    for start in 0..2 {
        run(&cast, folder.path(), async |reserve, _| {
            reserve.transfer(cast.faucet(9, start)).await.unwrap();
            let end = ask_about(&reserve, JournalHead::EMPTY).await;
            for number in 1..7 {
                let guardian = as_guardian(&cast, &reserve, number);
                guardian.put_row(row(&cast, number, 5, 0)).await.unwrap();
                ask_about(&guardian, if number == 1 { end.then(&0) } else { end }).await;
            }
            reserve.transfer(cast.deposit(5, start)).await.unwrap();
            assert_eq!(reserve.present(cast.receipt(0..5, redemption(start, 5))).await, Ok(true));
        });
    }
}

/// Those send no nonce, and may bring a wind-down only later.
#[test]
fn the_first_rows_of_an_earlier_release_let_no_deposit_in() {
    let folder = tempfile::tempdir().unwrap();
    let (cast, _guardians) = opened_mint(folder.path(), |_, _| Router::new());
    run(&cast, folder.path(), async |reserve, url| {
        reserve.transfer(cast.faucet(9, 0)).await.unwrap();
        let rows = format!("{url}/mints/{}/rows", cast.dealt.federation.id());
        for number in 0..7 {
            let guardian = as_guardian(&cast, &reserve, number);
            guardian.rows().await.unwrap();
            let call = reqwest::Client::new().post(&rows).json(&Hex(row(&cast, number, 5, 0)));
            call.send().await.unwrap().error_for_status().unwrap();
            ask_about(&guardian, JournalHead::EMPTY).await;
        }
        assert_eq!(reserve.transfer(cast.deposit(1, 0)).await, Err(Rejection::MintUnheard.into()));
    });
}

/// As after a return to a backup: the guardians have brought the link once, and do not bring it first.
#[test]
fn rows_let_no_deposit_in_while_the_reserve_lacks_a_link_of_theirs() {
    let folder = tempfile::tempdir().unwrap();
    let (cast, _guardians) = opened_mint(folder.path(), |_, _| Router::new());
    let mint = cast.dealt.federation.id();
    let amendment = Amendment {
        previous: cast.dealt.federation.amendments().head(mint),
        changes: vec![Change::AddGateway("http://127.0.0.1:1".parse().unwrap())],
    };
    let endorsements = (0..5).zip(&cast.dealt.guardians).map(|(number, keys)| {
        Endorsement::sign(&keys.identity, mint, GuardianId(number), amendment.id())
    });
    let link = Link { endorsements: endorsements.collect(), amendment };
    run(&cast, folder.path(), async |reserve, _| {
        let deposit_after_rows = async || {
            for number in 0..7 {
                let guardian = as_guardian(&cast, &reserve, number);
                guardian.put_row(Row { links: 1, ..row(&cast, number, 5, 0) }).await.unwrap();
                ask_about(&guardian, JournalHead::EMPTY).await;
            }
            reserve.transfer(cast.deposit(1, 0)).await
        };
        reserve.transfer(cast.faucet(9, 0)).await.unwrap();
        assert_eq!(deposit_after_rows().await, Err(Rejection::MintUnheard.into()));
        assert_eq!(reserve.amend(link).await, Ok(1));
        deposit_after_rows().await.unwrap();
    });
}

/// A mint that has opened at the reserve in `folder`. Its guardians show `pages` while the runtime lasts.
fn opened_mint(folder: &Path, pages: impl Fn(&Cast, usize) -> Router) -> (Cast, Runtime) {
    let runtime = Runtime::new().expect("threads can be started");
    let (listener, url) = runtime.block_on(listen());
    let dealt = Dealt::new(7, &mut ChaCha20Rng::seed_from_u64(1), |charter| {
        for (number, guardian) in charter.guardians.iter_mut().enumerate() {
            guardian.url = format!("{url}/{number}");
        }
    });
    let cast = Cast { dealt: dealt.expect("7 fit"), ..Cast::new(1) };
    run(&cast, folder, async |reserve, _| {
        reserve.put_row(row(&cast, 0, 5, 0)).await.expect("the row is sound");
    });
    let all = (0..7).fold(Router::new(), |all, it| all.nest(&format!("/{it}"), pages(&cast, it)));
    runtime.spawn(axum::serve(listener, all).into_future());
    (cast, runtime)
}

#[test]
fn guardians_that_show_a_pin_before_they_have_caught_up_let_no_deposit_in() {
    let folder = tempfile::tempdir().unwrap();
    let (cast, _guardians) = opened_mint(folder.path(), |cast, number| {
        let (key, mint) =
            (cast.dealt.guardians[number].identity.clone(), cast.dealt.federation.id());
        let pin = async move |extract::Path(nonce): extract::Path<Nonce>| {
            encode(&PinReport::sign(
                &key,
                mint,
                nonce,
                Pin { generation: None, head: JournalHead::EMPTY },
            ))
        };
        let behind = get(async || StatusCode::SERVICE_UNAVAILABLE);
        Router::new().route("/pin/{nonce}", get(pin)).route("/report/{nonce}", behind)
    });
    run(&cast, folder.path(), async |reserve, _| {
        reserve.transfer(cast.faucet(9, 0)).await.unwrap();
        assert_eq!(reserve.transfer(cast.deposit(1, 0)).await, Err(Rejection::MintUnheard.into()));
    });
}

#[test]
fn deposits_share_one_round_of_calls_to_guardians_that_hang() {
    let (folder, rounds) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(0)));
    let (cast, _guardians) = opened_mint(folder.path(), |_, number| {
        let rounds = rounds.clone();
        let hang = async move || {
            rounds.fetch_add(u64::from(number == 0), SeqCst);
            pending::<()>().await;
        };
        Router::new().route("/report/{nonce}", get(hang))
    });
    let began = Instant::now();
    run(&cast, folder.path(), async |reserve, _| {
        // Callers that hang up, and then some that wait.
        for number in 0..20 {
            let call = reserve.transfer(cast.deposit(1, number));
            _ = tokio::time::timeout(GUARDIAN_PATIENCE / 50, call).await;
        }
        let answers = join_all((0..20).map(|it| reserve.transfer(cast.deposit(1, it)))).await;
        assert_eq!(answers, vec![Err(Rejection::MintUnheard.into()); 20]);
    });
    let by_the_clock = 1 + began.elapsed().as_secs() / GUARDIAN_PATIENCE.as_secs();
    assert!((1..=by_the_clock + 1).contains(&rounds.load(SeqCst)), "{rounds:?}");
}

#[test]
fn rot_in_an_expiry_or_the_flag_of_a_copy_stops_the_next_start() {
    let cast = Cast::new(1);
    let nonce = Transfer::expiring_nonce(65, [0; 16]);
    let overdraft = cast.sign(Transfer { nonce, ..cast.deposit(5, 0).transfer });
    let refuse = async |reserve: HttpReserve, _| {
        for transfer in [overdraft, cast.deposit(5, 1)] {
            assert_eq!(reserve.transfer(transfer).await, Err(Refusal::InsufficientFunds.into()));
        }
    };
    let downgrade = "ALTER TABLE refusals_by_payer DROP checksum; ALTER TABLE folder DROP checksum;
                     PRAGMA user_version = 7";
    for rot in ["UPDATE refusals_by_payer SET expiry = 1", "UPDATE folder SET is_copy = 0"] {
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
