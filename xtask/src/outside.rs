//! The outside checker's tests, which are in Python. See `lab/blackbox/README.md`.

use crate::{Outcome, command, notes, program, quiet_step, root};

/// Installs its libraries under the target folder, and has it check a small run.
pub fn test() -> Outcome {
    let (environment, tests) = (root().join("target/python"), root().join("lab/blackbox"));
    let python = |arguments: &str| {
        let mut python = command(environment.join("bin/python"));
        python.arg("-B").args(arguments.split(' ')).current_dir(&tests).envs(notes());
        python
    };
    if !environment.join("bin/pip").exists() {
        quiet_step("Python environment", command("python3").args(["-m", "venv"]).arg(&environment))
            .map_err(|error| format!("{error}: the tests need Python 3.11 or later, with venv"))?;
    }
    quiet_step("Python packages", &mut python("-m pip install --quiet -r requirements.txt"))?;
    quiet_step(
        "Python format",
        &mut python("-m ruff format --check --no-cache --config ruff.toml . ../memory"),
    )?;
    quiet_step(
        "Python lints",
        &mut python("-m ruff check --no-cache --config ruff.toml . ../memory"),
    )?;
    quiet_step("Python types", &mut python("-m mypy"))?;
    quiet_step("Python types of the chart", &mut python("-m mypy --strict ../memory"))?;
    quiet_step("outside checker", python("-m unittest").env("HARBORMINT_PROGRAM", program()))
}
