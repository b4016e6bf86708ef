"""The gate, the signed restart and the pinned reserve, by the steps of docs/recovering.md."""

import asyncio
import contextlib
import os
import re
import shutil
from asyncio import sleep

from halt_scenes import (
    all_halt,
    back_up,
    gateways_forget,
    redeem,
    restore,
    show_a_lost_receipt,
    start_true_folders,
    way_back,
)
from rig import RESERVE, local
from stage import EVERYONE, TINY, scene
from wallet_scenes import Wallet, joined
from wire import N, Reader, T, get_json


@contextlib.asynccontextmanager
async def load(s):
    """Four members keep reissuing. What is in flight at the end is never sent again."""

    async def member():
        while True:
            await s.timed()

    members = [s.background(member()) for _ in range(4)]
    before = len(s.saved)

    async def served():
        return len(s.saved) > before + 12

    assert await s.until(served, 60), "the load was not served"
    yield
    for task in members:
        task.cancel()


async def recover(s, g, *words):
    """Scenes count eras from the one that they begin in."""
    words = [it + s.mint.era if isinstance(it, int) else it for it in words]
    return await s.run_command("recover", *words, "--keys", f"{s.rig.homes[g]}/guardian.keys")


async def votes_above(s, g):
    """How many of the reserve's rows vote for a block above the ledger of `g`."""
    height = (await get_json(s.ports[g] + 2, "/status"))["height"]
    signed = await get_json(RESERVE, f"/mints/{s.mint.id.hex()}/rows?nonce={'00' * 32}")
    r = Reader(bytes.fromhex(signed["statement"]["rows"]))

    def voted_height():
        # The guardian, its final block with that block's certificate, and its signature.
        r.take(1 + 32 + 8 + 32), r.rows(56), r.rows(1), r.take(64)
        vote = r.opt(lambda: (r.int(8), r.int(8), r.take(32)))
        r.rows(16)
        return vote[1] if vote else 0

    r.take(32 + 2)
    return sum(voted > height for voted in r.vec(voted_height))


async def approve(s, operators, *words):
    """Each repeats the command until it is taken, as the guide says. Under load, the rows may have
    votes for a block that never became final. Only that objection is waived unasked."""

    async def insist(g):
        answers = []

        async def is_taken():
            is_voted_above = answers and "the reserve has votes for block" in answers[-1][1]
            if is_voted_above:
                votes = await votes_above(s, g)
                s.ok(60, "a restart objects to votes only if the rows have them", votes > N - T)
            waiver = ["--accept-risk"] if is_voted_above and "--accept-risk" not in words else []
            answers.append(await recover(s, g, *words, *waiver))
            return answers[-1][0] == 0

        taken = await s.until(is_taken, 60)
        return s.ok(60, "the guide's steps of recovery work", taken, words, answers[-1][1][-250:])

    return all(await asyncio.gather(*map(insist, operators)))


async def is_sound(s, what):
    stuck = {g: s.rig.last_words(g)[-1][-200:] for g in await s.rig.unready()}
    if not s.ok(33, "after a signed restart all go live", not stuck, what, stuck):
        return False
    await s.serves(33, "after a signed restart, service returns", what)
    await s.ledger_is_whole(3, what)
    s.ok(21, "after a signed restart, a redemption is paid once", await redeem(s), what)
    for port in s.ports[:N]:
        proofs = await get_json(port + 2, "/proofs")
        s.ok(29, "a restart that loses nothing convicts nobody", proofs == [], what)
    code, said = await s.run_command("audit", s.rig.invite)
    return s.ok(50, "the audit gives the documented verdict", code == 0, what, said[-200:])


@scene(epochs=TINY, limit=600)
async def backups_under_load(s):
    """Three, five and seven are killed under load and go back to backups. The reserve is down and
    the gateways forget, so only the run files know better."""
    for count in (3, 5, 7):
        await back_up(s)
        async with load(s):
            s.rig.kill(*EVERYONE, "reserve")
        gateways_forget(s)
        restore(s, restored := s.some(count))
        await s.denies_nothing(1, what := f"{count} from backups under load", 10)
        s.rig.start("reserve")
        _, closed = await asyncio.gather(s.denies_nothing(1, what), s.tells_the_truth(what))
        if not closed:
            await s.ledger_is_whole(33, what)
            for g in restored:
                shutil.rmtree(s.rig.data(g) + "-true")
        elif not await way_back(s, what, restored, have_opened=False):
            return


@scene(epochs=TINY)
async def starts_without_reserve(s):
    """With the reserve down and under load, one reboots, then all are killed, and then all reboot.
    Only the last waits for the reserve."""
    s.rig.kill("reserve")
    for what, stop, names in [
        ("one rebooted", s.rig.reboot, s.some(1)),
        ("all killed", s.rig.kill, EVERYONE),
        ("all rebooted, and the reserve is back", s.rig.reboot, [*EVERYONE, "reserve"]),
    ]:
        async with load(s):
            stop(*names)
        s.rig.start(*names)
        stuck = {g: s.rig.last_words(g)[-1][-200:] for g in await s.rig.unready()}
        s.ok(32, "a guardian with a witness opens unaided", not stuck, what, stuck)
        await s.ledger_is_whole(3, what)


@scene(epochs=TINY, limit=900)
async def signed_restarts(s):
    """Three, four and six disks are lost under load, and each time five operators restart. Then a
    wallet must still learn of a restore, and backups of the first era must stay closed."""
    old = await joined(s, "old", 1000)
    new = Wallet(s, "new")
    await new("restore", s.rig.invite, stdin=await old.words())
    await back_up(s)
    for era, count in enumerate((3, 4, 6)):
        async with load(s):
            s.rig.reboot(*(lost := s.some(count)))
        for g in lost:
            shutil.rmtree(s.rig.data(g))
        s.rig.start(*lost)
        await s.denies_nothing(1, what := f"{count} disks lost", 5)
        if not await approve(s, s.some(T), "seal", era):
            return
        restart = ["restart", era] + ["--accept-risk"] * (count >= T)
        await approve(s, (operators := s.some(T))[1:], *restart)
        s.ok(33, "four operators cannot restart", await s.rig.unready(within=3), what)
        s.rig.reboot(*EVERYONE, "reserve")
        s.rig.start(*EVERYONE, "reserve")
        await approve(s, operators[:1], *restart)
        s.ok(33, "approvals last for one run of the reserve", await s.rig.unready(within=3), what)
        if not (await approve(s, operators[1:], *restart) and await is_sound(s, what)):
            return
    balances = [await old.spendable(), await new.spendable()]
    s.ok(52, "a restore notice outlasts signed restarts", balances == [0, 1000], balances)
    await s.secured()
    s.rig.reboot(*EVERYONE)
    gateways_forget(s)
    restore(s)
    await s.denies_nothing(1, what := "backups of the first era")
    await way_back(s, what, have_opened=False)


@scene(epochs=TINY, limit=600)
async def restart_without_history(s):
    """All go back to backups, and operators try to restart from those without accepting a loss.
    Then one true folder is found."""
    await back_up(s)
    await s.traffic(5, 10, within=60)
    await s.ledger_is_whole(3, what := "one true folder")
    await s.secured()
    s.rig.reboot(*EVERYONE)
    gateways_forget(s)
    restore(s)
    await sleep(5)
    for option in [], ["--accept-risk"], ["--accept-loss"]:
        tries = (recover(s, g, "restart", 0, *option) for g in EVERYONE)
        for code, said in await asyncio.gather(*tries):
            is_refused = code and "seal" in said
            s.ok(33, "nobody restarts before the seal", is_refused, option, said[-200:])
    await s.denies_nothing(1, "backups that are not sealed yet", 5)
    if not await approve(s, EVERYONE, "seal", 0):
        return
    for words in (["restart", 0], ["restart", 0, "--accept-risk"]):
        for code, said in await asyncio.gather(*(recover(s, g, *words) for g in EVERYONE)):
            is_refused = code and "no ledger reaches the reserve's rows" in said
            s.ok(33, "only an accepted loss goes below the rows", is_refused, words, said[-200:])
    await s.denies_nothing(1, "a refused restart", 5)
    (g,) = s.some(1)
    s.rig.kill(g)
    shutil.rmtree(s.rig.data(g))
    os.rename(s.rig.data(g) + "-true", s.rig.data(g))
    s.rig.start(g)
    if await approve(s, s.some(T), "seal", 0) and await approve(s, s.some(T), "restart", 0):
        await is_sound(s, what)


@scene()
async def halt_after_reopening(s) -> None:
    """All go back to backups, and have been open for 4 s when a receipt halts them. The reserve
    then has rows of their history, so the true folders need a signed restart."""
    wallet = await show_a_lost_receipt(s, open_s=4)
    if not await all_halt(s, what := "rows of the backups"):
        return
    start_true_folders(s)
    for words in (["seal", 0], ["restart", 0, "--accept-loss"]):
        if not await approve(s, s.some(T), *words):
            return
    if await is_sound(s, what):
        s.ok(51, "a wallet keeps its money through a halt", await wallet.spendable() == 1000)


@scene(epochs=TINY, limit=600)
async def reserve_from_a_backup(s):
    """The reserve goes back to a backup under load, which lacks a deposit and twenty payouts. Two
    guardians lose their disks meanwhile, and the operators adopt it."""
    folder = f"{s.rig.folder}/reserve"
    before = await s.balance(s.account.public)
    s.rig.kill("reserve")
    shutil.copytree(folder, folder + "-old")
    s.rig.start("reserve")
    s.live += await s.fund([10] * 4)
    redemptions = [s.make([s.live.pop()], payout=1024, outputs=[]) for _ in range(40)]
    await asyncio.gather(*(s.submit(made, 60) for made in redemptions[:20]))
    async with load(s):
        waiting = [s.background(s.submit(made, 400)) for made in redemptions[20:39]]
        await sleep(0.1)
        s.rig.kill("reserve")
        shutil.rmtree(folder)
        os.rename(folder + "-old", folder)
        s.rig.start("reserve")
        await sleep(10)
    s.ok(7, "a reserve that went back pauses redemptions", not await s.submit(redemptions[39], 5))
    deposit = s.background(s.fund([10]))
    s.rig.reboot(*(two := s.some(2)))
    for g in two:
        shutil.rmtree(s.rig.data(g))
    s.rig.start(*two)
    await s.serves(49, "reissues go on while the reserve is not believed")
    await s.ledger_is_whole(30, "a paused mint")
    s.ok(7, "a reserve that went back pauses deposits", not deposit.done())
    code, said = await recover(s, 0, "adopt")
    s.ok(7, "a reserve that is short is not adopted", code, said[-200:])
    credit = re.search(r"reserve credit (\w+) (\d+)", said).groups()
    s.ok(50, "the shortfall is the lost deposit", credit[1] == "4096", credit)
    url = f"http://{local(RESERVE)}"
    await s.run_command("reserve", "credit", *credit, "--data", "reserve", "--url", url)
    await approve(s, two + s.some(T - 2, but=two), "adopt")
    s.rig.kill(*EVERYONE)
    s.rig.start(*EVERYONE)
    outcomes = await asyncio.gather(*waiting, s.submit(redemptions[39], 120), deposit)
    s.ok(32, "after an adoption, what waited is served", all(outcomes))

    async def paid():
        return await s.balance(s.account.public) >= before + 39 * 1024

    await s.until(paid, 60)
    code, said = await s.run_command("audit", s.rig.invite)
    s.ok(50, "the audit gives the documented verdict", code == 0, "adopted", said[-200:])
    gained = await s.balance(s.account.public) - before
    s.ok(21, "across an adoption each payout is made once", gained == 39 * 1024, gained / 1024)
