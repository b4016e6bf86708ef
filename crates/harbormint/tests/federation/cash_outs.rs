//! A cash-out reaches the bank although the reserve has lost its payee's enrolment.

use harbormint_testkit::local::Node;

use crate::{
    bank::{Office, THEIRS, adopt_the_journal, euros},
    harness::with_charter,
    pin::{back_up, restore},
    shell::wait_until,
};

#[test]
fn a_wallet_that_finishes_a_cash_out_enrols_its_payee_again() {
    with_charter(4, euros, async |local, member| {
        let office @ Office { shell, .. } = &Office::open(local);
        office.keeper(&format!("credit {} 50.00", office.address));
        shell.wallet("ada", "deposit 50").unwrap();
        back_up(local, "old");
        // The reserve has just started, and answers only once it has heard from the guardians.
        shell.wallet("ada", &format!("cash-out --to {THEIRS} --name Bo")).unwrap();
        // This holds the cash-out between its enrolment and its payout.
        local.guardians().for_each(|guardian| local.pause(guardian).unwrap());
        let command =
            format!("wallet --folder ada cash-out 30 --to {THEIRS} --name Bo --timeout 3");
        wait_until(|| shell.command(&command).output().unwrap().status.code() == Some(3));
        local.pause(Node::Reserve).unwrap();
        local.guardians().for_each(|guardian| local.resume(guardian).unwrap());

        restore(local, "old");
        adopt_the_journal(local, &member).await;
        wait_until(|| shell.wallet("ada", "check").is_ok());
        office.keeper("resume-exports --none");
        assert!(office.keeper("export monday").contains("<CtrlSum>30.00<"));
    });
}
