//! The web wallet's steps. They run beside cargo's, so each prints only when it has ended.

use std::{env, process::Command};

use crate::{Outcome, command, install, notes, program, quiet_step, root, runs};

/// Installs what is missing, and checks all that needs no federation.
pub fn prepare() -> Outcome {
    if !runs(&mut command("npm")) {
        return Err("the web wallet's tests need Node.js 20.19 or later, with npm".into());
    }
    quiet_step("web packages", &mut npm("ci --no-audit --no-fund"))?;
    quiet_step("web lints", &mut npm("run lint"))?;
    quiet_step("web tests", &mut npm("test"))?;
    require_chromium()
}

/// Needs the tests to have been built.
pub fn test_in_browser() -> Outcome {
    quiet_step("browser tests", npm("run test:browser").env("HARBORMINT_PROGRAM", program()))
}

fn require_chromium() -> Outcome {
    let names = ["chromium", "chromium-browser", "google-chrome"];
    if env::var_os("CHROMIUM").is_some() || names.iter().any(|name| runs(&mut command(name))) {
        return Ok(());
    }
    install("chromium").map_err(|error| format!("{error}, or set CHROMIUM to its path"))
}

fn npm(arguments: &str) -> Command {
    let mut npm = command("npm");
    npm.args(arguments.split(' ')).current_dir(root().join("web")).envs(notes());
    npm
}
