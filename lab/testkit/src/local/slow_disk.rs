//! Delays or fails the syncs of a real process, through a library that is preloaded into it.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{self, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use harbormint_devnet::Launch;

/// One process's library, and the file that both sides map or read.
///
/// That file has three native `u64`: the delay in microseconds, how many syncs it has held up, and
/// the error number with which they fail.
pub struct SlowDisk {
    control: PathBuf,
}

impl SlowDisk {
    /// Its other files go beside `control`.
    pub fn new(control: PathBuf) -> Self {
        Self { control }
    }

    /// Makes the files, with no delay, and has the process load them beside what it preloads already.
    pub fn install(&self, launch: &mut Launch) -> Result<()> {
        let control = path::absolute(&self.control)?;
        let [source, library] = ["c", "so"].map(|ending| control.with_extension(ending));
        ensure!(
            !library.to_string_lossy().contains([' ', ':']),
            "`slow_disk` cannot preload {}: use a folder without a space or a colon in its path",
            library.display()
        );
        fs::write(&control, [0; 24])?;
        fs::write(&source, include_str!("slow_disk.c"))?;
        let mut compiler = find_compiler()?;
        let built = compiler.args(["-shared", "-fPIC", "-o"]).args([&library, &source]).output()?;
        let complaint = String::from_utf8_lossy(&built.stderr);
        ensure!(built.status.success(), "cannot compile {}: {complaint}", source.display());

        match launch.environment.iter_mut().find(|(name, _)| *name == "LD_PRELOAD") {
            Some((_, others)) => others.extend([":".as_ref(), library.as_os_str()]),
            None => launch.environment.push(("LD_PRELOAD", library.into())),
        }
        launch.environment.push(("SLOW_DISK_CONTROL", control.into()));
        Ok(())
    }

    /// Has each sync take this much longer, those that are waiting too.
    pub fn set_delay(&self, delay: Duration) -> Result<()> {
        let control = File::options().write(true).open(&self.control)?;
        Ok(control.write_all_at(&(delay.as_micros() as u64).to_ne_bytes(), 0)?)
    }

    /// Has each sync fail with this error number, or with 0 succeed again.
    pub fn set_error(&self, number: i32) -> Result<()> {
        let control = File::options().write(true).open(&self.control)?;
        Ok(control.write_all_at(&(number as u64).to_ne_bytes(), 16)?)
    }

    /// How many have been delayed, over all the process's starts.
    pub fn delayed_syncs(&self) -> Result<u64> {
        let mut count = [0; 8];
        File::open(&self.control)?.read_exact_at(&mut count, 8)?;
        Ok(u64::from_ne_bytes(count))
    }
}

/// The C compiler, if there is one.
pub fn find_compiler() -> Result<Command> {
    let found = Command::new("cc").arg("--version").output();
    found.context("`slow_disk` needs a C compiler, `cc`: on Debian, `apt-get install gcc`")?;
    Ok(Command::new("cc"))
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_sync_waits_and_is_counted_only_while_there_is_a_delay() {
        let folder = tempfile::tempdir().unwrap();
        let disk = SlowDisk::new(folder.path().join("disk"));
        let (arguments, environment) = Default::default();
        let mut launch = Launch { program: "sync".into(), arguments, environment, clean_up: drop };
        disk.install(&mut launch).unwrap();
        let sync = || {
            let (began, mut command) = (Instant::now(), Command::new(&launch.program));
            command.arg(folder.path()).envs(launch.environment.clone());
            assert!(command.status().unwrap().success());
            began.elapsed()
        };
        sync();
        assert_eq!(disk.delayed_syncs().unwrap(), 0);
        let delay = Duration::from_millis(120);
        disk.set_delay(delay).unwrap();
        assert!(sync() >= delay);
        assert_eq!(disk.delayed_syncs().unwrap(), 1);
    }
}
