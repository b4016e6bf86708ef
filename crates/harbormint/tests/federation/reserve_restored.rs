//! The reserve's disk is lost, and its backup is old: "Restoring a backup" in `docs/reserve.md`.

use std::fs;

use harbormint_protocol::Address;
use harbormint_testkit::local::{Local, Node};

use crate::{
    bank::{Office, THEIRS, adopt_the_journal, credit, euros},
    harness::with_charter,
    pin::until_all,
};

fn on_folder(local: &Local, order: &str) -> String {
    format!("reserve {order} --data {}", local.layout().data(Node::Reserve).display())
}

fn lose_the_disk(local: &mut Local) {
    local.kill(Node::Reserve).unwrap();
    fs::remove_dir_all(local.layout().data(Node::Reserve)).unwrap();
}

fn restore(local: &mut Local, office: &Office) {
    lose_the_disk(local);
    office.shell.succeed(&on_folder(local, "restore reserve.backup"));
    office.shell.succeed(&on_folder(local, "confirm"));
    local.start(Node::Reserve).unwrap();
}

#[test]
fn a_deposit_since_the_backup_stays_paid() {
    harbormint_known_bug::fails(901, "the payer has that money again", || {
        with_charter(4, euros, async |local, member| {
            let office = Office::open(local);
            office.statement(&credit("50.00", "A", &office.reference));
            office.shell.succeed(&on_folder(local, "backup reserve.backup"));
            office.shell.wallet("ada", "deposit 30.00").unwrap();

            restore(local, &office);
            until_all(local, |it| it.pause.is_some());
            office.keeper(&format!("credit {} 30.00", Address(member.federation.account())));
            adopt_the_journal(local, &member).await;
            assert_eq!(office.balance(), 2000, "the payer has that money again");
        });
    });
}

#[test]
fn a_cash_out_since_the_backup_stops_no_transfer() {
    harbormint_known_bug::fails(902, "no account can pay", || {
        with_charter(4, euros, async |local, member| {
            let office = Office::open(local);
            office.statement(&credit("50.00", "A", &office.reference));
            office.shell.succeed(&on_folder(local, "backup reserve.backup"));
            let cash_out = format!("cash-out 30 --to {THEIRS} --name Ada --from-account");
            office.shell.wallet("ada", &cash_out).unwrap();
            office.export("monday");

            restore(local, &office);
            adopt_the_journal(local, &member).await;
            office.keeper("resume-exports monday.xml");
            let refusal = office.refused("export tuesday");
            assert!(refusal.contains("nothing waits"), "no account can pay: {refusal}");
        });
    });
}
