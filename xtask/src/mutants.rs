//! Mutation testing. `.cargo/mutants.toml` says which code, and which survivors are harmless.

use std::fs;

use crate::{Outcome, cargo, command, pool, require_tool, root, with_tools};

const CARGO_MUTANTS_VERSION: &str = "27.1.0";

/// Some mutants allocate without end. They must fail before the machine does.
const WITH_4_GIB: &str = r#"ulimit -d 4194304; exec "$@""#;

/// The exit code of cargo-mutants if any mutant hung, whether or not others survived.
const SOME_HUNG: i32 = 3;

/// Succeeds if every mutant fails to build, fails a test of its own crate or hangs one.
pub fn run(options: impl IntoIterator<Item = String>) -> Outcome {
    require_tool("mutants", CARGO_MUTANTS_VERSION)?;
    pool::require()?;
    let mut mutants = command("sh");
    mutants.args(["-c", WITH_4_GIB, "sh"]).arg(cargo("").get_program());
    mutants.args(["mutants", "--output", "target"]).args(options);
    // That a test fails is all that counts, so no time goes on explaining it.
    mutants.envs([("PROPTEST_MAX_SHRINK_ITERS", "0"), ("RUST_BACKTRACE", "0")]);
    // Each job builds in its own copy of the tree.
    mutants.env_remove("CARGO_TARGET_DIR");

    let status = with_tools(&mut mutants).status().map_err(|error| format!("mutants: {error}"))?;
    let missed = fs::read(root().join("target/mutants.out/missed.txt"));
    let only_hung = status.code() == Some(SOME_HUNG) && missed.is_ok_and(|list| list.is_empty());
    let passed = status.success() || only_hung;
    passed.then_some(()).ok_or_else(|| "mutants failed: see target/mutants.out".into())
}
