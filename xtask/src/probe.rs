//! Faults on real processes of a release build, outside CI. See `lab/blackbox/probe/README.md`.

use std::{
    path::PathBuf,
    process::Command,
    time::{SystemTime, UNIX_EPOCH},
};

use crate::{Outcome, cargo, command, endless_step, install, require_faketime, root, step, target};

/// The programs that the scenes run, and the Debian packages that have them.
const TOOLS: [(&str, &str); 5] = [
    ("cc", "gcc"),
    ("openssl", "openssl"),
    ("taskset", "util-linux"),
    ("unshare", "util-linux"),
    ("mkfs.ext4", "e2fsprogs"),
];

const STORMS: &str = "20";

/// `[SEED] [NAME...]`: the whole probe or the named parts, with a new seed if none is given.
pub fn probe(arguments: impl IntoIterator<Item = String>) -> Outcome {
    let mut arguments: Vec<String> = arguments.into_iter().collect();
    let mut probe = command(root().join("lab/blackbox/probe/run"));
    if arguments != ["--list"] {
        if arguments.first().is_none_or(|first| first.parse::<u64>().is_err()) {
            arguments.insert(0, new_seed());
        }
        require_faketime()?;
        for (tool, package) in TOOLS {
            require_program(tool, package)?;
        }
        probe.arg(release_build()?);
    }
    endless_step("probe", probe.args(arguments))
}

/// `[FIRST_SEED] [COUNT]`: that many storms, by default twenty new ones.
pub fn storm(arguments: impl IntoIterator<Item = String>) -> Outcome {
    let mut arguments = arguments.into_iter();
    let first_seed = arguments.next().unwrap_or_else(new_seed);
    let count = arguments.next().unwrap_or(STORMS.into());
    let program = release_build()?;
    let mut storms = command("python3");
    storms
        .args(["-B", "lab/blackbox/storm.py"])
        .arg(program)
        .args([first_seed, count])
        .arg(target());
    endless_step("storms", &mut storms)
}

fn release_build() -> Outcome<PathBuf> {
    step("building", &mut cargo("build --release --locked --bins"))?;
    Ok(target().join("release/harbormint"))
}

fn require_program(name: &str, package: &str) -> Outcome {
    let script = format!("PATH=$PATH:/usr/sbin:/sbin command -v {name}");
    let found = Command::new("sh").args(["-c", &script]).output();
    if found.is_ok_and(|output| output.status.success()) { Ok(()) } else { install(package) }
}

#[expect(clippy::disallowed_methods, reason = "any number will do that differs from run to run")]
fn new_seed() -> String {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs().to_string()
}
