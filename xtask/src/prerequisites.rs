//! What the tests need besides Rust and a C compiler.

use std::{env, path::Path};

use crate::{Outcome, command, step};

/// Debian's packages, each with a command that succeeds if it is not needed.
const PACKAGES: [(&str, &str); 6] = [
    ("ca-certificates", "test -d /etc/ssl/certs"),
    (
        "chromium",
        r#"test -n "$CHROMIUM" || type chromium || type chromium-browser || type google-chrome"#,
    ),
    ("iproute2", "PATH=$PATH:/usr/sbin:/sbin; type ip"),
    ("npm", "type npm"),
    ("pebble", "type pebble-challtestsrv"),
    ("python3-venv", "python3 -c 'import ensurepip'"),
];

const NODE_IS_RECENT: &str = "(echo v20.19; node --version) | sort --version-sort --check";

/// Installs all that is missing, in one go.
pub fn require_all() -> Outcome {
    let missing = PACKAGES.into_iter().filter(|(_, check)| !succeeds(check)).map(|(name, _)| name);
    let missing: Vec<_> = missing.chain((!has_faketime()).then_some("libfaketime")).collect();
    if !missing.is_empty() {
        install(&missing.join(" "))?;
    }
    let too_old = "the web wallet's tests need Node.js 20.19 or later, which Debian has from 13 on";
    succeeds(NODE_IS_RECENT).then_some(()).ok_or(too_old.into())
}

pub fn require_faketime() -> Outcome {
    if has_faketime() { Ok(()) } else { install("libfaketime") }
}

/// Installs Debian's packages, through `sudo` unless we are root.
pub fn install(packages: &str) -> Outcome {
    let sudo = if succeeds(r#"test "$(id -u)" = 0"#) { "" } else { "sudo" };
    let apt = format!("{sudo} env DEBIAN_FRONTEND=noninteractive apt-get --quiet=2");
    let script = format!("{apt} update && {apt} install --yes --no-install-recommends {packages}");
    step(&format!("installing {packages}"), command("sh").args(["-c", &script]))
        .map_err(|error| format!("{error}: install that by hand"))
}

/// A test steps real guardians' clocks with it, and looks for it in these folders.
fn has_faketime() -> bool {
    let debian = format!("/usr/lib/{}-linux-gnu", env::consts::ARCH);
    let has_it = |folder| Path::new(folder).join("faketime/libfaketimeMT.so.1").exists();
    [&debian, "/usr/lib64", "/usr/lib", "/usr/local/lib"].into_iter().any(has_it)
}

fn succeeds(script: &str) -> bool {
    command("sh").args(["-c", script]).output().is_ok_and(|output| output.status.success())
}
