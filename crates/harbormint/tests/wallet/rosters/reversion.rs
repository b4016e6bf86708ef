//! Only backups from before a restart or a change of guardians are left, and the reserve is sound.

use harbormint_protocol::Address;

use super::*;

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-r").arg(from).arg(to).status().unwrap().success());
}

impl Changing<'_> {
    fn back_up(&mut self, site: usize) {
        self.stop(&[site]);
        copy(&self.data(site), &self.data(site).with_extension("backup"));
        self.start(&[site]);
        self.wait_until_ready(&FOUNDERS);
    }

    /// Guardians that have no backup start on empty folders.
    fn start_backups(&mut self, sites: &[usize]) {
        self.stop(sites);
        for data in sites.iter().map(|it| self.data(*it)) {
            fs::remove_dir_all(&data).unwrap();
            if data.with_extension("backup").exists() {
                copy(&data.with_extension("backup"), &data);
            }
        }
        self.start(sites);
    }

    /// As docs/recovering.md says.
    fn put_logs_back(&mut self, era: usize, sites: &[usize]) {
        let survey = || self.recover(&self.roster[1].1, &format!("restart {era}")).1;
        until(|| survey().matches(", sealed").count() == self.roster.len());
        self.stop(sites);
        for data in sites.iter().map(|it| self.data(*it)) {
            let log = data.join("ordering-log");
            fs::rename(&log, data.with_extension("unused")).unwrap();
            fs::create_dir(&log).unwrap();
            fs::remove_dir_all(data.join("ordering-synced")).unwrap();
            for file in fs::read_dir(data.join("damaged-ordering-log")).unwrap().flatten() {
                fs::copy(file.path(), log.join(&file.file_name().to_str().unwrap()[..16])).unwrap();
            }
        }
        self.start(sites);
    }

    fn is_told(&self, step: &str, words: &str) {
        let began = std::time::Instant::now();
        while let (is_done, said) = self.recover(&self.roster[0].1, step)
            && (is_done || !said.contains(words))
        {
            assert!(!is_done && began.elapsed() < Duration::from_secs(60), "{said}");
        }
    }
}

/// The backups are of different ages, and the gateway and Alice follow `change`, which leads to `era`.
fn reopen_the_founders_backups_after(era: usize, change: impl FnOnce(&mut Changing)) {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let alice = Member::funded(&mint.local, folder.path());
    let bob = Member::join(&mint.local, folder.path().join("bob"));
    [0, 1].into_iter().for_each(|it| mint.back_up(it));
    let (spent, unspent) = (alice.token("send 100"), alice.token("send 10"));
    bob.succeeds(&format!("receive {spent}"));
    [2, 3].into_iter().for_each(|it| mint.back_up(it));
    let carol = Member::join(&mint.local, folder.path().join("carol"));
    let founders = mint.roster.clone();
    bob.succeeds(&format!("receive {}", alice.token("send 1")));
    change(&mut mint);
    alice.succeeds("redeem 7");
    carol.succeeds(&format!("receive {}", alice.token("send 1")));
    let revert = format!("revert {era} --to 0");
    mint.is_told(&revert, "so a later era can go on");

    let true_folder = mint.data(1).with_extension("true");
    mint.stop(&[1]);
    copy(&mint.data(1), &true_folder);
    mint.start_backups(&mint.sites());
    mint.is_told(&format!("seal {era}"), "recover revert");
    mint.agree(&revert, "has gone back to era 0");
    mint.roster = founders;
    mint.start_backups(&FOUNDERS);
    mint.is_told(&format!("restart {era} --accept-risk"), "takes `--accept-loss`");
    mint.agree(&format!("restart {era} --accept-loss"), "has begun");
    mint.wait_until_ready(&FOUNDERS);

    // A true folder that turns up now has checkpoints of an era that was given up.
    mint.stop(&[1]);
    fs::remove_dir_all(mint.data(1)).unwrap();
    fs::rename(true_folder, mint.data(1)).unwrap();
    mint.start(&[1]);
    mint.wait_until_ready(&[1]);

    until(|| mint.gateway_lacks(1));
    assert_eq!(carol.exits(1, &format!("receive {spent} --timeout 600"))["error"]["code"], 201);
    carol.succeeds(&format!("receive {unspent}"));
    bob.succeeds("redeem 50");

    // The mint can change its guardians again, and a guardian can replay all of that.
    mint.known.rely_on(&<_>::default());
    mint.change(None, true);
    mint.stop(&[0]);
    mint.start(&[0]);
    mint.wait_until_ready(&[0]);
    bob.succeeds("redeem 10");

    // The guardians that were given up have paid Alice, whose notes are good again.
    let audit = || {
        let output = Command::new(PROGRAM).args(["audit", &mint.invite]).output().unwrap();
        String::from_utf8(output.stdout).unwrap()
    };
    until(|| audit().contains("shortfall of 7."));
    let mut credit = Command::new(PROGRAM);
    credit.args(["reserve", "credit", &Address(mint.known.account()).to_string(), "7", "--url"]);
    credit.arg(mint.local.url(Node::Reserve)).arg("--data");
    assert!(credit.arg(mint.local.layout().data(Node::Reserve)).status().unwrap().success());
    let said = audit();
    assert!(said.contains("fully backed"), "{said}");
}

#[test]
fn backups_from_before_a_signed_restart_reopen_the_mint() {
    reopen_the_founders_backups_after(1, |mint| mint.restart(0, "--accept-risk"));
}

#[test]
fn backups_from_before_an_addition_and_a_replacement_reopen_the_mint() {
    reopen_the_founders_backups_after(2, |mint| {
        mint.change(None, true);
        mint.change(Some(0), true);
    });
}

#[test]
fn a_reversion_is_refused_for_backups_of_a_later_era_although_a_guardian_was_added_since() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let alice = Member::funded(&mint.local, folder.path());
    let [bob, thief] = ["bob", "thief"].map(|it| Member::join(&mint.local, mint.folder.join(it)));
    let (token, founders) = (alice.token("send 100"), mint.roster.clone());
    mint.restart(0, "--accept-risk");
    bob.succeeds(&format!("receive {token}"));
    FOUNDERS.into_iter().for_each(|it| mint.back_up(it));
    mint.change(None, true);
    mint.start_backups(&mint.sites());
    mint.is_told("seal 2", "recover revert");
    mint.is_told("revert 2 --to 0", "a later era can go on");

    // Had these been the backups themselves, they would have lost nothing.
    mint.agree("revert 2 --to 1", "has gone back to era 1");
    mint.roster = founders;
    mint.is_told("restart 2 --accept-loss", "It set them aside");
    mint.put_logs_back(2, &FOUNDERS);
    mint.agree("restart 2 --accept-loss", "has begun");
    mint.wait_until_ready(&FOUNDERS);
    let said = thief.exits(1, &format!("receive {token} --direct --timeout 600"));
    assert_eq!(said["error"]["code"], 201);
}

/// Images open, and order more blocks than came before the handover. Then they hear of that.
#[test]
fn a_ledger_with_another_block_than_the_handovers_is_set_aside_and_restarts_only_its_own_roster() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let alice = Member::funded(&mint.local, folder.path());
    let [bob, thief] = ["bob", "thief"].map(|it| Member::join(&mint.local, mint.folder.join(it)));
    let (token, founders) = (alice.token("send 100"), mint.roster.clone());
    mint.take_images();
    mint.change(Some(0), true);
    let height = |mint: &Changing| {
        serde_json::from_str::<Status>(&mint.page(1, "/status").1).unwrap().height
    };
    let end = height(&mint);
    open_images_alone(&mut mint);
    while height(&mint) <= end {
        alice.succeeds("redeem 1 --direct");
    }
    bob.succeeds(&format!("receive {token} --direct"));

    // The newcomer tells the reserve of its era, and then loses its disk.
    let last = height(&mint);
    mint.stop(&FOUNDERS);
    mint.start(&[4]);
    until(|| mint.recover(&mint.roster[0].1, "seal 2").1.contains("is in era 1"));
    mint.start_backups(&[4]);
    mint.start(&[1, 2, 3]);
    mint.is_told("seal 1", "recover revert");
    mint.agree("revert 1 --to 0", "has gone back to era 0");
    mint.roster = founders;
    mint.start_backups(&[0]);
    mint.put_logs_back(1, &[1, 2, 3]);
    mint.agree("restart 1 --accept-loss", "has begun");
    mint.wait_until_ready(&FOUNDERS);
    assert!(height(&mint) > last);
    let said = thief.exits(1, &format!("receive {token} --direct --timeout 600"));
    assert_eq!(said["error"]["code"], 201);
}

#[test]
fn a_leaver_that_a_reversion_seats_again_brings_the_ledger_of_its_last_folder() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let alice = Member::funded(&mint.local, folder.path());
    let [bob, thief] = ["bob", "thief"].map(|it| Member::join(&mint.local, mint.folder.join(it)));
    let (token, founders) = (alice.token("send 100"), mint.roster.clone());
    [1, 2, 3].into_iter().for_each(|it| mint.back_up(it));
    bob.succeeds(&format!("receive {token}"));
    mint.change(Some(0), true);
    let log = mint.local.layout().log(node(0));
    until(|| fs::read_to_string(&log).unwrap().contains("replaced or removed"));
    mint.stop(&[0]);

    mint.start_backups(&mint.sites());
    mint.agree("revert 1 --to 0", "has gone back to era 0");
    mint.stop(&[4]);
    mint.roster = founders;
    mint.start_backups(&[1, 2, 3]);
    mint.start(&[0]);
    mint.agree("restart 1 --accept-loss", "has begun");

    // That ledger has seated the newcomer, so the guardians hand over again.
    until(|| mint.recover(&mint.roster[1].1, "seal 9").1.contains("is in era 3"));
    mint.start_backups(&[4]);
    mint.wait_until_ready(&[1, 2, 3, 4]);
    mint.stop(&[1]);
    assert_eq!(thief.exits(1, &format!("receive {token} --timeout 600"))["error"]["code"], 201);
    bob.succeeds("redeem 10");
}
