"""What a wallet knows of its other devices and copies, and what it tells the network."""

import asyncio
import json
import os
import shutil
from typing import Any
from unittest import mock

from market import status
from rig import GATEWAYS, PROXY, SPARE, Rig, local
from stage import Stage, scene
from verdict import Verdict
from wage_scenes import worth
from wallet_scenes import Wallet, bech32m, joined
from wire import Key, Reader, http


def copy(s: Stage, wallet: Wallet, name: str) -> Wallet:
    shutil.copytree(wallet.folder, (other := Wallet(s, name)).folder)
    return other


@scene(notes=0)
async def restore_notices(s: Stage) -> None:
    """Money moves from device to device by restores, of which some are killed. A gateway writes
    down what the wallets ask. Then a copy of the last one tries to pay."""
    asked: list[tuple[str, bytes]] = []

    async def gateway(path: str, body: bytes | None) -> Any:
        asked.append((path, body or b""))
        return (await http(GATEWAYS[0], path, body))[:2]

    await s.serve(PROXY, gateway)
    watched = ["--gateway", f"http://{local(PROXY)}"]
    old, bystander = await joined(s, "0", 5000), await joined(s, "bystander")
    assert (await bystander(*watched, "deposit", 700))["exit"] == 0
    submitted = b"".join(body for path, body in asked if path == "/submit")
    assert submitted
    asked.clear()
    words = await old.words()
    for turn in range(1, 7):
        new = Wallet(s, turn)
        await new("restore", s.rig.invite, stdin=words, limit=s.random.uniform(0.05, 1.5))
        await new("restore", s.rig.invite, stdin=words)
        if turn % 2:
            sent = await old("send", 64)
            s.ok(73, "an overtaken wallet hands out no token", sent["exit"] == 1, sent)
        shown = [(await it("balance"))["balance"]["spendable"] for it in (old, new)]
        s.ok(73, "a wallet notices a restore unasked", shown == [0, 5000], turn, shown)
        old = new
        for command in ("balance", "check"):
            held = (await bystander(*watched, command))["balance"]["spendable"]
            s.ok(73, "another member's restore changes nothing", held == 700, held)
    paths = {path for path, _ in asked}
    is_discreet = "/notices" in paths and not paths & {"/check", "/recall"}
    s.ok(73, "a wallet reads the notices, and names no note", is_discreet, paths)
    tags = {tag for path, body in asked if path == "/find" for tag in Reader(body[32:]).rows(32)}
    is_unused = len(tags) <= 1 and not any(tag in submitted for tag in tags)
    s.ok(73, "it looks up no tag but its next one", is_unused, len(tags))

    twin = copy(s, old, "copy")
    rent = await old("send", 100, "--key", "rent")
    for options in (["--offline"], [], ["--key", "rent"]):
        sent = await twin("send", 100, *options)
        # It cannot know whether a key has paid, as this one has.
        refusal = (3 if "--key" in options else 1, 727)
        s.ok(74, "a copy pays nobody", (sent["exit"], sent["code"]) == refusal, options, sent)
    shown = [(await it("balance"))["balance"]["spendable"] for it in (twin, old)]
    s.ok(74, "a copy counts nothing as spendable, and takes nothing", shown == [0, 4900], shown)
    await twin("restore")
    # A restore leaves a token with a key valid.
    again = await twin("send", 100, "--key", "rent")
    s.ok(75, "a restored copy repeats a key's token", again.get("token") == rent["token"], again)
    await twin("take-back", again["operation"]["number"])
    shown = [await it.spendable() for it in (twin, old)]
    s.ok(74, "a restore moves all the money to the copy", shown == [5000, 0], shown)


@scene(fee=1, notes=0)
async def requests_in_person(s: Stage) -> None:
    """A payee waits offline for a request. The payer shows the token again: to it, to its next
    request, and to a copy that was made while it waited."""
    payer, payee = await joined(s, "payer", 100_000), await joined(s, "payee")

    async def wait(wallet: Wallet) -> tuple[asyncio.subprocess.Process, str]:
        command = ["wallet", "--json", "--folder", wallet.folder, "request", "740"]
        process = await asyncio.create_subprocess_exec(
            s.rig.binary, *command, "--wait", "--offline", stdin=-1, stdout=-1
        )
        assert process.stdout
        return process, json.loads(await process.stdout.readline())["request"]["text"]

    async def show(process: asyncio.subprocess.Process, token: str) -> tuple[bool, str]:
        said = (await process.communicate(f"{token}\n".encode()))[0].decode()
        print(said)
        return any(json.loads(line).get("final") for line in said.splitlines()), said

    for turn in range(3):
        waiting, request = await wait(payee)
        twin = copy(s, payee, f"copy-{turn}")
        paid = await payer("pay", request)
        token, number = paid["token"], paid["operation"]["number"]
        s.ok(77, "a token for a request that waits is final offline", *await show(waiting, token))
        is_final, said = await show((await wait(payee))[0], token)
        s.ok(77, "it does not pay the next request", not is_final, said)
        for wallet in (payee, twin, payer):
            again = await wallet("receive", "--offline", token)
            s.ok(77, "nobody takes it as a payment again", again["exit"] == 1, again)
        s.ok(77, "the payer cannot take it back", (await payer("take-back", number))["exit"] == 1)
        s.ok(78, "a request is not paid again", (await payer("pay", request))["code"] == 731)
        proof = (await payer("proof", number))["proof"]
        s.ok(78, "a locked payment has a proof", (await payee("proof", proof))["exit"] == 0)

    waiting, request = await wait(payee)
    waiting.kill()
    token = (await payer("pay", request))["token"]
    late = await payee("receive", token)
    s.ok(77, "a wallet that waits no more says 718", late["code"] == 718, late)
    s.ok(77, "that money is still the payee's", (await payee("recover", token))["exit"] == 0)
    held = await payee.spendable()
    fees = sum(it["fee"] for it in (await payee("history"))["operations"])
    s.ok(77, "the payee ends with each payment, less fees", held + fees == 4 * 740, held, fees)


@scene(notes=0)
async def discreet_wallet(s: Stage) -> None:
    """Pasted tokens and words, the accounts of redemptions, a dead proxy, and a dead gateway."""
    payer, payee = await joined(s, "payer", 100_000), await joined(s, "payee")
    for form in ('Here: "{}{}".', "https://mint.example/#{}{}", "> {}\r\n> {}", "\ufeff{}\u200b{}"):
        for case in (str.lower, str.upper):
            token = case((await payer("send", 100))["token"])
            got = await payee("receive", stdin=form.format(token[:70], token[70:]))
            s.ok(80, "a token is found in pasted text", got["exit"] == 0, form, got)
    one, two = [(await payer("send", 100))["token"] for _ in range(2)]
    for text, code in ((one[:-1], 152), (f"{one}, {two}", 155), (s.rig.invite, 151)):
        got = await payee("receive", stdin=text)
        s.ok(80, "text in doubt gets the documented error", got["code"] == code, code, got)
    listed = [f"{i}. {word.title()}" for i, word in enumerate((await payee.words()).split(), 1)]
    columns = "\n".join(f"{a}\t{b}" for a, b in zip(listed[:6], listed[6:], strict=True))
    await (heir := Wallet(s, "heir"))("restore", s.rig.invite, stdin=columns)
    s.ok(80, "words in numbered columns restore", await heir.spendable() == 800)

    accounts = [(await payer("account"))["address"]]
    for _ in range(3):
        (payout,) = (await payer("redeem", 100))["operation"]["payouts"]
        s.ok(79, "each redemption pays a fresh account", payout["address"] not in accounts)
        accounts.append(payout["address"])
    await asyncio.sleep(3)
    before = (await status(s, 0))["redeemed"]
    with mock.patch.dict(os.environ, {"ALL_PROXY": f"socks5h://{local(SPARE)}"}, clear=True):
        hidden = await payer("--timeout", 3, "redeem", 100)
    is_unseen = hidden["exit"] and (await status(s, 0))["redeemed"] == before
    s.ok(79, "no call goes round a proxy", is_unseen, hidden)
    s.rig.kill("gateway0")
    asked = await payer("--timeout", 3, "check", "-", stdin=one)
    s.ok(79, "no question goes past the gateways", asked["code"] == 721, asked)
    direct = await heir("receive", one)
    s.ok(79, "a payment that goes past them says so", direct.get("went_direct"), direct)


def in_euros(rig: Rig, _: Verdict) -> None:
    rig.terms = ["--unit", "EUR", "--decimals", "2"]


@scene(notes=0, ground=in_euros)
async def amounts_in_a_unit(s: Stage) -> None:
    """At a mint of euros and cents, amounts are typed in many ways: to `send`, and in a payroll."""
    payer = Wallet(s, "payer")
    for command in (["join", s.rig.invite], ["faucet", 10**6], ["deposit", 10**6]):
        assert (await payer(*command))["exit"] == 0, command
    address = bech32m("hmaddr", Key().public)

    async def cents(text: str) -> list[int | None]:
        with open(f"{s.rig.folder}/wages.csv", "w") as out:
            out.write(f'payee,amount\n{address},"{text}"\n')
        sent = await payer("send", "--", text)
        plan = (await payer("pay-many", "wages.csv", "--dry-run")).get("plan", {})
        return [sent.get("token") and worth(sent["token"]), plan.get("total")]

    for text, meant in {"12": 1200, "12.5": 1250, "12,50": 1250, "0.29": 29, "0.01": 1}.items():
        s.ok(80, "a plain amount is paid", (got := await cents(text)) == [meant] * 2, text, got)
    for text in ("1,250", "1.250", "0.001", "0.00", "-5", "1e3", "12.50 USD", "$5", "12 50", ""):
        s.ok(80, "an amount in doubt is not", (got := await cents(text)) == [None] * 2, text, got)
    for text in ("1,250.00", "1.250,00", "1 250", "1'250", "1250 EUR", "€1250", " 1250 ", "1250."):
        got = await cents(text)
        s.ok(80, "no amount is misread", set(got) <= {125_000, None}, text, got)
