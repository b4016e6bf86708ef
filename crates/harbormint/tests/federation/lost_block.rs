//! Every guardian has lost the same blocks, and no backup has them.

use std::{fs, time::Instant};

use crate::{
    gate::{secure, start, stop},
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
