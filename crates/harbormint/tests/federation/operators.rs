//! The commands, used as their help and the README say.

use std::{fs, net::TcpStream, os::unix::fs::symlink};

use harbormint_seeds as seeds;
use harbormint_testkit::local::{Layout, Local, Ports};
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    backups::copy,
    harness::{Folder, PROGRAM, guardian, with_federation, with_new_member},
    shell::{Shell, wait_until},
};

#[test]
fn the_demo_passes() {
    assert!(Shell::new().succeed("demo").contains("Every check passed"));
}

#[test]
fn dev_stops_everything_and_carries_on_from_its_folder() {
    let (shell, ports) = (Shell::new(), Ports::drawn(&mut seeds::rng()).unwrap());
    // The block stays ours between the two runs, and `dev` takes its lock on the next port.
    let dev = format!("dev --guardians 4 --first-port {}", ports.first() + 1);
    let (mut first, invite, addresses) = shell.dev(&dev);
    for command in [&format!("join {invite}"), "faucet 100", "deposit 100"] {
        shell.wallet("alice", command).unwrap();
    }
    let token = shell.wallet("alice", "send 30").unwrap()["token"].as_str().unwrap().to_owned();
    shell.wallet("bob", &format!("join {invite}")).unwrap();
    shell.wallet("bob", &format!("receive {token}")).unwrap();
    assert!(shell.fail(&dev).contains("running already"));

    kill_process(Pid::from_child(&first.0), Signal::INT).unwrap();
    assert!(first.succeeds());
    assert!(addresses.iter().all(|address| TcpStream::connect(address).is_err()));
    assert!(shell.fail("dev --guardians 5").contains("has 4 guardians"));

    let (second, same_invite, _) = shell.dev("dev");
    assert_eq!(same_invite, invite);
    assert_eq!(shell.wallet("alice", &format!("receive {token}")), Err(201));

    let address = shell.wallet("bob", "account").unwrap()["address"].as_str().unwrap().to_owned();
    let (head, last) = address.split_at(address.len() - 1);
    let mistyped = format!("{head}{}", if last == "q" { 'p' } else { 'q' });
    assert_eq!(shell.wallet("alice", &format!("redeem 70 --to {mistyped}")), Err(152));
    assert_eq!(shell.wallet("alice", "balance").unwrap()["balance"]["spendable"], 70);
    shell.wallet("alice", &format!("redeem 70 --direct --to {address}")).unwrap();
    assert_eq!(shell.wallet("bob", "account").unwrap()["amount"], 70);

    // After kill -9 nobody is left to stop the others, so they must notice.
    drop(second);
    wait_until(|| addresses.iter().all(|address| TcpStream::connect(address).is_err()));
}

#[test]
fn dev_carries_on_from_a_copy_of_its_folder() {
    let (shell, ports) = (Shell::new(), Ports::drawn(&mut seeds::rng()).unwrap());
    let dev = format!("dev --guardians 4 --folder mint --first-port {}", ports.first() + 1);
    let (mut first, invite, _) = shell.dev(&dev);
    for command in [&format!("join {invite}"), "faucet 100", "deposit 60"] {
        shell.wallet("alice", command).unwrap();
    }
    kill_process(Pid::from_child(&first.0), Signal::INT).unwrap();
    assert!(first.succeeds());

    copy(shell.path("mint"), shell.path("copy"));
    let _second = shell.dev("dev --folder copy");
    for command in ["deposit 40", "redeem 100"] {
        shell.wallet("alice", command).unwrap();
    }
}

#[test]
fn dev_starts_over_after_a_broken_ceremony_and_on_no_other_keys() {
    let (shell, dev) = (Shell::new(), "dev --guardians 4 --folder mint");
    for folder in ["mint/keys", "mint/data/guardian-0"] {
        fs::create_dir_all(shell.path(folder)).unwrap();
    }
    fs::write(shell.path("mint/keys/guardian-0"), "precious").unwrap();
    assert!(shell.fail(dev).contains("must hold no keys"));

    fs::create_dir(shell.path("mint/keys/ceremony")).unwrap();
    fs::write(shell.path("mint/keys/ceremony/identity-0"), "half").unwrap();
    let founder = fs::File::open(shell.path("mint")).unwrap();
    founder.lock().unwrap();
    assert!(shell.fail(dev).contains("a ceremony is on"));
    assert_eq!(fs::read(shell.path("mint/keys/guardian-0")).unwrap(), b"precious");

    founder.unlock().unwrap();
    shell.dev(dev);
}

#[test]
fn federations_of_other_sizes_work_with_f_guardians_dead() {
    for (n, f) in [(5, 1), (6, 1), (10, 3)] {
        let folder = Folder::new();
        let (layout, ports) =
            (Layout::new(folder.path()), Ports::drawn(&mut seeds::rng()).unwrap());
        let mut local = Local::found(PROGRAM.as_ref(), layout, ports, n, |_| ()).unwrap();
        with_new_member(&mut local, async |local, member| {
            (0..f).for_each(|number| local.kill(guardian(number)).unwrap());
            member.reissue(&member.deposit(&[0, 1]).await).await;
        });
    }
}

#[test]
fn a_log_that_cannot_be_written_stops_no_server() {
    with_federation(4, async |local, member| {
        for node in local.nodes() {
            local.kill(node).unwrap();
            fs::remove_file(local.layout().log(node)).unwrap();
            symlink("/dev/full", local.layout().log(node)).unwrap();
        }
        local.start_all().unwrap();
        member.reissue(&member.deposit(&[0]).await).await;
        local.check_running().unwrap();
    });
}

#[test]
fn setup_refuses_addresses_that_cannot_work() {
    let shell = Shell::new();
    for address in ["new.harbor.example.", "a..b", "a-", "0.0.0.0", "10.0.0.256", "10.0.1"] {
        let said = shell.reject(&format!("setup code --name Quay --address {address}"));
        assert!(said.contains("invalid value"), "{said}");
    }
    let unreachable = ["http://0.0.0.0:7410", "http://[::]:7410", "http://a:0", "http://a..b"];
    for url in
        ["reserve.example:7410", "ftp://a", "http://", "http://a?b"].iter().chain(&unreachable)
    {
        let run = format!("setup run --mint A --reserve {},{url}", "00".repeat(32));
        for command in [run, format!("setup invite --gateway {url}")] {
            assert!(shell.reject(&command).contains("expected a URL"), "{command}");
        }
    }
    for address in ["quay.example", "localhost:9", "10.0.0.1", "[::1]:7400"] {
        shell.succeed(&format!("setup code --name Quay --address {address}"));
    }
}

#[test]
fn the_guide_says_what_to_do_about_each_alert() {
    let guide = include_str!("../../../../docs/operator-reference.md");
    let rules = include_str!("../../../../deploy/alerts.yml").lines();
    for alert in rules.filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        let name = format!("`{alert}`");
        let explains = |row: &str| row.split('|').nth(1).is_some_and(|it| it.contains(&name));
        assert!(guide.lines().any(explains), "{alert}");
    }
}

#[test]
fn dev_takes_its_fee_as_a_wallet_would_and_digits_alone_as_the_smallest_amounts() {
    let shell = Shell::new();
    drop(shell.dev("dev --guardians 4 --unit EUR --decimals 2 --note-fee 0.01"));
    let file = std::fs::read(shell.path("harbormint-dev/federation.json")).unwrap();
    let federation: harbormint_protocol::Federation = serde_json::from_slice(&file).unwrap();
    assert_eq!(federation.charter().note_fee.0.0, 1);
    wait_until(|| shell.fail("dev --note-fee 2").contains("founded with a fee of 0.01 EUR"));
    assert!(shell.fail("dev --note-fee 2").contains("The fee is 0.02 EUR for each note"));
}
