//! Whole guardians on a disk that fails, beside a cheat who gives them something to keep.

use std::time::Duration;

use harbormint_guardian::Phase;
use harbormint_testkit::attackers::Attack;

use crate::world::{simulate, simulate_unsealed};

#[test]
fn whichever_read_of_a_start_fails_the_guardian_stops_and_loses_nothing() {
    simulate(4, async |world| {
        world.cheat(0, Attack::BadShares, 1.0);
        world.pay(12).await;
        world.assert_convicted(&[0]).await;
        (0..4).for_each(|guardian| world.stop(guardian));
        let disk = world.machines[3].disk.clone();
        let image = disk.image();
        let mut before = image.files();
        // These are written over all the time.
        before
            .retain(|(partition, _), _| !["ordering-synced", "ordering-peers"].contains(partition));
        for kind in ["checkpoints", "segments", "proofs", "ordering-log", "ordering-votes"] {
            assert!(before.keys().any(|(partition, _)| *partition == kind), "no {kind}");
        }

        for successes in 0.. {
            disk.restore(&image);
            disk.fail_read_after(successes);
            world.start(3);
            world.sleep(Duration::from_millis(1500)).await;
            let (has_failed, exit) = (disk.has_failed(), world.machines[3].exit());
            world.stop(3);
            let after = disk.image();
            let after = after.files();
            for (file, bytes) in &before {
                let is_kept = after.get(file).is_some_and(|now| now.starts_with(bytes));
                assert!(is_kept, "read {successes} cost {file:?}");
            }
            assert!(after.keys().all(|(partition, _)| !partition.starts_with("damaged-")));
            if !has_failed {
                assert!(exit.is_none() && successes > before.len(), "{successes}: {exit:?}");
                break;
            }
            assert!(
                exit.as_ref().is_some_and(|it| it.contains("read failed")),
                "{successes}: {exit:?}"
            );
        }
        (0..4).for_each(|guardian| world.start(guardian));
        world.wait_until_live().await;
        world.pay(1).await;
    });
}

/// Three of four go back to copies, and make another history. No segment is sealed in either.
#[test]
fn a_guardian_with_the_true_history_does_not_give_it_up_for_a_false_checkpoint() {
    simulate_unsealed(4, async |world| {
        (0..4).for_each(|guardian| world.stop(guardian));
        let copies = [0, 1, 2].map(|guardian| world.machines[guardian].disk.image());
        (0..4).for_each(|guardian| world.start(guardian));
        world.wait_until_live().await;
        world.deposit(3).await;
        world.sleep(Duration::from_secs(1)).await;
        (0..4).for_each(|guardian| world.stop(guardian));
        let (disk, position) = (world.machines[3].disk.clone(), world.status(3).mark.position);
        let before = disk.image();

        // A client that had seen the lost receipts would halt them, and the gate would hold them.
        world.lose_witnesses();
        world.replace_client().await;
        for (guardian, copy) in (0..).zip(&copies) {
            world.machines[usize::from(guardian)].disk.restore(copy);
            // So would guardian 3's silence, but for false words.
            assert!(world.setups[usize::from(guardian)].run_file.confirm().unwrap());
            world.start(guardian);
        }
        world.wait_until_live().await;
        let epoch = world.status(3).epoch;
        while world.status(0).certified_epoch < epoch + 5 {
            world.deposit(10).await;
        }

        // It stops at every start.
        for _ in 0..2 {
            world.start(3);
            world.deposit(100).await;
            let exit = world.machines[3].exit();
            assert!(exit.as_ref().is_some_and(|why| why.contains("last copy")), "{exit:?}");
            assert_eq!(world.status(3).mark.position, position);
            world.stop(3);
        }
        let after = disk.image();
        let after = after.files();
        for (file, bytes) in before.files() {
            let is_ledger = ["checkpoints", "segments", "ordering-log"].contains(&file.0);
            let is_kept = after.get(&file).is_some_and(|now| now.starts_with(bytes));
            assert!(is_kept || !is_ledger, "{file:?} is gone");
        }
    });
}

/// Each is in just the state of a guardian that was stopped when its copy was made.
#[test]
fn guardians_that_all_go_back_to_copies_wait_though_nobody_shows_a_receipt() {
    simulate(4, async |world| {
        (0..4).for_each(|guardian| world.stop(guardian));
        let copies = [0, 1, 2, 3].map(|guardian| world.machines[guardian].disk.image());
        (0..4).for_each(|guardian| world.start(guardian));
        world.wait_until_live().await;
        world.deposit(1).await;
        world.replace_client().await;
        for (guardian, copy) in (0..).zip(&copies) {
            world.stop(guardian);
            world.machines[usize::from(guardian)].disk.restore(copy);
        }
        (0..4).for_each(|guardian| world.start(guardian));
        world.sleep(Duration::from_secs(10)).await;
        assert!((0..4).all(|guardian| world.status(guardian).phase != Phase::Live), "it serves");
    });
}
