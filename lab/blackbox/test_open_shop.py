"""Open bugs of a shop that has orders of release 0.5. Each test is expected to fail."""

import shutil
from urllib.error import HTTPError

from known_bug import fails
from test_town import InTown
from upgrade.wallets import Wallet


class OpenBugs(InTown):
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
        with fails(1107, "HTTPError not raised", self.id()), self.assertRaises(HTTPError):
            town.transfer("orders/late/refunds", 100, "seven")
