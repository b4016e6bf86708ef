"""The data of earlier releases opens, and its money can be spent exactly once."""

import json
import os
import shutil
import tarfile
import tempfile
import unittest
from functools import partial
from pathlib import Path
from typing import Any

from upgrade.make import FATES, FORMER_GATEWAY, FUNDS
from upgrade.mint import GATEWAY, GUARDIANS, RESERVE, Mint, together, until
from upgrade.wallets import FIXTURES, WEB_STORES, Wallet, bundle, make_original

ROOT = Path(__file__).parents[2]
PROGRAM = Path(os.environ.get("HARBORMINT_PROGRAM", ROOT / "target/debug/harbormint"))
# What each member has gained once every payment has arrived, by the first word of its name.
GAINS = {"payer": -19, "payee": 31, "lock": -8, "receive": 1, "accept": 1}
LOCKERS = [f"lock-{fate}" for fate in FATES]
SPENT = 201


class Upgrade(unittest.TestCase):
    def unpack(self, release: str) -> Mint:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        with tarfile.open(FIXTURES / f"{release}.tar.xz") as archive:
            archive.extractall(folder)
        mint = Mint(PROGRAM, folder)
        self.addCleanup(mint.close)
        mint.move_here()
        return mint

    def test_a_mint_of_977a911_pays_every_member_exactly_once(self) -> None:
        self.pay_every_member(self.unpack("977a911"), web_stores=["purses"], are_copies=True)

    def test_a_mint_of_c2d3a44_pays_every_member_exactly_once(self) -> None:
        mint = self.unpack("c2d3a44")
        for name in members(mint, "wallets"):
            make_original(mint.folder / "wallets" / name)
        self.pay_every_member(mint, web_stores=list(WEB_STORES), are_copies=False)
        links = {mint.page(number, "/amendments/1") for number in GUARDIANS}
        self.assertEqual(links, {mint.get(GATEWAY, "/amendments/1")})
        self.assertIn(FORMER_GATEWAY.encode(), links.pop() or b"")

    def pay_every_member(self, mint: Mint, web_stores: list[str], are_copies: bool) -> None:
        tokens = json.loads((mint.folder / "tokens.json").read_text())
        library = bundle(ROOT / "web", mint.folder)
        wallets = {name: Wallet.command_line(mint, name) for name in members(mint, "wallets")}
        stores = {
            kind: {name: Wallet.web(mint, name, library, kind) for name in members(mint, kind)}
            for kind in web_stores
        }
        every_purse = [purse for purses in stores.values() for purse in purses.values()]
        self.assertEqual((len(wallets), len(every_purse)), (19, 14 * len(web_stores)))
        shutil.copytree(mint.folder / "wallets/busy-0", mint.folder / "wallets/backup")

        mint.start_reserve()
        payouts_before = payouts(mint)
        for number in range(5):
            mint.start_guardian(number)
        mint.await_ready(range(5))
        # Its wallet never saw the receipt, so only the guardians can have this payout made.
        until("the old payout is made", lambda: payouts(mint) > payouts_before)
        mint.start_gateway("--receipt-file=data/gateway.receipt")
        invite = mint.invite(mint.first_port + GATEWAY)
        together(partial(it, "join", invite) for it in [*wallets.values(), *every_purse])
        if are_copies:
            together(partial(wallet, "restore") for wallet in wallets.values())
        together(partial(finish, wallet) for wallet in wallets.values())
        together(partial(finish_in_web, purse) for purse in every_purse)
        stranger = Wallet.command_line(mint, "stranger")
        stranger("join", invite)
        self.assert_spent(stranger, [kind["spent"] for kind in tokens.values()])

        # The two latecomers catch up, and from then on no quorum can do without them.
        for number in (5, 6):
            mint.start_guardian(number)
        mint.await_ready(GUARDIANS)
        mint.kill("guardian-0", "guardian-1")

        wallets["payee"]("receive", tokens["wallets"]["unclaimed"])
        wallets["payee"]("recover", tokens["wallets"]["locked"])
        for payer in LOCKERS:
            number = the_lock(wallets[payer]("history"))["number"]
            wallets["payee"]("recover", wallets[payer]("token", number)["token"])
        for kind, purses in stores.items():
            for token in ("unclaimed", "locked"):
                purses["payee"]("receive", tokens[kind][token])
            for payer in LOCKERS:
                purses["payee"]("receive", the_lock(purses[payer]("overview"))["token"])
            finish_in_web(purses["payee"])
        for busy in (wallets[f"busy-{number}"] for number in range(4)):
            for operation in busy("history")["operations"]:
                if operation["status"] == "unclaimed":
                    busy("take-back", operation["number"])
        self.assert_spent(stranger, [kind["unclaimed"] for kind in tokens.values()])

        in_web = [(purses, redeem_all_in_web) for purses in stores.values()]
        for some, redeem in [(wallets, redeem_all), *in_web]:
            paid = together(partial(redeem, wallet) for wallet in some.values())
            owed = {name: FUNDS + GAINS.get(name.split("-")[0], 0) for name in some}
            self.assertEqual(dict(zip(some, paid, strict=True)), owed)

        backup = Wallet.command_line(mint, "backup")
        backup("join", invite)
        backup("restore")
        finish(backup)
        self.assertEqual(backup("balance")["balance"]["spendable"], 0)
        self.assertEqual(wallets["busy-0"]("account")["amount"], FUNDS)

        for number in (0, 1):
            mint.start_guardian(number)
        mint.await_ready(GUARDIANS)
        self.assertIn("fully backed", mint.run("audit", "--timeout=120", invite))
        proofs = [mint.get(GATEWAY, "/proofs"), *(mint.page(it, "/proofs") for it in GUARDIANS)]
        self.assertEqual(set(proofs), {b"[]"})

    def test_the_keys_reserve_and_wallets_of_4fccf01_open(self) -> None:
        mint = self.unpack("4fccf01")
        mint.start_reserve()
        for number in GUARDIANS:
            shutil.rmtree(mint.folder / f"data/guardian-{number}")
            mint.start_guardian(number)
        until("all serve", lambda: all(mint.page(it, "/federation") for it in GUARDIANS))
        invite = mint.invite(mint.first_port + GATEWAY)

        for name, spendable, at_reserve in [("payer", 31, 50), ("payee", 51, 52)]:
            wallet = Wallet.command_line(mint, name)
            balance = wallet("balance", "--offline")["balance"]
            self.assertEqual(balance["spendable"], spendable)
            wallet("--direct", "join", invite)
            self.assertEqual(wallet("account")["amount"], at_reserve)
        for name in members(mint, "wallets"):
            if name.endswith(tuple(FATES)):
                unfinished = Wallet.command_line(mint, name)("balance", "--offline")["unfinished"]
                kind = name.split("-")[0].replace("accept", "receive")
                self.assertEqual([operation["kind"] for operation in unfinished], [kind], name)

    def assert_spent(self, wallet: Wallet, tokens: list[str]) -> None:
        for token in tokens:
            status, printed = wallet.attempt("receive", token)
            self.assertEqual((status, printed.get("error", {}).get("code")), (1, SPENT), printed)


def members(mint: Mint, kind: str) -> list[str]:
    return sorted(path.stem for path in (mint.folder / kind).iterdir())


def payouts(mint: Mint) -> int:
    journal = until("the reserve answers", lambda: mint.get(RESERVE, "/journal?after=0"))
    return (journal or b"").count(b'{"payout"')


def the_lock(history: Any) -> Any:
    (lock,) = (operation for operation in history["operations"] if operation["kind"] == "lock")
    return lock


def finish(wallet: Wallet) -> None:
    def is_finished() -> bool:
        status, printed = wallet.attempt("check")
        assert status in (0, 3), f"{wallet.command[2]}: {printed}"
        return status == 0

    until(f"{wallet.command[2]} has nothing pending", is_finished)


def finish_in_web(purse: Wallet) -> None:
    def is_finished() -> bool:
        purse("resume")
        return all(it["status"] != "pending" for it in purse("overview")["operations"])

    until(f"{purse.command[2]} has nothing pending", is_finished)


def redeem_all(wallet: Wallet) -> int:
    """Returns what the member then has at the reserve."""
    wallet.attempt("redeem", wallet("balance")["balance"]["spendable"])
    finish(wallet)
    return int(until("the reserve answers", lambda: wallet("account")["amount"]))


def redeem_all_in_web(purse: Wallet) -> int:
    purse("redeem", purse("overview")["balance"]["spendable"]["$bigint"])
    finish_in_web(purse)
    return int(purse("reserveBalance")["$bigint"])
