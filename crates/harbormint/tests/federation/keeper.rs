//! A reserve as it runs outside `dev`: no faucet, and a keeper at the command line.

use std::process::Command;

use harbormint_protocol::{Account, Address, Amount, Charter, Unit};
use harbormint_reserve::Accounts;
use harbormint_testkit::local::Node;

use crate::{
    audit::invite,
    harness::{PROGRAM, with_charter, with_federation},
    shell::Shell,
};

#[test]
fn money_enters_and_leaves_only_by_the_keepers_commands() {
    with_federation(4, async |local, _| {
        local.command_line(Node::Reserve).retain(|word| word != "--faucet");
        local.kill(Node::Reserve).unwrap();
        let shell = Shell::new();
        let (data, url) = (local.layout().data(Node::Reserve), local.url(Node::Reserve));
        local.start_all().unwrap();
        shell.wallet("ada", &format!("join {}", invite(local))).unwrap();
        assert_eq!(shell.wallet("ada", "faucet 1"), Err(605));

        let account = || shell.wallet("ada", "account").unwrap();
        let address = account()["address"].as_str().unwrap().to_owned();
        let entry = |way, amount| {
            format!("reserve {way} {address} {amount} --url {url} --data {}", data.display())
        };
        local.kill(Node::Reserve).unwrap();
        let unknown = shell.fail(&entry("credit", 100));
        let reference = unknown.trim().rsplit('=').next().unwrap();
        local.start_all().unwrap();
        for _ in 0..2 {
            shell.succeed(&format!("{} --reference {reference}", entry("credit", 100)));
        }
        shell.wallet("ada", "deposit 60").unwrap();
        assert!(shell.fail(&entry("debit", 41)).contains("does not hold that much"));
        assert!(shell.fail(&entry("debit", 30)).contains("has not asked"));
        let cashed_out = shell.wallet("ada", "cash-out 30 --cash --from-account").unwrap();
        let counter = cashed_out["cash_out"]["address"].as_str().unwrap();
        shell.succeed(&entry("debit", 30).replace(&address, counter));

        // The next start replays these entries.
        local.kill(Node::Reserve).unwrap();
        local.start_all().unwrap();
        assert_eq!(account()["amount"], 10);
        shell.succeed(&format!("audit {}", invite(local)));
        assert!(
            shell
                .fail(&format!("reserve credit {address} 1 --data typo"))
                .contains("no reserve's key")
        );
        assert!(!shell.path("typo").exists());
    });
}

#[test]
fn the_advised_repeat_is_the_same_entry_when_a_shell_has_read_it() {
    with_federation(4, async |local, member| {
        let (data, url) = (local.layout().data(Node::Reserve), local.url(Node::Reserve));
        let account = Account([7; 32]);
        let credit = |more: &str, reference: &str| {
            let line = format!("\"$0\" reserve credit {} 1 --url {url} {more}", Address(account));
            let mut shell = Command::new("sh");
            shell.args(["-c", &line, PROGRAM, reference]).env("HARBORMINT_DATA", &data);
            shell.output().unwrap()
        };
        let (first, names) =
            (r#"--reference="$1""#, ["cash $50", "`id` Ada's", "-5\t\"é\u{301}\\"]);
        local.kill(Node::Reserve).unwrap();
        let said = names.map(|name| String::from_utf8(credit(first, name).stderr).unwrap());
        local.start_all().unwrap();
        for (name, said) in names.into_iter().zip(said) {
            assert!(credit(first, name).status.success());
            assert!(credit(said.split_once("the command with ").unwrap().1, "").status.success());
        }
        assert_eq!(member.balance(account).await, 3);
        assert_eq!(credit(first, " ").status.code(), Some(2));
    });
}

#[test]
fn the_keeper_writes_amounts_as_a_wallet_does_and_no_old_script_credits_more() {
    let euros = |it: &mut Charter| it.unit = Some(Unit { code: "EUR".into(), decimals: 2 });
    with_charter(4, euros, async |local, member| {
        let (data, url) = (local.layout().data(Node::Reserve), local.url(Node::Reserve));
        let (shell, account) = (Shell::new(), Account([7; 32]));
        let credit = |rest| {
            format!(
                "reserve credit {} {rest} --url {url} --data {}",
                Address(account),
                data.display()
            )
        };
        assert!(shell.fail(&credit("50")).contains("could mean 50.00 EUR or 0.50 EUR"));
        assert!(shell.succeed(&credit("0,50 --reference r")).contains("with 0.50 EUR"));
        shell.succeed(&credit("50 --smallest-unit --reference r"));
        assert!(shell.fail(&credit("50.00 --reference r")).contains("is on record already"));
        assert!(shell.succeed(&credit("€50")).contains("with 50.00 EUR"));
        assert_eq!(member.balance(account).await, 5050);

        local.kill(Node::Reserve).unwrap();
        local.command_line(Node::Reserve).push("--transfer-fee=0.01".into());
        local.start_all().unwrap();
        assert_eq!(member.reserve.terms().await.unwrap().transfer_fee, Amount(1));
    });
}
