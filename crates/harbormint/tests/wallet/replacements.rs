//! Guardians are replaced, by the steps in the guide, while members go on paying.

mod moves;

use std::{
    io::{BufRead, BufReader},
    os::unix::fs::PermissionsExt,
    path::PathBuf,
};

use harbormint_devnet::http;
use harbormint_ledger::Replacement;
use harbormint_protocol::{Change, GuardianId, decode};
use harbormint_wallet::{Network, Progress, Seed, Wallet};

use super::{amendments::wait_for_link, *};

/// A running `harbormint setup join`, or the guardian that it has become.
pub struct Newcomer(pub Child);

impl Newcomer {
    pub fn stop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

impl Drop for Newcomer {
    fn drop(&mut self) {
        self.stop();
    }
}

pub fn guardian_in(local: &Local, (home, site): (&Path, usize), words: &[&str]) -> Newcomer {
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
pub fn pages(local: &Local, site: usize) -> String {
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

/// A mint whose guardians come and go, each with the ports and the run folder of a site of its own.
pub struct Changing<'a> {
    pub local: Local,
    pub folder: &'a Path,
    pub invite: String,
    /// Each guardian's name, key file and site, in the order in which they came.
    pub roster: Vec<(String, PathBuf, usize)>,
    pub newcomers: Vec<Newcomer>,
    /// It has followed every amendment.
    pub known: harbormint_protocol::Federation,
}

impl<'a> Changing<'a> {
    pub fn found(folder: &'a Path) -> Self {
        let local = federation(folder);
        let (known, gateway) = (local.federation().clone(), local.url(Node::Gateway(0)));
        let founders = local.guardians().zip(known.guardians()).enumerate();
        let founder = |(site, (node, it)): (_, (_, &harbormint_protocol::Guardian))| {
            (it.name.clone(), local.layout().keys(node), site)
        };
        let (roster, invite) =
            (founders.map(founder).collect(), Invite::new(&known, vec![gateway]));
        Self { local, folder, invite: invite.to_string(), roster, newcomers: Vec::new(), known }
    }

    pub fn change(&mut self, leaver: Option<usize>, has_newcomer: bool) {
        self.order(leaver, has_newcomer, "--notice=14days");
        self.wait(|it| matches!(it, Change::AnnounceKeyset(..)));
    }

    /// Goes through the guide, up to the operators' approvals.
    fn order(&mut self, leaver: Option<usize>, has_newcomer: bool, notice: &str) {
        let leaver = leaver.map(|it| self.roster.remove(it).0);
        let (site, operators) = (4 + self.newcomers.len(), self.roster.clone());
        let code = has_newcomer.then(|| {
            let (name, home) = (format!("New {site}"), self.folder.join(format!("site-{site}")));
            let address = self.local.ports().guardian(GuardianId(site as u8))[0].to_string();
            let mut words =
                vec!["setup", "join", &self.invite, "--name", &name, "--address", &address];
            words.extend(leaver.iter().flat_map(|it| ["--replace", it]));
            let mut newcomer = guardian_in(&self.local, (&home, site), &words);
            let code = BufReader::new(newcomer.0.stdout.take().unwrap()).lines().next();
            self.newcomers.push(newcomer);
            self.roster.push((name, home.join("keys"), site));
            code.unwrap().unwrap()
        });
        let options = match (&leaver, &code) {
            (Some(leaver), Some(code)) => vec!["--replace-guardian", leaver, "--with", code],
            (Some(leaver), None) => vec!["--remove-guardian", leaver],
            (None, code) => vec!["--add-guardian", code.as_ref().unwrap()],
        };
        for (_, keys, _) in &operators[..self.known.t()] {
            let mut amend = Command::new(PROGRAM);
            amend.args(["amend", "propose", notice, "--overlap=0s", "--keys"]).arg(keys);
            let output = amend.args(&options).output().unwrap();
            assert!(output.status.success(), "{output:?}");
        }
    }

    /// Follows the links up to the one that `is_last`, and waits until all guardians are ready.
    pub fn wait(&mut self, is_last: impl Fn(&Change) -> bool) {
        let gateway = self.local.url(Node::Gateway(0));
        for number in self.known.amendments().0.len() + 1.. {
            wait_for_link(&gateway, number as u64);
            let link = http::get(&format!("{gateway}/amendments/{number}")).unwrap();
            self.known.follow(&[decode(&link).unwrap()]);
            if self.known.amendments().changes().next_back().is_some_and(&is_last) {
                break;
            }
        }
        assert_eq!(self.known.n(), self.roster.len());
        for (.., site) in &self.roster {
            wait_for_page(&format!("{}/ready", pages(&self.local, *site)), |_| true);
        }
    }
}

#[test]
fn four_grow_to_seven_and_outlive_their_founders_and_then_shrink() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let alice = Member::funded(&mint.local, folder.path());
    let [bob, sleeper] =
        ["bob", "sleeper"].map(|it| Member::join(&mint.local, folder.path().join(it)));
    sleeper.succeeds(&format!("receive {}", alice.token("send 200")));
    let old_token = alice.token("send 100");
    let use_the_reserve = || ["redeem 10", "deposit 10"].map(|it| alice.succeeds(it));

    // The first step's keys come into use, so later steps reshare two keysets.
    mint.order(None, true, "--notice=0s");
    mint.wait(|it| matches!(it, Change::RetireBefore(_)));
    use_the_reserve();
    mint.change(None, true);

    // From their next starts, two founders have `peers` as the federation file lists them.
    let [first, second, third] = [0, 1, 2].map(|it| Node::Guardian(GuardianId(it)));
    let founders = mint.known.charter().guardians.iter().map(|it| &*it.peer_address);
    let peers = format!("--peers={}", Vec::from_iter(founders).join(","));
    for node in [first, third] {
        mint.local.command_line(node).push(peers.clone().into());
    }

    // While a guardian that stays is away, the old roster serves.
    mint.local.kill(third).unwrap();
    mint.order(None, true, "--notice=14days");
    use_the_reserve();
    mint.local.start(third).unwrap();
    mint.wait(|it| matches!(it, Change::AnnounceKeyset(..)));

    // Seven bear two faults. One founder comes back from its key file alone, and the reserve from its disk.
    for node in [first, second, Node::Reserve] {
        mint.local.kill(node).unwrap();
    }
    mint.local.start(Node::Reserve).unwrap();
    use_the_reserve();
    fs::remove_dir_all(mint.local.layout().data(first)).unwrap();
    mint.local.start(first).unwrap();
    wait_for_page(&format!("{}/ready", pages(&mint.local, 0)), |_| true);

    // The second founder is still dead, so it leaves first.
    for leaver in [1, 0, 0, 0] {
        mint.change(Some(leaver), true);
    }
    let leaver = mint.roster[0].0.clone();
    mint.change(Some(0), false);
    use_the_reserve();

    // Another guardian may have its number now.
    let links = &mint.known.amendments().0;
    let listed = Vec::from_iter(links.iter().flat_map(|it| it.amendment.in_words(&mint.known)));
    assert!(listed.iter().any(|it| it.starts_with(&format!("{leaver} is to leave"))), "{listed:?}");
    assert!(listed.contains(&format!("{leaver} has left")), "{listed:?}");

    assert_eq!(bob.succeeds(&format!("receive {old_token}"))["balance"]["spendable"], 100);
    let again = format!("receive {old_token} --direct --timeout 600");
    assert_eq!(alice.exits(1, &again)["error"]["code"], 201);
    let gateway = format!("--gateway={}", mint.local.url(Node::Gateway(0)));
    assert_eq!(sleeper.restore(&mint.local, &gateway).1["spendable"], 200);
    let audit = Command::new(PROGRAM).args(["audit", &mint.invite]).output().unwrap();
    assert!(audit.status.success(), "{audit:?}");
}

#[test]
fn a_call_straight_to_the_guardians_is_answered_by_a_roster_that_its_wallet_has_not_heard_of() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let token = Member::funded(&mint.local, folder.path()).token("send 100").parse().unwrap();
    let (home, seed) = (folder.path().join("bob"), Seed::random(&mut harbormint_seeds::rng()));
    let mut bob = Wallet::join(&home, &mint.known, &[], &seed).unwrap();
    mint.change(None, true);

    // Only the guardians' statements can tell it, since nothing here asks for amendments.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let network =
        Network::over(bob.federation(), &[], &Default::default(), Duration::from_secs(300));
    let received = runtime.block_on(bob.receive(&network, &token)).unwrap();
    assert!(matches!(received, Progress::Done(_)), "{received}");
}

#[test]
fn a_newcomer_on_a_machine_with_the_package_leaves_its_unit_all_that_it_needs() {
    let folder = tempfile::tempdir().unwrap();
    let mint = Changing::found(folder.path());
    let home = folder.path().join("newcomer");
    fs::create_dir(&home).unwrap();
    let options = include_str!("../../../../deploy/config/guardian.toml");
    let options = options.replace("/etc/harbormint", ".").replace("/var/lib/harbormint", ".");
    fs::write(home.join("guardian.toml"), options).unwrap();
    // In place of systemd, this reads the unit's files as its start would.
    let script =
        "#!/bin/sh\necho $* >> units; exec $PROGRAM guardian --check --config guardian.toml";
    fs::write(home.join("systemctl"), script).unwrap();
    fs::set_permissions(home.join("systemctl"), fs::Permissions::from_mode(0o755)).unwrap();

    let address = mint.local.ports().guardian(GuardianId(4))[0].to_string();
    let mut join = Command::new(PROGRAM);
    join.args(["setup", "join", &mint.invite, "--service", "--name=New", "--address", &address]);
    join.arg("--config-folder=.").current_dir(&home).env("PATH", &home).env("PROGRAM", PROGRAM);
    let mut newcomer = Newcomer(join.stdout(Stdio::piped()).spawn().unwrap());
    let mut said = BufReader::new(newcomer.0.stdout.take().unwrap()).lines();
    let code = said.next().unwrap().unwrap();
    for (_, keys, _) in &mint.roster[..3] {
        let mut amend = Command::new(PROGRAM);
        amend.args(["amend", "propose", "--add-guardian", &code, "--keys"]).arg(keys);
        assert!(amend.output().unwrap().status.success());
    }
    assert!(newcomer.0.wait().unwrap().success());
    let units = fs::read_to_string(home.join("units")).unwrap();
    assert!(units.ends_with("restart harbormint-guardian\n"), "{units}");
}
