//! The commands, used as their help and the README say.

use std::{
    fs,
    io::{BufRead, BufReader},
    net::TcpStream,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::{Child, Command, Output, Stdio},
    thread,
    time::{Duration, Instant},
};

use harbormint_protocol::{Federation, GuardianId, Invite};
use harbormint_testkit::local::Ports;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::harness::{Folder, PATIENCE, PROGRAM, guardian, with_federation};

#[test]
fn the_demo_passes() {
    assert!(Shell::new().succeed("demo").contains("Every check passed"));
}

#[test]
fn dev_stops_everything_and_carries_on_from_its_folder() {
    let (shell, ports) = (Shell::new(), Ports::any().unwrap());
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
fn a_federation_is_founded_and_run_by_hand() {
    let (shell, ports) = (Shell::new(), Ports::any().unwrap());
    let reserve = shell.succeed("reserve --data reserve --print-identity");
    let mut charter =
        format!("ceremony charter --name Harbor --reserve {reserve},http://{}", ports.reserve());
    for number in 0..4 {
        let key = shell.succeed(&format!("ceremony identity {number}/identity"));
        let port = ports.guardian(GuardianId(number))[0].port();
        charter += &format!(" --guardian org{number},{key},localhost,{port}");
    }
    fs::write(shell.path("charter.json"), shell.succeed(&charter)).unwrap();

    let files = |n: u8| format!("--federation {n}/federation.json --keys {n}/keys --data {n}/data");
    let listen = |n: u8| ports.guardian(GuardianId(n));
    let found = |n: u8| {
        let (files, peers) = (files(n), listen(n)[0]);
        format!(
            "ceremony run --charter charter.json --identity {n}/identity --listen {peers} {files}"
        )
    };
    for mut founder in [0, 1, 2, 3].map(|number| shell.start(&found(number), &[])) {
        assert!(founder.succeeds());
    }
    assert_eq!(fs::metadata(shell.path("0/keys")).unwrap().permissions().mode() & 0o777, 0o600);

    // As if guardian 1 had crashed just after saving its keys. It finishes without the others.
    fs::rename(shell.path("1/keys"), shell.path("1/keys.unfinished")).unwrap();
    fs::remove_dir_all(shell.path("1/data")).unwrap();
    shell.succeed(&found(1));
    assert!(shell.fail(&found(1)).contains("its ceremony is over"));

    // Guardian 3 never starts, so each of the three ways to give options has to work.
    let listening = |n: u8| {
        let [peers, clients, http] = listen(n);
        format!("--listen-peers {peers} --listen-clients {clients} --listen-http {http}")
    };
    let config = "federation = '2/federation.json'\nkeys = '2/keys'\ndata = '2/data'\n";
    fs::write(shell.path("typo.toml"), format!("{config}thread = 2")).unwrap();
    assert!(shell.fail("guardian --config typo.toml").contains("no option `thread`"));
    let overridden = "threads = 2\nlisten_http = '192.0.2.1:1'";
    fs::write(shell.path("2.toml"), format!("{config}{overridden}")).unwrap();
    let environment = [
        ("HARBORMINT_FEDERATION", "1/federation.json"),
        ("HARBORMINT_KEYS", "1/keys"),
        ("HARBORMINT_DATA", "1/data"),
    ];
    let _running = [
        shell.start(
            &format!(
                "reserve --data reserve --mint 3/federation.json --listen {}",
                ports.reserve()
            ),
            &[],
        ),
        shell.start(&format!("guardian {} {}", files(0), listening(0)), &[]),
        shell.start(&format!("guardian {}", listening(1)), &environment),
        shell.start(&format!("guardian --config 2.toml {}", listening(2)), &[]),
    ];

    let file = fs::read(shell.path("3/federation.json")).unwrap();
    let invite = Invite::new(&serde_json::from_slice::<Federation>(&file).unwrap(), Vec::new());
    for command in [&format!("join {invite}"), "faucet 9", "deposit 9", "redeem 4"] {
        shell.wallet("carol", command).unwrap();
    }
    assert_eq!(shell.wallet("carol", "balance").unwrap()["balance"]["spendable"], 5);
}

#[test]
fn federations_of_other_sizes_work_with_f_guardians_dead() {
    for (n, f) in [(5, 1), (6, 1), (10, 3)] {
        with_federation(n, async |local, member| {
            (0..f).for_each(|number| local.kill(guardian(number)).unwrap());
            member.reissue(&member.deposit(&[0, 1]).await).await;
        });
    }
}

/// Runs `harbormint` in a folder of its own.
struct Shell(Folder);

/// A process that is killed when this is dropped.
struct Running(Child);

impl Shell {
    fn new() -> Self {
        Self(Folder::new())
    }

    fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(name)
    }

    fn succeed(&self, line: &str) -> String {
        let Output { status, stdout, stderr } = self.command(line).output().unwrap();
        let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert!(status.success(), "{line}\n{stdout}{stderr}");
        stdout.trim().into()
    }

    fn fail(&self, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{line}");
        String::from_utf8(output.stderr).unwrap()
    }

    /// What the wallet prints, or its error number.
    fn wallet(&self, owner: &str, line: &str) -> Result<Value, u64> {
        let line =
            format!("wallet --json --timeout {} --folder {owner} {line}", PATIENCE.as_secs());
        let output = self.command(&line).output().unwrap();
        let json: Value = serde_json::from_slice(&output.stdout).unwrap();
        let code = json["error"]["code"].as_u64();
        assert_eq!(output.status.success(), code.is_none(), "{json}");
        code.map_or(Ok(json), Err)
    }

    fn start(&self, line: &str, environment: &[(&str, &str)]) -> Running {
        let log = fs::File::options().create(true).append(true).open(self.path("log")).unwrap();
        let mut command = self.command(line);
        command.arg("--tethered").stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log);
        Running(command.envs(environment.iter().copied()).spawn().unwrap())
    }

    /// Starts `dev`, and returns its invite code and the HTTP address of each process.
    fn dev(&self, line: &str) -> (Running, String, Vec<String>) {
        let (mut dev, mut addresses) = (self.start(line, &[]), Vec::new());
        let lines = BufReader::new(dev.0.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        let mut words =
            lines.flat_map(|line| line.split(' ').map(String::from).collect::<Vec<_>>());
        let invite = words.find(|word| {
            addresses.extend(word.strip_prefix("http://").map(String::from));
            word.starts_with("hminvite1")
        });
        assert_eq!(addresses.len(), 6);
        (dev, invite.unwrap(), addresses)
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(line.split(' ')).current_dir(self.0.path());
        command
    }
}

impl Running {
    fn succeeds(&mut self) -> bool {
        // `wait` would close its standard input, which a tethered process takes as a call to exit.
        let _tether = self.0.stdin.take();
        self.0.wait().unwrap().success()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn wait_until(holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "it never happened");
        thread::sleep(Duration::from_millis(20));
    }
}
