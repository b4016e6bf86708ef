//! The reserve runs from a copy of its folder, which lacks what no pin covers.

use std::{process::Command, time::Instant};

use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::*;
use harbormint_reserve::{Accounts, Board, Reserve, Transfer, limits::GUARDIAN_PATIENCE};
use harbormint_testkit::local::{Local, Node};

use crate::{
    amended::cut_off_from_the_reserve,
    audit::{audit, invite},
    backups::{image, lose_gateway},
    gate::{load, reboot, save, secure, start, stop},
    harness::{Member, PATIENCE, PROGRAM, guardian, payout, random_key, with_federation},
    pin::{adopt, back_up, funded, until_all},
    restart::{insist, restart},
    shell::{Shell, wait_until},
};

/// Runs `script` on the reserve's folder, `$1`, and the backup's, `$2`.
fn sh(local: &Local, script: &str) {
    let folders = [local.layout().data(Node::Reserve), local.layout().root().join("old")];
    assert!(
        Command::new("sh").args(["-ec", script, "sh"]).args(folders).status().unwrap().success()
    );
}

fn start_alone(local: &mut Local, script: &str) {
    local.kill(Node::Reserve).unwrap();
    sh(local, script);
    local.start(Node::Reserve).and_then(|()| local.wait_until_ready(Node::Reserve)).unwrap();
}

fn put_back(local: &mut Local, script: &str) {
    start_alone(local, script);
    local.start_all().unwrap();
}

fn confirm() -> String {
    format!(r#"'{PROGRAM}' reserve confirm --data "$1" >/dev/null"#)
}

const REPLACE: &str = r#"rm -r "$1"; cp -a "$2" "$1""#;
const OVERWRITE: &str = r#"cp -a "$2"/. "$1""#;

#[test]
fn a_copy_gives_no_verdict_and_pauses_the_mint_until_its_keeper_confirms_it() {
    with_federation(4, async |local, member| {
        let data = local.layout().data(Node::Reserve);
        let (shell, confirm) = (Shell::new(), format!("reserve confirm --data {}", data.display()));
        for way in [REPLACE, OVERWRITE] {
            // The backup is of a running reserve, and no guardian sees the credit.
            local.guardians().for_each(|node| local.kill(node).unwrap());
            member.reserve.journal_length().await.unwrap();
            local.pause(Node::Reserve).unwrap();
            sh(local, r#"rm -rf "$2"; cp -a "$1" "$2""#);
            local.resume(Node::Reserve).unwrap();
            funded(&member, 777).await;
            put_back(local, way);

            let (owner, reserve) = (random_key(), member.federation.charter().reserve.identity);
            let gift = Transfer::faucet(owner.public(), Amount(1), Nonce([0; 32]));
            for _ in 0..2 {
                let verdict = member.reserve.transfer(gift.sign(&reserve, &owner)).await;
                assert_eq!(verdict.map_err(|it| it.code()), Err(626));
                put_back(local, "true");
            }
            until_all(local, |it| it.pause.is_some());
            assert!(!audit(&invite(local), 3, "runs from a copy").await.contains("backed"));
            assert!(shell.fail(&adopt(local, 0)).contains("reserve confirm"));
            assert!(shell.fail(&confirm).contains("stopped reserve"));

            local.kill(Node::Reserve).unwrap();
            shell.succeed(&confirm);
            local.start_all().unwrap();
            member.deposit(&[0]).await;
        }
        // Neither a new name nor new rights make a copy.
        put_back(local, r#"mv "$1" "$1.x"; chmod -R go-rwx "$1.x"; mv "$1.x" "$1""#);
        audit(&invite(local), 0, "fully backed").await;
    });
}

#[test]
fn the_audit_of_a_reserve_that_was_moved_whole_has_no_verdict_until_it_is_confirmed() {
    with_federation(4, async |local, member| {
        member.deposit(&[0]).await;
        put_back(local, r#"mv "$1" "$2"; cp -a "$2" "$1""#);
        let said = audit(&invite(local), 3, "No verdict: the reserve runs from a copy").await;
        assert!(said.contains("reserve confirm") && !said.contains("backed"), "{said}");

        local.kill(Node::Reserve).unwrap();
        harbormint_reserve_server::confirm(&local.layout().data(Node::Reserve)).unwrap();
        local.start_all().unwrap();
        audit(&invite(local), 0, "fully backed").await;
    });
}

#[test]
fn an_adoption_does_for_the_keepers_word() {
    with_federation(4, async |local, member| {
        back_up(local, "old");
        funded(&member, 777).await;
        until_all(local, |it| it.pin.head.length == 1);
        put_back(local, REPLACE);
        let said = audit(&invite(local), 1, "movements that the reserve has lost").await;
        assert!(said.contains("NOT backed") && said.contains("runs from a copy"), "{said}");
        (0..3).for_each(|operator| drop(Shell::new().succeed(&adopt(local, operator))));
        member.deposit(&[0]).await;
    });
}

#[test]
fn withdrawn_approvals_neither_come_back_with_a_backup_nor_can_be_posted_again() {
    with_federation(4, async |local, member| {
        let keys = [0, 1, 2].map(|it| local.layout().keys(guardian(it)));
        let recover = |operator: usize, step| {
            Shell::new().succeed(&format!("recover {step} --keys {}", keys[operator].display()))
        };
        member.deposit(&[0]).await;
        (0..2).for_each(|operator| drop(recover(operator, "seal 0")));
        back_up(local, "old");
        let withdrawn = member.reserve.minutes().await.unwrap().approvals;
        assert_eq!(withdrawn.len(), 2, "a restart keeps them");
        (0..2).for_each(|operator| drop(recover(operator, "withdraw")));
        put_back(local, REPLACE);
        for approval in withdrawn {
            assert_eq!(member.reserve.approve(approval).await.map_err(|it| it.code()), Err(629));
        }
        for (count, operator) in (1..).zip([2, 1, 0]) {
            let said = recover(operator, "seal 0");
            assert!(said.contains(&format!("Signed. It has {count} of the 3")), "{said}");
        }
    });
}

/// The old folder of a reserve that has moved is an original too, just as an image is.
#[test]
fn an_image_that_lacks_a_pinned_movement_gives_no_verdict_and_has_no_approvals() {
    with_federation(4, async |local, member| {
        let (data, old) = (local.layout().data(Node::Reserve), local.layout().root().join("old"));
        let ada = funded(&member, 40).await;
        let pay = |payee| pay_40(&member, &ada, payee);
        member.deposit(&[0]).await;
        insist(local, 0, "seal 0", "Signed").unwrap();
        local.kill(Node::Reserve).unwrap();
        image(data, old);
        local.start_all().unwrap();
        insist(local, 0, "withdraw", "").unwrap();
        pay(1).await.unwrap();
        until_all(local, |it| it.pin.head.length == 4);

        put_back(local, r#"rm -r "$1"; mv "$2" "$1""#);
        let noticed = async {
            while member.reserve.is_copy().await != Ok(true) {
                tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(PATIENCE, noticed).await.unwrap();
        assert_eq!(pay(2).await.map_err(|it| it.code()), Err(626));
        assert_eq!(member.reserve.minutes().await.unwrap().approvals, []);

        local.kill(Node::Reserve).unwrap();
        harbormint_reserve_server::confirm(&local.layout().data(Node::Reserve)).unwrap();
        local.start_all().unwrap();
        pay(2).await.unwrap();
        put_back(local, "true");
        funded(&member, 1).await;
    });
}

/// Until then it cannot know that it is an image.
#[test]
fn a_reserve_gives_no_verdict_before_it_has_waited_for_the_pins() {
    with_federation(4, async |local, member| {
        for node in local.guardians() {
            local.pause(node).unwrap();
        }
        local.kill(Node::Reserve).unwrap();
        let began = Instant::now();
        local.start(Node::Reserve).and_then(|()| local.wait_until_ready(Node::Reserve)).unwrap();
        funded(&member, 1).await;
        assert!(began.elapsed() >= GUARDIAN_PATIENCE, "it did not wait");
        local.guardians().for_each(|node| local.kill(node).unwrap());
    });
}

#[test]
fn an_image_that_lacks_a_pinned_movement_gives_no_verdict_while_the_guardians_are_down() {
    let mut is_paid_twice = false;
    with_federation(4, async |local, member| {
        let ada = funded(&member, 40).await;
        member.deposit(&[0]).await;
        local.kill(Node::Reserve).unwrap();
        image(local.layout().data(Node::Reserve), local.layout().root().join("old"));
        local.start_all().unwrap();
        pay_40(&member, &ada, 1).await.unwrap();
        until_all(local, |it| it.pin.head.length == 4);

        stop(local, 0..4);
        start_alone(local, r#"rm -r "$1"; mv "$2" "$1""#);
        is_paid_twice = pay_40(&member, &ada, 2).await.is_ok();
    });
    harbormint_known_bug::fails(521, "paid twice", || assert!(!is_paid_twice, "it is paid twice"));
}

#[test]
fn after_a_cold_start_an_image_gives_no_verdict_once_the_guardians_are_up() {
    with_federation(4, async |local, member| {
        let ada = funded(&member, 40).await;
        secure(local, &member).await;
        local.kill(Node::Reserve).unwrap();
        image(local.layout().data(Node::Reserve), local.layout().root().join("old"));
        local.start_all().unwrap();
        pay_40(&member, &ada, 1).await.unwrap();
        until_all(local, |it| it.pin.head.length == 4);

        stop(local, 0..4);
        put_back(local, r#"rm -r "$1"; mv "$2" "$1""#);
        assert_eq!(pay_40(&member, &ada, 2).await.map_err(|it| it.code()), Err(626));
    });
}

#[test]
fn a_true_folder_that_starts_while_the_mint_is_closed_pays_receipts_transfers_and_debits() {
    with_federation(4, async |local, member| {
        let (ada, bo) = (funded(&member, 40).await, funded(&member, 40).await);
        let (data, url) = (local.layout().data(Node::Reserve), local.url(Node::Reserve));
        let account = Address(Account(bo.public().0));
        let debit = format!("reserve debit --data {} --url {url} {account} 40", data.display());
        let request = member.draft(&[]).paying(payout(8)).spend(&member.deposit(&[3]).await);
        secure(local, &member).await;
        local.kill(Node::Reserve).unwrap();
        let receipt = member.accepted(&request).await.receipt;
        stop(local, 0..4);
        local.start(Node::Reserve).and_then(|()| local.wait_until_ready(Node::Reserve)).unwrap();
        assert_eq!(member.reserve.present(receipt).await, Ok(true));
        Shell::new().succeed(&debit);
        pay_40(&member, &ada, 1).await.unwrap();
    });
}

#[test]
fn no_folder_from_before_an_accepted_loss_pays_a_receipt_that_was_written_off() {
    let mut is_paid = false;
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[4]).await;
        secure(local, &member).await;
        local.kill(Node::Reserve).unwrap();
        image(local.layout().data(Node::Reserve), local.layout().root().join("old"));
        stop(local, 0..4);
        save(local, 0..4, "old");
        start(local, 0..4);
        let request = member.draft(&[]).paying(payout(16)).spend(&notes);
        let lost = member.accepted(&request).await.receipt;
        lose_gateway(local);
        stop(local, 0..4);
        load(local, 0..4, "old");
        reboot(local, 0..4);
        local.start_all().unwrap();
        restart(local, 0, 0..3, "--accept-loss");

        // The guardians answer the reserve but cannot remind it, and then they are down.
        cut_off_from_the_reserve(local, 0..4);
        let confirmed = format!("{REPLACE}; {}", confirm());
        start_alone(local, &confirmed);
        assert_eq!(member.reserve.present(lost.clone()).await, Ok(false));
        stop(local, 0..4);
        start_alone(local, REPLACE);
        assert_eq!(member.reserve.present(lost.clone()).await, Ok(false));
        start_alone(local, r#"rm -r "$1"; mv "$2" "$1""#);
        is_paid = member.reserve.present(lost).await.unwrap();
    });
    harbormint_known_bug::fails(680, "the image", || assert!(!is_paid, "the image has paid"));
}

#[test]
fn an_image_from_just_after_the_keepers_word_gives_no_verdict_behind_the_pin() {
    let mut is_paid_twice = false;
    with_federation(4, async |local, member| {
        let (ada, data) = (funded(&member, 40).await, local.layout().data(Node::Reserve));
        local.kill(Node::Reserve).unwrap();
        harbormint_reserve_server::confirm(&data).unwrap();
        image(data, local.layout().root().join("old"));
        local.start_all().unwrap();
        pay_40(&member, &ada, 1).await.unwrap();
        until_all(local, |it| it.pin.head.length == 2);
        put_back(local, r#"rm -r "$1"; mv "$2" "$1""#);
        is_paid_twice = pay_40(&member, &ada, 2).await.is_ok();
    });
    harbormint_known_bug::fails(521, "paid twice", || assert!(!is_paid_twice, "it is paid twice"));
}

async fn pay_40(
    member: &Member,
    payer: &SigningKey,
    payee: u8,
) -> Result<TransferId, harbormint_reserve::Error> {
    let gift = Transfer::faucet(payer.public(), Amount(40), Nonce([0; 32]));
    let transfer = Transfer { from: Some(gift.to), to: Account([payee; 32]), ..gift };
    let reserve = member.federation.charter().reserve.identity;
    member.reserve.transfer(transfer.sign(&reserve, payer)).await
}

#[test]
fn after_a_loss_the_reserve_pays_only_the_redemptions_that_the_ledger_has() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3, 4]).await;
        let redeem = async |at: usize, amount| {
            let request = member.draft(&[]).paying(payout(amount)).spend(&notes[at..=at]);
            member.accepted(&request).await.receipt
        };
        secure(local, &member).await;
        local.kill(Node::Reserve).unwrap();
        let kept = redeem(0, 8).await;
        wait_until(|| local.guardians().all(|it| local.status(it).is_ok_and(|it| it.unpaid == 1)));
        stop(local, 0..4);
        save(local, 0..4, "old");
        start(local, 0..4);
        let lost = redeem(1, 16).await;
        lose_gateway(local);
        stop(local, 0..4);
        load(local, 0..4, "old");
        reboot(local, 0..4);
        local.start_all().unwrap();
        restart(local, 0, 0..3, "--accept-loss");

        assert_eq!(member.reserve.present(lost).await, Ok(false));
        local.settled_status().unwrap();
        assert_eq!(member.reserve.present(kept).await, Ok(true));
        assert_eq!(member.reserve.present(redeem(1, 16).await).await, Ok(true));
        audit(&invite(local), 0, "fully backed").await;
    });
}

#[test]
fn a_copy_takes_a_debit_only_from_the_keepers_records() {
    with_federation(4, async |local, member| {
        let account = Address(Account(funded(&member, 40).await.public().0));
        let (data, url) = (local.layout().data(Node::Reserve), local.url(Node::Reserve));
        let debit = format!("reserve debit --data {} --url {url} {account} 40", data.display());
        let shell = Shell::new();
        back_up(local, "old");
        assert!(shell.reject(&format!("{debit}.00")).contains("4000 for 40.00"));
        assert!(shell.succeed(&debit).contains("by 40 of the smallest unit"));
        put_back(local, REPLACE);
        assert!(shell.fail(&debit).contains("Hand nothing out"));
        assert!(shell.reject(&format!("{debit} --from-records")).contains("--reference"));
        for _ in 0..2 {
            let said = shell.succeed(&format!("{debit} --from-records --reference first"));
            assert!(said.contains("is debited"), "{said}");
        }
        assert_eq!(member.reserve.balance(account.0).await, Ok(Amount::ZERO));

        // One that the account cannot cover waits, also through a restart.
        let waits = format!("{debit} --reference second");
        assert!(shell.succeed(&format!("{waits} --from-records")).contains("is on record"));
        put_back(local, "true");
        assert!(shell.fail(&waits).contains("is on record"));
        shell.succeed(&debit.replacen("debit", "credit", 1));
        assert_eq!(member.reserve.balance(account.0).await, Ok(Amount::ZERO));
        assert!(shell.succeed(&waits).contains("is debited"));
    });
}

#[test]
fn a_restart_on_the_rows_of_a_copy_is_a_loss_that_operators_must_accept() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[0]).await;
        back_up(local, "old");
        put_back(local, REPLACE);
        (0..3).for_each(|operator| drop(insist(local, operator, "seal 0", "Signed").unwrap()));
        insist(local, 0, "restart 0", "the reserve runs from a copy").unwrap_err();
        restart(local, 0, 0..3, "--accept-loss");
        member.reissue(&notes).await;
    });
}
