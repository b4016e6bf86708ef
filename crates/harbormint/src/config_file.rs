//! `--config`, with which each server takes its options from a file.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::{Arg, ArgAction, Args, Command, value_parser};
use toml::{Table, Value};

use crate::files;

/// The subcommands that have the option, and the variable that stands for it.
const SERVERS: [(&str, &str); 7] = [
    ("guardian", "HARBORMINT_CONFIG"),
    ("worker", "HARBORMINT_WORKER_CONFIG"),
    ("serve", "HARBORMINT_SERVE_CONFIG"),
    ("gateway", "HARBORMINT_GATEWAY_CONFIG"),
    ("reserve", "HARBORMINT_RESERVE_CONFIG"),
    ("shop", "HARBORMINT_SHOP_CONFIG"),
    ("web-wallet", "HARBORMINT_WEB_WALLET_CONFIG"),
];

const OPTION: &str = "config";
/// A file is read at every start, and must not vouch for every copy of a data folder.
const FLAGS_ONLY: [&str; 3] = [OPTION, "confirm_copy", "check"];
const HELP: &str = "A TOML file with any of these options, such as `tls_key = \"privkey.pem\"`. \
    Flags come first, then the environment, then this file";

/// Adds the option, and makes what the file says, if one is given, the default of each other option.
pub fn apply(mut program: Command) -> Result<Command> {
    for (server, variable) in SERVERS {
        let option = Arg::new(OPTION).long(OPTION).env(variable).value_name("FILE").help(HELP);
        program = program
            .mut_subcommand(server, |it| it.arg(option.value_parser(value_parser!(PathBuf))));
    }
    let given = program.clone().ignore_errors(true).try_get_matches().unwrap_or_default();
    let Some((name, given)) = given.subcommand() else { return Ok(program) };
    let Ok(Some(path)) = given.try_get_one::<PathBuf>(OPTION) else { return Ok(program) };

    let (text, server) = (files::read(path)?, program.find_subcommand(name).cloned());
    let set = || set_defaults(server.expect("it was given"), &toml::from_slice(&text)?);
    let server = set().with_context(|| format!("cannot use {}", path.display()))?;
    Ok(program.mut_subcommand(name, |_| server))
}

/// A server's options as its file alone gives them. Our own environment is not that server's.
pub fn read<T: Args>(path: &Path) -> Result<T> {
    let (text, server) = (files::read(path)?, T::augment_args(Command::default()));
    let read = || {
        let server = set_defaults(server.mut_args(|it| it.env(None)), &toml::from_slice(&text)?)?;
        anyhow::Ok(T::from_arg_matches(&server.try_get_matches_from(["harbormint"])?)?)
    };
    read().with_context(|| format!("cannot use {}", path.display()))
}

fn set_defaults(mut server: Command, file: &Table) -> Result<Command> {
    for (key, value) in file {
        let is_meant =
            |it: &&Arg| it.get_id() == key || it.get_long() == Some(&key.replace('_', "-"));
        let option = server
            .get_arguments()
            .find(is_meant)
            .filter(|it| !FLAGS_ONLY.contains(&it.get_id().as_str()));
        let option = option.with_context(|| format!("there is no option `{key}`"))?;
        let values = match (value, option.get_action()) {
            (Value::Array(items), ArgAction::Append) => items.iter().map(as_flag).collect(),
            (value, _) => vec![as_flag(value)],
        };
        let id = option.get_id().clone();
        server = server.mut_arg(id, |option| option.required(false).default_values(values));
    }
    Ok(server)
}

fn as_flag(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), String::from)
}

#[cfg(test)]
mod tests {
    use clap::FromArgMatches;
    use harbormint_guardian_server::Config;

    use super::*;

    #[test]
    fn an_empty_list_in_the_file_lists_nothing() {
        let file = "keys = 'keys'\ndata = 'data'\ngateway_keys = []\npeers = []".parse().unwrap();
        let options = set_defaults(Config::augment_args(Command::default()), &file).unwrap();
        let given = options.try_get_matches_from(["guardian"]).unwrap();
        let config = Config::from_arg_matches(&given).unwrap();
        assert!(config.gateway_keys.is_empty() && config.peers.is_none());
    }

    #[test]
    fn a_file_cannot_confirm_a_copy() {
        let guardian = crate::guardian::Command::augment_args(Command::default());
        assert!(set_defaults(guardian, &"confirm-copy = true".parse().unwrap()).is_err());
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
