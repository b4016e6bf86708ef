//! The operators' commands, while a guardian takes connections and never answers.

use std::{fs, time::Instant};

use harbormint_client::amendments::follow_mint;
use harbormint_guardian::Wait;
use harbormint_protocol::encode;
use tokio::time::timeout;

use crate::{
    gate::wait_at_gate,
    harness::{PATIENCE, guardian, with_federation},
    restart::insist,
    shell::Shell,
};

/// Runs a command that would say just the same after giving a guardian its whole minute.
#[track_caller]
fn before_its_timeout<T>(command: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let outcome = command();
    assert!(began.elapsed().as_secs() < 60, "the paused guardian was waited out");
    outcome
}

#[test]
fn no_command_waits_out_a_paused_guardian_that_it_can_do_without() {
    with_federation(4, async |local, member| {
        let (shell, notes) = (Shell::new(), member.deposit(&[0]).await);
        let receipt = member.accepted(&member.replacing(&notes).spend(&notes)).await.receipt;
        fs::write(shell.path("receipt"), hex::encode(encode(&receipt))).unwrap();
        local.settled_status().unwrap();
        local.pause(guardian(3)).unwrap();

        let said = shell.fail(&format!("status {}", local.url(guardian(3))));
        assert!(said.contains("has not answered in 3s"), "{said}");
        let federation = local.layout().federation().display().to_string();
        let show = format!("proof show receipt --federation {federation}");
        let said = before_its_timeout(|| shell.succeed(&show));
        assert!(said.contains("does not answer"), "{said}");

        insist(local, 0, "seal 0", "it was not waited for").unwrap();
        insist(local, 1, "seal 0", "it was not waited for").unwrap();
        before_its_timeout(|| insist(local, 2, "seal 0", "Era 0 is sealed")).unwrap();
        // Each command begins with this, and no guardian of a closed mint has caught up.
        wait_at_gate(local, 0..3, |wait| wait == Wait::Restart);
        let followed = timeout(PATIENCE, follow_mint(local.federation(), None, 2 * PATIENCE)).await;
        assert_eq!(followed, Ok(true), "the paused guardian was waited out");
        // Its ledger may be the longest.
        let said = insist(local, 0, "restart 0", "guardian 3 does not answer").unwrap_err();
        assert!(!said.contains("it was not waited for"), "{said}");
        insist(local, 0, "restart 0 --without 3", "it was not waited for").unwrap();
        local.kill(guardian(3)).unwrap();
    });
}
