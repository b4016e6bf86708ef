"""A guardian is replaced, by the steps of docs/operating.md."""

import asyncio
import os
import signal
from asyncio import sleep
from collections.abc import Callable

from amendment_scenes import NEW_PORTS, amend, dial_by_the_file, lose_disks
from market import Market
from request_scenes import decode
from rig import local
from rotation_scenes import ends_soundly
from stage import EVERYONE, TINY, Stage, scene
from wallet_scenes import joined
from wire import T, get_json

SERVED = "members are served through a replacement"


async def replace(s: Stage, seat: int, port: int, meanwhile: Callable[[], None]) -> None:
    """Returns once the newcomer runs in the seat. Its command is killed once on the way."""
    rig, leaver = s.rig, s.mint.guardians[seat]["name"]
    os.mkdir(home := f"{rig.folder}/newcomer{seat}")
    words = ["setup", "join", rig.invite, "--replace", leaver, "--name", "newcomer", "--no-serve"]
    words += ["--address", local(port), f"--keys={home}/guardian.keys", f"--data={home}/data"]

    async def join() -> tuple[asyncio.subprocess.Process, str]:
        with open(f"{home}.log", "a") as log:
            process = await asyncio.create_subprocess_exec(
                rig.binary, *words, f"--run={rig.run_folder('join')}", stdout=-1, stderr=log
            )
        assert process.stdout
        return process, (await process.stdout.readline()).decode().strip()

    process, code = await join()
    s.mint.newcomers[seat] = decode(code)[:32]
    options = ["--replace-guardian", leaver, "--with", code, "--notice", "3s", "--overlap", "2s"]
    for g in s.some(T, but=[seat]):

        async def is_taken(g: int = g) -> bool:
            return (await amend(s, g, "propose", *options))[0] == 0

        assert await s.until(is_taken, 90), "an operator could not propose the newcomer"
    meanwhile()
    await sleep(s.random.uniform(0, 1))
    if process.returncode is None:
        process.kill()
        await process.wait()
        process, again = await join()
        s.note(f"the newcomer's command was killed, and then said: {again[:40]}")
    s.ok(101, "the newcomer gets its seat", await asyncio.wait_for(process.wait(), 180) == 0)
    if leaving := rig.running.pop(seat, None):
        has_stopped = await s.until(lambda: sleep(0, leaving.poll() is not None), 60)
        s.ok(101, "a leaver that runs stops by itself", has_stopped)
        leaving.kill()
    rig.reboot(seat)
    rig.cheats.pop(seat, None)
    rig.homes[seat], s.ports[seat] = home, port
    rig.start(seat)
    s.ok(101, "all go live in the new roster", not await rig.unready())


async def one_cheats(s: Stage) -> None:
    await dial_by_the_file(s)
    [s.leaver] = s.some(1)
    s.rig.cheats[s.leaver] = f"{s.rig.folder}/orders.json"
    s.order()


@scene(fee=1, epochs=TINY, notes=0, before=one_cheats, limit=700)
async def replacement_amid_kills(s: Stage) -> None:
    """A cheat is replaced under load, while the newcomer, the reserve and guardians are killed. The
    newcomer loses its disk, and is then needed."""
    seat, rig = s.leaver, s.rig
    await (market := Market(s)).open()
    s.order(bad_shares=1.0, false_outcomes=1.0, withhold_verdicts=1.0)
    await market.is_served(101, SERVED, "the leaver cheats")

    async def faults() -> None:
        for _ in range(3):
            await sleep(s.random.uniform(0, 0.7))
            rig.kill(*(victims := s.random.choice([["reserve"], s.some(1, [seat]), ["gateway0"]])))
            rig.start(*victims)
        await rig.signal(signal.SIGSTOP, *(paused := s.some(1, [seat])))
        await sleep(1)
        await rig.signal(signal.SIGCONT, *paused)

    await replace(s, seat, NEW_PORTS, lambda: s.background(faults()))
    await market.chain.rotated(1, "a replacement")
    s.mint.leavers[seat], s.mint.ids[seat] = s.mint.ids[seat], s.mint.newcomers.pop(seat)
    await market.is_served(101, SERVED, "the leaver's signatures no longer count")

    lose_disks(s, [seat])
    s.ok(101, "a newcomer's key file is its whole backup", not await rig.unready())
    rig.kill(*(others := s.some(2, but=[seat])))
    await market.is_served(101, SERVED, "the newcomer must sign")
    rig.start(*others)
    rig.reboot(*(everything := list(rig.running)))
    rig.start(*everything)
    s.ok(32, "an amended mint opens unaided", not await rig.unready(), "a new roster")

    # Only the newcomer's shares of the first keyset can now complete the earliest requests.
    rig.kill(*others)
    for spend in [it for race in market.races[:8] for it in race if it.position]:
        is_answered = await s.until(lambda spend=spend: market.send(spend), 60)
        s.ok(101, "what was accepted before can be collected from the newcomer", is_answered)
    rig.start(*others)
    await rig.unready()
    await ends_soundly(s, market, (seat,))
    for g in EVERYONE:
        proofs = await get_json(s.ports[g] + 2, "/proofs")
        s.ok(101, "the leaver's lies are not held against the newcomer", proofs == [], g, proofs)
    late = await joined(s, "late", 1000)
    s.ok(101, "an old invite stays good", (await late("redeem", 100))["exit"] == 0)
