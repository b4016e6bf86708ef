//! The repeat of a key gives the first result or "unknown", and never "nothing was paid".

use harbormint_wallet::Wallet;

use super::*;

#[test]
fn a_cash_out_with_a_key_is_repeated_while_the_reserve_is_down() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    let command = "cash-out 30 --cash --key rent";
    let first = alice.succeeds(command);
    local.kill(Node::Reserve).unwrap();
    let again = alice.succeeds(command);
    assert_eq!((&again["cash_out"], &again["repeated"]), (&first["cash_out"], &true.into()));
    assert_eq!(alice.exits(1, "cash-out 31 --cash --key rent --timeout 600")["error"]["code"], 738);
}

#[test]
fn a_repeat_that_cannot_learn_of_the_first_payment_does_not_say_that_there_was_none() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let alice = Member::funded(&local, folder.path());
    alice.succeeds("redeem 30 --key rent");
    let first_command = Wallet::open(&alice.0).unwrap();
    assert_eq!(alice.exits(3, "redeem 30 --key rent --timeout 0")["error"]["code"], 703);
    drop(first_command);
    assert_eq!(alice.exits(1, "redeem 5000 --key other --timeout 600")["error"]["code"], 712);

    let (heir, _) = alice.restore(&local, "--yes");
    local.guardians().for_each(|guardian| local.pause(guardian).unwrap());
    assert_eq!(heir.exits(3, "redeem 30 --key rent --timeout 1")["error"]["code"], 721);
    local.guardians().for_each(|guardian| local.resume(guardian).unwrap());
    assert_eq!(heir.succeeds("redeem 30 --key rent")["repeated"], true);
}

#[test]
fn a_payroll_with_no_key_is_not_taken_for_a_repeat_after_the_clock_has_gone_back() {
    let folder = tempfile::tempdir().unwrap();
    let local = federation(folder.path());
    let (alice, wages) = (Member::funded(&local, folder.path()), folder.path().join("wages.csv"));
    let bob = Member::join(&local, folder.path().join("bob")).succeeds("address");
    fs::write(&wages, format!("payee,amount\n{},30\n", bob["address"].as_str().unwrap())).unwrap();
    let command = format!("pay-many {} --timeout 600", wages.display());
    let number = alice.exits(0, &command)["payments"][0]["operation"].as_i64().unwrap();
    // An operation begins with its number and its time, of which this sets the fifth byte.
    let query = "UPDATE operations SET operation =
        unhex(hex(substr(operation, 1, 12)) || '01' || hex(substr(operation, 14))) WHERE number = ?";
    let file = rusqlite::Connection::open(alice.0.join("wallet.sqlite")).unwrap();
    file.execute(query, [number]).unwrap();
    assert_eq!(alice.exits(1, &command)["error"]["code"], 737);
}
