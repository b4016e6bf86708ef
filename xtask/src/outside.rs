//! The steps of the outside checker, which is in Python. See `lab/blackbox/README.md`.

use std::{path::PathBuf, process::Command};

use crate::{Outcome, command, quiet_step, root};

/// Installs its libraries under the target folder.
pub fn prepare() -> Outcome {
    if !environment().join("bin/pip").exists() {
        quiet_step(
            "Python environment",
            command("python3").args(["-m", "venv"]).arg(environment()),
        )
        .map_err(|error| format!("{error}: the tests need Python 3.11 or later, with venv"))?;
    }
    quiet_step("Python packages", &mut python("-m pip install --quiet -r requirements.txt"))
}

pub fn lint() -> Outcome {
    let folders = ". ../figures ../memory ../models ../../xtask";
    let ruff = |verb| python(&format!("-m ruff {verb} --no-cache --config ruff.toml {folders}"));
    quiet_step("Python format", &mut ruff("format --check"))?;
    quiet_step("Python lints", &mut ruff("check"))?;
    quiet_step("Python types", &mut python("-m mypy"))?;
    quiet_step("Python types of the figures", &mut python("-m mypy --strict ../figures ../memory"))
}

fn python(arguments: &str) -> Command {
    let mut python = command(environment().join("bin/python"));
    python.arg("-B").args(arguments.split(' ')).current_dir(root().join("lab/blackbox"));
    python
}

fn environment() -> PathBuf {
    root().join("target/python")
}
