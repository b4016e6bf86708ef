//! A guardian has lost `state/` after two replacements.

use super::*;

/// Guardian 2 is left stopped.
fn replace_twice(folder: &Path) -> Changing<'_> {
    let mut mint = Changing::found(folder);
    mint.change(Some(0), true);
    // The checkpoint of the next handover then needs the first newcomer's signature.
    mint.stop(&[1]);
    mint.change(Some(0), true);
    mint.stop(&[0, 2]);
    mint
}

fn lose_the_era_file(folder: &Path) -> Changing<'_> {
    let mint = replace_twice(folder);
    fs::remove_dir_all(mint.data(2).join("state")).unwrap();
    mint
}

#[test]
fn a_guardian_repairs_an_era_file_of_which_both_copies_are_damaged() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = replace_twice(folder.path());
    let state = mint.data(2).join("state");
    let copies = ["era.0", "era.1"].map(|name| state.join(hex::encode(name)));
    for copy in &copies {
        let mut bytes = fs::read(copy).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(copy, bytes).unwrap();
    }
    mint.start(&[2]);
    mint.local.wait_until_ready(node(2)).unwrap();
    assert_eq!(fs::read_dir(mint.data(2).join("damaged-state")).unwrap().count(), copies.len());
}

#[test]
fn a_guardian_that_has_lost_its_era_file_starts_after_a_replacement() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = lose_the_era_file(folder.path());
    mint.start(&[2]);
    mint.local.wait_until_ready(node(2)).unwrap();
}

#[test]
fn a_guardian_that_has_lost_its_era_file_starts_while_the_reserve_is_down() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = lose_the_era_file(folder.path());
    mint.local.kill(Node::Reserve).unwrap();
    mint.start(&[2]);
    mint.local.wait_until_ready(node(2)).unwrap();
}
