"""Upgrades a mint by the steps of CHANGELOG.md, while its members' wallets pay each other.

Two payees race for every token. In the end each member redeems all, and must have exactly its due.
"""

import argparse
import random
import secrets
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path
from threading import Event

from .make import found
from .mint import GATEWAY, GUARDIANS, PATIENCE_S, Mint, together, until
from .wallets import SPENT, Wallet, finish, redeem_all

CIRCLES = 4
FUNDS = 100_000
PRICE_MAX = 300
PAYMENTS_PER_STEP = 5
PAUSE_S = 2


class Circle:
    """Three members who pay each other."""

    def __init__(self, mint: Mint, number: int, seed: int) -> None:
        self.wallets = [Wallet.command_line(mint, f"{number}-{it}") for it in range(3)]
        self.chance, self.due = random.Random(f"{seed}/{number}"), [FUNDS] * 3
        self.spent: list[str] = []
        for wallet in self.wallets:
            wallet("join", mint.invite(mint.first_port + GATEWAY))
            wallet("faucet", FUNDS)
            wallet("deposit", FUNDS // 2)

    def keep_paying(self, is_over: Event) -> None:
        # So one token is made before the upgrade, and claimed after it.
        claim_last = self.pay()
        while not is_over.is_set():
            self.pay()()
            wallet = self.chance.choice(self.wallets)
            wallet.attempt(self.chance.choice(["deposit", "redeem"]), self.price())
            finish(wallet)
        claim_last()

    def pay(self) -> Callable[[], None]:
        """Makes a token, and returns the race for it."""
        (payer, *payees), amount = self.chance.sample(range(3), 3), self.price()
        send = partial(self.wallets[payer].attempt, "send", amount)
        token = until("a token is made", lambda: send()[1].get("token"))
        self.due[payer] -= amount
        return partial(self.race, token, amount, payees)

    def race(self, token: str, amount: int, payees: list[int]) -> None:
        gains = together(partial(gain, self.wallets[payee], token) for payee in payees)
        assert sorted(gains) == [0, amount], f"a token of {amount} paid {gains}"
        self.due[payees[gains.index(amount)]] += amount
        self.spent.append(token)

    def price(self) -> int:
        return self.chance.randint(1, PRICE_MAX)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the program of 1de76c81")
    parser.add_argument("new", type=Path)
    parser.add_argument("folder", type=Path, help="is made, and kept if the check fails")
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    parser.add_argument("--reboot", action="store_true", help="reboot too, and give five words")
    parser.add_argument("--reserve-last", action="store_true", help="against the changelog's order")
    options = parser.parse_args()
    print(f"seed {options.seed}")
    options.folder.mkdir()
    with closing(Mint(options.old, options.folder.resolve())) as mint:
        found(mint, "--note-fee=0")
        mint.start_reserve("--faucet")
        for number in GUARDIANS:
            mint.start_guardian(number)
        mint.await_ready(GUARDIANS)
        mint.start_gateway()
        circles = together(partial(Circle, mint, it, options.seed) for it in range(CIRCLES))
        order = random.Random(options.seed).sample(GUARDIANS, len(GUARDIANS))
        upgrade_amid(circles, mint, order, options)
        settle(circles, mint)
    shutil.rmtree(options.folder)


def upgrade_amid(
    circles: list[Circle], mint: Mint, order: list[int], options: argparse.Namespace
) -> None:
    def stop(name: str) -> None:
        mint.processes[name].terminate()
        mint.processes[name].wait(PATIENCE_S)

    def restart(*guardians: int) -> None:
        for number in guardians:
            stop(f"guardian-{number}")
            if options.reboot:
                mint.reboot(number)
            mint.start_guardian(number)

    def restart_reserve() -> None:
        stop("reserve")
        mint.start_reserve("--faucet")

    def see_payments(step: str) -> None:
        def have_paid() -> bool:
            for payer in payers:
                assert not payer.done(), payer.result()
            for name, process in mint.processes.items():
                assert process.poll() is None, f"{name} has ended by itself"
            return all(len(it.spent) >= goal for it, goal in zip(circles, goals, strict=True))

        goals, began = [len(it.spent) + PAYMENTS_PER_STEP for it in circles], time.monotonic()
        until(f"members pay with {step}", have_paid)
        print(f"With {step}, members paid within {time.monotonic() - began:.0f} s.", flush=True)

    new, is_over = options.new.resolve(), Event()
    with ThreadPoolExecutor(CIRCLES) as pool:
        payers = [pool.submit(circle.keep_paying, is_over) for circle in circles]
        try:
            see_payments("nothing new")
            mint.program = new
            if not options.reserve_last:
                restart_reserve()
            for number in order:
                restart(number)
                time.sleep(PAUSE_S)
            if options.reserve_last:
                restart_reserve()
            if options.reboot:
                mint.confirm_guardians(range(5))
            see_payments("new guardians and a new reserve")
            mint.await_ready(GUARDIANS)
            mint.kill(*(f"guardian-{number}" for number in order[:2]))
            see_payments("the two latecomers needed")
            mint.kill(*(f"guardian-{number}" for number in order[2:]), "reserve")
            mint.start_reserve("--faucet")
            for number in order:
                mint.reboot(number)
                mint.start_guardian(number)
            see_payments("every machine rebooted")
            stop("gateway")
            mint.start_gateway()
            see_payments("a new gateway")
            for circle in circles:
                for wallet in circle.wallets[1:]:
                    wallet.command[0] = str(new)
            see_payments("two new wallets of three")
        finally:
            is_over.set()
        for payer in payers:
            payer.result()


def settle(circles: list[Circle], mint: Mint) -> None:
    invite, stranger = mint.invite(mint.first_port + GATEWAY), Wallet.command_line(mint, "stranger")
    stranger("join", invite)
    tokens = [token for circle in circles for token in circle.spent]
    for token in tokens:
        status, printed = stranger.attempt("receive", token)
        assert (status, printed.get("error", {}).get("code")) == (1, SPENT), printed
    for circle in circles:
        paid = together(partial(redeem_all, wallet) for wallet in circle.wallets)
        assert paid == circle.due, f"members have {paid}, and are due {circle.due}"
    mint.await_ready(GUARDIANS)
    assert "fully backed" in mint.run("audit", "--timeout=120", invite)
    proofs = {mint.get(GATEWAY, "/proofs"), *(mint.page(it, "/proofs") for it in GUARDIANS)}
    assert proofs == {b"[]"}, proofs
    print(f"Each of {len(tokens)} tokens paid once, and each member has its due.")


def gain(payee: Wallet, token: str) -> int:
    def spendable() -> int:
        return int(payee("balance", "--offline")["balance"]["spendable"])

    before = spendable()
    payee.attempt("receive", token)
    finish(payee)
    return spendable() - before


if __name__ == "__main__":
    main()
