"""A payout account from release 0.5 gets the hint by which the words find it without the mint."""

import re
import sqlite3
from contextlib import closing

from known_bug import fails
from test_town import InTown
from upgrade.mint import until
from upgrade.wallets import Wallet

FOLDERS = "shop/wallet", "heir"


class Hints(InTown):
    def test_reading_the_accounts_leaves_the_hints_that_release_0_5_did_not(self) -> None:
        self.mint.run("wallet", "--folder=shop/wallet", "account")
        with closing(sqlite3.connect(self.folder / "data/reserve/reserve.sqlite")) as books:
            self.assertEqual(books.execute("SELECT count(*) FROM hints").fetchone()[0], 1)
        self.assertEqual(self.restore_without_the_mint(), 500)

    def test_the_words_find_what_a_lost_device_of_release_0_5_had_redeemed(self) -> None:
        found = self.restore_without_the_mint()
        with fails(1203, "0 != 500", self.id()):
            self.assertEqual(found, 500)

    def restore_without_the_mint(self) -> int:
        """Returns what the shop's words then find at the reserve."""
        wallet = [str(self.mint.program), "wallet", "--json", "--timeout=3"]
        lost, heir = (Wallet([*wallet, f"--folder={self.folder / it}"]) for it in FOLDERS)
        words = lost("words")["words"]
        self.mint.kill(*(name for name in self.mint.processes if name != "reserve"))
        invite = re.findall(r"hminvite1\w+", self.town.keeper("go-alone", "--single-copy"))[0]

        def amounts() -> list[int]:
            # The search for notes gets no answer, and the wallet is made all the same.
            heir.attempt("restore", invite, given=words)
            status, said = heir.attempt("account")
            return [said["amount"]] if status == 0 and said["amount"] is not None else []

        return until("the reserve has answered", amounts)[0]
