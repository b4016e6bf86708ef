//! Fees that have covered a loss at the reserve back notes from then on.

use harbormint_protocol::{Amount, Charter, NoteFee};
use serde_json::Value;

use crate::{
    audit::invite,
    harness::{guardian, with_charter},
    pin::{adopt, back_up, restore, until_adopted, until_all},
    shell::Shell,
};

#[test]
fn fees_that_have_covered_a_loss_are_not_paid_out() {
    let charge = |charter: &mut Charter| charter.note_fee = NoteFee(Amount(5));
    with_charter(4, charge, async |local, member| {
        let (shell, invite) = (Shell::new(), invite(local));
        let wallet = |line: &str| shell.wallet("ada", line).unwrap();
        for line in [&format!("join {invite}"), "faucet 9000", "deposit 8000"] {
            wallet(line);
        }
        back_up(local, "old");
        wallet("deposit 20");
        let treasury = wallet("account")["address"].as_str().unwrap().to_owned();
        let keys = Vec::from_iter((0..3).map(|it| local.layout().keys(guardian(it))));
        let amend = |operator: usize| format!("amend --keys {}", keys[operator].display());
        let pay = |operator, amount: u128| {
            format!("{} propose --pay-fees {amount} --to {treasury}", amend(operator))
        };
        let fees = until_all(local, |it| it.deposited == 8020).fees;
        shell.succeed(&pay(0, fees));

        restore(local, "old");
        until_all(local, |it| it.pause.is_some());
        assert!(shell.fail(&pay(1, fees)).contains("only while the mint is fully backed"));
        assert!(shell.fail(&adopt(local, 0)).contains("amend withdraw"));
        shell.succeed(&format!("{} withdraw", amend(0)));
        (0..3).for_each(|operator| drop(shell.succeed(&adopt(local, operator))));
        until_adopted(local, &member).await;

        let audit = || shell.succeed(&format!("audit --json {invite}")).parse::<Value>().unwrap();
        let (free, shown) = (fees - 20, &audit()["current"]);
        assert!(shown["fees"] == free as u64 && shown["fees_spent"] == 20, "{shown}");
        for amount in [free + 1, u64::MAX.into()] {
            assert!(shell.fail(&pay(0, amount)).contains(&format!("at most {free} ")));
        }
        (0..3).for_each(|operator| drop(shell.succeed(&pay(operator, free))));
        until_all(local, |it| it.redeemed == free && it.unpaid == 0);
        let last = audit();
        assert!(last["backed"] == true && last["current"]["fees"] == 0, "{last}");
    });
}
