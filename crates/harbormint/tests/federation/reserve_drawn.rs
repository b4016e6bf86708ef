//! Drawn entries, backups and disasters. The test keeps books of its own, which the reserve's must match.

use harbormint_reserve::Standing;
use harbormint_seeds as seeds;
use harbormint_testkit::local::Local;
use rand::{RngExt, seq::SliceRandom};

use crate::{
    audit::{audit, invite},
    bank::{Office, THEIRS, credit, euros},
    gate::{start, stop},
    harness::with_charter,
    reserve_confirmed::{start_image, take_image, until_open},
    reserve_copies::until_standing,
    reserve_restored::{lose_the_disk, on_folder, reopen},
    shell::wait_until,
};

#[derive(Clone, Copy, Debug)]
enum Entry {
    Cash,
    Import,
    Teller,
    Export,
    Cancel,
    Deposit,
    CashOut,
}

/// Those that need no open mint come first.
const ENTRIES: [Entry; 7] = {
    use Entry::*;
    [Cash, Import, Teller, Export, Cancel, Deposit, CashOut]
};
const ENTRIES_ALONE: usize = 5;

/// What the keeper and the member have been told.
#[derive(Default)]
struct Told {
    account: u64,
    /// What waits at the cash-out address.
    waiting: u64,
    /// Commands that must change nothing if they are repeated.
    repeatable: Vec<String>,
    imported: String,
    entries: u32,
}

impl Told {
    fn enter(&mut self, office: &Office, entry: Entry) {
        let Office { shell, address, reference, cash_out, .. } = office;
        self.entries += 1;
        let name = format!("n{}", self.entries);
        let mut repeatable = |command: String| {
            office.keeper(&command);
            self.repeatable.push(command);
        };
        match entry {
            Entry::Cash => {
                repeatable(format!("credit {address} 1.00 --reference {name}"));
                self.account += 100;
            }
            Entry::Import => {
                self.imported += &credit(&format!("{}.00", self.entries), &name, reference);
                office.statement(&self.imported);
                self.account += 100 * u64::from(self.entries);
            }
            Entry::Teller => _ = office.keeper(&format!("teller add {name} --limit 60.00")),
            Entry::Export | Entry::Cancel => {
                repeatable(format!("credit {cash_out} 2.00 --reference {name}"));
                office.keeper("resume-exports --none");
                let payout = office.export(&name);
                let file = std::fs::read_to_string(shell.path(format!("{name}.xml"))).unwrap();
                let amount = std::mem::take(&mut self.waiting) + 200;
                assert!(
                    file.contains(&format!("<CtrlSum>{}.00<", amount / 100)),
                    "{amount}: {file}"
                );
                if matches!(entry, Entry::Cancel) {
                    office.keeper(&format!("cancel {payout}"));
                    self.account += amount;
                }
            }
            Entry::Deposit => {
                shell.wallet("ada", "deposit 3.00").unwrap();
                self.account -= 300;
            }
            Entry::CashOut => {
                shell.wallet("ada", &format!("cash-out 1 --to {THEIRS} --name Ada")).unwrap();
                self.waiting += 100;
            }
        }
    }

    fn check(&self, office: &Office) {
        self.repeatable.iter().for_each(|it| drop(office.keeper(it)));
        if !self.imported.is_empty() {
            office.statement(&self.imported);
        }
        assert_eq!(office.balance(), self.account);
    }
}

/// A payout is made a moment after its redemption has been accepted.
fn books(office: &Office, told: &Told) -> [String; 2] {
    let held = format!(
        "{},\"waits for the bank, or is unmatched\",{}.00",
        office.cash_out,
        told.waiting / 100
    );
    wait_until(|| told.waiting == 0 || office.keeper("statement --balances").contains(&held));
    let tellers = office.keeper("teller list");
    [
        office.keeper("statement"),
        tellers.lines().filter_map(|it| it.split([':', ' ']).next()).collect(),
    ]
}

fn back_up(local: &Local, office: &Office, backups: &mut u32) {
    office.shell.succeed(&on_folder(local, &format!("backup {backups}.backup")));
    *backups += 1;
}

#[test]
fn nothing_told_is_lost_or_paid_twice_if_a_backup_follows_each_restore() {
    play(true);
}

#[test]
fn nothing_told_is_lost_or_paid_twice_through_drawn_backups_images_lost_disks_and_spells() {
    play(false);
}

/// Each disaster meets the reserve with all guardians, alone with some, and alone with none.
fn play(backs_up_after_restores: bool) {
    with_charter(4, euros, async |local, member| {
        let (office, mut rng, mut backups) = (Office::open(local), seeds::rng(), 0);
        office.keeper(&format!("credit {} 200.00", office.address));
        office.shell.wallet("ada", "deposit 50.00").unwrap();
        let mut told = Told { account: 15_000, ..Told::default() };
        back_up(local, &office, &mut backups);
        let mut rounds = [0, 2, 4].map(|away| [(away, false), (away, true)]).concat();
        rounds.shuffle(&mut rng);
        let mut backups_at_restore = 0;
        for (away, is_image) in rounds {
            take_image(local);
            until_standing(&member, Standing::Confirmed).await;
            stop(local, 0..away);
            let mut entries = ENTRIES.to_vec();
            if away > 0 {
                if backups == backups_at_restore {
                    assert!(office.refused("go-alone").contains("Make a backup"));
                    back_up(local, &office, &mut backups);
                }
                office.keeper("go-alone");
                entries.truncate(ENTRIES_ALONE);
            }
            entries.shuffle(&mut rng);
            for entry in entries.into_iter().take(if away > 0 { 3 } else { 7 }) {
                eprintln!("{entry:?} with {away} away");
                told.enter(&office, entry);
                if rng.random_ratio(1, 4) {
                    back_up(local, &office, &mut backups);
                }
            }
            let before = books(&office, &told);
            if is_image {
                let standing = start_image(local, &member).await;
                assert_eq!(standing, Standing::Outdated, "the image passes");
                lose_the_disk(local);
            } else {
                lose_the_disk(local);
                std::fs::remove_dir_all(local.layout().root().join("old")).unwrap();
                start(local, 0..away);
            }
            until_open(local);
            // What was entered alone before a backup may be only in that.
            let backup = rng.random_range(if away > 0 { backups - 1 } else { 0 }..backups);
            let off = rng.random_range(0..4);
            stop(local, off..off + 1);
            office.shell.succeed(&on_folder(local, &format!("restore {backup}.backup")));
            reopen(local, &office.shell);
            assert_eq!(books(&office, &told), before);
            told.check(&office);
            local.start_all().unwrap();
            backups_at_restore = backups;
            if backs_up_after_restores {
                back_up(local, &office, &mut backups);
            }
        }
        told.enter(&office, Entry::Export);
        assert!(office.refused("export last").contains("nothing waits"));
        audit(&invite(local), 0, "fully backed").await;
    });
}
