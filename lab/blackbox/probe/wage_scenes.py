"""Payments with keys, and payrolls: "Keys" and "Many payments" of docs/wallet-commands.md."""

import asyncio
import csv
from asyncio import sleep
from collections import Counter
from typing import Any

from market import Chain, status
from request_scenes import NOTE_BYTES, decode, notes_of
from rotation_scenes import rotate
from stage import EVERYONE, TINY, Stage, scene
from wallet_scenes import Wallet, bech32m, joined
from wire import Key, Reader

Row = tuple[str, int]
FUNDS, ROWS = 10**8, 120


def worth(token: str) -> int:
    is_locked = token.startswith("hmlocked")
    notes = Reader(decode(token)[80:]).rows(NOTE_BYTES) if is_locked else notes_of(token)
    return sum(1 << note[8] for note in notes)


def write_payroll(s: Stage, rows: list[Row]) -> None:
    """In a new order each time, and as one spreadsheet or another saves it."""
    encoding, mark = s.random.choice([("utf-8-sig", ","), ("utf-16", "\t"), ("cp1252", ";")])
    with open(f"{s.rig.folder}/wages.csv", "w", encoding=encoding, newline="") as out:
        lines = [(*row, "=Zoë, née; O'Neil") for row in s.random.sample(rows, len(rows))]
        csv.writer(out, delimiter=mark).writerows([("payee", "amount", "memo"), *lines])


async def unrest(s: Stage) -> None:
    """Keys and fee change twice, and each kind of server is killed during each change."""
    chain = Chain(s)
    for fee in (s.mint.fee, s.mint.fee + 1):
        await rotate(s, fee)
        for victims in s.random.sample([["reserve"], ["gateway0"], EVERYONE], 3):
            await sleep(s.random.uniform(1, 3))
            s.rig.kill(*victims)
            await sleep(s.random.uniform(0, 2))
            s.rig.start(*victims)
        await chain.rotated(fee, "busy wallets")


async def adds_up(s: Stage, promise: int, payer: Wallet, paid: int) -> None:
    """Only the payer has paid fees so far."""
    left, fees = await payer.spendable(), (await status(s, 0))["fees"]
    rule = "the payer has lost just the payments and the fees"
    s.ok(promise, rule, left + paid + fees == FUNDS, f"{FUNDS - left - paid - fees} is missing")


@scene(fee=1, epochs=TINY, notes=0, limit=600)
async def wages_amid_kills(s: Stage) -> None:
    """`pay-many` is killed, run twice at once, and run again on a file that is sorted and saved
    anew, while servers are killed and keys and fee change."""
    payer, payee = await joined(s, "payer", FUNDS), await joined(s, "payee")
    address, paid = (await payee("address"))["address"], 0
    own: list[str] = []
    endings: Counter[int] = Counter()
    trouble = s.background(unrest(s))
    while not trouble.done():
        accounts = {bech32m("hmaddr", it): it for it in (Key().public for _ in range(ROWS // 4))}
        payees = [bech32m("hmpayee", s.mint.id + bytes(16) + Key().public) for _ in range(ROWS)]
        rows = [(it, s.random.randrange(100, 9000)) for it in [address, *accounts, *payees]]
        command = ["--timeout", 1, "pay-many", "wages.csv", "--key", f"month {len(own)}"]
        tokens: dict[str, set[str]] = {it: set() for it in [address, *payees]}
        limit, exits = 0.1, list[int]()
        while exits.count(0) < 2:
            write_payroll(s, rows)
            limits = [limit * s.random.uniform(0.5, 1.5) for _ in range(s.random.choice((1, 2)))]
            has_begun = any(await asyncio.gather(*map(s.balance, accounts.values())))
            for result in await asyncio.gather(*(payer(*command, limit=it) for it in limits)):
                # A run that never had its turn at the wallet (703) cannot know.
                is_true = result["exit"] != 1 or result["code"] == 703 or not has_begun
                s.ok(76, "status 1 means that no row is paid", is_true, result.get("error"))
                exits.append(result["exit"])
                for payment in result.get("payments", []):
                    if payment["token"]:
                        tokens[payment["payee"]].add(payment["token"])
            limit *= 1.3
        endings.update(exits)
        for to, amount in rows:
            if to in accounts:
                got = [await s.until(lambda it=accounts[to]: s.balance(it), 30)]
            else:
                got = [worth(token) for token in tokens[to]]
            s.ok(76, "each row is paid once, in full", got == [amount], got, amount)
        paid += sum(amount for _, amount in rows)
        own += tokens[address]
    await trouble
    s.note(f"{len(own)} payrolls. Exit statuses: {dict(endings)}")
    for what, row in (("too dear", (address, FUNDS)), ("mistyped", (address[:-1], 500))):
        write_payroll(s, [*rows[1:], row])
        result = await payer("pay-many", "wages.csv", "--key", what)
        s.ok(76, "a payroll in doubt pays nobody", result["exit"] == 1, what, result)
    # One payee has several rows, and gets another later.
    account = Key().public
    rows = [(bech32m("hmaddr", account), amount) for amount in (300, 100, 300, 200, 400)]
    for count in (4, 4, 4, 5, 5):
        write_payroll(s, rows[:count])
        result = await payer("pay-many", "wages.csv", "--key", "extras")
        held, owed = await s.balance(account), sum(amount for _, amount in rows[:count])
        rule = "a payee's rows may be sorted and added to"
        s.ok(76, rule, (result["exit"], held) == (0, owed), held, owed, result.get("error"))
    paid += held
    await adds_up(s, 76, payer, paid)
    for token in own:
        s.ok(76, "the payee can take a wage", (await payee("receive", token))["exit"] == 0)


@scene(fee=1, epochs=TINY, notes=0, limit=600)
async def keys_amid_kills(s: Stage) -> None:
    """`send`, `lock` and `redeem` with a key are killed and repeated, amid the same faults. In the
    end the words alone must bring back the rest, from three keysets."""
    payer, payee = await joined(s, "payer", FUNDS), await joined(s, "payee")
    address, paid = (await payee("address"))["address"], 0
    tokens: list[str] = []
    trouble = s.background(unrest(s))
    while not trouble.done():
        verb, amount = s.random.choice(("send", "lock", "redeem")), s.random.randrange(100, 90_000)
        to = {"lock": address, "redeem": bech32m("hmaddr", account := Key().public)}.get(verb)
        options = ["--timeout", 3, "--key", f"after {paid}", *(["--to", to] if to else [])]
        limit, results = s.random.uniform(0.01, 0.1), list[dict[str, Any]]()
        while sum(it["exit"] == 0 for it in results) < 2:
            results.append(await payer(verb, amount, *options, limit=limit))
            limit *= 1.6
        shown = {it["token"] for it in results if it.get("token")}
        got = [worth(token) for token in shown]
        got = got or [await s.until(lambda account=account: s.balance(account), 30)]
        s.ok(75, "a payment with a key is made once", got == [amount], verb, got, amount)
        s.ok(75, "a repeat says so", results[-1]["repeated"], verb)
        other = await payer(verb, amount + 1, *options)
        s.ok(75, "a key with another amount is error 738", other["code"] == 738, verb, other)
        paid += amount
        tokens += shown
    await trouble
    await adds_up(s, 75, payer, paid)

    newest = (await payer("lock", 500, "--to", address))["token"]
    unknown = await payee("receive", "--offline", newest)
    s.ok(86, "an offline payee says that it lacks the new keys", unknown["code"] == 106, unknown)
    update = (await payer("mint-update"))["update"]
    known = await payee("receive", "--offline", stdin=f"{update}\n\n{newest}")
    s.ok(86, "with a mint update it takes new notes offline", known["exit"] == 0, known)
    for token in tokens:
        s.ok(75, "the payee can take each token", (await payee("receive", token))["exit"] == 0)
    await (heir := Wallet(s, "heir"))("restore", s.rig.invite, stdin=await payer.words())
    held = await heir.spendable() + await payee.spendable()
    outstanding = sum((await status(s, 0))["outstanding"].values())
    s.ok(56, "after rotations, the words find every note", held == outstanding, held, outstanding)
