"""Open bugs of the reserve's mirror. Each test says what should hold, and is expected to fail."""

import sqlite3
from contextlib import closing
from functools import partial
from pathlib import Path

from known_bug import fails
from reserve_town import MIRRORED_ENROLMENTS, AtTheReserve
from upgrade.mint import until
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


def size_of(database: Path, table: str, column: str) -> int:
    with closing(sqlite3.connect(database)) as own:
        return int(own.execute(f"SELECT total(length({column})) FROM {table}").fetchone()[0])
