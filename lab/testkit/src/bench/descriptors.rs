//! Keeps the last open files for the benchmark's own work, whatever its crowds would take.

use std::{
    io,
    os::fd::{AsFd, AsRawFd},
    sync::LazyLock,
};

use harbormint_transport::descriptors_max;

/// Whether a socket that is opened now leaves so many descriptors `spared`.
///
/// A new descriptor gets the lowest free number. So a crowd that asks before each socket never holds
/// the highest ones, and nobody has to count what libraries and proxies open for it.
pub fn leaves(spared: usize) -> bool {
    static LIMIT: LazyLock<usize> = LazyLock::new(descriptors_max);
    let next = io::stderr().as_fd().try_clone_to_owned();
    next.is_ok_and(|it| (it.as_raw_fd() as usize) < *LIMIT - spared.min(*LIMIT / 2))
}
