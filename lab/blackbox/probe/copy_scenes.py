"""Many devices and copies on one member's words, at a mint with a fee, where all is killed.

Every amount is used once, so that it names its payment in the reserve's journal."""

import asyncio
import contextlib
import functools
import os
import shutil
import time
from asyncio import sleep
from collections import Counter
from signal import SIGCONT, SIGSTOP

from rig import PROXY, RESERVE
from stage import EVERYONE, scene
from wallets import Town
from wire import ACCEPTED, Reader, get_json, http, now, unhex

DEVICES, FUNDS, SECONDS = range(3), 10**9, 100
SHOP = len(DEVICES)


class Family(Town):
    def __init__(self, rig):
        super().__init__(rig)
        self.turns = [asyncio.Lock() for _ in range(SHOP + 1)]
        self.locked = []

    async def does(self, w, *args, **options):
        async with self.turns[w]:
            status, answer = await self.wallet(w, *args, **options)
            # A script must ask for a copy to be restored.
            if answer.get("error", {}).get("code") == 727:
                await self.wallet(w, "restore", **options)
                return await self.wallet(w, *args, **options)
            return status, answer

    async def surely(self, w, *args, **options):
        for _ in range(4):
            status, answer = await self.does(w, *args, **options)
            if status == 0:
                return answer
        raise AssertionError(f"wallet {w} could not {args[0]}: {answer}")

    def folder(self, w):
        return f"{self.rig.folder}/wallet{w}"

    async def copy(self, w, other):
        """The device loses all that it had, and gets another's files, even in mid-command."""
        command = self.running.get(other)
        if is_running := command and command.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(command.pid, SIGSTOP)
            time.sleep(0.02)
        shutil.copytree(self.folder(other), new := f"{self.folder(w)}-{os.urandom(4).hex()}")
        if is_running:
            with contextlib.suppress(ProcessLookupError):
                os.kill(command.pid, SIGCONT)
        async with self.turns[w]:
            shutil.rmtree(self.folder(w), ignore_errors=True)
            os.rename(new, self.folder(w))

    async def pay(self, w, kind, *args):
        amount = next(self.amounts)
        kill = 0.004 * 100 ** self.random.random() if self.random.random() < 0.4 else None
        status, answer = await self.does(w, kind, amount, *args, kill=kill)
        self.commands.append((kind, amount, status, answer.get("error")))
        return status, answer.get("token")

    async def live(self, w, until, account, address):
        while now() < until:
            kind = self.random.choice(["redeem"] * 4 + ["lock", "deposit"] * 2 + ["send", "other"])
            if kind == "other":
                await self.does(
                    w,
                    self.random.choice(["restore", "check"]),
                    kill=self.random.choice((0.1, 0.5, 2, 10)),
                )
                continue
            to = {"redeem": ["--to", account], "lock": ["--to", address]}.get(kind, [])
            status, token = await self.pay(w, kind, *to)
            if token and kind == "lock":
                self.locked.append(token)
            if self.random.random() < 0.2:
                await self.copy(w, self.random.choice([v for v in DEVICES if v != w]))
            elif status == 1:  # it may have been overtaken
                await self.does(w, "deposit", 10**6 + next(self.amounts))

    async def weather(self, until):
        while now() < until:
            victims = self.random.choice([["reserve"], ["gateway0"], EVERYONE, [], [], []])
            self.rig.kill(*victims)
            await sleep(self.random.choice((1, 6)))
            self.rig.start(*victims)
            await sleep(4)


async def movements():
    found = []
    while page := (await get_json(RESERVE, f"/journal?after={len(found)}"))["statement"][
        "movements"
    ]:
        found += page
    return found


@scene(fee=3, notes=0, limit=600)
async def copies_of_one_wallet(s):
    """Three devices on the same words pay a shop through a lying gateway. They are killed, restored
    and overwritten with each other's files. In the end the words alone must bring back the rest."""
    family = Family(s.rig)
    for w in (*DEVICES, SHOP):
        await asyncio.start_server(functools.partial(family.proxy, w), "127.0.0.1", PROXY + w)
    for w in (0, SHOP):
        await family.surely(w, "join", s.rig.invite)
    await family.surely(0, "faucet", FUNDS)
    await family.surely(0, "deposit", 10**7)
    words = (await family.surely(0, "words"))["words"] + "\n"
    account, address = [(await family.surely(SHOP, it))["address"] for it in ("account", "address")]
    for w in DEVICES[1:]:
        await family.copy(w, 0)

    family.lying, until = True, now() + SECONDS
    await asyncio.gather(
        family.weather(until), *(family.live(w, until, account, address) for w in DEVICES)
    )
    family.lying = False
    await s.rig.unready()
    await asyncio.gather(*family.late)
    for w in DEVICES:
        for _ in range(4):
            if (status := (await family.does(w, "check"))[0]) == 0:
                break
        s.ok(51, "nothing stays pending in a copy", status == 0, w, status)

    for w in DEVICES:
        shutil.rmtree(family.folder(w))
    await family.surely(0, "restore", s.rig.invite, "--paid", address, stdin=words)
    for op in (await family.surely(0, "history", "--last", 10**6))["operations"]:
        if op["status"] == "unclaimed":
            family.locked.append((await family.surely(0, "token", op["number"]))["token"])
    for token in family.locked:
        await family.does(SHOP, "receive", token)
    received = Counter(
        op["amount"]
        for op in (await family.surely(SHOP, "history", "--last", 10**6))["operations"]
        if op["status"] == "done"
    )
    await sleep(2)
    paid = Counter(
        Reader(unhex(m["payout"]["receipt"])).statement(ACCEPTED).body[1][1]
        for m in await movements()
        if "payout" in m
    )
    for kind, amount, status, error in family.commands:
        if kind in ("redeem", "lock"):
            times = (paid if kind == "redeem" else received)[amount]
            s.ok(
                52,
                "whatever its copies do, a payment is made as it said, and at most once",
                times in {0: (1,), 1: (0,)}.get(status, (0, 1)),
                kind,
                f"{amount}: status {status}, made {times} times",
                error,
            )
    s.note(f"exit statuses: {sorted(Counter((c[0], c[2]) for c in family.commands).items())}")
    s.ok.requests += len(family.commands)

    for w in (0, SHOP):
        if left := (await family.surely(w, "check"))["balance"]["spendable"]:
            await family.surely(w, "redeem", left)
    await sleep(3)
    accounts = [(await family.surely(w, "account"))["amount"] for w in (0, SHOP)]
    report = (await http(s.ports[0] + 2, f"/report/{os.urandom(32).hex()}"))[1]
    fees, outstanding = (int.from_bytes(report[at : at + 16], "little") for at in (40, 56))
    s.ok(
        56,
        "after all copies are lost, the words bring back all but the fees",
        sum(accounts) + fees == FUNDS and not outstanding,
        f"{FUNDS - sum(accounts) - fees} missing, {outstanding} outstanding",
    )
