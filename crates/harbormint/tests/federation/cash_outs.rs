//! A cash-out reaches the bank although the reserve has lost its payee's enrolment.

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
        // No request reaches the mint, so the cash-out stays between its enrolment and its payout.
        let command = format!(
            "wallet --folder ada cash-out 30 --to {THEIRS} --name Bo --gateway http://127.0.0.1:1 --timeout 2"
        );
        assert_eq!(shell.command(&command).output().unwrap().status.code(), Some(3));

        restore(local, "old");
        adopt_the_journal(local, &member).await;
        office.keeper("resume-exports --none");
        wait_until(|| shell.wallet("ada", "check").is_ok());
        assert!(office.keeper("export monday").contains("<CtrlSum>30.00<"));
    });
}
