//! The real runtime: threads, sockets and files.

use std::{
    io,
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use commonware_runtime::{Runner as _, Supervisor as _, tokio};

use crate::{Config, Disk, MonotonicClock, Network, Overlay, Uptime, folder::Folder, monotonic};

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

    /// Panics if the folder cannot be written, as commonware's does.
    fn start<W: FnOnce(Context) -> F, F: Future>(self, work: W) -> F::Output {
        let root = self.0.storage_directory().clone();
        let folder = Arc::new(Folder::scratch().expect("cannot make a temporary folder"));
        start(self.0, Some(folder.clone()), |context| {
            if let Err(error) = folder.turn_to(&root) {
                panic!("cannot sync {}: {error}", root.display());
            }
            work(context)
        })
    }
}

#[expect(clippy::disallowed_types, reason = "its clock is replaced here")]
fn start<F: Future>(
    config: Config,
    folder: Option<Arc<Folder>>,
    work: impl FnOnce(Context) -> F,
) -> F::Output {
    let root = config.storage_directory().clone();
    let path = folder.as_ref().map_or(root.clone(), |folder| folder.path());
    tokio::Runner::new(config.with_storage_directory(path)).start(|context| {
        let disk = Disk { inner: context.child("disk"), root, _folder: folder };
        let network = Network::new(&context);
        work(monotonic(context).with_disk(disk).with_network(network))
    })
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
    Ok(start(config, None, |context| {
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
