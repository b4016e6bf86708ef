"""A mint that has lost history, and the way back, as in "Lost history" of docs/recovering.md."""

import asyncio
import glob
import os
import shutil
import sqlite3
from asyncio import sleep
from contextlib import closing

from stage import EVERYONE, TINY, scene
from wallet_scenes import GATEWAY_NAMES, joined
from wire import F


async def back_up(s):
    await s.traffic(1, 10)
    s.stop_and_copy(as_images=True)
    s.rig.start(*EVERYONE)
    assert not await s.rig.unready(), "the mint did not start again"


async def redeem(s):
    before = await s.balance(s.account.public)
    assert await s.swap([s.live.pop()], 60, payout=1024), "a redemption failed"

    async def paid():
        return await s.balance(s.account.public) == before + 1024

    return await s.until(paid, 30)


def restore(s, guardians=EVERYONE):
    """These go back to their backups, and keep the folders that those replace."""
    s.rig.kill(*EVERYONE)
    for g in guardians:
        os.rename(s.rig.data(g), s.rig.data(g) + "-true")
    s.put_back(guardians)
    s.rig.start(*EVERYONE)


async def witnesses_forget(s):
    """The run files and the reserve's rows are lost, so that only a receipt can show a rollback."""
    s.rig.reboot(*EVERYONE, "reserve")
    with closing(sqlite3.connect(f"{s.rig.folder}/reserve/reserve.sqlite")) as database, database:
        database.execute("DELETE FROM guardian_rows")
    s.rig.start("reserve")
    assert await s.until(lambda: s.balance(s.mint.id), 30), "the reserve did not start"


def gateways_forget(s):
    s.rig.kill(*GATEWAY_NAMES)
    for saved in glob.glob(f"{s.rig.folder}/*.receipt"):
        os.remove(saved)
    s.rig.start(*GATEWAY_NAMES)


async def all_halt(s, what, guardians=EVERYONE):
    async def halted():
        return all([(await s.metrics(s.ports[g] + 2)).get("harbormint_halted") for g in guardians])

    return s.ok(33, "guardians halt on a receipt that they lack", await s.until(halted, 45), what)


def start_true_folders(s, restored=EVERYONE, empty=(), have_opened=True) -> None:
    """If the backups have opened, the guide has operators delete the run files first."""
    (s.rig.reboot if have_opened else s.rig.kill)(*EVERYONE)
    for g in restored:
        shutil.rmtree(s.rig.data(g))
        os.rename(s.rig.data(g) + "-true", s.rig.data(g))
    for g in empty:
        shutil.rmtree(s.rig.data(g))
    s.rig.start(*EVERYONE)


async def way_back(s, what, restored=EVERYONE, empty=(), have_opened=True):
    start_true_folders(s, restored, empty, have_opened)
    stuck = {g: s.rig.last_words(g)[-1][-200:] for g in await s.rig.unready(within=60)}
    if not s.ok(33, "with the true folders back, all go live", not stuck, what, stuck):
        return False
    await s.serves(33, "with the true folders back, service returns", what)
    await s.ledger_is_whole(33, what)
    s.ok(21, "after a halt, a redemption is paid once", await redeem(s), what)
    code, said = await s.run_command("audit", "--timeout", 20, s.rig.invite)
    return s.ok(50, "the audit gives the documented verdict", code == 0, what, code, said[-200:])


@scene(epochs=TINY)
async def halt_and_back(s):
    """All seven go back to backups, and halt on a gateway's receipt. All is restarted and that
    receipt is lost, and two more disks. Then five true folders are put back."""
    await back_up(s)
    await s.traffic(s.random.choice((1, 20)), 10)
    await sleep(1)
    await witnesses_forget(s)
    restore(s)
    if not await all_halt(s, what := "a gateway's receipt"):
        return
    code, said = await s.run_command("audit", "--timeout", 8, s.rig.invite)
    s.ok(50, "the audit gives the documented verdict", code == 1, "halted", code, said[-200:])
    s.rig.kill(*EVERYONE)
    gateways_forget(s)
    s.put_back(forgetful := s.some(F))
    s.rig.start(*EVERYONE)
    await asyncio.gather(s.denies_nothing(33, "a restart after the halt"), s.tells_the_truth(what))
    await all_halt(s, "a restart after the halt", set(EVERYONE) - set(forgetful))
    # Halted guardians order no block, so a backup that lacks the halt stays at its gate.
    is_closed = set(await s.rig.unready(within=5)) == set(EVERYONE)
    s.ok(33, "no backup opens beside halted guardians", is_closed, "a restart after the halt")
    await way_back(s, what, empty=s.some(F))


@scene(epochs=TINY)
async def halt_on_a_payout(s):
    """All seven go back to backups, and only the reserve knows better."""
    await back_up(s)
    assert await redeem(s), "nothing was paid"
    await s.traffic(1, 10)
    s.rig.kill(*EVERYONE)
    gateways_forget(s)
    await witnesses_forget(s)
    restore(s)
    await asyncio.gather(s.denies_nothing(33, what := "a payout"), s.tells_the_truth(what))
    await all_halt(s, what)
    await way_back(s, what)


async def show_a_lost_receipt(s, open_s: int = 0):
    """All go back to backups, and are open for so long. Returns the wallet that knew better."""
    await back_up(s)
    wallet = await joined(s, "member", 1000)
    await s.traffic(1, 10)
    s.rig.kill(*EVERYONE)
    gateways_forget(s)
    await witnesses_forget(s)
    restore(s)
    await s.rig.unready(within=20)
    await sleep(open_s)
    (deposit,) = (op for op in (await wallet("history"))["operations"] if op["kind"] == "deposit")
    with open(f"{s.rig.folder}/receipt.hex", "w") as out:
        print(deposit["receipts"][0]["bytes"], file=out)
    await s.run_command("proof", "show", "receipt.hex", "--federation", "federation.json")
    return wallet


@scene()
async def halt_on_a_members_receipt(s):
    """All seven go back to backups, and only a member's wallet knows better."""
    wallet = await show_a_lost_receipt(s)
    if await all_halt(s, what := "a member's receipt"):
        await s.denies_nothing(33, what, 5)
        if await way_back(s, what, empty=s.some(F)):
            s.ok(51, "a wallet keeps its money through a halt", await wallet.spendable() == 1000)


async def some_from_backups(s, count):
    await back_up(s)
    assert await redeem(s), "nothing was paid"
    await s.traffic(s.random.choice((1, 20)), 10)
    restore(s, restored := s.some(count))
    what = f"{count} from backups"
    _, halted = await asyncio.gather(s.denies_nothing(33, what), s.tells_the_truth(what))
    s.note(f"{what}: the mint {'halted' if halted else 'went on'}")
    if halted:
        await way_back(s, what, restored, have_opened=False)
    else:
        await s.ledger_is_whole(33, what)


@scene(epochs=TINY)
async def three_from_backups(s):
    """Three go back to backups, and start with four that know better. If the mint halts, the three
    get their true folders back."""
    await some_from_backups(s, 3)


@scene(epochs=TINY)
async def five_from_backups(s):
    """The same with five, which are a quorum."""
    await some_from_backups(s, 5)


@scene(epochs=TINY)
async def six_from_backups(s):
    """The same with six, so that the one who knows better may be a cheat."""
    await some_from_backups(s, 6)
