//! Guardians are replaced, by the steps in the guide, while members go on paying.

use std::{
    io::{BufRead, BufReader},
    path::PathBuf,
};

use harbormint_devnet::http;
use harbormint_ledger::Replacement;
use harbormint_protocol::{GuardianId, decode};

use super::{amendments::wait_for_link, *};

/// A running `harbormint setup join`, or the guardian that it has become.
struct Newcomer(Child);

impl Drop for Newcomer {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn guardian_in(local: &Local, (home, site): (&Path, usize), words: &[&str]) -> Newcomer {
    fs::create_dir_all(home).unwrap();
    let log = fs::File::options().create(true).append(true).open(home.join("log")).unwrap();
    let mut command = Command::new(PROGRAM);
    command.args(words).args(["--keys=keys", "--data=data", "--threads=2"]).current_dir(home);
    // Every run of a test founds the same mint, so the usual folder would have another run's file.
    let run_folder = local.run_folder(Node::Guardian(GuardianId(site as u8)));
    command.envs(run_folder.map(|folder| ("HARBORMINT_RUN", folder)));
    Newcomer(command.stdout(Stdio::piped()).stderr(log).spawn().unwrap())
}

/// Where the guardian with the ports of this `site` serves its pages.
fn pages(local: &Local, site: usize) -> String {
    format!("http://{}", local.ports().guardian(GuardianId(site as u8))[2])
}

fn wait_for_page(url: &str, is_so: impl Fn(&[u8]) -> bool) {
    let is_shown = |_| {
        thread::sleep(Duration::from_millis(100));
        http::get(url).is_ok_and(|body| is_so(&body))
    };
    assert!((0..3000).any(is_shown), "{url}");
}

fn start_joining(local: &Local, invite: &str, home: &Path, seat: usize, site: usize) -> Newcomer {
    let leaver = &local.federation().guardians()[seat].name;
    let address = format!("--address={}", local.ports().guardian(GuardianId(site as u8))[0]);
    let name = format!("--name=New {site}");
    guardian_in(
        local,
        (home, site),
        &["setup", "join", invite, "--replace", leaver, &name, &address],
    )
}

/// Step 1 of the guide. Returns the newcomer's code too.
fn join(local: &Local, invite: &str, home: &Path, seat: usize, site: usize) -> (Newcomer, String) {
    let mut newcomer = start_joining(local, invite, home, seat, site);
    let code = BufReader::new(newcomer.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    (newcomer, code)
}

/// Step 4, by all operators but the leaver's.
fn order(local: &Local, key_files: &[PathBuf], seat: usize, code: &str) {
    let leaver = &local.federation().guardians()[seat].name;
    for (_, keys) in key_files.iter().enumerate().filter(|(operator, _)| *operator != seat) {
        let mut amend = Command::new(PROGRAM);
        amend.args(["amend", "propose", "--notice=0s", "--overlap=0s", "--keys"]).arg(keys);
        let output = amend.args(["--replace-guardian", leaver, "--with", code]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

#[test]
fn the_old_roster_serves_while_a_newcomer_stays_away_or_stops_half_way() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let (alice, bob) =
        (Member::funded(&local, folder.path()), Member::join(&local, folder.path().join("bob")));
    let pay = || bob.succeeds(&format!("receive {}", alice.token("send 10")));
    let gateway = local.url(Node::Gateway(0));
    let invite = Invite::new(local.federation(), vec![gateway.clone()]).to_string();
    let key_files = Vec::from_iter(local.guardians().map(|it| local.layout().keys(it)));
    let [absent, second] = ["absent", "second"].map(|name| folder.path().join(name));
    let (other, leaver) = (Node::Guardian(GuardianId(0)), Node::Guardian(GuardianId(3)));

    let on_reserve = |order: &str, data: &Path| {
        let mut command = Command::new(PROGRAM);
        command.args(["reserve", order, "backup", "--data"]).arg(data).current_dir(folder.path());
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    on_reserve("backup", &local.layout().data(Node::Reserve));

    // Its first try cannot write the key file.
    fs::create_dir_all(&absent).unwrap();
    let mut first_try = Command::new(PROGRAM);
    first_try.args(["setup", "join", &invite, "--name=New", "--address=a.example", "--replace"]);
    first_try.args([
        &local.federation().guardians()[3].name,
        "--keys=/dev/null/keys",
        "--data=data",
    ]);
    assert!(!first_try.current_dir(&absent).output().unwrap().status.success());

    let (_, code) = join(&local, &invite, &absent, 3, 4);
    order(&local, &key_files, 3, &code);
    // The mint now needs the leaver.
    local.kill(other).unwrap();
    pay();
    local.start(other).unwrap();
    wait_for_page(&format!("{}/ready", local.url(other)), |_| true);

    // Without the reserve, the second gets its shares and goes no further.
    let (newcomer, code) = join(&local, &invite, &second, 3, 5);
    local.kill(Node::Reserve).unwrap();
    order(&local, &key_files, 3, &code);
    let is_answered = |page: &[u8]| decode::<Replacement>(page).unwrap().is_answered();
    wait_for_page(&format!("{}/replacement", local.url(leaver)), is_answered);
    drop(newcomer);
    pay();
    assert!(!start_joining(&local, &invite, &absent, 3, 4).0.wait().unwrap().success());
    assert!(
        fs::read_to_string(absent.join("log")).unwrap().contains("called this replacement off")
    );

    local.start(Node::Reserve).unwrap();
    let _newcomer = start_joining(&local, &invite, &second, 3, 5);
    wait_for_page(&format!("{}/ready", pages(&local, 5)), |_| true);
    // The mint now needs the newcomer.
    local.kill(other).unwrap();
    assert_eq!(pay()["balance"]["spendable"], 30);

    // So does a restore of the reserve, whose backup has never heard of it.
    local.kill(leaver).ok();
    local.kill(Node::Reserve).unwrap();
    on_reserve("restore", &folder.path().join("restored"));
}

#[test]
fn all_guardians_are_replaced_in_turn_and_the_first_days_money_is_good() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let (alice, bob) =
        (Member::funded(&local, folder.path()), Member::join(&local, folder.path().join("bob")));
    let sleeper = Member::join(&local, folder.path().join("sleeper"));
    sleeper.succeeds(&format!("receive {}", alice.token("send 200")));
    let old_token = alice.token("send 100");
    let gateway = local.url(Node::Gateway(0));
    let invite = Invite::new(local.federation(), vec![gateway.clone()]).to_string();
    let mut key_files = Vec::from_iter(local.guardians().map(|it| local.layout().keys(it)));
    let home = |seat: usize| folder.path().join(format!("newcomer-{seat}"));

    let mut newcomers = Vec::new();
    for (seat, leaver) in local.guardians().enumerate() {
        // Every other leaver gives no help.
        if seat % 2 == 0 {
            local.kill(leaver).unwrap();
        }
        let (newcomer, code) = join(&local, &invite, &home(seat), seat, 4 + seat);
        newcomers.push(newcomer);
        key_files[seat] = home(seat).join("keys");
        order(&local, &key_files, seat, &code);
        alice.succeeds("redeem 10");
        for url in [&gateway, &pages(&local, 4 + seat)] {
            wait_for_link(url, 5 * (seat as u64 + 1));
        }
        alice.succeeds("deposit 10");
    }

    // One comes back from its key file alone, and is then needed.
    drop(newcomers.remove(0));
    fs::remove_dir_all(home(0).join("data")).unwrap();
    newcomers.push(guardian_in(&local, (&home(0), 4), &["guardian"]));
    let ready = format!("{}/ready", pages(&local, 4));
    wait_for_page(&ready, |_| true);
    drop(newcomers.remove(0));

    assert_eq!(bob.succeeds(&format!("receive {old_token}"))["balance"]["spendable"], 100);
    assert_eq!(alice.exits(1, &format!("receive {old_token} --timeout 600"))["error"]["code"], 201);
    assert_eq!(sleeper.restore(&local, &format!("--gateway={gateway}")).1["spendable"], 200);
    let audit = Command::new(PROGRAM).args(["audit", &invite]).output().unwrap();
    assert!(audit.status.success(), "{audit:?}");
}
