//! A guardian as a process: files, real sockets, threads and the status pages.

mod auditors;
mod config;
pub mod dashboard;
mod http;
pub mod secrets;

use std::{convert::Infallible, path::Path};

use commonware_macros::select;
use commonware_runtime::{Runner, Supervisor, tokio as runtime};
use harbormint_protocol::Federation;
use harbormint_reserve::HttpReserve;
use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};

pub use config::Config;

use crate::{Certified, Error, Setup, initialize_folder, run};

/// Runs a guardian on this thread until something stops it.
pub fn serve(config: Config) -> Result<Infallible, Error> {
    config.serve_with(run)
}

/// Makes the first data folder, as the ceremony's last step.
pub fn initialize(data: &Path, federation: &Federation) -> Result<(), Error> {
    runner(data, 1).start(|context| initialize_folder(context, federation, None))
}

/// Makes a first data folder with a made-up past, for a benchmark. The caller adds the segments.
pub fn initialize_from(
    data: &Path,
    federation: &Federation,
    opening: &Certified,
) -> Result<(), Error> {
    runner(data, 1).start(|context| initialize_folder(context, federation, Some(opening)))
}

impl Config {
    /// Sets up the process as [`serve`] does, and leaves the guardian itself to `run`.
    pub fn serve_with<F: Future<Output = Result<Infallible, Error>>>(
        self,
        run: impl FnOnce(runtime::Context, Setup<HttpReserve>) -> F,
    ) -> Result<Infallible, Error> {
        let (setup, listen_http) = self.load()?;
        let door = self.door()?;
        runner(&self.data, setup.cores.get().div_ceil(2).clamp(2, 8)).start(|context| async move {
            // While this is handled, a limit on file sizes fails a write instead of killing us.
            let _handled = signal(SignalKind::from_raw(Signal::XFSZ.as_raw()));
            let dashboard = dashboard::start(context.child("harbormint"), &setup, door);
            let pages = http::serve(
                context.child("http"),
                listen_http,
                setup.federation.clone(),
                setup.monitor.clone(),
                dashboard.merge(auditors::pages(&setup)),
            );
            select! {
                failure = pages => failure,
                failure = run(context.child("harbormint"), setup) => failure,
            }
        })
    }
}

fn runner(data: &Path, threads: usize) -> runtime::Runner {
    let config = runtime::Config::new().with_storage_directory(data).with_worker_threads(threads);
    runtime::Runner::new(config.with_tcp_nodelay(Some(true)))
}
