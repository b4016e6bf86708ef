"""The index of spent notes on disk. It can be made again, so no harm to it may change an answer."""

import asyncio
import contextlib
import os
import shutil
from asyncio import sleep
from collections.abc import Iterator

from disk import PAGE
from disk_scenes import flip
from power_scenes import cut_power, plug_in, power_scene
from py_arkworks_bls12381 import G1Point
from stage import EVERYONE, Stage
from wire import SUITE, Key, N, Note, Reader, get_json, u8

# With the least memory, the index has files from about 150,000 entries.
MEMORY_MB, SAMPLE = "384", 2560


async def little_memory(s: Stage) -> None:
    await plug_in(s)
    for g in EVERYONE:
        s.rig.flags[g] = {"--memory-mb": MEMORY_MB}


async def spend_many(s: Stage, notes: list[Note]) -> list[Note]:
    """Reissues 256 notes. They are not blinded, which would take most of the scene's time."""
    seeds = [os.urandom(32) for _ in notes]
    serials = [Key(seed).public for seed in seeds]
    outputs = [u8(10) + G1Point.hash_to_curve(it, SUITE).to_xy_bytes_be() for it in serials]
    raw = s.make(notes, outputs=outputs)[1]
    while (answer := await s.call("/submit", raw))[0] != 200:
        await sleep(0.5)
    r = Reader(answer[1])
    assert r.int(1) == 0, "a sound request was refused"
    r.certificate(0)
    s.spent += notes
    return [Note(10, *it) for it in zip(serials, r.rows(96), seeds, strict=True)]


@contextlib.contextmanager
def growing(s: Stage, purses: list[list[Note]]) -> Iterator[None]:
    goes_on = True

    async def churn() -> None:
        notes = purses.pop()
        while goes_on:
            notes = await spend_many(s, notes)
        purses.append(notes)

    for _ in purses:
        s.background(churn())
    yield
    goes_on = False


def index_files(s: Stage, g: int) -> list[str]:
    return list(s.files(f"{s.rig.data(g)}/index"))


async def ask_apart(s: Stage, g: int, notes: list[Note]) -> tuple[int, int] | None:
    """Asks on a thread of its own: making requests blocks our loop, and would use up the time."""
    return await asyncio.to_thread(asyncio.run, s.ask(g, notes))


async def answers_hold(s: Stage, what: str) -> bool:
    stuck = {g: s.rig.last_words(g)[-1][-200:] for g in await s.rig.unready()}
    if not s.ok(31, "harm to the index keeps no guardian closed", not stuck, what, stuck):
        return False
    spent = s.random.sample(s.spent[:-SAMPLE], SAMPLE)
    unspent = [it._replace(serial=os.urandom(32)) for it in spent[:256]]

    async def ask_about_all(g: int) -> None:
        for start in range(0, SAMPLE + 256, 256):
            notes = (spent + unspent)[start : start + 256]
            reading = await s.until(lambda notes=notes: ask_apart(s, g, notes), 30)
            is_right = reading and reading[1] == 256 * (start == SAMPLE)
            s.ok(28, "harm to the index changes no reading", is_right, what, g, reading)

    async def is_indexed() -> bool:
        return all(len(index_files(s, g)) >= 16 for g in EVERYONE)

    await asyncio.gather(*map(ask_about_all, EVERYONE))
    for outcome in await asyncio.gather(*(s.swap([it]) for it in spent[:20])):
        s.ok(1, "harm to the index lets no note be spent twice", outcome and not outcome[0], what)
    s.ok(31, "the index comes back", await s.until(is_indexed, 30), what)
    return True


def harm(s: Stage, g: int, how: str) -> None:
    data, files = s.rig.data(g), index_files(s, g)
    if how == "flipped bits":
        for path in files * 8 + s.files(f"{data}/outlines"):
            # A merge has replaced it, or has only begun it.
            with contextlib.suppress(FileNotFoundError, IndexError):
                flip(path, s.random.random())
    elif how == "one flipped bit":
        for path in files:
            flip(path, s.random.random())
    elif how == "cut short":
        for path in files:
            os.truncate(path, s.random.randrange(os.path.getsize(path)))
    elif how == "names swapped":
        for path, following in zip(files[::2], files[1::2], strict=False):
            os.rename(path, f"{data}/aside")
            os.rename(following, path)
            os.rename(f"{data}/aside", following)
    elif how == "some deleted":
        for path in files[::3] + s.files(f"{data}/outlines")[::2]:
            os.remove(path)
    else:
        shutil.rmtree(f"{data}/index")
        shutil.copytree(f"{s.rig.folder}/old-index-{(g + 1) % N}", f"{data}/index")


@power_scene(
    epochs=dict(blocks_max=16, segment_entries_min=8192),
    notes=1024,
    before=little_memory,
    limit=900,
)
async def index_on_disk(s: Stage) -> None:
    """With the least memory, the ledger grows until its index is in files, and the power fails
    while it grows on. Then those files are harmed alike at all seven."""
    purses = [s.live[start : start + 256] for start in range(0, 1024, 256)]
    with growing(s, purses):
        while not all(len(index_files(s, g)) >= 16 for g in EVERYONE):
            await sleep(0.5)
        for turn in range(6):
            await sleep(s.random.uniform(1, 3))
            cut_power(list(s.rig.disks.values()), list(s.rig.running.values()), s.random)
            s.rig.kill(*(everything := list(s.rig.running)))
            for g in EVERYONE if turn == 0 else ():
                shutil.copytree(f"{s.rig.data(g)}/index", f"{s.rig.folder}/old-index-{g}")
            s.rig.start(*everything)
            if not await answers_hold(s, "a power cut"):
                return
    while len(purses) < 4:
        await sleep(0.5)
    s.note(f"{len(s.spent)} notes were spent")
    await sleep(3)
    for g in EVERYONE:
        harm(s, g, "flipped bits")
    await answers_hold(s, "flipped bits while it runs")
    said = [open(f"{s.rig.folder}/{g}.log").read() for g in EVERYONE]
    assert all("index is damaged" in it for it in said), "some guardian never met the damage"
    for how in ("one flipped bit", "cut short", "names swapped", "some deleted", "another's"):
        s.rig.kill(*EVERYONE)
        for g in EVERYONE:
            harm(s, g, how)
        s.rig.start(*EVERYONE)
        if not await answers_hold(s, how):
            return
    s.nothing_exited(31, "harm to the index")
    for port in s.ports[:N]:
        s.ok(29, "harm to the index convicts nobody", await get_json(port + 2, "/proofs") == [])


def harm_pages(s: Stage, path: str, how: str) -> None:
    """Unlike a flipped bit, each of these leaves pages that are sound or blank by themselves."""
    with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
        if (pages := os.fstat(file.fileno()).st_size // PAGE) < 3:
            return
        source, target = (PAGE * it for it in s.random.sample(range(1, pages), 2))
        if how == "cut at a page":
            file.truncate(target)
        else:
            page = os.pread(file.fileno(), PAGE, source) if how == "misplaced" else bytes(PAGE)
            os.pwrite(file.fileno(), page, target)


@power_scene(
    epochs=dict(blocks_max=16, segment_entries_min=8192),
    notes=1024,
    before=little_memory,
    limit=900,
)
async def index_harmed_under_load(s: Stage) -> None:
    """While the ledger grows and its index is merged, pages of it are misplaced, blanked and cut
    off at all seven. Afterwards every spent note is asked about."""
    with growing(s, [s.live[start : start + 256] for start in range(0, 1024, 256)]):
        for how in ("misplaced", "blank", "cut at a page"):
            while not all(len(index_files(s, g)) >= 16 for g in EVERYONE):
                await sleep(0.5)
            for path in (it for g in EVERYONE for it in index_files(s, g)):
                harm_pages(s, path, how)
            goal = len(s.spent) + 30_000
            has_grown = await s.until(lambda goal=goal: sleep(0, len(s.spent) >= goal), 180)
            s.ok(96, "members are served while the index is harmed", has_grown, how)
    spent = s.spent[:-2048]

    async def ask_about_all(g: int) -> None:
        for start in range(256 * g, len(spent), 256 * N):
            reading = await s.until(lambda at=start: s.ask(g, spent[at : at + 256]), 60)
            s.ok(96, "harm to the index hides no spent note", reading and not reading[1], reading)

    await asyncio.gather(*map(ask_about_all, EVERYONE))
    await answers_hold(s, "harm under load")
    s.note(f"{len(spent)} spent notes, in at most {max(s.usage(g)[0] for g in EVERYONE)} MB")
    s.nothing_exited(96, "harm to the index under load")
