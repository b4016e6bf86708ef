//! How much disk and memory are left. The ledger grows for ever, and alike at every guardian, so
//! all of them would run out together.

use std::{path::Path, sync::Arc, thread};

use commonware_utils::sync::Mutex;
use serde::{Deserialize, Serialize};

use crate::limits::{DISK_FREE_BYTES_MIN, MEMORY_USED_PERCENT_MAX};
use harbormint_guardian::{
    limits::SAMPLE_INTERVAL,
    memory::{allowed_bytes, field_bytes, group_used_percent},
};

/// What the guardian's machine has left. A figure that the system does not give is `None`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Headroom {
    /// On the disk that holds the data folder.
    pub disk_free_bytes: Option<u64>,
    /// The size of that disk.
    pub disk_bytes: Option<u64>,
    /// What this process may have: the machine's, or its container's or unit's.
    pub memory_bytes: Option<u64>,
    /// How much of the memory that this process may have is in use, also by others under the same limit.
    pub memory_used_percent: Option<u64>,
}

impl Headroom {
    /// The newest result of `measure`, which one thread repeats for as long as the result is held.
    ///
    /// On a network volume that hangs, so does `statvfs`. In a task it could stop the whole runtime.
    pub(crate) fn follow(measure: impl Fn() -> Self + Send + 'static) -> Arc<Mutex<Self>> {
        let newest = Arc::<Mutex<Self>>::default();
        let held = Arc::downgrade(&newest);
        thread::spawn(move || {
            while let Some(newest) = held.upgrade() {
                let measured = measure();
                *newest.lock() = measured;
                thread::sleep(SAMPLE_INTERVAL);
            }
        });
        newest
    }

    pub(crate) fn measure(data: Option<&Path>) -> Self {
        let disk = data.and_then(|data| rustix::fs::statvfs(data).ok());
        let memory = field_bytes("/proc/self/status", "VmRSS:").zip(allowed_bytes());
        Self {
            disk_free_bytes: disk.as_ref().map(|it| it.f_bavail.saturating_mul(it.f_frsize)),
            disk_bytes: disk.map(|it| it.f_blocks.saturating_mul(it.f_frsize)),
            memory_bytes: memory.map(|(_, all)| all),
            memory_used_percent: memory
                .and_then(|(used, all)| (100 * used).checked_div(all))
                .max(group_used_percent()),
        }
    }

    pub(crate) fn is_disk_low(&self) -> bool {
        self.disk_free_bytes.is_some_and(|free| free < DISK_FREE_BYTES_MIN)
    }

    /// What an operator should be told.
    pub fn warnings(&self) -> Vec<String> {
        let disk = self.disk_free_bytes.filter(|_| self.is_disk_low());
        let disk = disk.map(|free| format!("only {} MB of disk are left", free / 1_000_000));
        let memory = self.memory_used_percent.filter(|used| *used > MEMORY_USED_PERCENT_MAX);
        let memory = memory.map(|used| format!("{used}% of this guardian's memory is in use"));
        disk.into_iter().chain(memory).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_measure_that_hangs_holds_up_no_reader_and_is_not_begun_again() {
        let ((begin, begun), (answer, answers)) = (mpsc::channel(), mpsc::channel());
        let reader = thread::current().id();
        let newest = Headroom::follow(move || {
            assert_ne!(thread::current().id(), reader);
            let _ = begin.send(());
            Headroom { disk_free_bytes: answers.recv().ok(), ..Headroom::default() }
        });
        answer.send(7).unwrap();
        assert_eq!(begun.iter().take(2).count(), 2);
        assert!(begun.recv_timeout(2 * SAMPLE_INTERVAL).is_err());
        assert_eq!(newest.try_lock().unwrap().disk_free_bytes, Some(7));

        answer.send(8).unwrap();
        begun.recv().unwrap();
        assert_eq!(newest.lock().disk_free_bytes, Some(8));
    }

    #[test]
    fn a_guardian_warns_well_before_disk_or_memory_runs_out() {
        let measured = Headroom::measure(Some(Path::new(".")));
        assert!(measured.disk_free_bytes.is_some() && measured.memory_used_percent.is_some());
        let warnings = |free_gb: u64, used| {
            let disk_free_bytes = Some(free_gb * 1_000_000_000);
            Headroom { disk_free_bytes, memory_used_percent: Some(used), ..Headroom::default() }
                .warnings()
        };
        assert!(warnings(13, 75).is_empty());
        let expected = ["only 4000 MB of disk are left", "90% of this guardian's memory is in use"];
        assert_eq!(warnings(4, 90), expected);
    }
}
