"""Strangers at hundreds of addresses, each of whom asks less than a member's proxy does."""

import asyncio
import collections
import socket
from asyncio import sleep

from flood_scenes import OPENING, frame
from rig import GATEWAYS, RESERVE
from scenes import quantile, told
from stage import NEVER, scene
from wire import BROKEN, Key, Session, now, vec

ADDRESSES = 250
DATA, HEADERS, RESET, SETTINGS, PING, WINDOW = 0, 1, 3, 4, 6, 8
GET = b"\x82\x86\x84"
GROWTH_MB_MAX = 2 * (256 + 256)


def post(path):
    return b"\x83\x86\x04" + bytes([len(path)]) + path.encode()


def streams(count):
    return range(1, 2 * count, 2)


def manners(path):
    """What -> (how many connections, and what each sends)."""
    long_head = f"POST {path} HTTP/1.1\r\nhost: x\r\ncontent-length: 90000\r\n\r\n".encode()
    in_http_2 = {
        "small calls": (4000, [frame(HEADERS, 5, n, GET) for n in streams(1000)]),
        "calls that are taken back": (
            4000,
            [frame(HEADERS, 5, n, GET) + frame(RESET, 0, n, bytes(4)) for n in streams(500)],
        ),
        "calls of 400 headers": (
            4000,
            [frame(HEADERS, 5, n, GET + b"\x40\x01a\x00" + b"\xbe" * 400) for n in streams(40)],
        ),
        "bodies in single bytes": (
            4000,
            [frame(HEADERS, 4, 1, post(path))] + [frame(DATA, 0, 1, b"x")] * 2000,
        ),
        "pings and settings": (4000, [frame(PING, 0, 0, bytes(8)), frame(SETTINGS, 0, 0)] * 800),
        "calls with no body": (1000, [frame(HEADERS, 4, n, post(path)) for n in streams(1000)]),
        "answers with no window": (
            1000,
            [frame(SETTINGS, 0, 0, b"\0\4\0\0\0\0")]
            + [frame(HEADERS, 5, n, post(path)) for n in streams(1000)],
        ),
    }
    return {
        what: (count, OPENING + b"".join(sent)) for what, (count, sent) in in_http_2.items()
    } | {
        "unfinished bodies": (4000, long_head + bytes(89_000)),
        "pipelined calls": (4000, b"GET / HTTP/1.1\r\n\r\n" * 1000),
        "greetings alone": (6000, OPENING),
    }


async def crowd(port, connections, sent):
    """Each connection sends its bytes and reads on. It dials again whenever it is hung up on."""

    async def stranger(source):
        while True:
            try:
                reader, writer = await asyncio.open_connection("127.0.0.1", port, local_addr=source)
                try:
                    writer.write(sent)
                    while await reader.read(1 << 16):
                        pass
                finally:
                    writer.transport.abort()
            except BROKEN:
                pass
            await sleep(0.2)

    await asyncio.gather(
        *(stranger((f"127.0.1.{1 + n % ADDRESSES}", 0)) for n in range(connections))
    )


async def proxy(port, seconds):
    """Keeps 8 calls under way in HTTP/2, and earns nothing. Counts how they end."""
    endings, end = collections.Counter(), now() + seconds
    call = b"\x82\x86\x04\x06/ready\x00\x01a\x7f\x81\x0f" + b"x" * 2048

    async def converse(reader, writer, waiting):
        writer.write(OPENING + frame(WINDOW, 0, 0, b"\x40\0\0\0"))
        numbers = iter(streams(1 << 30))
        while waiting or now() < end:
            while len(waiting) < 8 and now() < end:
                waiting.add(number := next(numbers))
                writer.write(frame(HEADERS, 5, number, call))
            head = await reader.readexactly(9)
            body = await reader.readexactly(int.from_bytes(head[:3], "big"))
            if head[3] == HEADERS:
                waiting.remove(int.from_bytes(head[5:], "big"))
                endings["served" if body[0] == 0x88 else "told to try again"] += 1

    while now() < end:
        waiting = set()
        reader, writer = await asyncio.open_connection(
            "127.0.0.1", port, local_addr=("127.0.0.3", 0)
        )
        try:
            await converse(reader, writer, waiting)
        except BROKEN:
            endings["hung up on"] += len(waiting)
        writer.transport.abort()
    return endings


async def crowds_at(s, names, ports, path):
    async def in_and_out():
        began = now()
        try:
            async with asyncio.timeout(5):
                outcome = await s.swap(await s.fund([10]), payout=1024)
        except TimeoutError:
            return NEVER
        return now() - began if outcome else NEVER

    async def members(seconds):
        """Open loop. The sorted times that a deposit and a redemption took together."""
        tasks = []
        for _ in range(5 * seconds):
            tasks.append(s.background(in_and_out()))
            await sleep(0.2)
        return sorted(await asyncio.gather(*tasks))

    before = {name: s.usage(name)[0] for name in names}
    for what, flood in manners(path).items():
        control = await members(2)
        assert quantile(control, 0.9) < 2.5, f"the machine is too busy: {told(control)}"
        strangers = [s.apart(crowd, port, *flood) for port in ports]
        await sleep(4)
        times, endings = await asyncio.gather(members(4), proxy(ports[0], 4))
        assert all(p.is_alive() for p in strangers), "a stranger has crashed"
        for p in strangers:
            p.kill()
        grown = max(s.usage(name)[0] - before[name] for name in names)
        s.note(f"{what}: {told(times)}. Before: {told(control)}. {dict(endings)}. {grown} MB")
        s.ok(
            38,
            "in a crowd, 9 members in 10 deposit and redeem within 5 s",
            quantile(times, 0.9) < NEVER,
            what,
            told(times),
        )
        s.ok(
            40,
            "in a crowd, a proxy's calls are answered",
            endings["served"] and not endings["hung up on"],
            what,
            dict(endings),
        )
        s.ok(39, "a server grows by less than twice its budget", grown < GROWTH_MB_MAX, what, grown)
        await sleep(5)
    s.nothing_exited(39, "a crowd")


@scene(flood=True)
async def crowds_at_the_reserve(s):
    """Strangers at 250 addresses send the reserve ten kinds of cheap bytes, one after another."""
    await crowds_at(s, ["reserve"], [RESERVE], "/transfers")


@scene(flood=True)
async def crowds_at_the_gateways(s):
    """The same at both gateways."""
    await crowds_at(s, ["gateway0", "gateway1"], GATEWAYS, "/submit")


async def many_threads(s):
    """Its free time then does in seconds what would take minutes."""
    s.rig.flags[0] = {"--threads": "64"}


async def sessions(s, count, frames):
    """Each sends its frames to guardian 0, and reads nothing."""

    async def stranger(number):
        await sleep(number / 2000)
        plug = socket.socket()
        plug.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        plug.setblocking(False)
        plug.bind((f"127.0.1.{1 + number % ADDRESSES}", 0))
        await asyncio.get_running_loop().sock_connect(plug, ("127.0.0.1", s.rig.ports[0] + 1))
        reader, writer = await asyncio.open_connection(sock=plug)
        session = await Session.open(reader, writer, s.mint, Key(), s.mint.ids[0])
        writer.transport.pause_reading()
        for sent in frames:
            session.send(sent)
            await writer.drain()
        await sleep(3600)

    await asyncio.gather(*map(stranger, range(count)), return_exceptions=True)


@scene(before=many_threads, flood=True)
async def small_queries(s):
    """Strangers send a guardian queries that take more memory than bytes, or whose answers do."""
    ready, find = b"\x08", b"\5" + bytes(32) + vec([bytes(32)] * 256)
    accusation = b"\7\3\1" + bytes(32) + b"\xc9" + bytes(41 + 4 + 64 + 4)
    deposit = b"\6" + bytes(32)
    for what, count, frames in (
        ("one byte", 8000, [vec([accusation] * 40 + [ready] * 984)] + [vec([ready] * 1024)] * 2),
        ("deposits", 8000, [vec([deposit] * 1024)] * 2),
        ("full buffers", 14000, [vec([bytes(66_000)]), vec([ready] * 1024), vec([deposit] * 16)]),
        ("unknown tags", 700, [vec([find] * 8)] * 64),
    ):
        s.rig.kill(0)
        s.rig.start(0)
        assert not await s.rig.unready()
        before, stranger = s.usage(0)[0], s.apart(sessions, s, count, frames)
        await sleep(30)
        await s.serves(38, "members are served beside a crowd of sessions", what)
        stranger.kill()
        grown = s.usage(0)[0] - before
        s.note(f"{what}: {grown} MB")
        s.ok(39, "a guardian grows by less than twice its budget", grown < 4 * 512, what, grown)
    s.nothing_exited(39, "a crowd of sessions")
