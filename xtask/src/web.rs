//! The web wallet's steps. They run beside cargo's, so each prints only when it has ended.

use std::{env, process::Command, time::Instant};

use crate::{Outcome, command, root, runs};

/// Installs what is missing, and checks all that needs no federation.
pub fn prepare() -> Outcome {
    if !runs(&mut command("npm")) {
        return Err("the web wallet's tests need Node.js 20.19 or later, with npm".into());
    }
    step("web packages", &mut npm("ci --no-audit --no-fund"))?;
    step("web lints", &mut npm("run lint"))?;
    step("web tests", &mut npm("test"))?;
    require_chromium()
}

/// Runs the `harbormint` that `cargo test` has built.
pub fn test_in_browser() -> Outcome {
    let target = root().join(env::var_os("CARGO_TARGET_DIR").unwrap_or("target".into()));
    let program = target.join("debug/harbormint");
    step("browser tests", npm("run test:browser").env("HARBORMINT_PROGRAM", program))
}

fn require_chromium() -> Outcome {
    let names = ["chromium", "chromium-browser", "google-chrome"];
    if env::var_os("CHROMIUM").is_some() || names.iter().any(|name| runs(&mut command(name))) {
        return Ok(());
    }
    let script = "apt-get update && apt-get install --yes --no-install-recommends chromium";
    let mut install = command("sh");
    install.args(["-c", script]).env("DEBIAN_FRONTEND", "noninteractive");
    step("installing Chromium", &mut install)
        .map_err(|error| format!("{error}: install it, or set CHROMIUM to its path"))
}

fn npm(arguments: &str) -> Command {
    let mut npm = command("npm");
    npm.args(arguments.split(' ')).current_dir(root().join("web"));
    npm
}

fn step(name: &str, command: &mut Command) -> Outcome {
    let start = Instant::now();
    let output = command.output().map_err(|error| format!("{name}: cannot start: {error}"))?;
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    eprintln!("==> {name}\n{printed}==> {name} took {} s", start.elapsed().as_secs());
    output.status.success().then_some(()).ok_or_else(|| format!("{name} failed"))
}
