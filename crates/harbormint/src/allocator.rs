//! Where memory comes from.

use std::{ffi::c_long, thread, time::Duration};

use mimalloc::{collect, option_set, sys};

/// Most memory is freed on another thread than took it, at which the system's allocator is slow.
pub use mimalloc::MiMalloc as Allocator;

/// Longer than an epoch under load, so that each one works in the memory of the last.
const FREED_MEMORY_KEPT_MS: c_long = 30_000;
/// Only a larger block than this goes back to the system at once.
const FREED_BLOCK_KEPT_KIB_MAX: c_long = 256 << 10;
/// No guardian takes new memory faster than this, since each page must be cleared.
const GROWTH_BYTES_PER_MS_MAX: u64 = 2_000_000;
/// With less, a guardian could not afford huge pages in a flood of idle connections.
pub const HUGE_PAGES_MEMORY_BYTES_MIN: u64 = 8_000_000_000;

/// Huge pages save a busy guardian 7% of its work outside the curves, but double what an idle
/// connection holds. So only a guardian with much memory has them. See journal/the-core.md.
pub fn allow_huge_pages(#[allow(unused_variables, reason = "only Linux has them")] allow: bool) {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(!allow);
}

/// Memory that has gone back to the system must be faulted in and cleared before we use it again.
pub fn keep_freed_memory() {
    option_set(sys::mi_option_purge_delay, FREED_MEMORY_KEPT_MS);
    option_set(sys::mi_option_arena_purge_immediate_size, FREED_BLOCK_KEPT_KIB_MAX);
}

/// From now on gives freed memory back whenever `spare_bytes` fall below `margin_bytes`. Under load
/// it is often half of all. While there is more to spare, this costs nothing.
pub fn give_back_when_short(spare_bytes: impl Fn() -> u64 + Send + 'static, margin_bytes: u64) {
    thread::spawn(move || {
        loop {
            thread::sleep(review(spare_bytes(), margin_bytes));
        }
    });
}

/// Returns how soon the margin could be half used.
fn review(spare_bytes: u64, margin_bytes: u64) -> Duration {
    // If one sweep has not been enough, nothing is kept until the next.
    let kept_ms = if spare_bytes < margin_bytes / 2 { 0 } else { FREED_MEMORY_KEPT_MS };
    option_set(sys::mi_option_purge_delay, kept_ms);
    if spare_bytes < margin_bytes {
        collect(true);
    }
    let room_bytes = spare_bytes.max(margin_bytes) - margin_bytes / 2;
    Duration::from_millis(room_bytes / GROWTH_BYTES_PER_MS_MAX)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::hint::black_box;

    use harbormint_guardian::memory::field_bytes;

    use super::*;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    #[test]
    fn freed_memory_is_kept_until_the_margin_is_reached() {
        const MB: u64 = 1_000_000;
        let used = || field_bytes("/proc/self/status", "VmRSS:").unwrap();
        keep_freed_memory();
        let before = used();
        drop(black_box(vec![vec![1_u8; MB as usize]; 200]));
        assert_eq!(review(1_050 * MB, 100 * MB), Duration::from_millis(500));
        assert!(used() > before + 150 * MB);
        review(99 * MB, 100 * MB);
        assert!(used() < before + 50 * MB);
    }
}
