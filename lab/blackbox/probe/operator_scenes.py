"""Recoveries of a mint that has been amended or restored, and the tools around its servers."""

import asyncio
import shutil
import signal
from asyncio import sleep

from amendment_scenes import NEW_PORTS, all_go_live, amend, enact, lose_disks, propose
from recovery_scenes import approve
from rig import local
from stage import EVERYONE, TINY, Stage, scene
from wallet_scenes import GATEWAY_NAMES
from wire import Key, T


async def share_one_file(s: Stage) -> None:
    for g in EVERYONE:
        s.rig.flags[g] = {"--peers": None, "--federation": "federation.json"}


async def move_by_amendment(s: Stage, g: int) -> None:
    await enact(s, "--move-guardian", s.mint.guardians[g]["name"], "--address", local(NEW_PORTS))
    s.rig.kill(g)
    s.ports[g] = NEW_PORTS
    s.rig.start(g)
    assert not await s.rig.unready(), "the guardian did not move"


@scene(epochs=TINY, before=share_one_file)
async def second_move_while_closed(s: Stage) -> None:
    """Two guardians are down, and one that an amendment has moved loses its address again."""
    g, *down = s.some(3, but=s.mint.joined)
    await move_by_amendment(s, g)
    s.rig.kill(*EVERYONE, *GATEWAY_NAMES)
    s.ports[g] += 3
    name = s.mint.guardians[g]["name"]
    await s.run_command("setup", "move", "--name", name, "--address", local(s.ports[g]))
    s.rig.start(*set(EVERYONE) - set(down), *GATEWAY_NAMES)
    await s.serves(44, "`setup move` overrides an earlier amendment")


@scene(epochs=TINY, before=share_one_file)
async def restart_from_a_moved_survivor(s: Stage) -> None:
    """An amendment moves one guardian, and the other six lose their disks."""
    g, *others = s.some(len(EVERYONE))
    await move_by_amendment(s, g)
    await s.traffic(2, 10)
    await s.ledger_is_whole(3, what := "the survivor has moved")
    lose_disks(s, others)
    restart = ("restart", 0, "--accept-risk")
    if await approve(s, s.some(T), "seal", 0) and await approve(s, s.some(T), *restart):
        await all_go_live(s, 33, "after a signed restart all go live", what)
        await s.ledger_is_whole(3, what)


@scene(notes=0)
async def wind_down_without_reserve(s: Stage) -> None:
    """The reserve is down while a wind-down comes into force. A deposit waits for it to start."""
    first, *others, last = s.some(T)
    id = await propose(s, first, "--wind-down", "We close in May.")
    for g in others:
        await amend(s, g, "approve", id)
    s.rig.kill("reserve")
    assert "now in force" in (await amend(s, last, "approve", id))[1], "it was not carried"
    deposit = s.background(s.transfer(s.account.public, s.mint.id, 1024, Key().public))
    await sleep(1)
    s.rig.start("reserve")
    await deposit
    held = await s.balance(s.mint.id)
    s.ok(60, "a mint that winds down takes no deposit", held == 0, "the reserve was down", held)


@scene()
async def reserve_loses_a_transfer(s: Stage) -> None:
    """The reserve goes back to a backup that lacks only a transfer, which no guardian has seen."""
    folder, member = f"{s.rig.folder}/reserve", Key().public
    s.rig.kill("reserve")
    shutil.copytree(folder, folder + "-old")
    s.rig.start("reserve")
    await s.transfer(s.account.public, member, 777)
    s.rig.kill("reserve")
    shutil.rmtree(folder)
    shutil.move(folder + "-old", folder)
    s.rig.start("reserve")
    await sleep(5)
    code, said = await s.run_command("audit", s.rig.invite)
    s.ok(47, "a reserve that has lost a transfer does not pass the audit", code, said[-200:])


@scene()
async def signals_and_proxies(s: Stage) -> None:
    """Gateways get SIGHUP, as from a tool that renews certificates. The dashboard is called with
    only the headers of a plain proxy."""
    await s.rig.signal(signal.SIGHUP, *GATEWAY_NAMES)
    await sleep(2)
    s.nothing_exited(43, "SIGHUP at the gateways")
    reader, writer = await asyncio.open_connection("127.0.0.1", port := s.ports[0] + 2)
    writer.write(f"GET / HTTP/1.1\r\nHost: {local(port)}\r\nConnection: close\r\n\r\n".encode())
    status = int((await reader.readline()).split()[1])
    s.ok(46, "a plain proxy does not get the dashboard", status in (401, 403), status)
