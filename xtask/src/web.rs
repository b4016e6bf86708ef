//! The web wallet's steps. They run beside cargo's, so each prints only when it has ended.

use std::process::Command;

use crate::{Outcome, command, quiet_step, root};

/// Installs its packages, and builds its tests.
pub fn prepare() -> Outcome {
    quiet_step("web packages", &mut npm("ci --no-audit --no-fund"))?;
    quiet_step("building the web tests", &mut npm("run build -- --tests"))
}

pub fn lint() -> Outcome {
    quiet_step("web lints", &mut npm("run lint"))
}

fn npm(arguments: &str) -> Command {
    let mut npm = command("npm");
    npm.args(arguments.split(' ')).current_dir(root().join("web"));
    npm
}
