"""A restart that loses receipts: "A signed restart" of docs/recovering.md, with `--accept-loss`."""

import asyncio
import os
import re
import shutil
from typing import Any

from halt_scenes import all_halt, back_up, redeem, restore, witnesses_forget
from recovery_scenes import approve, recover
from rig import GATEWAYS, RESERVE, local
from stage import EVERYONE, TINY, Stage, scene
from wire import H, N, Note, Reader, T, get_json, u32, vec

STAMP = b"hmnt-era"


async def reading(s: Stage, g: int, note: Note) -> tuple[bytes, Any]:
    """One guardian's signed word on a note, as an `Attested`, and the attestation in it."""
    session = await s.session(g)
    session.send(vec([b"\4" + os.urandom(32) + vec([note.serial])]))
    while (frame := await session.receive())[0]:
        pass
    session.writer.close()
    (said,), by = Reader(frame[1:]).bulletin()
    assert s.mint.attests(H("leaf", said.raw), by)
    return said.raw + by.header + vec([]) + by.signature, by


async def holds(s: Stage, proof: bytes) -> bool:
    with open(path := f"{s.rig.folder}/made.proof", "wb") as out:
        out.write(b"\0" + proof)
    code, said = await s.run_command("proof", "verify", path, "--federation", "federation.json")
    return bool(code == 0)


async def nobody_is_framed(s: Stage, made: Any, receipt: bytes, before: list[bytes]) -> None:
    """The note of `made` was spent in era 0, and is unspent in era 1."""
    note = made[0].notes[0]
    after = [await reading(s, g, note) for g in EVERYONE]
    for _, by in after:
        s.ok(
            60,
            "a head after a restart is stamped",
            by.head[:12] == STAMP + u32(s.mint.era + 1),
            by.head,
        )
    rule = "what was true in one era convicts nobody in another"
    s.ok(29, rule, not await holds(s, b"\2" + after[0][0] + made[1] + receipt), "false absence")
    s.ok(29, rule, not await holds(s, b"\3" + after[0][0] + vec(before[1:4])), "outvoted later")
    later = vec([attested for attested, _ in after[1:4]])
    s.ok(29, rule, not await holds(s, b"\3" + before[0] + later), "outvoted earlier")

    # The control: the same lie, signed under a head of the receipt's era, does convict.
    said, by = Reader(after[0][0]).statement().raw, Reader(before[0]).attested()[1]
    signature = s.rig.keys[0].sign(H("bulletin", s.mint.domain, by.header, H("leaf", said)))
    lie = said + by.header + vec([]) + signature
    s.ok(29, "a lie within one era is proved", await holds(s, b"\2" + lie + made[1] + receipt))


async def shortfall_is_exact(s: Stage, paid_in_lost_history: int) -> None:
    """The reserve goes back to a backup that lacks a deposit and two payouts."""
    folder = f"{s.rig.folder}/reserve"
    s.rig.kill("reserve")
    shutil.copytree(folder, folder + "-old")
    s.rig.start("reserve")
    assert await s.until(lambda: s.balance(s.mint.id), 30), "the reserve did not start"
    s.live += await s.fund([10] * 4)
    for _ in range(2):
        assert await redeem(s), "nothing was paid"
    await asyncio.sleep(2)
    s.rig.kill("reserve")
    shutil.rmtree(folder)
    os.rename(folder + "-old", folder)
    s.rig.start("reserve")
    await asyncio.sleep(5)
    _, said = await recover(s, 0, "adopt")
    found = re.search(r"reserve credit (\w+) (\d+)", said)
    rule = "the shortfall is the lost deposit, and what was paid in the lost history"
    s.ok(50, rule, found and int(found[2]) == 4096 + paid_in_lost_history, said[-300:])
    if not found:
        return
    url = f"http://{local(RESERVE)}"
    await s.run_command("reserve", "credit", *found.groups(), "--data", "reserve", "--url", url)
    await approve(s, s.some(T), "adopt")
    s.ok(32, "after an adoption, what waited is served", await s.swap([s.live.pop()], 90, 1024))

    async def is_covered() -> bool:
        outstanding = sum((await get_json(s.ports[0] + 2, "/status"))["outstanding"].values())
        return bool(await s.balance(s.mint.id) == outstanding)

    s.ok(7, "once that is paid in, the account holds what is owed", await s.until(is_covered, 30))


@scene(epochs=TINY, limit=600)
async def restart_with_a_loss(s: Stage) -> None:
    """All go back to backups that lack receipts and three payouts, and operators accept the loss.
    Old statements are set against new ones. Then the reserve goes back too."""
    await back_up(s)
    kept, s.live = s.live[20:], s.live[:20]
    made = s.make([s.live.pop()], outputs=[10])
    receipt = (await s.submit(made)).certificate
    redemptions = [s.make([s.live.pop()], payout=1024, outputs=[]) for _ in range(3)]
    when_paid = await s.balance(s.account.public) + 3 * 1024
    await asyncio.gather(*map(s.submit, redemptions))

    async def are_paid() -> bool:
        return bool(await s.balance(s.account.public) == when_paid)

    assert await s.until(are_paid, 30), "nothing was paid"
    before = [(await reading(s, g, made[0].notes[0]))[0] for g in EVERYONE]
    await witnesses_forget(s)
    restore(s)
    s.live, s.spent, s.saved = kept, [], {}
    if not await all_halt(s, what := "a loss"):
        return
    await approve(s, s.some(T), "seal", 0)
    code, said = await recover(s, 0, "restart", 0)
    s.ok(33, "a known loss takes `--accept-loss`", code, said[-200:])
    await approve(s, s.some(T), "restart", 0, "--accept-loss")
    if not s.ok(33, "after a signed restart all go live", not await s.rig.unready(), what):
        return
    await s.traffic(2, 10)
    await nobody_is_framed(s, made, receipt, before)
    again = await s.submit(made)
    s.ok(25, "a lost request can be sent again", again and again.position > 10**12, again)
    # Its payout has been made already, and now has a position in each era.
    s.ok(25, "a lost request can be sent again", await s.submit(redemptions[0]))
    await shortfall_is_exact(s, 2 * 1024)
    for port in GATEWAYS + [port + 2 for port in s.ports[:N]]:
        proofs = await get_json(port, "/proofs")
        s.ok(29, "a restart with a loss convicts nobody", proofs == [], port)
