"""A stranger's calls over HTTP, and a member who holds up the payouts."""

import asyncio
import itertools
import json
import multiprocessing
import os
import re
import signal
import socket
import struct
from asyncio import sleep

from rig import GATEWAYS, RESERVE, SPARE, local
from scenes import quantile, told
from stage import EVERYONE, NEVER, scene
from wire import (
    ACCEPTED,
    BROKEN,
    H,
    Key,
    N,
    Reader,
    T,
    http,
    now,
    opt,
    transfer_bytes,
    u8,
    u64,
    vec,
)

STRANGER = ("127.0.0.2", 0)  # members are at 127.0.0.1
STREAMS = 1000  # calls under way on one HTTP/2 connection
JSON = "content-type: application/json\r\n"


def frame(kind, flags, stream, body=b""):
    return len(body).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + body


OPENING = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0)


def head(number, page, headers=0):
    """An HTTP/2 call. The first of a connection fills the header table, and later ones take 12
    bytes, and one for each header."""
    first = b"\x42\x04HEAD\x86\x44" + u8(len(page)) + page.encode() + b"\x40\x01a\x00"
    return frame(1, 5, 2 * number + 1, b"\xc0\x86\xbf" + b"\xbe" * headers if number else first)


async def again_and_again(port, talk, *args):
    """Talks to this port, and dials again whenever it is hung up on."""
    while True:
        try:
            reader, writer = await asyncio.open_connection("127.0.0.1", port, local_addr=STRANGER)
            try:
                await talk(reader, writer, *args)
            finally:
                writer.transport.abort()
        except BROKEN:
            pass
        await sleep(0.5)


async def in_http_2(reader, writer, page):
    out, asked, answered, unread = OPENING, 0, 0, b""
    while True:
        while asked - answered < STREAMS:
            out, asked = out + head(asked, page), asked + 1
        writer.write(out)
        await sleep(0.02)
        if not (more := await reader.read(1 << 16)):
            return
        out, unread = b"", unread + more
        while len(unread) >= 9 and len(unread) >= (end := 9 + int.from_bytes(unread[:3], "big")):
            kind, flags, unread = unread[3], unread[4], unread[end:]
            answered += kind == 3 or (kind in (0, 1) and flags & 1)
            out += frame(4, 1, 0) if kind == 4 and not flags & 1 else b""


async def in_http_1(reader, writer, page):
    while True:
        began = now()
        writer.write(f"HEAD {page} HTTP/1.1\r\nhost: x\r\n\r\n".encode() * 32)
        for _ in range(32):
            await reader.readuntil(b"\r\n\r\n")
        await sleep(max(0, began + 1 - now()))


async def burst(port, connections, page, headers=0):
    """Each connection sends its calls once, and then stays open and silent."""
    plain, heavy = (
        b"".join(head(number, page, count) for number in range(STREAMS)) for count in (0, headers)
    )
    crowd = []
    for _ in range(connections):
        try:
            crowd.append(socket.create_connection(("127.0.0.1", port), 5, STRANGER))
            crowd[-1].setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2 * len(heavy))
            crowd[-1].sendall(OPENING)
            crowd[-1].setblocking(False)
        except OSError:
            pass
    await sleep(1)
    for number, connection in enumerate(crowd):
        if number == 8:
            await sleep(0.2)  # the first few keep the threads busy
        try:
            connection.send(plain if number < 8 else heavy)
        except OSError:
            pass
    await sleep(60)


async def stays_small(s, what, names, seconds):
    """A process that passes 1 GB is killed there, to spare the machine."""

    async def grown():
        return any(s.usage(name)[0] >= 1024 for name in names)

    await s.until(grown, seconds)
    for name in names:
        s.note(f"{what}: {name} held {(most := s.usage(name)[0])} MB at most")
        if not s.ok(39, "memory stays under 1 GB", most < 1024, what, name, f"{most} MB"):
            s.rig.kill(name)
            s.rig.start(name)


@scene(notes=2048, flood=True)
async def page_flood(s):
    """A stranger asks three guardians, and then the gateways, for the heads of their public
    pages."""

    async def pester(port, connections, talk, page):
        await asyncio.gather(*(again_and_again(port, talk, page) for _ in range(connections)))

    three = [s.ports[g] + 2 for g in s.some(3)]
    for what, ports, *attack in [
        ("/metrics in HTTP/2", three, pester, 4, in_http_2, "/metrics"),
        ("/metrics in HTTP/1.1", three, pester, 200, in_http_1, "/metrics"),
        ("/report in HTTP/2", three, pester, 24, in_http_2, "/report/" + "00" * 32),
        ("the gateways' /metrics", GATEWAYS, pester, 24, in_http_2, "/metrics"),
        ("one burst of /metrics", three, burst, 200, "/metrics"),
    ]:
        control = await s.traffic(2, within=5)
        assert quantile(control, 0.9) < 2.5, f"the machine is too busy: {told(control)}"
        strangers = [s.apart(attack[0], port, *attack[1:]) for port in ports]
        await sleep(3)
        times = await s.traffic(5, within=5)
        assert all(p.is_alive() for p in strangers), "a stranger has crashed"
        for p in strangers:
            p.kill()
        s.note(f"{what}: {told(times)}. Before: {told(control)}")
        s.ok(
            38,
            "during a flood of pages, 9 reissues in 10 are served within 5 s",
            quantile(times, 0.9) < NEVER,
            what,
            told(times),
            "before: " + told(control),
        )
        await s.serves(32, "service returns after a flood", what)
        await sleep(2)
    await stays_small(s, "a flood of pages", list(s.rig.running), 0)
    s.nothing_exited(39, "a flood of pages")


@scene(flood=True)
async def call_burst(s):
    """One burst of HTTP/2 calls with 100 headers each, at a guardian, a gateway and the reserve in
    turn."""
    g = s.some(1)[0]
    for name, port, connections, page in [
        (g, s.ports[g] + 2, 1000, "/metrics"),
        ("gateway0", GATEWAYS[0], 4000, "/metrics"),
        ("reserve", RESERVE, 4000, "/ready"),
    ]:
        stranger = s.apart(burst, port, connections, page, 100)
        await stays_small(s, "a burst of calls", [name], 20)
        assert stranger.is_alive(), "the stranger has crashed"
        stranger.kill()
        await s.serves(32, "service returns after a flood", f"a burst at {name}")
    s.nothing_exited(39, "a burst of calls")


def call(path, body=None):
    text = b"" if body is None else json.dumps(body).encode()
    return (
        f"{'POST' if text else 'GET'} {path} HTTP/1.1\r\nhost: x\r\n{JSON}content-length: "
        f"{len(text)}\r\n\r\n".encode()
        + text
    )


async def throw(calls, per_second):
    """Sends these to the reserve in turn, each on a new connection, and hangs up without the
    answer."""

    async def one(call):
        try:
            async with asyncio.timeout(2):
                _, writer = await asyncio.open_connection("127.0.0.1", RESERVE, local_addr=STRANGER)
                try:
                    writer.write(call)
                    await writer.drain()
                    await sleep(0.3)
                finally:
                    writer.transport.abort()
        except BROKEN:
            pass

    began = now()
    async with asyncio.TaskGroup() as group:
        for number, call in enumerate(itertools.cycle(calls)):
            await sleep(max(0, began + number / per_second - now()))
            group.create_task(one(call))


def false_attestations(count):
    """Headers and signatures that are well formed."""
    return [
        (u8(g % N) + bytes(40), b"\x58" + b"\x66" * 31 + os.urandom(31) + b"\1")
        for g in range(count)
    ]


def false_redemption():
    return os.urandom(32) + u64(1) + opt(bytes(32) + u64(1))


def false_receipt(signers):
    return (
        false_redemption()
        + vec([header + vec([]) + signature for header, signature in false_attestations(signers)])
    ).hex()


@scene(flood=True)
async def reserve_flood(s):
    """A stranger asks the reserve for the end of a long history, and posts forged receipts and
    large bodies."""
    owner, made, at = Key(), multiprocessing.Value("q"), f"/mints/{s.mint.id.hex()}"

    async def pay(reader, writer, source, amount, count=None):
        for _ in itertools.islice(itertools.count(), count):
            t = {
                "from": source and source.hex(),
                "to": owner.public.hex(),
                "amount": amount,
                "claim": None,
                "nonce": os.urandom(32).hex(),
            }
            writer.write(
                call(
                    "/transfers",
                    {
                        "transfer": t,
                        "signature": owner.sign(
                            H("reserve/transfer", s.mint.reserve, transfer_bytes(t))
                        ).hex(),
                    },
                )
            )
            answer = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(re.search(rb"content-length: (\d+)", answer)[1]))
            with made.get_lock():
                made.value += b" 200 " in answer

    async def history():
        await asyncio.gather(*(again_and_again(RESERVE, pay, owner.public, 1) for _ in range(64)))

    async def long_enough():
        return made.value >= 150_000

    await pay(*await asyncio.open_connection("127.0.0.1", RESERVE), None, 1000, 1)
    strangers = [s.apart(history) for _ in range(2)]
    await s.until(long_enough, 40)
    for p in strangers:
        p.kill()
        p.join()
    s.note(f"the stranger made {(length := made.get_obj().value)} transfers")

    async def in_and_out():
        before, notes = await s.balance(s.account.public), await s.fund([10])

        async def paid():
            return await s.balance(s.account.public) == before

        return await s.swap(notes, payout=1024) and await s.until(paid, 30)

    last_page = call(f"/accounts/{owner.public.hex()}/transfers?after={length}")
    bulletins = [
        (header + vec([u8(ACCEPTED) + false_redemption()] * 8) + signature).hex()
        for header, signature in false_attestations(64)
    ]
    forgeries = [
        call(f"{at}/payouts", false_receipt(N)),
        call(f"{at}/payouts", [false_receipt(N) for _ in range(128)]),
        call(f"{at}/endorsements", bulletins),
    ]
    large = [
        call(f"{at}/payouts", false_receipt(30_000)),
        call(f"{at}/payouts", [false_receipt(290) for _ in range(128)]),
    ]
    for what, floods in [
        ("the end of a long history", [([last_page], 600)]),
        ("forged receipts", [(forgeries, 300)]),
        ("large bodies", [([last_page], 600), (large, 24)]),
    ]:
        done, _ = await asyncio.wait([member := s.background(in_and_out())], timeout=60)
        if not s.ok(
            32,
            "between floods at the reserve, a deposit and a payout are made",
            done and member.result(),
            f"before {what}",
        ):
            return
        strangers = [s.apart(throw, *flood) for flood in floods]
        await stays_small(s, what, ["reserve"], 10)
        began = now()
        (done, _), _ = await asyncio.gather(
            asyncio.wait([member := s.background(in_and_out())], timeout=20),
            stays_small(s, what, ["reserve"], 5),
        )
        s.ok(
            38,
            "during a flood at the reserve, a deposit and a payout are made within 20 s",
            done and member.result(),
            what,
            f"{now() - began:.0f} s",
        )
        assert all(p.is_alive() for p in strangers), "a stranger has crashed"
        for p in strangers:
            p.kill()
        await asyncio.wait([member], timeout=60)
    s.nothing_exited(39, "a flood at the reserve")


# ---- payouts


async def through_our_link(s):
    """The guardians reach the reserve through us. `s.link` is its delay each way, or None while it
    is down."""

    async def carry(reader, writer):
        loop = asyncio.get_running_loop()

        def put(chunk):
            (writer.is_closing() or writer.write(chunk))

        while (chunk := await reader.read(1 << 18)) and s.link is not None:
            loop.call_later(s.link, put, chunk)
        await sleep(s.link or 0)

    async def accept(reader, writer):
        try:
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", RESERVE)
        except OSError:
            return writer.close()
        await s.rig.both_ways(
            (writer, far_writer), carry(reader, far_writer), carry(far_reader, writer)
        )

    s.link, s.relay = 0, await asyncio.start_server(accept, "127.0.0.1", SPARE)
    for g in EVERYONE:
        s.rig.flags[g] = {"--reserve-url": f"http://{local(SPARE)}"}


async def redeem_each(s, requests):
    """The receipts, in the order of their positions."""
    outcomes = []

    async def redeem(made):
        outcomes.append(await s.submit(made, 60))

    await s.each(requests, redeem, 64)
    assert all(outcomes), "the backlog could not be made"
    return [
        outcome.certificate for outcome in sorted(outcomes, key=lambda outcome: outcome.position)
    ]


async def backlog_clears(s, what, due, within):
    async def paid():
        return await s.balance(s.account.public) == due

    async def acknowledged():
        return [
            (await s.metrics(port + 2)).get("harbormint_health_unpaid") for port in s.ports[:N]
        ] == [0] * N

    began = now()
    s.ok(
        49,
        "a backlog of payouts is paid and acknowledged",
        await s.until(paid, within) and await s.until(acknowledged, began + within - now()),
        what,
        f"{(due - await s.balance(s.account.public)) // 1024} are not paid after {within} s",
    )
    s.note(f"{what}: {now() - began:.0f} s")


@scene(notes=6_144, before=through_our_link)
async def wedged_payouts(s):
    """A member redeems 6,000 times while payouts are held up, high ids first. Then he hands the
    reserve parts of his oldest receipts."""
    before, s.link = await s.balance(s.account.public), None
    requests = sorted(
        (s.make([s.live.pop()], payout=1024, outputs=[]) for _ in range(6_000)),
        key=lambda made: made[0].id,
        reverse=True,
    )
    parts = []
    s.rig.kill(*(two := s.some(2)))  # so that all receipts have the same signers
    for receipt in (await redeem_each(s, requests))[:5_400]:
        fact, attestations = Reader(receipt).certificate(ACCEPTED)
        parts.append(
            (
                fact.raw[1:]
                + vec([a.header + vec(a.path) + a.signature for a in attestations[: T - 1]])
            ).hex()
        )

    async def post(body):
        await http(RESERVE, f"/mints/{s.mint.id.hex()}/payouts", json.dumps(body).encode(), JSON)

    # Singly, and in lists.
    await s.each(parts + [parts[i : i + 128] for i in range(0, len(parts), 128)], post, 8)
    s.ok(
        48,
        "what is no receipt is not paid",
        await s.balance(s.account.public) == before,
        "four signers",
    )
    s.link = 0
    s.rig.start(*two)
    s.ok(
        23, "another member's redemption is accepted", await s.swap([s.live.pop()], 60, payout=1024)
    )
    await backlog_clears(s, "parts of old receipts", before + 1024 * 6_001, 60)


@scene(notes=768, before=through_our_link)
async def far_reserve(s):
    """600 payouts wait, and the reserve is then 2 s away from the guardians."""
    before, s.link = await s.balance(s.account.public), None
    await redeem_each(s, [s.make([s.live.pop()], payout=1024, outputs=[]) for _ in range(600)])
    s.link = 2
    await backlog_clears(s, "2 s each way", before + 1024 * 600, 60)


# ---- collecting


async def collects(s, what, made):
    """A saved request is sent again, and collected, at the first gateway."""
    for path, body in (("/submit", made[1]), ("/collect", made[0].summary)):

        async def answered(path=path, body=body):
            return (await http(GATEWAYS[0], path, body, timeout=10))[0] == 200

        s.ok(
            4,
            "a saved request's outputs are issued within 20 s",
            await s.until(answered, 20),
            what,
            path,
        )


@scene()
async def hung_reserve(s):
    """The reserve is frozen, and 64 deposits wait at a gateway."""
    await s.submit(made := s.make([s.live.pop()]))
    await s.rig.signal(signal.SIGSTOP, "reserve")

    async def deposit(transfer):
        while True:
            await http(GATEWAYS[0], "/attest-deposit", transfer, timeout=30)
            await sleep(0.5)

    for _ in range(64):
        s.background(deposit(os.urandom(32)))
    await sleep(3)
    await collects(s, "a hung reserve", made)
    s.ok(
        49,
        "reissues do not wait for a hung reserve",
        quantile(times := await s.traffic(3), 1) < NEVER,
        told(times),
    )


@scene(flood=True)
async def made_up_collects(s):
    """A stranger keeps 4,500 calls under way at a gateway, to collect requests that were never
    made."""
    await s.submit(made := s.make([s.live.pop()]))

    async def ask(reader, writer):
        summary = os.urandom(64) + made[0].summary[64:]
        writer.write(
            f"POST /collect HTTP/1.1\r\nhost: x\r\ncontent-length: {len(summary)}\r\n\r\n".encode()
            + summary
        )
        await reader.read(1)
        await sleep(1)

    async def crowd():
        await asyncio.gather(*(again_and_again(GATEWAYS[0], ask) for _ in range(1500)))

    strangers = [s.apart(crowd) for _ in range(3)]
    await sleep(8)
    await collects(s, "made-up summaries", made)
    assert all(p.is_alive() for p in strangers), "a stranger has crashed"
    await s.serves(38, "members are served past made-up summaries", within=20)
