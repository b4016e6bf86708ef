//! Marks a test as expected to fail, because it shows a bug that is still open.
//!
//! Such a test runs like any other. It adds a line to the file that `HARBORMINT_KNOWN_BUGS_FILE`
//! names, and `cargo xtask test` ends with those lines. The number is that of the bug's file in
//! `journal/`.

use std::{
    env,
    fs::OpenOptions,
    io::Write,
    panic::{AssertUnwindSafe, catch_unwind},
    thread,
};

/// Runs a deterministic test that must fail, with `symptom` in its message.
///
/// # Panics
///
/// If it passes, since the mark must then be removed, or if it fails in some other way.
pub fn fails(bug: u32, symptom: &str, test: impl FnOnce()) {
    let Some(message) = failure(test) else {
        panic!("bug {bug} no longer shows: remove this test's mark, and the known issue");
    };
    assert!(message.contains(symptom), "bug {bug} should say {symptom:?}, but: {message}");
    record(bug, "failed as expected");
}

fn failure(test: impl FnOnce()) -> Option<String> {
    let panic = catch_unwind(AssertUnwindSafe(test)).err()?;
    let text = panic.downcast_ref::<String>().map(String::as_str);
    Some(text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default().into())
}

fn record(bug: u32, outcome: &str) {
    let Some(path) = env::var_os("HARBORMINT_KNOWN_BUGS_FILE") else { return };
    let line = format!("bug {bug} {outcome}: {}\n", thread::current().name().unwrap_or("a test"));
    let file = OpenOptions::new().create(true).append(true).open(path);
    file.and_then(|mut file| file.write_all(line.as_bytes())).expect("the file can be written");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "bug 0 no longer shows"]
    fn a_marked_test_that_passes_fails() {
        fails(0, "", || {});
    }

    #[test]
    #[should_panic = "but: the port is taken"]
    fn a_marked_test_that_fails_in_another_way_fails() {
        fails(0, "paid twice", || panic!("the port is taken"));
    }
}
