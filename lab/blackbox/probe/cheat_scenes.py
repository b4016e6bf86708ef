"""Two guardians that cheat for long enough to reach a limit."""

import asyncio
import shutil
from asyncio import sleep

from recovery_scenes import load
from scenes import checkpoints_agree, quantile, told, two_cheat
from stage import EVERYONE, NEVER, TINY, scene
from wire import get_json, now

PART = 11_428 // 7  # of the room for unpaid payouts, each guardian's


def redemptions_file(s, g):
    return s.rig.cheats[g].replace(".json", ".redemptions")


async def two_cheat_with_redemptions(s):
    await two_cheat(s)
    for g in s.two:
        open(redemptions_file(s, g), "w").close()


@scene(before=two_cheat_with_redemptions, notes=8_448, limit=600)
async def cheats_fill_the_room(s):
    """The reserve is down, and two cheats order more redemptions of their own than their parts of
    the room hold."""
    honest, before = [g for g in EVERYONE if g not in s.two], await s.balance(s.account.public)
    theirs = []
    for g in s.two:
        theirs += (made := [s.make([s.live.pop()], payout=1024, outputs=[]) for _ in range(4_000)])
        with open(redemptions_file(s, g), "ab") as out:
            out.writelines(raw for _, raw, _ in made)
    s.rig.kill("reserve")
    s.order(flood_redemptions=0.1)

    async def unpaid():
        return max([(await s.metrics(s.ports[g] + 2))["harbormint_health_unpaid"] for g in honest])

    async def full():
        sent = sum(s.deeds(g, "flood_redemptions").get("own_redemption", 0) for g in s.two)
        return sent == len(theirs) and await unpaid() >= 2 * PART

    assert await s.until(full, 90), f"the cheats left only {await unpaid():.0f} unpaid"
    await sleep(3)
    s.ok(
        49,
        "cheats fill only their own parts of the room",
        await unpaid() == 2 * PART,
        await unpaid(),
    )
    times, *redeemed = await asyncio.gather(
        s.traffic(5, within=30), *(s.swap([s.live.pop()], payout=1024) for _ in range(100))
    )
    s.note(
        f"{sum(map(bool, redeemed))} of {len(redeemed)} redemptions, and reissues: {told(times)}"
    )
    s.ok(
        23, "members reissue past cheats that fill a limit", quantile(times, 1) < NEVER, told(times)
    )
    for outcome in redeemed:
        s.ok(23, "members redeem past cheats that fill a limit", outcome and outcome.accepted)

    async def paid(count):
        async def reached():
            return (await s.balance(s.account.public) or 0) >= before + 1024 * count

        await s.until(reached, 90)
        await sleep(2)
        return (await s.balance(s.account.public) - before) / 1024

    s.rig.start("reserve")
    owed = 2 * PART + sum(map(bool, redeemed))
    s.ok(
        23,
        "members are paid while those cheats go on",
        (got := await paid(owed)) == owed,
        got,
        owed,
    )

    async def again(made):
        outcome = await s.submit(made, 60)
        s.ok(24, "a redemption that found no room has lost nothing", outcome and outcome.accepted)

    s.order()
    await s.each([made for i, made in enumerate(theirs) if i % 4_000 >= PART - 100], again)
    owed += len(theirs) - 2 * PART
    s.ok(
        21,
        "each of the cheats' redemptions is paid once",
        (got := await paid(owed)) == owed,
        got,
        owed,
    )
    s.ok(
        13,
        "no honest process exits",
        all(name in s.two for name, *_ in s.rig.exits),
        s.rig.exits[:2],
    )


@scene(epochs=TINY, before=two_cheat)
async def pruning_past_cheats(s):
    """Two cheats replay old requests and withhold checkpoints. Then they also sign only false ones
    and claim to be behind, which makes the others keep their blocks until the cheats are gone."""
    honest = [g for g in EVERYONE if g not in s.two]

    async def certified():
        return (await get_json(s.ports[honest[0]] + 2, "/status"))["certified_epoch"]

    async def four_epochs(what):
        """Returns the blocks and checkpoints that each honest guardian held before."""
        goal = await certified() + 4
        held = {
            g: {it for it in s.ledger_files(g) if not it.startswith("segments")} for g in honest
        }

        async def reached():
            await s.traffic(1, 30)
            return await certified() >= goal

        # Epochs end by their blocks, and none is made while `traffic` waits for its last answers.
        deadline = now() + 90
        async with load(s):
            is_reached = await s.until(reached, deadline - now())
        s.ok(36, "checkpoints are certified while two cheat", is_reached, what)
        await sleep(2)
        await checkpoints_agree(s, honest)
        return held

    def pruned(held, what):
        for g in honest:
            kept = held[g] & set(s.ledger_files(g))
            s.ok(
                36,
                "four epochs on, the old blocks and checkpoints are gone",
                not kept,
                what,
                g,
                kept,
            )

    await s.until_epoch(1)
    attacks = dict(withhold_checkpoints=1.0, replay=0.05)
    s.order(**attacks)
    pruned(await four_epochs("replays"), "replays")
    s.order(**attacks, bad_checkpoints=1.0)
    await four_epochs("false checkpoints")
    for g in s.two:
        assert s.deeds(g, "replay") and s.deeds(g, "bad_checkpoints"), "a cheat did nothing"
    s.rig.kill(*s.two)
    pruned(await four_epochs("the cheats are gone"), "the cheats are gone")
    await s.ledger_is_whole(36, "pruning past cheats", honest)


@scene(epochs=TINY, before=two_cheat)
async def pause_and_return(s):
    """Two cheats sign no true checkpoint and a third guardian is down, until the mint pauses. The
    others restart, and the third returns with an empty disk."""
    (away,) = s.some(1, but=s.two)
    rest = [g for g in EVERYONE if g != away]
    await s.until_epoch(2)
    s.order(bad_checkpoints=1.0)
    s.rig.kill(away)

    async def paused():
        return quantile(await s.traffic(1, 30, within=5), 0) == NEVER

    if not s.ok(36, "with no checkpoint, the mint pauses", await s.until(paused, 120)):
        return
    s.rig.kill(*rest)
    s.rig.start(*rest)
    await s.denies_nothing(30, what := "a pause for want of checkpoints", 8)
    shutil.rmtree(s.rig.data(away))
    s.rig.start(away)
    if await s.serves(32, "service returns once five sign checkpoints", what):
        await s.ledger_is_whole(32, what, [g for g in EVERYONE if g not in s.two])
