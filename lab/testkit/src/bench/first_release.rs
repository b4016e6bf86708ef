//! Lets `--program` be the first release, `977a911`, against which later ones are measured.

use std::path::Path;

use anyhow::{Result, ensure};
use commonware_cryptography::Crc32;
use commonware_runtime::{Blob, Runner as _, Storage, WriteOptions};
use harbormint_disk::Partition;
use harbormint_runtime as runtime;

use super::{Workload, workload::Kind};
use crate::local::{Local, Node, version};

/// Whether `program` is that release. Every later build names its source in its version.
pub fn is_first_release(program: &Path) -> Result<bool> {
    Ok(!version(program)?.contains("source"))
}

/// Fails if the release cannot play `workload`.
pub fn check(workload: &Workload) -> Result<()> {
    ensure!(
        !workload.faults.iter().any(|fault| fault.kind.is_dishonest()),
        "guardians that cheat are this build, which the first release does not talk to: \
         take the cheats out of the workload, or leave out --program"
    );
    ensure!(
        !workload.mix.contains_key(&Kind::Race),
        "racers are this build's direct clients, which get no shares from the first release: \
         take `race` out of the mix, or leave out --program"
    );
    ensure!(workload.all_workers().next().is_none(), "the first release has no workers");
    Ok(())
}

/// Takes from `node`'s command line the flags that the release lacks.
pub fn drop_new_flags(local: &mut Local, node: Node) {
    let line = local.command_line(node);
    // Its reserve always has a faucet.
    line.retain(|argument| argument != "--faucet");
    if let Some(at) = line.iter().position(|argument| argument == "--run") {
        line.drain(at..at + 2);
    }
}

/// Turns a guardian's first data folder into one that the release would have made.
pub fn rewrite_folder(data: &Path) -> Result<()> {
    let config = runtime::Config::new().with_storage_directory(data);
    runtime::Runner::new(config).start(|disk| async move {
        for name in Partition::OWNER.names(&disk).await? {
            Partition::OWNER.remove(&disk, &name).await?;
            Partition { version: 1, ..Partition::OWNER }.open(&disk, &name).await?;
        }
        disk.remove(Partition::STANDING.name, None).await?;
        // A sequence number, the key 0, and two bytes that say "has never voted".
        let mut mark = [&1_u64.to_be_bytes()[..], &[0; 8], &[2, 0, 0]].concat();
        mark.extend(Crc32::checksum(&mark).to_be_bytes());
        let (file, _) = Partition::STANDING.open(&disk, b"left").await?;
        Ok(file.write_at(0, mark, WriteOptions::SYNC).await?)
    })
}
