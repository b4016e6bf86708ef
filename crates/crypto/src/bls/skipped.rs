//! The notice that the IFMA code goes untested, since a test that does nothing is reported as "ok".

use std::{
    env, fs,
    io::{self, Write},
    process::Command,
    sync::Once,
};

use super::{backend::Backend, ifma::Ifma};

const NOTICE: &str = "
================================================================================
SKIPPED: ALL TESTS OF THE AVX-512 IFMA CURVE CODE, also those reported as \"ok\".
This processor lacks the instructions, or HARBORMINT_CURVE=blst rules them out.
A guardian whose processor has them runs code that this run has not tested.
================================================================================
";

/// Names a file that gets the notice too. `cargo xtask test` prints that file last.
const NOTICE_FILE_VARIABLE: &str = "HARBORMINT_SKIPPED_FILE";

/// The IFMA back end, if this process may use it. Otherwise the notice is given, once.
pub fn ifma_or_say_skipped() -> Option<Ifma> {
    static SAID: Once = Once::new();
    let Backend(ifma) = Backend::for_items(usize::MAX);
    if ifma.is_none() {
        SAID.call_once(|| {
            // The test harness hides what `eprintln!` prints, but not what is written here.
            io::stderr().write_all(NOTICE.as_bytes()).unwrap();
            if let Some(path) = env::var_os(NOTICE_FILE_VARIABLE) {
                fs::write(path, NOTICE).unwrap();
            }
        });
    }
    ifma
}

/// Gives the notice also on other kinds of processor, for which the IFMA tests are not even built.
#[test]
fn ifma_is_tested_or_said_to_be_skipped() {
    ifma_or_say_skipped();
}

#[test]
fn the_notice_gets_past_the_test_harness() {
    let mut tests = Command::new(env::current_exe().unwrap());
    tests.arg("ifma").env("HARBORMINT_CURVE", "blst");
    let output =
        tests.env_remove(NOTICE_FILE_VARIABLE).env_remove("RUST_TEST_NOCAPTURE").output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), NOTICE);
}
