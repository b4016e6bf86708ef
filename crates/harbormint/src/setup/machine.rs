//! A machine as the package leaves it: a TOML file and a systemd unit for each server.

use std::{
    fs,
    os::unix::fs::{MetadataExt, lchown},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use harbormint_guardian_server::Config;
use harbormint_protocol::Federation;
use toml::{Table, Value};

use crate::{config_file, files};

#[derive(Args)]
pub struct Machine {
    /// Where the servers' TOML files are. The units must read the same ones.
    #[arg(long, env = "HARBORMINT_CONFIG_FOLDER", value_name = "FOLDER")]
    #[arg(default_value = "/etc/harbormint")]
    config_folder: PathBuf,
}

/// Where the guardian's unit looks for its files.
pub struct GuardianUnit {
    pub keys: PathBuf,
    pub data: PathBuf,
    pub federation: PathBuf,
    /// The folder that `data` is in, which the unit's user owns.
    home: PathBuf,
    has_passphrase: bool,
}

impl Machine {
    pub fn guardian(&self) -> Result<GuardianUnit> {
        let Config { keys, data, federation, passphrase_file, .. } = self.options("guardian")?;
        let federation = federation.context("guardian.toml must name a `federation`")?;
        let home = data.parent().filter(|it| it.is_dir());
        let home = home.with_context(|| format!("{} is in no folder", data.display()))?.into();
        Ok(GuardianUnit { keys, data, federation, home, has_passphrase: passphrase_file.is_some() })
    }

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

impl GuardianUnit {
    /// Gives the unit's user its files. Returns false, and says what to do, if it could not open a key
    /// file that `is_protected`.
    pub fn take_files(&self, is_protected: bool) -> Result<bool> {
        hand_over(&self.data, &self.home)?;
        hand_over(&self.keys, &self.home)?;
        let lacks_passphrase = is_protected && !self.has_passphrase;
        if lacks_passphrase {
            println!("The unit needs the passphrase: see \"A passphrase\" in docs/operating.md.");
            println!("Then run `systemctl enable --now harbormint-guardian`.");
        }
        Ok(!lacks_passphrase)
    }
}

/// Another server on this machine may have the file already. One of another mint is never replaced.
pub fn keep_federation(path: &Path, federation: &Federation) -> Result<()> {
    if !path.exists() {
        return files::write_json(path, federation);
    }
    let is_same = files::read_json::<Federation>(path)?.id() == federation.id();
    ensure!(is_same, "{} is another mint's federation file", path.display());
    Ok(())
}

/// Gives `path`, with all that is in it, to the owner of the folder `home`.
fn hand_over(path: &Path, home: &Path) -> Result<()> {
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
