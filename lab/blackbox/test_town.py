"""The bank's records, the backups, the mirror and the shop of an earlier release open whole."""

import re
import shutil
import tarfile
import tempfile
import unittest
from pathlib import Path

from test_upgrade import PROGRAM
from upgrade.mint import Mint
from upgrade.town import Town, sell
from upgrade.wallets import FIXTURES, make_original


class InTown(unittest.TestCase):
    """Runs the town of `8c260d9b` with today's program."""

    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        with tarfile.open(FIXTURES / "8c260d9b-town.tar.xz") as archive:
            archive.extractall(self.folder)
        self.mint = Mint(PROGRAM, self.folder)
        self.addCleanup(self.mint.close)
        self.mint.move_here()
        for wallet in "wallets/ada", "wallets/bo", "shop/wallet":
            make_original(self.folder / wallet)
        self.mint.confirm_copies()
        self.town = Town(self.mint)
        self.town.open()
        self.mint.run("wallet", "--folder=shop/wallet", "join", self.town.invite)


class Upgrade(InTown):
    def test_the_reserve_of_8c260d9b_carries_on(self) -> None:
        self.assert_the_books_are_whole()

    def test_an_early_backup_and_the_mirror_of_8c260d9b_restore_its_reserve(self) -> None:
        self.restore("early")
        self.assert_the_books_are_whole()

    def test_a_late_backup_of_8c260d9b_is_restored_with_the_entries_of_today(self) -> None:
        address = self.town.ada("account")["address"]
        self.town.keeper("credit", address, "1.00", "--reference=after the upgrade")
        self.restore("late")
        self.town.keeper("debit", address, "1.00", "--reference=after the upgrade")
        self.assert_the_books_are_whole()

    def test_the_backups_of_8c260d9b_are_replaced_by_later_ones(self) -> None:
        self.mint.run("shop", "--data=shop", "backup", "papers/shop.backup")
        self.mint.run("reserve", "backup", "papers/late.backup", "--data=data/reserve")
        self.restore("late")
        self.assert_the_books_are_whole()

    def test_the_shop_of_8c260d9b_carries_on(self) -> None:
        self.town.open_shop()
        self.assertEqual(self.town.shop("orders/late")["status"], "paid")
        self.assert_the_shop_pays_nothing_again()

    def test_the_shop_of_8c260d9b_carries_on_from_its_backup(self) -> None:
        (self.folder / "shop").rename(self.folder / "lost")
        (self.folder / "shop").mkdir()
        (self.folder / "lost/wallet").rename(self.folder / "shop/wallet")
        shutil.copy(self.folder / "papers/shop.backup", self.folder / "shop/shop.sqlite")
        self.town.open_shop()
        self.assert_the_shop_pays_nothing_again()

    def restore(self, backup: str) -> None:
        self.mint.kill("reserve")
        shutil.rmtree(self.folder / "data/reserve")
        options = ["--data=data/reserve", f"--witness={self.mint.federation}"]
        self.mint.run("reserve", "restore", f"papers/{backup}.backup", *options)
        self.mint.run("reserve", "confirm", "--data=data/reserve")
        self.mint.start_reserve()

    def assert_the_books_are_whole(self) -> None:
        town = self.town
        for statement in "first", "second":
            town.keeper("import", f"papers/{statement}.xml")
        self.assertEqual([it("account")["amount"] for it in (town.ada, town.bo)], [1000, 1700])
        listed = town.keeper("unmatched")
        self.assertEqual(re.findall(r"(\d+)\.00 EUR", listed), ["5", "20"], listed)
        self.assertRegex(town.keeper("teller", "list"), r"Kiosk.*\b7\.00")
        town.keeper("resume-exports", "papers/booked.xml", "papers/unbooked.xml")
        self.assertEqual(
            re.findall(r'Ccy="EUR">([\d.]+)<', town.keeper("export", "new")), ["10.00"]
        )
        self.assertIn("fully backed", self.mint.run("audit", "--timeout=120", town.invite))

    def assert_the_shop_pays_nothing_again(self) -> None:
        town = self.town
        self.assertEqual(town.shop("orders/early")["status"], "paid")
        self.assertIn(town.shop("orders/open")["status"], ["open", "expired"])
        town.transfer("orders/early/refunds", 200, "dented")
        town.transfer("payouts", 500, "friday")
        sell(town, "new", 100)
        self.assertEqual(town.shop("balance")["spendable"], 1200 + 800 - 200 - 500 + 100)
