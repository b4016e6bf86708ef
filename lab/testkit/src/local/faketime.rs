//! Gives a real process a wall clock of its own, through libfaketime.

use std::{
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, Result};

use super::{Local, Node};

/// The variant that is safe with threads.
const LIBRARY: &str = "faketime/libfaketimeMT.so.1";

pub trait FakeClocks {
    /// Makes `node` one whose clock can be [set](Self::set_clock), from its next start on.
    fn fake_clock(&mut self, node: Node) -> Result<()>;

    /// Sets `node`'s wall clock this far ahead of the true one.
    fn set_clock(&self, node: Node, ahead_s: f64) -> Result<()>;

    /// Whether a guardian itself says that its wall clock is this far ahead of ours.
    fn is_clock_ahead_by(&self, guardian: Node, ahead_s: f64) -> Result<bool>;
}

impl FakeClocks for Local {
    fn fake_clock(&mut self, node: Node) -> Result<()> {
        self.set_clock(node, 0.0)?;
        let environment = [
            ("LD_PRELOAD", find_libfaketime()?.into()),
            ("FAKETIME_TIMESTAMP_FILE", std::path::absolute(clock_file(self, node))?.into()),
            // The file is read whenever the wall clock is, so a step shows at once.
            ("FAKETIME_NO_CACHE", "1".into()),
            // Setting a real clock changes neither the monotonic one nor the times of files.
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
            ("NO_FAKE_STAT", OsString::from("1")),
        ];
        let launch = self.launch(node);
        (launch.environment, launch.clean_up) = (environment.into(), clean_up);
        Ok(())
    }

    fn set_clock(&self, node: Node, ahead_s: f64) -> Result<()> {
        let file = clock_file(self, node);
        let draft = file.with_extension("draft");
        fs::write(&draft, format!("{ahead_s:+.3}\n"))?;
        Ok(fs::rename(draft, file)?)
    }

    #[expect(clippy::disallowed_methods, reason = "wall clocks are compared")]
    fn is_clock_ahead_by(&self, guardian: Node, ahead_s: f64) -> Result<bool> {
        let expected_ms =
            || SystemTime::UNIX_EPOCH.elapsed().map(|now| (now.as_secs_f64() + ahead_s) * 1e3);
        let (before, metrics, after) =
            (expected_ms()?, self.get(guardian, "/metrics")?, expected_ms()?);
        let shown = metrics.lines().find_map(|line| line.strip_prefix("harbormint_wall_clock_ms "));
        let shown: f64 = shown.context("it does not show its wall clock")?.parse()?;
        // The offset and the metric are each rounded to a millisecond.
        Ok((before - 2.0..=after + 2.0).contains(&shown))
    }
}

/// Says how far a node's faked wall clock is ahead.
fn clock_file(local: &Local, node: Node) -> PathBuf {
    local.layout().root().join(format!("{node}.clock"))
}

/// Removes the shared memory that libfaketime leaves behind when its process is killed.
fn clean_up(pid: u32) {
    for name in ["faketime_shm", "sem.faketime_sem"] {
        let _ = fs::remove_file(format!("/dev/shm/{name}_{pid}"));
    }
}

/// The library that `LD_PRELOAD` takes to give a process another wall clock.
pub fn find_libfaketime() -> Result<PathBuf> {
    let debian = format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH);
    let folders = [&debian, "/usr/lib64", "/usr/lib", "/usr/local/lib"];
    let found = folders.map(|it| Path::new(it).join(LIBRARY)).into_iter().find(|it| it.exists());
    found.context("stepping a clock needs libfaketime: on Debian, `apt-get install libfaketime`")
}
