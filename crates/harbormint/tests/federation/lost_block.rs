//! Every guardian has lost the same blocks, and no backup has them.

use std::{fs, time::Instant};

use harbormint_protocol::{Address, OwnedNote};
use harbormint_testkit::local::{Local, Node};

use crate::{
    audit::{audit, invite},
    backups::{copy, empty, lose_gateway},
    gate::{reboot, secure, start, stop},
    harness::{Member, PATIENCE, payout, with_federation},
    restart::{recover, restart},
    shell::Shell,
};

const BEFORE_THE_ERA: &str = "at which this era began";

#[test]
fn operators_can_seal_an_era_whose_block_every_log_has_lost() {
    with_federation(4, async |local, member| {
        member.deposit(&[3]).await;
        secure(local, &member).await;
        stop(local, 0..4);
        for node in local.guardians() {
            let section = local.layout().data(node).join("ordering-log").join("0".repeat(16));
            let mut bytes = fs::read(&section).unwrap();
            bytes.iter_mut().skip(4096).take(4096).for_each(|byte| *byte = !*byte);
            fs::write(section, bytes).unwrap();
        }
        start(local, 0..4);
        let (began, mut said) = (Instant::now(), recover(local, 0, "seal 0"));
        while said.as_ref().is_err_and(|it| !it.contains(BEFORE_THE_ERA)) {
            assert!(began.elapsed() < PATIENCE, "{said:?}");
            said = recover(local, 0, "seal 0");
        }
        harbormint_known_bug::fails(403, BEFORE_THE_ERA, || {
            assert!(said.is_ok(), "{}", said.unwrap_err());
        });
        stop(local, 0..4);
    });
}

/// Backs up every guardian's folder. Returns a note of 8 and one of 16 that are in those ledgers.
async fn back_up(local: &mut Local, member: &Member) -> Vec<OwnedNote> {
    let notes = member.deposit(&[3, 4]).await;
    secure(local, member).await;
    stop(local, 0..4);
    for folder in local.guardians().map(|it| local.layout().data(it)) {
        copy(folder.clone(), folder.with_extension("old"));
    }
    local.start_all().unwrap();
    notes
}

fn start_backups(local: &mut Local) {
    lose_gateway(local);
    stop(local, 0..4);
    reboot(local, 0..4);
    empty(local, 0..4);
    for folder in local.guardians().map(|it| local.layout().data(it)) {
        copy(folder.with_extension("old"), folder);
    }
    start(local, 0..4);
}

#[test]
fn a_restart_that_accepts_a_loss_reopens_backups_beside_a_sound_reserve() {
    with_federation(4, async |local, member| {
        let notes = back_up(local, &member).await;
        member.accepted(&member.draft(&[]).paying(payout(8)).spend(&notes[..1])).await;
        audit(&invite(local), 0, "fully backed").await;
        secure(local, &member).await;

        start_backups(local);
        restart(local, 0, 0..3, "--accept-loss");
        local.start_all().unwrap();
        let request = member.draft(&[]).paying(payout(16)).spend(&notes[1..]);
        assert_eq!(member.accepted(&request).await.receipt.fact.position.accepted_losses(), 1);
        // The note of 8 has been paid out, and is good again.
        audit(&invite(local), 1, "shortfall of 8.").await;

        let (mint, data) =
            (Address(member.federation.account()), local.layout().data(Node::Reserve));
        let (data, url) = (data.display(), local.url(Node::Reserve));
        Shell::new().succeed(&format!("reserve credit {mint} 8 --data {data} --url {url}"));
        audit(&invite(local), 0, "fully backed").await;
    });
}
