"""Times an import, deposits, payouts and a shop on real processes, and prints the figures as JSON.

It takes any release's program, so two can be compared. The shop's gateway has the default limits.
"""

import argparse
import json
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

from upgrade.make import found
from upgrade.mint import GATEWAY, Mint, until
from upgrade.town import IBAN, Town, entry, statement
from upgrade.wallets import Wallet

CREDITS, MEMBERS, REPEATS, PRICE = 25_000, 8, 16, 25
# Selling begins with a warm-up. It ends before the gateway's burst is used up.
WARM_UP_S, SELLING_S = 5, 15


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    with (
        tempfile.TemporaryDirectory() as scratch,
        closing(Mint(parser.parse_args().program, Path(scratch))) as mint,
    ):
        found(mint, "--unit=EUR", "--decimals=2", "--note-fee=0")
        town = Town(mint)
        town.open()
        members = [Wallet.command_line(mint, f"member-{it}") for it in range(MEMBERS)]
        for member in members:
            member("join", town.invite)
        print(json.dumps(bank(town, members) | wallets(town, members) | shop(town, members)))


def bank(town: Town, members: list[Wallet]) -> dict[str, float]:
    town.keeper("bank", IBAN, "--name=Harbor Community")
    references = [it("deposit")["reference"] for it in members]
    euros = range(1, CREDITS + 1)
    credits = [entry(4, f"R{it}", it, "ada", references[it % MEMBERS]) for it in euros]
    (town.mint.folder / "credits.xml").write_text(statement(4, 0, sum(euros), *credits))
    stat = Path(f"/proc/{town.mint.processes['reserve'].pid}/stat")

    def cpu_s() -> float:
        return sum(map(int, stat.read_text().split()[13:15])) / 100

    before, import_s = cpu_s(), seconds(partial(town.keeper, "import", "credits.xml"))
    figures = {"import_s": round(import_s, 2), "import_cpu_s": round(cpu_s() - before, 2)}
    assert sum(it("account")["amount"] for it in members) == 100 * sum(euros)
    return figures


def wallets(town: Town, members: list[Wallet]) -> dict[str, float]:
    to = f"--to={town.bo('account')['address']}"
    figures = {
        "deposit_ms": median_ms(lambda it: members[it % MEMBERS]("deposit", "100.00")),
        "payout_ms": median_ms(lambda it: members[it % MEMBERS]("redeem", "1.00", to)),
    }
    assert town.bo("account")["amount"] == 100 * REPEATS
    return figures


def shop(town: Town, members: list[Wallet]) -> dict[str, float]:
    mint, place = town.mint, GATEWAY + 1
    options = [f"--federation={mint.federation}", f"--listen={mint.address(place)}"]
    mint.start("limited", "gateway", *options, "--threads=2")
    until("the shop's gateway is ready", lambda: mint.get(place, "/ready"))
    town.invite = mint.invite(mint.first_port + place)
    town.open_shop()
    began = time.monotonic()

    def sell(number: int) -> list[float]:
        ends: list[float] = []
        while time.monotonic() < began + SELLING_S:
            name = f"{number}-{len(ends)}"
            members[number]("pay", town.shop("orders", {"id": name, "amount": PRICE})["request"])
            assert town.shop(f"orders/{name}?wait=60")["status"] == "paid"
            ends.append(time.monotonic() - began)
        return ends

    with ThreadPoolExecutor(MEMBERS) as pool:
        ends = [end for each in pool.map(sell, range(MEMBERS)) for end in each]
    until("all is swept", lambda: town.shop("balance")["spendable"] == PRICE * len(ends))
    return {
        "sales_per_s": sum(WARM_UP_S <= it < SELLING_S for it in ends) / (SELLING_S - WARM_UP_S),
        "shop_payout_ms": median_ms(lambda it: town.transfer("payouts", 3, f"payout-{it}")),
    }


def seconds(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return time.monotonic() - began


def median_ms(work: Callable[[int], object]) -> float:
    return round(1000 * statistics.median(seconds(partial(work, it)) for it in range(REPEATS)))


if __name__ == "__main__":
    main()
