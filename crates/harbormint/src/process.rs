//! What every subcommand needs from its process.

use std::{
    env, fs,
    io::{self, IsTerminal, Write},
    os::unix::process::ExitStatusExt,
    panic,
    process::{self, Command},
    thread,
    time::Duration,
};

use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, setrlimit};
use signal_hook::low_level::emulate_default_handler;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::{
    EnvFilter, filter::LevelFilter, layer::SubscriberExt, util::SubscriberInitExt,
};

use crate::{log::Log, repeats::Repeats};

/// What is logged unless `HARBORMINT_LOG` says otherwise.
///
/// The consensus engine warns of each bad message, with which a peer could fill the disk. So could any
/// stranger, with the HTTP/2 library's warnings.
// Turning those warnings on gains the reason for each bad message, which has no figure. Off they
// save much: a stranger made h2 log 186,000 lines in 5 s, and the engine warned 600 times in one
// run. Turn them on while you look into one peer or client. See
// journal/bugs/bug-70-a-stranger-fills-the-log.md and journal/cheats.md.
const LOG_DEFAULT: &str =
    "warn,harbormint=info,commonware_consensus=error,commonware_resolver=error,h2=error,quinn=off";

const LAST_WORDS_TIME_MAX: Duration = Duration::from_secs(5);

/// Sets up logging, and the ways in which a process ends. `last_task` is done between SIGTERM and the end.
pub fn prepare(tethered: bool, last_task: Option<fn()>) {
    let filter = log_filter(&env::var("HARBORMINT_LOG").unwrap_or_default());
    // A write beyond `ulimit -f` then fails.
    survive(Signal::XFSZ);
    forbid_core_dumps();
    let log = Log::to(io::stderr());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(move || log.clone())
        .with_ansi(io::stderr().is_terminal())
        .finish()
        .with(Repeats::default())
        .init();
    trace_steps();

    // A broken invariant stops the process. Without this, a debug build would lose one task and
    // limp on, and tests would not see what a release build does.
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        soon(|| process::abort());
        report(panic);
        process::abort();
    }));

    if process::id() == 1 || last_task.is_some() {
        _ = end_on_signals(last_task);
    }
    if tethered {
        thread::spawn(|| {
            // An error means the same as the end of input: nobody is there any more.
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            process::exit(1);
        });
    }
}

/// A `setting` with no level for all else only adds to the default. Otherwise one that is empty or
/// misspelt would silence the log, since any word passes for the name of a module.
fn log_filter(setting: &str) -> EnvFilter {
    let mut parts = Vec::from_iter(setting.split(',').map(str::trim).filter(|it| !it.is_empty()));
    if !parts.iter().any(|it| it.parse::<LevelFilter>().is_ok()) {
        parts.insert(0, LOG_DEFAULT);
    }
    EnvFilter::new(parts.join(","))
}

/// Only the benchmark asks for this.
fn trace_steps() {
    let variable = harbormint_steps::VARIABLE;
    let Some(setting) = env::var(variable).ok().filter(|it| !it.trim().is_empty()) else { return };
    match harbormint_steps::start(&setting) {
        Ok(()) => {
            tracing::info!("{variable} is set, so ids of requests are saved with their times")
        }
        Err(error) => tracing::warn!("{variable} is ignored: {error}"),
    }
}

/// Says why the process is about to end.
pub fn report(error: &anyhow::Error) {
    soon(|| process::exit(1));
    // `eprintln!` would panic if the log cannot be written. And it writes piece by piece, so two
    // processes that share a log and fail together would garble each other's words.
    _ = io::stderr().write_all(format!("error: {error:#}\n").as_bytes());
}

/// Ends the process even if its last words wait for a reader that has stalled.
fn soon(end: impl FnOnce() + Send + 'static) {
    _ = thread::Builder::new().spawn(move || {
        thread::sleep(LAST_WORDS_TIME_MAX);
        end();
    });
}

/// The kernel gives a container's first process only the signals that it handles. So that one ends
/// by itself, and any other as if it had no handler.
fn end_on_signals(last_task: Option<fn()>) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let is_first = process::id() == 1;
    for kind in [Signal::TERM].into_iter().chain(is_first.then_some(Signal::INT)) {
        let _entered = runtime.enter();
        let mut signals = signal(SignalKind::from_raw(kind.as_raw()))?;
        runtime.spawn(async move {
            signals.recv().await;
            let end = move || {
                if !is_first {
                    _ = emulate_default_handler(kind.as_raw());
                }
                process::exit(128 + kind.as_raw())
            };
            if let Some(task) = last_task.filter(|_| kind == Signal::TERM) {
                soon(end);
                task();
            }
            end();
        });
    }
    thread::Builder::new().spawn(move || runtime.block_on(std::future::pending::<()>())).map(drop)
}

/// Has a container's first process run this command as its child, and end as that does. It returns
/// only in any other process.
///
/// A staged program takes over a guardian's process, and an alarm ends it if it hangs. The kernel
/// would keep that signal from a first process.
pub fn leave_first_process() -> io::Result<()> {
    if process::id() != 1 {
        return Ok(());
    }
    tokio::runtime::Builder::new_current_thread().enable_io().build()?.block_on(async {
        let mut term = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut ended = signal(SignalKind::child())?;
        let mut child = Command::new(env::current_exe()?).args(env::args_os().skip(1)).spawn()?;
        loop {
            if let Some(status) = child.try_wait()? {
                process::exit(status.code().unwrap_or(128 + status.signal().unwrap_or_default()));
            }
            let passed_on = tokio::select! {
                _ = term.recv() => Signal::TERM,
                _ = interrupt.recv() => Signal::INT,
                _ = ended.recv() => continue,
            };
            kill_process(Pid::from_child(&child), passed_on)?;
        }
    })
}

/// Nearly every command holds keys or notes, and a panic aborts.
fn forbid_core_dumps() {
    _ = setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) });
    // The kernel ignores that limit if it pipes dumps to a program. This leaves our memory out.
    _ = fs::write("/proc/self/coredump_filter", "0");
}

/// Keeps a signal from killing us. The handler outlives its runtime.
pub fn survive(kind: Signal) {
    if let Ok(runtime) = tokio::runtime::Builder::new_current_thread().enable_io().build() {
        let _entered = runtime.enter();
        _ = signal(SignalKind::from_raw(kind.as_raw()));
    }
}

#[cfg(test)]
mod tests {
    use tracing::{Level, enabled, subscriber::with_default};

    use super::*;

    #[test]
    fn only_a_level_can_silence_the_log() {
        let logs = |setting| {
            with_default(tracing_subscriber::registry().with(log_filter(setting)), || {
                [enabled!(Level::INFO), enabled!(Level::DEBUG)]
            })
        };
        for setting in ["", " ", ",", "warning", "h2=debug", "h2=loud"] {
            assert_eq!(logs(setting), [true, false], "{setting:?}");
        }
        assert_eq!([logs("DEBUG "), logs("harbormint=debug")], [[true; 2]; 2]);
        assert_eq!([logs("off"), logs("warn, h2=debug")], [[false; 2]; 2]);
    }
}
