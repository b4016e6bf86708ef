//! A guardian that has lost `state/` has only its peers to ask.

use super::*;

#[test]
fn a_guardian_that_has_lost_its_era_file_starts_while_the_reserve_is_down() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    mint.change(Some(0), true);
    // The checkpoint of the next handover then needs the first newcomer's signature.
    mint.stop(&[1]);
    mint.change(Some(0), true);
    mint.stop(&[0, 2]);
    mint.local.kill(Node::Reserve).unwrap();
    fs::remove_dir_all(mint.data(2).join("state")).unwrap();
    mint.start(&[2]);
    harbormint_known_bug::fails(1010, "only the reserve can say", || {
        let started = mint.local.wait_until_ready(node(2));
        assert!(
            started.is_ok(),
            "{}",
            fs::read_to_string(mint.local.layout().log(node(2))).unwrap()
        );
    });
}
