//! A guardian as a process: files, real sockets, threads and the status pages.

mod absence;
mod amendments;
mod auditors;
mod config;
mod confirm;
pub mod dashboard;
mod disk_check;
mod eras;
#[cfg(test)]
mod fixtures;
mod http;
mod limits;
mod mirror;
pub mod secrets;
mod space;
mod staged;
mod stopping;
mod worker_list;

use std::{
    convert::Infallible,
    fs::{self, File, TryLockError},
    io,
    net::{SocketAddr, TcpListener},
    path::Path,
    sync::{Arc, mpsc},
    thread,
};

use commonware_macros::select;
use commonware_runtime::{Runner, Spawner, Supervisor};
use harbormint_protocol::Federation;
use harbormint_reserve::HttpReserve;
use harbormint_runtime::{self as runtime, Context};
use rustix::process::Signal;
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::oneshot,
};

pub use config::Config;
pub use confirm::{Confirmation, confirm_copy};
use dashboard::Headroom;
pub use dashboard::amendments::fees_in_words;
use space::Space;
use staged::StagedProgram;
pub use stopping::hand_over;

use crate::limits::FOLDER_LOCK_TIMEOUT;
use harbormint_guardian::{
    Certified, Controls, Error, Folder, Setup, connect, initialize_folder,
    limits::{FOLLOW_INTERVAL, SAMPLE_INTERVAL},
    run_on,
};

/// The runtime's, in the data folder.
const LOCK_FILE: &str = ".hold";

/// Runs a guardian on this thread until something stops it.
pub fn serve(config: Config) -> Result<Infallible, Error> {
    config.serve_with(async |front, context, setup| {
        let channels = connect(&context, &setup).await?;
        run_on(front, context, setup, channels).await
    })
}

/// Makes the first data folder, as the ceremony's last step.
pub fn initialize(data: &Path, federation: &Federation) -> Result<(), Error> {
    let folder = Folder::at(data);
    runner(data, 1).start(|context| initialize_folder(context, &folder, federation, None))
}

/// Makes a first data folder with a past, for a conversion or a benchmark. The caller adds the segments.
pub fn initialize_from(
    data: &Path,
    federation: &Federation,
    opening: &Certified,
) -> Result<(), Error> {
    let folder = Folder::at(data);
    runner(data, 1).start(|context| initialize_folder(context, &folder, federation, Some(opening)))
}

impl Config {
    /// Sets up the process as [`serve`] does, and leaves the guardian itself to `run`, which is
    /// given the contexts that [`run_on`] takes. It is called again after each [`Error::Handover`]
    /// and [`Error::NoSpace`].
    pub fn serve_with(
        self,
        run: impl AsyncFn(Context, Context, Setup<HttpReserve>) -> Result<Infallible, Error>,
    ) -> Result<Infallible, Error> {
        let staged = Arc::new(StagedProgram::resume(&self)?);
        let (setup, listen_http) = self.load()?;
        let settings = self.dashboard(listen_http.port())?;
        let gauge = Arc::new(space::Gauge::new(self.data.clone()));
        let followed = gauge.clone();
        let headroom = Headroom::follow(move || followed.measure());
        let (margin_mb, newest) = (self.disk_margin_mb, headroom.clone());
        // A write can fail before the next look at the disk.
        let is_full_now = || {
            let measured = gauge.measure_by_trial();
            *newest.lock() = measured;
            Space::of(measured, margin_mb) == Space::Spent
        };
        let space = move || Space::of(*headroom.lock(), margin_mb);
        is_full_now();
        loop {
            let mut setup = Setup { controls: Controls::new(&setup.federation), ..setup.clone() };
            if let Some(me) = setup.federation.find(&setup.keys.identity.public()) {
                setup.reserve = setup.reserve.of_guardian(me, &setup.keys.identity);
            }
            stopping::attach(&setup.controls);
            match self.serve_once(
                setup,
                (listen_http, &settings),
                staged.clone(),
                (space.clone(), gauge.is_refusing()),
                &run,
            ) {
                Err(Error::Handover | Error::NoSpace) => {}
                Err(error) if space::could_lack_room(&error) && is_full_now() => {
                    tracing::error!("{error}: waiting until the disk has room");
                }
                Err(error) if space::says_no_room(&error) => {
                    tracing::error!("{error}: starting again, since the disk has room now");
                    thread::sleep(SAMPLE_INTERVAL);
                }
                Err(Error::Switch) => staged.start(),
                failure => return failure,
            }
        }
    }

    /// When this returns, no task, socket or open file of the guardian is left.
    fn serve_once(
        &self,
        setup: Setup<HttpReserve>,
        (listen_http, settings): (SocketAddr, &dashboard::Settings),
        staged: Arc<StagedProgram>,
        (space, only_waits): (impl Fn() -> Space + Clone + Send + 'static, bool),
        run: impl AsyncFnOnce(Context, Context, Setup<HttpReserve>) -> Result<Infallible, Error>,
    ) -> Result<Infallible, Error> {
        let _lock = lock_folder(&self.data)?;
        // The network would only panic.
        TcpListener::bind(setup.listen_peers).map_err(|error| {
            Error::Config(format!("cannot listen for guardians on {}: {error}", setup.listen_peers))
        })?;
        // With workers, all its cores may be needed for bytes and the ledger.
        let threads = setup.cores.get().clamp(2, 8);
        let (front, end_front) = start_front((setup.cores.get() / 4).clamp(2, 4))?;
        let port = http::Port(listen_http, self.http.clone());
        let work = |context: Context| async move {
            // While this is handled, a limit on file sizes fails a write instead of killing us.
            let _handled = signal(SignalKind::from_raw(Signal::XFSZ.as_raw()));
            let sized = Arc::new(setup.federation.at_this_size());
            let shown = Setup { federation: sized.clone(), ..setup.clone() };
            let dashboard = dashboard::start(context.child("harbormint"), &shown, settings);
            let mirror = mirror::Store::new(&self.data);
            let pages = http::serve(
                context.child("harbormint"),
                port,
                settings.version,
                setup.federation.clone(),
                setup.controls.monitor().clone(),
                mirror.clone(),
                dashboard
                    .merge(staged.clone().page())
                    .merge(mirror.page(setup.federation.clone()))
                    .merge(auditors::pages(&setup))
                    .merge(amendments::pages(setup.federation.clone(), &setup.controls)),
            );
            let controls = setup.controls.clone();
            front.child("watchdog").spawn(|clock| controls.watchdog(clock));
            let (lock, disk) = (self.data.join(LOCK_FILE), setup.controls.disk.clone());
            front.child("disk_check").spawn(|clock| disk_check::run(clock, lock, disk));
            mirror.follow(front.child("mirror"), &setup, space.clone());
            amendments::keep_up(front.child("roster"), &setup, self.reserve_url.clone());
            let (federation, controls) = (setup.federation.clone(), setup.controls.clone());
            let me = setup.keys.identity.public();
            let staged = front.child("staged").spawn(async move |clock| {
                staged.follow(&clock, (&federation, me), &controls).await
            });
            let (clock, controls) = (front.child("space"), setup.controls.clone());
            let contexts = (front.child("harbormint"), context.child("harbormint"));
            let guardian = async {
                if only_waits {
                    Err(Error::NoSpace)
                } else {
                    run(contexts.0, contexts.1, setup).await
                }
            };
            select! {
                failure = front.child("pages").spawn(|_| pages) => failure.unwrap_or(Err(Error::Stopped)),
                failure = until_outgrown(&sized) => failure,
                failure = staged => failure.unwrap_or(Err(Error::Stopped)),
                failure = space::guard(clock, context.child("harbormint"), controls, space, guardian) => failure,
            }
        };
        // A runtime begins by syncing its folder, which a disk that refuses writes would fail.
        let failure = match only_waits {
            true => runtime::without_disk(threads, work).unwrap_or(Err(Error::Stopped)),
            false => runner(&self.data, threads).start(work),
        };
        end_front();
        failure
    }
}

/// The pages are made before the guardian has read its era. If that has a roster of another size, all starts again.
async fn until_outgrown(federation: &Federation) -> Result<Infallible, Error> {
    while !federation.is_outgrown() {
        tokio::time::sleep(FOLLOW_INTERVAL).await;
    }
    Err(Error::Handover)
}

/// Keeps other processes out of the data folder, until the result is dropped.
///
/// The runtime takes [`LOCK_FILE`] by itself: it would wait for that without end, and panics if it may
/// not write there. So that lock is only tried here, and the directory's own lock covers the gap.
fn lock_folder(data: &Path) -> Result<File, Error> {
    let open = || {
        fs::create_dir_all(data)?;
        let file = File::options().create(true).append(true).open(data.join(LOCK_FILE))?;
        Ok((File::open(data)?, file))
    };
    let (directory, file) = open().map_err(|error: io::Error| {
        Error::Config(format!("cannot write in {}: {error}", data.display()))
    })?;
    let takes = |lock: &File| !matches!(lock.try_lock(), Err(TryLockError::WouldBlock));
    for _ in 0..FOLDER_LOCK_TIMEOUT.div_duration_f32(FOLLOW_INTERVAL) as u32 {
        if takes(&directory) && takes(&file) {
            return Ok(directory);
        }
        thread::sleep(FOLLOW_INTERVAL);
    }
    Err(Error::FolderInUse(data.to_owned()))
}

/// A runtime for strangers, and the call that ends it.
fn start_front(threads: usize) -> Result<(Context, impl FnOnce()), Error> {
    let ((started, context), (end, ended)) = (mpsc::channel(), oneshot::channel::<()>());
    let host = thread::spawn(move || {
        runtime::without_disk(threads, async |context| {
            let _ = started.send(context);
            let _ = ended.await;
        })
    });
    match context.recv() {
        Ok(context) => Ok((context, move || {
            drop(end);
            let _ = host.join();
        })),
        Err(_) => Err(match host.join() {
            Ok(Err(error)) => {
                Error::Config(format!("cannot start the threads for clients: {error}"))
            }
            _ => Error::Stopped,
        }),
    }
}

fn runner(data: &Path, threads: usize) -> runtime::Runner {
    let config = runtime::Config::new().with_storage_directory(data).with_worker_threads(threads);
    runtime::Runner::new(config)
}
