//! Where memory comes from.

use std::ffi::c_long;

use mimalloc::{option_set, sys};

/// Most memory is freed on another thread than took it, at which the system's allocator is slow.
pub use mimalloc::MiMalloc as Allocator;

/// Longer than an epoch under load, so that each one works in the memory of the last.
const FREED_MEMORY_KEPT_MS: c_long = 30_000;
/// Only a larger block than this goes back to the system at once.
const FREED_BLOCK_KEPT_KIB_MAX: c_long = 256 << 10;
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
