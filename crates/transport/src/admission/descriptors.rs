//! How many files and sockets this process may have open.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Raises the limit on open files as far as is allowed, and returns it.
///
/// A server must fit strangers' connections well under it, or they could keep it from its disk.
pub fn descriptors_max() -> usize {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // What we got is read back below.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let limit = getrlimit(Resource::Nofile).current;
    limit.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX)
}
