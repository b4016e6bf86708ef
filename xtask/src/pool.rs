//! Runs tests in one pool. `.config/nextest.toml` says what each costs, and in what order they start.

use std::{env, fs, path::PathBuf};

use crate::{Outcome, cargo, program, require_tool, steps::step, with_tools};

const NEXTEST_VERSION: &str = "0.9.143";

/// Installs cargo-nextest, unless it is there.
pub fn require() -> Outcome {
    require_tool("nextest", NEXTEST_VERSION)
}

/// Runs the tests that these arguments of cargo-nextest select. It ends with those that could not
/// run on this machine, and those that show an open bug.
pub fn run(arguments: &[String]) -> Outcome {
    for (_, path) in notes() {
        fs::write(&path, "").map_err(|error| format!("{}: {error}", path.display()))?;
    }
    let mut tests = cargo("nextest run --workspace --locked --tests");
    tests.args(arguments).envs(notes()).env("HARBORMINT_PROGRAM", program());
    let outcome = step("tests", with_tools(&mut tests));
    let [skipped, known_bugs] =
        notes().map(|(_, path)| fs::read_to_string(path).unwrap_or_default());
    eprint!("{skipped}{known_bugs}");
    eprintln!("Tests of open bugs, which are expected to fail: {}", known_bugs.lines().count());
    eprintln!("HARBORMINT_SEED={}", env::var("HARBORMINT_SEED").unwrap_or("0".into()));
    outcome
}

/// The files in which tests say so, each with the variable that names it.
fn notes() -> [(&'static str, PathBuf); 2] {
    [
        ("HARBORMINT_SKIPPED_FILE", "skipped-tests.txt"),
        ("HARBORMINT_KNOWN_BUGS_FILE", "known-bugs.txt"),
    ]
    .map(|(variable, name)| (variable, program().with_file_name(name)))
}
