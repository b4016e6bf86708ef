"""Slow disks, logs that cannot be written, cheating leaders, and audits of a mint that has lost
money."""

import asyncio
import functools
import json
import os
import shutil
import sqlite3
from asyncio import sleep
from signal import SIGCONT, SIGSTOP

from rig import GATEWAYS, RESERVE, local, wire_port
from stage import EVERYONE, TINY, scene
from wire import ACCEPTED, H, N, T, get_json, http, now, opt, root, u8, u32, u64, unhex, vec


async def leader(s, asked):
    return (await get_json(s.ports[asked] + 2, "/status") or {}).get("leader")


async def one_slow_disk(s):
    s.slow = s.some(1)[0]
    s.disk = s.bad_disk(s.slow)


@scene(before=one_slow_disk)
async def slow_disk_and_two_deaths(s):
    """One guardian's syncs take 70 ms for 40 s, in which nobody needs it. Then two others die."""
    open(f"{s.disk}/crawl", "w").close()
    await s.traffic(10, 5)
    await sleep(30)
    s.rig.kill(*s.some(2, but=[s.slow, await leader(s, s.some(1, but=[s.slow])[0])]))
    took = await s.timed(60)
    s.note(f"a reissue took {took:.1f} s")
    s.ok(
        13,
        "with one slow disk and two guardians dead, a member is served within 15 s",
        took < 15,
        f"{took:.1f} s",
    )


@scene()
async def unwritable_logs(s):
    """Every server logs to a pipe whose reader has gone, and then to a full disk. A stranger greets
    each port with another version."""
    everything = list(s.rig.running)

    async def greet(port):
        try:
            _, writer = await asyncio.open_connection("127.0.0.1", port)
        except OSError:
            return
        writer.write(b"hmnt" + u32(999) + bytes(64))
        await sleep(1)
        writer.close()

    for what in ("a pipe with no reader", "a full disk"):
        reader, s.rig.output = (
            os.pipe()
            if "pipe" in what
            else (os.open(os.devnull, os.O_RDONLY), os.open("/dev/full", os.O_WRONLY))
        )
        s.rig.kill(*everything)
        s.rig.exits.clear()
        s.rig.start(*everything)
        await s.rig.unready(within=20)
        os.close(reader)
        await asyncio.gather(
            *map(greet, [RESERVE, *GATEWAYS, *(port + i for port in s.ports[:N] for i in range(3))])
        )
        # So that the others have something to log.
        s.rig.kill(g := s.some(1)[0])
        await sleep(1)
        s.rig.start(g)
        await s.serves(32, "members are served while no log can be written", what, within=20)
        s.ok(
            32,
            "a deposit is made while no log can be written",
            (await asyncio.wait([s.background(s.fund([10]))], timeout=20))[0],
            what,
        )
        await sleep(2)
        s.nothing_exited(32, f"logs to {what}")


# ---- the audit


async def audit_fails(s, what, *allowed):
    code, said = await s.run_command("audit", "--timeout", 8, s.rig.invite)
    s.ok(
        50,
        "the audit does not call a mint backed that has lost money",
        code in allowed and "is fully backed" not in said,
        what,
        code,
        said[-200:],
    )


@scene(notes=8)
async def audit_of_an_empty_account(s):
    """The mint's account is emptied, and the reserve's journal is left as it was."""
    s.rig.kill("reserve")
    with sqlite3.connect(f"{s.rig.folder}/reserve/reserve.sqlite") as book:
        assert (
            book.execute("UPDATE balances SET amount = 0 WHERE account = ?", [s.mint.id]).rowcount
            == 1
        )
    book.close()
    s.rig.start("reserve")

    async def empty():
        return await s.balance(s.mint.id) == 0

    assert await s.until(empty, 20), "the reserve does not sign that the account is empty"
    await audit_fails(s, "an empty account", 1)


@scene(notes=8)
async def audit_of_a_theft(s):
    """Five stolen keys sign a payout that is dated in the future. Then one guardian reports that it
    is that far."""
    fact = os.urandom(32) + u64(1 << 60) + opt(s.account.public + u64(await s.balance(s.mint.id)))
    headers = [u8(g) + u64(1 << 60) + bytes(32) for g in range(T)]
    receipt = (
        fact
        + vec(
            [
                h
                + vec([])
                + s.rig.keys[h[0]].sign(
                    H("bulletin", s.mint.domain, h, root([u8(ACCEPTED) + fact]))
                )
                for h in headers
            ]
        )
    ).hex()
    true_report = (await http(s.ports[s.bad] + 2, f"/report/{bytes(32).hex()}"))[1][:-64]
    for body in (receipt, [receipt]):
        await http(
            RESERVE,
            f"/mints/{s.mint.id.hex()}/payouts",
            json.dumps(body).encode(),
            "content-type: application/json\r\n",
        )
    assert await s.balance(s.mint.id) == 0, "the theft failed"
    await audit_fails(s, "a theft", 1)

    lies = []

    async def lie(path, _):
        if not path.startswith("/report/"):
            return 404, b""
        lies.append(report := u64(2**64 - 1) + true_report[8:])
        return 200, report + s.rig.bad_key.sign(H("report", s.mint.id, unhex(path[-64:]), report))

    s.rig.kill(s.bad)
    await s.serve(s.ports[s.bad] + 2, lie)
    await audit_fails(s, "a theft, and one false report", 1, 3)
    assert lies, "the liar was not asked"


@scene(epochs=TINY)
async def audits_amid_kills(s):
    """A sound and busy mint is audited again and again, while anything is killed and two guardians
    lose their disks. With no fee, nothing covers a mistake in the sums."""
    codes, everything, two = [], list(s.rig.running), s.some(2)

    async def member():
        while True:
            notes = await s.fund([10] * 4)
            await asyncio.gather(*(s.swap([note], 60, payout=1024) for note in notes))

    async def auditor():
        while True:
            code, said = await s.run_command("audit", "--timeout", 8, s.rig.invite)
            codes.append(code)
            s.ok(50, "money on its way never shows as a shortfall", code in (0, 3), said[-1500:])
            await sleep(0.2)

    async def watcher():
        while True:
            for g in EVERYONE:
                m = await s.metrics(s.ports[g] + 2)
                alarms = [it for it in ("health_shortfall", "halted") if m.get(f"harbormint_{it}")]
                s.ok(42, "a sound mint is not called short or halted", not alarms, g, alarms)
            await sleep(0.5)

    tasks = [s.background(work()) for work in [member] * 4 + [auditor] * 2 + [watcher]]
    s.stop_and_copy(two)
    s.rig.start(*two)
    for _ in range(25):
        s.rig.kill(*(victims := s.random.sample(everything, s.random.choice((1, 2, 4, 11)))))
        for g in set(victims) & set(two):
            s.put_back([g]) if s.random.random() < 0.5 else shutil.rmtree(s.rig.data(g), True)
        await sleep(s.random.uniform(0, 1.5))
        s.rig.start(*victims)
        await sleep(s.random.uniform(0.5, 4))
    for task in tasks:
        if task.done():
            task.result()
    s.note(f"{codes.count(0)} of {len(codes)} audits had a verdict")
    assert codes.count(0) >= 5, "too few audits had a verdict"


# ---- cheating leaders


async def one_cheat(s):
    s.rig.cheats[s.bad] = f"{s.rig.folder}/orders.json"
    s.honest = [g for g in EVERYONE if g != s.bad]
    s.order()


async def cheat_leads(s):
    """Freezes each other leader for a moment, until it is the cheat's term."""
    for _ in range(30):
        if (g := await leader(s, s.honest[0])) == s.bad:
            await sleep(2)
            if await leader(s, s.honest[0]) == s.bad:
                return
        elif g is not None:
            await s.rig.signal(SIGSTOP, g)
            s.background(s.timed())  # a quiet mint keeps even a frozen leader
            await sleep(1.5)
            await s.rig.signal(SIGCONT, g)
            await sleep(1)
    raise AssertionError("the cheat does not lead")


async def lures(s, attack):
    """The cheat leads, and has begun this attack."""

    async def lured():
        return "lured" in s.deeds(s.bad, attack)

    for _ in range(3):
        await cheat_leads(s)
        s.order(**{attack: 1.0})
        await sleep(0.5)
        await s.timed(5)
        if await s.until(lured, 6):
            return
        s.order()
    raise AssertionError(f"the cheat has lured nobody by `{attack}`")


async def nobody_framed(s):
    for g in s.honest:
        s.ok(
            29,
            "no honest guardian is named",
            (named := {p["guardian"] for p in await get_json(s.ports[g] + 2, "/proofs")})
            <= {s.bad},
            named,
            s.bad,
        )
    s.ok(
        13,
        "no honest process exits",
        all(name == s.bad for name, *_ in s.rig.exits),
        s.rig.exits[:2],
    )


@scene(before=one_cheat)
async def juggling_leader(s):
    """A leader has a block notarized that two guardians lack, and keeps them from fetching it."""
    await lures(s, "juggle")
    await sleep(1)
    for _ in range(3):
        if not await s.serves(13, "members are served past a cheating leader", "juggle"):
            break
    await nobody_framed(s)


@scene(before=one_cheat)
async def censoring_leader(s):
    """A leader shows each guardian a block that claims to order everything, and then orders
    nothing."""
    await lures(s, "appease")
    await sleep(37)  # it lures one guardian every 5.5 s
    s.note(
        "after the lure, the cheat "
        f"{'still leads' if await leader(s, s.honest[0]) == s.bad else 'has lost its term'}"
    )
    s.order(censor=1.0)
    await sleep(0.5)
    await s.serves(23, "members are served past a cheating leader", "appease, then censor")
    await nobody_framed(s)


async def near_cheat(s):
    """A victim drops a batch that comes before it has asked for it, and stops asking once the real
    block is notarized. So the cheat's wires space its batches out, and the others' are long."""
    await one_cheat(s)
    await relayed_peers(s)
    s.rig.delay, s.rig.delays = 0.002, {(a, b): 0.1 for a in s.honest for b in s.honest}


@scene(before=near_cheat, limit=700, flood=True)
async def stuffing_leader(s):
    """A leader has each guardian fetch junk for blocks that only it is shown: twelve times 8 MiB,
    which is three times what a lane holds."""
    before = {g: s.usage(g)[0] for g in s.honest}

    async def all_laid_in_one_term(earlier):
        """A new term empties the lanes, so the lures of earlier terms do not count."""
        deadline = now() + 480
        while s.deeds(s.bad, "stuff")["lured"] - earlier <= 12 * len(s.honest):
            assert now() < deadline, "the cheat has laid too few lures"
            await sleep(0.25)
            await s.timed(5)  # Lures ride on heartbeats, which a quiet mint lacks.
            if await leader(s, s.honest[0]) in s.honest:
                return False
        return True

    await lures(s, "stuff")
    earlier = 0
    while not await all_laid_in_one_term(earlier):
        s.note("the cheat lost its term, and began again")
        await cheat_leads(s)
        earlier = s.deeds(s.bad, "stuff")["lured"]
    grown = {g: s.usage(g)[0] - before[g] for g in s.honest}
    s.note(f"the honest grew by {sorted(grown.values())} MB")
    assert max(grown.values()) >= 32, "the junk has filled no lane"
    for g in s.honest:
        s.ok(39, "a leader's junk takes at most 64 MB", grown[g] <= 64, g, f"{grown[g]} MB")
    await s.serves(13, "members are served past a cheating leader", "stuff")
    await nobody_framed(s)


# ---- operating


async def relayed_peers(s):
    s.relays = [
        await asyncio.start_server(
            functools.partial(s.rig.relay, a, b), "127.0.0.1", wire_port(a, b)
        )
        for a in EVERYONE
        for b in EVERYONE
    ]
    for a in EVERYONE:
        s.rig.flags[a] = {"--peers": ",".join(local(wire_port(a, b)) for b in EVERYONE)}


@scene(before=relayed_peers)
async def false_alarm(s):
    """One guardian is cut off from its peers, and not from the reserve. The others then pay out."""
    for g in s.some(2):
        await s.rig.unready()
        await sleep(3)
        s.rig.sides = {g: 1}
        redeeming = [s.background(s.swap([s.live.pop()], payout=1024)) for _ in range(4)]

        async def alarmed(g=g):
            return (await s.metrics(s.ports[g] + 2))["harbormint_health_shortfall"] > 0

        s.ok(
            42,
            "a guardian that is cut off does not call a sound reserve short",
            not await s.until(alarmed, 10),
            f"guardian {g}",
        )
        assert all(await asyncio.gather(*redeeming)), "nothing was paid out"
        s.rig.sides = {}


@scene()
async def wrong_folder(s):
    """A guardian is started on a copy of another's folder."""
    await s.traffic(1)
    s.stop_and_copy(two := s.some(2))
    (g, other), s.rig.supervising = two, False
    shutil.rmtree(s.rig.data(g))
    shutil.copytree(s.rig.data(other), s.rig.data(g))
    held = s.ledger_files(g)
    s.rig.start(g, other)
    await s.traffic(5)
    s.ok(
        44,
        "another guardian's folder is refused with an error, and left alone",
        (status := s.rig.running[g].poll() or 0) > 0 and not s.destroyed(g, held),
        status,
        s.rig.last_words(g)[-1][-150:],
    )
