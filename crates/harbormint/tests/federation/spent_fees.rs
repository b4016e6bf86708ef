//! Fees that have covered a loss at the reserve back notes from then on.

use harbormint_protocol::{Amount, Charter, NoteFee};
use harbormint_testkit::local::Node;
use serde_json::Value;

use crate::{
    amended::{carry, get},
    audit::invite,
    backups::{change_reserve, copy, empty, lose_gateway},
    gate::{reboot, start, stop},
    harness::{guardian, with_charter},
    pin::{adopt, back_up, restore, until_adopted, until_all},
    restart::restart,
    shell::{Shell, wait_until},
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

/// The guardians go back to before the payout. The reserve keeps it, and every note is covered.
#[test]
fn a_mint_is_backed_after_a_restart_has_lost_only_a_payout_of_fees() {
    let charge = |charter: &mut Charter| charter.note_fee = NoteFee(Amount(5));
    with_charter(4, charge, async |local, _| {
        let (shell, invite) = (Shell::new(), invite(local));
        let wallet = |line: &str| shell.wallet("ada", line).unwrap();
        for line in [&format!("join {invite}"), "faucet 9000", "deposit 8000"] {
            wallet(line);
        }
        let treasury = wallet("account")["address"].as_str().unwrap().to_owned();
        let fees = until_all(local, |it| it.deposited == 8000).fees;
        local.settled_status().unwrap();
        stop(local, 0..4);
        let folders = Vec::from_iter(local.guardians().map(|it| local.layout().data(it)));
        folders.iter().for_each(|it| copy(it.clone(), it.with_extension("old")));
        local.start_all().unwrap();
        carry(local, &format!("--pay-fees {fees} --to {treasury}"));
        until_all(local, |it| it.redeemed == fees && it.unpaid == 0);
        let link =
            format!("{}/mints/{}/amendments/1", local.url(Node::Reserve), local.federation().id());
        wait_until(|| get(&link).is_some());

        lose_gateway(local);
        stop(local, 0..4);
        reboot(local, 0..4);
        change_reserve(local, "DELETE FROM guardian_rows");
        empty(local, 0..4);
        folders.iter().for_each(|it| copy(it.with_extension("old"), it.clone()));
        start(local, 0..4);
        restart(local, 0, 0..3, "--accept-loss");
        wait_until(|| {
            local.guardians().all(|it| get(&(local.url(it) + "/amendments/1")).is_some())
        });
        local.start_all().unwrap();

        assert!(shell.succeed(&format!("audit {invite}")).contains("fully backed"));

        wallet("deposit 500");
        let earned = until_all(local, |it| it.deposited == 8500).fees - fees;
        let audit = || shell.succeed(&format!("audit --json {invite}")).parse::<Value>().unwrap();
        let shown = &audit()["current"];
        assert!(shown["fees"] == earned as u64 && shown["fees_spent"] == fees as u64, "{shown}");

        let keys = local.layout().keys(guardian(0));
        let pay = |amount| format!("--pay-fees {amount} --to {treasury}");
        let again = format!("amend --keys {} propose {}", keys.display(), pay(earned + 1));
        assert!(shell.fail(&again).contains(&format!("at most {earned} ")));
        carry(local, &pay(earned));
        until_all(local, |it| it.redeemed == earned && it.unpaid == 0);
        assert!(audit()["backed"] == true);
    });
}
