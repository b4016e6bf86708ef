//! What a guardian shows its operator, read through `harbormint status`.

use std::{
    fs,
    path::Path,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use harbormint_guardian_server::dashboard::{OVERVIEW_PATH, Overview, Verdict};
use harbormint_protocol::{GuardianId, Position, Unit};
use harbormint_testkit::local::{Layout, Local, Node, seeded};

use crate::{
    amended::set,
    audit::{bury_thefts, rob},
    harness::{Folder, PATIENCE, PROGRAM, guardian, payout, with_federation, with_new_member},
    shell::{Shell, wait_until},
};

#[test]
fn status_shows_traffic_a_robbed_reserve_a_dead_guardian_and_a_lost_quorum() {
    with_federation(4, async |local, member| {
        member.reissue(&member.deposit(&[0, 5]).await).await;
        let well = until_shown(local, &[], "holds 33: fully backed");
        assert!(well.contains("33 outstanding"), "{well}");
        // This is how a bare `proxy_pass` on the same machine calls.
        assert!(["/", OVERVIEW_PATH].iter().all(|page| local.get(guardian(0), page).is_err()));
        let Overview { history, .. } = overview(local);
        assert!(history.iter().any(|sample| sample.order_mean_ms.is_some()));
        until_shown(local, &[], "all 4 guardians are up");
        assert!(status(local, &[]).0);

        local.kill(guardian(3)).unwrap();
        let degraded = until_shown(local, &[], " 3  down");
        assert!(degraded.contains("silent for"), "{degraded}");
        until_shown(local, &[], "works with 3 of 4 guardians");

        // The reserve comes back with its key and none of its money.
        local.kill(Node::Reserve).unwrap();
        until_shown(local, &[], "It takes 3. The reserve does not answer: deposits and payouts");
        let folder = local.layout().data(Node::Reserve);
        let identity = harbormint_reserve_server::identity(&folder).unwrap();
        fs::remove_dir_all(&folder).unwrap();
        harbormint_reserve_server::save_identity(&folder, &identity).unwrap();
        local.start(Node::Reserve).unwrap();
        until_shown(local, &[], "short by 33");
        assert!(local.get(guardian(0), "/metrics").unwrap().contains("health_shortfall 33"));

        local.kill(guardian(2)).unwrap();
        until_shown(local, &[], "No quorum is in reach: 2 of 4");
        assert!(!status(local, &[]).0);
    });
}

#[test]
fn no_verdict_outlives_its_balance_or_overlooks_a_payout_that_cannot_be_made() {
    with_federation(4, async |local, member| {
        bury_thefts(local).await;
        let notes = member.deposit(&[0, 5]).await;
        until_shown(local, &[], "holds 33: fully backed");
        rob(local, &member, Position(1), 30).await;
        let robbed = until_shown(local, &[], "holds 3:");
        let is_true =
            ["short by 30", "cannot tell yet"].map(|it| robbed.contains(&format!("3: {it}")));
        assert!(is_true.contains(&true), "{robbed}");
        until_shown(local, &[], "holds 3: short by 30");

        // No note is left, but the member has yet to be paid for them.
        member.accepted(&member.draft(&[]).paying(payout(33)).spend(&notes)).await;
        let stuck = until_shown(local, &[], "may not cover the payouts");
        assert!(!stuck.contains("fully backed"), "{stuck}");
    });
}

#[test]
fn steady_payouts_do_not_make_a_robbed_mint_fully_backed() {
    with_federation(4, async |local, member| {
        bury_thefts(local).await;
        let notes = member.deposit(&[1; 32]).await;
        until_shown(local, &[], "holds 64: fully backed");
        for (number, note) in notes.chunks(1).enumerate() {
            member.accepted(&member.draft(&[]).paying(payout(2)).spend(note)).await;
            if number == 0 {
                rob(local, &member, Position(1), 1).await;
            }
            // Only a balance from after the theft is odd.
            let (_, shown) = status(local, &[]);
            let is_cleared = |odd| shown.contains(&format!("holds {odd}: fully backed"));
            assert!(!(1..64).step_by(2).any(is_cleared), "{shown}");
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
        until_shown(local, &[], "may not cover the payouts");
    });
}

#[test]
fn a_reserve_that_hangs_is_not_taken_at_its_last_word() {
    with_federation(4, async |local, _| {
        until_shown(local, &[], "fully backed");
        local.pause(Node::Reserve).unwrap();
        thread::sleep(Duration::from_secs(9));
        let (_, shown) = status(local, &[]);
        local.resume(Node::Reserve).unwrap();
        assert!(!shown.contains("fully backed"), "{shown}");
    });
}

#[test]
fn a_password_guards_only_the_dashboard_and_names_cannot_steer_a_terminal() {
    let folder = Folder::new();
    let layout = Layout::new(folder.path());
    let mut local = seeded(Path::new(PROGRAM), layout, 4, |charter| {
        charter.guardians[1].name = "evil\x1b[2J\n\u{202e}".into();
    })
    .unwrap();
    let [right, wrong] = ["right", "wrong"].map(|name| {
        let path = folder.path().join(name);
        fs::write(&path, format!("the {name} one, and long\n")).unwrap();
        path.to_str().unwrap().to_owned()
    });
    let option = ["--dashboard-password-file", &right];
    local.command_line(guardian(0)).extend(option.map(Into::into));
    local.start(guardian(0)).unwrap();

    let shown = until_shown(&local, &["--password-file", &right], "not heard yet");
    assert!(shown.contains("evil\u{fffd}[2J\u{fffd}\u{fffd}\n"), "{shown}");
    assert!(status(&local, &[]).1.contains("give its password"));
    assert!(status(&local, &["--password-file", &wrong]).1.contains("give its password"));
    assert!(local.get(guardian(0), "/").is_err());
    for page in ["/status", "/metrics", "/proofs", "/federation"] {
        local.get(guardian(0), page).unwrap();
    }
}

#[test]
fn with_no_password_set_a_proxy_is_refused_and_the_operators_link_gets_in() {
    with_federation(4, async |local, _| {
        // This is all that a plain `proxy_pass` sends.
        for page in ["/", OVERVIEW_PATH] {
            assert!(local.get(guardian(0), page).is_err(), "{page}");
        }
        let typed = local.url(guardian(0)).replace("http://127.0.0.1", "localhost");
        let link = Shell::new().succeed(&format!("status --link {typed}"));
        let browser = reqwest::Client::builder().no_proxy().build().unwrap();
        assert_eq!(browser.get(link).send().await.unwrap().status(), 200);
    });
}

#[test]
fn a_link_holds_any_password_and_no_error_shows_it() {
    let folder = Folder::new();
    let layout = Layout::new(folder.path());
    let mut local = seeded(Path::new(PROGRAM), layout, 4, |_| {}).unwrap();
    let file = folder.path().join("password").display().to_string();
    fs::write(&file, b"sesame %41%ff% :@/?#+\xc3\xa9\xff").unwrap();
    local.command_line(guardian(0)).extend(["--dashboard-password-file", &file].map(Into::into));
    local.start(guardian(0)).unwrap();
    let link = until_shown(&local, &["--link", "--password-file", &file], "operator:sesame");
    let follow = |link: &str, options: &[&str]| {
        let output = Command::new(PROGRAM).args(["status", link]).args(options).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let link = link.lines().find(|line| line.contains("sesame")).unwrap();
    let shown = follow(link, &[]);
    assert!(shown.contains("as seen by"), "{shown}");
    assert!(follow(link, &["--link"]).starts_with(link));
    let outdated = link.replace("sesame", "sesame2");
    assert!(follow(&outdated, &["--link", "--password-file", &file]).starts_with(link));

    let refused = follow(&outdated, &[]);
    assert!(refused.contains("give its password") && !refused.contains("sesame"), "{refused}");
    local.pause(guardian(0)).unwrap();
    let silent = follow(link, &[]);
    assert!(silent.contains("has not answered") && !silent.contains("sesame"), "{silent}");
}

#[test]
fn neither_a_mistyped_link_nor_proof_fetch_shows_the_password() {
    let folder = Folder::new();
    let layout = Layout::new(folder.path());
    let mut local = seeded(Path::new(PROGRAM), layout, 4, |_| {}).unwrap();
    local.start(guardian(0)).unwrap();
    until_shown(&local, &[], "as seen by");
    let link = local.url(guardian(0)).replace("//", "//operator:sesame@");
    let fetch = format!("proof fetch --federation {}", local.layout().federation().display());
    let said = Shell::new().succeed(&format!("{fetch} {link}"));
    assert!(said.contains("holds no proof") && !said.contains("sesame"), "{said}");
    for command in ["status", &fetch] {
        let said = Shell::new().reject(&format!("{command} {link}000"));
        assert!(said.contains("expected an address") && !said.contains("sesame"), "{said}");
    }
}

#[test]
fn a_guardian_starts_with_empty_lists_in_its_flags() {
    let folder = Folder::new();
    let layout = Layout::new(folder.path());
    let mut local = seeded(Path::new(PROGRAM), layout, 4, |_| {}).unwrap();
    local.command_line(guardian(0)).extend(["--gateway-keys", "", "--peers", ""].map(Into::into));
    local.start(guardian(0)).unwrap();
    until_shown(&local, &[], "as seen by");
}

#[test]
fn status_shows_amounts_in_the_mints_unit_and_a_wind_down() {
    let folder = Folder::new();
    let layout = Layout::new(folder.path());
    let mut local = seeded(Path::new(PROGRAM), layout, 4, |charter| {
        charter.unit = Some(Unit { code: "EUR".into(), decimals: 2 });
    })
    .unwrap();
    with_new_member(&mut local, async |local, member| {
        member.deposit(&[0, 10]).await;
        let shown = until_shown(local, &[], "holds 10.25 EUR: fully backed, with 10.25 EUR owed");
        assert!(shown.contains("0 payouts under way for 0.00 EUR"), "{shown}");
        until_shown(local, &[], "10.25 EUR outstanding");

        let amend = |number, line: &str| {
            let keys = local.layout().keys(guardian(number));
            Shell::new().succeed(&format!("amend --keys {} {line}", keys.display()))
        };
        let proposed = amend(0, "propose --wind-down Goodbye");
        let (_, id) =
            proposed.lines().rev().find_map(|it| it.split_once("amend approve ")).unwrap();
        let overview = |number| -> serde_json::Value {
            let line = format!("status --json {}", local.url(guardian(number)));
            serde_json::from_slice(&Shell::new().command(&line).output().unwrap().stdout).unwrap()
        };
        let is_asked = |number| overview(number)["headline"].to_string().contains("not approved");
        wait_until(|| is_asked(3));
        assert!(!is_asked(0) && overview(3)["health"] != "well");
        for number in [1, 2] {
            amend(number, &format!("approve {id}"));
        }
        until_shown(local, &[], "winding down, and takes no deposits: Goodbye");
        assert_ne!(overview(0)["health"], "well");
    });
}

#[test]
fn a_restart_shows_no_old_request_as_traffic_and_no_margin_for_a_loss() {
    with_federation(4, async |local, member| {
        for _ in 0..10 {
            member.deposit(&[0]).await;
        }
        local.settled_status().unwrap();
        local.kill(guardian(0)).unwrap();
        local.start_all().unwrap();
        wait_until(|| {
            let Overview { history, backing, .. } = overview(local);
            // A start may order a second copy of the last request.
            assert!(history.iter().map(|it| it.decided_per_s).sum::<u64>() < 3, "{history:?}");
            let verdict = backing.map(|it| it.verdict);
            assert!(!matches!(verdict, Some(Verdict::Within(_))), "{verdict:?}");
            history.len() > 2 && verdict == Some(Verdict::Backed(10))
        });
        (2..4).for_each(|number| local.kill(guardian(number)).unwrap());
        until_shown(local, &[], "The mint is closed");
    });
}

#[test]
fn status_names_a_closed_client_port_and_fails_once_too_few_can_be_called() {
    with_federation(4, async |local, _| {
        let elsewhere = local.ports().guardian(GuardianId(9))[1].to_string();
        local.kill(guardian(3)).unwrap();
        set(local, guardian(3), "--listen-clients", &elsewhere);
        local.start_all().unwrap();
        let shown = until_shown(local, &[], "works, but only 3 of 4 guardians take calls");
        assert!(shown.contains("guardian 3 takes no call from here"), "{shown}");

        local.kill(guardian(2)).unwrap();
        until_shown(local, &[], "payments hang: seen from here, only 2 of 4");
        assert!(!status(local, &[]).0);
    });
}

#[test]
fn status_says_that_the_reserve_has_yet_to_open_the_mints_account() {
    let folder = Folder::new();
    let layout = Layout::new(folder.path());
    let mut local = seeded(Path::new(PROGRAM), layout, 4, |_| ()).unwrap();
    let line = local.command_line(Node::Reserve);
    let at = line.iter().position(|it| it == "--mint").unwrap();
    let mint = Vec::from_iter(line.drain(at..at + 2));
    local.nodes().for_each(|node| local.start(node).unwrap());
    let shown = until_shown(&local, &[], "is waiting. The reserve has not opened an account");
    assert!(!shown.contains("does not answer") && !shown.contains("harbormint recover"), "{shown}");

    local.command_line(Node::Reserve).extend(mint);
    local.kill(Node::Reserve).unwrap();
    local.start_all().unwrap();
    until_shown(&local, &[], "all 4 guardians are up");
}

/// Whether `harbormint status` succeeds for guardian 0, and all that it prints.
fn status(local: &Local, options: &[&str]) -> (bool, String) {
    let mut command = Command::new(PROGRAM);
    let output = command.arg("status").arg(local.url(guardian(0))).args(options).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

pub fn overview(local: &Local) -> Overview {
    serde_json::from_str(&status(local, &["--json"]).1).unwrap()
}

pub fn until_shown(local: &Local, options: &[&str], words: &str) -> String {
    let began = Instant::now();
    loop {
        let (_, shown) = status(local, options);
        if shown.contains(words) {
            return shown;
        }
        assert!(began.elapsed() < PATIENCE, "no `{words}` in\n{shown}");
        thread::sleep(Duration::from_millis(100));
    }
}
