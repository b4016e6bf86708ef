//! The reserve's disk is lost, and its backup is old: "Restoring a backup" in `docs/reserve.md`.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use futures::future::join_all;
use harbormint_protocol::{Account, Amount, Nonce};
use harbormint_reserve::{
    Accounts, Rejection, Reserve, SignedTransfer, Standing, Subject, Transfer,
};
use harbormint_seeds as seeds;
use harbormint_testkit::local::{Local, Node};
use rusqlite::{Connection, OpenFlags, types::Value};
use tokio::time::sleep;

use crate::{
    audit::{audit, copy_folder, invite},
    bank::{Office, THEIRS, adopt_the_journal, credit, euros},
    gate::{start, stop},
    harness::{Member, guardian, random_key, with_charter, with_federation},
    pin::{self, funded, until_all},
    reserve_copies::until_standing,
    shell::{Shell, wait_until},
};

pub const BACK_UP: &str = "backup reserve.backup";
pub const RESTORE: &str = "restore reserve.backup";

pub fn on_folder(local: &Local, order: &str) -> String {
    format!("reserve {order} --data {}", local.layout().data(Node::Reserve).display())
}

pub fn lose_the_disk(local: &mut Local) {
    local.kill(Node::Reserve).unwrap();
    fs::remove_dir_all(local.layout().data(Node::Reserve)).unwrap();
}

pub fn reopen(local: &mut Local, shell: &Shell) {
    shell.succeed(&on_folder(local, "confirm"));
    local.start(Node::Reserve).and_then(|()| local.wait_until_ready(Node::Reserve)).unwrap();
}

pub fn restore(local: &mut Local, shell: &Shell, order: &str) {
    lose_the_disk(local);
    shell.succeed(&on_folder(local, order));
    reopen(local, shell);
}

pub fn mirror_of(local: &Local, number: u8) -> PathBuf {
    local.layout().data(guardian(number)).join("mirror")
}

/// Changes a guardian's copy behind its back.
fn tamper(local: &Local, number: u8, statement: &str) {
    let copy = Connection::open(mirror_of(local, number).join("log.sqlite")).unwrap();
    assert!(copy.execute(statement, ()).unwrap() > 0);
}

/// Returns once these guardians have the reserve's newest record.
pub fn until_mirrored(local: &Local, numbers: impl Iterator<Item = u8> + Clone) {
    let newest = |file: PathBuf| {
        let query = "SELECT hash FROM mirror ORDER BY number DESC LIMIT 1";
        let database = file.exists().then(|| Connection::open(file).unwrap())?;
        database.query_row(query, (), |row| row.get::<_, [u8; 32]>(0)).ok()
    };
    wait_until(|| {
        let own = newest(local.layout().data(Node::Reserve).join("reserve.sqlite"));
        numbers.clone().all(|it| newest(mirror_of(local, it).join("log.sqlite")) == own)
    });
}

/// All rows that are not about one folder, in their order.
fn books(folder: &Path) -> BTreeMap<String, Vec<Vec<Value>>> {
    let database = Connection::open(folder.join("reserve.sqlite")).unwrap();
    let rows = |query: &str| -> Vec<Vec<Value>> {
        let mut query = database.prepare(query).unwrap();
        let columns = query.column_count();
        let rows = query.query_map((), |row| (0..columns).map(|at| row.get(at)).collect());
        rows.unwrap().map(Result::unwrap).collect()
    };
    let names = "SELECT name FROM sqlite_schema WHERE type = 'table'
                 AND name NOT IN ('folder', 'guardian_rows', 'reserve')";
    let table = |row: Vec<Value>| match &row[0] {
        Value::Text(name) => (name.clone(), rows(&format!("SELECT * FROM {name} NOT INDEXED"))),
        _ => unreachable!(),
    };
    rows(names).into_iter().map(table).collect()
}

/// Bug 901. The backup has only the key, as one from the day of the founding does.
#[test]
fn a_backup_of_any_age_is_restored_with_every_row_and_no_adoption() {
    with_charter(4, euros, async |local, member| {
        let (data, shell) = (local.layout().data(Node::Reserve), Shell::new());
        let key = harbormint_reserve_server::read_key(&data).unwrap();
        harbormint_reserve_server::save_identity(&shell.path("new"), &key).unwrap();
        shell.succeed("reserve backup first.backup --data new");

        let office = Office::open(local);
        office.statement(&(credit("50.00", "A", &office.reference) + &credit("4.00", "B", "who?")));
        shell.succeed(&on_folder(local, BACK_UP));
        office.shell.wallet("ada", "deposit 30.00").unwrap();
        office.shell.wallet("ada", &format!("cash-out 10 --to {THEIRS} --name Lovelace")).unwrap();
        office.export("monday");
        // It takes several records.
        let many = (0..1500).map(|it| credit("0.01", &it.to_string(), &office.reference));
        office.statement(&many.collect::<String>());
        office.keeper("teller add Kiosk --limit 60.00");
        local.kill(Node::Reserve).unwrap();
        let before = books(&data);

        fs::write(shell.path("mint.json"), serde_json::to_vec(&*member.federation).unwrap())
            .unwrap();
        assert!(shell.fail("reserve restore first.backup --data other").contains("--witness"));
        shell.succeed("reserve restore first.backup --data other --witness mint.json");
        assert!(books(&shell.path("other")) == before);
        fs::remove_dir_all(&data).unwrap();
        shell.succeed(&on_folder(local, RESTORE));
        assert!(books(&data) == before);

        reopen(local, &shell);
        assert_eq!(office.balance(), 3500);
        office.shell.wallet("ada", "deposit 35.00").unwrap();
        assert_eq!(until_all(local, |it| it.pause.is_none()).pin.generation, None);
        audit(&invite(local), 0, "fully backed").await;
    });
}

fn cash_out_after_a_backup(local: &Local) -> Office {
    let office = Office::open(local);
    office.statement(&credit("50.00", "A", &office.reference));
    office.shell.succeed(&on_folder(local, BACK_UP));
    office
        .shell
        .wallet("ada", &format!("cash-out 30 --to {THEIRS} --name Ada --from-account"))
        .unwrap();
    office.export("monday");
    office
}

/// Bug 902.
#[test]
fn a_cash_out_since_the_backup_is_not_lost() {
    with_charter(4, euros, async |local, _| {
        let office = cash_out_after_a_backup(local);
        restore(local, &office.shell, RESTORE);
        office.keeper("resume-exports monday.xml");
        assert!(office.refused("export tuesday").contains("nothing waits"));
        assert_eq!(office.balance(), 2000);
        office.shell.wallet("ada", "deposit 20.00").unwrap();
    });
}

#[test]
fn a_cash_out_that_is_lost_with_the_mirror_is_named_and_holds_only_its_member() {
    with_charter(4, euros, async |local, member| {
        let office @ Office { shell, address, cash_out, .. } = &cash_out_after_a_backup(local);
        lose_the_disk(local);
        stop(local, 0..4);
        assert!(shell.fail(&on_folder(local, RESTORE)).contains("only 0 can be used"));
        let said = shell.succeed(&on_folder(local, &format!("{RESTORE} --accept-loss")));
        assert!(said.contains("may lack"), "{said}");
        reopen(local, shell);
        local.start_all().unwrap();
        adopt_the_journal(local, &member).await;
        office.keeper("resume-exports monday.xml");

        let list = office.keeper("unmatched");
        let named =
            format!("30.00 EUR waits for money at {cash_out}, the cash-out address of {address}");
        assert!(list.contains(&named), "{list}");
        member.deposit(&[3]).await;
        let ada = shell.command("wallet --folder ada --timeout 1 deposit 50.00").output().unwrap();
        assert!(!ada.status.success() && office.balance() == 5000);
        office.keeper(&format!("debit {address} 30.00 --from-records --reference lost"));
        office.keeper(&format!("credit {cash_out} 30.00 --from-records --reference lost"));
        assert!(!office.keeper("unmatched").contains("waits for money"));
        assert!(office.refused("export tuesday").contains("nothing waits"));
        assert_eq!(office.balance(), 2000);
    });
}

#[test]
fn nothing_is_confirmed_or_pinned_until_t_guardians_have_stored_it_and_reissues_go_on() {
    with_federation(4, async |local, member| {
        let notes = member.deposit(&[3]).await;
        stop(local, 2..4);
        for folder in [2, 3].map(|it| mirror_of(local, it)) {
            fs::remove_dir_all(&folder).ok();
            fs::write(&folder, "no folder can be made here").unwrap();
        }
        start(local, 2..4);
        let gift = gift(&member);
        member.reissue(&notes).await;
        assert_eq!(member.reserve.transfer(gift).await, Err(Rejection::Unpinned.into()));
        let shown = member.reserve.excerpt(Default::default(), Subject::Extension { hashes: 9 });
        assert_eq!(shown.await.unwrap().head.length, 2);

        // A copy that is damaged is fetched anew.
        fs::remove_file(mirror_of(local, 2)).unwrap();
        stop(local, 3..4);
        fs::remove_file(mirror_of(local, 3)).and(fs::create_dir(mirror_of(local, 3))).unwrap();
        fs::write(mirror_of(local, 3).join("log.sqlite"), [7; 8192]).unwrap();
        start(local, 3..4);
        until_mirrored(local, 0..4);
        until_all(local, |it| it.pin.head.length == 3);
        member.reserve.transfer(gift).await.unwrap();
    });
}

#[test]
fn two_guardians_of_seven_can_hide_nothing_and_three_only_make_the_restore_wait() {
    with_federation(7, async |local, member| {
        let shell = Shell::new();
        member.deposit(&[0]).await;
        shell.succeed(&on_folder(local, BACK_UP));
        let restored_length = |name: &str| {
            let said = shell.succeed(&format!("reserve {RESTORE} --data {name}"));
            said.split("movement ").nth(1).unwrap().split(',').next().unwrap().to_owned()
        };

        // Two keep a longer branch, which the operators have given up.
        pin::back_up(local, "old");
        for _ in 0..6 {
            funded(&member, 1).await;
        }
        until_mirrored(local, 0..7);
        stop(local, 0..2);
        lose_the_disk(local);
        copy_folder(&local.layout().root().join("old"), &local.layout().data(Node::Reserve));
        reopen(local, &shell);
        wait_until(|| {
            (2..7).all(|it| local.status(guardian(it)).is_ok_and(|it| it.pause.is_some()))
        });
        // An outdated folder must not replace the last copy of what it lacks.
        assert_eq!(restored_length("before"), "8");
        (2..7).for_each(|operator| drop(shell.succeed(&pin::adopt(local, operator))));
        until_standing(&member, Standing::Confirmed).await;
        for _ in 0..3 {
            funded(&member, 2).await;
        }
        local.kill(Node::Reserve).unwrap();
        start(local, 0..2);
        wait_until(|| (0..2).all(|it| local.status(guardian(it)).is_ok()));
        assert_eq!(restored_length("after"), "5");

        local.start_all().unwrap();
        until_mirrored(local, 0..7);
        funded(&member, 3).await;
        until_mirrored(local, 0..7);
        local.kill(Node::Reserve).unwrap();
        // One hides the end. One shows it, and leaves a record out.
        let newest = "(SELECT max(number) FROM mirror)";
        tamper(local, 0, &format!("DELETE FROM mirror WHERE number = {newest} - 1"));
        tamper(local, 1, &format!("DELETE FROM mirror WHERE number > {newest} - 2"));
        assert_eq!(restored_length("lies"), "6");
        stop(local, 5..7);
        let refusal = shell.fail(&format!("reserve {RESTORE} --data few"));
        assert!(refusal.contains("only 4 can be used"), "{refusal}");
        assert!(!shell.path("few/reserve.sqlite").exists());
    });
}

#[test]
fn a_full_mirror_holds_transfers_until_a_backup_covers_its_oldest_records() {
    with_federation(4, async |local, member| {
        let shell = Shell::new();
        shell.succeed(&on_folder(local, "backup first.backup"));
        member.deposit(&[0]).await;
        until_mirrored(local, 0..4);
        // The last record but one now passes for 3 GiB.
        let grow = "UPDATE mirror SET offset = offset + (3 << 30)
                    WHERE number = (SELECT max(number) FROM mirror)";
        (0..4).for_each(|number| tamper(local, number, grow));
        let database = local.layout().data(Node::Reserve).join("reserve.sqlite");
        Connection::open(database).unwrap().execute(grow, ()).unwrap();

        let gift = gift(&member);
        let held = member.reserve.transfer(gift).await;
        assert!(held.is_ok() || held == Err(Rejection::Unpinned.into()), "{held:?}");
        harbormint_known_bug::fails(1303, "it waits", || assert!(held.is_ok(), "it waits"));
        shell.succeed(&on_folder(local, BACK_UP));
        until_all(local, |it| it.pin.head.length == 3);
        member.deposit(&[0]).await;

        lose_the_disk(local);
        let refusal = shell.fail(&on_folder(local, "restore first.backup"));
        assert!(refusal.contains("try a later one"), "{refusal}");
        assert!(shell.succeed(&on_folder(local, RESTORE)).contains("movement 5,"));
        reopen(local, &shell);
        member.reserve.transfer(gift).await.unwrap();
    });
}

#[test]
fn rot_in_an_old_record_is_mended_and_empty_mirrors_do_not_pass_for_whole_ones() {
    with_federation(4, async |local, member| {
        let shell = Shell::new();
        shell.succeed(&on_folder(local, BACK_UP));
        member.deposit(&[0]).await;
        until_mirrored(local, 0..4);
        stop(local, 0..1);
        tamper(local, 0, "UPDATE mirror SET record = zeroblob(7) WHERE number = 1");
        start(local, 0..1);
        let file = mirror_of(local, 0).join("log.sqlite");
        wait_until(|| {
            let copy = Connection::open_with_flags(&file, OpenFlags::SQLITE_OPEN_READ_ONLY);
            let query = "SELECT 1 FROM mirror WHERE number = 1 AND length(record) > 7";
            copy.and_then(|it| it.query_row(query, (), |_| Ok(()))).is_ok()
        });

        // Only the one that is off still has a mirror.
        until_mirrored(local, 0..4);
        lose_the_disk(local);
        stop(local, 0..1);
        (1..4).for_each(|number| tamper(local, number, "DELETE FROM mirror"));
        let refusal = shell.fail(&on_folder(local, RESTORE));
        assert!(refusal.contains("only 0 can be used"), "{refusal}");
        assert!(shell.fail(&on_folder(local, "confirm")).contains("run it again"));
        start(local, 0..1);
        wait_until(|| local.status(guardian(0)).is_ok());
        wait_until(|| shell.command(&on_folder(local, RESTORE)).output().unwrap().status.success());
        reopen(local, &shell);
        member.deposit(&[0]).await;
    });
}

/// 7 from the faucet, to an account of its own.
fn gift(member: &Member) -> SignedTransfer {
    let (owner, reserve) = (random_key(), member.federation.reserve_identity());
    Transfer::faucet(owner.public(), Amount(7), Nonce([0; 32])).sign(&reserve, &owner)
}

/// Pays in until `is_over`, and notes each payer whose transfer was confirmed.
async fn pay(member: &Member, confirmed: &RefCell<Vec<Account>>, is_over: &Cell<bool>) {
    while !is_over.get() {
        let gift = gift(member);
        match member.reserve.transfer(gift).await {
            Ok(_) => confirmed.borrow_mut().push(gift.transfer.to),
            Err(_) => sleep(Duration::from_millis(20)).await,
        }
    }
}

#[test]
fn no_confirmed_transfer_is_lost_when_disks_guardians_and_restores_die_under_load() {
    with_federation(7, async |local, member| {
        let (shell, confirmed, is_over) = (Shell::new(), RefCell::default(), Cell::new(false));
        member.deposit(&[0]).await;
        shell.succeed(&on_folder(local, BACK_UP));
        let load = join_all((0..40).map(|_| pay(&member, &confirmed, &is_over)));
        let faults = async {
            for first in [0, 2, 4] {
                for victims in [first..first + 2, 7..7] {
                    let goal = confirmed.borrow().len() + 60;
                    while confirmed.borrow().len() < goal {
                        sleep(Duration::from_millis(u64::from(seeds::random::<u8>() % 50))).await;
                    }
                    stop(local, victims);
                }
                lose_the_disk(local);
                let mut killed = shell.command(&on_folder(local, RESTORE));
                let mut killed =
                    killed.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
                sleep(Duration::from_millis(u64::from(seeds::random::<u8>()))).await;
                killed.kill().and_then(|()| killed.wait()).unwrap();
                if !local.layout().data(Node::Reserve).join("reserve.sqlite").exists() {
                    shell.succeed(&on_folder(local, RESTORE));
                }
                let names = fs::read_dir(local.layout().data(Node::Reserve)).unwrap().flatten();
                assert!(!names.into_iter().any(|it| it.path().to_string_lossy().contains("draft")));
                reopen(local, &shell);
                local.start_all().unwrap();
            }
            is_over.set(true);
        };
        let run =
            tokio::time::timeout(crate::harness::PATIENCE, async { tokio::join!(load, faults) });
        run.await.expect("the restored reserve confirms nothing");
        until_standing(&member, Standing::Confirmed).await;
        for account in confirmed.take() {
            assert_eq!(member.balance(account).await, 7);
        }
        assert_eq!(until_all(local, |it| it.pause.is_none()).pin.generation, None);
        audit(&invite(local), 0, "fully backed").await;
    });
}
