//! The reserve's key is lost, and operators name a new reserve: "A lost key" in `docs/reserve.md`.

use std::fs;

use harbormint_protocol::Address;
use harbormint_testkit::local::{Local, Node};

use crate::{
    amended::{get, set},
    audit::{audit, invite},
    bank::{Office, THEIRS, credit, euros, write_statement},
    bank_files::{entry, listed, text},
    gate::{reboot, start, stop},
    harness::{guardian, with_charter, with_federation},
    pin::until_all,
    restart::{insist, recover, restart},
    shell::{Shell, wait_until},
};

/// Starts a reserve with a new key at `address`. Returns what operators name it by.
pub fn lose_the_key(local: &mut Local, shell: &Shell, address: &str) -> String {
    let data = local.layout().data(Node::Reserve);
    local.kill(Node::Reserve).unwrap();
    fs::remove_dir_all(&data).unwrap();
    let key = shell.succeed(&format!("reserve --data {} --print-identity", data.display()));
    set(local, Node::Reserve, "--listen", address);
    local.command_line(Node::Reserve).retain(|it| it != "--take-over");
    local.command_line(Node::Reserve).push("--take-over".into());
    local.start(Node::Reserve).unwrap();
    format!("{key},http://{address}")
}

/// The second time the new reserve is elsewhere, and must be told of the first restart.
#[test]
fn a_closed_mint_gets_a_new_reserve_twice_and_wallets_follow() {
    with_federation(4, async |local, member| {
        let shell = Shell::new();
        let wallet = |line: &str| shell.wallet("ada", line);
        for line in [&format!("join {}", invite(local)), "faucet 100", "deposit 100"] {
            wallet(line).unwrap();
        }
        let addresses = [
            local.ports().reserve(),
            local.ports().guardian(harbormint_protocol::GuardianId(5))[0],
        ];
        for (era, address) in addresses.into_iter().enumerate() {
            stop(local, 2..4);
            let new = lose_the_key(local, &shell, &address.to_string());
            reboot(local, 2..4);
            start(local, 2..4);
            let refused = recover(local, 0, &format!("seal {era}")).unwrap_err();
            assert!(refused.contains("replace-reserve"), "{refused}");

            let step = format!("replace-reserve {new}");
            for operator in 0..2 {
                assert!(!insist(local, operator, &step, "Signed").unwrap().contains("is replaced"));
            }
            insist(local, 2, &step, "The reserve is replaced").unwrap();
            wait_until(|| recover(local, 0, "").is_ok_and(|it| it.contains("which is sealed")));
            restart(local, era, 0..3, "");
            until_all(local, |it| it.pause.is_some());
            let link = format!("/amendments/{}", era + 1);
            wait_until(|| local.guardians().all(|node| get(&(local.url(node) + &link)).is_some()));

            let mint = Address(member.federation.account());
            insist(local, 0, "adopt", &format!("reserve credit {mint}")).unwrap_err();
            let data = local.layout().data(Node::Reserve);
            let (deposited, data) = (local.status(guardian(0)).unwrap().deposited, data.display());
            shell.succeed(&format!(
                "reserve credit {mint} {deposited} --data {data} --url http://{address}"
            ));
            (0..3).for_each(|operator| drop(insist(local, operator, "adopt", "Signed").unwrap()));
            until_all(local, |it| it.pause.is_none());

            wait_until(|| wallet("account").is_ok());
            wallet("redeem 30").unwrap();
            wallet("deposit 10").unwrap();
            assert_eq!(wallet("balance").unwrap()["balance"]["spendable"], 80 - 20 * era);
            // The mint has each earlier payout made again.
            wait_until(|| wallet("account").is_ok_and(|it| it["amount"] == 20 + 30 * era));
            until_all(local, |it| it.pin.head.length == 3 + era as u64 && it.unpaid == 0);
            audit(&invite(local), 0, "fully backed").await;
        }
    });
}

/// Loses the key of a reserve that held 100.00 for `mint`, and has a new one take over.
fn take_over(local: &mut Local, office: &Office, mint: Address) {
    let new = lose_the_key(local, &office.shell, &local.ports().reserve().to_string());
    for operator in 0..3 {
        insist(local, operator, &format!("replace-reserve {new}"), "Signed").unwrap();
    }
    wait_until(|| recover(local, 0, "").is_ok_and(|it| it.contains("which is sealed")));
    restart(local, 0, 0..3, "");
    until_all(local, |it| it.pause.is_some());
    office.keeper("bank DE02120300000000202051 --name Mint --from-records");
    office.keeper(&format!("credit {mint} 100.00"));
    (0..3).for_each(|operator| drop(insist(local, operator, "adopt", "Signed").unwrap()));
    until_all(local, |it| it.pause.is_none());
}

#[test]
fn a_new_reserve_pays_no_export_again_and_hands_on_a_cash_out_that_waited() {
    with_charter(4, euros, async |local, member| {
        let office @ Office { shell, address, .. } = &Office::open(local);
        office.keeper(&format!("credit {address} 100.00"));
        shell.wallet("ada", "deposit 100.00").unwrap();
        let cash_out = |amount: &str, name: &str| {
            let line = format!("cash-out {amount} --to {THEIRS} --name {name}");
            shell.wallet("ada", &line).unwrap();
        };
        let send_back = || {
            office.statement(&credit("80.00", "A", "rent"));
            office.keeper(&format!("send-back {}", listed(office, "rent")));
        };
        send_back();
        cash_out("30.00", "Paid");
        office.export("monday");
        let debits = [("-30", "\"Paid\""), ("-80", "\"Payer\"")]
            .map(|(amount, payee)| entry(amount, amount, &text(&listed(office, payee))));
        cash_out("30.00", "Waiting");

        take_over(local, office, Address(member.federation.account()));
        wait_until(|| office.keeper("unmatched").matches("holds 30.00").count() == 2);
        send_back();

        office.keeper("resume-exports monday.xml");
        assert!(office.refused("export tuesday").contains("nothing waits"));
        write_statement(shell, "70.00", &debits.concat());
        assert!(office.keeper("reconcile 053.xml").contains("with 0.00 EUR to spare"));
        let enrolled = office.keeper(&format!("enrol {address} --iban {THEIRS} --name Waiting"));
        let to = enrolled.trim().rsplit(' ').next().unwrap();
        office.keeper(&format!("assign {} {to}", listed(office, "holds 30.00")));
        assert_eq!(office.keeper("unmatched").trim(), "Unmatched: 0.");
        assert!(office.keeper("export tuesday").contains("<NbOfTxs>1</NbOfTxs><CtrlSum>30.00<"));
    });
}

#[test]
fn a_new_reserve_takes_a_true_export_whose_sum_a_statement_has_shown_under_its_id() {
    with_charter(4, euros, async |local, member| {
        let office @ Office { shell, address, .. } = &Office::open(local);
        office.keeper(&format!("credit {address} 100.00"));
        shell.wallet("ada", "deposit 100.00").unwrap();
        for (amount, name) in [("30.00", "A"), ("20.00", "B")] {
            shell.wallet("ada", &format!("cash-out {amount} --to {THEIRS} --name {name}")).unwrap();
        }
        office.export("monday");
        let file = fs::read_to_string(shell.path("monday.xml")).unwrap();
        let id = &file.split_once("<MsgId>").unwrap().1[..35];
        take_over(local, office, Address(member.federation.account()));
        wait_until(|| office.keeper("unmatched").matches(" holds ").count() == 2);

        let words = format!("<AddtlNtryInf>Batch {id}</AddtlNtryInf></Ntry>");
        write_statement(shell, "50.00", &entry("-50", "A", "").replace("</Ntry>", &words));
        office.keeper("import 053.xml");
        office.keeper("resume-exports monday.xml");
        assert!(office.keeper("reconcile 053.xml").contains("with 0.00 EUR to spare"));
        assert_eq!(office.keeper("unmatched").trim(), "Unmatched: 0.");
    });
}

#[test]
fn a_waiting_cash_out_that_was_taken_for_anothers_payout_is_named_and_given_back() {
    with_charter(4, euros, async |local, member| {
        let office @ Office { shell, address, .. } = &Office::open(local);
        office.keeper(&format!("credit {address} 150.00"));
        shell.wallet("ada", "deposit 100.00").unwrap();
        let cash_out =
            |more: &str| shell.wallet("ada", &format!("cash-out 50.00 --to {THEIRS} {more}"));
        cash_out("--name Paid --from-account").unwrap();
        office.export("monday");
        let id = listed(office, "\"Paid\"");
        cash_out("--name Waiting").unwrap();

        take_over(local, office, Address(member.federation.account()));
        wait_until(|| office.keeper("unmatched").contains("holds 50.00"));
        let old = listed(office, "holds 50.00");
        assert!(office.keeper("resume-exports monday.xml").contains("by their sums alone"));
        let list = office.keeper("unmatched");
        harbormint_known_bug::fails(1781, "it is debited by a guess", || {
            assert!(list.contains(&old), "it is debited by a guess");
        });
        let refusal = office.refused(&format!("assign {old} {address}"));
        assert!(refusal.contains(&format!("debited for {id} to \"Paid\"")), "{refusal}");

        let reassign = format!("assign {id} {address} --from-records");
        assert!(office.refused(&reassign).contains("cannot cover"));
        office.keeper(&format!("credit {address} 60.00 --from-records --reference rest"));
        assert!(office.refused(&format!("assign {id} {address}")).contains("--from-records"));
        for _ in 0..2 {
            office.keeper(&reassign);
            office.keeper("resume-exports monday.xml");
        }
        let holds =
            |cents: u64| shell.wallet("ada", "account").is_ok_and(|it| it["amount"] == cents);
        wait_until(|| holds(1000));
        assert_eq!(listed(office, "holds 50.00"), old);
        office.keeper(&format!("assign {old} {address}"));
        wait_until(|| holds(6000));
    });
}

#[test]
fn cash_that_waited_under_the_lost_key_is_listed_and_handed_on() {
    with_charter(4, euros, async |local, member| {
        let office @ Office { shell, address, .. } = &Office::open(local);
        office.keeper(&format!("credit {address} 100.00"));
        shell.wallet("ada", "deposit 100.00").unwrap();
        shell.wallet("ada", "cash-out 20.00 --cash").unwrap();
        take_over(local, office, Address(member.federation.account()));
        wait_until(|| office.keeper("unmatched").contains("holds 20.00"));
        wait_until(|| shell.wallet("ada", "account").is_ok_and(|it| it["amount"] == 0));

        let new =
            shell.wallet("ada", "cash-out 7.00 --cash").unwrap()["cash_out"]["address"].take();
        office.refused(&format!("assign {} {address}", new.as_str().unwrap()));
        office.keeper(&format!("assign {} {address}", listed(office, "collected that cash")));
        assert_eq!(office.keeper("unmatched").trim(), "Unmatched: 0.");
        wait_until(|| shell.wallet("ada", "account").is_ok_and(|it| it["amount"] == 2000));
    });
}

#[test]
fn a_cash_out_whose_key_has_paid_is_no_failure_when_the_reserve_refuses_its_payee() {
    with_charter(4, euros, async |local, _| {
        let office @ Office { shell, address, .. } = &Office::open(local);
        office.keeper(&format!("credit {address} 100.00"));
        shell.wallet("ada", "deposit 100.00").unwrap();
        // So the wallet has no enrolment for its key, as after a cash-out under release 0.5.
        shell.wallet("ada", &format!("redeem 60.00 --to {address} --key january")).unwrap();
        let status = |key: &str| {
            let payee = "--to TR330006100519786457841326 --name Ali";
            let line =
                format!("wallet --folder ada --timeout 600 cash-out 60.00 {payee} --key {key}");
            shell.command(&line).output().unwrap().status.code()
        };
        assert_eq!(["february", "january"].map(status), [Some(1), Some(3)]);
    });
}
