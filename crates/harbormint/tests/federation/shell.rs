//! An operator's terminal.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Child, Command, Output, Stdio},
    thread,
    time::{Duration, Instant},
};

use serde_json::Value;

use crate::harness::{Folder, PATIENCE, PROGRAM};

/// Runs `harbormint` in a folder of its own.
pub struct Shell(Folder);

/// A process that is killed when this is dropped.
pub struct Running(pub Child);

impl Shell {
    pub fn new() -> Self {
        Self(Folder::new())
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn succeed(&self, line: &str) -> String {
        let Output { status, stdout, stderr } = self.command(line).output().unwrap();
        let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert!(status.success(), "{line}\n{stdout}{stderr}");
        stdout.trim().into()
    }

    pub fn fail(&self, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{line}");
        String::from_utf8(output.stderr).unwrap()
    }

    /// What is said of a command line that is not even tried.
    pub fn reject(&self, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        assert_eq!(output.status.code(), Some(2), "{line}");
        String::from_utf8(output.stderr).unwrap()
    }

    /// What a command prints on its way to exit status 1.
    pub fn refuse(&self, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        let stdout = String::from_utf8(output.stdout).unwrap();
        assert_eq!(output.status.code(), Some(1), "{line}\n{stdout}");
        stdout
    }

    /// What the wallet prints, or its error number.
    pub fn wallet(&self, owner: &str, line: &str) -> Result<Value, u64> {
        let line =
            format!("wallet --json --timeout {} --folder {owner} {line}", PATIENCE.as_secs());
        let output = self.command(&line).output().unwrap();
        let json: Value = serde_json::from_slice(&output.stdout).unwrap();
        let code = json["error"]["code"].as_u64();
        assert_eq!(output.status.success(), code.is_none(), "{json}");
        code.map_or(Ok(json), Err)
    }

    pub fn start(&self, line: &str, environment: &[(&str, &str)]) -> Running {
        let log = fs::File::options().create(true).append(true).open(self.path("log")).unwrap();
        let mut command = self.command(line);
        command.arg("--tethered").stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log);
        Running(command.envs(environment.iter().copied()).spawn().unwrap())
    }

    /// Starts `dev`, and returns its invite code and the HTTP address of each process.
    pub fn dev(&self, line: &str) -> (Running, String, Vec<String>) {
        let (mut dev, mut addresses) = (self.start(line, &[]), Vec::new());
        let lines = BufReader::new(dev.0.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        let mut words =
            lines.flat_map(|line| line.split(' ').map(String::from).collect::<Vec<_>>());
        let invite = words.find(|word| {
            addresses.extend(word.strip_prefix("http://").map(String::from));
            word.starts_with("hminvite1")
        });
        assert_eq!(addresses.len(), 6);
        (dev, invite.unwrap(), addresses)
    }

    /// Installs the program in its folder, and runs that one from now on.
    pub fn with_own_program(self) -> Self {
        crate::staged::install(PROGRAM.as_ref(), &self.path("harbormint"));
        self
    }

    /// All that the processes from [`Self::start`] have logged.
    pub fn log(&self) -> String {
        fs::read_to_string(self.path("log")).unwrap()
    }

    pub fn command(&self, line: &str) -> Command {
        let own = Some(self.path("harbormint")).filter(|it| it.exists());
        let mut command = Command::new(own.unwrap_or(PROGRAM.into()));
        command.args(line.split(' ')).current_dir(self.0.path());
        command
    }
}

impl Running {
    pub fn succeeds(&mut self) -> bool {
        // `wait` would close its standard input, which a tethered process takes as a call to exit.
        let _tether = self.0.stdin.take();
        self.0.wait().unwrap().success()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub fn wait_until(holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "it never happened");
        thread::sleep(Duration::from_millis(20));
    }
}
