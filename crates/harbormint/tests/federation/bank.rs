//! Money comes from a bank and goes back, by the steps of `docs/bank.md`.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
};

use harbormint_devnet::http;
use harbormint_protocol::{Account, Address, Charter, Unit};
use harbormint_testkit::local::{Local, Node};
use serde_json::{Value, json};

use crate::{
    audit::invite,
    backups::image,
    harness::{Member, with_charter},
    pin::{adopt, back_up, restore, until_adopted, until_all},
    shell::{Shell, wait_until},
};

const OURS: &str = "DE02120300000000202051";
pub const THEIRS: &str = "DE89370400440532013000";

pub fn euros(charter: &mut Charter) {
    charter.unit = Some(Unit { code: "EUR".into(), decimals: 2 });
}

fn transfer(amount: &str, id: &str, text: &str) -> String {
    format!(
        "<TxDtls><Refs><EndToEndId>{id}</EndToEndId></Refs><Amt Ccy='EUR'>{amount}</Amt><RltdPties>\
         <Dbtr><Pty><Nm>Payer</Nm></Pty></Dbtr><DbtrAcct><Id><IBAN>{THEIRS}</IBAN></Id></DbtrAcct>\
         </RltdPties><RmtInf><Ustrd>{text}</Ustrd></RmtInf></TxDtls>"
    )
}

fn entry(way: &str, amount: &str, reference: &str, transfers: &str) -> String {
    format!(
        "<Ntry><Amt Ccy='EUR'>{amount}</Amt><CdtDbtInd>{way}</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts>\
         <BookgDt><Dt>2027-01-08</Dt></BookgDt><AcctSvcrRef>{reference}</AcctSvcrRef>\
         <NtryDtls>{transfers}</NtryDtls></Ntry>"
    )
}

pub fn credit(amount: &str, reference: &str, text: &str) -> String {
    entry("CRDT", amount, reference, &transfer(amount, "NOTPROVIDED", text))
}

pub fn write_statement(shell: &Shell, closing: &str, entries: &str) {
    let file = format!(
        "<Document><BkToCstmrStmt><Stmt><Acct><Id><IBAN>{OURS}</IBAN></Id></Acct><Bal><Tp><CdOrPrtry>\
         <Cd>CLBD</Cd></CdOrPrtry></Tp><Amt Ccy='EUR'>{closing}</Amt><CdtDbtInd>CRDT</CdtDbtInd>\
         <Dt><Dt>2027-01-08</Dt></Dt></Bal>{entries}</Stmt></BkToCstmrStmt></Document>"
    );
    fs::write(shell.path("053.xml"), file).unwrap();
}

fn write_notification(shell: &Shell, entries: &str) {
    let file = format!(
        "<Document><BkToCstmrDbtCdtNtfctn><Ntfctn><Acct><Id><IBAN>{OURS}</IBAN></Id></Acct>\
         {entries}</Ntfctn></BkToCstmrDbtCdtNtfctn></Document>"
    );
    fs::write(shell.path("054.xml"), file).unwrap();
}

/// What each line has after its last colon.
fn values(said: &str) -> Vec<&str> {
    said.lines().map(|it| it.rsplit(": ").next().unwrap()).collect()
}

/// The id on the line of `unmatched` that has `words`.
fn listed(list: &str, words: &str) -> String {
    let line = list.lines().find(|it| it.contains(words));
    line.unwrap_or_else(|| panic!("{words}: {list}")).split(' ').next().unwrap().into()
}

/// The keeper's shell, and a member who is enrolled.
pub struct Office {
    pub shell: Shell,
    options: String,
    pub address: String,
    pub reference: String,
    pub cash_out: String,
}

impl Office {
    pub fn line(&self, rest: &str) -> String {
        format!("reserve {rest} {}", self.options)
    }

    pub fn keeper(&self, rest: &str) -> String {
        self.shell.succeed(&self.line(rest))
    }

    pub fn statement(&self, entries: &str) -> String {
        write_statement(&self.shell, "0.00", entries);
        self.keeper("import 053.xml")
    }

    fn notification(&self, entries: &str) -> String {
        write_notification(&self.shell, entries);
        self.keeper("import 054.xml")
    }

    pub fn balance(&self) -> u64 {
        self.shell.wallet("ada", "account").unwrap()["amount"].as_u64().unwrap()
    }
}

impl Office {
    pub fn open(local: &Local) -> Self {
        let (data, url) = (local.layout().data(Node::Reserve), local.url(Node::Reserve));
        let (shell, options) = (Shell::new(), format!("--url {url} --data {}", data.display()));
        shell.wallet("ada", &format!("join {}", invite(local))).unwrap();
        let account = shell.wallet("ada", "account").unwrap();
        let address = account["address"].as_str().unwrap().to_owned();
        shell.succeed(&format!("reserve bank {OURS} --name Mint {options}"));
        let enrol = format!("reserve enrol {address} --iban {THEIRS} --name Ada {options}");
        let enrolled = shell.succeed(&enrol);
        let [reference, cash_out] = [0, 1].map(|it| values(&enrolled)[it].to_owned());
        Self { shell, options, address, reference, cash_out }
    }

    pub fn refused(&self, rest: &str) -> String {
        self.shell.fail(&self.line(rest))
    }

    /// Exports to `NAME.xml`, and returns the id of the first payout.
    pub fn export(&self, name: &str) -> String {
        let file = self.keeper(&format!("export {name}"));
        fs::write(self.shell.path(format!("{name}.xml")), &file).unwrap();
        file.split("<EndToEndId>").nth(1).unwrap().split('<').next().unwrap().into()
    }
}

fn with_office(test: fn(&Office)) {
    with_charter(4, euros, async |local, _| test(&Office::open(local)));
}

pub async fn adopt_the_journal(local: &Local, member: &Member) {
    until_all(local, |it| it.pause.is_some());
    (0..3).for_each(|operator| drop(Shell::new().succeed(&adopt(local, operator))));
    until_adopted(local, member).await;
}

#[test]
fn a_payout_that_comes_back_before_its_debit_is_seen_is_refunded_once() {
    with_office(|office| {
        office.statement(&credit("50.00", "A", &office.reference));
        office.shell.wallet("ada", "deposit 30.00").unwrap();
        office.shell.wallet("ada", &format!("redeem 30.00 --to {}", office.cash_out)).unwrap();
        office.keeper("export monday");
        let id = listed(&office.keeper("unmatched"), "not booked yet");
        let payout = transfer("30.00", &id, "");
        office.notification(&entry("CRDT", "30.00", "C", &payout));
        assert!(office.shell.fail(&office.line(&format!("cancel {id}"))).contains("come back"));
        let said = office.statement(&entry("DBIT", "30.00", "B", &payout));
        assert!(said.contains("Payouts booked: 1. Unmatched: 0."), "{said}");
        assert_eq!(office.balance(), 5000);
    });
}

#[test]
fn each_credit_and_payout_happens_once_and_the_books_agree_with_the_bank() {
    with_charter(4, euros, async |local, _| {
        let (data, url) = (local.layout().data(Node::Reserve), local.url(Node::Reserve));
        let shell = Shell::new();
        let line = |rest: &str| format!("reserve {rest} --url {url} --data {}", data.display());
        let keeper = |rest: &str| shell.succeed(&line(rest));
        let refused = |rest: &str| shell.fail(&line(rest));
        shell.wallet("ada", &format!("join {}", invite(local))).unwrap();
        let account = || shell.wallet("ada", "account").unwrap();
        let ada = account()["address"].as_str().unwrap().to_owned();
        keeper(&format!("bank {OURS} --name Mint"));
        let enrolled = keeper(&format!("enrol {ada} --iban {THEIRS} --name Ada"));
        let [reference, cash_out] = values(&enrolled)[..] else { panic!("{enrolled}") };

        // The statement repeats one entry, renames one, and only sums up one that comes later.
        let first = credit("50.00", "A", &format!("thanks {}", reference.to_lowercase()));
        write_notification(&shell, &(first.clone() + &credit("7.00", "B", reference)));
        assert!(keeper("import 054.xml").contains("Credited: 2."));
        let mut entries = first
            + &credit("7.00", "B2", reference)
            + &entry("CRDT", "5.00", "C", "")
            + &credit("4.00", "D", "for Ada");
        write_statement(&shell, "66.00", &entries);
        assert!(keeper("import 053.xml").contains("Unmatched: 3. Imported before: 1."));
        let parts = transfer("3.00", "", reference) + &transfer("2.00", "", "a stranger");
        write_notification(&shell, &entry("CRDT", "5.00", "C", &parts));
        assert!(keeper("import 054.xml").contains("Credited: 1."));
        assert!(keeper("import 054.xml").contains("Imported before: 2."));
        assert!(refused("reconcile 053.xml").contains("7.00 EUR less"));
        let list = keeper("unmatched");
        assert!(list.starts_with("Unmatched: 3."), "{list}");
        for _ in 0..2 {
            keeper(&format!("dismiss {}", listed(&list, "a transfer like it")));
            keeper(&format!("assign {} {ada}", listed(&list, "for Ada")));
            keeper(&format!("send-back {}", listed(&list, "a stranger")));
        }
        assert!(
            refused(&format!("send-back {}", listed(&list, "for Ada"))).contains("another way")
        );
        assert_eq!(account()["amount"], 6400);

        shell.wallet("ada", "deposit 64.00").unwrap();
        shell.wallet("ada", &format!("redeem 30.00 --to {cash_out}")).unwrap();
        let file = keeper("export monday");
        assert!(file.contains("<NbOfTxs>2</NbOfTxs><CtrlSum>32.00</CtrlSum>"), "{file}");
        local.kill(Node::Reserve).unwrap();
        local.start_all().unwrap();
        assert_eq!(keeper("export monday"), file);
        let again = shell.command(&line("export monday")).output().unwrap().stderr;
        assert!(String::from_utf8(again).unwrap().contains("do not upload it"));
        assert!(refused("export tuesday").contains("nothing waits"));
        assert!(keeper("reconcile 053.xml").contains("with 0.00 EUR to spare"));

        // The bank rejects one payout. It makes the other, which comes back, and charges a fee.
        let list = keeper("unmatched");
        let (made, rejected) = (listed(&list, "Ada"), listed(&list, "Payer"));
        (0..2).for_each(|_| _ = keeper(&format!("cancel {rejected}")));
        entries += &entry("DBIT", "30.00", "E", &transfer("30.00", &made, ""));
        entries += &entry("CRDT", "30.00", "F", &transfer("30.00", &made, "account closed"));
        entries += &entry("DBIT", "0.50", "G", "");
        write_statement(&shell, "65.50", &entries);
        (0..2).for_each(|_| assert!(refused("reconcile 053.xml").contains("0.50 EUR less")));
        assert_eq!(account()["amount"], 3000);
        assert!(refused(&format!("cancel {made}")).contains("has made"));
        assert!(refused("export monday").contains("already"));
        assert!(refused("export tuesday").contains("cannot explain"));
        let list = keeper("unmatched");
        assert!(list.contains("a stranger"), "{list}");
        let fee = listed(&list, "no payout");
        assert!(refused(&format!("assign {fee} {ada}")).contains("debit"));
        keeper(&format!("dismiss {fee}"));
        assert!(refused("export tuesday").contains("nothing waits"));
        shell.succeed(&format!("audit {}", invite(local)));
    });
}

#[test]
fn an_import_that_is_killed_with_the_reserve_credits_each_entry_once() {
    with_charter(4, euros, async |local, member| {
        let (data, url) = (local.layout().data(Node::Reserve), local.url(Node::Reserve));
        let (shell, account) = (Shell::new(), Account([7; 32]));
        let line = |rest: &str| format!("reserve {rest} --url {url} --data {}", data.display());
        shell.succeed(&line(&format!("bank {OURS} --name Mint")));
        let enrolled = shell.succeed(&line(&format!("enrol {}", Address(account))));
        let entries = (0..4000).map(|it| credit("0.01", &it.to_string(), values(&enrolled)[0]));
        write_statement(&shell, "40.00", &entries.collect::<String>());

        let mut import = shell.command(&line("import 053.xml"));
        let mut import = import.stdout(Stdio::null()).spawn().unwrap();
        while import.try_wait().unwrap().is_none() && member.balance(account).await == 0 {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        local.kill(Node::Reserve).unwrap();
        import.kill().unwrap();
        import.wait().unwrap();
        local.start_all().unwrap();
        assert!(shell.succeed(&line("reconcile 053.xml")).contains("with 0.00 EUR to spare"));
        assert_eq!(member.balance(account).await, 4000);
    });
}

#[test]
fn a_transfer_that_was_assigned_is_not_credited_again_once_the_bank_names_it() {
    with_office(|office| {
        office.notification(&credit("11.00", "", &office.reference));
        let id = listed(&office.keeper("unmatched"), "no reference of its own");
        office.keeper(&format!("assign {id} {}", office.address));
        let said = office.statement(&credit("11.00", "A", &office.reference));
        assert!(said.contains("Unmatched: 1."), "{said}");
        assert_eq!(office.balance(), 1100);
    });
}

#[test]
fn a_known_bank_reference_hides_no_transfer_of_a_member() {
    with_office(|office| {
        office.statement(&(credit("12.00", "A", "a stranger") + &credit("13.00", "B", "2 items")));
        let parts = transfer("6.50", "", &office.reference).repeat(2);
        let later = credit("12.00", "A", &office.reference) + &entry("CRDT", "13.00", "B", &parts);
        assert!(office.notification(&later).contains("Unmatched: 3."));
        assert!(office.notification(&later).contains("Unmatched: 0. Imported before: 3."));
        assert_eq!(office.keeper("unmatched").matches("did not show").count(), 3);
        assert_eq!(office.balance(), 0);
    });
}

#[test]
fn a_transfer_with_two_bank_references_is_credited_once() {
    with_office(|office| {
        let paid = |amount, reference| credit(amount, reference, &office.reference);
        let on = |day, entry: String| entry.replace("2027-01-08", day);
        office.notification(&(paid("1.00", "A") + &paid("2.00", "B") + &paid("4.00", "C")));
        assert!(office.notification(&paid("1.00", "A2")).contains("Unmatched: 1."));
        let later = on("2027-01-11", paid("2.00", "B2")) + &on("2027-01-07", paid("4.00", "C2"));
        assert!(office.statement(&later).contains("Unmatched: 2."));
        assert!(office.statement(&later).contains("Unmatched: 0. Imported before: 2."));
        assert_eq!(office.keeper("unmatched").matches("a transfer like it").count(), 3);
        assert_eq!(office.balance(), 700);

        // The keeper has assigned a stranger's transfer and a sum, which then come under other names.
        office.statement(&(credit("8.00", "D", "for Ada") + &entry("CRDT", "16.00", "E", "")));
        let list = office.keeper("unmatched");
        for amount in [" 8.00 ", " 16.00 "] {
            office.keeper(&format!("assign {} {}", listed(&list, amount), office.address));
        }
        let parts = ["6.00", "10.00"].map(|it| transfer(it, "", &office.reference)).concat();
        let renamed = paid("8.00", "D2") + &entry("CRDT", "16.00", "E2", &parts);
        office.notification(&(renamed + &credit("8.00", "D3", "for Ada")));
        assert_eq!(office.keeper("unmatched").matches("a transfer like it").count(), 7);
        assert_eq!(office.balance(), 3100);
    });
}

#[test]
fn equal_transfers_that_the_files_tell_apart_are_each_credited() {
    with_office(|office| {
        let paid = |reference| credit("1.00", reference, &office.reference);
        office.statement(&paid("A"));
        office.statement(&(paid("B") + &paid("A")));
        office.statement(&paid("C").replace("2027-01-08", "2027-01-15"));
        office.statement(&paid("D").replace(THEIRS, "DE75512108001245126199"));
        for id in ["first", "second"] {
            office.notification(&entry(
                "CRDT",
                "10.00",
                id,
                &transfer("10.00", id, &office.reference),
            ));
        }
        assert_eq!(office.balance(), 2400);
    });
}

#[test]
fn a_known_bank_reference_hides_no_transfer_of_a_stranger() {
    with_office(|office| {
        let first = credit("12.00", "A", "invoice 1");
        office.statement(&(first.clone() + &credit("13.00", "B", &office.reference)));
        let other_payer = first.replace(THEIRS, "DE75512108001245126199");
        for other in [credit("12.00", "A", "invoice 12"), other_payer, credit("13.00", "B", "gift")]
        {
            assert!(office.statement(&other).contains("Unmatched: 1."), "{other}");
            assert!(office.statement(&other).contains("Unmatched: 0. Imported before: 1."));
        }
        let again = credit("12.00", "A", "SEPA INVOICE 1") + &entry("CRDT", "13.00", "B", "");
        assert!(office.notification(&again).contains("Unmatched: 0. Imported before: 2."));
        assert_eq!(office.keeper("unmatched").matches("did not show").count(), 3);
        assert_eq!(office.balance(), 1300);
    });
}

#[test]
fn a_sum_is_not_credited_to_the_only_transfer_that_it_shows() {
    with_office(|office| {
        let sum = entry("CRDT", "300.00", "A", &transfer("1.00", "", &office.reference));
        assert!(office.statement(&sum).contains("Unmatched: 1."));
        assert_eq!(office.balance(), 0);
    });
}

#[test]
fn a_member_pays_in_and_cashes_out_with_no_help_from_the_keeper() {
    with_charter(4, euros, async |local, _| {
        let office @ Office { shell, .. } = &Office::open(local);
        shell.wallet("bo", &format!("join {}", invite(local))).unwrap();
        let mut waiting = shell.command("wallet --folder bo --json deposit 50 --wait");
        let mut waiting = waiting.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(waiting.stderr.take().unwrap()).lines();
        let shown: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
        assert_eq!(shown["bank"]["iban"], "DE02 1203 0000 0000 2020 51");
        assert!(shown["payment_code"].as_str().unwrap().contains("EUR50.00"));
        office.statement(&credit("50.00", "A", shown["reference"].as_str().unwrap()));
        let output = waiting.wait_with_output().unwrap();
        let deposited: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert!(output.status.success() && deposited["operation"]["amount"] == 5000);

        let cash_out = |rest: &str| shell.wallet("bo", &format!("cash-out {rest}"));
        assert_eq!(cash_out("30 --to DE89370400440532013001 --name Bo"), Err(739));
        assert_eq!(cash_out(&format!("30 --to {OURS} --name Bo")), Err(739));
        for _ in 0..2 {
            cash_out(&format!("30 --to {} --name Bo --key rent", THEIRS.to_lowercase())).unwrap();
        }
        assert_eq!(cash_out(&format!("--to {THEIRS} --name Bo")).unwrap()["amount"], 3000);
        assert!(office.keeper("export monday").contains("<CtrlSum>30.00<"));
        let counter = cash_out("20 --cash").unwrap()["cash_out"]["address"].take();
        assert!(office.refused("export tuesday").contains("nothing waits"));
        office.keeper(&format!("debit {} 20.00", counter.as_str().unwrap()));
        assert_eq!(cash_out("--cash").unwrap()["amount"], 0);
    });
}

#[test]
fn money_finds_a_member_whose_enrolment_is_lost_once_their_wallet_has_called() {
    with_charter(4, euros, async |local, member| {
        let office @ Office { shell, .. } = &Office::open(local);
        shell.wallet("bo", &format!("join {}", invite(local))).unwrap();
        back_up(local, "old");
        let reference = shell.wallet("bo", "deposit").unwrap()["reference"].take();
        let paid_in = credit("50.00", "A", reference.as_str().unwrap());
        office.statement(&paid_in);
        let to_bank = format!("--to {THEIRS} --name Bo");
        let address =
            shell.wallet("bo", &format!("cash-out {to_bank}")).unwrap()["cash_out"].take();

        restore(local, "old");
        adopt_the_journal(local, &member).await;
        office.keeper("resume-exports --none");
        assert!(office.statement(&paid_in).contains("Unmatched: 1."));
        office.keeper(&format!("credit {} 7.00", address["address"].as_str().unwrap()));
        assert_eq!(
            office.keeper("unmatched").matches("an IBAN that the reserve has lost").count(),
            1
        );
        for _ in 0..2 {
            assert_eq!(shell.wallet("bo", "deposit").unwrap()["amount"], 5000);
        }
        shell.wallet("bo", &format!("cash-out {to_bank}")).unwrap();
        assert_eq!(office.keeper("unmatched").trim(), "Unmatched: 0.");
        assert!(office.keeper("export monday").contains("<CtrlSum>7.00<"));
    });
}

#[test]
fn the_reserves_statement_has_a_row_for_every_cent_and_fee() {
    with_charter(4, euros, async |local, _| {
        local.command_line(Node::Reserve).extend(["--transfer-fee".into(), "0.05".into()]);
        local.kill(Node::Reserve).unwrap();
        local.start_all().unwrap();
        let office @ Office { shell, address, .. } = &Office::open(local);
        office.statement(&(credit("50.00", "A", &office.reference) + &credit("4.00", "B", "who?")));
        office.keeper(&format!("credit {address} 1.00 --reference =Zoë,1207"));
        shell.wallet("ada", "deposit 40").unwrap();
        shell.wallet("ada", &format!("cash-out 30 --to {THEIRS} --name Ada")).unwrap();
        office.export("monday");
        let columns = |options: &str, wanted: &[usize]| {
            let file = office.keeper(format!("statement {options}").trim());
            let pick =
                |cells: Vec<String>| Vec::from_iter(wanted.iter().map(|it| cells[*it].clone()));
            Vec::from_iter(
                harbormint_sheet::rows(&file, b',').skip(1).map(|it| pick(it.cells).join("|")),
            )
        };
        let whole = [
            "opening balance||0.00",
            "from the bank|50.00|50.00",
            "from the bank, unmatched|4.00|54.00",
            "credit by hand|1.00|55.00",
            "transfer fee|0.05|54.95",
            "deposit|40.00|54.95",
            "redemption|30.00|54.95",
            "to the bank|30.00|24.95",
            "closing balance||24.95",
        ];
        for options in ["", "--from 2020-01-01 --to 2999-01-01"] {
            assert_eq!(columns(options, &[2, 5, 8]), whole);
        }
        let details = columns("", &[9]);
        assert!(details[1].ends_with(&format!("booked 2027-01-08, from {THEIRS}")), "{details:?}");
        assert_eq!(details[3], "'=Zoë,1207");
        assert!(details[7].ends_with(&format!("to Ada, {THEIRS}")), "{details:?}");
        assert_eq!(columns("--to 2020-01-01", &[8]), ["0.00"; 2]);
        assert_eq!(columns("--from 2999-01-01", &[8]), ["24.95"; 2]);
        let own = format!("--account {address}");
        assert_eq!(columns(&own, &[8]), ["0.00", "50.00", "51.00", "50.95", "10.95", "10.95"]);
        assert_eq!(columns(&format!("{own} --from 2999-01-01"), &[8]), ["10.95"; 2]);
        let mut balances = columns("--balances", &[1, 2]);
        balances.sort();
        assert_eq!(
            balances,
            ["member|10.95", "mint|10.00", "waits for the bank, or is unmatched|4.00"]
        );

        shell.succeed(&format!("audit {} --html audit.html", invite(local)));
        let page = || fs::read_to_string(shell.path("audit.html")).unwrap();
        assert!(
            page().contains("fully backed") && page().contains("members</b></th><td>10.00 EUR")
        );
        assert!(!shell.command("audit <b> --html audit.html").status().unwrap().success());
        assert!(page().contains("no verdict") && !page().contains("fully backed"));
    });
}

#[test]
fn a_tellers_entries_count_once_and_stay_within_the_limit_and_the_members_consent() {
    with_charter(4, euros, async |local, member| {
        let (office, url) = (&Office::open(local), format!("{}/teller", local.url(Node::Reserve)));
        let key = office.keeper("teller add Kiosk --limit 60.00").trim().to_owned();
        let enter = |key: &str, direction: &str, amount: &str, receipt: &str| {
            let entry = json!({ "direction": direction, "receipt": receipt });
            let reference = office.reference[2..].to_lowercase();
            let call =
                json!({ "key": key, "reference": reference, "amount": amount, "entry": entry });
            let (status, answer) = http::send(http::CLIENT.post(&url).json(&call)).unwrap();
            if status >= 400 {
                return status.to_string();
            }
            let answer: Value = serde_json::from_slice(&answer).unwrap();
            answer["objection"].as_str().unwrap_or("made").to_owned()
        };
        assert!(enter("hmteller_0", "credit", "1", "a").contains("key does not work"));
        assert!(enter(&key, "credit", "1", "2 a").contains("only letters and digits"));
        assert_eq!(enter(&key, "credit", "50", "a"), "made");
        local.kill(Node::Reserve).unwrap();
        local.start_all().unwrap();
        assert_eq!(enter(&key, "credit", "50,00 €", "a"), "made");
        assert!(enter(&key, "credit", "5", "a").contains("on record already"));
        assert!(enter(&key, "credit", "10.01", "b").contains("only 10.00 EUR more"));
        assert!(enter(&key, "debit", "20", "c").contains("cashed out only 0.00 EUR"));
        office.shell.wallet("ada", "cash-out 20 --cash --from-account").unwrap();
        (0..2).for_each(|_| assert_eq!(enter(&key, "debit", "20", "c"), "made"));
        assert!(enter(&key, "debit", "20", "d").contains("cashed out only 0.00 EUR"));
        assert!(enter(&key, "credit", "30", "e").contains("only 10.00 EUR more"));
        assert_eq!(enter(&key, "credit", "10", "e"), "made");
        assert_eq!(office.balance(), 4000);
        assert!(office.keeper("statement").contains("teller Kiosk e"));

        // A folder from before its removal does not bring a key back.
        back_up(local, "old");
        assert!(office.keeper("teller remove Kiosk").contains("holds 40.00 EUR more"));
        assert!(enter(&key, "credit", "50", "a").contains("key does not work"));
        restore(local, "old");
        assert_eq!(enter(&key, "credit", "50", "a"), "503");
        adopt_the_journal(local, &member).await;
        assert!(enter(&key, "credit", "50", "a").contains("key does not work"));
    });
}

#[test]
fn a_restored_reserve_exports_no_payout_again() {
    with_charter(4, euros, async |local, member| {
        let office = Office::open(local);
        office.keeper(&format!("credit {} 30.00", office.cash_out));
        back_up(local, "old");
        office.export("monday");
        let length = member.reserve.status().await.unwrap().length;
        until_all(local, |it| it.pin.head.length == length);

        restore(local, "old");
        adopt_the_journal(local, &member).await;
        assert!(office.refused("export tuesday").contains("resume-exports"));
        let file = fs::read_to_string(office.shell.path("monday.xml")).unwrap();
        fs::write(office.shell.path("edited.xml"), file.replace("30.00", "20.00")).unwrap();
        assert!(office.refused("resume-exports edited.xml").contains("edited"));
        assert!(office.refused("export tuesday").contains("resume-exports"));
        (0..2).for_each(|_| _ = office.keeper("resume-exports monday.xml"));
        assert!(office.refused("export tuesday").contains("nothing waits"));
        office.keeper(&format!("credit {} 5.00", office.cash_out));
        assert!(office.keeper("export tuesday").contains("<CtrlSum>5.00<"));
    });
}

/// An image is no copy, and this one is started again after the adoption, so no run sees that it is outdated.
#[test]
fn an_image_exports_nothing_again_and_takes_a_lost_payout_from_the_statement() {
    with_charter(4, euros, async |local, member| {
        let (office, data) = (Office::open(local), local.layout().data(Node::Reserve));
        let load_image = |local: &mut Local| {
            local.kill(Node::Reserve).unwrap();
            fs::remove_dir_all(&data).unwrap();
            image(data.with_extension("old"), data.clone());
            local.start_all().unwrap();
        };
        office.keeper(&format!("credit {} 30.00", office.cash_out));
        local.kill(Node::Reserve).unwrap();
        image(data.clone(), data.with_extension("old"));
        local.start_all().unwrap();
        let id = office.export("monday");

        load_image(local);
        adopt_the_journal(local, &member).await;
        load_image(local);
        assert!(office.refused("export tuesday").contains("resume-exports"));
        let said = office.statement(&entry("DBIT", "30.00", "A", &transfer("30.00", &id, "")));
        assert!(said.contains("Payouts booked: 1. Unmatched: 0."), "{said}");
        office.keeper("resume-exports --none");
        assert!(office.refused("export tuesday").contains("nothing waits"));
    });
}

#[test]
fn a_lost_payout_is_debited_when_its_lost_redemption_is_paid_again() {
    with_charter(4, euros, async |local, member| {
        let office = Office::open(local);
        office.statement(&credit("50.00", "A", &office.reference));
        office.shell.wallet("ada", "deposit 50.00").unwrap();
        back_up(local, "old");
        let enrol = format!("enrol {} --iban {THEIRS} --name Lovelace", office.address);
        let cash_out = values(&office.keeper(&enrol))[1].to_owned();
        office.shell.wallet("ada", &format!("redeem 30.00 --to {cash_out}")).unwrap();
        let id = office.export("monday");

        // The folder lacks the enrolment too.
        restore(local, "old");
        until_all(local, |it| it.pause.is_some());
        write_statement(
            &office.shell,
            "20.00",
            &entry("DBIT", "30.00", "B", &transfer("30.00", &id, "")),
        );
        office.keeper("import 053.xml --from-records");
        adopt_the_journal(local, &member).await;
        office.keeper(&enrol);
        office.keeper("resume-exports monday.xml");
        wait_until(|| office.refused("export tuesday").contains("nothing waits"));
        assert!(office.keeper("reconcile 053.xml").contains("with 0.00 EUR to spare"));
    });
}
