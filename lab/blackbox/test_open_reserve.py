"""Open bugs of the reserve. Each test says what should hold, and is expected to fail."""

import shutil
import sqlite3
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

from known_bug import fails
from reserve_town import MIRRORED_ENROLMENTS, AtTheReserve
from upgrade.mint import RESERVE, until
from upgrade.town import entry, statement
from upgrade.wallets import Wallet

LOG = "mirror", "record"


class OpenBugs(AtTheReserve):
    def test_a_newcomers_cash_out_outlasts_a_restore_although_a_crowd_has_enrolled(self) -> None:
        self.let_strangers_enrol(MIRRORED_ENROLMENTS, MIRRORED_ENROLMENTS, has_payee=True)
        newcomer = Wallet.command_line(self.mint, "newcomer")
        newcomer("join", self.town.invite)
        exported = self.export_a_cash_out_across_a_restore(newcomer)
        with fails(1329, "'Cy Example' not found", self.id()):
            self.assertIn("Cy Example", exported)

    def test_a_later_amendment_takes_no_more_of_the_mirror_than_the_first(self) -> None:
        database, growth = self.folder / "data/reserve/reserve.sqlite", list[int]()

        def differs(chain: int) -> bool:
            return size_of(database, "amendments", "chain") != chain

        for number in range(4):
            chain, logged = size_of(database, "amendments", "chain"), size_of(database, *LOG)
            self.mint.amend(range(5), f"--add-gateway=http://{self.mint.address(3 + number)}")
            until("the reserve has it", partial(differs, chain))
            growth.append(size_of(database, *LOG) - logged)
        with fails(1328, "not less than", self.id()):
            self.assertLess(growth[-1], 2 * growth[0])

    def test_a_running_reserve_does_not_list_a_damaged_row_of_a_large_table(self) -> None:
        credits = [entry(6, f"IN-{number}", 1, "cy", f"Gift {number}") for number in range(300)]
        (self.folder / "gifts.xml").write_text(statement(6, 175, 475, *credits))
        self.town.keeper("import", "gifts.xml")
        damage = """UPDATE bank_unmatched SET item = json_set(item, '$.transfer.amount', 4196)
                    WHERE item ->> '$.transfer.amount' = 500"""
        with closing(sqlite3.connect(self.folder / "data/reserve/reserve.sqlite")) as own, own:
            self.assertEqual(own.execute(damage).rowcount, 1)
        for command in ["unmatched"], ["import", "gifts.xml"], ["statement"]:
            with self.assertRaisesRegex(AssertionError, "is damaged"):
                self.town.keeper(*command)
        # On another machine the keeper has only the key.
        (self.folder / "laptop").mkdir()
        shutil.copy(self.folder / "data/reserve/identity.key", self.folder / "laptop")
        listed, url = "", f"--url=http://{self.mint.address(RESERVE)}"
        # It may stop.
        with suppress(AssertionError):
            listed = self.mint.run("reserve", "unmatched", "--data=laptop", url)
        with fails(1153, "it lists 41.96 for 5.00", self.id()):
            self.assertFalse("41.96" in listed, "it lists 41.96 for 5.00")


def size_of(database: Path, table: str, column: str) -> int:
    with closing(sqlite3.connect(database)) as own:
        return int(own.execute(f"SELECT total(length({column})) FROM {table}").fetchone()[0])
