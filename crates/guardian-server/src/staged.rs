//! Starts the program that the operator has staged, when the other guardians start theirs.
//!
//! The staged program takes over this process, with its arguments. It is *on trial* until it has
//! opened. Whatever ends it before that, the service manager starts the installed program again.
//! An alarm, which outlasts `exec`, ends one that hangs.
//!
//! | the record in the data folder says that the staged program | the program that it replaced |
//! |---|---|
//! | has not opened | serves, and tries that file again only if it is touched, or has opened at other guardians |
//! | has opened | starts it again, since the others may refuse this one |

use std::{
    convert::Infallible,
    env, fs,
    io::{self, Read, Write},
    os::unix::{fs::MetadataExt, process::CommandExt},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use axum::{Router, http::StatusCode, routing::get};
use commonware_runtime::Clock;
use commonware_utils::sync::Mutex;
use futures::future::{join, join_all};
use harbormint_crypto::ed25519::PublicKey;
use harbormint_guardian::{
    Controls, Error, Phase,
    limits::{FOLLOW_INTERVAL, SAMPLE_INTERVAL},
};
use harbormint_protocol::{
    Federation, GuardianId, Line, StagedVersion, limits::PROGRAM_VERSION_BYTES_MAX,
};
use nix::unistd::alarm;
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use tokio::{sync::oneshot, time::sleep};
use tracing::{info, warn};

use crate::{
    Config,
    absence::Absence,
    dashboard::{VERSION_PATH, ask_version},
    limits::{STAGED_CHECK_TIMEOUT, TRIAL_TIMEOUT},
};

const RECORD_FILE: &str = ".switch";
const EXTENSION: &str = "staged";
/// Has the version of a program that is not on trial.
const OPENED_PATH: &str = "/version/opened";

pub(super) struct StagedProgram {
    path: PathBuf,
    /// Whether this process is running it.
    is_running: bool,
    is_on_trial: AtomicBool,
    data: PathBuf,
    own_version: &'static str,
    /// What a switch would record, once the file has passed its check.
    checked: Mutex<Option<Record>>,
}

/// The last switch of this data folder.
#[derive(Clone, Serialize, Deserialize)]
struct Record {
    from: String,
    to: String,
    file: Stamp,
    has_opened: bool,
    /// How many trials of this file have failed before this one.
    #[serde(default)]
    failures: u32,
}

/// What a guardian on the installed program knows of the staged one.
struct Seen {
    /// How many others say that they run it,
    running: usize,
    /// and that it has opened.
    opened: usize,
    /// Whether a trial of this file has failed here.
    has_failed: bool,
    /// How long the installed program has not served here.
    unready_for: Duration,
}

/// When a file was last written, moved or touched.
type Stamp = (i64, i64);

impl StagedProgram {
    /// Does not return if an earlier switch has replaced this program.
    pub fn resume(config: &Config) -> Result<Self, Error> {
        let own = env::current_exe().unwrap_or_default();
        let beside = match own.extension() {
            Some(extension) if extension == EXTENSION => own.clone(),
            _ => own.with_added_extension(EXTENSION),
        };
        // A bare name would be looked up in `PATH`.
        let path = Path::new(".").join(config.staged_program.as_ref().unwrap_or(&beside));
        let is_running = path.canonicalize().is_ok_and(|it| it == own);
        let (data, own_version) = (config.data.clone(), config.version);
        let (is_on_trial, checked) = Default::default();
        let this = Self { path, is_running, is_on_trial, data, own_version, checked };
        this.set_on_trial(is_running && this.record().is_some_and(|it| !it.has_opened));
        match this.record() {
            Some(last) if last.from == own_version && last.has_opened => {
                let why = match check(&this.path) {
                    Ok(version) if *version == *last.to => command(&this.path).exec().to_string(),
                    Ok(version) => format!("it has version {version}"),
                    Err(error) => error.to_string(),
                };
                return Err(Error::Config(format!(
                    "this guardian has switched to version {}, but cannot start {}: {why}. Install that version",
                    last.to,
                    this.path.display()
                )));
            }
            Some(last) if last.from == own_version => {
                warn!(
                    "version {} did not open, so this one serves unless that has opened elsewhere. To try again, touch {}",
                    last.to,
                    this.path.display()
                );
            }
            // Another program has been installed. If that fails, the record is ignored anyway.
            Some(_) if !is_running => _ = fs::remove_file(this.data.join(RECORD_FILE)),
            _ => {}
        }
        Ok(this)
    }

    /// Tells other guardians that this program has come to stay.
    pub fn page(self: Arc<Self>) -> Router {
        let show = async move || match self.is_on_trial.load(Relaxed) {
            true => Err(StatusCode::SERVICE_UNAVAILABLE),
            false => Ok(self.own_version),
        };
        Router::new().route(OPENED_PATH, get(show))
    }

    /// Ends with [`Error::Switch`] if the others have switched without us, or with a failed trial.
    pub async fn follow(
        &self,
        clock: &impl Clock,
        seat: (&Federation, PublicKey),
        controls: &Controls,
    ) -> Result<Infallible, Error> {
        if self.is_running {
            self.stand_trial(seat, controls).await?;
            return std::future::pending().await;
        }
        let failed = self.record().filter(|it| it.from == self.own_version);
        let mut seen = None;
        *self.checked.lock() = None;
        let began = clock.current();
        let (mut absence, mut ready_at) = (Absence::since(began), began);
        loop {
            let stamp = self.stamp();
            if std::mem::replace(&mut seen, stamp) != stamp {
                *self.checked.lock() = None;
                controls.stage(None);
                if let Some(file) = stamp {
                    // A thread of its own, for which the end of a run does not wait.
                    let ((tell, checked), path) = (oneshot::channel(), self.path.clone());
                    thread::spawn(move || tell.send(check(&path)));
                    match checked.await.or(Err(Error::Stopped))? {
                        Ok(version) if *version == *self.own_version => {}
                        Ok(version) => {
                            let failed = failed.as_ref().filter(|it| it.file == file);
                            self.offer(
                                version,
                                file,
                                failed.map_or(0, |it| it.failures.saturating_add(1)),
                            );
                        }
                        Err(error) => warn!("{} is not staged: {error}", self.path.display()),
                    }
                }
            }
            let staged = self.checked.lock().clone();
            let monitor = controls.monitor();
            let (heard, now) = (monitor.heard().unwrap_or_default(), clock.current());
            let last = |id: GuardianId| Some(heard.get(id.index()).copied()??.at);
            let peers = Vec::from_iter(others(seat).map(|id| (id, last(id))));
            let absent = absence.among(&peers, seat.0.t(), now);
            let untried = staged.as_ref().filter(|it| it.failures == 0);
            let version = untried.and_then(|it| it.to.parse().ok());
            controls.stage(version.map(|version| StagedVersion { version, absent }));
            let is_ready = monitor.status().is_ready();
            if is_ready {
                ready_at = now;
            }
            if let Some(Record { to, failures, .. }) = staged {
                // We were away at the switch, or the others stopped before they had shown us its block.
                let could_be_missed =
                    !is_ready || monitor.amendments().programs.switched_to.as_deref() == Some(&*to);
                // If it fails only on this machine, the installed one serves for longer each time.
                let is_time = now >= began + TRIAL_TIMEOUT * failures.saturating_sub(1);
                if could_be_missed && is_time {
                    let [running, opened] =
                        [VERSION_PATH, OPENED_PATH].map(|page| others_showing(seat, page, &to));
                    let (running, opened) = join(running, opened).await;
                    let unready_for = now.duration_since(ready_at).unwrap_or_default();
                    let seen = Seen { running, opened, has_failed: failures > 0, unready_for };
                    if seen.calls_for_a_trial(seat.0.f()) {
                        return Err(Error::Switch);
                    }
                }
            }
            sleep(SAMPLE_INTERVAL).await;
        }
    }

    /// Has the staged program take over this process. It returns only if that fails.
    pub fn start(&self) {
        let Some(record) = self.checked.lock().take().filter(|it| Some(it.file) == self.stamp())
        else {
            return;
        };
        info!("switching to version {}", record.to);
        self.set_on_trial(true);
        let error = self.save(&record).err().unwrap_or_else(|| command(&self.path).exec());
        self.set_on_trial(false);
        warn!("cannot switch to {}: {error}", self.path.display());
    }

    /// Waits until this program has opened. It gives up if too few guardians run it for that.
    async fn stand_trial(
        &self,
        seat: (&Federation, PublicKey),
        controls: &Controls,
    ) -> Result<(), Error> {
        let Some(record) = self.record().filter(|it| !it.has_opened) else { return Ok(()) };
        let mut verdict_at = Instant::now() + TRIAL_TIMEOUT;
        while controls.monitor().status().phase != Phase::Live {
            self.set_on_trial(true);
            if Instant::now() >= verdict_at {
                if others_showing(seat, VERSION_PATH, self.own_version).await + 1 < seat.0.t() {
                    let why = "too few guardians run this version: ending, for the installed one to serve";
                    return Err(Error::Config(why.into()));
                }
                verdict_at = Instant::now() + TRIAL_TIMEOUT;
            }
            sleep(FOLLOW_INTERVAL).await;
        }
        let saved = self.save(&Record { has_opened: true, ..record });
        saved.map_err(|error| {
            Error::Config(format!("cannot write in {}: {error}", self.data.display()))
        })?;
        self.set_on_trial(false);
        info!("the staged program has opened: install it when you like");
        Ok(())
    }

    /// The alarm ends a process that is on trial, unless it calls this again in time.
    fn set_on_trial(&self, is_on_trial: bool) {
        self.is_on_trial.store(is_on_trial, Relaxed);
        match is_on_trial {
            true => alarm::set(TRIAL_TIMEOUT.as_secs() as _),
            false => alarm::cancel(),
        };
    }

    fn offer(&self, version: Line, file: Stamp, failures: u32) {
        if failures == 0 {
            info!("version {version} is staged");
        }
        let (from, to) = (self.own_version.into(), version.to_string());
        *self.checked.lock() = Some(Record { from, to, file, has_opened: false, failures });
    }

    fn stamp(&self) -> Option<Stamp> {
        fs::metadata(&self.path).ok().map(|it| (it.ctime(), it.ctime_nsec()))
    }

    /// One that is lost or damaged costs only time: the others' versions lead to the switch again.
    fn record(&self) -> Option<Record> {
        serde_json::from_slice(&fs::read(self.data.join(RECORD_FILE)).ok()?).ok()
    }

    fn save(&self, record: &Record) -> io::Result<()> {
        let mut file = NamedTempFile::new_in(&self.data)?;
        file.write_all(&serde_json::to_vec(record)?)?;
        file.as_file().sync_all()?;
        file.persist(self.data.join(RECORD_FILE))?;
        fs::File::open(&self.data)?.sync_all()
    }
}

impl Seen {
    fn calls_for_a_trial(&self, f: usize) -> bool {
        if !self.has_failed {
            return self.running > f;
        }
        // Guardians that followed each other's trials could keep a broken program going for ever.
        // But those that have opened never come back, and may be too few to be believed. If the rest
        // have no quorum without them, a trial costs nothing. Once it has begun, latecomers join it.
        let is_stuck =
            self.unready_for >= TRIAL_TIMEOUT || !self.unready_for.is_zero() && self.running > f;
        self.opened > f || self.opened > 0 && is_stuck
    }
}

/// How many others show `version` on this page. That is only their word, and decides no more than a restart.
async fn others_showing(seat: (&Federation, PublicKey), page: &str, version: &str) -> usize {
    let answers = join_all(others(seat).map(|id| ask_version(seat.0, id, page))).await;
    answers.iter().filter(|it| it.as_deref() == Some(version)).count()
}

fn others((federation, me): (&Federation, PublicKey)) -> impl Iterator<Item = GuardianId> {
    federation.guardian_ids().filter(move |id| Some(*id) != federation.find(&me))
}

/// Has the file read this guardian's options and keys. Returns its version.
fn check(path: &Path) -> io::Result<Line> {
    let file = fs::metadata(path)?;
    if !is_operators(file.uid(), file.mode(), geteuid().as_raw()) {
        let why = "another user may have written it: it must belong to root or to this guardian's user, with mode 755";
        return Err(io::Error::other(why));
    }
    let mut command = command(path);
    // Its input stays open, as ours may have to.
    let mut child = command.arg("--check").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let deadline = Instant::now() + STAGED_CHECK_TIMEOUT;
    let status = loop {
        match child.try_wait()? {
            Some(status) => break status,
            None if Instant::now() >= deadline => child.kill()?,
            None => {}
        }
        thread::sleep(FOLLOW_INTERVAL);
    };
    if !status.success() {
        return Err(io::Error::other(format!("with `--check`, it ended with {status}")));
    }
    let mut version = String::new();
    child.stdout.expect("it is piped").read_to_string(&mut version)?;
    let version = Some(version.trim()).filter(|it| it.len() <= PROGRAM_VERSION_BYTES_MAX);
    version
        .and_then(|it| it.parse().ok())
        .ok_or_else(|| io::Error::other("with `--check`, it printed no version"))
}

/// The program will hold the keys, and in a folder such as `/tmp` anybody can make a file of that name.
fn is_operators(owner: u32, mode: u32, user: u32) -> bool {
    [0, user].contains(&owner) && mode & 0o022 == 0
}

fn command(path: &Path) -> Command {
    let mut command = Command::new(path);
    command.args(env::args_os().skip(1));
    command
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_failed_trial_f_others_are_followed_only_while_the_installed_program_does_not_serve()
    {
        let tries = |(running, opened, unready_s)| {
            let unready_for = Duration::from_secs(unready_s);
            Seen { running, opened, has_failed: true, unready_for }.calls_for_a_trial(2)
        };
        assert_eq!([(3, 3, 0), (1, 1, 20), (3, 1, 1)].map(tries), [true; 3]);
        assert_eq!([(6, 2, 0), (2, 2, 19), (6, 0, 1000)].map(tries), [false; 3]);
    }

    #[test]
    fn a_file_that_another_user_could_write_is_not_run() {
        let files = [(0, 0o755), (7, 0o700), (8, 0o755), (0, 0o775), (7, 0o757)];
        let are_run = files.map(|(owner, mode)| is_operators(owner, mode, 7));
        assert_eq!(are_run, [true, true, false, false, false]);
    }
}
