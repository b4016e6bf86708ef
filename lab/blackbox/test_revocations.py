"""A shop's backup brings back the orders and codes that were in use, and no others."""

import json
import os
import shutil
import signal
import sqlite3
from contextlib import closing
from pathlib import Path

from test_town import InTown
from upgrade.mint import HTTP, PATIENCE_S, SHOP, until

# A call with an empty body would be a GET.
NOTHING = {"": ""}


class Revocations(InTown):
    def back_up(self) -> None:
        self.mint.run("shop", "--data=shop", "backup", "papers/shop.backup")

    def put_back(self) -> None:
        self.mint.kill("shop")
        (self.folder / "shop").rename(self.folder / "lost")
        (self.folder / "shop").mkdir()
        (self.folder / "lost/wallet").rename(self.folder / "shop/wallet")
        shutil.copy(self.folder / "papers/shop.backup", self.folder / "shop/shop.sqlite")
        self.town.open_shop()
        self.town.shop("balance")

    def test_a_code_that_an_empty_shop_has_made_again_outlasts_a_restore(self) -> None:
        town, tea = self.town, {"memo": "Tea", "amount": 250}
        town.open_shop()
        code = town.shop("codes", tea)["id"]
        self.back_up()
        town.shop(f"codes/{code}/remove", NOTHING)
        until("the mark is filed", lambda: self.marks_due() == 0)
        until("all is spendable", lambda: town.shop("balance")["spendable"] == 1300)
        town.transfer("payouts", 1300, "all")
        town.shop("codes", tea)
        self.back_up()
        self.put_back()
        self.assertEqual([it["id"] for it in town.shop("codes")["data"]], [code])

    def test_an_order_that_is_pending_in_the_backup_stays_cancelled(self) -> None:
        town = self.town
        town.open_shop()
        request = town.shop("orders", {"id": "new", "amount": 100})["request"]
        town.bo("receive", token := town.ada("send", "1.00")["token"])
        self.mint.processes["gateway"].send_signal(signal.SIGSTOP)
        away = [self.mint.processes[f"guardian-{number}"] for number in range(3)]
        for guardian in away:
            guardian.send_signal(signal.SIGSTOP)
        body = json.dumps({"request": request, "token": token}).encode()
        with HTTP.open(f"http://{self.mint.address(SHOP)}/pay", body, PATIENCE_S) as answer:
            self.assertEqual(json.load(answer)["status"], "pending")
        self.back_up()
        for process in [*away, self.mint.processes["gateway"]]:
            process.send_signal(signal.SIGCONT)
        until("it is refused", lambda: town.shop("orders/new")["status"] == "open")
        town.shop("orders/new/cancel", NOTHING)
        until("the mark is filed", lambda: self.marks_due() == 0)
        self.put_back()
        until("it is refused again", lambda: town.shop("orders/new")["status"] != "pending")
        self.assertEqual(town.shop("orders/new")["status"], "cancelled")

    def test_a_start_waits_for_a_command_that_has_the_wallet(self) -> None:
        self.mint.run("shop", "--data=shop", "key", "add", "old")
        for number in range(3):
            self.mint.kill(f"guardian-{number}")
        self.mint.start("removal", "shop", "--data=shop", "key", "remove", "old")
        removal = self.mint.processes["removal"]

        def has_wallet() -> bool:
            files = Path(f"/proc/{removal.pid}/fd").glob("*")
            return any("/shop/wallet/" in os.path.realpath(it) for it in files)

        until("the command has the wallet", has_wallet)
        self.mint.start("shop", "shop", "--data=shop", f"--listen={self.mint.address(SHOP)}")
        removal.wait()
        self.assertIsNone(self.mint.processes["shop"].poll())
        until("the shop is ready", lambda: self.mint.get(SHOP, "/ready") is not None)

    def marks_due(self) -> int:
        with closing(sqlite3.connect(self.folder / "shop/shop.sqlite")) as books:
            return int(books.execute("SELECT count(due) FROM revocable").fetchone()[0])
