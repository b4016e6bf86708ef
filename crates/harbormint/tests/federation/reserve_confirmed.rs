//! What the reserve has confirmed or shown outlasts images, restores and its guardians' disks.

use std::{fs, time::Duration};

use harbormint_mirror::{Header, Log, Record};
use harbormint_protocol::{Account, Address, Amount, GuardianId, Nonce};
use harbormint_reserve::{Accounts, BankAccount, Rejection, Standing, Transfer};
use harbormint_reserve_server::SpareLog;
use harbormint_seeds as seeds;
use harbormint_testkit::local::{Local, Node};
use rand::seq::SliceRandom;
use rusqlite::Connection;
use tokio::time::sleep;

use crate::{
    amended::{carry, set},
    audit::invite,
    backups::image,
    bank::{Office, THEIRS, credit, euros},
    gate::{start, stop},
    harness::{Member, guardian, random_key, with_charter, with_federation},
    pin::{funded, until_all},
    reserve_copies::{go_alone, until_standing},
    reserve_restored::{
        BACK_UP, RESTORE, lose_the_disk, mirror_of, on_folder, reopen, restore, until_mirrored,
    },
    shell::{Shell, wait_until},
};

const PAYEE: Account = Account([9; 32]);

pub fn take_image(local: &mut Local) {
    local.kill(Node::Reserve).unwrap();
    image(local.layout().data(Node::Reserve), local.layout().root().join("old"));
    local.start_all().unwrap();
}

/// Runs `change`, and then starts the reserve from an image of before. Returns how that stands.
async fn undo(local: &mut Local, member: &Member, change: impl AsyncFnOnce()) -> Standing {
    take_image(local);
    change().await;
    start_image(local, member).await
}

pub async fn start_image(local: &mut Local, member: &Member) -> Standing {
    lose_the_disk(local);
    fs::rename(local.layout().root().join("old"), local.layout().data(Node::Reserve)).unwrap();
    local.start_all().unwrap();
    loop {
        match member.reserve.status().await.map(|it| it.standing) {
            Ok(Standing::Waiting) | Err(_) => sleep(Duration::from_millis(20)).await,
            Ok(standing) => return standing,
        }
    }
}

/// What the keeper is told on standard error.
fn credit_payee(local: &Local, amount: u64) -> String {
    let order = format!("credit {} {amount} --url {}", Address(PAYEE), local.url(Node::Reserve));
    let output = Shell::new().command(&on_folder(local, &order)).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{said}");
    said
}

/// Stops guardian 3 with a last record that no other has, from a machine whose clock was far ahead.
fn leave_a_record_behind(local: &mut Local) {
    until_mirrored(local, 0..4);
    stop(local, 3..4);
    let key = harbormint_reserve_server::read_key(&local.layout().data(Node::Reserve)).unwrap();
    let copy = Connection::open(mirror_of(local, 3).join("log.sqlite")).unwrap();
    let last = Log(&copy).last().unwrap().unwrap();
    let header = Header { previous: last.head(), time_ms: u64::MAX, ..last.header };
    Log(&copy).put(&Record::seal(&key, header, &[])).unwrap();
}

pub fn until_open(local: &Local) {
    until_all(local, |_| true);
    wait_until(|| local.guardians().all(|node| local.get(node, "/ready").is_ok()));
}

#[test]
fn an_image_that_lacks_a_change_which_moved_no_money_is_outdated_and_erases_nothing() {
    with_charter(4, euros, async |local, member| {
        let office = Office::open(local);
        office.keeper("teller add Kiosk --limit 60.00");
        office.shell.succeed(&on_folder(local, BACK_UP));
        let remove = async || drop(office.keeper("teller remove Kiosk"));
        assert_eq!(undo(local, &member, remove).await, Standing::Outdated);
        office.refused("teller list");
        restore(local, &office.shell, RESTORE);
        office.keeper("teller add Kiosk --limit 60.00");
    });
}

/// Release 0.5 gave such a change no line, and confirmed it once the guardians had stored it.
#[test]
fn an_image_that_lacks_a_record_of_release_0_5_is_outdated_until_it_is_confirmed() {
    with_federation(4, async |local, member| {
        credit_payee(local, 100);
        until_mirrored(local, 0..4);
        local.kill(Node::Reserve).unwrap();
        let key = harbormint_reserve_server::read_key(&local.layout().data(Node::Reserve)).unwrap();
        let copies =
            [0, 1, 2, 3].map(|it| Connection::open(mirror_of(local, it).join("log.sqlite")));
        let copies = copies.map(Result::unwrap);
        let last = Log(&copies[0]).last().unwrap().unwrap();
        let header = Header { previous: last.head(), ..last.header };
        let record = Record::seal(&key, header, &9_u32.to_le_bytes());
        copies.iter().for_each(|it| _ = Log(it).put(&record).unwrap());
        local.start_all().unwrap();
        until_standing(&member, Standing::Outdated).await;
        local.kill(Node::Reserve).unwrap();
        assert!(Shell::new().fail(&on_folder(local, "confirm")).contains("Restore again"));
        Shell::new().succeed(&on_folder(local, "confirm --accept-loss"));
        local.start_all().unwrap();
        credit_payee(local, 50);
    });
}

#[test]
fn the_keeper_can_read_a_restored_folders_books_before_confirming_it() {
    with_charter(4, euros, async |local, _| {
        let office = Office::open(local);
        office.statement(&credit("4.00", "B", "who?"));
        office.shell.succeed(&on_folder(local, BACK_UP));
        let books = || ["unmatched", "statement", "teller list"].map(|it| office.keeper(it));
        let before = books();
        lose_the_disk(local);
        office.shell.succeed(&on_folder(local, RESTORE));
        local.start(Node::Reserve).and_then(|()| local.wait_until_ready(Node::Reserve)).unwrap();
        assert_eq!(books(), before);
        assert!(office.refused("import 053.xml").contains("waits for its keeper"));
    });
}

#[test]
fn a_cash_out_address_that_a_member_has_been_given_outlasts_an_image_and_a_restore() {
    with_charter(4, euros, async |local, member| {
        let (office, mut address) = (Office::open(local), None);
        office.shell.succeed(&on_folder(local, BACK_UP));
        let enrol = async || {
            let payee = BankAccount { iban: THEIRS.into(), name: "Grace".into() };
            let enrolled = member.reserve.enrol(&random_key(), Some(payee)).await.unwrap();
            address = enrolled.cash_out.map(|it| Address(it.account));
        };
        assert_eq!(undo(local, &member, enrol).await, Standing::Outdated);
        restore(local, &office.shell, RESTORE);
        office.keeper(&format!("credit {} 30.00", address.unwrap()));
        office.keeper("resume-exports --none");
        assert!(office.keeper("export monday").contains("Grace"));
    });
}

#[test]
fn a_restore_takes_the_pinned_branch_whatever_the_clocks_have_said() {
    with_federation(4, async |local, member| {
        let shell = Shell::new();
        credit_payee(local, 100);
        shell.succeed(&on_folder(local, BACK_UP));
        leave_a_record_behind(local);
        credit_payee(local, 50);
        lose_the_disk(local);
        start(local, 3..4);
        until_open(local);
        assert!(shell.succeed(&on_folder(local, RESTORE)).contains("with all that"));
        reopen(local, &shell);
        assert_eq!(member.balance(PAYEE).await, 150);
    });
}

#[test]
fn a_restore_keeps_what_was_entered_alone_in_its_backup_or_at_the_guardians_that_were_up() {
    with_federation(4, async |local, member| {
        let shell = Shell::new();
        assert_eq!(credit_payee(local, 100), "");
        leave_a_record_behind(local);
        stop(local, 0..3);
        shell.succeed(&go_alone(local));
        assert!(credit_payee(local, 50).contains("not confirmed"));
        shell.succeed(&on_folder(local, BACK_UP));
        lose_the_disk(local);
        start(local, 0..4);
        until_open(local);
        shell.succeed(&on_folder(local, RESTORE));
        reopen(local, &shell);
        assert_eq!(member.balance(PAYEE).await, 150);

        until_mirrored(local, 0..4);
        stop(local, 0..2);
        local.restart(Node::Reserve).and_then(|()| local.wait_until_ready(Node::Reserve)).unwrap();
        shell.succeed(&go_alone(local));
        credit_payee(local, 25);
        until_mirrored(local, 2..4);
        lose_the_disk(local);
        start(local, 0..2);
        until_open(local);
        shell.succeed(&on_folder(local, RESTORE));
        reopen(local, &shell);
        assert_eq!(member.balance(PAYEE).await, 175);
    });
}

#[test]
fn a_restore_says_so_if_guardians_have_confirmed_other_lines_than_its_backup_has() {
    with_federation(4, async |local, member| {
        let shell = Shell::new();
        credit_payee(local, 100);
        shell.succeed(&on_folder(local, BACK_UP));
        stop(local, 0..4);
        shell.succeed(&go_alone(local));
        credit_payee(local, 1);
        credit_payee(local, 2);
        shell.succeed(&on_folder(local, "backup alone.backup"));
        let spare = SpareLog::of(&local.layout().data(Node::Reserve)).unwrap();
        fs::remove_file(spare.0).unwrap();
        lose_the_disk(local);
        start(local, 0..4);
        until_open(local);
        shell.succeed(&on_folder(local, RESTORE));
        reopen(local, &shell);
        credit_payee(local, 50);

        lose_the_disk(local);
        let said = shell.succeed(&on_folder(local, "restore alone.backup"));
        assert!(said.contains("last 2 lines are left out"), "{said}");
        reopen(local, &shell);
        assert_eq!(member.balance(PAYEE).await, 150);
    });
}

#[test]
fn the_keepers_word_guards_exports_at_once_and_ends_when_the_guardians_are_back() {
    with_charter(4, euros, async |local, member| {
        let office = Office::open(local);
        office.statement(&credit("50.00", "A", &office.reference));
        office.keeper(&format!("credit {} 30.00", office.cash_out));
        stop(local, 0..2);
        office.keeper("go-alone --single-copy");
        assert!(office.refused("export monday").contains("resume-exports"));
        start(local, 0..2);
        until_standing(&member, Standing::Confirmed).await;
        office.shell.wallet("ada", "deposit 50.00").unwrap();
    });
}

#[test]
fn a_balance_waits_until_all_that_has_changed_it_is_pinned_and_others_do_not() {
    with_federation(4, async |local, member| {
        let [payer, other] = [funded(&member, 40).await, funded(&member, 7).await];
        let gift = Transfer::faucet(payer.public(), Amount(40), Nonce([0; 32]));
        let transfer = Transfer { from: Some(gift.to), to: PAYEE, ..gift };
        let transfer = transfer.sign(&member.federation.reserve_identity(), &payer);
        stop(local, 0..2);
        let reads = async {
            while member.reserve.status().await.unwrap().length < 3 {}
            assert_eq!(member.reserve.balance(Account(other.public().0)).await, Ok(Amount(7)));
            tokio::join!(member.reserve.balance(PAYEE), member.reserve.transfers(gift.to, 0))
        };
        let (verdict, (balance, list)) = tokio::join!(member.reserve.transfer(transfer), reads);
        let unpinned = [const { Some(Rejection::Unpinned) }; 3].map(|it| it.map(Into::into));
        assert_eq!([verdict.err(), balance.err(), list.err()], unpinned);
        start(local, 0..2);
        until_all(local, |it| it.pin.head.length == 3);
        assert_eq!(member.balance(PAYEE).await, 40);
    });
}

#[test]
fn the_mirror_outlasts_every_guardians_disk_while_the_reserve_is_away() {
    with_federation(4, async |local, member| {
        let shell = Shell::new();
        shell.succeed(&on_folder(local, BACK_UP));
        credit_payee(local, 100);
        until_mirrored(local, 0..4);
        local.kill(Node::Reserve).unwrap();
        for node in local.guardians() {
            local.kill(node).and_then(|()| local.clear_memory(node)).unwrap();
            fs::remove_dir_all(local.layout().data(node)).unwrap();
            local.start(node).and_then(|()| local.wait_until_ready(node)).unwrap();
            until_mirrored(local, 0..4);
        }
        fs::remove_dir_all(local.layout().data(Node::Reserve)).unwrap();
        shell.succeed(&on_folder(local, RESTORE));
        reopen(local, &shell);
        assert_eq!(member.balance(PAYEE).await, 100);
    });
}

/// Each kind of change meets an image and a restore. The order, the backups and who is off are drawn.
#[test]
fn nothing_confirmed_is_lost_or_paid_twice_through_drawn_images_and_restores() {
    with_charter(4, euros, async |local, member| {
        let (office, mut rng) = (Office::open(local), seeds::rng());
        let Office { shell, address, reference, cash_out, .. } = &office;
        office.keeper(&format!("credit {address} 9.00"));
        office.keeper(&format!("credit {cash_out} 4.00"));
        shell.succeed(&on_folder(local, BACK_UP));
        let books = || {
            let tellers = office.keeper("teller list").contains("Kiosk");
            (office.keeper("statement"), office.keeper("unmatched"), tellers)
        };
        let mut changes = [0, 1, 2, 3, 4, 5];
        changes.shuffle(&mut rng);
        for change in changes {
            take_image(local);
            match change {
                0 => _ = office.keeper(&format!("credit {address} 1.00 --reference cash")),
                1 => _ = office.keeper("teller add Kiosk --limit 60.00"),
                2 => {
                    _ = office
                        .statement(&(credit("5.00", "A", reference) + &credit("4.00", "B", "?")))
                }
                3 => _ = shell.wallet("ada", "deposit 3.00").unwrap(),
                4 => {
                    office.keeper("resume-exports --none");
                    office.export("monday");
                }
                _ => {
                    stop(local, 0..2);
                    office.keeper("go-alone --single-copy");
                    office.keeper(&format!("credit {address} 2.00 --reference alone"));
                    start(local, 0..2);
                    until_standing(&member, Standing::Confirmed).await;
                }
            }
            let before = books();
            if seeds::random() {
                shell.succeed(&on_folder(local, BACK_UP));
            }
            assert_eq!(start_image(local, &member).await, Standing::Outdated, "{change}");
            until_open(local);
            let off = seeds::random::<u8>() % 4;
            stop(local, off..off + 1);
            restore(local, shell, RESTORE);
            assert_eq!(books(), before, "{change}");
            local.start_all().unwrap();
        }
        office.keeper("resume-exports --none");
        assert!(office.refused("export tuesday").contains("nothing waits"));
        assert_eq!(office.balance(), 1400);
    });
}

/// Amends a guardian's address to the ports of the guardian with number `4 + number`, and returns those.
fn amend_address(local: &Local, number: u8) -> [std::net::SocketAddr; 3] {
    let name = &local.federation().charter().guardians[usize::from(number)].name;
    let site = local.ports().guardian(GuardianId(4 + number));
    carry(local, &format!("--move-guardian {name} --address {}", site[0]));
    site
}

#[test]
fn a_restore_finds_guardians_that_have_all_moved() {
    with_federation(4, async |local, _| {
        let (shell, old_invite) = (Shell::new(), invite(local));
        shell.succeed(&on_folder(local, BACK_UP));
        for (node, number) in local.guardians().zip(0..) {
            let options = ["--listen-peers", "--listen-clients", "--listen-http"];
            for (option, address) in options.iter().zip(amend_address(local, number)) {
                set(local, node, option, &address.to_string());
            }
            local.restart(node).unwrap();
            let url = format!("http://{}/ready", local.ports().guardian(GuardianId(4 + number))[2]);
            wait_until(|| crate::amended::get(&url).is_some());
        }
        credit_payee(local, 100);
        shell.succeed(&on_folder(local, "backup later.backup"));
        lose_the_disk(local);

        assert!(shell.fail(&on_folder(local, RESTORE)).contains("--via"));
        let moved = local.ports().guardian(GuardianId(7))[2];
        let file = local.layout().federation();
        let ways = [
            format!("{RESTORE} --via http://{moved}"),
            format!("{RESTORE} --via {old_invite}"),
            format!("restore later.backup --witness {}", file.display()),
        ];
        for (folder, way) in ways.iter().enumerate() {
            let said = shell.succeed(&format!("reserve {way} --data {folder}"));
            assert!(said.contains("movement 1, with all"), "{said}");
        }
    });
}

#[test]
fn a_restore_tries_both_addresses_of_a_guardian() {
    with_federation(4, async |local, _| {
        let shell = Shell::new();
        amend_address(local, 3);
        shell.succeed(&on_folder(local, BACK_UP));
        lose_the_disk(local);
        stop(local, 0..1);
        assert!(local.status(guardian(3)).is_ok());
        assert!(shell.succeed(&on_folder(local, RESTORE)).contains("with all that"));
    });
}
