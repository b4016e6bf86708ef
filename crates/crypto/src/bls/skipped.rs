//! The notice that a back end goes untested, since a test that does nothing is reported as "ok".

use std::{
    env, fs,
    io::{self, Write},
    sync::Once,
};

use super::backend::Backend;

const NOTICE: &str = "
================================================================================
SKIPPED: ALL TESTS OF THE AVX-512 IFMA CURVE CODE, and perhaps those of AVX2.
This processor lacks the instructions, or HARBORMINT_CURVE rules them out.
A guardian whose processor has them runs code that this run has not tested.
================================================================================
";

/// Names a file that gets the notice too. `cargo xtask test` prints that file last.
const NOTICE_FILE_VARIABLE: &str = "HARBORMINT_SKIPPED_FILE";

/// The back ends that this process may use. If those are not all, the notice is given, once.
pub fn backends_or_say_skipped() -> impl Iterator<Item = Backend> {
    static SAID: Once = Once::new();
    if super::backend_name() != "avx512-ifma" {
        SAID.call_once(|| {
            // The test harness hides what `eprintln!` prints, but not what is written here.
            io::stderr().write_all(NOTICE.as_bytes()).unwrap();
            if let Some(path) = env::var_os(NOTICE_FILE_VARIABLE) {
                fs::write(path, NOTICE).unwrap();
            }
        });
    }
    Backend::all().skip_while(|it| it.name() != super::backend_name())
}

#[test]
fn every_back_end_is_tested_or_said_to_be_skipped() {
    assert_eq!(backends_or_say_skipped().count() == 3, super::backend_name() == "avx512-ifma");
}

/// An emulator cannot start the program again.
#[cfg(target_arch = "x86_64")]
#[test]
fn the_notice_gets_past_the_test_harness() {
    let mut tests = std::process::Command::new(env::current_exe().unwrap());
    tests.arg("every_back_end_is_tested").env("HARBORMINT_CURVE", "blst");
    let output =
        tests.env_remove(NOTICE_FILE_VARIABLE).env_remove("RUST_TEST_NOCAPTURE").output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), NOTICE);
}
