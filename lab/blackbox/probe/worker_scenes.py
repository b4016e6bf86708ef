"""Workers, as "A worker" of docs/operator-reference.md has them."""

import asyncio
import os
import re
import signal
from asyncio import sleep

from rig import GATEWAYS
from stage import EVERYONE, NEVER, TINY, Stage, scene
from wire import BROKEN, Key, N, Reader, Session, get_json, text, u8, u32, u64, vec


def worker_key(s: Stage, name: str) -> str:
    """The public key that this worker has logged, or "" if it has not yet."""
    with open(f"{s.rig.folder}/{name}.log") as log:
        return "".join(re.findall(r"\b[0-9a-f]{64}\b", log.read())[:1])


def list_workers(s: Stage, g: int, keys: list[str]) -> None:
    with open(f"{s.rig.homes[g]}/guardian.keys.workers", "w") as out:
        out.writelines(f"{key}\n" for key in keys)


async def have_workers(s: Stage, count: int) -> bool:
    async def are_connected() -> bool:
        counts = [
            (await s.metrics(port + 2))["harbormint_workers_connected"] for port in s.ports[:N]
        ]
        return counts == [count] * N

    return bool(await s.until(are_connected, 20))


async def misbehave(s: Stage, g: int, key: Key) -> None:
    """A listed worker that takes a job, and then is silent or sends what makes no sense."""
    streams = await asyncio.open_connection("127.0.0.1", s.ports[g] + 1)
    session = await Session.open(*streams, s.mint, key, s.mint.ids[g])
    try:
        async with asyncio.timeout(s.random.choice((0.5, 7))):
            version = (r := Reader(await session.receive())).take(r.int(4)).decode()
            session.send(text(version) + s.random.choice((b"\1\0", b"\xff\xff", b"\0\0")))
            while (frame := await session.receive())[0] != 1:
                pass
            times = u32(2**32 - 1) * 2
            reports = [frame[1:9] + vec([]), u64(2**64 - 1) + vec([]), frame[1:9] + u32(2**32 - 1)]
            junk = [u8(1) + it + times for it in reports] + [b"", os.urandom(1 << 20), b"\0"]
            session.send(s.random.choice(junk))
            await sleep(10)
    except BROKEN:
        pass
    session.writer.close()


@scene(epochs=TINY, notes=1024)
async def workers_fail(s: Stage) -> None:
    """Each guardian gets two workers. Under load they are killed, paused and struck off the list,
    and others talk nonsense."""
    names = [f"worker{g}-{i}" for g in EVERYONE for i in "ab"]
    s.rig.start(*names)

    async def have_keys() -> bool:
        return all(worker_key(s, name) for name in names)

    assert await s.until(have_keys, 60), "the workers did not start"
    await sleep(3)
    s.ok(91, "a worker that is not listed is given no work", await have_workers(s, 0))
    rogue = Key()
    for g in EVERYONE:
        keys = [worker_key(s, f"worker{g}-{i}") for i in "ab"]
        list_workers(s, g, [*keys, rogue.public.hex()])
    s.ok(91, "a worker that is listed joins", await have_workers(s, 2))

    traffic = s.background(s.traffic(30, 30, within=20))
    while not traffic.done():
        killed, paused = s.random.sample(names, 5), s.random.sample(names, 5)
        await s.rig.signal(signal.SIGSTOP, *paused)
        s.rig.kill(*killed)
        s.rig.start(*killed)
        rogues = [misbehave(s, g, rogue) for g in s.some(4)]
        forged = s.live[-1]._replace(signature=s.live[-2].signature)
        status, answer, *_ = await s.call("/submit", s.make([forged], outputs=[10])[1])
        s.ok(26, "workers let no forgery through", status == 400, status, answer[:80])
        await asyncio.gather(*rogues, sleep(1))
        await s.rig.signal(signal.SIGCONT, *paused)
    waits = await traffic
    s.ok(13, "members are served while workers fail", waits[-1] < NEVER, waits[-5:])
    s.note(f"the median wait was {waits[len(waits) // 2]:.2f} s, and the longest {waits[-1]:.2f} s")
    s.ok(32, "workers come back unaided", await have_workers(s, 2))
    for g in EVERYONE:
        list_workers(s, g, [])
    s.ok(91, "taking a key off the list ends its links", await have_workers(s, 0))
    await s.serves(13, "members are served once the workers are gone")
    await s.ledger_is_whole(3, "workers that fail")
    s.nothing_exited(13, "workers that fail")
    for port in GATEWAYS + [port + 2 for port in s.ports[:N]]:
        s.ok(29, "workers that fail convict nobody", await get_json(port, "/proofs") == [], port)
