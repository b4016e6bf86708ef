"""What a reserve does while too few guardians are up, and what an older folder then makes of it."""

import os
import re
import shutil
import sqlite3
import subprocess
from contextlib import closing
from functools import partial
from pathlib import Path

from known_bug import fails
from test_town import InTown
from upgrade.mint import GUARDIANS, RESERVE, together, until
from upgrade.town import IBAN, IBANS
from upgrade.wallets import Wallet

AWAY = range(4, 7)
EXPORTS = ["papers/booked.xml", "papers/unbooked.xml"]


class Alone(InTown):
    def take_image(self) -> None:
        """A copy whose anchor is a hard link passes for the original, as a disk image does."""
        self.mint.kill("reserve")
        own, image = self.folder / "data/reserve", self.folder / "image"
        shutil.copytree(own, image, symlinks=True, ignore=shutil.ignore_patterns("anchor"))
        subprocess.run(["cp", "-al", own / "anchor", image], check=True)
        self.mint.start_reserve()
        self.town.keeper("unmatched")

    def start_image(self) -> None:
        self.mint.kill("reserve")
        shutil.rmtree(self.folder / "data/reserve")
        os.rename(self.folder / "image", self.folder / "data/reserve")
        self.mint.start_reserve()

    def close_the_mint(self) -> None:
        self.mint.kill(*(f"guardian-{number}" for number in AWAY))

    def open_the_mint(self, away: range = AWAY) -> None:
        for number in away:
            self.mint.start_guardian(number)
        self.mint.await_ready(GUARDIANS)

    def until_mirrored(self, guardian: int = 0) -> None:
        own = self.folder / "data/reserve/reserve.sqlite"
        copy = self.folder / f"data/guardian-{guardian}/mirror/log.sqlite"
        until("a guardian has it", lambda: newest_record(copy) == newest_record(own))

    def until_outdated(self) -> None:
        status = f"/status?nonce={'00' * 32}"
        until("it is outdated", lambda: b"outdated" in (self.mint.get(RESERVE, status) or b""))

    def go_back_after_it_is_mirrored(self) -> None:
        self.until_mirrored()
        self.start_image()
        self.open_the_mint()
        self.until_outdated()

    def confirm(self) -> None:
        self.mint.kill("reserve")
        with self.assertRaisesRegex(AssertionError, "Restore again"):
            self.mint.run("reserve", "confirm", "--data=data/reserve")
        self.mint.run("reserve", "confirm", "--accept-loss", "--data=data/reserve")
        self.mint.start_reserve()

    def restore(self, backup: str) -> None:
        self.mint.kill("reserve")
        shutil.rmtree(self.folder / "data/reserve")
        options = ["--data=data/reserve", f"--witness={self.mint.federation}"]
        self.mint.run("reserve", "restore", f"papers/{backup}.backup", *options)
        self.mint.run("reserve", "confirm", "--data=data/reserve")
        self.mint.start_reserve()

    def credit_alone(self, *options: str) -> str:
        """Returns what `go-alone` has said."""
        said = self.town.keeper("go-alone", *options)
        address = self.town.ada("account")["address"]
        self.town.keeper("credit", address, "50.00", "--reference=alone")
        return said

    def test_an_image_does_not_export_again_what_was_exported_alone(self) -> None:
        self.town.keeper("resume-exports", *EXPORTS)
        self.take_image()
        self.close_the_mint()
        self.town.keeper("go-alone", "--single-copy")
        self.town.keeper("resume-exports", *EXPORTS)
        (self.folder / "monday.xml").write_text(self.town.keeper("export", "monday"))
        self.go_back_after_it_is_mirrored()
        self.confirm()
        self.town.keeper("bank", IBAN, "--name=Another Name")
        # A guardian that shows its abandoned records later would stop exports once more.
        for guardian in GUARDIANS:
            self.until_mirrored(guardian)
        with self.assertRaisesRegex(AssertionError, "resume-exports"):
            self.town.keeper("export", "tuesday")
        self.town.keeper("resume-exports", "monday.xml")
        with self.assertRaisesRegex(AssertionError, "nothing waits"):
            self.town.keeper("export", "tuesday")

    def test_an_image_does_not_erase_a_credit_that_was_made_alone(self) -> None:
        self.take_image()
        self.close_the_mint()
        self.assertIn("no spare log", self.credit_alone("--single-copy"))
        self.go_back_after_it_is_mirrored()
        self.assertIsNone(self.town.ada("account")["amount"], "the image has shown a balance")
        self.mint.kill("reserve")
        self.mint.start_reserve()
        with self.assertRaisesRegex(AssertionError, "this folder lacks"):
            self.town.keeper("go-alone")
        self.restore("late")
        self.assertEqual(self.town.ada("account")["amount"], 6000)

    def test_an_adoption_does_not_give_up_a_credit_that_was_made_alone(self) -> None:
        self.take_image()
        # A folder without its anchor is a copy, and an adoption confirms a copy.
        subprocess.run(["rm", "-r", self.folder / "image/anchor"], check=True)
        self.town.keeper("credit", self.town.ada("account")["address"], "1.00", "--reference=lost")
        self.close_the_mint()
        self.credit_alone("--single-copy")
        self.go_back_after_it_is_mirrored()
        log = self.folder / "logs/reserve.log"
        until("it knows", lambda: "lacks entries that no pin covers" in log.read_text())
        self.assertIn("confirm --accept-loss", self.adopt(0))
        self.confirm()
        for said in together(partial(self.adopt, it) for it in range(5)):
            self.assertIn("Signed", said)
        until("the credits are given up", lambda: self.town.ada("account")["amount"] == 1000)

    def test_a_spare_log_that_is_mounted_late_is_read_before_a_copy_is_vouched_for(self) -> None:
        usb, away = self.folder / "usb", self.folder / "away"
        usb.mkdir()
        self.mint.run("reserve", "backup", "usb/monday.backup", "--data=data/reserve")
        self.take_image()
        shutil.rmtree(self.folder / "image/anchor")
        self.town.keeper("credit", self.town.ada("account")["address"], "1.00", "--reference=lost")
        self.mint.kill(*(f"guardian-{number}" for number in GUARDIANS))
        self.credit_alone()
        usb.rename(away)
        self.start_image()
        self.open_the_mint(GUARDIANS)
        self.assertIn("mounts that disk", self.adopt(0))
        self.mint.kill("reserve")
        with self.assertRaisesRegex(AssertionError, "Mount its disk"):
            self.mint.run("reserve", "confirm", "--data=data/reserve")
        self.mint.start_reserve()
        self.until_outdated()
        away.rename(usb)
        self.assertIn("confirm --accept-loss", self.adopt(0))
        self.confirm()
        for said in together(partial(self.adopt, it) for it in range(5)):
            self.assertIn("Signed", said)

    def test_an_image_that_cannot_read_its_spare_log_shows_no_old_balance(self) -> None:
        (self.folder / "usb").mkdir()
        self.mint.run("reserve", "backup", "usb/monday.backup", "--data=data/reserve")
        self.take_image()
        self.mint.kill(*(f"guardian-{number}" for number in GUARDIANS))
        self.credit_alone()
        (self.folder / "usb").rename(self.folder / "away")
        self.start_image()
        self.open_the_mint(GUARDIANS)
        amount = self.town.ada("account")["amount"]
        with fails(1041, "the image has shown a balance", self.id()):
            self.assertIsNone(amount, "the image has shown a balance")

    def test_a_restore_into_the_old_folder_forgets_its_last_backup(self) -> None:
        self.mint.run("reserve", "backup", "papers/monday.backup", "--data=data/reserve")
        self.mint.kill("reserve")
        for file in self.folder.glob("data/reserve/reserve.sqlite*"):
            file.unlink()
        options = ["--data=data/reserve", f"--witness={self.mint.federation}"]
        self.mint.run("reserve", "restore", "papers/late.backup", *options)
        self.mint.run("reserve", "confirm", "--data=data/reserve")
        self.mint.start_reserve()
        self.assertFalse((self.folder / "data/reserve/last-backup").exists())
        with self.assertRaisesRegex(AssertionError, "Make a backup"):
            self.town.keeper("go-alone")

    def adopt(self, operator: int) -> str:
        """Returns what is said once the operator's audit has found a journal to approve."""

        def attempt() -> str:
            files = [f"--federation={self.mint.federation}", f"--keys=keys/guardian-{operator}"]
            try:
                return self.mint.run("recover", "adopt", *files)
            except AssertionError as refusal:
                return str(refusal)

        said = until("it has a journal", lambda: re.search("(?s)You approve.*", attempt()))
        return said[0] if said else ""

    def test_a_guardian_that_waits_for_the_mint_stores_what_is_entered_alone(self) -> None:
        self.until_mirrored()
        self.mint.kill(*(f"guardian-{number}" for number in GUARDIANS))
        self.mint.start_guardian(0)
        self.credit_alone("--single-copy")
        self.until_mirrored()

    def test_what_is_entered_with_no_guardian_up_outlasts_an_image_and_the_disk(self) -> None:
        self.mint.run("reserve", "backup", "papers/monday.backup", "--data=data/reserve")
        self.take_image()
        self.town.keeper("bank", IBAN, "--name=Another Name")
        self.mint.run("reserve", "backup", "papers/tuesday.backup", "--data=data/reserve")
        self.mint.kill(*(f"guardian-{number}" for number in GUARDIANS))
        self.assertIn("It copies each entry", self.credit_alone())
        self.start_image()
        self.until_outdated()
        self.open_the_mint(GUARDIANS)
        # The spare log begins after the later backup, and the mirror has what lies between.
        self.restore("monday")
        self.assertEqual(self.town.ada("account")["amount"], 6000)

    def go_back_before_the_first_backup(self) -> None:
        self.take_image()
        self.mint.run("reserve", "backup", "papers/monday.backup", "--data=data/reserve")
        self.mint.kill(*(f"guardian-{number}" for number in GUARDIANS))
        self.credit_alone()
        self.start_image()
        until("it has started", lambda: self.mint.get(RESERVE, "/ready"))

    def test_an_image_does_not_write_over_the_spare_log(self) -> None:
        self.go_back_before_the_first_backup()
        self.mint.run("reserve", "backup", "papers/tuesday.backup", "--data=data/reserve")
        with self.assertRaisesRegex(AssertionError, "this folder lacks"):
            self.town.keeper("go-alone")
        self.open_the_mint(GUARDIANS)
        self.restore("monday")
        self.assertEqual(self.town.ada("account")["amount"], 6000)

    def test_nor_does_an_image_with_a_record_of_its_own(self) -> None:
        self.go_back_before_the_first_backup()
        self.mint.run("reserve", "backup", "papers/tuesday.backup", "--data=data/reserve")
        self.until_outdated()
        (spare,) = self.folder.glob("papers/*.spare-log")
        before = newest_record(spare)
        address = self.town.ada("account")["address"]
        self.town.keeper("credit", address, "1.00", "--reference=other", "--from-records")
        with self.assertRaisesRegex(AssertionError, "this folder lacks"):
            self.town.keeper("go-alone")
        self.assertEqual(newest_record(spare), before)

    def test_an_image_from_before_the_first_backup_finds_the_spare_log(self) -> None:
        self.go_back_before_the_first_backup()
        with self.assertRaisesRegex(AssertionError, "Make a backup"):
            self.town.keeper("go-alone")
        self.open_the_mint(GUARDIANS)
        self.mint.run("reserve", "backup", "papers/tuesday.backup", "--data=data/reserve")
        self.until_outdated()

    def test_an_image_of_a_reserve_that_had_never_had_a_backup_does_not_go_alone(self) -> None:
        (self.folder / "data/reserve/last-backup").unlink()
        self.go_back_before_the_first_backup()
        with self.assertRaisesRegex(AssertionError, "Make a backup"):
            self.town.keeper("go-alone")

    def test_nothing_is_told_alone_once_the_spare_log_cannot_be_written(self) -> None:
        self.mint.run("reserve", "backup", "papers/monday.backup", "--data=data/reserve")
        self.close_the_mint()
        self.credit_alone()
        (spare,) = self.folder.glob("papers/*.spare-log")
        spare.unlink()
        credit = ["credit", self.town.ada("account")["address"], "1.00", "--reference=later"]
        with self.assertRaisesRegex(AssertionError, "Hand nothing out"):
            self.town.keeper(*credit)
        with self.assertRaisesRegex(AssertionError, "--single-copy"):
            self.town.keeper("go-alone")
        self.assertIn("no spare log", self.town.keeper("go-alone", "--single-copy"))
        self.town.keeper(*credit)
        self.assertEqual(self.town.ada("account")["amount"], 6100)

    def test_a_trial_restore_leaves_the_spare_log_alone(self) -> None:
        self.mint.run("reserve", "backup", "papers/monday.backup", "--data=data/reserve")
        (spare,) = self.folder.glob("papers/*.spare-log")
        before = spare.read_bytes()
        self.restore("monday")
        self.close_the_mint()
        with self.assertRaisesRegex(AssertionError, "Make a backup"):
            self.town.keeper("go-alone")
        self.credit_alone("--single-copy")
        (self.folder / "trial").mkdir()
        self.mint.run("reserve", "backup", "trial/monday.backup", "--data=data/reserve")
        self.assertIn("It copies each entry", self.credit_alone())
        self.assertEqual(spare.read_bytes(), before)

    def test_a_spare_log_that_takes_no_record_is_found_before_the_keepers_word_is_taken(
        self,
    ) -> None:
        self.mint.run("reserve", "backup", "papers/monday.backup", "--data=data/reserve")
        (spare,) = self.folder.glob("papers/*.spare-log")
        with closing(sqlite3.connect(spare)) as damaged:
            damaged.execute("CREATE TABLE mirror (wrong)")
        self.close_the_mint()
        with self.assertRaisesRegex(AssertionError, "--single-copy"):
            self.town.keeper("go-alone")

    def test_a_restore_from_another_folder_finds_what_was_entered_alone(self) -> None:
        (self.folder / "usb").mkdir()
        for place in "papers", "usb":
            self.mint.run("reserve", "backup", f"{place}/monday.backup", "--data=data/reserve")
        self.mint.kill(*(f"guardian-{number}" for number in GUARDIANS))
        self.credit_alone()
        self.mint.kill("reserve")
        self.open_the_mint(GUARDIANS)
        said = [
            self.mint.run("reserve", "restore", f"{place}/monday.backup", f"--data=from-{place}")
            for place in ("papers", "usb")
        ]
        earlier, later = (int(re.findall(r"movement (\d+)", it)[0]) for it in said)
        self.assertEqual(earlier, later, "entries are missing")

    def test_an_earlier_backup_reaches_the_spare_log_or_is_refused(self) -> None:
        backup = partial(self.mint.run, "reserve", "backup", "--data=data/reserve")
        backup("papers/monday.backup")
        self.mint.kill(*(f"guardian-{number}" for number in GUARDIANS))
        self.credit_alone("--single-copy")
        (spare,) = self.folder.glob("papers/*.spare-log")
        spare.unlink()
        backup("papers/tuesday.backup")
        self.town.keeper("go-alone")
        self.town.keeper("credit", self.town.ada("account")["address"], "1.00", "--reference=later")
        self.mint.kill("reserve")
        self.open_the_mint(GUARDIANS)
        restore = partial(self.mint.run, "reserve", "restore", "papers/monday.backup")
        shutil.copy(spare, self.folder / "whole")
        # As if more records than the spare log takes had reached no guardian.
        with closing(sqlite3.connect(spare)) as log, log:
            log.execute("DELETE FROM mirror WHERE number < (SELECT max(number) FROM mirror)")
        with self.assertRaisesRegex(AssertionError, "Restore your latest backup"):
            restore("--data=first")
        self.assertIn("They are left out", restore("--data=first", "--accept-loss"))
        shutil.copy(self.folder / "whole", spare)
        shutil.rmtree(self.folder / "data/reserve")
        restore("--data=data/reserve")
        self.mint.run("reserve", "confirm", "--data=data/reserve")
        self.mint.start_reserve()
        self.assertEqual(self.town.ada("account")["amount"], 6100)

    def test_a_restore_learns_from_the_mirror_that_another_disk_has_a_later_backup(self) -> None:
        address, usb = self.town.ada("account")["address"], self.folder / "usb"
        for day in "monday", "tuesday":
            usb.mkdir()
            self.mint.run("reserve", "backup", f"usb/{day}.backup", "--data=data/reserve")
            self.town.keeper("credit", address, "1.00", f"--reference={day}")
            usb.rename(self.folder / day)
        self.until_mirrored()
        self.mint.kill(*(f"guardian-{number}" for number in GUARDIANS))
        (self.folder / "tuesday").rename(usb)
        self.credit_alone()
        self.mint.kill("reserve")
        self.open_the_mint(GUARDIANS)
        whole = self.mint.run("reserve", "restore", "monday/monday.backup", "--data=first")
        usb.rename(self.folder / "tuesday")
        (self.folder / "monday").rename(usb)
        short = self.mint.run("reserve", "restore", "usb/monday.backup", "--data=second")
        self.assertEqual(["spare-log is missing" in it for it in (whole, short)], [False, True])
        lengths = [int(re.findall(r"movement (\d+)", it)[0]) for it in (whole, short)]
        self.assertGreater(*lengths)

    def test_a_restore_finds_the_spare_log_or_says_that_it_is_missing(self) -> None:
        self.mint.run("reserve", "backup", "papers/monday.backup", "--data=data/reserve")
        shutil.copy(self.folder / "papers/monday.backup", self.folder / "copied.backup")
        self.mint.kill(*(f"guardian-{number}" for number in GUARDIANS))
        self.credit_alone()
        self.mint.kill("reserve")
        self.open_the_mint(GUARDIANS)
        restore = partial(self.mint.run, "reserve", "restore")
        whole = restore("copied.backup", "--data=first")
        (spare,) = self.folder.glob("papers/*.spare-log")
        spare.unlink()
        # With both disks lost, nothing is left that shows the entry.
        short = restore("papers/monday.backup", "--data=second")
        self.assertEqual([f"{spare.name} is missing" in it for it in (whole, short)], [False, True])
        lengths = [int(re.findall(r"movement (\d+)", it)[0]) for it in (whole, short)]
        self.assertGreater(*lengths)

    def test_the_backup_of_an_image_whose_log_has_forked_restores_from_a_pruned_mirror(
        self,
    ) -> None:
        address, own = self.town.ada("account")["address"], self.folder / "data/reserve"
        self.town.keeper("credit", address, "1.00", "--reference=first")
        self.take_image()
        self.town.keeper("credit", address, "2.00", "--reference=second")
        self.mint.amend(range(5), f"--add-gateway=http://{self.mint.address(3)}")
        before = newest_record(self.folder / "image/reserve.sqlite")
        self.start_image()
        self.until_outdated()
        until("it has the amendment", lambda: newest_record(own / "reserve.sqlite") != before)
        self.mint.run("reserve", "backup", "papers/late.backup", "--data=data/reserve")
        # As beyond 1 GiB.
        for copy in self.folder.glob("data/guardian-*/mirror/log.sqlite"):
            with closing(sqlite3.connect(copy)) as log, log:
                log.execute("DELETE FROM mirror WHERE number <= 3")
        self.restore("late")
        self.assertEqual(self.town.ada("account")["amount"], 1300)

    def test_a_backup_of_an_image_to_another_folder_keeps_its_spare_log(self) -> None:
        backup = partial(self.mint.run, "reserve", "backup", "--data=data/reserve")
        backup("papers/monday.backup")
        self.take_image()
        self.mint.kill(*(f"guardian-{number}" for number in GUARDIANS))
        self.credit_alone()
        (self.folder / "papers/tuesday").mkdir()
        self.mint.run("reserve", "backup", "papers/tuesday/next.backup", "--data=image")
        self.start_image()
        self.until_outdated()
        self.mint.kill("reserve")
        self.open_the_mint(GUARDIANS)
        self.mint.start_reserve()
        self.restore("tuesday/next")
        self.assertEqual(self.town.ada("account")["amount"], 6000)

    def test_a_refused_credit_adds_nothing_to_the_log_of_an_outdated_folder(self) -> None:
        address = self.town.ada("account")["address"]
        self.take_image()
        self.town.keeper("credit", address, "1.00", "--reference=first")
        self.start_image()
        self.until_outdated()
        before = newest_record(self.folder / "data/reserve/reserve.sqlite")
        with self.assertRaises(AssertionError):
            self.town.keeper("credit", address, "2.00", "--reference=second")
        self.assertEqual(newest_record(self.folder / "data/reserve/reserve.sqlite"), before)

    def test_a_strangers_payee_does_not_hold_up_a_members_reference(self) -> None:
        reference = self.town.ada("deposit")["reference"]
        stranger = Wallet.command_line(self.mint, "stranger")
        stranger("join", self.town.invite)
        self.close_the_mint()
        own = self.folder / "data/reserve/reserve.sqlite"
        before = newest_record(own)
        with stranger.begin("cash-out", f"--to={IBANS['cy']}", "--name=Cy") as enrolling:
            until("the payee is entered", lambda: newest_record(own) != before)
            enrolling.kill()
        self.assertEqual(self.town.ada("deposit")["reference"], reference)


def newest_record(database: Path) -> object:
    with closing(sqlite3.connect(f"file:{database}?mode=ro", uri=True)) as log:
        return log.execute("SELECT number, hash FROM mirror ORDER BY number DESC").fetchone()
