"""A guardian whose disk hangs goes on reporting an old height, so the others hold files for it."""

import asyncio
import os
import shutil
import subprocess

from index_scenes import spend_many
from stage import EVERYONE, Stage, scene
from wire import get_json

HUNG, EPOCHS, SPENT = 6, 140, 25_000


async def a_small_disk_each(s: Stage) -> None:
    """The mounts are private to this process and its children."""
    for g in EVERYONE:
        os.mkdir(path := f"{s.rig.folder}/disk-{g}")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "probe", path], check=True)
        os.symlink(shutil.move(s.rig.data(g), f"{path}/data"), s.rig.data(g))


async def grow_the_tail(s: Stage) -> None:
    notes = await s.fund([10] * 256)
    while len(s.spent) < SPENT:
        notes = await spend_many(s, notes)


async def serves_for_many_epochs(s: Stage, rule: str) -> bool:
    async def epoch() -> int:
        return int((await get_json(s.ports[0] + 2, "/status") or {}).get("certified_epoch", 0))

    async def pay_until(last: int) -> bool:
        while await epoch() < last:
            if not await s.serves(13, rule, within=30):
                return False
        return True

    last = await epoch() + EPOCHS
    return all(await asyncio.gather(*(pay_until(last) for _ in range(4))))


@scene(epochs=dict(blocks_max=8), before=a_small_disk_each, mounts=True, limit=600)
async def hung_disk_among_small_ones(s: Stage) -> None:
    """All have disks of 63 MB. One guardian is dead for more epochs than those could hold, and then
    its segments' syncs hang for as many. Last it is switched off."""
    await asyncio.gather(*(grow_the_tail(s) for _ in range(3)))
    s.rig.kill(HUNG)
    if not await serves_for_many_epochs(s, "small disks serve while one guardian is dead"):
        return
    disk = s.bad_disk(HUNG)
    s.rig.start(HUNG)
    assert not await s.rig.unready(within=60), "the guardian did not catch up"
    with open(f"{disk}/stall-in", "w") as out:
        out.write("/segments")
    await serves_for_many_epochs(s, "small disks serve while one guardian's disk hangs")
    assert os.path.exists(f"{disk}/hits"), "bad_disk.c saw no sync"
    s.rig.kill(HUNG)
    if await s.serves(34, "what was held for a guardian closes no mint once that is switched off"):
        await s.ledger_is_whole(34, "a hung disk among small ones", range(HUNG))
