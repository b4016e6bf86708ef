//! The real runtime: threads, sockets and files.

use std::{
    io,
    sync::LazyLock,
    time::{Duration, Instant},
};

use commonware_runtime::{Runner as _, Supervisor as _, tokio};

use crate::{Config, Disk, MonotonicClock, Network, Overlay, Uptime, monotonic};

/// What a task of the real runtime is given.
pub type Context = Overlay<tokio::Context, MonotonicClock<tokio::Context>, Disk, Network>;

/// Starts the real runtime. Clippy forbids the use of commonware's own, which runs on wall time.
pub struct Runner(Config);

impl Runner {
    /// A runtime that has yet to be started.
    pub fn new(config: Config) -> Self {
        Self(config)
    }
}

impl commonware_runtime::Runner for Runner {
    type Context = Context;

    #[expect(clippy::disallowed_types, reason = "its clock is replaced here")]
    fn start<W: FnOnce(Context) -> F, F: Future>(self, work: W) -> F::Output {
        let root = self.0.storage_directory().clone();
        tokio::Runner::new(self.0).start(|context| {
            let disk = Disk { inner: context.child("disk"), root };
            let network = Network::new(&context);
            work(monotonic(context).with_disk(disk).with_network(network))
        })
    }
}

/// Runs `work` on this thread, with `threads` more for the tasks that it spawns. It is for programs
/// that talk to guardians and store nothing through the runtime.
pub fn without_disk<F: Future>(
    threads: usize,
    work: impl FnOnce(Context) -> F,
) -> io::Result<F::Output> {
    // The runtime insists on a folder, and starts by flushing the whole disk that holds it.
    let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?;
    let config = Config::new().with_worker_threads(threads).with_storage_directory(folder.path());
    Ok(Runner::new(config).start(|context| {
        // At once, so that a process that is killed leaves nothing behind.
        drop(folder);
        work(context)
    }))
}

impl Uptime for tokio::Context {
    fn uptime(&self) -> Duration {
        static FIRST_READ: LazyLock<Instant> = LazyLock::new(Instant::now);
        FIRST_READ.elapsed()
    }
}
