//! Where memory comes from.

use std::{ffi::c_long, thread, time::Duration};

use mimalloc::{collect, option_set, sys};

/// Most memory is freed on another thread than took it, at which the system's allocator is slow.
pub use mimalloc::MiMalloc as Allocator;

/// Longer than an epoch under load, so that each one works in the memory of the last.
const FREED_MEMORY_KEPT_MS: c_long = 30_000;
/// Only a larger block than this goes back to the system at once.
const FREED_BLOCK_KEPT_KIB_MAX: c_long = 256 << 10;
/// With less to spare, which a busy guardian can take between two reviews,
const SHORT_BYTES: u64 = 400_000_000;
/// freed memory is kept only for the next few batches.
const SHORT_KEPT_MS: c_long = 5;
/// With less than this, none is kept.
const VERY_SHORT_BYTES: u64 = 200_000_000;
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);

/// Memory that has gone back to the system must be faulted in and cleared before we use it again.
pub fn keep_freed_memory() {
    option_set(sys::mi_option_purge_delay, FREED_MEMORY_KEPT_MS);
    option_set(sys::mi_option_arena_purge_immediate_size, FREED_BLOCK_KEPT_KIB_MAX);
}

/// From now on gives freed memory back the sooner, the fewer `spare_bytes` there are. Under load it
/// is often half of all.
pub fn give_back_freed_memory(spare_bytes: impl Fn() -> u64 + Send + 'static) {
    thread::spawn(move || {
        loop {
            review(spare_bytes());
            thread::sleep(REVIEW_INTERVAL);
        }
    });
}

fn review(spare_bytes: u64) {
    let kept_ms = match spare_bytes {
        ..VERY_SHORT_BYTES => 0,
        VERY_SHORT_BYTES..SHORT_BYTES => SHORT_KEPT_MS,
        SHORT_BYTES.. => return keep_freed_memory(),
    };
    option_set(sys::mi_option_purge_delay, kept_ms);
    collect(true);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn freed_memory_is_kept_only_while_there_is_plenty_to_spare() {
        let kept_ms = |spare_mb: u64| {
            review(spare_mb * 1_000_000);
            mimalloc::option_get(sys::mi_option_purge_delay)
        };
        assert_eq!([300, 100, 1_000].map(kept_ms), [SHORT_KEPT_MS, 0, FREED_MEMORY_KEPT_MS]);
    }
}
