//! The web wallet's steps. They run beside cargo's, so each prints only when it has ended.

use std::process::Command;

use crate::{Outcome, command, notes, program, quiet_step, root};

/// Installs its packages, and checks all that needs no federation.
pub fn prepare() -> Outcome {
    quiet_step("web packages", &mut npm("ci --no-audit --no-fund"))?;
    quiet_step("web lints", &mut npm("run lint"))?;
    quiet_step("web tests", &mut npm("test"))
}

/// Needs the tests to have been built.
pub fn test_in_browser() -> Outcome {
    quiet_step("browser tests", npm("run test:browser").env("HARBORMINT_PROGRAM", program()))
}

fn npm(arguments: &str) -> Command {
    let mut npm = command("npm");
    npm.args(arguments.split(' ')).current_dir(root().join("web")).envs(notes());
    npm
}
