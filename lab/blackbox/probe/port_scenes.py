"""Bad input at the UDP ports, and at the pages of amendments and redemptions."""

import asyncio
import contextlib
import os
import random
import socket
import time

from rig import GATEWAYS
from stage import EVERYONE, NEVER, Stage, scene
from wire import H, N, http, opt, text, u8, u32, u64, vec


def send_datagrams(ports: list[int], seconds: float) -> int:
    """Noise, and what looks like QUIC's first packet. Returns how many bytes came back."""
    heard, deadline = 0, time.monotonic() + seconds
    with socket.socket(type=socket.SOCK_DGRAM) as caller:
        caller.setblocking(False)
        while time.monotonic() < deadline:
            version = random.choice((b"\0\0\0\1", os.urandom(4)))
            first = b"\xc0" + version + u8(20) + os.urandom(1200)
            for junk in (b"", first, first[:25], os.urandom(random.choice((40, 60_000)))):
                with contextlib.suppress(BlockingIOError):
                    caller.sendto(junk, ("127.0.0.1", random.choice(ports)))
                    heard += len(caller.recv(2000))
            time.sleep(0.0005)
    return heard


@scene(flood=True)
async def junk_datagrams(s: Stage) -> None:
    """Strangers send datagrams to both ports of every guardian."""
    ports = [port + i for port in s.ports[:N] for i in (0, 1)]
    flood = s.background(asyncio.to_thread(send_datagrams, ports, 10))
    waits = await s.traffic(10, within=15)
    s.ok(38, "members are served past junk datagrams", waits[-1] < NEVER, waits[-3:])
    s.ok(46, "a stranger's datagram is never answered", await flood == 0)
    s.nothing_exited(38, "junk datagrams")


@scene()
async def false_ballots(s: Stage) -> None:
    """Ballots that are forged, misnumbered or beyond the limits, and other bad calls."""

    def ballot(g: int, signer: int, changes: list[bytes]) -> bytes:
        amendment = s.mint.last_link + vec(changes)
        digest = H("ballot", s.mint.id, u64(1), opt(H("amendment", amendment)))
        return bytes(u8(g) + u64(1) + opt(amendment) + s.rig.keys[signer].sign(digest))

    move, port = u8(1) + text("http://127.0.0.1:1"), s.ports[0] + 2
    for what, path, body in [
        *(("another's signature", "/ballots", ballot(g, 0, [move])) for g in range(1, N + 1)),
        ("no change", "/ballots", ballot(0, 0, [])),
        ("17 changes", "/ballots", ballot(0, 0, [move] * 17)),
        ("a control character", "/ballots", ballot(0, 0, [u8(1) + text("a\x1b[2J")])),
        ("a long line", "/ballots", ballot(0, 0, [u8(1) + text("a" * 4097)])),
        ("an eighth guardian", "/ballots", ballot(0, 0, [u8(0) + u8(N) + text("a:1") * 3])),
        ("a false count", "/redemptions", bytes(40) + u32(2**32 - 1)),
        ("too many ids", "/redemptions", bytes(40) + vec([bytes(32)] * 257)),
        ("no number", "/amendments/-1", None),
        ("link 0", "/amendments/0", None),
        ("the last link", f"/amendments/{2**64 - 1}", None),
    ]:
        status = (await http(port, path, body))[0]
        s.ok(26, "a bad call gets an error at once", 400 <= status < 500, what, status)
    status = (await http(port, "/ballots", ballot(0, 0, [move])))[0]
    s.ok(60, "a ballot written from the documents is taken", status == 200, status)
    await s.serves(26, "members are served after bad ballots")
    for port in [*GATEWAYS, *(s.ports[g] + 2 for g in EVERYONE)]:
        status, _, _ = await http(port, f"/amendments/{s.mint.links + 1}")
        s.ok(26, "one ballot amends nothing", status == 404, port)
    s.nothing_exited(26, "bad ballots")
