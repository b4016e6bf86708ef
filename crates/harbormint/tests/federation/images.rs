//! The open bugs that come of disk images, which no guardian can tell from its own disk.

use std::{fs, ops::Range};

use harbormint_guardian::{Phase, Wait};
use harbormint_testkit::local::Node;

use crate::{
    backups::{change_reserve, log},
    copies::power_off,
    gate::{TEMPTATION, load, save, secure, start, stop},
    harness::{guardian, with_federation},
    shell::wait_until,
};

const ALL: Range<u8> = 0..4;

/// Such images are, bit for bit, the disks after a power cut that came just before the receipt.
#[test]
fn disk_images_from_before_an_outage_of_the_reserve_stay_closed() {
    harbormint_known_bug::fails(203, "the images have opened", || {
        with_federation(4, async |local, member| {
            let spent = member.deposit(&[3]).await;
            local.settled_status().unwrap();
            local.kill(Node::Reserve).unwrap();
            stop(local, ALL);
            save(local, ALL, "old");
            start(local, ALL);
            member.reissue(&spent).await;
            power_off(local);
            load(local, ALL, "old");
            local.start_all().unwrap();
            assert_eq!(member.are_spent(&spent).await, [true], "the images have opened");
        });
    });
}

/// A snapshot with memory brings its run file back too. The receipt here has its row.
#[test]
fn snapshots_with_memory_stay_closed_while_the_reserve_is_down() {
    harbormint_known_bug::fails(661, "the snapshots have opened", || {
        with_federation(4, async |local, member| {
            let spent = member.deposit(&[3]).await;
            local.settled_status().unwrap();
            stop(local, ALL);
            save(local, ALL, "old");
            let memories = Vec::from_iter(local.guardians().flat_map(|it| local.run_folder(it)));
            memories.iter().for_each(|it| fs::rename(it, it.with_extension("old")).unwrap());
            local.start_all().unwrap();
            member.reissue(&spent).await;
            secure(local, &member).await;
            power_off(local);
            local.kill(Node::Reserve).unwrap();
            load(local, ALL, "old");
            memories.iter().for_each(|it| fs::rename(it.with_extension("old"), it).unwrap());
            start(local, ALL);
            let phase = || local.status(guardian(0)).map(|it| it.phase);
            wait_until(|| match phase() {
                Ok(Phase::Waiting(Wait::Reserve | Wait::Block { .. })) => false,
                other => matches!(other, Ok(Phase::Waiting(_) | Phase::Live)),
            });
            assert!(matches!(phase(), Ok(Phase::Waiting(_))), "the snapshots have opened");
        });
    });
}

/// These disks could as well be images that lack a secured receipt.
#[test]
fn a_power_cut_heals_while_the_reserve_is_down() {
    harbormint_known_bug::fails(204, "it waits for the reserve", || {
        with_federation(4, async |local, member| {
            member.deposit(&[3]).await;
            local.kill(Node::Reserve).unwrap();
            power_off(local);
            start(local, ALL);
            let phase = || local.status(guardian(0)).map(|it| it.phase);
            wait_until(|| matches!(phase(), Ok(Phase::Waiting(_) | Phase::Live)));
            tokio::time::sleep(TEMPTATION).await;
            assert!(matches!(phase(), Ok(Phase::Live)), "it waits for the reserve");
        });
    });
}

/// Guardian 3 is never restored. The images give no receipt, but each start orders a block.
#[test]
fn images_that_ran_beside_a_bystander_with_no_rows_spoil_no_true_folder() {
    harbormint_known_bug::fails(205, "a true folder is taken for old", || {
        with_federation(4, async |local, member| {
            let spent = member.deposit(&[3]).await;
            local.settled_status().unwrap();
            stop(local, ALL);
            save(local, 0..3, "old");
            start(local, 0..3);
            member.reissue(&spent).await;
            let true_height = local.settled_status().unwrap().height;
            power_off(local);
            save(local, 0..3, "true");
            load(local, 0..3, "old");
            change_reserve(local, "DELETE FROM guardian_rows");
            local.start_all().unwrap();
            while local.settled_status().unwrap().height <= true_height + 3 {
                local.restart(guardian(3)).unwrap();
                local.wait_until_ready(guardian(3)).unwrap();
            }

            // With guardian 0 off, no probe ends without the bystander's answer.
            power_off(local);
            load(local, 0..3, "true");
            start(local, 1..4);
            let is_judged = |phase| !matches!(phase, Phase::Starting | Phase::Probing);
            // It recovers, or else stops at the bystander's certificate.
            let phase = || local.status(guardian(1)).map(|it| it.phase);
            let has_stopped =
                || log(local, guardian(1)).contains("conflicts with what was finalized");
            wait_until(|| phase().is_ok_and(is_judged) || has_stopped());
            tokio::time::sleep(TEMPTATION).await;
            assert!(matches!(phase(), Ok(Phase::Live)), "a true folder is taken for old");
        });
    });
}
