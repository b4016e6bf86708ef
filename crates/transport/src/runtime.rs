//! A real runtime for programs that talk to guardians and store nothing through it.

use std::io;

use commonware_runtime::{Runner, tokio};

/// Runs `work` on this thread, with `threads` more for the tasks that it spawns.
pub fn without_disk<F: Future>(
    threads: usize,
    work: impl FnOnce(tokio::Context) -> F,
) -> io::Result<F::Output> {
    // The runtime insists on a folder, and starts by flushing the whole disk that holds it.
    let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?;
    let config = tokio::Config::new()
        .with_worker_threads(threads)
        .with_tcp_nodelay(Some(true))
        .with_storage_directory(folder.path());
    Ok(tokio::Runner::new(config).start(|context| {
        // At once, so that a process that is killed leaves nothing behind.
        drop(folder);
        work(context)
    }))
}
