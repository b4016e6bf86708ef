"""Ways to make the command-line wallet pay twice, or believe in money that is not there."""

import asyncio
import re
import resource
import shutil
import signal
import types
from asyncio import sleep
from signal import SIGCONT, SIGSTOP

from rig import GATEWAYS, PROXY, RESERVE, SPARE, local
from stage import HEAD, scene
from wallet_scenes import Wallet, joined
from wire import Reader, get_json, http

OURS = ["--gateway", f"http://{local(SPARE)}"]  # a gateway that the scene plays


async def forward(path, body):
    return (await http(GATEWAYS[0], path, body))[:2]


async def restored(s, name, old, *options):
    wallet = Wallet(s, name)
    assert (answer := await wallet("restore", s.rig.invite, *options, stdin=await old.words()))[
        "exit"
    ] == 0, answer
    return wallet


async def start(s, wallet, *args, **options):
    return await asyncio.create_subprocess_exec(
        s.rig.binary,
        "wallet",
        "--json",
        "--folder",
        wallet.folder,
        *map(str, args),
        **{"stdout": -1, "stderr": -1, **options},
    )


async def once_accepted(s, wallet, args, then, **options):
    """Runs a command, and calls `then` with its process between the mint's yes and the wallet's
    hearing it. Returns its status."""

    async def meddle(path, body):
        answer = await forward(path, body)
        if path == "/submit" and p.returncode is None:
            then(p)
            done.append(path)
        return answer

    done, server = [], await s.serve(SPARE, meddle)
    p = await start(s, wallet, *args, *OURS, **options)
    print("$", args[0], "->", await p.communicate(), p.returncode)
    server.close()
    assert done, "it sent nothing to our gateway"
    return p.returncode


@scene(notes=0)
async def payouts_that_seem_to_fail(s):
    """The wallet's disk fills once the mint has said yes. Then its output cannot be written. After
    status 1 the member pays again."""

    async def full_disk(wallet, args):
        return await once_accepted(
            s,
            wallet,
            args,
            lambda p: resource.prlimit(p.pid, resource.RLIMIT_FSIZE, (0, 0)),
            preexec_fn=lambda: signal.signal(signal.SIGXFSZ, signal.SIG_IGN),
        )

    async def no_output(wallet, args):
        with open("/dev/full", "w") as full:
            return await (await start(s, wallet, *args, stdout=full)).wait()

    async def no_output_at_all(wallet, args):
        with open("/dev/full", "w") as full:
            return await (await start(s, wallet, *args, stdout=full, stderr=full)).wait()

    for mishap in (full_disk, no_output, no_output_at_all):
        what = mishap.__name__
        payer, shop = await joined(s, what, 1000), await joined(s, f"shop-{what}")
        account = await shop("account")
        status = await mishap(payer, args := ["redeem", 300, "--to", account["address"]])
        s.ok(52, "a command ends with a documented status", status in (0, 1, 3), what, status)
        await payer(*(["check"] if status in (0, 3) else args))
        await payer("check")
        await sleep(2)
        paid = (await shop("account"))["amount"] - account["amount"]
        s.ok(
            52,
            "a member who repeats only what has failed pays once",
            paid == 300,
            what,
            f"status {status}, and the shop has {paid} for 300",
        )


@scene(notes=0)
async def restores_in_use(s):
    """A restore beside a request that was in flight, and of a backup from before a token that is
    still out."""
    payer, phone = await joined(s, "payer", 1000), await joined(s, "phone")
    await once_accepted(
        s, phone, ["receive", (await payer("send", 1000))["token"]], lambda p: p.kill()
    )
    assert await (await restored(s, "laptop", phone)).spendable() == 1000
    await phone("restore")
    s.ok(
        56,
        "a restore counts a request in flight once",
        (held := await phone.spendable()) == 1000,
        f"{held} of 1000",
    )

    for size in (600, 8):  # with the wallet's oldest note, and likely without
        owner, backup, payee = (
            await joined(s, f"owner{size}", 1000),
            Wallet(s, f"backup{size}"),
            await joined(s, f"payee{size}"),
        )
        shutil.copytree(owner.folder, backup.folder)
        forgotten, _ = (await owner("send", size))["token"], await backup("restore")
        await payee("receive", forgotten)
        s.ok(
            56,
            "a restored backup shares no note with a token that is out",
            sum(held := [await w.spendable() for w in (backup, payee)]) == 1000,
            f"of 1000, the backup and the payee show {held}",
        )


async def with_one_note(s, name):
    """It holds one note of 512, so nearly any price needs change."""
    wallet = await joined(s, name, 2045)
    for amount in [1 << d for d in range(9)] * 3:
        await wallet("send", "--offline", amount)
    assert (await wallet("balance", "--offline"))["balance"]["spendable"] == 512
    return wallet


@scene(notes=0)
async def change_from_a_slow_mint(s):
    """The mint stalls while `send` or `lock` needs change."""
    address, three = (await (await joined(s, "payee"))("address"))["address"], s.some(3)
    for args in (["lock", 100, "--to", address], ["send", 100]):
        wallet = await with_one_note(s, args[0])

        async def stall(path, body):
            if path == "/submit":
                await s.rig.signal(SIGSTOP, *three)
            return await forward(path, body)

        server = await s.serve(SPARE, stall)
        status = (await wallet(*args, *OURS, "--timeout", 3))["exit"]
        server.close()
        await s.rig.signal(SIGCONT, *three)
        await wallet("check")
        made = sum(
            (op["kind"], op["amount"]) == (args[0], 100) and op["status"] != "failed"
            for op in (await wallet("history", "--last", 100))["operations"]
        )
        s.ok(
            52,
            "a payment that must not be repeated is made, and one that failed is not",
            made == (status != 1),
            args[0],
            f"status {status}, made {made} times",
        )

    wallet = await with_one_note(s, "offline")
    await s.rig.signal(SIGSTOP, *three)
    await wallet("send", 100, "--timeout", 2)
    s.ok(
        12,
        "a payment that fails for want of a network leaves the notes free to pay offline",
        (answer := await wallet("send", "--offline", 512))["exit"] == 0,
        answer.get("error"),
    )


async def in_front_of_the_reserve(s, meddle):
    """The reserve moves aside, and we take its port. `meddle` gets the path, and a way to ask the
    reserve."""
    s.rig.flags["reserve"] = {"--listen": local(PROXY)}
    s.rig.kill("reserve")
    s.rig.start("reserve")

    async def answer(path, body):
        # The reserve takes deposits only while it knows the guardians' reports by their passes.
        passes = re.findall(r"harbormint-pass:.*\n", HEAD.get())
        headers = "".join(["content-type: application/json\r\n", *passes])

        async def ask():
            return (await http(PROXY, path, body, headers))[:2]

        return await meddle(path, ask)

    await s.serve(RESERVE, answer)
    await s.until(lambda: get_json(RESERVE, "/journal?after=0"), 20)


@scene(notes=0)
async def stuck_deposit(s):
    """A deposit cannot be attested, and the mint serves all else. A token is received offline after
    it."""
    payer, shop = await joined(s, "payer", 100), await joined(s, "shop")

    async def meddle(path, ask):
        return (503, b"") if "/deposits/" in path else await ask()

    await in_front_of_the_reserve(s, meddle)
    assert (await shop("deposit", 5, "--timeout", 3))["exit"] == 3
    await shop("receive", "--offline", token := (await payer("send", 100))["token"])
    await shop("check", "--timeout", 10)
    s.ok(
        51,
        "a stuck deposit does not keep a token from being reissued",
        (await payer("receive", token))["exit"] == 1,
        "the payer took it back",
    )


@scene(notes=0)
async def replayed_page(s):
    """Someone on the way to the reserve repeats an old list of a member's transfers, while the
    member restores."""
    pages, is_cut = {}, False

    async def meddle(path, ask):
        answer = await ask()
        if is_cut and path == "/transfers":  # the deposit is made, and its wallet never hears so
            return 0, b""
        return pages.setdefault(path, answer) if "/transfers?" in path else answer

    await in_front_of_the_reserve(s, meddle)
    lost, found = await joined(s, "lost"), Wallet(s, "found")
    await lost("restore")
    backing, is_cut = await s.balance(s.mint.id), True
    unclaimed = await lost("deposit", 1000, "--timeout", 5)
    assert pages and unclaimed["exit"] == 3 and await s.balance(s.mint.id) == backing + 1000
    is_cut = False
    status = (await found("restore", s.rig.invite, "--timeout", 10, stdin=await lost.words()))[
        "exit"
    ]
    held = (await found("balance", "--offline")).get("balance", {}).get("spendable")
    s.ok(
        56,
        "a restore that succeeds has found every deposit",
        status != 0 or held == 1000,
        f"{held} of 1000",
    )


@scene(notes=0, limit=700)
async def two_tills(s):
    """A payer who runs the gateway tries to walk one till onto a tag under which it has paid
    another, with the same words.

    A timeout of 1 s stands for a network that hides the guardians."""
    owner, payer, sink = (
        await joined(s, "owner"),
        await joined(s, "payer", 200_000),
        await joined(s, "sink"),
    )
    seen, used, wanted, paid = types.SimpleNamespace(bait=None, held=None, last=None), set(), {}, {}

    async def meddle(path, body):
        if path != "/submit":
            return await forward(path, body)
        request = Reader(body).request(s.mint)
        if seen.bait == "next":
            seen.bait = request.notes
        if request.notes == seen.bait and (request.tag not in used or request.tag in wanted):
            seen.held = request.tag
            return await sleep(10, (0, b""))
        status, answer = await forward(path, body)
        if status == 200 and not answer[0]:
            used.add(request.tag)
            seen.last = request.tag
        return status, answer

    async def token(amount):
        return (await payer("send", amount))["token"]

    await s.serve(SPARE, meddle)
    tills = []
    for name in ("till0", "till1"):
        tills.append(await restored(s, name, owner, *OURS))
        await tills[-1]("receive", await token(1), *OURS)
    # With a stock each, both ask for the same notes.
    for till in tills:
        await till("receive", await token(4000), *OURS)
    spent = [await token(1) for _ in range(65)]
    for each in spent:
        await sink("receive", each)
    twice, hurried = [], [*OURS, "--timeout", 1]
    for till, rounds in zip(tills, (60, 80), strict=False):
        # After these, every request gets one counter.
        for each in spent:
            await till("receive", each, *OURS)
        seen.bait = "next"
        await till("receive", "--offline", await token(1))
        for turn in range(rounds):
            # Any command sends the held request again, which shows the next tag.
            await till("receive", spent[0], *hurried)
            if (tag := seen.held) in wanted:
                twice += [turn] * ((await till("receive", wanted[tag], *hurried))["exit"] == 0)
                del wanted[tag]
                if twice:
                    break
            elif (
                await till("receive", new := await token(1000 if till is tills[0] else 1), *hurried)
            )["exit"] == 0 and till is tills[0]:
                paid[seen.last] = new
        wanted.update(paid)
    s.note(f"the first till was paid under {len(paid)} tags")
    s.ok(
        54,
        "a payer cannot make one token pay two devices on the same words",
        not twice,
        f"the second till took the first's token at turn {twice}",
    )
