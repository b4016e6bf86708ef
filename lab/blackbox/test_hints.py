"""A payout account from release 0.5 gets the hint by which the words find it without the mint."""

import sqlite3
from contextlib import closing

from test_town import InTown


class Hints(InTown):
    def test_reading_the_accounts_leaves_the_hints_that_release_0_5_did_not(self) -> None:
        self.mint.run("wallet", "--folder=shop/wallet", "account")
        with closing(sqlite3.connect(self.folder / "data/reserve/reserve.sqlite")) as books:
            self.assertEqual(books.execute("SELECT count(*) FROM hints").fetchone()[0], 1)
