//! A fork that began before blocks had keys.

use super::*;

#[test]
fn run_files_open_no_fork_that_began_before_the_keys() {
    let rules = Rules { first_keyed_height: 4, trusts_jumps: false, run_files: true };
    let case = Case::new("a fork from before the keys".into(), rules, Verdict::Holds, Size::Small);
    harbormint_known_bug::fails(1309, "both branches get receipts", || {
        assert!(case.run(), "both branches get receipts");
    });
}
