//! `harbormint setup join`, when something is amiss.

use std::{
    io::{BufRead, BufReader},
    time::{Duration, Instant},
};

use axum::{Router, body::Bytes, http::StatusCode};
use harbormint_devnet::http;
use harbormint_guardian_server::secrets::read_keys;
use harbormint_ledger::Replacement;
use harbormint_protocol::{GuardianId, Petition, Plea, decode, encode};
use harbormint_testkit::local::{Local, Node};

use crate::{
    amended::{carry, get},
    audit::invite,
    harness::{guardian, with_federation},
    shell::{Running, Shell, wait_until},
    staged::{install, next_release},
};

const SITE: GuardianId = GuardianId(4);
const SEATED: &str = "This guardian has its seat";

fn join(local: &Local, shell: &Shell, options: &str) -> Running {
    let (invite, address) = (invite(local), local.ports().guardian(SITE)[0]);
    let line = format!(
        "setup join {invite} --name New --address {address} --keys keys --data=data {options}"
    );
    let run_folder = local.run_folder(guardian(SITE.0));
    let variable = run_folder.iter().map(|it| ("HARBORMINT_RUN", it.to_str().unwrap()));
    shell.start(&line, &Vec::from_iter(variable))
}

fn code(newcomer: &mut Running) -> String {
    BufReader::new(newcomer.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap()
}

#[test]
fn a_newcomer_that_serves_on_can_stage_a_program() {
    with_federation(4, async |local, _| {
        let shell = Shell::new();
        let mut newcomer = join(local, &shell, "--threads 2 --staged-program staged");
        carry(local, &format!("--add-guardian {}", code(&mut newcomer)));
        wait_until(|| shell.log().contains(SEATED));
        let (next, version) = next_release(local);
        install(&next, &shell.path("draft"));
        std::fs::rename(shell.path("draft"), shell.path("staged")).unwrap();
        wait_until(|| [" is staged", " is not staged"].iter().any(|it| shell.log().contains(it)));
        assert!(shell.log().contains(&format!("version {version} is staged")), "{}", shell.log());
    });
}

#[test]
fn a_newcomer_serves_on_although_its_program_was_installed_anew_meanwhile() {
    with_federation(4, async |local, _| {
        let shell = Shell::new().with_own_program();
        let mut newcomer = join(local, &shell, "--threads 2");
        let code = code(&mut newcomer);
        let shell = shell.with_own_program();
        carry(local, &format!("--add-guardian {code}"));
        let serves = || get(&(local.url(guardian(SITE.0)) + "/status")).is_some();
        wait_until(|| shell.log().contains("cannot start") || serves());
        assert!(serves(), "{}", shell.log());
    });
}

#[test]
fn a_newcomer_that_could_not_read_its_passphrase_again_is_told_so_at_once() {
    with_federation(4, async |local, _| {
        let shell = Shell::new();
        assert!(!join(local, &shell, "--passphrase-file /dev/stdin").succeeds());
        assert!(shell.log().contains("cannot be a pipe"), "{}", shell.log());
    });
}

/// Earlier releases numbered petitions by the clock, which may have been far ahead.
#[test]
fn a_second_run_outbids_a_petition_of_the_first_whatever_its_number() {
    with_federation(4, async |local, _| {
        let shell = Shell::new();
        let code = code(&mut join(local, &shell, "--no-serve"));
        carry(local, &format!("--add-guardian {code}"));
        let page = local.url(guardian(0)) + "/replacement";
        let shown = || decode::<Replacement>(&get(&page)?).ok();
        wait_until(|| shown().is_some());
        let (order, number) = (shown().unwrap().order, 1 << 60);
        let (_, keys) = read_keys(&shell.path("keys"), None).unwrap();
        let petition = Petition::sign(&keys.identity, order, number, Plea::Accept(order));
        wait_until(|| {
            _ = http::send(http::CLIENT.post(&page).body(encode(&petition)));
            shown().is_some_and(|it| it.number == number)
        });

        let _newcomer = join(local, &shell, "--no-serve");
        wait_until(|| shell.log().contains(SEATED));
    });
}

/// A stand-in for the leaver's pages falls silent at the newcomer's last petition. A call lasts 10 s.
#[test]
fn a_newcomer_takes_its_seat_without_waiting_for_a_silent_guardian() {
    with_federation(4, async |local, _| {
        local.kill(guardian(3)).unwrap();
        let answer = async |body: Bytes| {
            if decode::<Petition>(&body).is_ok_and(|it| it.plea == Plea::Ready) {
                std::future::pending::<()>().await;
            }
            StatusCode::NOT_FOUND
        };
        let pages = tokio::net::TcpListener::bind(local.ports().guardian(GuardianId(3))[2]).await;
        tokio::spawn(axum::serve(pages.unwrap(), Router::new().fallback(answer)).into_future());

        let shell = Shell::new();
        let leaver = &local.federation().guardians()[3].name;
        let mut newcomer = join(local, &shell, &format!("--no-serve --replace {leaver}"));
        carry(local, &format!("--replace-guardian {leaver} --with {}", code(&mut newcomer)));
        // The order, and the seating.
        wait_until(|| get(&(local.url(guardian(0)) + "/amendments/2")).is_some());
        let seated_at = Instant::now();
        wait_until(|| shell.log().contains(SEATED));
        assert!(seated_at.elapsed() < Duration::from_secs(5), "{:?}", seated_at.elapsed());
    });
}

/// The other guardians are open, and show it the era in which it has its seat.
#[test]
fn a_later_guardian_with_an_empty_disk_comes_back_while_the_reserve_is_down() {
    with_federation(4, async |local, _| {
        let shell = Shell::new();
        let mut newcomer = join(local, &shell, "--no-serve");
        carry(local, &format!("--add-guardian {}", code(&mut newcomer)));
        assert!(newcomer.succeeds(), "{}", shell.log());
        for founder in local.guardians() {
            let log = local.layout().log(founder);
            wait_until(|| std::fs::read_to_string(&log).unwrap().contains("is in a new era"));
        }
        local.guardians().for_each(|it| local.wait_until_ready(it).unwrap());
        local.kill(Node::Reserve).unwrap();

        let line = "guardian --keys keys --data=empty --run=run --threads 2";
        let _emptied = shell.start(line, &[]);
        wait_until(|| shell.log().contains("is in a new era"));
        wait_until(|| shell.log().contains("monitor: live"));
    });
}
