"""A mint with nothing to order makes no views, so nothing here may lean on traffic."""

import os
import shutil
import signal
from asyncio import sleep

from stage import EVERYONE, TINY, Stage, scene
from wire import get_json, http

QUIET_AFTER_S = 4


async def has_whole_ledger(s: Stage, g: int, what: str) -> None:
    async def knows() -> bool:
        return bool((await s.ask(g, s.spent[-100:]) or (0, 1))[1] == 0)

    rule = "in a quiet mint, a guardian that was away catches up and is ready"
    is_back = await s.until(knows, 30) and not await s.rig.unready([g], 30)
    s.ok(17, rule, is_back, what, s.rig.last_words(g)[-1][-150:])


async def leader(s: Stage) -> int:
    return int((await get_json(s.ports[0] + 2, "/status"))["leader"])


@scene(epochs=TINY, limit=600)
async def absences_in_a_quiet_mint(s: Stage) -> None:
    """Guardians miss the last requests, and come back to a quiet mint: from a pause, a kill, an old
    folder or none, with the reserve down. Then the quiet mint loses its leader, and its quorum."""
    await s.traffic(1, 10)
    s.rig.kill("reserve")
    for what in ("paused", "killed", "an old folder", "an empty folder"):
        for g in (await leader(s), *s.some(1)):
            if what == "an old folder":
                s.stop_and_copy([g])
                s.rig.start(g)
                await s.traffic(1, 10)
                s.put_back([g])
            await s.rig.signal(signal.SIGSTOP, g) if what == "paused" else s.rig.reboot(g)
            if what == "an empty folder":
                shutil.rmtree(s.rig.data(g))
            await s.traffic(1, 10)
            await sleep(QUIET_AFTER_S)
            await s.rig.signal(signal.SIGCONT, g) if what == "paused" else s.rig.start(g)
            await has_whole_ledger(s, g, what)

    await sleep(QUIET_AFTER_S)
    frozen = [first := await leader(s), (first + 1) % len(EVERYONE)]
    await s.rig.signal(signal.SIGSTOP, *frozen)
    await sleep(s.random.choice((0, QUIET_AFTER_S)))
    s.note(f"with the leader and the next paused, a request took {await s.timed():.1f} s")
    await s.serves(13, "a quiet mint serves without its leader")
    await sleep(QUIET_AFTER_S)
    frozen += s.some(1, but=frozen)
    await s.rig.signal(signal.SIGSTOP, frozen[-1])
    await sleep(5)
    for g in set(EVERYONE) - set(frozen):
        status = (await http(s.ports[g] + 2, "/ready"))[0]
        s.ok(41, "a quiet mint without a quorum is not ready after 5 s", status != 200, g)
    await s.rig.signal(signal.SIGCONT, *frozen)
    for g in EVERYONE:
        await has_whole_ledger(s, g, "a quorum is back")
    await s.serves(32, "service returns to a quiet mint")


@scene()
async def idle_mint(s: Stage) -> None:
    """After some traffic, nobody asks for anything."""

    def written(g: int) -> dict[str, int]:
        return {path: os.stat(path).st_mtime_ns for path in s.files(s.rig.data(g))}

    await s.traffic(2)
    await sleep(3 * QUIET_AFTER_S)
    before = [written(g) for g in EVERYONE]
    await sleep(10)
    for g in EVERYONE:
        changed = [path for path, _ in written(g).items() - before[g].items()]
        s.ok(97, "an idle guardian writes nothing", not changed, g, changed[:3])
    await s.serves(97, "an idle mint wakes for a request")
