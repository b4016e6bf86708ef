//! What a guardian shows its operator, read through `harbormint status`.

use std::{
    fs,
    path::Path,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use harbormint_guardian::dashboard::{OVERVIEW_PATH, Overview};
use harbormint_protocol::Position;
use harbormint_testkit::local::{Layout, Local, Node, Ports};

use crate::{
    audit::{bury_thefts, rob},
    harness::{Folder, PATIENCE, PROGRAM, guardian, payout, with_federation},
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
        until_shown(local, &[], "open with 3 of 4 guardians");

        // The reserve comes back with its key and none of its money.
        local.kill(Node::Reserve).unwrap();
        until_shown(local, &[], "does not answer");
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
    let (layout, ports) = (Layout::new(folder.path()), Ports::any().unwrap());
    let mut local = Local::found(Path::new(PROGRAM), layout, ports, 4, |charter| {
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
