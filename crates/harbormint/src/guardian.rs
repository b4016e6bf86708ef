//! `harbormint guardian`, whose options can also come from a file.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use harbormint_guardian::{Config, confirm_copy, serve};
use toml::{Table, Value};

use crate::files;

/// Run one guardian.
#[derive(Args)]
pub struct Command {
    /// A TOML file with any of the options below, such as `listen_http = "127.0.0.1:7402"`.
    /// Flags come first, then the environment, then this file.
    #[arg(long = "config", id = FILE_OPTION, env = "HARBORMINT_CONFIG", value_name = "FILE")]
    _file: Option<PathBuf>,

    /// Say that the data folder is a copy of the one that this guardian last ran on, and exit.
    /// Never say so of a backup: its spent notes could be spent again.
    #[arg(long)]
    confirm_copy: bool,

    #[command(flatten)]
    config: Config,
}

const FILE_OPTION: &str = "config";

impl Command {
    pub fn run(self) -> Result<()> {
        if self.confirm_copy {
            confirm_copy(&self.config.data)?;
            println!("The copy is confirmed. Now start the guardian, without this option.");
            return Ok(());
        }
        let Err(failure) = serve(self.config);
        Err(failure.into())
    }
}

/// Makes what the config file says, if there is one, the default of each option.
pub fn with_defaults_from_file(program: clap::Command) -> Result<clap::Command> {
    let given = program.clone().ignore_errors(true).try_get_matches().unwrap_or_default();
    let Some(("guardian", given)) = given.subcommand() else { return Ok(program) };
    let Some(path) = given.get_one::<PathBuf>(FILE_OPTION) else { return Ok(program) };
    let file: Table = toml::from_slice(&files::read(path)?)
        .with_context(|| format!("cannot use {}", path.display()))?;

    let options = Config::augment_args(clap::Command::default());
    for name in file.keys() {
        let is_known = options.get_arguments().any(|option| option.get_id() == name);
        ensure!(is_known, "{}: there is no option `{name}`", path.display());
    }
    Ok(program.mut_subcommand("guardian", |guardian| with_defaults(guardian, &file)))
}

fn with_defaults(guardian: clap::Command, file: &Table) -> clap::Command {
    let set = |guardian: clap::Command, (name, value): (&String, &Value)| {
        guardian.mut_arg(name, |option| option.required(false).default_value(as_flag(value)))
    };
    // As a flag, an empty list would be one empty item.
    file.iter()
        .filter(|(_, value)| !value.as_array().is_some_and(Vec::is_empty))
        .fold(guardian, set)
}

fn as_flag(value: &Value) -> String {
    match value {
        Value::String(text) => text.clone(),
        Value::Array(items) => items.iter().map(as_flag).collect::<Vec<_>>().join(","),
        other => other.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use clap::FromArgMatches;

    use super::*;

    #[test]
    fn an_empty_list_in_the_file_lists_nothing() {
        let file = "keys = 'keys'\ndata = 'data'\ngateway_keys = []\npeers = []".parse().unwrap();
        let options = with_defaults(Config::augment_args(clap::Command::default()), &file);
        let given = options.try_get_matches_from(["guardian"]).unwrap();
        let config = Config::from_arg_matches(&given).unwrap();
        assert!(config.gateway_keys.is_empty() && config.peers.is_none());
    }
}

#[cfg(test)]
mod fuzz {
    use harbormint_fuzz::Target;

    use super::*;

    #[test]
    fn config_files() {
        let seed = "keys = 'guardian.keys'\nthreads = 8\npeers = ['a:1', 'b:2']\n";
        let check = |file: Table| file.values().map(as_flag).for_each(drop);
        Target::new("config file", [seed]).text().run(|bytes| toml::from_slice(bytes).ok(), check);
    }
}
