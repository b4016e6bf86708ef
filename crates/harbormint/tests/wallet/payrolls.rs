//! Wages from a spreadsheet, payments with keys, and the history that an office keeps.

use serde_json::json;

use super::{requests::euros, *};

#[test]
fn rows_of_one_payee_keep_their_payments_when_they_are_sorted_added_or_removed() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, office, bob) = euros(folder.path());
    let (payee, file) =
        (bob.succeeds("address")["address"].take(), folder.path().join("wages.csv"));
    let pay = |status, rows: &[&str]| {
        let rows = String::from_iter(rows.iter().map(|row| format!("{payee},{row}\n")));
        fs::write(&file, format!("payee,amount,memo\n{rows}")).unwrap();
        let paid = office.exits(status, &format!("pay-many {} --key may", file.display()));
        [0, 1, 2].map(|at| paid["payments"][at]["operation"].as_u64())
    };
    let [wage, bonus, _] = pay(0, &["3,wage", "1,bonus"]);
    assert_eq!(pay(0, &["1,Bonus", "3,wage"]), [bonus, wage, None]);
    assert_eq!(pay(0, &["1,bonus"]), [bonus, None, None]);
    assert_eq!(pay(0, &["1,fare", "3,wage", "1,bonus"])[1..], [wage, bonus]);
    assert_eq!(pay(1, &["4,wage", "1,bonus", "1,fare"]), [None; 3]);
    assert_eq!(office.succeeds("balance")["balance"]["spendable"], 100_000 - 500);
}

#[test]
fn a_payroll_that_is_killed_and_edited_pays_each_row_once_and_the_history_adds_up() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, office, bob) = euros(folder.path());
    let address = |command| bob.succeeds(command)["address"].as_str().unwrap().to_owned();
    let (payee, account) = (address("address"), address("account"));
    let file = folder.path().join("wages.csv");
    let wages = format!("{payee};12,50;=1+1\r\n").repeat(30);
    let save = |first: &str| {
        fs::write(&file, format!("\u{feff}Payee;Amount;Memo\r\n{first}{wages}")).unwrap()
    };
    let command = format!("pay-many {}", file.display());

    save("");
    assert!(office.says(&format!("{command} --dry-run")).contains("30 payments, of 375.00 EUR"));
    for round in 0..8 {
        let mut run = office.start(&command);
        thread::sleep(Duration::from_millis(60 + 40 * round));
        run.kill().unwrap();
        run.wait().unwrap();
    }
    save(&format!("{account};7\r\n"));
    let paid = office.succeeds(&command)["payments"].clone();
    assert!(paid.as_array().unwrap().iter().all(|row| row["status"] == "paid"));
    bob.succeeds(&format!("receive {}", paid[30]["token"].as_str().unwrap()));
    assert_eq!(bob.succeeds("account")["amount"], 700);
    let again = office.says(&command);
    assert!(again.contains(";12,50;'=1+1;paid;") && again.contains("pays nothing"), "{again}");
    save(&format!("{account};8\r\n"));
    assert_eq!(office.exits(1, &command)["error"]["code"], 737);

    let tokens = [(); 2].map(|()| office.token("send 600 --key rent"));
    assert_eq!(tokens[0], tokens[1]);
    assert_eq!(office.exits(1, "redeem 1 --key rent")["error"]["code"], 738);
    assert_eq!(office.succeeds("balance")["balance"]["spendable"], 1800);

    let history = office.succeeds("history --from 2020-01-01 --to 9999-12-31");
    assert_eq!(history["totals"], json!({ "in": 100_000, "out": 98_200, "fees": 0 }));
    assert_eq!(office.succeeds("history --to 2020-01-01")["operations"], json!([]));
    let csv = office.says("history --csv --totals");
    assert!(csv.contains(&format!(",lock,unclaimed,0.00,12.50,0.00,{payee},")), "{csv}");
    assert!(csv.contains(",'=1+1\n") && csv.contains("total,,,,1000.00,982.00,0.00"), "{csv}");

    // A week later, the same file is neither paid again nor called paid.
    save("");
    let books = rusqlite::Connection::open(office.0.join("wallet.sqlite")).unwrap();
    let query = "UPDATE operations SET operation = unhex(hex(substr(operation, 1, 8)) || hex(?) || hex(substr(operation, 17)))";
    books.execute(query, [(harbormint_wallet::now_s() - 7 * 86_400).to_le_bytes()]).unwrap();
    assert_eq!(office.exits(1, &command)["error"]["code"], 737);
    assert_eq!(office.exits(1, &format!("{command} --key="))["error"]["code"], 733);
    assert_eq!(office.succeeds(&format!("{command} --key default"))["plan"]["count"], 0);

    // A backup may not know all that was paid.
    fs::remove_file(office.0.join(office.anchor())).unwrap();
    assert_eq!(office.exits(3, "send 1 --key tip")["error"]["code"], 727);
}

#[test]
fn a_payroll_that_has_begun_says_so_while_the_mint_is_silent() {
    let folder = tempfile::tempdir().unwrap();
    let (mut local, office, bob) = euros(folder.path());
    let (payee, file) =
        (bob.succeeds("address")["address"].take(), folder.path().join("wages.csv"));
    let command = format!("pay-many {} --key may", file.display());
    fs::write(&file, format!("payee,amount\n{payee},3\n")).unwrap();
    let token = office.succeeds(&command)["payments"][0]["token"].take();

    local.guardians().for_each(|node| local.kill(node).unwrap());
    fs::write(&file, format!("payee,amount\n{payee},3\n{payee},4\n")).unwrap();
    let rows = office.exits(3, &format!("{command} --timeout 1"))["payments"].take();
    assert_eq!((&rows[0]["token"], &rows[1]["status"]), (&token, &json!("unknown")));
    office.exits(3, &format!("pay-many {} --key june --timeout 1", file.display()));
}

#[test]
fn a_restored_wallet_calls_no_paid_row_unpaid_while_the_mint_is_silent() {
    let folder = tempfile::tempdir().unwrap();
    let (mut local, office, bob) = euros(folder.path());
    let (to, file) = (bob.succeeds("account")["address"].take(), folder.path().join("wages.csv"));
    let command = format!("pay-many {} --key may", file.display());
    fs::write(&file, format!("payee,amount\n{to},3\n")).unwrap();
    office.succeeds(&command);
    let (heir, _) = office.restore(&local, "--direct");

    local.guardians().for_each(|node| local.kill(node).unwrap());
    let again = heir.exits(3, &format!("{command} --timeout 1"));
    assert_eq!(again["payments"][0]["status"], "unknown");
}

#[test]
fn of_two_devices_that_race_for_a_key_one_says_that_it_has_paid() {
    let folder = tempfile::tempdir().unwrap();
    let (local, office, _) = euros(folder.path());
    let heir = Member(office.0.clone()).restore(&local, "--yes").0;
    office.succeeds(&format!("receive {}", heir.token("send 100")));
    for key in 0..5 {
        let command = format!("send 1 --key {key} --timeout 600");
        let answers = [&office, &heir].map(|it| it.start(&command)).map(|it| {
            serde_json::from_slice::<Value>(&it.wait_with_output().unwrap().stdout).unwrap()
        });
        let repeats = answers.each_ref().map(|it| it["repeated"].as_bool());
        assert!(matches!(repeats, [Some(a), Some(b)] if a != b), "{answers:?}");
    }
}

#[test]
fn columns_can_be_named_a_row_of_zero_is_skipped_and_the_payers_own_account_is_no_payee() {
    let folder = tempfile::tempdir().unwrap();
    let (_local, office, bob) = euros(folder.path());
    let [own, account] = [&office, &bob].map(|it| it.succeeds("account")["address"].take());
    let file = folder.path().join("wages.csv");
    let command = format!("pay-many {} --key may", file.display());
    fs::write(&file, format!("Account,Beneficiary,Amount\n{own},DE02 1203,5\n")).unwrap();
    assert_eq!(office.exits(1, &command)["error"]["code"], 737);

    fs::write(&file, format!("Von;An;Lohn\n{own};{account};12,50\n{own};{account};0,00\n"))
        .unwrap();
    assert_eq!(office.exits(1, &command)["error"]["code"], 737);
    let paid = office.succeeds(&format!("{command} --payee-column An --amount-column lohn"));
    assert_eq!([0, 1].map(|at| &paid["payments"][at]["status"]), ["paid", "skipped"]);
    assert_eq!(bob.succeeds("account")["amount"], 1250);
}

#[test]
fn a_restored_office_finishes_a_payroll_and_prints_the_first_tokens() {
    let folder = tempfile::tempdir().unwrap();
    let (local, office, bob) = euros(folder.path());
    let (payee, file) =
        (bob.succeeds("address")["address"].take(), folder.path().join("wages.csv"));
    let command = format!("pay-many {}", file.display());
    fs::write(&file, format!("payee,amount\n{payee},1\n{payee},2\n{payee},3\n")).unwrap();
    let first = office.succeeds(&command)["payments"].take();

    let (heir, _) = office.restore(&local, "--direct");
    fs::write(&file, format!("payee,amount\n{payee},3\n")).unwrap();
    // Nothing tells how long ago that run was, so this may be the next payroll.
    assert_eq!(heir.exits(1, &command)["error"]["code"], 737);
    let again = heir.succeeds(&format!("{command} --key default"));
    assert_eq!(
        (&again["plan"]["count"], &again["payments"][0]["token"]),
        (&json!(0), &first[2]["token"])
    );
    assert_eq!(heir.succeeds("balance")["balance"]["spendable"], 100_000 - 600);
}
