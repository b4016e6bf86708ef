"""A shop of release 0.5 beside the mint's servers: its folder, its refunds and its turns."""

import json
import shutil
import signal
from functools import partial
from unittest.mock import patch
from urllib.error import HTTPError

from test_town import InTown
from upgrade.mint import HTTP, PATIENCE_S, SHOP, until
from upgrade.wallets import Wallet


class Shop(InTown):
    def test_a_refunds_key_does_not_pass_for_another_order_of_8c260d9b(self) -> None:
        town, shop = self.town, self.folder / "shop"
        self.mint.run("shop", "--data=shop", "backup", "today.backup")
        wallet = Wallet([str(self.mint.program), "wallet", f"--folder={shop}/wallet", "--json"])
        words = wallet("words")["words"]
        town.open_shop()
        town.transfer("orders/early/refunds", 100, "seven")
        self.mint.kill("shop")
        shutil.rmtree(shop)
        shop.mkdir()
        shutil.copy(self.folder / "today.backup", shop / "shop.sqlite")
        wallet("restore", town.invite, given=words)
        town.open_shop()
        with self.assertRaisesRegex(HTTPError, "409"):
            town.transfer("orders/late/refunds", 100, "seven")
        town.transfer("orders/early/refunds", 100, "seven")

    def test_a_token_does_not_wait_behind_a_payout_whose_reserve_is_silent(self) -> None:
        town, log = self.town, self.folder / "logs/shop.log"
        town.open_shop()
        request = town.shop("orders", {"id": "new", "amount": 100})["request"]
        body = json.dumps({"request": request, "token": town.ada("send", "1.00")["token"]})

        def is_paid() -> bool:
            url = f"http://{self.mint.address(SHOP)}/pay"
            with HTTP.open(url, body.encode(), PATIENCE_S) as answer:
                return bool(json.load(answer)["status"] == "paid")

        self.mint.processes["reserve"].send_signal(signal.SIGSTOP)
        # This returns two thirds into the payout's first wait.
        town.shop("payouts", {"amount": 10}, "waits")
        status = partial(self.mint.page, 0, "/status")
        until("the mint owes it", lambda: json.loads(status() or "{}").get("unpaid_amount"))
        until("the order is paid", is_paid)
        self.assertNotIn("a refund or payout is waiting", log.read_text())

    def test_a_path_that_names_no_order_gets_the_shops_error(self) -> None:
        self.town.open_shop()
        for path, code in ("%ff", 750), ("%ff/refunds", 750), ("unknown/refunds", 752):
            with self.assertRaises(HTTPError) as refusal:
                self.town.shop(f"orders/{path}")
            self.assertEqual(json.load(refusal.exception)["error"]["code"], code)
        self.assertEqual(self.town.shop("orders/late/refunds")["data"], [])

    def test_the_shop_keeps_out_of_the_folders_of_the_mints_servers(self) -> None:
        for data in "data/reserve", "data/guardian-0":
            variable = {"HARBORMINT_DATA": data, "HOME": str(self.folder)}
            refusal = self.assertRaisesRegex(AssertionError, "Give the shop its own")
            with patch.dict(self.mint.environment, variable), refusal:
                self.mint.run("shop", "key", "add", "my-program")
            self.assertFalse((self.folder / data / "shop.sqlite").exists())
