//! Finds a stuck disk in an idle mint, which has no write that would meet it.

use std::{fs::File, path::PathBuf, sync::Arc};

use commonware_macros::select;
use commonware_runtime::Clock;
use tokio::task::spawn_blocking;

use crate::limits::DISK_CHECK_INTERVAL;
use harbormint_guardian::{DiskHealth, limits::STALL_TIMEOUT};

/// Opens `file` as if to write, which a frozen or read-only file system stops, and syncs it, which
/// a stuck device stops. Neither writes anything.
pub(super) async fn run(clock: impl Clock, file: PathBuf, disk: Arc<DiskHealth>) {
    loop {
        clock.sleep(DISK_CHECK_INTERVAL).await;
        let file = file.clone();
        let mut check =
            spawn_blocking(|| File::options().create(true).append(true).open(file)?.sync_all());
        let checked = select! {
            checked = &mut check => checked,
            () = clock.sleep(STALL_TIMEOUT) => {
                disk.set_stuck(true);
                check.await
            },
        };
        disk.set_stuck(!matches!(checked, Ok(Ok(()))));
    }
}
