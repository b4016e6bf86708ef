"""The reserve as its keeper runs it: "Keeping a reserve" and "Its folder" of docs/reserve.md."""

import asyncio
import os
import shutil
import sqlite3
from asyncio import sleep
from contextlib import closing

from rig import RESERVE, local
from stage import Stage, scene
from wallet_scenes import Wallet


async def restart_reserve(s: Stage) -> None:
    s.rig.kill("reserve")
    s.rig.start("reserve")
    assert await s.until(lambda: s.balance(s.account.public), 30), "the reserve did not start"


@scene(notes=0)
async def keeper_entries(s: Stage) -> None:
    """A reserve with a fee and no faucet. Its keeper repeats each entry, while it is killed."""
    s.rig.flags["reserve"] = {"--faucet": None, "--transfer-fee": "2"}
    await restart_reserve(s)
    address = (await (member := Wallet(s, "member"))("join", s.rig.invite))["address"]
    s.ok(72, "a reserve has no faucet unasked", (await member("faucet", 5))["exit"] == 1)

    async def enter(verb: str, amount: int, reference: object) -> int:
        options = ["--data", "reserve", "--url", f"http://{local(RESERVE)}"]
        command = ["reserve", verb, address, amount, "--reference", reference, *options]
        return int((await s.run_command(*command))[0])

    async def holds(amount: int, rule: str) -> None:
        held = (await member("account"))["amount"]
        s.ok(72, rule, held == amount, held, amount)

    await enter("credit", 1, "first")
    s.ok(72, "a debit cannot overdraw", await enter("debit", 500, "early"))
    for turn in range(1, 9):
        for verb, amount in (("credit", 1000), ("debit", 300)):
            tries = asyncio.gather(*(enter(verb, amount, turn) for _ in range(3)))
            await sleep(s.random.uniform(0, 0.05))
            await restart_reserve(s)
            await tries
            await enter(verb, amount, turn)
        await holds(1 + 700 * turn, "an entry with a reference is made once")
    s.ok(72, "a refused entry stays refused", await enter("debit", 500, "early"))
    await member("deposit", 1000)
    await holds(1 + 700 * 8 - 1002, "a transfer costs its payer the fee")
    await member("redeem", 1000, "--to", address)
    await holds(1 + 700 * 8 - 2, "a payout is free")


@scene(notes=8)
async def rotten_reserve(s: Stage) -> None:
    """The reserve loses its database's log, or half of it, or a balance rots."""
    folder, s.rig.supervising = f"{s.rig.folder}/reserve", False
    before = await s.balance(s.account.public)
    for harm in ("no log", "half a log", "a rotten balance"):
        for _ in range(20):
            await s.transfer(None, s.account.public, 1)
        before += 20
        s.rig.kill("reserve")
        shutil.copytree(folder, f"{folder}-sound")
        log = f"{folder}/reserve.sqlite-wal"
        if harm == "no log":
            os.remove(log)
        elif harm == "half a log":
            os.truncate(log, min(os.path.getsize(log) // 2, 1 << 16))
        else:
            with closing(sqlite3.connect(f"{folder}/reserve.sqlite")) as database, database:
                database.execute("UPDATE balances SET amount = amount + 1")
        s.rig.start("reserve")
        code = await s.until(lambda: sleep(0, s.rig.running["reserve"].poll()), 20)
        is_safe = code or await s.balance(s.account.public) == before
        s.ok(68, "the reserve does not start on less than it has answered from", is_safe, harm)
        s.note(f"{harm}: {s.rig.last_words('reserve')[-1][-150:]}")
        s.rig.kill("reserve")
        shutil.rmtree(folder)
        os.rename(f"{folder}-sound", folder)
        await s.run_command("reserve", "confirm", "--data", "reserve")
        await restart_reserve(s)
        s.ok(68, "a copy of the whole folder has all", await s.balance(s.account.public) == before)
