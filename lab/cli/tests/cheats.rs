//! Guardians and gateways that cheat, as real processes, and the proofs that they leave.

#![allow(clippy::unwrap_used, reason = "all of this is a test")]

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use harbormint_client::gateway::Gateway;
use harbormint_protocol::{Amount, Charter, GuardianId, Invite};
use harbormint_reserve::HttpReserve;
use harbormint_seeds as seeds;
use harbormint_testkit::{
    attackers::{Attack, GatewayLie, LyingGateway},
    local::{Cheats, Layout, Local, Node, companion, seeded},
};
use harbormint_wallet::{Destination, Network, Progress, Seed, Wallet};

const CHEAT: GuardianId = GuardianId(2);
const JUDGE: Node = Node::Guardian(GuardianId(0));
/// It is there to end a hang, not to judge speed.
const PATIENCE: Duration = Duration::from_secs(300);

#[test]
fn a_liar_is_named_through_a_gateway_and_the_proofs_hold_offline() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let run = |arguments: &str| harbormint(folder.path(), arguments);
    let invite = Invite::new(local.federation(), vec![local.url(Node::Gateway(0))]);
    // A proof grows with its request, and a slow gateway may yet ask the cheat about this one.
    for arguments in [&format!("join {invite}"), "faucet 1000", "deposit 1"] {
        run(&format!("wallet {arguments} --timeout 600")).unwrap();
    }
    assert_eq!(local.get(JUDGE, "/proofs").unwrap(), "[]");

    local.cheat(CHEAT, &[(Attack::BadShares, 1.0), (Attack::ForgedBatches, 0.1)].into()).unwrap();
    let is_named = |guardian| {
        let proofs = local.get(Node::Guardian(GuardianId(guardian)), "/proofs").unwrap();
        proofs.contains("bad_share") && proofs.contains("invalid_batch")
    };
    until(|| {
        run("wallet deposit 1 --timeout 600").map(|_| [0, 1, 3].into_iter().all(is_named)).unwrap()
    });
    until(|| local.deeds(CHEAT).unwrap().len() == 2);
    let metrics = local.get(JUDGE, "/metrics").unwrap();
    assert!(metrics.contains(r#"convictions{guardian="2",offence="bad_share"} 1"#));
    assert!(local.get(JUDGE, "/status").unwrap().contains(r#""convicted":[2]"#));
    assert_alerts_name_real_metrics(&(metrics + &local.get(Node::Gateway(0), "/metrics").unwrap()));
    let status = run(&format!("status {}", local.url(JUDGE))).unwrap();
    assert!(status.contains("guardian-2 signed for a share that its key did not make"), "{status}");
    let log = fs::read_to_string(local.layout().log(JUDGE)).unwrap();
    assert!(log.contains("a guardian has cheated guardian=2"), "{log}");

    local.cheat(CHEAT, &[].into()).unwrap();
    for (node, to) in [(JUDGE, "guardian"), (Node::Gateway(0), "gateway")] {
        run(&format!("proof fetch {} --to {to}", local.url(node))).unwrap();
    }
    local.nodes().for_each(|node| local.kill(node).unwrap());

    let files = [
        "guardian/guardian-2-invalid_batch",
        "guardian/guardian-2-bad_share",
        "gateway/guardian-2-bad_share",
    ];
    for file in files.map(|name| format!("{name}.proof")) {
        assert!(run(&format!("proof verify {file}")).unwrap().starts_with("Guardian 2 "));
        let mut bytes = fs::read(folder.path().join(&file)).unwrap();
        assert!(bytes.len() < 2048, "{file} has {} bytes", bytes.len());
        bytes[40] ^= 1;
        fs::write(folder.path().join("doctored"), bytes).unwrap();
        assert!(run("proof verify doctored").unwrap_err().contains("proves nothing"));
    }
}

/// Guardian 3 gets the cheat's number when guardian 0 leaves. Both proofs are about a rotated keyset.
#[test]
fn proofs_outlast_a_restart_a_renumbering_and_a_second_cheat_with_the_same_number() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = seeded(&program(), Layout::new(folder.path().join("mint")), 5, |_| ()).unwrap();
    let (second, judge) = (GuardianId(3), Node::Guardian(GuardianId(1)));
    [CHEAT, second].into_iter().for_each(|it| local.corrupt(it));
    local.start_all().unwrap();
    let run = |arguments: &str| harbormint(folder.path(), arguments).unwrap();
    let invite = Invite::new(local.federation(), vec![local.url(Node::Gateway(0))]);
    run(&format!("wallet join {invite}"));
    run("wallet faucet 10000");

    let amend = |local: &Local, options: &str, last: &str| {
        let keys = |operator| local.layout().keys(Node::Guardian(GuardianId(operator)));
        for operator in 1..5 {
            run(&format!("amend propose {options} --keys {}", keys(operator).display()));
        }
        let list = format!("amend list --keys {}", keys(1).display());
        until(|| harbormint(folder.path(), &list).is_ok_and(|it| it.contains(last)));
    };
    let has_convicted = |local: &Local, seats: &[u8]| {
        local.status(judge).is_ok_and(|it| it.convicted.iter().map(|it| it.0).eq(seats.to_vec()))
    };
    let cheat = |local: &Local, cheat, seats: &[u8]| {
        local.cheat(cheat, &[(Attack::BadShares, 1.0)].into()).unwrap();
        until(|| !run("wallet deposit 1 --timeout 600").is_empty() && has_convicted(local, seats));
        local.cheat(cheat, &[].into()).unwrap();
    };
    // A gateway would show its proofs again.
    let restart = |local: &mut Local, files, seats: &[u8]| {
        let proofs = local.layout().data(judge).join("proofs");
        let is_whole = |it: &fs::DirEntry| it.metadata().is_ok_and(|it| it.len() > 200);
        until(|| {
            fs::read_dir(&proofs).is_ok_and(|it| it.flatten().filter(is_whole).count() >= files)
        });
        local.restart(Node::Gateway(0)).unwrap();
        local.restart(judge).unwrap();
        until(|| has_convicted(local, seats));
    };

    amend(&local, "--rotate-keys --notice 0s --overlap 0s", "retired");
    cheat(&local, CHEAT, &[2]);
    restart(&mut local, 1, &[2]);
    local.wait_until_ready(judge).unwrap();
    amend(&local, "--remove-guardian guardian-0", "has left");
    until(|| has_convicted(&local, &[1]));
    cheat(&local, second, &[1, 2]);
    restart(&mut local, 2, &[1, 2]);

    run(&format!("proof fetch {}", local.url(judge)));
    let verify = "proof verify guardian-2-bad_share.proof";
    assert!(run(verify).contains("bad_share"));
    fs::remove_file(folder.path().join("amendments")).unwrap();
    let said = harbormint(folder.path(), verify).unwrap_err();
    assert!(said.contains("cannot be judged without the later amendments"), "{said}");
}

#[test]
fn a_wallet_with_no_gateway_gets_valid_notes_and_names_the_liar() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let run =
        |arguments: &str| harbormint(folder.path(), &format!("wallet {arguments} --timeout 600"));
    run(&format!("join {}", Invite::new(local.federation(), Vec::new()))).unwrap();
    run("faucet 1000").unwrap();
    local.kill(Node::Gateway(0)).unwrap();

    local.cheat(CHEAT, &[(Attack::CancellingShares, 1.0)].into()).unwrap();
    let is_named = || local.get(JUDGE, "/status").unwrap().contains(r#""convicted":[2]"#);
    until(|| run("deposit 7 --direct").map(|_| is_named()).unwrap());
    run("redeem 7 --direct").unwrap();
}

#[test]
fn a_false_checkpoint_is_a_proof_that_holds_offline() {
    let folder = tempfile::tempdir().unwrap();
    let layout = Layout::new(folder.path().join("mint"));
    let short_epochs = |charter: &mut Charter| charter.epochs.blocks_max = 1;
    let mut local = seeded(&program(), layout, 4, short_epochs).unwrap();
    local.corrupt(CHEAT);
    local.start_all().unwrap();
    let run = |arguments: &str| harbormint(folder.path(), arguments);
    local.cheat(CHEAT, &[(Attack::BadCheckpoints, 1.0)].into()).unwrap();
    until(|| local.get(JUDGE, "/proofs").unwrap().contains("false_checkpoint"));
    run(&format!("proof fetch {}", local.url(JUDGE))).unwrap();

    local.nodes().for_each(|node| local.kill(node).unwrap());
    let verdict = run("proof verify guardian-2-false_checkpoint.proof").unwrap();
    assert!(verdict.starts_with("Guardian 2 ") && verdict.contains("checkpoint"), "{verdict}");
}

#[tokio::test]
async fn a_lying_gateway_only_delays_a_wallet() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let federation = Arc::new(local.federation().clone());
    let gateway = || LyingGateway::new(Gateway::new(&local.url(Node::Gateway(0))).unwrap());
    let network = |routes, timeout| {
        Network::new(federation.clone(), routes, HttpReserve::new(&federation, None), timeout)
    };
    let seed = Seed::random(&mut seeds::rng());
    let mut wallet = Wallet::join(&folder.path().join("wallet"), &federation, &[], &seed).unwrap();
    let liar = gateway();
    let honest = network(vec![liar.clone()], PATIENCE);
    assert!(matches!(wallet.faucet(&honest, Amount(1000)).await.unwrap(), Progress::Done(_)));
    assert!(matches!(wallet.deposit(&honest, Amount(500)).await.unwrap(), Progress::Done(_)));

    let mut balance = 500;
    for lie in GatewayLie::ALL {
        // A wallet prefers the route that last answered, so each call starts afresh at the liar.
        let both = || network(vec![liar.clone(), gateway()], PATIENCE);
        liar.turn_on(lie, 1.0);
        assert!(matches!(wallet.deposit(&both(), Amount(30)).await.unwrap(), Progress::Done(_)));
        wallet.check_all(&both()).await.unwrap();

        // With nowhere else to go, it gives up for now and loses nothing.
        let (told, alone) = (liar.lies_told(), network(vec![liar.clone()], Duration::from_secs(1)));
        let redeemed =
            wallet.redeem(&alone, Amount(7), Destination::Account(wallet.address().0)).await;
        assert!(matches!(redeemed, Ok(Progress::Pending { .. })), "{lie:?}");
        while liar.lies_told() == told {
            drop(wallet.resume(&alone).await);
        }
        assert_eq!(wallet.pending().unwrap().len(), 1);
        wallet.resume(&both()).await.unwrap();
        balance += 30 - 7;
        assert_eq!(wallet.balance().unwrap().spendable, Amount(balance), "{lie:?}");
    }
    assert_eq!(
        honest.reserve_balances(&[wallet.address()]).await.unwrap(),
        [Amount(1000 - balance)]
    );
}

/// A rule with a mistyped name never fires. Some metrics appear only with traffic and a conviction.
fn assert_alerts_name_real_metrics(metrics: &str) {
    let rules = include_str!("../../../deploy/alerts.yml");
    // A shop's are checked with the federation's tests.
    let (rules, _) = rules.split_once("- name: harbormint-shop").unwrap();
    let expressions = rules.lines().filter_map(|line| line.trim().strip_prefix("expr:"));
    let words = expressions.flat_map(|it| it.split(|c: char| !c.is_alphanumeric() && c != '_'));
    let others = [
        "histogram_quantile",
        "max_over_time",
        "predict_linear",
        // Only a server with a certificate has it.
        "harbormint_tls_expiry_timestamp_seconds",
        // Only `serve` has it. The federation's tests of certificates read it there.
        "harbormint_tls_renewal_failing",
        "turned_away",
        "no_payout_room",
        "not_live",
    ];
    let names: Vec<_> = words.filter(|word| word.contains('_') && !others.contains(word)).collect();
    assert!(!names.is_empty());
    for series in [r#"_obstacle{reason="not_live"}"#, r#"_outage{reason="unknown"}"#] {
        assert!(metrics.contains(series), "{series}");
    }
    for name in names {
        assert!(metrics.lines().any(|line| line.split(['{', ' ']).next() == Some(name)), "{name}");
    }
}

fn program() -> PathBuf {
    companion(Path::new(env!("CARGO_BIN_EXE_harbormint-lab")), "harbormint").unwrap()
}

fn federation(folder: &Path) -> Local {
    let layout = Layout::new(folder.join("mint"));
    let mut local = seeded(&program(), layout, 4, |_| ()).unwrap();
    local.corrupt(CHEAT);
    local.start_all().unwrap();
    local
}

/// What the command printed, or what it complained of.
fn harbormint(folder: &Path, arguments: &str) -> Result<String, String> {
    let mut command = Command::new(program());
    command.env("HARBORMINT_WALLET", "wallet").env("HARBORMINT_FEDERATION", "mint/federation.json");
    let output = command.args(arguments.split(' ')).current_dir(folder).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

fn until(mut is_done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !is_done() {
        assert!(start.elapsed() < PATIENCE);
        thread::sleep(Duration::from_millis(300));
    }
}
