//! Which crates may depend on which. Dependencies of tests and examples do not count.

use std::{collections::BTreeSet, fs, path::Path, process::Stdio};

use crate::{Outcome, cargo, root};

/// What members and auditors run.
const CLIENTS: [&str; 3] = ["crates/audit", "crates/shop", "crates/wallet"];

/// The servers, and the parts that only a guardian needs.
const SERVERS: [&str; 8] = [
    "crates/gateway",
    "crates/guardian",
    "crates/guardian-server",
    "crates/mirror",
    "crates/ordering",
    "crates/reserve-server",
    "crates/store",
    "crates/worker",
];

pub fn check() -> Outcome {
    eprintln!("==> edges");
    let mut all = Vec::new();
    for entry in fs::read_dir(root().join("crates")).map_err(|error| error.to_string())?.flatten() {
        let folder = format!("crates/{}", entry.file_name().display());
        if entry.path().join("Cargo.toml").exists() {
            all.extend(breaches(&folder, &tree(&folder)?));
        }
    }
    if all.is_empty() { Ok(()) } else { Err(all.join("\n")) }
}

pub fn tree(folder: &str) -> Outcome<String> {
    let mut tree = cargo("tree --locked --edges normal,build --prefix none --manifest-path");
    let output = tree.arg(format!("{folder}/Cargo.toml")).stderr(Stdio::inherit()).output();
    let output = output.ok().filter(|output| output.status.success()).ok_or("cargo tree failed")?;
    Ok(String::from_utf8_lossy(&output.stdout).into())
}

/// `tree` has lines like `name v0.1.0 (/path/of/the/crate)`.
fn breaches(folder: &str, tree: &str) -> BTreeSet<String> {
    let paths = tree.lines().filter_map(|line| line.rsplit_once(" (")?.1.strip_suffix(')'));
    let ours = paths.filter_map(|path| Path::new(path).strip_prefix(root()).ok()?.to_str());
    let is_forbidden =
        |it: &&str| it.starts_with("lab/") || CLIENTS.contains(&folder) && SERVERS.contains(it);
    ours.filter(is_forbidden).map(|it| format!("{folder} may use {it} only in tests")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crate_with_the_dependencies_of_the_lab_is_found_out() {
        let tree = tree("lab/cli").unwrap();
        let has = |folder, used| breaches(folder, &tree).iter().any(|it| it.contains(used));
        assert!(has("crates/wallet", "crates/guardian") && has("crates/harbormint", "lab/testkit"));
        assert!(!has("crates/harbormint", "crates/guardian"));
    }
}
