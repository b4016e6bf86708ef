//! What every subcommand needs from its process.

use std::{
    io::{self, IsTerminal},
    panic, process, thread,
};

use tracing_subscriber::EnvFilter;

/// What is logged unless `HARBORMINT_LOG` says otherwise.
///
/// The consensus engine warns of each bad message, with which a peer could fill the disk.
const LOG_DEFAULT: &str =
    "warn,harbormint=info,commonware_consensus=error,commonware_resolver=error";

/// Sets up logging, and the two ways in which a process ends without being asked to.
pub fn prepare(tethered: bool) {
    let filter = EnvFilter::try_from_env("HARBORMINT_LOG").unwrap_or_else(|_| LOG_DEFAULT.into());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(io::stderr)
        // It would say so with `eprintln!`, which panics when the log cannot be written.
        .log_internal_errors(false)
        .with_ansi(io::stderr().is_terminal())
        .init();

    // A broken invariant stops the process. Without this, a debug build would lose one task and
    // limp on, and tests would not see what a release build does.
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        process::abort();
    }));

    if tethered {
        thread::spawn(|| {
            // An error means the same as the end of input: nobody is there any more.
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            process::exit(1);
        });
    }
}
