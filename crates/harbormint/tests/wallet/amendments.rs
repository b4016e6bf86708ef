//! Operators amend a running mint, and everybody follows from the invite of its first day.

use harbormint_devnet::http;
use harbormint_protocol::GuardianId;

use super::*;

/// What `harbormint amend` says to the operator of guardian `number`.
fn amend(local: &Local, number: u8, arguments: &[&str]) -> String {
    let keys = local.layout().keys(Node::Guardian(GuardianId(number)));
    let output =
        Command::new(PROGRAM).arg("amend").args(arguments).arg("--keys").arg(keys).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Operators 0 to 2 carry a proposal.
pub fn carry(local: &Local, options: &[&str]) {
    let said = amend(local, 0, &[&["propose"], options].concat());
    assert!(said.contains("1 of the 3 approvals"), "{said}");
    let id = said.split_whitespace().last().unwrap();
    assert!(amend(local, 1, &["approve", id]).contains("2 of the 3 approvals"));
    let said = amend(local, 2, &["approve", id]);
    assert!(said.contains("is now in force"), "{said}");
}

/// Waits until the server at `url` shows the amendment with this number.
pub fn wait_for_link(url: &str, number: u64) {
    let is_shown = || {
        let call = http::get(&format!("{url}/amendments/{number}"));
        call.is_ok() || {
            thread::sleep(Duration::from_millis(100));
            false
        }
    };
    assert!((0..3000).any(|_| is_shown()), "{url} does not follow");
}

pub fn restart_with(local: &mut Local, node: Node, options: &[(&str, String)]) {
    local.kill(node).unwrap();
    let line = local.command_line(node);
    for (option, value) in options {
        match line.iter().position(|it| it == option) {
            Some(at) => line[at + 1] = value.into(),
            None => line.extend([option.into(), value.into()]),
        }
    }
    local.start(node).unwrap();
}

/// It never hears of an amendment, and so neither does a wallet that asks only there.
fn deafen_first_gateway(local: &mut Local, folder: &Path) {
    let mut file = serde_json::to_value(local.federation()).unwrap();
    let guardians = file["charter"]["guardians"].as_array_mut().unwrap().iter_mut();
    guardians.for_each(|it| it["url"] = local.url(Node::Gateway(9)).into());
    file["charter"]["reserve"]["url"] = local.url(Node::Gateway(9)).into();
    let path = folder.join("deaf.json");
    fs::write(&path, file.to_string()).unwrap();
    restart_with(local, Node::Gateway(0), &[("--federation", path.display().to_string())]);
}

#[test]
fn a_guardian_the_reserve_and_the_gateway_move_and_an_old_backup_restores() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    let old_invite = Invite::new(local.federation(), vec![local.url(Node::Gateway(0))]);
    let (site, reserve) = (local.ports().guardian(GuardianId(5)), local.ports().gateway(5));
    let (mover, gateway) = (Node::Guardian(GuardianId(3)), local.url(Node::Gateway(1)));

    let name = local.federation().charter().guardians[3].name.clone();
    carry(&local, &["--move-guardian", &name, "--address", &site[0].to_string()]);
    let listen = ["--listen-peers", "--listen-clients", "--listen-http"].into_iter();
    restart_with(&mut local, mover, &Vec::from_iter(listen.zip(site.map(|it| it.to_string()))));
    // From here on nothing is ordered or answered without the guardian that has moved.
    wait_for_link(&format!("http://{}", site[2]), 1);
    local.kill(Node::Guardian(GuardianId(0))).unwrap();

    let (url, old_gateway) = (format!("http://{reserve}"), local.url(Node::Gateway(0)));
    carry(
        &local,
        &["--reserve-url", &url, "--add-gateway", &gateway, "--remove-gateway", &old_gateway],
    );
    restart_with(&mut local, Node::Reserve, &[("--listen", reserve.to_string())]);
    local.start(Node::Gateway(1)).unwrap();
    [&old_gateway, &gateway].into_iter().for_each(|url| wait_for_link(url, 2));

    alice.succeeds("redeem 100");
    assert_eq!(alice.succeeds("account")["amount"], 100);
    let audit = Command::new(PROGRAM).args(["audit", &old_invite.to_string()]).output().unwrap();
    assert!(audit.status.success(), "{audit:?}");
    let (found, balance) = alice.restore(&local, "--direct");
    assert_eq!(balance["spendable"], 900);

    local.kill(Node::Gateway(0)).unwrap();
    let deposit = found.succeeds("deposit 100");
    assert!(
        deposit["balance"]["spendable"] == 1000 && deposit["went_direct"].is_null(),
        "{deposit}"
    );
    let list = amend(&local, 3, &[]);
    assert!(list.contains("Amendment 2 is in force") && list.contains(&url), "{list}");
}

#[test]
fn a_mint_that_winds_down_says_so_takes_no_deposit_and_redeems() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    alice.succeeds("faucet 1000");
    let next = Member::join(&local, folder.path().join("next"));
    deafen_first_gateway(&mut local, folder.path());

    assert!(amend(&local, 3, &["propose", "--wind-down", "Oops"]).contains("Oops"));
    let is_on_dashboard = |guardian| {
        let status = Command::new(PROGRAM).args(["status", &local.url(guardian)]).output().unwrap();
        String::from_utf8_lossy(&status.stdout).contains("\"Oops\". This has 1 of 3 approvals")
    };
    assert!(local.guardians().any(is_on_dashboard));
    amend(&local, 3, &["withdraw"]);
    assert_eq!(amend(&local, 0, &[]), "No amendment waits for approval.\n");
    carry(&local, &["--wind-down", "We close on 30 June.\r\nThank you!"]);

    // The reserve hears of it a moment later. What it has taken until then is credited.
    let deposit = |_| {
        let output = alice.start("deposit 1 --timeout 600").wait_with_output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()
    };
    let credited = (0..1000).map(deposit).take_while(|it| it["error"].is_null()).count();
    local.restart(Node::Reserve).unwrap();
    let refused = deposit(0);
    assert!(refused["error"]["code"] == 608 && refused["winding_down"].is_null(), "{refused}");

    let told = alice.succeeds("balance --direct");
    assert_eq!(told["winding_down"]["notice"], "We close on 30 June. Thank you!");
    assert_eq!(told["balance"]["spendable"], 1000 + credited);
    assert!(alice.says("balance --offline").contains("Thank you!"));
    alice.succeeds(&format!("redeem {}", 1000 + credited));
    assert_eq!(alice.succeeds("account")["amount"], 2000);

    // Any address will do, such as the member's own at the next mint.
    let to = next.succeeds("account")["address"].as_str().unwrap().to_string();
    assert_eq!(alice.succeeds(&format!("transfer all --to {to}"))["operation"]["amount"], 2000);
    assert_eq!([&alice, &next].map(|it| it.succeeds("account --all")["amount"].clone()), [0, 2000]);
}

#[test]
fn a_wallet_whose_only_gateway_is_removed_puts_no_question_to_the_guardians() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let (alice, gateway) = (Member::funded(&local, folder.path()), local.url(Node::Gateway(0)));
    carry(&local, &["--remove-gateway", &gateway, "--wind-down", "Bye"]);
    wait_for_link(&gateway, 1);
    assert!((0..20).any(|_| alice.succeeds("balance")["winding_down"].is_object()));
    local.kill(Node::Gateway(0)).unwrap();
    assert_eq!(alice.exits(1, "check --all --timeout 3")["error"]["code"], 721);
}

#[test]
fn a_first_gateway_hides_no_amendment_from_balance_or_check() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    deafen_first_gateway(&mut local, folder.path());
    local.start(Node::Gateway(2)).unwrap();
    // The second is down.
    let gateways = [0, 1, 2].map(|number| local.url(Node::Gateway(number)));
    let invite = Invite::new(local.federation(), gateways.to_vec());
    let members = ["balance", "check"].map(|command| {
        let member = Member(folder.path().join(command));
        member.succeeds(&format!("join {invite}"));
        (member, command)
    });
    carry(&local, &["--wind-down", "Bye"]);
    wait_for_link(&gateways[2], 1);

    for (member, command) in members {
        let is_told = |_| member.succeeds(command)["winding_down"]["notice"] == "Bye";
        assert!((0..20).any(is_told), "hidden from {command}");
        assert!(member.says("balance --offline").contains("Bye"));
    }
}

#[test]
fn no_payroll_or_shop_pays_an_account_at_a_successors_other_reserve() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [local, next] = folders.each_ref().map(|it| federation(it.path()));
    let alice = Member::funded(&local, folders[0].path());
    let there = Member::join(&next, folders[1].path().join("alice"));
    let (to, file) = (there.succeeds("account")["address"].take(), alice.0.with_extension("csv"));
    let mut shop = harbormint_devnet::LocalShop::new(&local).unwrap();
    shop.restart().unwrap();
    super::shop_server::sell(&shop.api, &alice, "sale", 20);
    let invite = Invite::new(next.federation(), vec![next.url(Node::Gateway(0))]).to_string();
    carry(&local, &["--wind-down", "Bye", "--successor", &invite]);
    wait_for_link(&local.url(Node::Gateway(0)), 1);
    shop.kill();
    for member in [&alice, &Member(shop.folder.join("wallet"))] {
        while member.succeeds("balance")["winding_down"].is_null() {}
    }
    shop.restart().unwrap();

    fs::write(&file, format!("payee,amount\n{to},30\n")).unwrap();
    let refused = alice.exits(1, &format!("pay-many {} --key may", file.display()));
    assert_eq!(refused["error"]["code"], 739);
    let payout = serde_json::json!({ "amount": 20, "to": to });
    let refused =
        super::shop_server::settled(|| shop.api.post("/v1/payouts", Some("all"), &payout));
    assert_eq!(refused["error"]["code"], 739);
}
