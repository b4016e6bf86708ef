//! A federation that is founded and kept by hand, as the manual says.

use std::{
    collections::BTreeSet,
    fs::{self, Permissions},
    io::Read,
    os::unix::fs::PermissionsExt,
};

use harbormint_devnet::http;
use harbormint_guardian_server::secrets;
use harbormint_protocol::{Federation, GuardianCode, GuardianId};
use harbormint_seeds as seeds;
use harbormint_testkit::local::Ports;

use crate::{
    preload::preloadable,
    shell::{Running, Shell, wait_until},
};

const PASSPHRASE: &str = "--passphrase-file passphrase";

#[test]
fn a_founder_that_was_killed_while_saving_leaves_no_second_copy_of_its_keys() {
    let founders = Founders::new();
    let shell = &founders.shell;
    let disk = preloadable(&shell.path(""), include_str!("../wallet/syncs.c"));
    let line = |n| format!("{} {}", founders.run(n), founders.terms("A"));
    let names = |folder| {
        let files = fs::read_dir(shell.path(folder)).unwrap();
        BTreeSet::from_iter(files.map(|it| it.unwrap().file_name()))
    };
    let mut running = Vec::from([0, 2, 3].map(|n| shell.start(&line(n), &[])));
    // The syncs of a probe, of the charter, and of the key file.
    for sync in ["1", "4", "6"] {
        let fault = [("LD_PRELOAD", disk.to_str().unwrap()), ("DIE_AT_SYNC", sync)];
        assert!(!shell.start(&line(1), &fault).succeeds());
    }
    let holds_keys = |name| secrets::read_keys(&shell.path("1").join(name), None).is_ok();
    assert!(names("1").into_iter().any(holds_keys) && !shell.path("1/keys.unfinished").exists());
    running.push(shell.start(&line(1), &[]));
    assert!(running.iter_mut().all(Running::succeeds));
    assert_eq!(names("1"), names("2"));
}

#[test]
fn a_federation_is_founded_run_rebuilt_and_moved_by_hand() {
    let founders = Founders::new();
    let Founders { shell, ports, .. } = &founders;

    let undecided = founders.terms("A").replace("--note-fee 0 ", "");
    assert!(shell.fail(&format!("{} {undecided}", founders.run(0))).contains("agree on a fee"));

    // Guardian 3 is late. Guardian 2 restarts meanwhile, and need not be given the codes again.
    let found = |n: u8| shell.start(&format!("{} {}", founders.run(n), founders.terms("A")), &[]);
    let mut running = Vec::from([0, 1, 2].map(found));
    wait_until(|| {
        let log = shell.log();
        let is_for_org3 = |line: &&str| line.ends_with("(org3)") && !line.contains(',');
        log.lines().filter(is_for_org3).count() >= 3
    });
    running.pop();
    running.extend([shell.start(&founders.run(2), &[]), found(3)]);
    let printed: Vec<_> = running.into_iter().map(output).collect();
    let fingerprint = founders.federation().fingerprint().to_string();
    assert!(printed.iter().all(|text| text.contains(&fingerprint)), "{printed:?}");
    for keys in ["0/keys", "1/keys"] {
        assert_eq!(fs::metadata(shell.path(keys)).unwrap().permissions().mode() & 0o777, 0o600);
    }
    assert!(!shell.path("0/identity").exists());

    // As if guardian 1 had crashed just after signing. It finishes without the others.
    fs::rename(shell.path("1/keys"), shell.path("1/keys.unfinished")).unwrap();
    fs::remove_dir_all(shell.path("1/data")).unwrap();
    fs::remove_file(shell.path("1/federation.json")).unwrap();
    let finish = |fingerprint: &str| format!("{} --finished {fingerprint}", founders.run(1));
    assert!(shell.fail(&finish(&"0".repeat(64))).contains("not for that fingerprint"));
    shell.succeed(&finish(&fingerprint));
    assert!(shell.fail(&founders.run(1)).contains("its ceremony is over"));

    // Only guardian 0 has a passphrase.
    let sealed = "guardian --keys 0/keys --data 0/data";
    fs::write(shell.path("wrong"), "correct horse battery stable").unwrap();
    assert!(shell.fail(sealed).contains("it is under a passphrase"));
    assert!(shell.fail(&format!("{sealed} --passphrase-file wrong")).contains("is wrong"));
    let shows_its_contents =
        |keys| fs::read(shell.path(keys)).unwrap().windows(4).any(|w| w == b"org3");
    assert!(!shows_its_contents("0/keys") && shows_its_contents("1/keys"));

    // A passphrase comes, changes and goes, and the keys stay the same.
    let before = fs::read(shell.path("1/keys")).unwrap();
    let change = |options: &str| format!("setup passphrase --keys 1/keys {options}");
    shell.succeed(&change("--new-passphrase-file wrong"));
    assert!(!shows_its_contents("1/keys"));
    assert!(shell.fail(&change(&format!("{PASSPHRASE} --remove"))).contains("is wrong"));
    shell.succeed(&change("--passphrase-file wrong --new-passphrase-file passphrase"));
    shell.succeed(&change(&format!("{PASSPHRASE} --remove")));
    assert_eq!(fs::read(shell.path("1/keys")).unwrap(), before);

    // Each of the three ways to give options has to work.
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
    let guardian = |options: &str, site: u8, environment: &[(&str, &str)]| {
        let [peers, clients, http] = ports.guardian(GuardianId(site));
        let listen =
            format!("--listen-peers {peers} --listen-clients {clients} --listen-http {http}");
        shell.start(&format!("guardian {options}{listen}"), environment)
    };
    let first_three = || {
        let flags =
            format!("--federation 0/federation.json --keys 0/keys --data 0/data {PASSPHRASE} ");
        [
            guardian(&flags, 0, &[]),
            guardian("", 1, &environment),
            guardian("--config 2.toml ", 2, &[]),
        ]
    };
    let reserve = "reserve --data reserve --faucet --mint 3/federation.json --listen";
    let _reserve = shell.start(&format!("{reserve} {}", ports.reserve()), &[]);
    let three = first_three();
    let invite = || shell.succeed("setup invite --federation 0/federation.json");
    for command in [&format!("join {}", invite()), "faucet 9", "deposit 9", "redeem 4"] {
        shell.wallet("carol", command).unwrap();
    }

    // Guardian 3 loses all but a copy of its key file, and comes back from that.
    fs::copy(shell.path("3/keys"), shell.path("backup")).unwrap();
    fs::remove_dir_all(shell.path("3")).unwrap();
    let from_backup = "--keys backup --data new ";
    fs::set_permissions(shell.path("backup"), Permissions::from_mode(0o644)).unwrap();
    assert!(shell.fail(format!("guardian {from_backup}").trim()).contains("chmod 600"));
    fs::set_permissions(shell.path("backup"), Permissions::from_mode(0o600)).unwrap();
    let is_live = |site| {
        let ready = format!("http://{}/ready", ports.guardian(GuardianId(site))[2]);
        http::get(&ready).is_ok()
    };
    let rebuilt = guardian(from_backup, 3, &[]);
    wait_until(|| is_live(3));

    // It moves. With guardian 2 down, nothing works unless it is found at its new address.
    drop((rebuilt, three));
    let old_invite = invite();
    let (id, site) = (founders.federation().id(), ports.guardian(GuardianId(4))[0]);
    for n in 0..3 {
        shell.succeed(&format!(
            "setup move --name org3 --address {site} --federation {n}/federation.json"
        ));
    }
    assert_eq!(founders.federation().id(), id);
    let [_zero, _one, two] = first_three();
    drop(two);
    let _moved = guardian(&format!("--federation 0/federation.json {from_backup}"), 4, &[]);
    for command in [&format!("join {}", invite()), "faucet 2", "deposit 2"] {
        shell.wallet("dan", command).unwrap();
    }
    let token = shell.wallet("carol", "send 5").unwrap()["token"].as_str().unwrap().to_owned();
    shell.wallet("dan", &format!("receive {token}")).unwrap();
    assert_eq!(shell.wallet("dan", "balance").unwrap()["balance"]["spendable"], 7);

    // An invite from before the move still leads to the mint.
    let _two = guardian("--config 2.toml ", 2, &[]);
    for command in [&format!("join {old_invite}"), "faucet 3", "deposit 3"] {
        shell.wallet("eve", command).unwrap();
    }
}

#[test]
fn a_founder_that_died_after_all_had_signed_finishes_alone_and_tells_the_fingerprint() {
    let founders = Founders::new();
    let shell = &founders.shell;
    let found = |n: u8| shell.start(&format!("{} {}", founders.run(n), founders.terms("A")), &[]);
    [0, 1, 2, 3].map(found).into_iter().for_each(|founder| _ = output(founder));
    let fingerprint = founders.federation().fingerprint().to_string();

    fs::rename(shell.path("1/keys"), shell.path("1/keys.unfinished")).unwrap();
    // It deletes the file of its own identity, and not another key of that name.
    shell.succeed(&format!("setup code --name other --address 127.0.0.1:1 {}", identity(1)));
    assert!(shell.succeed(&founders.run(1)).contains(&fingerprint));
    assert!(shell.path("1/identity").exists());
    assert!(shell.fail(&founders.run(1)).contains(&fingerprint));

    // Neither of these is a reason to panic.
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let guardian = format!("guardian --keys 1/keys --listen-peers {}", taken.local_addr().unwrap());
    assert!(
        shell.fail(&format!("{guardian} --data 1/data")).contains("cannot listen for guardians")
    );
    assert!(shell.fail(&format!("{guardian} --data /dev/null/data")).contains("/dev/null/data"));

    // A flipped bit in the mint's name would make it the key file of another federation.
    let mut keys = fs::read(shell.path("1/keys")).unwrap();
    let name = keys.windows(3).position(|it| it == b"\"A\"").unwrap();
    keys[name + 1] ^= 2;
    fs::write(shell.path("1/keys"), keys).unwrap();
    assert!(shell.fail("guardian --keys 1/keys --data 1/data").contains("it is damaged"));
}

#[test]
fn a_bad_code_is_refused_and_a_founder_with_other_terms_is_named() {
    let founders = Founders::new();
    let Founders { shell, codes, .. } = &founders;
    let with =
        |extra: &str| shell.fail(&format!("{} {} {extra}", founders.run(1), founders.terms("A")));
    let code: GuardianCode = codes[0].parse().unwrap();
    let named = |name: &str| GuardianCode { name: name.into(), ..code.clone() }.to_string();
    assert!(with(&named("ORG1")).contains("two of the codes are for ORG1"));
    assert!(with(&named("\x1b[2J")).contains("cannot use code number 5"));

    let mut honest = shell.start(&format!("{} {}", founders.run(1), founders.terms("A")), &[]);
    let _cheat = shell.start(&format!("{} {}", founders.run(2), founders.terms("B")), &[]);
    assert!(!honest.succeeds());
    assert!(shell.log().contains("(org2) has a different charter"), "{}", shell.log());
    assert!(shell.log().contains("differs from us in the mint's name\n"), "{}", shell.log());
    assert!(!shell.path("1/keys").exists());
}

#[test]
fn a_reserve_that_has_another_key_or_that_phones_cannot_use_is_refused() {
    let founders = Founders::new();
    let Founders { shell, ports, .. } = &founders;
    let _other = shell.start(&format!("reserve --data other --listen {}", ports.reserve()), &[]);
    wait_until(|| shell.log().contains("reserve ready"));
    let run = format!("{} {}", founders.run(1), founders.terms("A"));
    assert!(shell.fail(&run).contains(&format!("and not {}", founders.reserve)));
    let public = run.replace(&ports.reserve().to_string(), "reserve.example");
    assert!(shell.reject(&public).contains("needs https://"));
}

/// Founders who fail together may share a log. Here each write arrives as a datagram of its own.
#[test]
fn an_error_is_written_in_one_piece() {
    use std::os::{fd::OwnedFd, unix::net::UnixDatagram};

    let ((log, reader), mut first) = (UnixDatagram::pair().unwrap(), [0; 4096]);
    let mut command = std::process::Command::new(crate::harness::PROGRAM);
    command.args(["setup", "code", "--name", "org", "--address", "localhost:1"]);
    command.args(["--identity", "/dev/null/identity"]).stderr(OwnedFd::from(log));
    assert!(!command.status().unwrap().success());
    let length = reader.recv(&mut first).unwrap();
    let line = String::from_utf8_lossy(&first[..length]);
    assert!(line.starts_with("error: ") && line.ends_with('\n'), "{line:?}");
}

/// Four operators who have made their codes, each in a folder of their own.
struct Founders {
    shell: Shell,
    ports: Ports,
    codes: [String; 4],
    reserve: String,
}

impl Founders {
    fn new() -> Self {
        let (shell, ports) = (Shell::new(), Ports::drawn(&mut seeds::rng()).unwrap());
        fs::write(shell.path("passphrase"), "correct horse battery staple\n").unwrap();
        let codes = [0, 1, 2, 3].map(|n| {
            let (port, identity) = (ports.guardian(GuardianId(n))[0].port(), identity(n));
            shell
                .succeed(&format!("setup code --name org{n} --address localhost:{port} {identity}"))
        });
        let reserve = shell.succeed("reserve --data reserve --print-identity");
        Self { shell, ports, codes, reserve }
    }

    fn run(&self, n: u8) -> String {
        let (listen, identity) = (self.ports.guardian(GuardianId(n))[0], identity(n));
        format!(
            "setup run --listen {listen} {identity} --charter {n}/charter.json \
             --federation {n}/federation.json --keys {n}/keys --data {n}/data"
        )
    }

    fn terms(&self, mint: &str) -> String {
        let Self { ports, codes, reserve, .. } = self;
        format!(
            "--mint {mint} --note-fee 0 --reserve {reserve},http://{} {}",
            ports.reserve(),
            codes.join(" ")
        )
    }

    fn federation(&self) -> Federation {
        serde_json::from_slice(&fs::read(self.shell.path("0/federation.json")).unwrap()).unwrap()
    }
}

fn identity(n: u8) -> String {
    let identity = format!("--identity {n}/identity");
    if n == 0 { format!("{identity} {PASSPHRASE}") } else { identity }
}

fn output(mut running: Running) -> String {
    assert!(running.succeeds());
    let mut text = String::new();
    running.0.stdout.take().unwrap().read_to_string(&mut text).unwrap();
    text
}
