"""Payment requests on the command line, against a shop that is written from docs/payments.md."""

import asyncio
import json
import os

from rig import SPARE, local
from stage import Stage, scene
from wallet_scenes import Wallet, bech32m, joined
from wire import H, Key, Reader, opt, text, u64, vec

ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
NOTE_BYTES = 8 + 1 + 32 + 48
PRICE = 1250


def decode(code: str) -> bytes:
    """The value in a text form, without its version."""
    bits = "".join(f"{ALPHABET.index(it):05b}" for it in code.rsplit("1", 1)[1][:-6])
    return bytes(int(bits[at : at + 8], 2) for at in range(8, len(bits) - 7, 8))


def notes_of(token: str) -> list[bytes]:
    return list(Reader(decode(token)[32:]).rows(NOTE_BYTES))


class Shop:
    """For each request it is told how much to take of a token, and what to answer."""

    def __init__(self, s: Stage, till: Wallet) -> None:
        self.s, self.till, self.key, self.turn = s, till, Key(), asyncio.Lock()
        self.conduct: dict[str, list[str]] = {}
        self.digests: dict[str, bytes] = {}
        self.taken: dict[str, dict[str, int]] = {}

    def request(self, takes: str, answer: str) -> str:
        payee = self.s.mint.id + os.urandom(16) + self.key.public
        url = opt(text(f"http://{local(SPARE)}/pay"))
        terms = payee + u64(PRICE) + text(f"{takes}, {answer}") + text("") + opt(None) + url
        digest = H("payment-request", terms)
        made = str(bech32m("hmrequest", terms + self.key.sign(digest)))
        self.conduct[made], self.digests[made], self.taken[made] = [takes, answer], digest, {}
        return made

    async def deliver(self, _: str, body: bytes) -> tuple[int, bytes]:
        request, token = (json.loads(body)[name] for name in ("request", "token"))
        (takes, answer), notes = self.conduct[request], notes_of(token)
        some = {"all": notes, "one": [max(notes, key=lambda it: it[8])], "none": []}[takes]
        async with self.turn:
            if some and token not in self.taken[request]:
                got = await self.till("receive", bech32m("hmtoken", self.s.mint.id + vec(some)))
                self.taken[request][token] = sum(1 << it[8] for it in some) * (not got["exit"])
        id = H("wallet/token", *sorted(Key(it[9:41]).public for it in notes))
        signer = self.key if answer == "paid" else Key()
        signature = signer.sign(H("payment-received", self.digests[request], id)).hex()
        said = {"status": answer.removeprefix("falsely "), "signature": signature}
        return 0 if answer == "nothing" else 200, json.dumps(said).encode()


@scene(fee=3, notes=0)
async def dishonest_shops(s: Stage) -> None:
    """Shops take all, part or none of a token, and say what they like. The payer runs `pay` again,
    side by side, and after kills."""
    payer, shop = await joined(s, "payer", 200_000), Shop(s, await joined(s, "till"))
    await s.serve(SPARE, shop.deliver)
    for takes, answer, ending in [
        ("all", "paid", (0, None)),
        ("none", "late", (1, 732)),
        ("none", "spent", (1, 732)),
        ("all", "spent", (3,)),
        ("one", "too_little", (3,)),
        ("all", "falsely paid", (3,)),
        ("all", "nothing", (3,)),
        ("none", "pending", (3,)),
    ]:
        request, what = shop.request(takes, answer), f"it takes {takes}, and says {answer}"
        before, paid = await payer.spendable(), await payer("--timeout", 3, "pay", request)
        got = (paid["exit"], paid["code"])[: len(ending)]
        s.ok(52, "`pay` ends as the documents say", got == ending, what, got)
        if paid["code"] == 732:
            cost = before - await payer.spendable()
            s.ok(51, "a token that is refused comes back, less fees", cost < PRICE / 4, what, cost)
            continue
        again = await payer("--timeout", 3, "pay", request)
        s.ok(54, "a request that may be paid is not paid again", again["code"] == 731, what, again)
        if ending == (3,) and answer in ("falsely paid", "nothing", "pending"):
            shop.conduct[request] = ["all", "paid"]
            await payer("check")
        elif paid["code"] == 722:  # The refusal came too late for `pay`, so `check` reports it.
            late = await payer("check")
            s.ok(52, "`check` tells of a shop that took notes", late["code"] == 201, what, late)
        if shop.conduct[request][1] == "paid":
            proof = (await payer("proof", again["operation"]["number"])).get("proof", "none")
            holds = not (await shop.till("proof", proof))["exit"]
            s.ok(52, "a shop's answer gives a proof, also after `check`", holds, what)

    for turn in range(12):
        request = shop.request("all", "paid")
        limits = [s.random.uniform(0.01, 0.6) for _ in range(3)] if turn % 3 else [90] * 3
        await asyncio.gather(*(payer.says("pay", request, limit=it) for it in limits))
        await payer("pay", request)
        await payer("check")
        taken = sum(shop.taken[request].values())
        s.ok(54, "amid kills and repeats, a request is paid once", taken == PRICE, turn, taken)
    left = (await payer("check"))["balance"]
    s.ok(51, "nothing stays pending", left["pending"] == left["unclaimed"] == 0, left)
