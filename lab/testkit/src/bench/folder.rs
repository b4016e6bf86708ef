//! A machine's data during a run, which can be tens of gigabytes and must not be left behind.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use harbormint_disk::Partition;
use harbormint_protocol::{Dealt, GuardianId, hash};
use harbormint_store::PARTITION;
use tokio::runtime::Runtime;

use super::{Machine, Setup, limits::REMOVALS_MAX};
use crate::{
    attackers::redemptions_file,
    local::{Layout, orders_file},
};

/// What a guardian makes of its segments.
pub const INDEX_FOLDERS: [&str; 2] = [Partition::INDEX.name, Partition::OUTLINES.name];

/// Named after all that its contents follow from, so that the same command finds it again.
#[derive(Clone)]
pub struct Folder(PathBuf);

impl Folder {
    pub fn of(setup: &Setup, machine: &Machine, dealt: &Dealt) -> Result<Self> {
        let contents = serde_json::to_vec(&(setup, &machine.parts, machine.is_first_release))?;
        let name = hash("harbormint/1/bench-folder", &(contents, dealt.federation.fingerprint()));
        Ok(Self(machine.work_dir.join(format!("harbormint-bench-{name:.12}"))))
    }

    pub fn layout(&self) -> Layout {
        Layout::new(&self.0)
    }

    pub fn logs(&self) -> PathBuf {
        self.0.join("logs")
    }

    /// Exists once preparing is complete.
    pub fn prepared(&self) -> PathBuf {
        self.0.join("prepared")
    }

    pub fn preload(&self) -> PathBuf {
        self.0.join("preload")
    }

    pub fn tape(&self, generator: u8) -> PathBuf {
        self.0.join(format!("jobs-{generator}"))
    }

    /// The redemptions with which `cheat` floods its lane.
    pub fn redemptions(&self, cheat: GuardianId) -> PathBuf {
        redemptions_file(&orders_file(&self.layout(), cheat))
    }

    pub fn record(&self) -> PathBuf {
        self.0.join("record")
    }

    pub fn scratch(&self, generator: u8) -> PathBuf {
        self.0.join(format!("scratch-{generator}"))
    }

    /// The file whose fsync is timed.
    pub fn fsync_probe(&self) -> PathBuf {
        self.0.join("fsync-probe")
    }

    /// A guardian's data folder as it was when the first phase began.
    pub fn stale(&self, guardian: GuardianId) -> PathBuf {
        self.0.join(format!("stale-{guardian}"))
    }

    /// Where a fault puts a data folder that it replaces. Deleting it would take too long.
    pub fn discarded(&self, fault: usize, guardian: GuardianId) -> PathBuf {
        self.0.join(format!("discarded-{fault}-{guardian}"))
    }

    /// Removes everything.
    pub fn remove(&self) -> Result<()> {
        match fs::remove_dir_all(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.with_context(|| format!("cannot remove {}", self.0.display())),
        }
    }

    /// Removes everything and ends the process, if Ctrl-C comes before the result is dropped.
    ///
    /// Other signals leave the folder, so that a part which is killed from outside can be restarted.
    pub fn remove_on_interrupt(&self) -> io::Result<Runtime> {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let (runtime, folder) = (runtime.worker_threads(1).enable_io().build()?, self.clone());
        runtime.spawn(async move {
            if tokio::signal::ctrl_c().await.is_ok() {
                // The servers run until we are gone, and may add a file while it is being emptied.
                (0..REMOVALS_MAX).any(|_| folder.remove().is_ok());
                std::process::exit(130);
            }
        });
        Ok(runtime)
    }

    /// Removes everything but the logs.
    pub fn clear(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.0)? {
            match entry?.path() {
                path if path == self.logs() => {}
                path if path.is_dir() => fs::remove_dir_all(path)?,
                path => fs::remove_file(path)?,
            }
        }
        Ok(())
    }
}

/// Copies a data folder. Segments and the files of the index never change, so they are linked instead.
pub fn copy_data(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (source, target) = (entry.path(), to.join(entry.file_name()));
        if source.is_dir() {
            copy_data(&source, &target)?;
        } else if INDEX_FOLDERS.iter().chain([&PARTITION]).any(|kind| from.ends_with(kind)) {
            fs::hard_link(source, target)?;
        } else {
            fs::copy(source, target)?;
        }
    }
    Ok(())
}
