//! Every guardian has lost the same blocks, and no backup has them.

use std::{fs, time::Instant};

use crate::{
    backups::{copy, empty, lose_gateway},
    gate::{reboot, secure, start, stop},
    harness::{PATIENCE, with_federation},
    restart::recover,
};

const BELOW_THE_ROWS: &str = "no ledger reaches the reserve's rows";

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
        while said.as_ref().is_err_and(|it| !it.contains(BELOW_THE_ROWS)) {
            assert!(began.elapsed() < PATIENCE, "{said:?}");
            said = recover(local, 0, "seal 0");
        }
        harbormint_known_bug::fails(403, BELOW_THE_ROWS, || {
            assert!(said.is_ok(), "{}", said.unwrap_err());
        });
        stop(local, 0..4);
    });
}

/// The guide's answer to this is a signed restart with `--accept-loss`.
#[test]
fn operators_can_seal_an_era_of_which_only_backups_are_left_beside_a_sound_reserve() {
    with_federation(4, async |local, member| {
        member.deposit(&[3]).await;
        stop(local, 0..4);
        let folders = Vec::from_iter(local.guardians().map(|it| local.layout().data(it)));
        folders.iter().for_each(|it| copy(it.clone(), it.with_extension("old")));
        local.start_all().unwrap();
        secure(local, &member).await;

        lose_gateway(local);
        stop(local, 0..4);
        reboot(local, 0..4);
        empty(local, 0..4);
        folders.iter().for_each(|it| copy(it.with_extension("old"), it.clone()));
        start(local, 0..4);
        let (began, mut said) = (Instant::now(), recover(local, 0, "seal 0"));
        while said.as_ref().is_err_and(|it| !it.contains(BELOW_THE_ROWS)) {
            assert!(began.elapsed() < PATIENCE, "{said:?}");
            said = recover(local, 0, "seal 0");
        }
        harbormint_known_bug::fails(1247, BELOW_THE_ROWS, || {
            assert!(said.is_ok(), "{}", said.unwrap_err());
        });
    });
}
