"""No request is paid twice, and all money is found, whatever befalls the members' devices."""

import json
import os
import tempfile
import unittest
from collections.abc import Callable
from functools import partial
from itertools import product
from pathlib import Path
from typing import Any

from payments.devices import Town
from payments.sale import FEES_MAX, FUNDS, KINDS, Sale
from upgrade.mint import Mint, together, until
from upgrade.wallets import bundle

ROOT = Path(__file__).parents[2]
PROGRAM = Path(os.environ.get("HARBORMINT_PROGRAM", ROOT / "target/debug/harbormint"))
SEED = int(os.environ.get("HARBORMINT_SEED", "0"))
EVENTS = 5


class Payments(unittest.TestCase):
    def test_each_request_is_paid_once_and_all_money_is_found(self) -> None:
        print(f"HARBORMINT_SEED={SEED}")
        fee, later_fee = (1, 0) if SEED % 2 else (0, 1)
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        mint = Mint(PROGRAM, folder)
        self.addCleanup(mint.close)
        town = Town(mint, bundle(ROOT / "web", folder), fee)
        casts = enumerate(product(product(KINDS, KINDS), [False, True]))
        sales = together(
            partial(Sale, town, f"sale{it}", f"{SEED}/{it}", *cast) for it, cast in casts
        )
        together(partial(self.told, sale, sale.play, EVENTS) for sale in sales)
        town.change_fee(later_fee)
        together(partial(self.told, sale, self.finish, sale) for sale in sales)

        def books() -> Any:
            return json.loads(mint.run("audit", "--json", "--timeout=120", town.invite))["current"]

        until("no note is left anywhere", lambda: books()["outstanding"] == 0)

    def finish(self, sale: Sale) -> None:
        sale.log.append("the keys rotate")
        sale.play(EVENTS)
        payer_has, payee_has = sale.settle()
        fees = FUNDS - sale.price - payer_has, sale.savings + sale.price - payee_has
        self.assertTrue(all(0 <= it <= FEES_MAX for it in fees), f"each has lost {fees}")

    def told(self, sale: Sale, part: Callable[..., None], *arguments: object) -> None:
        """A failure comes with the sale's story."""
        try:
            part(*arguments)
        except Exception as failure:
            failure.add_note("\n".join(sale.log))
            raise
