"""New keys and fees, as docs/amendments.md has them, and the overdraft that calls for them."""

import asyncio
import os
import re
import shutil
import signal
from asyncio import sleep

from amendment_scenes import all_show, amend, enact, lose_disks
from halt_scenes import back_up, gateways_forget, restore, witnesses_forget
from market import Chain, Market, status
from power_scenes import cut_power, power_scene, steer
from recovery_scenes import approve
from rig import GATEWAYS, SPARE, local
from scenes import two_cheat
from stage import EVERYONE, SCENES, TINY, Stage, all_but_deliveries, scene
from wallet_scenes import GATEWAY_NAMES, bech32m
from wire import REFUSED, Key, N, Reader, T, get_json, http
from worker_scenes import list_workers, worker_key

SERVED = "members are served under the new keys"


async def rotate(s: Stage, fee: int, notice: str = "3s", may_lapse: bool = False) -> None:
    """Five operators approve, and repeat any command that fails while the mint is down. A proposal
    `may_lapse` if earlier keys are yet to be announced. They are then told to make it again."""
    first, *others = s.some(T)
    options = ["--note-fee", fee, "--notice", notice, "--overlap", "2s"]

    async def proposed() -> list[str]:
        return re.findall(r"amend approve (\w+)", (await amend(s, first, "propose", *options))[1])

    id = (await s.until(proposed, 90))[-1]
    for g in others:

        async def outcome(g: int = g) -> str:
            code, said = await amend(s, g, "approve", id)
            return "taken" if code == 0 else "lapsed" * (may_lapse and "propose it again" in said)

        if await s.until(outcome, 30) == "lapsed":
            return await rotate(s, fee, notice)


async def ends_soundly(s: Stage, market: Market, cheats: tuple[int, ...] = ()) -> None:
    await market.close(cheats)
    await all_show(s, len(market.chain.ids) - 1, "after rotations")
    for port in GATEWAYS + [s.ports[g] + 2 for g in EVERYONE if g not in cheats]:
        named = {proof["guardian"] for proof in await get_json(port, "/proofs")}
        s.ok(29, "a rotation convicts no honest guardian", named <= set(cheats), port, named)
    code, said = await s.run_command("audit", s.rig.invite)
    s.ok(50, "the audit gives the documented verdict", code == 0, "rotated", said[-200:])


async def pay_fees(s: Stage, fees: int) -> None:
    """First a part, amid faults. Then twice more than is left. Then the reserve loses it all."""
    account = Key().public
    address, folder = bech32m("hmaddr", account), f"{s.rig.folder}/reserve"

    async def is_paid_once(total: int) -> None:
        async def is_paid() -> bool:
            return bool((await s.balance(account) or 0) >= total)

        await s.until(is_paid, 60)
        assert not await s.rig.unready(), "the mint did not start again"
        await sleep(2)
        paid = await s.balance(account)
        s.ok(88, "fees are paid out once, and no more than there are", paid == total, paid, total)

    s.rig.kill("reserve")
    shutil.copytree(folder, f"{folder}-old")
    s.rig.start("reserve")
    await s.serve(SPARE, all_but_deliveries)
    for amount, before, total in ((100, 0, 100), (fees, 100, fees), (fees + 1, fees, fees)):
        # Each approval audits the mint, so the reserve stays up, and only payouts are held back.
        s.rig.flags = {g: {"--reserve-url": f"http://{local(SPARE)}"} for g in EVERYONE}
        s.rig.kill(*EVERYONE)
        s.rig.start(*EVERYONE)
        s.rig.flags = {}
        assert not await s.rig.unready(), "the mint did not start again"
        assert await s.until(lambda: s.balance(s.mint.id), 60), "the reserve did not start"
        await enact(s, "--pay-fees", amount, "--to", address)
        assert await s.balance(account) == before, "the fees are not owed any more"
        s.rig.kill("reserve", *EVERYONE)
        s.rig.start(*EVERYONE)
        assert not await s.rig.unready(), "the mint did not start again"
        lose_disks(s, s.some(1))
        s.rig.start("reserve")
        await is_paid_once(total)
    s.rig.kill("reserve")
    shutil.rmtree(folder)
    os.rename(f"{folder}-old", folder)
    s.rig.start("reserve")
    await sleep(5)
    await approve(s, s.some(T), "adopt")
    await is_paid_once(fees)
    code, said = await s.run_command("audit", s.rig.invite)
    s.ok(88, "a mint that has paid out all its fees is backed", code == 0, said[-200:])


@scene(fee=3, epochs=TINY, notes=0, limit=700)
async def rotations_amid_kills(s: Stage) -> None:
    """Keys and fee change under load: while two are away, who then lose their disks and are needed;
    while all reboot again and again; and in place of a rotation that waits. Then fees are paid."""
    await (market := Market(s)).open()
    s.rig.kill(*(away := s.some(2)))
    await rotate(s, 0)
    if not await market.chain.rotated(0, "two are away"):
        return
    lose_disks(s, away)
    s.ok(86, "after a rotation, a first key file is enough", not await s.rig.unready())
    s.rig.kill(*(others := s.some(2, but=away)))
    await market.is_served(86, SERVED, "those who were away must sign")
    s.rig.start(*others)

    await rotate(s, 7)
    for _ in range(4):
        await sleep(s.random.uniform(0, 2))
        s.rig.reboot(*(everything := list(s.rig.running)))
        s.rig.start(*everything)
        await s.rig.unready()
    await market.chain.rotated(7, "all reboot")

    await rotate(s, 9, notice="1hour")
    await sleep(s.random.choice((0, 4)))
    await rotate(s, 1, may_lapse=True)
    await market.chain.rotated(1, "it replaces another")
    await market.is_served(86, SERVED, "it replaces another")
    await ends_soundly(s, market)
    await pay_fees(s, market.fees)
    s.nothing_exited(86, "rotations amid kills")


@scene(epochs=TINY, notes=0, before=two_cheat, limit=600)
async def rotations_past_cheats(s: Stage) -> None:
    """The keys rotate three times while two guardians cheat, and the others' workers are killed and
    paused."""
    honest = [g for g in EVERYONE if g not in s.two]
    s.rig.start(*(workers := [f"worker{g}-a" for g in honest]))
    for g, name in zip(honest, workers, strict=True):
        while not worker_key(s, name):
            await sleep(0.2)
        list_workers(s, g, [worker_key(s, name)])

    async def workers_fail() -> None:
        # The other two stay linked throughout, so they must be sent the new shares.
        while True:
            killed, paused = s.random.sample(workers[:3], 2)
            s.rig.kill(killed)
            s.rig.start(killed)
            await s.rig.signal(signal.SIGSTOP, paused)
            await sleep(s.random.uniform(0.2, 3))
            await s.rig.signal(signal.SIGCONT, paused)
            await sleep(2)

    await (market := Market(s)).open()
    s.background(workers_fail())
    for fee, attacks in enumerate(
        ("bad_shares false_outcomes", "censor withhold_verdicts", "equivocate forged_batches"), 1
    ):
        s.order(**dict.fromkeys(attacks.split(), 1.0))
        await rotate(s, fee)
        if not await market.chain.rotated(fee, attacks):
            return
        await market.is_served(90, "guardians with workers sign under new keys", attacks)
    s.order()
    await ends_soundly(s, market, tuple(s.two))
    s.ok(90, "no honest process exits", all(it[0] in s.two for it in s.rig.exits), s.rig.exits[:2])


@power_scene(notes=0, fee=1, limit=600)
async def rotations_without_power(s: Stage) -> None:
    """The power fails again and again in one rotation. In the next, four disks are lost, and five
    operators restart the mint."""
    await (market := Market(s)).open()
    await rotate(s, 2)
    for _ in range(5):
        await sleep(s.random.uniform(0, 2))
        cut_power(list(s.rig.disks.values()), list(s.rig.running.values()), s.random)
        s.rig.reboot(*(everything := list(s.rig.running)))
        s.rig.start(*everything)
        s.ok(32, "after a power cut, every guardian comes back unaided", not await s.rig.unready())
    await market.chain.rotated(2, "power cuts")
    await rotate(s, 3)
    await sleep(s.random.uniform(0, 5))
    lose_disks(s, s.some(4))
    if await approve(s, s.some(T), "seal", 0) and await approve(s, s.some(T), "restart", 0):
        await market.chain.rotated(3, "a signed restart")
        await market.is_served(86, SERVED, "a signed restart")
        await ends_soundly(s, market)


@scene(epochs=TINY, notes=16)
async def overdraft(s: Stage) -> None:
    """A loss of history that nobody can show lets a large note be spent twice, and both heirs are
    redeemed. All restart, two lose their disks, and operators rotate the keys."""
    large, before = await s.fund([20]), await s.balance(s.account.public)
    await back_up(s)
    heirs = (await s.swap(large, 60)).notes
    await witnesses_forget(s)
    gateways_forget(s)
    restore(s)
    heirs += (await s.swap(large, 60)).notes
    assert (await s.swap(heirs[:1], payout=1 << 20)).accepted, "the first heir was refused"

    async def is_refused(made: object, error: int, what: str) -> None:
        reason = None
        if outcome := await s.submit(made, 60):
            reason = outcome.accepted or Reader(outcome.certificate).statement(REFUSED).body
        s.ok(62, "a closed keyset refuses for the documented reason", reason == error, what, reason)

    for what in ("at once", "after restarts"):
        await is_refused(s.make(heirs[1:], payout=1 << 20, outputs=[]), 204, what)
        await is_refused(s.make(s.live[:1], outputs=[10]), 203, what)
        redeemed = await s.swap([s.live.pop()], payout=1024)
        s.ok(62, "a closed keyset redeems what is outstanding", redeemed and redeemed.accepted)
        for g in EVERYONE:

            async def is_closed(g: int = g) -> bool:
                return bool((await status(s, g)).get("closed") == [s.mint.keyset.hex()])

            s.ok(62, "the keyset is closed at every guardian", await s.until(is_closed, 60), what)
        if what == "at once":
            s.rig.kill(*EVERYONE)
            s.rig.start(*(rest := s.some(N - 2)))
            lose_disks(s, s.some(2, but=rest))

    market = Market(s)
    await rotate(s, 1, notice="0s")
    if await market.chain.rotated(1, "an overdraft"):
        spend = market.make([s.live.pop()._replace(keyset=s.mint.keyset)], market.chain.active)
        await s.until(lambda: market.send(spend), 30)
        s.ok(62, "after a rotation the mint issues notes again", spend.position, spend.refusal)
        forged = market.make([heirs[1]._replace(keyset=s.mint.keyset)], market.chain.active)
        await s.until(lambda: market.send(forged), 30)
        s.ok(62, "an overdraft does not pass into new keys", forged.refusal == 204, forged.refusal)
    paid = await s.balance(s.account.public) - before
    s.ok(62, "the reserve pays only what was accepted", paid == (1 << 20) + 2048, paid)


@scene(fee=3, notes=0, limit=600)
async def copies_across_rotations(s: Stage) -> None:
    """`copies_of_one_wallet`, while keysets are retired: twice with the same fee, and twice with
    another."""

    async def rotations() -> None:
        chain = Chain(s)
        for fee in (3, 2, 2, 3):
            await sleep(8)
            await rotate(s, fee)
            await chain.rotated(fee, "busy copies")

    await asyncio.gather(SCENES["copies_of_one_wallet"].play(s), rotations())


@scene(notes=0)
async def new_gateway_at_a_start(s: Stage) -> None:
    """After a rotation all guardians restart, on slow disks. Gateways that have saved no amendment
    start with them, and are sent a request under the new keys."""
    await (market := Market(s)).open()
    await rotate(s, 0)
    await market.chain.rotated(0, "before the start")
    await market.is_served(86, SERVED, "before the start")
    spends = [it for race in market.races for it in race if it.keyset is market.chain.active]
    accepted = next(it for it in spends if it.position)
    for name in GATEWAY_NAMES:
        s.rig.flags[name] = {"--receipt-file": "none"}

    async def shows_the_keys(g: int) -> None:
        codes = set()
        while 200 not in codes:
            codes.add((await http(s.ports[g] + 2, f"/amendments/{s.mint.links + 2}"))[0])
            await sleep(0.005)
        s.ok(26, "no guardian that starts denies an amendment", 404 not in codes, g)

    steer(disks := s.bad_disk(*EVERYONE), "crawl")
    for _ in range(3):
        s.rig.kill(*EVERYONE, *GATEWAY_NAMES)
        s.rig.start(*EVERYONE, *GATEWAY_NAMES)
        start = asyncio.gather(s.rig.unready(), *map(shows_the_keys, EVERYONE))
        while not start.done():
            await market.send(accepted)
        await start
    os.remove(f"{disks}/crawl")
    await market.is_served(86, SERVED, "after the start")
    await market.close()
