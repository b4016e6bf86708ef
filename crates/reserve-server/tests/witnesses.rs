//! The reserve waits for its guardians. The tests play the guardians, over real sockets and on a real disk.

mod common;

use std::{fs, ops::Range, path::Path};

use common::{Cast, PAYEE, entry, mirror, pinnable, redemption, run_waiting as run};
use harbormint_protocol::{
    Amendment, Amount, Change, Dealt, Digest, Endorsement, Era, Finding, GuardianId, JournalHead,
    Link, ReserveCursor,
};
use harbormint_reserve::{
    Accounts, Awaited, Board, Cursor, CursorReport,
    Direction::{Credit, Debit},
    Error, HttpReserve, RecordedTip, Refusal, Rejection, Reserve, Standing, Subject, TipKeeper,
    Transfer,
    limits::DEPOSIT_LEASE,
    wire::Signed,
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

const UNHEARD: Error = Error::Rejected(Rejection::MintUnheard);

/// What a guardian that has pinned the whole journal would report now.
async fn cursor(cast: &Cast, reserve: &HttpReserve) -> Cursor {
    // An extension would end where the mirror does, which these guardians do not keep.
    let excerpt = reserve.excerpt(ReserveCursor::default(), Subject::Deposits(Vec::new())).await;
    let pin = ReserveCursor { generation: None, head: excerpt.expect("it answers").head };
    let Awaited { run, uptime_ms, .. } = reserve.awaited(None).await.expect("it answers");
    Cursor {
        run,
        uptime_ms,
        era: Era::FIRST,
        pin,
        amendments: Digest(cast.dealt.federation.id().0),
    }
}

async fn report(cast: &Cast, reserve: &HttpReserve, guardians: Range<u8>, cursor: Cursor) {
    for guardian in guardians.map(GuardianId) {
        let identity = &cast.dealt.guardians[guardian.index()].identity;
        let report = CursorReport::sign(identity, cast.dealt.federation.id(), guardian, cursor);
        let row = RecordedTip { cursor: Some(report), ..cast.row(guardian.0, 5, 0) };
        let reserve = reserve.clone().of_guardian(guardian, identity);
        reserve.record_tip(row).await.expect("the row is sound");
    }
}

/// Makes `call` while these guardians pin all that the reserve waits for.
async fn pinning<T>(
    cast: &Cast,
    reserve: &HttpReserve,
    guardians: Range<u8>,
    call: impl Future<Output = T>,
) -> T {
    pinning_with(cast, reserve, guardians, async || cursor(cast, reserve).await, call).await
}

/// The same, while they report what `cursor` returns.
async fn pinning_with<T>(
    cast: &Cast,
    reserve: &HttpReserve,
    guardians: Range<u8>,
    cursor: impl AsyncFn() -> Cursor,
    call: impl Future<Output = T>,
) -> T {
    let pin = async {
        let mut known = None;
        loop {
            known = reserve.awaited(known).await.ok();
            report(cast, reserve, guardians.clone(), cursor().await).await;
        }
    };
    tokio::select! {
        answer = call => answer,
        never = pin => never,
    }
}

async fn until_standing(reserve: &HttpReserve, standing: Standing) {
    while reserve.status().await.expect("it answers").standing != standing {}
}

/// Runs `calls`, and then puts the folder back as it was, anchor and all, as an image of its disk does.
fn undone(folder: &Path, calls: impl FnOnce()) {
    let anchors = || fs::read_dir(folder.join("anchor")).expect("it is there").flatten();
    let names = ["commits", "reserve.sqlite", "reserve.sqlite-wal"].map(|it| folder.join(it));
    let files = names.map(|path| (fs::read(&path).unwrap_or_default(), path));
    calls();
    files.iter().for_each(|(bytes, path)| fs::write(path, bytes).expect("it is ours"));
    // A folder from before there were anchors passes for the original, as an image does.
    let database = rusqlite::Connection::open(folder.join("reserve.sqlite")).expect("it is there");
    database.execute("DELETE FROM folder", ()).expect("it has that table");
    assert!(anchors().count() > 0);
}

fn payment(cast: &Cast, number: u64) -> harbormint_reserve::SignedTransfer {
    cast.sign(Transfer { to: PAYEE, claim: None, ..cast.deposit(9, number).transfer })
}

/// Bugs 521, 680 and 784.
#[test]
fn members_and_the_keeper_get_no_answer_until_t_guardians_have_confirmed_this_run() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    let mut earlier = None;
    run(&cast, folder.path(), async |reserve, _| {
        pinning(&cast, &reserve, 0..5, reserve.transfer(cast.faucet(9, 0))).await.unwrap();
        pinning(&cast, &reserve, 0..5, reserve.transfer(cast.deposit(5, 0))).await.unwrap();
        earlier = Some(cursor(&cast, &reserve).await);
    });
    run(&cast, folder.path(), async |reserve, url| {
        let sound = cursor(&cast, &reserve).await;
        report(&cast, &reserve, 0..7, earlier.unwrap()).await;
        report(&cast, &reserve, 0..4, sound).await;
        report(&cast, &reserve, 4..5, Cursor { era: Era([1; 32]), ..sound }).await;
        let forged =
            CursorReport::sign(&cast.member, cast.dealt.federation.id(), GuardianId(6), sound);
        reserve
            .record_tip(RecordedTip { cursor: Some(forged), ..cast.row(6, 5, 0) })
            .await
            .unwrap();

        let (receipt, keeper) = (cast.receipt(0..5, redemption(1, 5)), cast.keeper(&url));
        let answers = tokio::join!(
            async { reserve.balance(cast.account()).await.err() },
            async { reserve.transfers(cast.account(), 0).await.err() },
            async { reserve.transfer(cast.faucet(9, 0)).await.err() },
            async { reserve.present(receipt.clone()).await.err() },
            async { reserve.endorse(cast.endorsements(0, &[receipt.fact])).await.err() },
            async { keeper.adjust(entry(Credit, PAYEE, 1)).await.err() },
        );
        assert_eq!(<[_; 6]>::from(answers), [const { Some(UNHEARD) }; 6]);

        // What a cold start or an audit needs does not wait.
        reserve.rows().await.and(reserve.minutes().await).and(reserve.journal(0).await).unwrap();
        let mint = cast.dealt.federation.account();
        assert_eq!(reserve.current_balance(mint).await, Ok((Amount(5), 2)));

        report(&cast, &reserve, 4..5, sound).await;
        assert_eq!(reserve.balance(cast.account()).await, Ok(Amount(4)));
        assert_eq!(reserve.present(receipt).await, Ok(true));
    });
}

/// Bug 221.
#[test]
fn no_verdict_is_told_until_t_guardians_have_pinned_it() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    run(&cast, folder.path(), async |reserve, url| {
        let made = pinning(&cast, &reserve, 0..5, reserve.transfer(cast.faucet(9, 0))).await;
        let verdicts = async || {
            <[_; 3]>::from(tokio::join!(
                async { reserve.transfer(cast.faucet(777, 1)).await.map(drop) },
                async { reserve.transfer(cast.deposit(9_999, 0)).await.map(drop) },
                cast.keeper(&url).adjust(entry(Credit, PAYEE, 1)),
            ))
        };
        let unpinned = [const { Err(Error::Rejected(Rejection::Unpinned)) }; 3];
        assert_eq!(pinning(&cast, &reserve, 0..4, verdicts()).await, unpinned);
        assert_eq!(reserve.transfer(cast.faucet(9, 0)).await, made, "that one is pinned");
        let told = [Ok(()), Err(Refusal::InsufficientFunds.into()), Ok(())];
        assert_eq!(pinning(&cast, &reserve, 4..5, verdicts()).await, told);
    });
}

/// Bugs 221 and 521.
#[test]
fn an_image_that_lacks_a_told_verdict_is_noticed_and_takes_no_word() {
    let cast = Cast::new(1);
    for lost in [payment(&cast, 0), cast.deposit(99, 0)] {
        let (folder, mut pinned) = (tempfile::tempdir().unwrap(), None);
        run(&cast, folder.path(), async |reserve, _| {
            pinning(&cast, &reserve, 0..5, reserve.transfer(cast.faucet(9, 0))).await.unwrap();
        });
        undone(folder.path(), || {
            run(&cast, folder.path(), async |reserve, _| {
                let verdict = pinning(&cast, &reserve, 0..5, reserve.transfer(lost)).await;
                assert!(matches!(verdict, Ok(_) | Err(Error::Refused(_))), "{verdict:?}");
                pinned = Some(cursor(&cast, &reserve).await.pin);
            });
        });
        run(&cast, folder.path(), async |reserve, url| {
            assert_eq!(reserve.is_copy().await, Ok(false));
            let (behind, pin) = (cursor(&cast, &reserve).await, pinned.unwrap());
            let excerpt = reserve.excerpt(pin, Subject::Extension { hashes: 0 }).await;
            assert_eq!(excerpt.unwrap().finding, Finding::Diverged);
            // Two cheats and the two that lag agree with the image.
            report(&cast, &reserve, 3..7, behind).await;
            report(&cast, &reserve, 0..3, Cursor { pin, ..behind }).await;
            until_standing(&reserve, Standing::Outdated).await;
            let keeper = cast.keeper(&url);
            assert_eq!(keeper.go_alone().await.unwrap().standing, Standing::Outdated);
            assert_eq!(reserve.transfer(payment(&cast, 1)).await, Err(Rejection::Copy.into()));
            assert_eq!(
                keeper.adjust(entry(Debit, cast.account(), 9)).await,
                Err(Rejection::Copy.into())
            );
            // The keeper can still mend it.
            keeper.replay(entry(Debit, cast.account(), 9)).await.unwrap();
            keeper.adjust(entry(Credit, cast.dealt.federation.account(), 1)).await.unwrap();
        });
    }
}

#[test]
fn the_keepers_word_holds_for_one_run_and_only_the_keeper_can_give_it() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    let mut recording = None;
    for _ in 0..2 {
        run(&cast, folder.path(), async |reserve, url| {
            let status = reserve.status().await.unwrap();
            let word = harbormint_reserve::KeepersWord { run: status.run, length: status.length };
            let sign = |key| Signed::new(key, word);
            let earlier = recording.replace(sign(&cast.dealt.reserve));
            for void in earlier.into_iter().chain([sign(&cast.member)]) {
                let call = reqwest::Client::new().post(format!("{url}/alone")).json(&void);
                assert_eq!(call.send().await.unwrap().status(), 400);
            }
            assert_eq!(reserve.status().await.unwrap().standing, Standing::Waiting);
            assert_eq!(
                cast.keeper(&url).go_alone_with_a_single_copy().await.unwrap().standing,
                Standing::Alone
            );
            reserve.transfer(cast.faucet(9, 0)).await.unwrap();
        });
    }
}

/// It may have wound down for good, and its guardians would then never credit a deposit.
#[test]
fn a_deposit_needs_t_guardians_own_reports_that_the_reserve_has_their_amendments() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    let mint = cast.dealt.federation.id();
    let [ours, rival] = ["http://127.0.0.1:1", "http://127.0.0.1:2"].map(|url| {
        let changes = vec![Change::AddGateway(url.parse().unwrap())];
        let amendment = Amendment { previous: Digest(mint.0), changes };
        let endorsements = (0..5).zip(&cast.dealt.guardians).map(|(number, keys)| {
            Endorsement::sign(&keys.identity, mint, GuardianId(number), amendment.id())
        });
        Link { endorsements: endorsements.collect(), amendment }
    });
    run(&cast, folder.path(), async |reserve, _| {
        assert_eq!(reserve.amend(ours.clone(), None).await, Ok(1));
        let sound = Cursor { amendments: ours.amendment.id(), ..cursor(&cast, &reserve).await };
        // A stranger can send a report again.
        for guardian in (0..7).map(GuardianId) {
            let report = CursorReport::sign(
                &cast.dealt.guardians[guardian.index()].identity,
                mint,
                guardian,
                sound,
            );
            reserve
                .record_tip(RecordedTip { cursor: Some(report), ..cast.row(guardian.0, 5, 0) })
                .await
                .unwrap();
        }
        // Guardians that are ahead in their amendments confirm the folder, and let no deposit in.
        let ahead =
            async || Cursor { amendments: rival.amendment.id(), ..cursor(&cast, &reserve).await };
        pinning_with(&cast, &reserve, 0..5, ahead, reserve.transfer(cast.faucet(9, 0)))
            .await
            .unwrap();
        report(&cast, &reserve, 0..4, sound).await;
        // Their chain is as long as the reserve's.
        report(&cast, &reserve, 4..7, Cursor { amendments: rival.amendment.id(), ..sound }).await;
        assert_eq!(reserve.transfer(cast.deposit(1, 0)).await, Err(UNHEARD));
        // These reports have been on their way for as long as `amend` waits.
        tokio::time::sleep(DEPOSIT_LEASE).await;
        report(&cast, &reserve, 0..7, sound).await;
        assert_eq!(reserve.transfer(cast.deposit(1, 0)).await, Err(UNHEARD));
        let uptime_ms = cursor(&cast, &reserve).await.uptime_ms;
        report(&cast, &reserve, 0..5, Cursor { uptime_ms, ..sound }).await;
        pinning_with(&cast, &reserve, 0..5, ahead, reserve.transfer(cast.deposit(1, 0)))
            .await
            .unwrap();
    });
}

#[test]
fn a_reserve_that_is_alone_takes_no_deposit_and_lets_nothing_unmirrored_be_pinned() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    run(&cast, folder.path(), async |reserve, url| {
        pinning(&cast, &reserve, 0..5, reserve.transfer(cast.faucet(9, 0))).await.unwrap();
        cast.keeper(&url).go_alone_with_a_single_copy().await.unwrap();
        reserve.transfer(payment(&cast, 0)).await.unwrap();
        reserve.transfer(cast.faucet(9, 1)).await.unwrap();
        assert_eq!(reserve.transfer(cast.deposit(1, 0)).await, Err(UNHEARD));
        assert_eq!(pinnable(&reserve).await, 0);
    });
}

/// Guardians' rows are not mirrored, so a restore from an early backup has none.
#[test]
fn a_mint_that_has_opened_gets_no_deposit_unheard_although_its_rows_are_gone() {
    let (cast, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    run(&cast, folder.path(), async |reserve, _| {
        pinning(&cast, &reserve, 0..5, reserve.transfer(cast.faucet(9, 0))).await.unwrap();
    });
    let database = rusqlite::Connection::open(folder.path().join("reserve.sqlite")).unwrap();
    database.execute("DELETE FROM guardian_rows", ()).unwrap();
    drop(database);
    run(&cast, folder.path(), async |reserve, url| {
        cast.keeper(&url).go_alone_with_a_single_copy().await.unwrap();
        assert_eq!(reserve.transfer(cast.deposit(1, 0)).await, Err(UNHEARD));
    });
}

/// The witness would otherwise confirm an image that lacks what the other mint has settled.
#[test]
fn another_mint_pins_no_more_than_the_witness_has() {
    let (first, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    let second = second_mint(&first);
    run(&first, folder.path(), async |reserve, _| {
        pinning(&first, &reserve, 0..5, reserve.transfer(first.faucet(9, 0))).await.unwrap();
    });
    run(&second, folder.path(), async |other, url| {
        let reserve = HttpReserve::new(&first.dealt.federation, Some(&url));
        let whole = cursor(&first, &reserve).await;
        report(&first, &reserve, 0..5, Cursor { pin: ReserveCursor::default(), ..whole }).await;
        mirror(&first, &reserve, folder.path()).await;
        assert_eq!((pinnable(&reserve).await, pinnable(&other).await), (1, 0));
        report(&first, &reserve, 0..5, whole).await;
        while pinnable(&other).await < 1 {}
    });
}

fn second_mint(first: &Cast) -> Cast {
    let dealt = Dealt::new(7, &mut ChaCha20Rng::seed_from_u64(2), |charter| {
        charter.reserve.identity = first.dealt.reserve.public();
    });
    let dealt = Dealt { reserve: first.dealt.reserve.clone(), ..dealt.expect("7 fit") };
    Cast { dealt, member: first.member.clone() }
}

#[test]
fn only_the_witness_holds_members_up_and_f_cheats_do_not() {
    let (first, folder) = (Cast::new(1), tempfile::tempdir().unwrap());
    let second = second_mint(&first);
    run(&first, folder.path(), async |reserve, _| drop(reserve.status().await.unwrap()));
    run(&second, folder.path(), async |other, url| {
        let reserve = HttpReserve::new(&first.dealt.federation, Some(&url));
        let sound = cursor(&second, &other).await;
        report(&second, &other, 0..7, sound).await;
        assert_eq!(reserve.status().await.unwrap().standing, Standing::Waiting);

        let pin = ReserveCursor { generation: None, head: JournalHead::EMPTY.then(&0) };
        report(&second, &other, 0..7, Cursor { pin, ..sound }).await;
        report(&first, &reserve, 5..7, Cursor { pin, ..cursor(&first, &reserve).await }).await;
        pinning(&first, &reserve, 0..5, reserve.transfer(first.faucet(9, 0))).await.unwrap();
    });
}
