//! A machine as the package leaves it: a TOML file and a systemd unit for each server.

use std::{
    fs,
    os::unix::fs::{MetadataExt, lchown},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use toml::{Table, Value};

use crate::{config_file, files};

#[derive(Args)]
pub struct Machine {
    /// Where the servers' TOML files are. The units must read the same ones.
    #[arg(long, env = "HARBORMINT_CONFIG_FOLDER", value_name = "FOLDER")]
    #[arg(default_value = "/etc/harbormint")]
    config_folder: PathBuf,
}

impl Machine {
    /// The options that a server's unit starts it with.
    pub fn options<T: Args>(&self, server: &str) -> Result<T> {
        config_file::read(&self.file(server)?)
    }

    /// Adds an option to a server's file. One that the operator has set otherwise is never overruled.
    pub fn set(&self, server: &str, key: &str, value: impl Into<Value>) -> Result<()> {
        let (path, value) = (self.file(server)?, value.into());
        let text = String::from_utf8(files::read(&path)?)?;
        let file: Table = text.parse().with_context(|| format!("cannot use {}", path.display()))?;
        let Some(old) = file.get(key) else {
            return files::rewrite(
                &path,
                format!("{}\n{key} = {value}\n", text.trim_end()).as_bytes(),
            );
        };
        let path = path.display();
        ensure!(*old == value, "{path} has `{key} = {old}`: make that {value}, or remove the line");
        Ok(())
    }

    /// Starts a server with its file as it is now, also at each boot. It listens when this returns.
    pub fn start(&self, server: &str) -> Result<()> {
        let unit = format!("harbormint-{server}");
        for action in ["enable", "restart"] {
            let status = Command::new("systemctl").args(["--quiet", action, &unit]).status();
            ensure!(
                status.context("cannot run systemctl")?.success(),
                "cannot {action} {unit}: `journalctl -u {unit}` says why"
            );
        }
        Ok(())
    }

    fn file(&self, server: &str) -> Result<PathBuf> {
        let path = self.config_folder.join(format!("{server}.toml"));
        ensure!(path.exists(), "{} is missing: install the package first", path.display());
        Ok(path)
    }
}

/// Gives `path`, with all that is in it, to the owner of the folder `home`.
pub fn hand_over(path: &Path, home: &Path) -> Result<()> {
    let give = || {
        let (owner, found) = (fs::metadata(home)?, fs::symlink_metadata(path)?);
        // What is theirs already may have been changed by them, and root follows none of it.
        if found.uid() == owner.uid() {
            return Ok(());
        }
        if found.is_dir() {
            fs::read_dir(path)?.try_for_each(|entry| hand_over(&entry?.path(), home))?;
        }
        lchown(path, Some(owner.uid()), Some(owner.gid()))?;
        anyhow::Ok(fs::File::open(path)?.sync_all()?)
    };
    give().with_context(|| {
        format!("cannot give {} to the owner of {}", path.display(), home.display())
    })
}
