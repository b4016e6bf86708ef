//! `cargo xtask test`: every check that a change must pass. It installs the tools that it lacks.
//! `cargo xtask test NAME...`: only the tests with such a name, in any language.
//! `cargo xtask quick`: the lints, the unit tests and the short suites. It installs no system package.
//! `cargo xtask setup`: only installs the Debian packages that the tests lack.
//! `cargo xtask bench`: builds both programs for release, and runs `harbormint-lab bench`.
//! `cargo xtask figures`: draws the tables and charts of the documents from the kept reports.
//! `cargo xtask simulate`: the deterministic simulator. See its `--help`.
//! `cargo xtask seeds`: the simulated tests, on other seeds.
//! `cargo xtask fuzz`: 10 million hostile inputs for each decoder. The tests try 20,000.
//! `cargo xtask mutants`: plants bugs in the code that decides money. Its tests must notice each.
//! `cargo xtask arm`: the tests of `crypto`, built for aarch64 and run under an emulator.
//! `cargo xtask unlocked`: whether the program and the wallet's crate compile without the lock file.
//! `cargo xtask probe` and `storm`: faults on real processes of a release build.
//!
//! It has no dependencies, so that it starts at once on a clean clone.

mod draws;
mod edges;
mod mutants;
mod outside;
mod pool;
mod prerequisites;
mod probe;
mod seeds;
mod steps;
mod unlocked;
mod web;

use std::{
    env,
    io::{self, IsTerminal},
    path::{Path, PathBuf},
    process::{Command, ExitCode, Stdio},
    thread,
};

use crate::{
    prerequisites::{install, require_faketime},
    steps::{endless_step, quiet_step, step},
};

const CARGO_DENY_VERSION: &str = "0.22.3";
/// The files and folders of `tests/` that `quick` runs, besides all unit tests.
const QUICK_SUITES: [&str; 7] =
    ["disk", "history", "protocol", "quorum", "rules", "store", "threshold"];
const USAGE: &str = "usage: cargo xtask test [NAME...] | quick | lint | setup | arm | unlocked \
                     | simulate [--seeds A..B] [--ordeal NAME] \
                     | figures [--check] [--add REPORT...] \
                     | bench WORKLOAD [OPTIONS] | fuzz [--inputs N] [--threads N] [--seed N] \
                     | probe [SEED] [NAME...] | storm [FIRST_SEED] [COUNT] \
                     | seeds A..B [NAME...] | mutants [OPTIONS OF CARGO-MUTANTS]";

fn main() -> ExitCode {
    let outcome = match env::args().nth(1).as_deref() {
        Some("test") => test(&env::args().skip(2).collect::<Vec<_>>()),
        Some("quick") => quick(),
        Some("setup") => prerequisites::require_all(),
        Some("lint") => lint(),
        Some("bench") => bench(env::args().skip(2)),
        Some("figures") => figures(env::args().skip(2)),
        Some("simulate") => simulate(env::args().skip(2)),
        Some("seeds") => seeds::sweep(env::args().skip(2)),
        Some("fuzz") => fuzz(&env::args().skip(2).collect::<Vec<_>>()),
        Some("unlocked") => unlocked::try_newest(),
        Some("arm") => arm(),
        Some("mutants") => mutants::run(env::args().skip(2)),
        Some("probe") => probe::probe(env::args().skip(2)),
        Some("storm") => probe::storm(env::args().skip(2)),
        _ => Err(USAGE.into()),
    };
    if let Err(message) = outcome {
        eprintln!("xtask: {message}");
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}

type Outcome<T = ()> = Result<T, String>;

fn lint() -> Outcome {
    require_component("fmt", "rustfmt")?;
    require_component("clippy", "clippy")?;
    together(&[&lint_code, &lint_dependencies])
}

fn lint_code() -> Outcome {
    step("format", &mut cargo("fmt --all --check"))?;
    draws::check()?;
    let mut lints = cargo("clippy --workspace --all-targets --locked --profile lint");
    step("lints", lints.args(["--", "--deny", "warnings"]))?;
    let mut documentation = cargo("doc --workspace --no-deps --locked --profile lint");
    step("documentation", documentation.env("RUSTDOCFLAGS", "--deny warnings"))?;
    unlocked::check()?;
    step("links", command("python3").arg(root().join("xtask/links.py")))?;
    step("counts", &mut command(root().join("xtask/counts")))
}

fn lint_dependencies() -> Outcome {
    edges::check()?;
    require_tool("deny", CARGO_DENY_VERSION)?;
    step("dependencies", with_tools(&mut cargo("deny check licenses bans sources")))
}

/// With arguments it lints nothing, and runs the tests that they select for cargo-nextest.
fn test(arguments: &[String]) -> Outcome {
    let is_whole = arguments.is_empty();
    let if_whole = |check: fn() -> Outcome| if is_whole { check() } else { Ok(()) };
    // `sudo` may ask for a password, which a build's output would bury.
    if io::stdin().is_terminal() {
        prerequisites::require_all()?;
    }
    let tests = || {
        together(&[
            &|| step("building", &mut cargo("test --workspace --locked --tests --no-run")),
            &|| {
                prerequisites::require_all().and_then(|()| {
                    together(&[&|| web::prepare().and_then(|()| if_whole(web::lint)), &|| {
                        outside::prepare().and_then(|()| if_whole(outside::lint))
                    }])
                })
            },
            &pool::require,
        ])?;
        together(&[&|| pool::run(arguments), &|| if_whole(doctests)])
    };
    together(&[&tests, &|| if_whole(lint_in_spare_time)])
}

/// No test waits for the lints, which get the cores that building and testing leave idle.
fn lint_in_spare_time() -> Outcome {
    let xtask = env::current_exe().map_err(|error| error.to_string())?;
    quiet_step("all lints", command("nice").args(["-n", "19"]).arg(xtask).arg("lint"))
}

fn doctests() -> Outcome {
    quiet_step("examples in comments", &mut cargo("test --workspace --locked --doc --quiet"))
}

/// It builds nothing that `test` would not, since it names tests and not packages.
fn quick() -> Outcome {
    let suites = QUICK_SUITES.iter().flat_map(|suite| ["--test", suite]);
    let tests = || {
        let mut tests = cargo("test --workspace --locked --no-fail-fast --lib --bins");
        step("quick tests", tests.args(suites.clone()))
    };
    together(&[&lint, &tests])
}

/// Does all at once, and each to its end.
fn together(jobs: &[&(dyn Fn() -> Outcome + Sync)]) -> Outcome {
    thread::scope(|scope| {
        let running = Vec::from_iter(jobs.iter().map(|job| scope.spawn(job)));
        let failures =
            running.into_iter().filter_map(|it| it.join().expect("no step panics").err());
        failures.reduce(|all, next| format!("{all}; {next}")).map_or(Ok(()), Err)
    })
}

/// Paths among the arguments are taken from the caller's folder.
fn bench(arguments: impl IntoIterator<Item = String>) -> Outcome {
    step("building", &mut cargo("build --release --locked --bins"))?;
    let mut lab = Command::new(target().join("release/harbormint-lab"));
    endless_step("benchmark", lab.arg("bench").args(arguments))
}

/// Paths among the arguments are taken from the caller's folder.
fn figures(arguments: impl IntoIterator<Item = String>) -> Outcome {
    let mut python = Command::new("python3");
    step("figures", python.arg("-B").arg(root().join("lab/figures")).args(arguments))
}

/// Built as the tests are: it keeps their assertions, and survives a guardian's panic.
fn simulate(arguments: impl IntoIterator<Item = String>) -> Outcome {
    let mut simulator = cargo("run --locked --package harbormint-testkit --bin simulate --");
    endless_step("simulation", simulator.args(arguments))
}

/// Runs every test in a module named `fuzz`, one at a time and each on all the threads.
fn fuzz(arguments: &[String]) -> Outcome {
    let mut tests = cargo(
        "test --workspace --locked --no-fail-fast --lib --bins --test fuzz -- \
         fuzz:: --test-threads 1 --nocapture --quiet",
    );
    let cores = thread::available_parallelism().map_or(1, usize::from);
    tests.env("FUZZ_INPUTS", "10000000").env("FUZZ_THREADS", cores.to_string());
    for pair in arguments.chunks(2) {
        match pair {
            [flag, value] if ["--inputs", "--threads", "--seed"].contains(&flag.as_str()) => {
                tests.env(format!("FUZZ_{}", flag[2..].to_uppercase()), value)
            }
            _ => return Err(USAGE.into()),
        };
    }
    endless_step("fuzzing", &mut tests)
}

/// An emulator shows wrong answers, and says nothing of speed.
fn arm() -> Outcome {
    if !runs(&mut command("qemu-aarch64")) || !runs(&mut command("aarch64-linux-gnu-gcc")) {
        install("qemu-user gcc-aarch64-linux-gnu libc6-dev-arm64-cross")?;
    }
    let triple = "aarch64-unknown-linux-gnu";
    step("the target", command("rustup").args(["target", "add", triple]))?;
    let mut tests = cargo("test --locked --package harbormint-crypto --lib --tests --target");
    let prefix = "CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU";
    tests.env(format!("{prefix}_LINKER"), "aarch64-linux-gnu-gcc");
    tests.env(format!("{prefix}_RUNNER"), "qemu-aarch64 -L /usr/aarch64-linux-gnu");
    endless_step("tests on aarch64", tests.arg(triple))
}

fn require_component(subcommand: &str, component: &str) -> Outcome {
    if runs(&mut cargo(subcommand)) {
        return Ok(());
    }
    step(component, command("rustup").args(["component", "add", component]))
}

/// Installs this subcommand of cargo in the target folder, unless it is there or on the path.
fn require_tool(subcommand: &str, version: &str) -> Outcome {
    if runs(with_tools(&mut cargo(subcommand))) {
        return Ok(());
    }
    // Unoptimised, it builds several times sooner and still runs in seconds.
    let mut install = cargo(&format!("install cargo-{subcommand} --locked --debug --version"));
    step(&format!("installing cargo-{subcommand}"), install.args([version, "--root"]).arg(tools()))
}

/// Lets `command` find what [`require_tool`] has installed.
fn with_tools(command: &mut Command) -> &mut Command {
    let path = env::var_os("PATH").unwrap_or_default();
    let folders = env::split_paths(&path).chain([tools().join("bin")]);
    command.env("PATH", env::join_paths(folders).unwrap_or(path.clone()))
}

fn tools() -> PathBuf {
    root().join("target/tools")
}

fn runs(tool: &mut Command) -> bool {
    let status = tool.arg("--version").stdout(Stdio::null()).stderr(Stdio::null()).status();
    status.is_ok_and(|status| status.success())
}

fn cargo(arguments: &str) -> Command {
    let mut cargo = command(env::var_os("CARGO").unwrap_or("cargo".into()));
    cargo.args(arguments.split(' '));
    cargo
}

fn command(program: impl AsRef<Path>) -> Command {
    let mut command = Command::new(program.as_ref());
    command.current_dir(root());
    command
}

/// The `harbormint` that `cargo test` has built.
fn program() -> PathBuf {
    target().join("debug/harbormint")
}

fn target() -> PathBuf {
    root().join(env::var_os("CARGO_TARGET_DIR").unwrap_or("target".into()))
}

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask is inside the workspace")
}
