//! Whether the program and the wallet's crate build for those who lack our lock file.
//!
//! Commonware's crates take each other by open ranges, and a mix of releases does not compile.

use std::{collections::BTreeSet, env, fs, process};

use crate::{Outcome, cargo, command, edges, root, step, target};

/// What `cargo install` builds, and what other programs depend on.
const OFFERED: [&str; 2] = ["crates/harbormint", "crates/wallet"];

/// The part that asks no registry, so that no new release of a dependency changes its verdict.
pub fn check() -> Outcome {
    for folder in OFFERED {
        let tree = edges::tree(folder)?;
        let open = unpinned(&tree, |path| fs::read_to_string(path).ok());
        if !open.is_empty() {
            return Err(format!("{folder} needs an exact version of {open:?}"));
        }
        // Alone, it lacks the features that other members and the tests turn on.
        let mut alone = cargo("check --locked --profile lint --manifest-path");
        step(folder, alone.arg(format!("{folder}/Cargo.toml")))?;
    }
    Ok(())
}

/// Checks both with the newest dependencies that the registry has, in a copy of the last commit.
pub fn try_newest() -> Outcome {
    let copy = env::temp_dir().join(format!("xtask-{}-unlocked", process::id()));
    let script = r#"git clone --quiet . "$0" && cd "$0" && rm Cargo.lock &&
        cargo check --package harbormint && cd .. && mkdir "$0-user" && cd "$0-user" &&
        cp "$0/rust-toolchain.toml" . && cargo init --quiet --vcs none --name user &&
        cargo add --quiet --path "$0/crates/wallet" && cargo check"#;
    let mut both = command("sh");
    both.args(["-c", script]).arg(&copy).env("CARGO_TARGET_DIR", target().join("unlocked"));
    let outcome = step("newest dependencies", &mut both);
    _ = (fs::remove_dir_all(&copy), fs::remove_dir_all(format!("{}-user", copy.display())));
    outcome
}

/// Commonware's crates in `tree` that none of our crates in it holds to one version.
fn unpinned(tree: &str, read: impl Fn(&str) -> Option<String>) -> BTreeSet<&str> {
    let workspace = read(&format!("{}/Cargo.toml", root().display())).unwrap_or_default();
    let folders = tree.lines().filter_map(|line| line.rsplit_once(" (")?.1.strip_suffix(')'));
    let manifests = Vec::from_iter(folders.filter_map(|it| read(&format!("{it}/Cargo.toml"))));
    let is_pinned = |name: &str| {
        let needs = |manifest: &String| {
            let built = manifest.split("[dev-dependencies]").next().unwrap_or_default();
            built.contains(&format!("\n{name}.workspace"))
        };
        workspace.contains(&format!("\n{name} = \"=")) && manifests.iter().any(needs)
    };
    let names = tree.lines().filter_map(|line| line.split(' ').next());
    names.filter(|name| name.starts_with("commonware-") && !is_pinned(name)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crate_that_only_commonware_names_is_found_out() {
        let tree = edges::tree("crates/wallet").unwrap();
        let read = |path: &str| fs::read_to_string(path).ok();
        assert!(unpinned(&tree, read).is_empty());
        let without = |path: &str| Some(read(path)?.replace("commonware-codec-macros.", "#"));
        assert_eq!(unpinned(&tree, without), ["commonware-codec-macros"].into());
    }
}
