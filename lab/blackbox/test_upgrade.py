"""The data of earlier releases opens, and its money can be spent exactly once."""

import json
import os
import shutil
import tarfile
import tempfile
import unittest
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from upgrade.make import FATES, FORMER_GATEWAY, FUNDS, OPEN_PRICE, PAID_PRICE
from upgrade.mint import GATEWAY, GUARDIANS, HTTP, PATIENCE_S, RESERVE, SHOP, Mint, together, until
from upgrade.wallets import (
    FIXTURES,
    SPENT,
    WEB_STORES,
    Wallet,
    bundle,
    finish,
    make_original,
    redeem_all,
)

ROOT = Path(__file__).parents[2]
PROGRAM = Path(os.environ.get("HARBORMINT_PROGRAM", ROOT / "target/debug/harbormint"))
# What each member has gained once every payment has arrived, by the first word of its name.
GAINS = {"payer": -19, "payee": 31, "lock": -8, "receive": 1, "accept": 1}
LOCKERS = [f"lock-{fate}" for fate in FATES]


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
        self.pay_every_member(self.unpack("977a911"), confirm_five, ["purses"], are_copies=True)

    def test_a_converted_mint_of_4fccf01_pays_every_member_exactly_once(self) -> None:
        self.pay_every_member(self.unpack("4fccf01"), convert_and_restart, [], are_copies=True)

    def test_a_mint_of_c2d3a44_pays_every_member_exactly_once(self) -> None:
        self.pay_the_originals(self.unpack("c2d3a44"), confirm_five)

    def test_a_mint_of_1de76c81_pays_every_member_exactly_once(self) -> None:
        mint = self.unpack("1de76c81")
        mint.confirm_copies()
        self.pay_the_originals(mint, start_five)

    def test_a_mint_of_8c260d9b_pays_every_member_exactly_once(self) -> None:
        mint = self.unpack("8c260d9b")
        mint.confirm_copies()
        self.pay_the_originals(mint, start_five)

    def pay_the_originals(self, mint: Mint, reopen: Callable[[Mint], None]) -> None:
        for name in members(mint, "wallets"):
            make_original(mint.folder / "wallets" / name)
        self.pay_every_member(mint, reopen, list(WEB_STORES), are_copies=False)
        links = {mint.page(number, "/amendments/1") for number in GUARDIANS}
        self.assertEqual(links, {mint.get(GATEWAY, "/amendments/1")})
        self.assertIn(FORMER_GATEWAY.encode(), links.pop() or b"")

    def test_a_conversion_bears_damage_and_refuses_what_could_lose_receipts(self) -> None:
        mint = self.unpack("4fccf01")
        mint.start_reserve()
        old = set_aside(mint)
        signature = convert(mint, 0, old)
        shutil.copytree(mint.folder / old[6], mint.folder / "copy")
        for arguments, why in [
            ([*old[3:], "copy"], "only 2 of these folders hold block"),
            ([*old[:4], f"./{old[0]}"], "folders of 5 guardians"),
            ([*old, "keys"], "no data folder of this mint"),
            ([*old, f"--signatures={'00' * 64}"], "signs another ledger"),
        ]:
            with self.assertRaisesRegex(AssertionError, why):
                convert(mint, 1, arguments)

        for file in (mint.folder / old[2]).glob("ordering-log/*"):
            rotten = bytearray(file.read_bytes())
            rotten[4100] ^= 1
            file.write_bytes(rotten)
        self.assertEqual(convert(mint, 0, old[2:]), signature)
        for file in (mint.folder / old[0]).glob("*/*"):
            file.write_bytes(file.read_bytes()[:4200].ljust(file.stat().st_size, b"x"))
        self.assertEqual(convert(mint, 0, old), signature)
        for file in mint.folder.glob("old-*/segments/*"):
            file.write_bytes(file.read_bytes()[:-1] + b"?")
        with self.assertRaisesRegex(AssertionError, "no folder has a sound copy"):
            convert(mint, 1, old)

    def test_a_conversion_goes_past_a_rotten_batch_and_loses_nothing(self) -> None:
        mint = self.unpack("4fccf01")
        mint.start_reserve()
        five = set_aside(mint)[2:]
        signature = convert(mint, 0, [*five, "--accept-loss"])
        # The bit is in a batch of block 47, which only three of the five folders hold.
        file = max((mint.folder / five[0]).glob("ordering-log/*"))
        rotten = bytearray(file.read_bytes())
        rotten[-14_000] ^= 1
        file.write_bytes(rotten)
        self.assertEqual(convert(mint, 0, [*five, "--accept-loss"]), signature)

    def pay_every_member(
        self, mint: Mint, reopen: Callable[[Mint], None], web_stores: list[str], are_copies: bool
    ) -> None:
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
        reopen(mint)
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

        gains = GAINS
        if "payment" in tokens["wallets"]:
            prices = OPEN_PRICE + PAID_PRICE
            gains = GAINS | {"payer": GAINS["payer"] - prices, "payee": GAINS["payee"] + prices}
            for kind, some in {"wallets": wallets, **stores}.items():
                self.settle_requests(some["payer"], some["payee"], tokens[kind], kind in stores)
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
            owed = {name: FUNDS + gains.get(name.split("-")[0], 0) for name in some}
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
        # Empty guardians never open a mint that has had a ledger, so they confirm no reserve.
        url = f"--url=http://{mint.address(RESERVE)}"
        mint.run("reserve", "go-alone", "--single-copy", "--data=data/reserve", url)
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

    def test_a_mint_of_977a911_rotates_and_moves_its_reserve(self) -> None:
        mint = self.unpack("977a911")
        mint.start_reserve()
        confirm_five(mint)
        mint.await_ready(range(5))
        mint.start_gateway()
        invite = mint.invite(mint.first_port + GATEWAY)

        moved = mint.address(RESERVE + 10)
        order = ["--rotate-keys", "--notice=0s", "--overlap=0s", f"--reserve-url=http://{moved}"]
        propose = partial(mint.run, "amend", "propose", *order, f"--federation={mint.federation}")
        together(partial(propose, f"--keys=keys/guardian-{number}") for number in range(5))
        until("the first keys are retired", lambda: mint.get(GATEWAY, "/amendments/4"))
        mint.kill("reserve")
        options = ["--data=data/reserve", f"--listen={moved}", f"--mint={mint.federation}"]
        mint.start("reserve", "reserve", *options)

        # Their requests were signed by that release, for keys that are now retired.
        names = [f"{kind}-{fate}" for kind in ("deposit", "redeem") for fate in FATES]
        wallets = [Wallet.command_line(mint, name) for name in names]
        together(partial(wallet, "join", invite) for wallet in wallets)
        together(partial(wallet, "restore") for wallet in wallets)
        together(partial(finish, wallet) for wallet in wallets)
        paid = together(partial(redeem_all, wallet) for wallet in wallets)
        self.assertEqual(paid, [FUNDS] * len(names))

        payee, restored = (Wallet.command_line(mint, name) for name in ("payee", "restored"))
        had = payee("balance", "--offline")["balance"]["unconfirmed"]
        found = restored("restore", invite, given=payee("words")["words"])["balance"]["spendable"]
        self.assertEqual((found, had > 0), (had, True))
        self.assertIn("fully backed", mint.run("audit", "--timeout=120", invite))

    def test_a_backup_from_before_the_upgrade_is_restored_with_all_later_entries(self) -> None:
        mint = self.unpack("1de76c81")
        mint.run("reserve", "backup", "old.backup", "--data=data/reserve")
        mint.confirm_copies()
        mint.start_reserve()
        start_five(mint)
        mint.await_ready(range(5))
        mint.start_gateway()
        invite = mint.invite(mint.first_port + GATEWAY)
        payer = Wallet.command_line(mint, "payer")
        make_original(mint.folder / "wallets/payer")
        payer("join", invite)
        payer("deposit", 20)

        mint.kill("reserve")
        shutil.rmtree(mint.folder / "data/reserve")
        options = ["--data=data/reserve", f"--witness={mint.federation}"]
        mint.run("reserve", "restore", "old.backup", *options)
        mint.run("reserve", "confirm", "--data=data/reserve")
        mint.start_reserve()
        self.assertEqual(payer("account")["amount"], 30)
        payer("deposit", 30)
        self.assertIn("fully backed", mint.run("audit", "--timeout=120", invite))

    def test_a_mint_of_1de76c81_rotates_and_serves_a_shop_and_a_payroll(self) -> None:
        mint = self.unpack("1de76c81")
        mint.confirm_copies()
        mint.start_reserve()
        for number in GUARDIANS:
            mint.start_guardian(number)
        mint.await_ready(GUARDIANS)
        mint.start_gateway()
        invite = mint.invite(mint.first_port + GATEWAY)
        payer, payee, stranger = (Wallet.command_line(mint, it) for it in ("payer", "payee", "new"))
        for name in "payer", "payee":
            make_original(mint.folder / "wallets" / name)
        together(partial(wallet, "join", invite) for wallet in (payer, payee, stranger))
        had = [wallet("balance")["balance"]["spendable"] for wallet in (payer, payee)]

        mint.amend(range(5), "--rotate-keys", "--notice=0s", "--overlap=0s")
        until("the first keys are retired", lambda: mint.get(GATEWAY, "/amendments/5"))

        shop = open_shop(mint, invite)
        payer("pay", shop("orders", {"id": "A", "amount": 9})["request"])
        self.assertEqual(shop("orders/A?wait=60")["status"], "paid")
        shop("orders/A/refunds", {"amount": 2})
        (refund,) = until("it is refunded", lambda: done(shop("orders/A/refunds")))
        payer("receive", refund["token"])

        wages = mint.folder / "wages.csv"
        wages.write_text(f"payee,amount\n{payee('address')['address']},8\n")
        first, again = (payer("pay-many", wages, "--key=January")["payments"] for _ in range(2))
        self.assertEqual(first[0]["token"], again[0]["token"])
        payee("receive", first[0]["token"])

        before = json.loads((mint.folder / "tokens.json").read_text())["wallets"]
        payee("receive", before["unclaimed"])
        self.assert_spent(stranger, [before["spent"], before["unclaimed"], refund["token"]])
        has = [wallet("balance")["balance"]["spendable"] for wallet in (payer, payee)]
        self.assertEqual(has, [had[0] - 9 + 2 - 8, had[1] + 8 + 5])
        self.assertIn("fully backed", mint.run("audit", "--timeout=120", invite))

    def settle_requests(self, payer: Wallet, payee: Wallet, made: Any, is_web: bool) -> None:
        """One request is still open, and the payment of another has not been taken."""
        for request, token in [
            (made["paid request"], made["payment"]),
            (made["open request"], payer("pay", made["open request"])["token"]),
        ]:
            # The web wallet of that release kept no request once it was closed.
            payee("recover" if is_web else "receive", token)
            self.assertNotEqual(payer.attempt("pay", request)[0], 0)

    def assert_spent(self, wallet: Wallet, tokens: list[str]) -> None:
        for token in tokens:
            status, printed = wallet.attempt("receive", token)
            self.assertEqual((status, printed.get("error", {}).get("code")), (1, SPENT), printed)


def open_shop(mint: Mint, invite: str) -> Callable[..., Any]:
    """Returns a call of its API."""
    key = mint.run("shop", "--data=shop", "key", "add", "test")
    mint.start(
        "shop", "shop", "--data=shop", f"--invite={invite}", f"--listen={mint.address(SHOP)}"
    )
    until("the shop is ready", lambda: mint.get(SHOP, "/ready") is not None)

    def call(path: str, body: object = None) -> Any:
        url, data = f"http://{mint.address(SHOP)}/v1/{path}", json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {key}", "Idempotency-Key": path}
        request = urllib.request.Request(url, data if body else None, headers)
        with HTTP.open(request, timeout=PATIENCE_S) as answer:
            return json.load(answer)

    return call


def done(refunds: Any) -> list[Any]:
    return [refund for refund in refunds["data"] if refund["status"] == "done"]


def start_five(mint: Mint) -> None:
    for number in range(5):
        mint.start_guardian(number)


def confirm_five(mint: Mint) -> None:
    """Starts five folders that have neither anchors nor run files, on their operators' word."""
    mint.confirm_guardians(range(5))
    start_five(mint)


def convert_and_restart(mint: Mint) -> None:
    """Five operators follow the guide. The other two are left with empty folders."""
    old = set_aside(mint)
    signatures = ",".join(convert(mint, number, old) for number in range(5))
    for number in range(5):
        convert(mint, number, [*old, f"--signatures={signatures}"])
    start_five(mint)
    until("five have sealed", lambda: all(map(partial(approves_restart, mint), range(5))))


def set_aside(mint: Mint) -> list[str]:
    for number in GUARDIANS:
        (mint.folder / f"data/guardian-{number}").rename(mint.folder / f"old-{number}")
    return [f"old-{number}" for number in GUARDIANS]


def convert(mint: Mint, number: int, arguments: list[str]) -> str:
    said = recover(mint, number, "convert", f"--into=data/guardian-{number}", *arguments)
    return said.partition("Your signature:")[2].split()[0]


def approves_restart(mint: Mint, number: int) -> bool:
    with suppress(AssertionError):
        return bool(recover(mint, number, "restart", "0", "--without=5,6"))
    return False


def recover(mint: Mint, number: int, *words: str) -> str:
    files = [f"--federation={mint.federation}", f"--keys=keys/guardian-{number}"]
    return mint.run("recover", *words, *files)


def members(mint: Mint, kind: str) -> list[str]:
    return sorted(path.stem for path in (mint.folder / kind).iterdir())


def payouts(mint: Mint) -> int:
    journal = until("the reserve answers", lambda: mint.get(RESERVE, "/journal?after=0"))
    return (journal or b"").count(b'{"payout"')


def the_lock(history: Any) -> Any:
    (lock,) = (operation for operation in history["operations"] if operation["kind"] == "lock")
    return lock


def finish_in_web(purse: Wallet) -> None:
    def is_finished() -> bool:
        purse("resume")
        return all(it["status"] != "pending" for it in purse("overview")["operations"])

    until(f"{purse.command[2]} has nothing pending", is_finished)


def redeem_all_in_web(purse: Wallet) -> int:
    purse("redeem", purse("overview")["balance"]["spendable"]["$bigint"])
    finish_in_web(purse)
    return int(purse("reserveBalance")["$bigint"])
