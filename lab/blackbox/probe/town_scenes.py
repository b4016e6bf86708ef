"""Members who pay each other and a shop, through a gateway that lies and loses answers.

Commands are interrupted and killed. Folders go back to backups and disk images, or are lost. Every
amount is used once, so that it names its payment in every history."""

import asyncio
import contextlib
import functools
import json
import os
import shutil
from collections import Counter, defaultdict
from signal import SIGINT, SIGKILL
from typing import Any

from request_scenes import Shop
from rig import PROXY, SPARE, local
from stage import EVERYONE, Stage, scene
from wallet_scenes import Wallet, bech32m
from wallets import FUNDS, WALLETS, Town
from wire import ACCEPTED, H, Reader, T, http, now, opt, text, u64

MEMBERS, SECONDS = range(WALLETS), 200
SHOP = f"http://{local(SPARE)}/pay"
Json = dict[str, Any]


class HonestShop(Shop):
    """It takes one token for a request. Some of its answers are slow, and some are lost."""

    def order(self, amount: int) -> str:
        payee = self.s.mint.id + os.urandom(16) + self.key.public
        terms = payee + u64(amount) + text("") * 2 + opt(None) + opt(text(SHOP))
        digest = H("payment-request", terms)
        made = str(bech32m("hmrequest", terms + self.key.sign(digest)))
        self.digests[made], self.taken[made] = digest, {}
        return made

    async def deliver(self, path: str, body: bytes) -> tuple[int, bytes]:
        request, token = (json.loads(body)[name] for name in ("request", "token"))
        async with self.turn:
            self.conduct[request] = ["none", await self.take(self.taken[request], token)]
        status, answer = await super().deliver(path, body)
        await asyncio.sleep(self.s.random.choice((0, 0.5)))
        return status * (self.s.random.random() < 0.7), answer

    async def take(self, taken: dict[str, int], token: str) -> str:
        if taken and token not in taken:
            return "late"
        while (said := await self.till("receive", token))["exit"] == 3:
            pass
        if said["operation"]["status"] == "failed":
            taken.clear()
            return "spent"
        taken[token] = said["operation"]["amount"]
        return "paid" if said["operation"]["status"] == "done" else "pending"


class Market(Town):  # type: ignore[misc]
    def __init__(self, s: Stage) -> None:
        super().__init__(s.rig)
        self.s, self.shop, self.judge = s, HonestShop(s, Wallet(s, "till")), Wallet(s, "judge")
        self.words: dict[int, str] = {}
        self.errands: dict[int, list[tuple[Any, ...]]] = defaultdict(list)
        self.statuses: dict[int, list[int]] = defaultdict(list)
        self.accounts: dict[int, bytes] = {}
        self.tokens: dict[int, str] = {}
        self.locked: set[str] = set()
        # The cheques that the words find, by amount. A wallet prints none that is cashed.
        self.found: Counter[int] = Counter()
        self.lines: list[Json] = []

    def kill(self, w: int, p: Any = None) -> None:
        if (p := p or self.running[w]).returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(p.pid, self.random.choice((SIGINT, SIGKILL)))

    def folder(self, w: int) -> str:
        return f"{self.rig.folder}/wallet{w}"

    async def tries(self, w: int, *args: object, stdin: str = "") -> Json:
        kill = 0.02 * 100 ** self.random.random() if self.random.random() < 0.3 else None
        status, said = await self.wallet(w, *args, kill=kill, stdin=stdin)
        is_sound = status in (0, 1, 3, -SIGINT, -SIGKILL)
        self.s.ok(52, "a command ends with a documented status", is_sound, args[0], status)
        if said.get("error", {}).get("code") == 727:
            self.errands[w].append((self.tries, w, "restore"))
        return {**said, "exit": status}

    async def surely(self, w: int, *args: object, stdin: str = "") -> Json:
        """By an honest gateway."""
        member = Wallet(self.s, "")
        member.folder = self.folder(w)
        for _ in range(6):
            said: Json = await member(*args, stdin=stdin)
            if not said["exit"]:
                return said
        raise AssertionError(f"wallet {w} could not {args[0]}: {said}")

    async def read_history(self, w: int) -> list[Json]:
        lines = (await self.surely(w, "history", "--offline", "--last", 10**6))["operations"]
        self.lines += lines
        return list(lines)

    async def pay(self, w: int, payee: int, amount: int, *args: object) -> None:
        said = await self.tries(w, *args)
        self.statuses[amount].append(said["exit"])
        if token := said.get("token"):
            self.locked.add(token)
            self.errands[payee].append((self.tries, payee, "receive", token))

    async def send(self, w: int, amount: int) -> None:
        offline = ["--offline"] * (self.random.random() < 0.3)
        said = await self.tries(w, "send", amount, *offline)
        if not (token := said.get("token")):
            return
        self.tokens[amount] = token
        if not offline and "warning" not in said:
            spent = (await self.judge("check", token)).get("spent")
            self.s.ok(52, "a token that is made online is unspent", not spent, amount, spent)
        for payee in self.random.sample(MEMBERS, self.random.choice((1, 1, 2))):
            self.errands[payee].append((self.tries, payee, "receive", token, *offline))

    async def go_back(self, w: int, backup: str | None) -> None:
        await self.read_history(w)
        shutil.rmtree(self.folder(w))
        if backup:
            how = self.random.choice((shutil.copy, as_an_image))
            shutil.copytree(backup, self.folder(w), copy_function=how)
        else:
            await self.tries(w, "restore", self.rig.invite, stdin=self.words[w])
            await self.surely(w, "restore", self.rig.invite, stdin=self.words[w])

    async def live(self, w: int, until: float) -> None:
        backup = None
        while now() < until:
            amount, other = next(self.amounts), self.random.choice([v for v in MEMBERS if v != w])
            errands, draw = self.errands[w], self.random.randrange(20)
            if errands and self.random.random() < 0.6:
                errand, *args = errands.pop(self.random.randrange(len(errands)))
                await errand(*args)
            elif draw < 5:
                await self.send(w, amount)
            elif draw < 8:
                request = (await self.surely(w, "request", amount))["request"]["text"]
                self.errands[other] += [(self.pay, other, w, amount, "pay", request)] * 2
            elif draw < 11:
                request = self.shop.order(amount)
                errands += [(self.pay, w, w, amount, "pay", request)] * 2
            elif draw < 13:
                self.accounts[amount] = os.urandom(32)
                to = bech32m("hmaddr", self.accounts[amount])
                await self.pay(w, w, amount, "redeem", amount, "--to", to)
            elif draw < 16:
                await self.tries(w, *self.random.choice([("deposit", amount), ("check", "--all")]))
            elif draw < 18:
                backup = f"{self.folder(w)}-{amount}"
                shutil.copytree(self.folder(w), backup, copy_function=as_an_image)
            else:
                await self.go_back(w, self.random.choice((backup, backup, None)))

    async def weather(self, until: float) -> None:
        while now() < until:
            self.lying = self.random.random() < 0.4
            victims = self.random.choice([["reserve"], ["gateway0"], EVERYONE, *[[]] * 6])
            self.rig.kill(*victims)
            await asyncio.sleep(1)
            self.rig.start(*victims)
            await asyncio.sleep(4)
        self.lying = False


def as_an_image(source: str, target: str) -> None:
    (os.link if "/anchor-" in source else shutil.copy)(source, target)


async def market_day(s: Stage) -> None:
    market = Market(s)
    for wallet in (market.shop.till, market.judge):
        await wallet("join", s.rig.invite)
    await s.serve(SPARE, market.shop.deliver)
    for w in MEMBERS:
        await asyncio.start_server(functools.partial(market.proxy, w), "127.0.0.1", PROXY + w)
        for args in (("join", s.rig.invite), ("faucet", FUNDS), ("deposit", 10**7)):
            await market.surely(w, *args)
        market.words[w] = (await market.surely(w, "words"))["words"]
    until = now() + SECONDS
    await asyncio.gather(market.weather(until), *(market.live(w, until) for w in MEMBERS))
    await s.rig.unready()
    await asyncio.gather(*market.late)

    # Every device is lost. Only the words are left.
    for w in MEMBERS:
        await market.go_back(w, None)
        for line in await market.read_history(w):
            if line["kind"] == "lock":
                market.found[line["amount"]] += 1
            if line["kind"] == "lock" and line["status"] == "unclaimed":
                market.locked.add((await market.surely(w, "token", line["number"]))["token"])
    await judge_words(s, market)
    await judge_money(s, market)


def is_receipt(s: Stage, receipt: Json) -> bool:
    said, attestations = Reader(bytes.fromhex(receipt["bytes"])).certificate(ACCEPTED)
    signers = {it.guardian for it in attestations if s.mint.attests(H("leaf", said.raw), it)}
    return bool(len(signers) >= T and said.about.hex() == receipt["request"])


async def judge_words(s: Stage, market: Market) -> None:
    locks = [await market.judge("check", token) for token in market.locked]
    sends = [await market.judge("check", token) for token in market.tokens.values()]
    unspent = {it["amount"] for it in locks + sends if it["spent"] < it["amount"]}
    made = Counter(it["amount"] for it in locks)
    # A cheque whose token we never saw counts only by a receipt for its making or its cashing.
    lines = [it for it in market.lines if it["kind"] in ("lock", "receive")]
    proven = {it["amount"] for it in lines if any(is_receipt(s, each) for each in it["receipts"])}
    s.note(f"{len(proven & market.found.keys())} of {len(market.found)} cheques have a receipt")
    made |= Counter({amount: market.found[amount] for amount in proven})
    made.update(amount for taken in market.shop.taken.values() for amount in taken.values())
    for amount, account in market.accounts.items():
        made[amount] = await s.balance(account) // amount
    for amount, statuses in market.statuses.items():
        times = (0,) if set(statuses) == {1} else (1,) if 0 in statuses else (0, 1)
        is_true = made[amount] in times and statuses.count(0) <= 1
        s.ok(52, "a payment is made as its status says", is_true, amount, statuses, made[amount])

    takers = defaultdict(set)
    for line in market.lines:
        kind, amount, status = line["kind"], line["amount"], line["status"]
        if kind in ("redeem", "lock") and status != "pending":
            is_true = made[amount] == (status != "failed")
            s.ok(52, "a payment is made as its line says", is_true, kind, amount, status)
        if kind in ("send", "lock", "receive") and status in ("spent", "overtaken", "done"):
            s.ok(52, "a token is spent if a line says so", amount not in unspent, kind, amount)
        if (kind, status) == ("receive", "done"):
            takers[amount].add(line["receipts"][0]["request"])
    for amount, requests in takers.items():
        s.ok(54, "in all histories a token is received once", len(requests) == 1, amount)
    counts = Counter(it for each in market.statuses.values() for it in each)
    s.note(f"{len(market.lines)} lines, {len(sends)} tokens, payments by status: {dict(counts)}")


async def judge_money(s: Stage, market: Market) -> None:
    for token in market.locked:
        await asyncio.gather(*(market.wallet(w, "recover", token) for w in MEMBERS))
    total = 0
    for wallet in [market.shop.till, *(functools.partial(market.surely, w) for w in MEMBERS)]:
        if left := (await wallet("check"))["balance"]["spendable"]:
            await wallet("redeem", left)
        total += (await wallet("account"))["amount"]
    total += sum([await s.balance(account) for account in market.accounts.values()])
    report = (await http(s.ports[0] + 2, f"/report/{os.urandom(32).hex()}"))[1]
    fees, outstanding = (int.from_bytes(report[at : at + 16], "little") for at in (40, 56))
    missing = WALLETS * FUNDS - total - fees
    is_whole = missing == outstanding == 0
    s.ok(56, "the words bring back all but the fees", is_whole, missing, outstanding)


@scene(notes=0, limit=900)
async def free_market_day(s: Stage) -> None:
    """Members pay each other and a shop amid interrupts, kills, lost answers, backups and restores.
    Each exit status and each line of a history must be true, and no money may be lost."""
    await market_day(s)


@scene(fee=3, notes=0, limit=900)
async def market_day_with_a_fee(s: Stage) -> None:
    """The same at a mint with a fee."""
    await market_day(s)
