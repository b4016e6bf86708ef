//! Finds `harbormint` beside `harbormint-lab`, and the other way round.
//!
//! Cargo builds only the program that it is asked for, so the other may be an old one.

use std::{
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};

/// The program `name` in the folder of `program`, if both were built from the same source.
pub fn companion(program: &Path, name: &str) -> Result<PathBuf> {
    let companion = program.with_file_name(name);
    let compare = || {
        let (ours, theirs) = (version(program)?, version(&companion)?);
        ensure!(ours == theirs, "it is {theirs}, and {} is {ours}", program.display());
        Ok(())
    };
    compare().with_context(|| {
        format!(
            "{} is missing or stale. Build both programs with `cargo build --release`, or for \
             tests with `cargo test --workspace --no-run --test bench --test recovery`",
            companion.display()
        )
    })?;
    Ok(companion)
}

/// What `program --version` prints after its name.
pub fn version(program: &Path) -> Result<String> {
    let output = Command::new(program).arg("--version").output();
    let output = output.with_context(|| format!("cannot run {}", program.display()))?;
    let line = String::from_utf8_lossy(&output.stdout);
    let version = line.trim().split_once(' ').map(|(_name, version)| version.into());
    version.with_context(|| format!("{} does not tell its version", program.display()))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn only_a_program_of_the_same_version_is_a_companion() {
        let folder = tempfile::tempdir().unwrap();
        let cargo = Path::new(env!("CARGO"));
        let rustc = cargo.with_file_name("rustc");
        for (name, program) in [("ours", cargo), ("same", cargo), ("other", &rustc)] {
            symlink(program, folder.path().join(name)).unwrap();
        }
        let find = |name| companion(&folder.path().join("ours"), name);
        assert_eq!(find("same").unwrap(), folder.path().join("same"));
        assert!(format!("{:#}", find("other").unwrap_err()).contains("it is 1."));
        assert!(format!("{:#}", find("none").unwrap_err()).contains("cannot run"));
    }
}
