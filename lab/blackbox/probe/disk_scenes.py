"""Disks that fill up or rot, as "Damaged files" of docs/recovering.md has them."""

import asyncio
import errno
import glob
import os
import re
import shutil
import subprocess
from asyncio import sleep
from collections.abc import Callable, Sequence

from recovery_scenes import approve, load
from stage import EVERYONE, NEVER, TINY, Stage, scene
from wire import T, get_json

MARGIN_MB, HEADER_BYTES = 64, 4096


async def small_disks(s: Stage) -> None:
    """Guardians 0 and 1 share one tmpfs, and all the rest another. The mounts are private to this
    process and its children."""
    for disk in "ab":
        os.mkdir(path := f"{s.rig.folder}/{disk}")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "probe", path], check=True)
    folders = {g: s.rig.data(g) for g in EVERYONE} | {"reserve": f"{s.rig.folder}/reserve"}
    for name, path in folders.items():
        disk = "a" if name in (0, 1) else "b"
        os.symlink(shutil.move(path, f"{s.rig.folder}/{disk}/{name}"), path)
    for g in EVERYONE:
        s.rig.flags[g] = {"--disk-margin-mb": str(MARGIN_MB)}


def leave_free(s: Stage, disks: str, room: int) -> None:
    for disk in disks:
        with open(f"{s.rig.folder}/{disk}/filler", "ab") as filler:
            while not try_to_leave(filler.fileno(), room):
                pass


def try_to_leave(filler: int, room: int) -> bool:
    """False if the servers wrote more than `room` between the measuring and the filling."""
    free = os.fstatvfs(filler)
    size = 512 * os.fstat(filler).st_blocks + free.f_bavail * free.f_bsize - room
    os.ftruncate(filler, size)
    try:
        os.posix_fallocate(filler, 0, size)
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
        return False
    return True


async def waiting_for_room(s: Stage, guardians: Sequence[int]) -> set[int]:
    statuses = {g: await get_json(s.ports[g] + 2, "/status") or {} for g in guardians}
    return {g for g, status in statuses.items() if "disk_full" in str(status.get("phase"))}


async def all_wait_for_room(
    s: Stage, victims: Sequence[int], what: str, fill: Callable[[], None] = lambda: None
) -> None:
    async def all_wait() -> bool:
        fill()
        return await waiting_for_room(s, victims) == set(victims)

    rule = "under a quarter of the margin, each guardian waits in the phase `disk_full`"
    s.ok(34, rule, await s.until(all_wait, 15), what, await waiting_for_room(s, victims))
    if len(victims) == 2:
        await s.serves(13, "members are served while two disks are full")


async def fill_slowly(s: Stage, disks: str, victims: Sequence[int], what: str) -> None:
    """Through each step of the margin, down and up again. No write fails."""
    margin, answered = MARGIN_MB * 10**6, next(iter(s.saved.values()))[0][0]
    leave_free(s, disks, margin * 7 // 8)
    await sleep(3)
    if len(victims) > 2:
        s.ok(34, "under the margin, new requests are turned away", await s.timed(4) == NEVER, what)
        await s.tells_the_truth(what)
        collected = (await s.call("/collect", answered.summary))[0]
        s.ok(34, "under the margin, collects are answered", collected == 200, what, collected)
    for g in victims:
        reading = await s.ask(g, s.spent[:10])
        s.ok(34, "under the margin, reads are answered", reading and not reading[1], what, g)
    # Each guardian that stops frees a megabyte or two, so the filling must go on.
    await all_wait_for_room(s, victims, what, lambda: leave_free(s, disks, margin * 3 // 16))
    leave_free(s, disks, margin * 7 // 16)
    await sleep(4)
    waiting = await waiting_for_room(s, victims)
    s.ok(34, "it goes on waiting until half is free", waiting == set(victims), what, waiting)
    leave_free(s, disks, margin * 3 // 4)

    async def none_waits() -> bool:
        return not await waiting_for_room(s, victims)

    s.ok(34, "with half the margin free, it waits no more", await s.until(none_waits, 15), what)
    s.nothing_exited(34, what)


async def fill_at_once(s: Stage, disks: str, victims: Sequence[int], what: str) -> None:
    """A write may fail before a guardian looks. It is then started again, as by systemd."""
    leave_free(s, disks, s.random.randrange(16, 64) << 12)
    await sleep(10)
    await all_wait_for_room(s, victims, what)
    for name, code, words in set(s.rig.exits):
        says_why = code > 0 and re.search("(?i)space|full|write", words)
        s.ok(34, "it stops with an error that says why", says_why, what, name, code, words)


@scene(epochs=TINY, notes=2048, before=small_disks, mounts=True, limit=600)
async def full_disks(s: Stage) -> None:
    """Under load the disks of two guardians fill up, slowly and then at once. Then those of all
    seven and of the reserve do."""
    await s.until_epoch(1)
    before, payouts = await s.balance(s.account.public), []
    for disks, victims in (("a", range(2)), ("ab", EVERYONE)):
        for fill in (fill_slowly, fill_at_once):
            what = f"{len(victims)} disks, {fill.__name__}"
            traffic = s.background(s.traffic(12, within=90))
            s.rig.exits.clear()
            await sleep(1)
            payouts += [s.background(s.swap([s.live.pop()], 120, payout=1024)) for _ in range(20)]
            await fill(s, disks, victims, what)
            for disk in disks:
                os.remove(f"{s.rig.folder}/{disk}/filler")
            stuck = [s.rig.last_words(g)[-1] for g in await s.rig.unready(within=60)]
            s.ok(34, "given room, it comes back with its folder as it is", not stuck, what, stuck)
            if not await s.serves(34, "given room, service returns", what):
                return
            await traffic
            await s.ledger_is_whole(34, what)
    owed = 1024 * sum(map(bool, await asyncio.gather(*payouts)))

    async def paid() -> bool:
        return bool(await s.balance(s.account.public) == before + owed)

    s.ok(21, "through full disks, each redemption is paid once", await s.until(paid, 30), owed)


def flip(path: str, place: float) -> None:
    """Flips a bit that lies so far into what follows the file's header, or into a bare header."""
    with open(path, "r+b") as file:
        data = bytearray(file.read())
        start = 8 * HEADER_BYTES * (len(data) > HEADER_BYTES)
        bit = start + int(place * (8 * len(data) - start))
        data[bit // 8] ^= 1 << bit % 8
        file.seek(0)
        file.write(data)


async def survives_flips(s: Stage, kind: str, are_alike: bool) -> bool:
    what = f"{kind}, {'the same bit' if are_alike else 'different bits'}"
    async with load(s):
        s.rig.kill(*EVERYONE)
    sound: dict[str, bytes] = {}
    places = s.random.random(), s.random.random()
    for g in EVERYONE:
        which, place = places if are_alike else (places[0], s.random.random())
        files = [path for path in s.files(f"{s.rig.data(g)}/{kind}") if os.path.getsize(path)]
        files = [path for path in files if os.path.getsize(path) > HEADER_BYTES] or files
        for path in files[int(which * len(files)) :][:1]:
            with open(path, "rb") as file:
                sound[path] = file.read()
            flip(path, place)
        os.truncate(f"{s.rig.folder}/{g}.log", 0)
    s.rig.start(*EVERYONE)
    await s.denies_nothing(1, what, 3)
    if await s.rig.unready(within=40) or await s.timed(20) == NEVER:
        s.note(f"{what}: the mint stayed closed")
        said = "".join(open(f"{s.rig.folder}/{g}.log").read() for g in EVERYONE)
        is_named = any(f"{kind}/{os.path.basename(path)}" in said for path in sound)
        s.ok(31, "a flip that closes the mint is named", is_named, what, s.rig.last_words(0))
        s.ok(31, "only a segment that all have lost closes the mint", kind == "segments", what)
        s.rig.kill(*EVERYONE)
        path = s.random.choice(list(sound))
        with open(path, "wb") as out:
            out.write(sound[path])
        s.rig.start(*EVERYONE)
        stuck = {g: s.rig.last_words(g)[-1][-200:] for g in await s.rig.unready()}
        if not s.ok(31, "one backup of the file reopens the mint", not stuck, what, stuck):
            return False
    await s.ledger_is_whole(31, what)
    return True


@scene(epochs=dict(blocks_max=96, segment_entries_min=256), notes=512, limit=900)
async def flips_at_all_seven(s: Stage) -> None:
    """All seven are killed under load, and a bit flips at each, in one kind of file after another:
    first at different places, and then at the same one. Last come two kinds after a restart."""
    while not all(glob.glob(f"{s.rig.data(g)}/segments/*") for g in EVERYONE):
        await s.traffic(1, 30)
    kinds = sorted(os.listdir(s.rig.data(0)))
    s.random.shuffle(kinds)
    s.note(f"kinds of file: {' '.join(kinds)}")
    for kind in kinds:
        for are_alike in (False, True):
            if s.files(f"{s.rig.data(0)}/{kind}") and not await survives_flips(s, kind, are_alike):
                return
    if await approve(s, s.some(T), "seal", 0) and await approve(s, s.some(T), "restart", 0):
        for kind in ("state", "ordering-log"):
            await survives_flips(s, kind, True)
    for port in s.ports[: len(EVERYONE)]:
        s.ok(29, "flipped bits convict nobody", await get_json(port + 2, "/proofs") == [])
