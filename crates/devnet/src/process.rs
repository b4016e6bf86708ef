//! A child process that cannot outlive its parent.

use std::{
    ffi::OsString,
    fs::{self, File},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

/// How much of its log is quoted when a process fails.
const QUOTED_LINES: usize = 20;

/// How a process is started.
#[derive(Clone, Debug)]
pub struct Launch {
    /// The file to run.
    pub program: PathBuf,
    /// The subcommand and its flags.
    pub arguments: Vec<OsString>,
    /// Variables that it gets on top of ours.
    pub environment: Vec<(&'static str, OsString)>,
    /// Removes what the process leaves behind. It is given the process id.
    pub clean_up: fn(u32),
}

/// A running `harbormint`. Dropping it is `kill -9`.
///
/// If we are killed ourselves, nothing is dropped. Then the child sees its standard input close,
/// which `--tethered` makes it wait for.
#[derive(Debug)]
pub(super) struct Process {
    child: Child,
    log: PathBuf,
    clean_up: fn(u32),
}

impl Launch {
    pub(super) fn new(program: &Path, arguments: Vec<OsString>) -> Self {
        Self { program: program.into(), arguments, environment: Vec::new(), clean_up: drop }
    }
}

impl Process {
    pub(super) fn start(launch: &Launch, log: PathBuf) -> Result<Self> {
        let Launch { program, arguments, environment, clean_up } = launch;
        let output = File::options().create(true).append(true).open(&log)?;
        let child = Command::new(program)
            .args(arguments)
            .arg("--tethered")
            .envs(environment.iter().cloned())
            .stdin(Stdio::piped())
            .stdout(output.try_clone()?)
            .stderr(output)
            // In a group of its own it gets no Ctrl-C, and is woken if it is orphaned while paused.
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot start {}", program.display()))?;
        Ok(Self { child, log, clean_up: *clean_up })
    }

    pub(super) fn id(&self) -> u32 {
        self.child.id()
    }

    pub(super) fn signal(&mut self, signal: Signal) -> Result<()> {
        // Once a process has been waited for, its id may be someone else's.
        self.check_running()?;
        Ok(kill_process(Pid::from_child(&self.child), signal)?)
    }

    /// Also returns if it has ended, which is left for [`Self::check_running`] to find.
    pub(super) fn wait_until_stopped(&self) -> Result<()> {
        let changes = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(Pid::from_child(&self.child)), changes)?;
        Ok(())
    }

    pub(super) fn check_running(&mut self) -> Result<()> {
        if self.has_succeeded()? {
            bail!("it has exited{}", self.quote_log());
        }
        Ok(())
    }

    /// False while it runs, and an error if it has failed.
    pub(super) fn has_succeeded(&mut self) -> Result<bool> {
        match self.child.try_wait()? {
            Some(status) if !status.success() => {
                bail!("it ended with {status}{}", self.quote_log())
            }
            status => Ok(status.is_some()),
        }
    }

    pub(super) fn quote_log(&self) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let last = &lines[lines.len().saturating_sub(QUOTED_LINES)..];
        format!("; {} ends:\n{}", self.log.display(), last.join("\n"))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Both fail only if the process is gone already.
        let _ = self.child.kill();
        let _ = self.child.wait();
        (self.clean_up)(self.id());
    }
}
