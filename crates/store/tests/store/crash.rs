//! Power cuts that tear unsynced writes, and disks that fail.

use std::time::Duration;

use commonware_macros::select;
use commonware_runtime::deterministic::{
    Config, Context, FaultConfig, PartialWriteMode, Runner, WriteConfig,
};
use commonware_runtime::{Clock, Runner as _, Supervisor};
use commonware_utils::probability;
use harbormint_store::{Error, Files, Manifest};

use crate::{assert_holds, insert, open};

const EPOCHS: u32 = 6;
const EPOCH_ENTRIES: u32 = 700;

pub fn torn_writes() -> FaultConfig {
    let write = WriteConfig {
        failure_rate: probability!(0.0),
        retention_rate: probability!(0.9),
        mode: PartialWriteMode::Subset,
    };
    FaultConfig { write_rate: Some(write), ..Default::default() }
}

/// Carries on from the last of `saved`, as a guardian does from its checkpoint.
async fn run_epochs(context: &Context, saved: &mut Vec<Manifest>) -> Result<(), Error> {
    let files = Files::open(context.child("files")).await?;
    let mut store = open(context, &files, &saved.last().cloned().unwrap_or_default()).await?;
    for epoch in saved.len() as u32..EPOCHS {
        assert_holds(&store, epoch * EPOCH_ENTRIES).await;
        insert(&mut store, epoch * EPOCH_ENTRIES..(epoch + 1) * EPOCH_ENTRIES);
        saved.push(store.snapshot(epoch % 3 == 1).await?);
        files.retain(&saved[saved.len() - 1..]).await?;
    }
    Ok(())
}

fn undisturbed() -> Vec<Manifest> {
    Runner::default().start(|context| async move {
        let mut saved = Vec::new();
        run_epochs(&context, &mut saved).await.unwrap();
        saved
    })
}

#[test]
fn a_returned_manifest_survives_a_power_cut_at_any_moment() {
    let expected = undisturbed();
    let mut cuts = 0;
    for cut_ms in 0.. {
        let config = Config::new().with_seed(cut_ms).with_storage_fault_config(torn_writes());
        let (mut saved, disk) = Runner::new(config).start_and_recover(|context| async move {
            let mut saved = Vec::new();
            select! {
                result = run_epochs(&context, &mut saved) => result.unwrap(),
                () = context.sleep(Duration::from_millis(cut_ms)) => {},
            }
            saved
        });
        if saved == expected {
            break;
        }
        cuts += 1;
        let saved = Runner::from(disk).start(|context| async move {
            run_epochs(&context, &mut saved).await.unwrap();
            saved
        });
        assert_eq!(saved, expected);
    }
    assert!(cuts >= EPOCHS);
}

#[test]
fn a_file_torn_by_a_failed_write_or_sync_is_written_again() {
    let expected = undisturbed();
    let mut failures = 0;
    for seed in 0..30 {
        let mut faults = torn_writes();
        faults.write_rate.as_mut().unwrap().failure_rate = probability!(0.2);
        faults.sync_rate = Some(probability!(0.2));
        let config = Config::new().with_seed(seed).with_storage_fault_config(faults);
        let ((mut saved, result), disk) =
            Runner::new(config).start_and_recover(|context| async move {
                let mut saved = Vec::new();
                let result = run_epochs(&context, &mut saved).await;
                (saved, result)
            });
        failures += u32::from(matches!(result, Err(Error::Runtime(_))));
        let saved = Runner::from(disk).start(|context| async move {
            *context.storage_fault_config().write() = FaultConfig::default();
            run_epochs(&context, &mut saved).await.unwrap();
            saved
        });
        assert_eq!(saved, expected);
    }
    assert!(failures > 10);
}

#[test]
fn after_a_failed_seal_no_manifest_leaves_its_entries_out() {
    Runner::default().start(|context| async move {
        let files = Files::open(context.child("files")).await.unwrap();
        let mut store = open(&context, &files, &Manifest::default()).await.unwrap();
        insert(&mut store, 0..100);
        context.storage_fault_config().write().sync_rate = Some(probability!(1.0));
        assert!(matches!(store.snapshot(true).await, Err(Error::Runtime(_))));

        context.storage_fault_config().write().sync_rate = None;
        insert(&mut store, 100..200);
        assert!(store.snapshot(true).await.is_err());
        assert_holds(&store, 200).await;
    });
}
