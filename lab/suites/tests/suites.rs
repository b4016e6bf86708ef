//! Lists the tests in TypeScript and Python, and the simulator's seeds, as tests of cargo's. So they
//! share one pool, and one budget of cores, with all the others.
//!
//! They need what `cargo xtask test` installs and builds. That sets `HARBORMINT_PROGRAM`, and without
//! it there are none.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::{Command, ExitCode},
};

use libtest_mimic::{Arguments, Trial};

const SEEDS: u64 = 200;
const SEEDS_PER_TEST: u64 = 5;
/// A seed in which a rotation refuses all who race for a note.
const RACE_WITH_NO_WINNER: u64 = 7_101_892;

fn main() -> ExitCode {
    let mut tests = vec![figures()];
    if let Some(program) = env::var_os("HARBORMINT_PROGRAM") {
        tests.extend(node("web", "test").chain(node("browser", "browser-test")));
        tests.extend(python().chain(simulator(Path::new(&program))));
    }
    libtest_mimic::run(&Arguments::from_args(), tests).exit_code()
}

fn figures() -> Trial {
    let mut check = Command::new("python3");
    check.args(["-B", "lab/figures", "--check"]).current_dir(root());
    trial("figures::the_pages_show_what_the_reports_hold".into(), check)
}

/// A test for each file, since the tests in one share a federation.
fn node(suite: &str, folder: &str) -> impl Iterator<Item = Trial> {
    let web = root().join("web");
    stems(&web.join(folder), ".test.ts").map(move |name| {
        let mut node = Command::new("node");
        node.args(["--enable-source-maps", "--test-reporter=spec", "--test"]);
        node.arg(format!(".build/{folder}/{name}.test.js")).current_dir(&web);
        trial(format!("{suite}::{name}"), node)
    })
}

fn python() -> impl Iterator<Item = Trial> {
    let python = || {
        let mut python = Command::new(root().join("target/python/bin/python"));
        python.arg("-B").current_dir(root().join("lab/blackbox"));
        python
    };
    let blackbox = root().join("lab/blackbox");
    let modules = stems(&blackbox, ".py").filter(|name| name.starts_with("test_"));
    modules.flat_map(move |module| {
        let source = fs::read_to_string(blackbox.join(format!("{module}.py"))).expect("it is text");
        parts(&source).into_iter().map(move |part| {
            let mut unittest = python();
            unittest.args(["-m", "unittest", &format!("{module}{part}")]);
            trial(format!("python::{module}{}", part.replace('.', "::")), unittest)
        })
    })
}

/// `.Class.test` for each test of a Python module, or only an empty text if they share a set-up.
fn parts(source: &str) -> Vec<String> {
    if source.contains("def setUpModule") {
        return vec![String::new()];
    }
    let (mut class, mut parts) = ("", Vec::new());
    for (head, _) in source.lines().filter_map(|line| line.split_once('(')) {
        class = head.strip_prefix("class ").unwrap_or(class);
        parts.extend(head.strip_prefix("    def test").map(|name| format!(".{class}.test{name}")));
    }
    assert!(!parts.is_empty(), "a module of tests has none");
    parts
}

fn simulator(program: &Path) -> impl Iterator<Item = Trial> {
    let firsts = (0..SEEDS / SEEDS_PER_TEST).map(|index| index * SEEDS_PER_TEST);
    firsts.chain([RACE_WITH_NO_WINNER]).map(move |first| {
        let mut simulate = Command::new(program.with_file_name("simulate"));
        simulate.args(["--threads=1", &format!("--seeds={first}..{}", first + SEEDS_PER_TEST)]);
        trial(format!("simulator::seeds_from_{first}"), simulate)
    })
}

fn trial(name: String, mut command: Command) -> Trial {
    Trial::test(name, move || match command.status()? {
        status if status.success() => Ok(()),
        status => Err(format!("{command:?}: {status}").into()),
    })
}

/// The names in `folder` that end in `suffix`, without it.
fn stems(folder: &Path, suffix: &'static str) -> impl Iterator<Item = String> + use<> {
    let entries = fs::read_dir(folder).expect("the folder is in the repository");
    let names = entries.map(|entry| entry.expect("it can be listed").file_name());
    names.filter_map(move |name| Some(name.to_str()?.strip_suffix(suffix)?.into()))
}

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}
