//! The reserve runs from a copy of its folder, which lacks what no pin covers.

use std::process::Command;

use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::*;
use harbormint_reserve::{Accounts, Board, Reserve, Standing, Transfer};
use harbormint_testkit::local::{Local, Node};

use crate::{
    amended::{cut_off_from_the_reserve, set},
    audit::{audit, invite},
    backups::{image, lose_gateway},
    gate::{load, reboot, save, secure, start, stop},
    harness::{Member, PATIENCE, PROGRAM, guardian, payout, random_key, with_federation},
    pin::{adopt, back_up, funded, until_adopted, until_all},
    restart::{insist, restart, sign_and_wait},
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

/// For a reserve that may have had no backup.
pub fn go_alone(local: &Local) -> String {
    let (data, url) = (local.layout().data(Node::Reserve), local.url(Node::Reserve));
    format!("reserve go-alone --single-copy --data {} --url {url}", data.display())
}

pub async fn until_standing(member: &Member, standing: Standing) {
    let noticed = async {
        while member.reserve.status().await.map(|it| it.standing) != Ok(standing) {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(PATIENCE, noticed).await.unwrap();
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
            shell.succeed(&go_alone(local));
            local.pause(Node::Reserve).unwrap();
            sh(local, r#"rm -rf "$2"; cp -a "$1" "$2""#);
            local.resume(Node::Reserve).unwrap();
            funded(&member, 777).await;
            put_back(local, way);

            let (owner, reserve) = (random_key(), member.federation.reserve_identity());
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
        until_adopted(local, &member).await;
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
        let withdrawn = member.reserve.minutes().await.unwrap().approvals;
        assert_eq!(withdrawn.len(), 2);
        back_up(local, "old");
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
        until_standing(&member, Standing::Outdated).await;
        assert_eq!(pay(2).await.map_err(|it| it.code()), Err(626));
        assert_eq!(member.reserve.minutes().await.unwrap().approvals, []);
        assert!(Shell::new().fail(&go_alone(local)).contains("this folder lacks"));

        (0..3).for_each(|operator| drop(Shell::new().succeed(&adopt(local, operator))));
        until_adopted(local, &member).await;
        pay(2).await.unwrap();
        put_back(local, "true");
        funded(&member, 1).await;
    });
}

#[test]
fn a_waiting_command_signs_again_after_a_restart_of_the_reserve() {
    with_federation(4, async |local, member| {
        member.deposit(&[0]).await;
        let keys = local.layout().keys(guardian(0));
        let (mut waiting, mut lines) = sign_and_wait(local, 0, "seal 0");
        let mut says = |text| assert!(lines.any(|it| it.unwrap().contains(text)), "{text}");
        says("Waiting until");
        let withdraw = format!("recover withdraw --keys {}", keys.display());
        assert!(Shell::new().fail(&withdraw).contains("stop it first"));
        put_back(local, "true");
        says("Signed. It has 1 of the 3");
        (1..3).for_each(|operator| drop(insist(local, operator, "seal 0", "Signed").unwrap()));
        says("Era 0 is sealed");
        assert!(waiting.0.wait().unwrap().success());
    });
}

#[test]
fn a_reserve_whose_disk_is_lost_comes_back_from_its_backup() {
    with_federation(4, async |local, member| {
        let (data, shell) = (local.layout().data(Node::Reserve), Shell::new());
        let order = |verb| format!("reserve {verb} backup --data {}", data.display());
        let (ada, mut notes) = (funded(&member, 40).await, member.deposit(&[0]).await);
        shell.succeed(&order("backup"));
        local.kill(Node::Reserve).unwrap();
        std::fs::remove_dir_all(&data).unwrap();
        notes = member.reissue(&notes).await;
        shell.succeed(&order("restore"));
        shell.succeed(&format!("reserve confirm --data {}", data.display()));
        local.start_all().unwrap();
        pay_40(&member, &ada, 1).await.unwrap();
        member.reissue(&notes).await;
        audit(&invite(local), 0, "fully backed").await;
    });
}

#[test]
fn an_image_that_lacks_a_pinned_movement_gives_no_verdict_while_the_guardians_are_down() {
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
        assert_eq!(pay_40(&member, &ada, 2).await.map_err(|it| it.code()), Err(630));
    });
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

/// An account that the keeper may debit by 40.
fn cashed_out_40(local: &Local) -> Address {
    let (data, url) = (local.layout().data(Node::Reserve), local.url(Node::Reserve));
    let account = Address(harbormint_reserve::Holding::Counter.account([1; 32]));
    Shell::new()
        .succeed(&format!("reserve credit --data {} --url {url} {account} 40", data.display()));
    account
}

#[test]
fn a_true_folder_that_starts_while_the_mint_is_closed_pays_only_on_its_keepers_word() {
    with_federation(4, async |local, member| {
        let (ada, account) = (funded(&member, 40).await, cashed_out_40(local));
        let (data, url) = (local.layout().data(Node::Reserve), local.url(Node::Reserve));
        let debit = format!("reserve debit --data {} --url {url} {account} 40", data.display());
        let request = member.draft(&[]).paying(payout(8)).spend(&member.deposit(&[3]).await);
        secure(local, &member).await;
        local.kill(Node::Reserve).unwrap();
        let receipt = member.accepted(&request).await.receipt;
        stop(local, 0..4);
        local.start(Node::Reserve).and_then(|()| local.wait_until_ready(Node::Reserve)).unwrap();
        assert!(Shell::new().fail(&debit).contains("reserve go-alone"));
        Shell::new().succeed(&go_alone(local));
        assert_eq!(member.reserve.present(receipt).await, Ok(true));
        Shell::new().succeed(&debit);
        pay_40(&member, &ada, 1).await.unwrap();
    });
}

#[test]
fn no_folder_from_before_an_accepted_loss_pays_a_receipt_that_was_written_off() {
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
        let present = async || member.reserve.present(lost.clone()).await.map_err(|it| it.code());
        assert_eq!(present().await, Err(630));
        stop(local, 0..4);
        start_alone(local, REPLACE);
        assert_eq!(present().await, Err(630));
        start_alone(local, r#"rm -r "$1"; mv "$2" "$1""#);
        assert_eq!(present().await, Err(630));

        // Nor does the image pay once they have confirmed it.
        for node in local.guardians() {
            set(local, node, "--reserve-url", &local.url(Node::Reserve));
        }
        start(local, 0..4);
        until_standing(&member, Standing::Confirmed).await;
        assert_eq!(present().await, Ok(false));
    });
}

#[test]
fn an_image_from_just_after_the_keepers_word_gives_no_verdict_behind_the_pin() {
    with_federation(4, async |local, member| {
        let (ada, data) = (funded(&member, 40).await, local.layout().data(Node::Reserve));
        Shell::new().succeed(&go_alone(local));
        local.kill(Node::Reserve).unwrap();
        harbormint_reserve_server::confirm(&data).unwrap();
        image(data, local.layout().root().join("old"));
        local.start_all().unwrap();
        pay_40(&member, &ada, 1).await.unwrap();
        put_back(local, r#"rm -r "$1"; mv "$2" "$1""#);
        assert_eq!(pay_40(&member, &ada, 2).await.map_err(|it| it.code()), Err(626));
    });
}

async fn pay_40(
    member: &Member,
    payer: &SigningKey,
    payee: u8,
) -> Result<TransferId, harbormint_reserve::Error> {
    let gift = Transfer::faucet(payer.public(), Amount(40), Nonce([0; 32]));
    let transfer = Transfer { from: Some(gift.to), to: Account([payee; 32]), ..gift };
    let reserve = member.federation.reserve_identity();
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
        let account = cashed_out_40(local);
        let (data, url) = (local.layout().data(Node::Reserve), local.url(Node::Reserve));
        let debit = format!("reserve debit --data {} --url {url} {account} 40", data.display());
        let shell = Shell::new();
        back_up(local, "old");
        assert!(shell.fail(&format!("{debit}.50")).contains("no common unit"));
        assert!(shell.succeed(&debit).contains("by 40 of the smallest unit"));
        put_back(local, REPLACE);
        let held = async || {
            member
                .reserve
                .journal(0)
                .await
                .unwrap()
                .movements
                .iter()
                .map(|it| match it.flow() {
                    Some((_, to, amount)) if to == Some(account.0) => amount.0 as i64,
                    Some((_, _, amount)) => -(amount.0 as i64),
                    None => 0,
                })
                .sum::<i64>()
        };
        assert!(shell.fail(&debit).contains("Hand nothing out"));
        assert!(shell.reject(&format!("{debit} --from-records")).contains("--reference"));
        for _ in 0..2 {
            let said = shell.succeed(&format!("{debit} --from-records --reference first"));
            assert!(said.contains("is debited"), "{said}");
        }
        assert_eq!(held().await, 0);

        // One that the account cannot cover waits, also through a restart.
        let waits = format!("{debit} --reference second --from-records");
        assert!(shell.succeed(&waits).contains("is on record"));
        put_back(local, "true");
        assert!(shell.succeed(&waits).contains("is on record"));
        shell.succeed(&waits.replacen("debit", "credit", 1));
        assert_eq!(held().await, 0);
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
