//! Variables that are set and empty, which is how Compose and scripts pass on one that is not set.

use std::env;

use clap::{Arg, Command, ValueHint};

/// Has every subcommand take a blank variable for one that is not set.
///
/// One that names a file or a folder stays, and is refused. To go on without it could leave keys
/// with no passphrase, a server with no TLS, or money in another folder.
pub fn ignore_blank(command: Command) -> Command {
    let is_blank = |option: &Arg| {
        let value = option.get_env().and_then(|name| env::var(name).ok());
        value.is_some_and(|it| it.trim().is_empty())
            && option.get_value_hint() != ValueHint::AnyPath
    };
    command
        .mut_args(|option| if is_blank(&option) { option.env(None) } else { option })
        .mut_subcommands(ignore_blank)
}
