"""`harbormint shop`, used as docs/shop.md and docs/payments.md say, by customers who cheat."""

import asyncio
import base64
import hmac
import json
import os
from asyncio import sleep
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import Any

from market import Chain, status
from members import worth
from power_scenes import NO_SYNC, cut_power, power_scene, steer
from py_arkworks_bls12381 import G1Point
from request_scenes import decode, notes_of
from rig import SHOP, SPARE
from rotation_scenes import rotate
from stage import EVERYONE, TINY, Stage, scene
from wallet_scenes import bech32m, joined
from wire import BROKEN, H, Key, Note, fast_point, http, now, signed, u8, vec

Json = dict[str, Any]
Token = tuple[Note, ...]
PRICE, CUSTOMERS, SECONDS = 2048, 6, 45
# What a customer delivers: the number of the order, and which of four notes.
SALES = {
    "plain": [(0, "ab")],
    "one token, two orders": [(0, "ab"), (1, "ba")],
    "two tokens, one order": [(0, "ab"), (0, "cd")],
    "tokens that overlap": [(0, "ab"), (1, "bc")],
    "wrong amounts": [(0, "a"), (0, "abc"), (0, "aa"), (0, "cd")],
    "taken back": [(0, "ab")],
    "cancelled": [(0, "ab")],
    "expiring": [(0, "ab")],
}


class Business:
    def __init__(self, s: Stage) -> None:
        self.s, self.key, self.secret, self.balance = s, "", b"", 0
        self.paid: dict[str, tuple[Json, Token]] = {}
        self.transfers: dict[str, str] = {}
        self.hooks: dict[str, Json] = {}
        self.hook_tries: Counter[str] = Counter()
        self.verdicts: Counter[str] = Counter()

    async def command(self, *words: str) -> str:
        code, said = await self.s.run_command("shop", "--data", "shop/data", *words)
        assert code == 0, said
        return str(max(said.split() or [""], key=len))

    async def open(self) -> None:
        self.key = await self.command("key", "add", "probe")
        self.secret = base64.b64decode((await self.command("webhook-secret"))[len("whsec_") :])
        await asyncio.start_server(self.webhook, "127.0.0.1", SPARE)
        self.s.rig.start("shop")
        await self.api("/v1/balance")

    async def webhook(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Fails at one first try in three."""
        try:
            lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")[1:]
            head = {name.lower(): value for name, value in (it.split(": ", 1) for it in lines)}
            body, id = await reader.readexactly(int(head["content-length"])), head["webhook-id"]
            message = f"{id}.{head['webhook-timestamp']}.".encode() + body
            mac = base64.b64encode(hmac.digest(self.secret, message, "sha256")).decode()
            self.s.ok(83, "a webhook is signed", head["webhook-signature"] == f"v1,{mac}", id)
            self.hook_tries[id] += 1
            code = 500 if self.hook_tries[id] == 1 and self.s.random.random() < 1 / 3 else 204
            if code == 204:
                self.hooks[id] = json.loads(body)
            writer.write(f"HTTP/1.1 {code} X\r\nconnection: close\r\n\r\n".encode())
        except BROKEN:
            pass
        writer.close()

    async def api(
        self, path: str, body: Json | None = None, once: str = "", key: str = ""
    ) -> tuple[int, Json]:
        """Repeats a call that gets no answer, or a status of 500 or more."""
        head = f"authorization: Bearer {key or self.key}\r\ncontent-type: application/json\r\n"
        head += f"idempotency-key: {once}\r\n" * bool(once)
        raw = None if body is None else json.dumps(body).encode()
        self.s.ok.requests += 1
        while not 0 < (answer := await http(SHOP, path, raw, head, timeout=20))[0] < 500:
            await sleep(0.1)
        self.s.ok(82, "the shop forgets nothing that it has shown", answer[0] != 404, path)
        return answer[0], json.loads(answer[1])

    async def rows(self, path: str) -> list[Json]:
        rows: list[Json] = []
        while True:
            _, page = await self.api(f"{path}?limit=100&after={rows[-1]['number'] if rows else 0}")
            rows += page["data"]
            if not page["has_more"]:
                return rows

    async def twice(self, path: str, body: Json) -> tuple[int, Json]:
        once = os.urandom(8).hex()
        first, second = await asyncio.gather(self.api(path, body, once), self.api(path, body, once))
        is_same = all(first[1].get(it) == second[1].get(it) for it in ("id", "number", "request"))
        self.s.ok(82, "the same key gives the same thing", is_same, path, first, second)
        if first[0] == 200:
            code, other = await self.api(path, {**body, "amount": body["amount"] - 1}, once)
            is_refused = code == 409 and other["error"]["code"] == 753
            self.s.ok(82, "a key with another body is error 753", is_refused, path, other)
        return first

    async def deliver(self, order: Json, notes: Token) -> str:
        s = self.s
        short = [fast_point(it.signature).to_compressed_bytes() for it in notes]
        rows = [
            s.mint.keyset + u8(note.denomination) + note.seed + signature
            for note, signature in zip(notes, short, strict=True)
        ]
        body = {"request": order["request"], "token": bech32m("hmtoken", s.mint.id + vec(rows))}
        while (answer := (await self.api("/pay", body))[1])["status"] == "pending":
            await sleep(0.2)
        if answer["status"] == "paid":
            terms = decode(order["request"])[:-64]
            token = H("wallet/token", *sorted(it.serial for it in notes))
            digest = H("payment-received", H("payment-request", terms), token)
            is_proof = signed(terms[48:80], digest, bytes.fromhex(answer["signature"]))
            s.ok(78, "the shop's `paid` is a proof", is_proof, order["id"])
        self.verdicts[answer["status"]] += 1
        return str(answer["status"])

    async def redeem(self, notes: Token) -> bool:
        return bool((await self.s.swap(list(notes), 200, payout=worth(notes))).accepted)

    async def hinder(self, kind: str, order: Json, note: Note) -> bool:
        """Returns whether the sale has been prevented."""
        await sleep(self.s.random.choice((0, 0.02, 0.2)))
        if kind == "cancelled":
            return (await self.api(f"/v1/orders/{order['id']}/cancel", {}))[0] == 200
        return kind == "taken back" and await self.redeem((note,))

    async def sell(self, kind: str) -> None:
        s, terms = self.s, {"amount": PRICE, "expires_in": 1 if kind == "expiring" else 900}
        letters = sorted({letter for _, token in SALES[kind] for letter in token})
        notes = {letter: s.live.pop() for letter in letters}
        orders = {i: (await self.twice("/v1/orders", terms))[1] for i in dict(SALES[kind])}

        async def is_paid(i: int, token: str) -> bool:
            await sleep(s.random.uniform(0, 1 if kind == "expiring" else 0.03))
            held = tuple(notes[it] for it in token)
            said = await asyncio.gather(*(self.deliver(orders[i], held) for _ in range(3)))
            s.ok(81, "deliveries of one token agree", said.count("paid") in (0, 3), kind, said)
            if "paid" in said:
                self.paid[orders[i]["id"]] = orders[i], held
            return "paid" in said

        hindrance = s.background(self.hinder(kind, orders[0], notes["a"]))
        results = await asyncio.gather(*(is_paid(*it) for it in SALES[kind]))
        paid = [sale for sale, result in zip(SALES[kind], results, strict=True) if result]
        allowed = (0,) if await hindrance else (0, 1) if kind == "expiring" else (1,)
        s.ok(81, "a token pays one order, once", len(paid) in allowed, kind, paid)
        self.balance += PRICE * len(paid)
        gone = "".join(token for _, token in paid) + "a" * (kind == "taken back")
        for letter, note in notes.items():
            is_right = await self.redeem((note,)) != (letter in gone)
            s.ok(81, "the shop has taken just the notes that paid", is_right, kind, letter, paid)
        for i, _ in paid:
            await s.random.choice([self.refund, self.pay_out, *[self.keep] * 4])(orders[i])

    async def keep(self, order: Json) -> None:
        _, stands = await self.api(f"/v1/orders/{order['id']}")
        self.s.ok(81, "an order that was paid says so", stands["status"] == "paid", stands)

    async def transfer(self, path: str, body: Json) -> Json | None:
        code, transfer = await self.twice(path, body)
        if code != 200:
            return None
        while transfer["status"] == "pending":
            _, transfer = await self.api(f"{path}/{transfer['id']}?wait=10")
        self.transfers[transfer["id"]] = transfer["status"]
        self.balance -= body["amount"] * (transfer["status"] == "done")
        if transfer["error"]:
            self.s.note(f"a transfer failed with {transfer['error']['code']}")
        return transfer if transfer["status"] == "done" else None

    async def refund(self, order: Json) -> None:
        s, amount = self.s, self.s.random.randrange(PRICE // 2 + 1, PRICE * 3 // 4)
        path = f"/v1/orders/{order['id']}/refunds"
        both = await asyncio.gather(*(self.transfer(path, {"amount": amount}) for _ in range(2)))
        s.ok(82, "no more is refunded than was paid", not all(both), order["id"])
        for refund in filter(None, both):
            notes = tuple(
                Note(
                    it[8],
                    Key(it[9:41]).public,
                    G1Point.from_compressed_bytes(it[41:]).to_xy_bytes_be(),
                    it[9:41],
                    it[:8],
                )
                for it in notes_of(refund["token"])
            )
            is_good = worth(notes) == amount
            s.ok(82, "a refund's token is worth its amount", is_good and await self.redeem(notes))

    async def pay_out(self, _: Json) -> None:
        s, account, amount = self.s, Key().public, self.s.random.randrange(100, 1000)
        body = {"amount": amount, "to": bech32m("hmaddr", account)}
        owed = amount * bool(await self.transfer("/v1/payouts", body))
        while (held := await s.balance(account)) is None:
            await sleep(0.2)
        s.ok(82, "a payout is made as it says, once", held == owed, held, owed)

    async def trade(self, trouble: Callable[[], Awaitable[None]]) -> None:
        s, deadline = self.s, now() + SECONDS

        async def customer() -> None:
            while now() < deadline and len(s.live) >= 4:
                await self.sell(s.random.choice(list(SALES)))

        customers = asyncio.gather(*(customer() for _ in range(CUSTOMERS)))
        while now() < deadline and not customers.done():
            await sleep(s.random.uniform(0.05, 1.5))
            await trouble()
        await customers
        s.note(f"deliveries: {dict(self.verdicts)}. Transfers: {Counter(self.transfers.values())}")

    async def judge(self) -> None:
        s = self.s
        for order, notes in self.paid.values():
            said = await self.deliver(order, notes)
            s.ok(81, "what was paid is always paid", said == "paid", order["id"], said)
        for order in await self.rows("/v1/orders"):
            allowed = ["paid"] if order["id"] in self.paid else ["open", "expired", "cancelled"]
            s.ok(81, "an order is paid just if a token paid it", order["status"] in allowed, order)

        async def adds_up() -> bool:
            left = self.balance - (await status(s, 0)).get("fees", 0)
            _, held = await self.api("/v1/balance")
            return held == {"spendable": left, "pending": 0, "unconfirmed": 0}

        rule = "the shop holds its sales, less refunds, payouts and fees"
        s.ok(82, rule, await s.until(adds_up, 60), self.balance, await self.api("/v1/balance"))
        events = await self.rows("/v1/events")
        told = [(next(iter(it["data"].values()))["id"], it["type"].split(".")[1]) for it in events]
        happened = [*((id, "paid") for id in self.paid), *self.transfers.items()]
        is_true = sorted(told) == sorted(happened)
        s.ok(83, "there is one event for each thing", is_true, set(told) ^ set(happened))

        async def have_all_come() -> bool:
            return all(it["id"] in self.hooks for it in events)

        await s.until(have_all_come, 90)
        for it in events:
            s.ok(83, "each event comes as a webhook", self.hooks.get(it["id"]) == it, it["id"])
        s.ok(83, "no webhook tells of anything else", len(self.hook_tries) <= len(events))
        s.nothing_exited(81, "the shop")


@scene(epochs=TINY, notes=1536, limit=600)
async def shop_amid_kills(s: Stage) -> None:
    """Customers deliver each token three times, to rival orders, and take it back meanwhile. The
    shop is killed every second or so, the mint now and then, and keys and fee change twice."""
    await (shop := Business(s)).open()

    async def rotations() -> None:
        chain = Chain(s)
        for fee in (1, 2):
            await sleep(5)
            await rotate(s, fee)
            await chain.rotated(fee, "a busy shop")

    async def kill() -> None:
        victims = s.random.choice([*[["shop"]] * 20, ["reserve"], ["gateway0"], EVERYONE])
        s.rig.kill(*victims)
        s.rig.start(*victims)

    await asyncio.gather(shop.trade(kill), rotations())
    await shop.judge()


async def slow_syncs(s: Stage) -> None:
    steer(folder := s.bad_disk("shop"), "slow")
    if NO_SYNC:
        steer(folder, "deaf", NO_SYNC)


@power_scene(disks=["shop"], epochs=TINY, notes=1536, before=slow_syncs, limit=600)
async def shop_without_power(s: Stage) -> None:
    """The same customers, while the shop's machine loses power every second or so."""
    await (shop := Business(s)).open()

    async def cut() -> None:
        cut_power([s.rig.disks["shop"]], [s.rig.running.pop("shop")], s.random)
        s.rig.start("shop")

    await shop.trade(cut)
    await shop.judge()


@scene(notes=8)
async def shop_doors(s: Stage) -> None:
    """Keys that are false, removed or a till's, bad orders, and a forged token."""
    await (shop := Business(s)).open()
    till = await shop.command("key", "add", "counter", "--till")
    removed = await shop.command("key", "add", "removed")
    s.ok(84, "a new key works at once", (await shop.api("/v1/balance", key=removed))[0] == 200)
    await shop.command("key", "remove", "removed")
    code, order = await shop.api("/v1/orders", {"amount": PRICE, "id": "A"}, key=till)
    s.ok(84, "a till's key makes orders", code == 200, order)
    a, b, c = s.live[:3]
    said = await shop.deliver(order, (a, b._replace(signature=c.signature)))
    s.ok(81, "a forged token is invalid", said == "invalid", said)
    s.ok(81, "a forgery does not block the true token", await shop.deliver(order, (a, b)) == "paid")
    for key, refusal in ((till, 403), (removed, 401), ("x", 401), (shop.key[:-1], 401)):
        for path in ("/v1/payouts", "/v1/orders/A/refunds"):
            code, _ = await shop.api(path, {"amount": 1}, "once", key)
            s.ok(84, "only a full key moves money", code == refusal, path, code)
    bodies: list[Json] = [{"amount": it} for it in (0, -1, 1.5, "1", 2**45 + 1, 2**64)]
    bodies += [{"amount": 1, "memo": it} for it in ("a\nb", "\u202e", "a" * 257)]
    for body in [*bodies, {}, {"amount": 1, "price": "2"}, {"price": "1.5"}]:
        code, answer = await shop.api("/v1/orders", body)
        s.ok(26, "a bad order gets an error", code == 400, body, code, answer)
    _, held = await shop.api("/v1/balance")
    is_unmoved = held["spendable"] + held["pending"] == sum(held.values()) == PRICE
    s.ok(84, "refused calls move nothing", is_unmoved, held)

    async def is_whole() -> bool:
        """A part is pending while the shop makes change."""
        return bool((await shop.api("/v1/balance"))[1]["spendable"] == PRICE)

    is_free = await s.until(is_whole, 60)
    s.ok(84, "refused calls tie nothing up", is_free, await shop.api("/v1/balance"))


@scene(notes=256, limit=600)
async def odd_sales(s: Stage) -> None:
    """Tokens of many notes and of dust, and notes of keys that came while the shop was idle or off.
    The fee grows past some prices."""
    await (shop := Business(s)).open()
    payer, chain = await joined(s, "payer", 10**6), Chain(s)
    dust = await s.fund([0] * 8)
    orders: dict[Token, Json] = {}

    async def order_for(notes: Token) -> Json:
        terms = {"id": notes[0].serial.hex(), "amount": worth(notes)}
        _, order = await shop.api("/v1/orders", terms)
        first = orders.setdefault(notes, order)
        s.ok(82, "the same id gives the same order", order == first, order.get("error"))
        return first

    async def sell(notes: Token) -> str:
        said = await asyncio.wait_for(shop.deliver(await order_for(notes), notes), 60)
        shop.balance += worth(notes) * (said == "paid")
        is_right = await shop.redeem(notes) != (said == "paid")
        s.ok(81, "the shop has taken just the notes that paid", is_right, len(notes), said)
        return said

    for note in dust:
        await order_for((note,))
    for count, verdict in ((129, "invalid"), (127, "paid")):
        said = await sell(tuple(s.live.pop() for _ in range(count)))
        s.ok(81, "a token may have up to 128 notes", said == verdict, count, said)
    for fee, is_off in ((1, False), (5, True)):
        s.rig.kill(*["shop"] * is_off)
        await rotate(s, fee)
        await chain.rotated(fee, "an idle shop")
        fresh = await joined(s, f"payer-{fee}", 10**4)
        s.rig.start(*["shop"] * is_off)
        for wallet in (fresh, payer):
            _, order = await shop.api("/v1/orders", {"amount": 777})
            paid = await wallet("pay", order["request"])
            s.ok(87, "the shop takes notes of new and retired keys", paid["exit"] == 0, paid)
            shop.balance += 777
        said = str(await asyncio.gather(*(sell((dust.pop(),)) for _ in range(3))))
        s.note(f"prices of 1 at a fee of {fee}: {said}, and alone {await sell((dust.pop(),))}")
    _, held = await shop.api("/v1/balance")
    account = Key().public
    body = {"amount": held["spendable"], "to": bech32m("hmaddr", account)}
    await shop.transfer("/v1/payouts", body)
    got, left = await s.balance(account), (await shop.api("/v1/balance"))[1]
    is_whole = got == held["spendable"] > 0.99 * (shop.balance + got) and not any(left.values())
    s.ok(82, "the whole balance can be paid out", is_whole, got, held, left)
