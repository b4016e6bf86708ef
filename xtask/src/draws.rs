//! Tests draw from `harbormint_seeds`, so that their input is the same in every run.

use crate::{Outcome, command};

const UNSEEDED: &str = r"\brand::(rng|random[a-z_]*)(\(|::<)|Ports::any\(";

pub fn check() -> Outcome {
    let script = r#"grep -rnE --include='*.rs' "$0" crates/*/tests lab/*/tests"#;
    let found = command("sh").args(["-c", script, UNSEEDED]).output();
    let found = found.map_err(|error| format!("grep: {error}"))?;
    if found.status.code() == Some(1) {
        return Ok(());
    }
    let lines = String::from_utf8_lossy(&[found.stdout, found.stderr].concat()).into_owned();
    Err(format!("{lines}use `harbormint_seeds::rng` or `random` there, and `Ports::drawn`"))
}
