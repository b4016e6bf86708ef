"""Amendments, by the steps and the bytes of docs/amendments.md."""

import asyncio
import re
import shutil
from asyncio import sleep
from collections.abc import Sequence

import recovery_scenes
from halt_scenes import gateways_forget
from recovery_scenes import load
from rig import BASE, GATEWAYS, SPARE, local
from stage import EVERYONE, TINY, Stage, scene
from wallet_scenes import Wallet, joined
from wire import H, N, Reader, T, http

NEW_PORTS = BASE + 50  # three for each guardian that moves


async def amend(s: Stage, g: int, *words: object) -> tuple[int, str]:
    keys = f"{s.rig.homes[g]}/guardian.keys"
    code, said = await s.run_command("amend", *words, "--keys", keys)
    return code, said


async def propose(s: Stage, g: int, *options: object) -> str:
    _, said = await amend(s, g, "propose", *options)
    return str(re.findall(r"amend approve (\w+)", said)[-1])


async def enact(s: Stage, *options: object) -> None:
    first, *others = s.some(T)
    id = await propose(s, first, *options)
    said = [(await amend(s, g, "approve", id))[1] for g in others]
    is_in_force = ["now in force" in text for text in said]
    s.ok(60, "an amendment takes just t approvals", is_in_force == [False] * (T - 2) + [True], said)


def read_change(r: Reader) -> bytes:
    def line() -> bytes:
        return bytes(r.take(r.int(4)))

    start, kind = r.at, r.int(1)
    r.take({0: 1, 5: 16, 6: 1, 7: 8, 8: 8, 9: 40}.get(kind, 0))
    for _ in range(3 if kind == 0 else kind <= 4):
        line()
    if kind == 4:
        r.opt(line)
    if kind == 6:
        r.vec(lambda: (r.take(96), r.rows(96)))
        r.take(8)
    if kind in (11, 12):
        r.rows(1), r.vec(lambda: (line(), r.take(32), line(), line(), line()))
        r.take(16 * (kind == 11))
    return bytes(r.data[start : r.at])


async def link(s: Stage, port: int, ids: list[bytes]) -> list[bytes]:
    """The changes of any link after `ids`. It is verified, and its id is added."""
    status, page, _ = await http(port, f"/amendments/{s.mint.links + len(ids)}")
    if status != 200:
        return []
    r = Reader(page)
    previous, changes = r.take(32), list(r.vec(lambda: read_change(r)))
    id = H("amendment", page[: r.at])
    signers = [
        row[0]
        for row in r.rows(65)
        if s.mint.has_signed(row[0], H("endorsement", s.mint.id, id), row[1:], or_leaver=True)
    ]
    is_sound = previous == ids[-1] and signers == sorted(set(signers)) and len(signers) >= T
    s.ok(60, "a link extends the chain, with t endorsements", is_sound, port, len(ids))
    ids.append(id)
    return changes


async def chain(s: Stage, port: int) -> list[str]:
    """The ids of the amendments that this server shows."""
    ids = [s.mint.last_link]
    while await link(s, port, ids):
        pass
    return [id.hex() for id in ids[1:]]


async def all_show(s: Stage, length: int, what: str) -> list[str]:
    ports = [port + 2 for port in s.ports[:N]] + GATEWAYS

    async def agreed() -> list[str]:
        first, *others = [await chain(s, port) for port in ports]
        return first if len(first) == length and all(it == first for it in others) else []

    ids: list[str] = await s.until(agreed, 45)
    s.ok(9, "guardians and gateways show one chain of amendments", ids, what)
    return ids


@scene(epochs=TINY, limit=600)
async def rival_amendments(s: Stage) -> None:
    """Under load, operators switch between two rival amendments, while two guardians or all are
    killed. Then all approve the first, unless one has been carried."""
    for turn in range(1, 5):
        rivals = [
            await propose(s, g, "--add-gateway", f"http://{local(SPARE)}/{turn}/{g}")
            for g in (0, 1)
        ]

        async def waver(g: int, rivals: list[str] = rivals) -> list[str]:
            return [(await amend(s, g, "approve", s.random.choice(rivals)))[1] for _ in range(4)]

        async with load(s):
            operators = asyncio.gather(*map(waver, range(2, N)))
            await sleep(s.random.uniform(0.1, 1.5))
            s.rig.reboot(*(victims := s.some(2) if turn % 2 else EVERYONE))
            s.rig.start(*victims)
            await operators
        assert not await s.rig.unready(), "the mint did not start again"
        await asyncio.gather(*(amend(s, g, "approve", rivals[0]) for g in range(2, N)))
        ids = await all_show(s, turn, what := f"turn {turn}")
        s.ok(9, "one of two rivals is carried", ids[-1:] and ids[-1] in rivals, what)
    await s.ledger_is_whole(3, "rival amendments")
    code, said = await s.run_command("audit", s.rig.invite)
    s.ok(50, "the audit gives the documented verdict", code == 0, "amended", said[-200:])


async def dial_by_the_file(s: Stage) -> None:
    for g in EVERYONE:
        s.rig.flags[g] = {"--peers": None}


async def all_go_live(s: Stage, promise: int, rule: str, what: str) -> bool:
    stuck = {g: s.rig.last_words(g)[-1][-200:] for g in await s.rig.unready(within=60)}
    return bool(s.ok(promise, rule, not stuck, what, stuck) and await s.serves(promise, rule, what))


def lose_disks(s: Stage, guardians: Sequence[int]) -> None:
    s.rig.reboot(*guardians)
    for g in guardians:
        shutil.rmtree(s.rig.data(g))
    s.rig.start(*guardians)


async def move_reserve(s: Stage) -> None:
    await enact(s, "--reserve-url", f"http://{local(SPARE)}")
    s.rig.kill("reserve")
    s.rig.flags["reserve"] = {"--listen": local(SPARE)}
    s.rig.start("reserve")


@scene(epochs=TINY, before=dial_by_the_file, limit=900)
async def guardians_move(s: Stage) -> None:
    """Four guardians move, one after another. Then all reboot, and each loses its disk in turn,
    with only its key file left."""
    for length, g in enumerate(s.some(4), 1):
        async with load(s):
            name, port = s.mint.guardians[g]["name"], NEW_PORTS + 3 * g
            await enact(s, "--move-guardian", name, "--address", local(port))
            s.rig.kill(g)
            s.ports[g] = port
            s.rig.start(g)
        if not await all_go_live(s, 44, "a guardian that has moved goes live", f"move {length}"):
            return
        await all_show(s, length, f"move {length}")
    s.rig.reboot(*(everything := list(s.rig.running)))
    s.rig.start(*everything)
    await all_go_live(s, 32, "an amended mint opens unaided", "all rebooted")
    code, said = await s.run_command("audit", s.rig.invite)
    s.ok(44, "the first invite still audits", code == 0, said[-200:])
    gateways_forget(s)
    for g in EVERYONE:
        lose_disks(s, [g])
        if not await all_go_live(s, 35, "after moves, a key file is still enough", f"guardian {g}"):
            return
    await s.ledger_is_whole(3, "after moves")


@scene(epochs=TINY, before=dial_by_the_file, limit=900)
async def reserve_moves_and_mint_ends(s: Stage) -> None:
    """The reserve moves and its old URL is closed. All reboot, two disks are lost, and then four.
    A backup of the first day is restored, and the mint winds down."""
    old = await joined(s, "old", 1000)
    words = await old.words()
    await move_reserve(s)
    async with load(s):
        s.rig.reboot(*EVERYONE)
    s.rig.start(*EVERYONE)
    await all_go_live(s, 32, "an amended mint opens unaided", "the reserve has moved")
    # The guide asks for this after a lost disk, once every guardian has moved as well.
    for g in EVERYONE if s.rig.is_old else ():
        s.rig.flags[g]["--reserve-url"] = f"http://{local(SPARE)}"
    lose_disks(s, s.some(2))
    await all_go_live(s, 35, "after moves, a key file is still enough", "the reserve has moved")
    lose_disks(s, s.some(4))
    for step in ("seal", "restart"):
        if not await recovery_scenes.approve(s, s.some(T), step, 0):
            return
    if not await all_go_live(s, 33, "after a signed restart all go live", "the reserve has moved"):
        return
    new = Wallet(s, "new")
    await new("restore", s.rig.invite, stdin=words)
    s.ok(56, "a backup from before an amendment restores", await new.spendable() == 1000)
    s.ok(44, "a wallet finds the reserve that has moved", not (await new("deposit", 500))["exit"])

    await enact(s, "--wind-down", "We close in May.")
    await all_show(s, 2, "a wind-down")
    refused, (_, said) = await new("--timeout", 10, "deposit", 500), await new.says("check")
    s.ok(60, "a mint that winds down takes no deposit", refused["exit"] == 1, refused)
    s.ok(60, "a wallet shows the notice of a wind-down", "We close in May." in said, said)
    redeemed = await new("redeem", 1500)
    s.ok(21, "a mint that winds down still redeems", not redeemed["exit"], redeemed)
    code, said = await s.run_command("audit", s.rig.invite)
    s.ok(50, "the audit gives the documented verdict", code == 0, "wound down", said[-200:])
