"""Guardians are replaced, added and removed, by the guides' steps."""

import asyncio
import itertools
import os
import signal
from asyncio import sleep
from asyncio.subprocess import Process
from collections.abc import Callable

from amendment_scenes import NEW_PORTS, amend, dial_by_the_file, lose_disks
from market import Market
from request_scenes import decode
from rig import TWIN, local
from rotation_scenes import ends_soundly
from stage import EVERYONE, TINY, Stage, scene
from wallet_scenes import Wallet, bech32m, joined
from wire import Key, T, get_json, http

SERVED = "members are served through a replacement"
RETIRE = 8


async def join(s: Stage, home: str, port: int, *options: str) -> tuple[Process, str]:
    """A newcomer's command, and the code that it prints."""
    os.makedirs(home, exist_ok=True)
    words = ["setup", "join", s.rig.invite, "--name", "newcomer", "--no-serve", *options]
    words += ["--address", local(port), f"--keys={home}/guardian.keys", f"--data={home}/data"]
    with open(f"{home}.log", "a") as log:
        process = await asyncio.create_subprocess_exec(
            s.rig.binary, *words, f"--run={s.rig.run_folder('join')}", stdout=-1, stderr=log
        )
    assert process.stdout
    return process, (await process.stdout.readline()).decode().strip()


async def propose(s: Stage, operators: list[int], *options: str) -> None:
    for g in operators:

        async def is_taken(g: int = g) -> bool:
            return (await amend(s, g, "propose", *options, "--notice=3s", "--overlap=2s"))[0] == 0

        assert await s.until(is_taken, 90), f"an operator could not propose {options[0]}"


async def replace(s: Stage, seat: int, port: int, meanwhile: Callable[[], None]) -> None:
    """Returns once the newcomer runs in the seat. Its command is killed once on the way."""
    rig, leaver = s.rig, s.mint.guardians[seat]["name"]
    home = f"{rig.folder}/newcomer{seat}"
    process, code = await join(s, home, port, "--replace", leaver)
    s.mint.newcomers[seat] = decode(code)[:32]
    await propose(s, s.some(T, but=[seat]), "--replace-guardian", leaver, "--with", code)
    meanwhile()
    await sleep(s.random.uniform(0, 1))
    if process.returncode is None:
        process.kill()
        await process.wait()
        process, _ = await join(s, home, port, "--replace", leaver)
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


async def rotations_over(s: Stage, g: int) -> int:
    """How many links retire a keyset. That change stands alone, after the id and the count."""
    count = 0
    for number in itertools.count(s.mint.links + 1):
        status, link, _ = await http(s.ports[g] + 2, f"/amendments/{number}")
        if status != 200:
            break
        count += link[32 + 4] == RETIRE
    return count


async def has_ended(wallet: Wallet) -> bool:
    return bool((await wallet("check"))["exit"] == 0)


@scene(epochs=TINY, notes=0, before=dial_by_the_file, limit=900)
async def roster_grows_and_shrinks(s: Stage) -> None:
    """Seven guardians become eight, seven and six, amid kills, while wallets race for each token.
    After each change a disk is lost, and f are dead. One wallet sleeps through it all."""
    rig, eighth, funds = s.rig, TWIN, 100_000
    sleeper, *wallets = await asyncio.gather(*(joined(s, f"w{it}", funds) for it in range(7)))
    early = (await sleeper("send", 77))["token"]
    seated, races, is_open = list(EVERYONE), [], True

    async def gain(wallet: Wallet, token: str) -> int:
        before = (await wallet("balance", "--offline"))["balance"]["spendable"]
        await wallet("receive", token)
        assert await s.until(lambda: has_ended(wallet), 200), "a payment never ended"
        return int(await wallet.spendable() - before)

    async def circle(members: list[Wallet]) -> None:
        while is_open:
            (payer, *payees), amount = s.random.sample(members, 3), s.random.randint(1, 300)
            if token := (await payer("send", amount)).get("token"):
                gains = await asyncio.gather(*(gain(it, token) for it in payees))
                races.append(s.ok(107, "a token pays once", sorted(gains) == [0, amount], gains))
            assert await s.until(lambda payer=payer: has_ended(payer), 200), "it never ended"

    async def stumble() -> None:
        for _ in range(2):
            await sleep(s.random.uniform(0, 1))
            rig.kill(victim := s.random.choice(["reserve", *(g for g in seated if g != eighth)]))
            rig.start(victim)

    async def holds(what: str) -> None:
        async def has_new_keys() -> bool:
            return await rotations_over(s, seated[0]) >= len(changes)

        changes.append(what)
        s.ok(107, "all go live in the new roster", not await rig.unready(seated, 180), what)
        s.ok(107, "the keys rotate after a change", await s.until(has_new_keys, 120), what)
        lose_disks(s, [forgetful := s.random.choice(seated)])
        s.ok(107, "a first key file stays the whole backup", not await rig.unready(seated), what)
        others = [g for g in seated if g != forgetful]
        rig.kill(*(dead := s.random.sample(others, (len(seated) - 1) // 3)))
        goal = len(races) + 4
        is_served = await s.until(lambda: sleep(0, len(races) >= goal), 120)
        s.ok(107, "members are served with f of the new roster dead", is_served, what)
        rig.start(*dead)
        await rig.unready(seated)

    changes: list[str] = []
    circles = asyncio.gather(circle(wallets[:3]), circle(wallets[3:]))
    process, code = await join(s, rig.homes[eighth], s.ports[eighth])
    await propose(s, s.some(T), "--add-guardian", code)
    await stumble()
    s.ok(107, "the newcomer gets its seat", await asyncio.wait_for(process.wait(), 240) == 0)
    rig.flags[eighth] = {"--peers": None, "--keys": f"{rig.homes[eighth]}/guardian.keys"}
    rig.start(eighth)
    seated.append(eighth)
    await holds("eight")
    for leaver in s.some(2):
        quorum = len(seated) - (len(seated) - 1) // 3
        seated.remove(leaver)
        leaving = rig.running.pop(leaver)
        name = s.mint.guardians[leaver]["name"]
        await propose(s, s.random.sample(seated, quorum), "--remove-guardian", name)
        await stumble()
        has_stopped = await s.until(lambda it=leaving: sleep(0, it.poll() is not None), 180)
        s.ok(107, "a leaver that runs stops by itself", has_stopped)
        leaving.kill()
        await holds(f"{len(seated)} are left")
    is_open = False
    await circles

    s.ok(107, "a token from before stays good", await gain(wallets[0], early) == 77)
    total, account = 0, Key().public
    for wallet in sleeper, *wallets:
        total += (held := await wallet.spendable())
        await wallet("redeem", held, "--to", bech32m("hmaddr", account))
    is_whole = total == await s.balance(account) == 7 * funds
    s.ok(107, "all that was deposited can be redeemed", is_whole, total)
    status, said = await s.run_command("audit", rig.invite)
    s.ok(50, "the audit gives the documented verdict", status == 0, "resized", said[-200:])
    for g in seated:
        proofs = await get_json(s.ports[g] + 2, "/proofs")
        s.ok(29, "a change of size convicts nobody", proofs == [], g, proofs)
