//! Runs one step. A step that hangs is ended, and says what was running.

use std::{
    env,
    fs::{self, File},
    io,
    process::{self, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use crate::Outcome;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub fn step(name: &str, command: &mut Command) -> Outcome {
    eprintln!("==> {name}");
    timed(name, || run(name, command, step_time_max()))
}

/// For a step whose length the user has chosen.
pub fn endless_step(name: &str, command: &mut Command) -> Outcome {
    eprintln!("==> {name}");
    timed(name, || run(name, command, Duration::MAX))
}

/// For a step that runs beside another: it prints only when it has ended, or has been ended.
pub fn quiet_step(name: &str, command: &mut Command) -> Outcome {
    // A pipe would stay open for as long as any process that the step left behind.
    let path = env::temp_dir().join(format!("xtask-{}-{name}.log", process::id()));
    let mut redirect = || -> io::Result<()> {
        let log = File::create_new(&path)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(())
    };
    redirect().map_err(|error| format!("{}: {error}", path.display()))?;
    timed(name, || {
        let outcome = run(name, command, step_time_max());
        eprint!("==> {name}\n{}", String::from_utf8_lossy(&fs::read(&path).unwrap_or_default()));
        _ = fs::remove_file(&path);
        outcome
    })
}

/// It ends a hang: after an hour on a large machine, and after four on two cores.
fn step_time_max() -> Duration {
    let cores = thread::available_parallelism().map_or(1, usize::from).min(8);
    Duration::from_hours(8) / cores as u32
}

fn timed(name: &str, work: impl FnOnce() -> Outcome) -> Outcome {
    let start = Instant::now();
    let outcome = work();
    eprintln!("==> {name} took {} s", start.elapsed().as_secs());
    outcome
}

fn run(name: &str, command: &mut Command, limit: Duration) -> Outcome {
    let start = Instant::now();
    let mut child = command.spawn().map_err(|error| format!("{name}: cannot start: {error}"))?;
    while start.elapsed() < limit {
        if let Some(status) = child.try_wait().map_err(|error| format!("{name}: {error}"))? {
            return status.success().then_some(()).ok_or_else(|| format!("{name} failed"));
        }
        thread::sleep(POLL_INTERVAL);
    }
    let family = family(child.id().to_string());
    let running: String = family.iter().map(|id| format!("\n  {}", command_line(id))).collect();
    _ = Command::new("sh").args(["-c", r#"kill -KILL "$@""#, "sh"]).args(family).status();
    _ = child.wait();
    Err(format!("{name} did not end in {limit:?}. These were running:{running}"))
}

/// The ids of a process and of all its descendants.
fn family(id: String) -> Vec<String> {
    let threads = fs::read_dir(format!("/proc/{id}/task")).into_iter().flatten().flatten();
    let children: String =
        threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok()).collect();
    let descendants = children.split_whitespace().flat_map(|child| family(child.into()));
    [id].into_iter().chain(descendants).collect()
}

fn command_line(id: &str) -> String {
    let words = fs::read(format!("/proc/{id}/cmdline")).unwrap_or_default();
    String::from_utf8_lossy(&words).replace('\0', " ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_that_hangs_is_ended_and_names_what_it_had_started() {
        let mut hang = Command::new("sh");
        hang.args(["-c", "sleep $((300 + 300)); true"]);
        let error = run("waiting", &mut hang, Duration::from_secs(5)).unwrap_err();
        assert!(error.contains("waiting did not end") && error.contains("sleep 600"), "{error}");
    }
}
