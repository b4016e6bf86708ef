//! A payroll that was cut short has paid some of a payee's rows, and not those before them.

use super::*;

#[test]
fn a_restored_wallet_finds_a_paid_row_behind_a_gap() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let (alice, file) = (Member::funded(&local, folder.path()), folder.path().join("wages.csv"));
    let bob = Member::join(&local, folder.path().join("bob"));
    let to = bob.succeeds("account")["address"].as_str().unwrap().to_owned();
    let mut rows = String::from("payee,amount\n");
    for number in [1, 2, 3, 4, 8] {
        alice.succeeds(&format!("redeem {number}0 --to {to} --key may/{to}/{number}"));
        rows += &format!("{to},{number}0\n");
    }
    fs::write(&file, rows).unwrap();
    let (heir, _) = alice.restore(&local, "--direct");
    heir.succeeds(&format!("pay-many {} --key may", file.display()));
    assert_eq!(bob.succeeds("account")["amount"], 180);
}
