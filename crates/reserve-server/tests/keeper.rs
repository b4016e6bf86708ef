//! A reserve without a faucet: its keeper's entries, its fee, and the refusals that it keeps.

mod common;

use common::{Cast, PAYEE, entry, redemption, start_alone};
use futures::{StreamExt, stream::iter};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    Acceptance, Account, Amount, Digest, Era, LedgerHead, Motion, Nonce, Payout, Position, Restart,
};
use harbormint_reserve::{
    Accounts, Adjustment, Board,
    Direction::{self, Credit, Debit},
    Error, Holding, HttpReserve, Keeper, Refusal, Rejection, Reserve, Terms, Transfer,
    limits::{REFUSALS_PER_PAYER_MAX, REFUSALS_SHARED_MAX, SUPPLY_MAX},
};
use harbormint_reserve_server::{LocalReserve, registered_mints};
use tempfile::TempDir;

struct Kept {
    cast: Cast,
    reserve: HttpReserve,
    url: String,
    folder: TempDir,
}

impl Kept {
    async fn start(fee: u64) -> Self {
        let (cast, folder) = (Cast::new(1), tempfile::tempdir().expect("there is room"));
        let terms = Terms { transfer_fee: Amount(fee), ..Terms::default() };
        let (reserve, url, _) = start_alone(terms, &cast, folder.path()).await;
        Self { cast, reserve, url, folder }
    }

    async fn enter(
        &self,
        direction: Direction,
        account: Account,
        amount: u64,
    ) -> Result<(), Error> {
        self.cast.keeper(&self.url).adjust(entry(direction, account, amount)).await
    }

    /// One that waits for its money counts as entered.
    async fn repeat_debit(&self, account: Account, amount: u64) -> Result<(), Error> {
        match self.cast.keeper(&self.url).replay(entry(Debit, account, amount)).await {
            Err(Error::Rejected(Rejection::Undecided)) => Ok(()),
            verdict => verdict,
        }
    }

    async fn use_up_shared_refusals(&self) {
        let overdraw = async |_| {
            let stranger = SigningKey::random(&mut harbormint_seeds::rng());
            let from = Some(Account(stranger.public().0));
            let transfer = Transfer { from, ..self.cast.deposit(5, 0).transfer };
            let signed = transfer.sign(&self.cast.dealt.reserve.public(), &stranger);
            assert_eq!(self.reserve.transfer(signed).await, Err(Refusal::InsufficientFunds.into()));
        };
        iter(0..REFUSALS_SHARED_MAX).for_each_concurrent(32, overdraw).await;
    }

    fn rows(&self, table: &str) -> usize {
        let database = rusqlite::Connection::open(self.folder.path().join("reserve.sqlite"));
        let query = format!("SELECT count(*) FROM {table}");
        database.and_then(|it| it.query_row(&query, (), |row| row.get(0))).expect("it is there")
    }
}

#[tokio::test]
async fn a_folder_that_is_being_written_is_not_called_damaged() {
    let kept = Kept::start(0).await;
    let folder = kept.folder.path().to_owned();
    let account = kept.cast.account();
    let credit = async |amount| kept.enter(Credit, account, amount).await.expect("it is entered");
    iter(1..500).for_each_concurrent(32, &credit).await;
    let read = move || (0..20).try_for_each(|_| registered_mints(&folder).map(drop));
    let reading = tokio::task::spawn_blocking(read);
    iter((500..).take_while(|_| !reading.is_finished())).for_each_concurrent(4, &credit).await;
    reading.await.expect("it does not panic").expect("the folder is sound");
}

#[tokio::test]
async fn only_the_keeper_brings_money_in_and_each_entry_counts_once() {
    let kept @ Kept { cast, reserve, url, .. } = &Kept::start(0).await;
    let (account, mint) = (cast.account(), cast.dealt.federation.account());
    assert_eq!(reserve.transfer(cast.faucet(1, 0)).await, Err(Refusal::FaucetLimit.into()));
    let own =
        Adjustment { account, direction: Credit, amount: Amount(9), reference: Nonce([0; 32]) };
    assert_eq!(
        Keeper { url, identity: &cast.member }.adjust(own).await,
        Err(Rejection::BadSignature.into())
    );

    let counter = Holding::Counter.account([1; 32]);
    let cashed_out = Transfer { to: counter, claim: None, ..cast.deposit(30, 0).transfer };
    for _ in 0..2 {
        assert_eq!(kept.enter(Debit, account, 5).await, Err(Refusal::InsufficientFunds.into()));
        kept.enter(Credit, account, 100).await.unwrap();
        assert_eq!(kept.enter(Debit, account, 30).await, Err(Rejection::Unasked.into()));
        reserve.transfer(cast.sign(cashed_out)).await.unwrap();
        kept.enter(Debit, counter, 30).await.unwrap();
        kept.enter(Credit, mint, 7).await.unwrap();
        assert_eq!(kept.enter(Debit, mint, 7).await, Err(Refusal::MintAccount.into()));
        assert_eq!(kept.enter(Credit, PAYEE, SUPPLY_MAX.0).await, Err(Refusal::SupplyLimit.into()));
    }
    assert_eq!(reserve.balance(account).await, Ok(Amount(70)));
    assert_eq!(reserve.balance(mint).await, Ok(Amount(7)));
}

#[tokio::test]
async fn the_fee_is_charged_once_on_top_of_a_transfer_and_never_to_a_mint() {
    let kept @ Kept { cast, reserve, .. } = &Kept::start(3).await;
    assert_eq!(reserve.terms().await, Ok(Terms { faucet: false, transfer_fee: Amount(3) }));
    kept.enter(Credit, cast.account(), 100).await.unwrap();
    for too_much in [98, u64::MAX] {
        let verdict = reserve.transfer(cast.deposit(too_much, 0)).await;
        assert_eq!(verdict, Err(Refusal::InsufficientFunds.into()));
    }
    for _ in 0..2 {
        reserve.transfer(cast.deposit(40, 0)).await.unwrap();
    }
    assert_eq!(reserve.present(cast.receipt(0..5, redemption(1, 40))).await, Ok(true));
    assert_eq!(reserve.balance(cast.account()).await, Ok(Amount(57)));
    assert_eq!(reserve.balance(PAYEE).await, Ok(Amount(40)));
    assert_eq!(kept.rows("balances"), 2, "the mint's empty account has none");
}

#[tokio::test]
async fn a_transfer_that_can_never_be_made_leaves_no_row() {
    let kept @ Kept { cast, reserve, .. } = &Kept::start(0).await;
    let unclaimed = cast.sign(Transfer { claim: None, ..cast.deposit(5, 0).transfer });
    let hopeless = [(cast.deposit(0, 0), Refusal::NoAmount), (unclaimed, Refusal::NoClaimKey)];
    for rows in 0..2 {
        for (transfer, refusal) in hopeless {
            assert_eq!(reserve.transfer(transfer).await, Err(refusal.into()));
        }
        assert_eq!(["refusals", "balances", "journal"].map(|it| kept.rows(it)), [0, rows, rows]);
        kept.enter(Credit, cast.account(), 5).await.unwrap();
    }
}

#[tokio::test]
async fn keys_without_money_leave_few_rows_and_get_no_verdict_that_could_change() {
    let kept @ Kept { cast, reserve, .. } = &Kept::start(0).await;
    kept.use_up_shared_refusals().await;
    assert_eq!(reserve.transfer(cast.deposit(5, 0)).await, Err(Rejection::Undecided.into()));
    assert_eq!(reserve.transfer(cast.faucet(5, 0)).await, Err(Rejection::Undecided.into()));
    let rows = ["refusals", "balances", "journal"].map(|it| kept.rows(it));
    assert_eq!(rows, [REFUSALS_SHARED_MAX, 0, REFUSALS_SHARED_MAX]);
}

#[tokio::test]
async fn a_payer_has_few_refusals_on_record_and_an_expiry_frees_no_place() {
    let kept @ Kept { cast, reserve, .. } = &Kept::start(0).await;
    kept.use_up_shared_refusals().await;
    kept.enter(Credit, cast.account(), 2).await.unwrap();
    let overdraw = async |number: usize| {
        let nonce = Transfer::expiring_nonce(kept.rows("journal") as u64 + 1, [number as u8; 16]);
        reserve.transfer(cast.sign(Transfer { nonce, ..cast.deposit(5, 0).transfer })).await
    };
    let (refused, undecided) =
        (Err(Refusal::InsufficientFunds.into()), Err(Rejection::Undecided.into()));
    assert_eq!(reserve.transfer(cast.deposit(5, 0)).await, refused);
    for number in 1..REFUSALS_PER_PAYER_MAX {
        assert_eq!(overdraw(number).await, refused);
    }
    assert_eq!(overdraw(0).await, undecided);
    reserve.transfer(cast.deposit(1, 0)).await.unwrap();
    assert_eq!([overdraw(0).await, overdraw(0).await], [refused.clone(), undecided]);

    kept.enter(Credit, cast.account(), 100).await.unwrap();
    assert_eq!(kept.rows("refusals"), REFUSALS_SHARED_MAX + REFUSALS_PER_PAYER_MAX + 1);
    assert_eq!(reserve.transfer(cast.deposit(5, 0)).await, refused);
}

#[tokio::test]
async fn a_corrected_entry_is_refused_beside_the_first() {
    let kept @ Kept { cast, reserve, url, .. } = &Kept::start(0).await;
    let (keeper, used) = (cast.keeper(url), Err(Refusal::ReferenceUsed.into()));
    let credit = entry(Credit, cast.account(), 50);
    let debit = Adjustment { direction: Debit, amount: Amount(20), ..credit };
    // One that was refused leaves its reference free.
    assert_eq!(
        keeper.adjust(Adjustment { amount: Amount(21), ..debit }).await,
        Err(Refusal::InsufficientFunds.into())
    );
    for first in [credit, debit] {
        keeper.adjust(first).await.unwrap();
        for corrected in
            [Adjustment { amount: Amount(5), ..first }, Adjustment { account: PAYEE, ..first }]
        {
            assert_eq!(keeper.adjust(corrected).await, used);
            assert_eq!(keeper.replay(corrected).await, used);
        }
        keeper.adjust(first).await.unwrap();
    }
    kept.repeat_debit(PAYEE, 40).await.unwrap();
    assert_eq!(
        keeper.replay(Adjustment { amount: Amount(4), ..entry(Debit, PAYEE, 40) }).await,
        used
    );
    assert_eq!((reserve.balance(cast.account()).await, kept.rows("balances")), (Ok(Amount(30)), 1));
}

#[tokio::test]
async fn a_credit_is_undone_only_at_its_account_and_until_the_member_has_paid() {
    let kept @ Kept { cast, reserve, url, .. } = &Kept::start(0).await;
    let (keeper, unasked) = (cast.keeper(url), Err(Rejection::Unasked.into()));
    let undo = |credit: Adjustment| Adjustment { direction: Debit, ..credit };
    let [early, late] = [50, 20].map(|amount| entry(Credit, cast.account(), amount));
    keeper.adjust(early).await.unwrap();
    kept.enter(Credit, PAYEE, 100).await.unwrap();
    reserve.transfer(cast.deposit(1, 0)).await.unwrap();
    keeper.adjust(late).await.unwrap();
    assert_eq!(keeper.adjust(undo(early)).await, unasked);
    assert_eq!(keeper.adjust(Adjustment { amount: Amount(21), ..undo(late) }).await, unasked);
    assert_eq!(keeper.adjust(Adjustment { account: PAYEE, ..undo(late) }).await, unasked);
    keeper.adjust(undo(late)).await.unwrap();
    assert_eq!(reserve.balance(cast.account()).await, Ok(Amount(49)));
}

#[tokio::test]
async fn a_fee_does_not_push_its_transfer_past_the_expiry() {
    let kept @ Kept { cast, reserve, .. } = &Kept::start(1).await;
    kept.enter(Credit, cast.account(), 100).await.unwrap();
    let expiring = |length| {
        let nonce = Transfer::expiring_nonce(length, [0; 16]);
        reserve.transfer(cast.sign(Transfer { nonce, ..cast.deposit(5, 0).transfer }))
    };
    assert_eq!(expiring(2).await, Err(Refusal::Expired.into()));
    assert_eq!(kept.rows("refusals"), 1);
    expiring(4).await.unwrap();
    assert_eq!(["journal", "refusals"].map(|it| kept.rows(it)), [4, 1]);
}

#[tokio::test]
async fn rot_in_a_waiting_debit_or_the_flag_of_a_copy_stops_a_running_reserve() {
    let mut unnoticed = Vec::new();
    for rot in [
        "DELETE FROM arrears",
        "UPDATE arrears SET account = zeroblob(32)",
        "UPDATE arrears SET debit = unhex(replace(hex(debit), '2800000000000000', '2000000000000000'))",
        "UPDATE folder SET is_copy = 1",
    ] {
        let kept @ Kept { cast, reserve, folder, .. } = &Kept::start(0).await;
        let _ = kept.repeat_debit(PAYEE, 40).await;
        let database = rusqlite::Connection::open(folder.path().join("reserve.sqlite")).unwrap();
        assert_eq!(database.execute(rot, ()), Ok(1), "{rot}");
        let credit = kept.enter(Credit, PAYEE, 40).await;
        let first_error = credit.and(reserve.transfer(cast.deposit(5, 1)).await);
        if !matches!(first_error, Err(Error::Unknown(_))) {
            unnoticed.push(rot);
        }
    }
    assert_eq!(unnoticed, [""; 0]);
}

#[tokio::test]
async fn a_transfer_that_was_rejected_is_never_made() {
    let kept @ Kept { cast, reserve, .. } = &Kept::start(0).await;
    reserve.transfer(cast.deposit(5, 0)).await.expect_err("she has nothing");
    kept.enter(Credit, cast.account(), 5).await.expect("there is room");
    assert!(reserve.transfer(cast.deposit(5, 0)).await.is_err(), "it was made");
}

/// Bug 230. Strangers can sign more transfers than a disk can tell apart, so some get no verdict.
#[tokio::test]
async fn after_a_flood_an_overdraft_is_undecided_until_it_expires() {
    let kept @ Kept { cast, reserve, .. } = &Kept::start(0).await;
    kept.use_up_shared_refusals().await;
    let nonce = Transfer::expiring_nonce(REFUSALS_SHARED_MAX as u64 + 1, [0; 16]);
    let overdraft = cast.sign(Transfer { nonce, ..cast.deposit(5, 0).transfer });
    assert_eq!(reserve.transfer(overdraft).await, Err(Rejection::Undecided.into()));
    kept.enter(Credit, cast.account(), 5).await.unwrap();
    assert_eq!(reserve.transfer(overdraft).await, Err(Refusal::Expired.into()));
}

/// A reserve in memory goes back as the image of a whole disk does.
fn with_image(cast: &Cast) -> LocalReserve {
    LocalReserve::new(cast.dealt.reserve.clone(), &cast.dealt.federation)
}

#[tokio::test]
async fn an_image_brings_back_no_withdrawn_approval() {
    let cast = Cast::new(1);
    let (reserve, mut images) = (with_image(&cast), Vec::new());
    for motion in [Some(Motion::Seal(Era::FIRST)), None] {
        let (minutes, keys) = (reserve.minutes().await.unwrap(), &cast.dealt.guardians[0]);
        let approval = minutes.next_approval(&cast.dealt.federation, keys, motion);
        reserve.approve(approval.unwrap()).await.unwrap();
        images.push(reserve.backup());
    }
    reserve.restore(&images[0]);
    let approvals = reserve.minutes().await.unwrap().approvals;
    assert!(approvals.iter().all(|it| it.motion.is_none()), "it is back");
}

/// Has the operators restart the mint after position 2, and accept the loss of the rest.
async fn write_off(cast: &Cast, reserve: &LocalReserve) -> Position {
    let (previous, block) = (Era::FIRST, Digest([1; 32]));
    let ledger = LedgerHead { position: Position(2), head: block };
    let restart =
        Restart { previous, height: 1, block, ledger, writes_off: true, amendments: None };
    let minutes = async || reserve.minutes().await.expect("it answers");
    for motion in [Motion::Seal(previous), Motion::Restart(restart)] {
        for keys in &cast.dealt.guardians {
            let next =
                minutes().await.next_approval(&cast.dealt.federation, keys, Some(motion.clone()));
            reserve.approve(next.expect("they are a guardian's")).await.expect("it is signed");
        }
    }
    minutes().await.eras.written_off()
}

#[tokio::test]
async fn a_redemption_that_was_written_off_is_not_paid() {
    let cast = Cast::new(1);
    let reserve = with_image(&cast);
    reserve.transfer(cast.faucet(400, 0)).await.unwrap();
    reserve.transfer(cast.deposit(400, 0)).await.unwrap();
    let [paid, kept, lost] = [(1, 1), (2, 2), (3, 40)].map(|(at, sum)| redemption(at, sum));
    let forked = Acceptance { position: kept.position, ..redemption(4, 50) };
    assert!(reserve.present(cast.receipt(0..5, paid)).await.unwrap());
    for guardian in 0..4 {
        reserve.endorse(cast.endorsements(guardian, &[kept, forked, lost])).await.unwrap();
    }
    let start = write_off(&cast, &reserve).await;
    let deliver = async |guardian, at, fact| {
        let bulletin = cast.bulletin_at(at, guardian, &[fact]).into_bulletin();
        reserve.endorse(vec![bulletin]).await.unwrap();
    };
    for fact in [lost, forked] {
        assert!(!reserve.present(cast.receipt(0..5, fact)).await.unwrap(), "it was paid");
        // Two cheats sign anew, and anybody can hand in what the others signed before.
        for guardian in (0..7).rev() {
            deliver(guardian, if guardian < 5 { fact.position } else { start }, fact).await;
        }
    }
    assert_eq!(reserve.balance(PAYEE).await, Ok(Amount(1)));

    for guardian in 2..7 {
        deliver(guardian, start, kept).await;
        deliver(guardian, kept.position, kept).await;
    }
    let again = Acceptance { position: Position(start.0 + 1), ..lost };
    for fact in [paid, kept, again, lost] {
        assert!(reserve.present(cast.receipt(0..5, fact)).await.unwrap());
    }
    assert_eq!(reserve.balance(PAYEE).await, Ok(Amount(43)));
}

#[tokio::test]
async fn a_folder_is_of_a_version_that_no_release_without_anchors_opens() {
    let kept = Kept::start(0).await;
    kept.enter(Credit, kept.cast.account(), 1).await.unwrap();
    assert_eq!(kept.rows("pragma_user_version WHERE user_version > 6"), 1);
}

/// The journal lacks a payout, and the debit by which its payee took the cash.
#[tokio::test]
async fn a_payout_that_is_made_again_is_not_there_to_be_spent_again() {
    let kept @ Kept { cast, reserve, .. } = &Kept::start(0).await;
    kept.enter(Credit, cast.account(), 90).await.unwrap();
    reserve.transfer(cast.deposit(90, 0)).await.unwrap();
    let receipt = cast.receipt(0..5, redemption(1, 40));
    let verdicts = [kept.repeat_debit(PAYEE, 40).await, kept.repeat_debit(PAYEE, 40).await];
    assert!(reserve.present(receipt.clone()).await.unwrap());
    assert_eq!(reserve.balance(PAYEE).await, Ok(Amount::ZERO), "she has it twice");
    assert_eq!(verdicts, [Ok(()), Ok(())]);
    // The payout is the third movement, and no longer the last.
    assert_eq!(reserve.latest_payouts().await, Ok(vec![receipt]));

    kept.repeat_debit(PAYEE, 40).await.unwrap();
    assert!(reserve.present(cast.receipt(0..5, redemption(2, 50))).await.unwrap());
    assert_eq!(reserve.balance(PAYEE).await, Ok(Amount(50)));
}

#[tokio::test]
async fn an_account_pays_nothing_while_a_repeated_debit_waits_for_the_rest() {
    let kept @ Kept { cast, reserve, .. } = &Kept::start(0).await;
    let (account, held) = (cast.account(), Error::from(Rejection::Arrears));
    assert_eq!(kept.repeat_debit(account, u64::MAX).await, Err(Refusal::InsufficientFunds.into()));
    for amount in [40, 50] {
        kept.repeat_debit(account, amount).await.unwrap();
    }
    kept.enter(Credit, account, 30).await.unwrap();
    assert_eq!(reserve.transfer(cast.deposit(30, 0)).await, Err(held.clone()));
    assert_eq!(kept.enter(Debit, account, 30).await, Err(held));
    assert_eq!(kept.enter(Debit, account, 40).await, Err(Rejection::Undecided.into()));

    kept.enter(Credit, account, 65).await.unwrap();
    kept.enter(Debit, account, 40).await.unwrap();
    assert_eq!(reserve.balance(account).await, Ok(Amount(5)));
    reserve.transfer(cast.deposit(5, 0)).await.unwrap();
}

/// The journal lacks her payout, her transfer of it to the payee, and his withdrawal.
#[tokio::test]
async fn a_payout_that_was_passed_on_and_withdrawn_cannot_be_spent_again() {
    let kept @ Kept { cast, reserve, .. } = &Kept::start(0).await;
    let (account, held) = (cast.account(), Error::from(Rejection::Arrears));
    kept.enter(Credit, account, 45).await.unwrap();
    let made = reserve.transfer(cast.deposit(40, 0)).await;
    kept.repeat_debit(PAYEE, 40).await.unwrap();
    let payout = Some(Payout { account, amount: Amount(40) });
    let receipt = cast.receipt(0..5, Acceptance { payout, ..redemption(1, 40) });
    assert!(reserve.present(receipt).await.unwrap());
    assert_eq!(reserve.transfer(cast.deposit(40, 1)).await, Err(held.clone()));
    assert_eq!(kept.enter(Debit, account, 41).await, Err(held));
    assert_eq!(reserve.transfer(cast.deposit(40, 0)).await, made);

    // The keeper learns who paid him, and enters that.
    kept.repeat_debit(account, 40).await.unwrap();
    kept.enter(Credit, PAYEE, 40).await.unwrap();
    reserve.transfer(cast.deposit(5, 2)).await.unwrap();
    assert_eq!(kept.rows("balances"), 1, "only the mint holds anything");
}
