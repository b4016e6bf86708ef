"""A shop and its customers' wallets, while everything fails at once and the federation changes."""

import asyncio
import itertools
import os
import shutil
import signal
from asyncio import sleep
from collections import Counter

from amendment_scenes import lose_disks
from link_scenes import dial_the_mirror, own_network
from market import Chain
from rig import GATEWAYS, PROXY, local
from roster_scenes import one_cheats, replace
from rotation_scenes import rotate
from shop_scenes import Business
from stage import EVERYONE, TINY, Stage, scene
from town_scenes import as_an_image
from wallet_scenes import GATEWAY_NAMES, Wallet, joined
from wire import http

PAIRS, FUNDS = 3, 2_000_000


class Disasters:
    """What befalls the shop, with the way back that docs/shop.md gives."""

    def __init__(self, s: Stage, shop: Business, words: str) -> None:
        self.s, self.shop, self.words = s, shop, words
        self.data, self.is_cut_off = f"{s.rig.folder}/shop/data", False
        self.keys = itertools.count()

    async def relay(self, path: str, body: bytes | None) -> tuple[int, bytes]:
        """While the shop is cut off, its calls arrive, and the answers do not."""
        status, answer, _ = await http(self.s.random.choice(GATEWAYS), path, body)
        return status * (not self.is_cut_off), answer

    async def killed(self) -> None:
        self.s.rig.kill("shop")
        self.s.rig.start("shop")

    async def paused(self) -> None:
        await self.s.rig.signal(signal.SIGSTOP, "shop")
        await sleep(3)
        await self.s.rig.signal(signal.SIGCONT, "shop")

    async def cut_off(self) -> None:
        self.is_cut_off = True
        await sleep(4)
        self.is_cut_off = False

    async def rolled_back(self) -> None:
        """The whole folder goes back to a disk image, which the shop cannot notice."""
        self.s.rig.kill("shop")
        shutil.copytree(self.data, f"{self.data}-image", copy_function=as_an_image)
        self.s.rig.start("shop")
        await sleep(6)
        self.s.rig.kill("shop")
        shutil.rmtree(self.data)
        os.rename(f"{self.data}-image", self.data)
        self.s.rig.start("shop")

    async def wiped(self) -> None:
        """Only an old backup of the books is left, and the words."""
        await self.shop.command("backup", backup := f"{self.data}-backup{next(self.keys)}")
        await sleep(6)
        self.s.rig.kill("shop")
        shutil.rmtree(self.data)
        os.mkdir(self.data)
        os.rename(backup, f"{self.data}/shop.sqlite")
        (wallet := Wallet(self.s, "")).folder = f"{self.data}/wallet"

        async def is_restored() -> bool:
            return bool((await wallet("restore", self.s.rig.invite, stdin=self.words))["exit"] == 0)

        self.s.ok(
            106, "the words bring the shop's wallet back", await self.s.until(is_restored, 200)
        )
        self.shop.key = await self.shop.command("key", "add", f"after-{next(self.keys)}")
        self.s.rig.start("shop")


async def on_a_lossy_network(s: Stage) -> None:
    await one_cheats(s)
    await dial_the_mirror(s)
    s.rig.flags["shop"] = {"--gateway": f"http://{local(PROXY)}"}


async def servers_fail(s: Stage) -> None:
    """Besides the cheat, one guardian loses its disk. Any number are killed or paused."""
    [forgetful] = s.some(1, but=[s.leaver])
    for _ in range(2):
        for victims in (s.some(2), ["reserve"], GATEWAY_NAMES[:2], list(EVERYONE)):
            s.rig.kill(*victims)
            await sleep(1)
            s.rig.start(*victims)
            await sleep(5)
        await s.rig.signal(signal.SIGSTOP, *(paused := [*s.some(3), "reserve", "gateway0"]))
        await sleep(2)
        await s.rig.signal(signal.SIGCONT, *paused)
        lose_disks(s, [forgetful])
        s.ok(30, "an emptied guardian comes back amid other faults", not await s.rig.unready())


@scene(epochs=TINY, notes=0, ground=own_network, before=on_a_lossy_network, limit=1200)
async def shop_through_disasters(s: Stage) -> None:
    """Two wallets race to pay each order, on a lossy network. The shop is killed, paused, cut off,
    rolled back and wiped. Servers fail, the keys rotate, and a cheat is replaced."""
    shop, chain, seat = Business(s), Chain(s), s.leaver
    (till := Wallet(s, "")).folder = f"{s.rig.folder}/shop/data/wallet"
    await till("join", s.rig.invite)
    disasters = Disasters(s, shop, await till.words())
    await s.serve(PROXY, disasters.relay)
    await shop.open()
    payers = await asyncio.gather(*(joined(s, f"payer{it}", FUNDS) for it in range(2 * PAIRS)))
    # Each price is used once, so that it names its order.
    prices, called_paid, is_open = itertools.count(100), set[int](), True

    async def buy(rivals: list[Wallet]) -> None:
        while is_open:
            code, order = await shop.api("/v1/orders", {"amount": (price := next(prices))})
            if code == 200:
                said = await asyncio.gather(*(it("pay", order["request"]) for it in rivals))
                called_paid.update(price for it in said if it["exit"] == 0)

    async def shop_fails() -> None:
        kinds = ["killed", "paused", "cut_off", "rolled_back", "wiped"]
        while is_open:
            for kind in s.random.sample(kinds, len(kinds)):
                await sleep(s.random.uniform(1, 4))
                await getattr(disasters, kind)()
                s.note(f"the shop was {kind}")

    busy = asyncio.gather(shop_fails(), *(buy(payers[it::PAIRS]) for it in range(PAIRS)))
    s.order(bad_shares=1.0, false_outcomes=1.0, steal=1.0, stale_reads=1.0)
    await asyncio.gather(servers_fail(s), rotate(s, 0))
    await chain.rotated(0, "a shop's disasters")
    s.rig.kill(seat)
    await replace(s, seat, s.ports[seat], lambda: None)
    await chain.rotated(0, "a replacement")
    is_open = False
    await busy

    proved, left = Counter[int](), 0
    for payer in payers:

        async def has_finished(payer: Wallet = payer) -> bool:
            return bool((await payer("check", "--all"))["exit"] == 0)

        s.ok(106, "every payment ends", await s.until(has_finished, 120), payer.folder)
        left += await payer.spendable()
        for line in (await payer("history", "--offline", "--last", 10**6))["operations"]:
            if line["kind"] == "send" and (await payer("proof", line["number"]))["exit"] == 0:
                proved[line["amount"]] += 1
    for price, count in proved.items():
        s.ok(
            78, "an order is paid once, by whichever payer and at whichever copy", count == 1, price
        )
    told = {it["data"]["order"]["amount"] for it in shop.hooks.values()}
    for price in called_paid | told:
        s.ok(106, "what anybody called paid has its proof", price in proved, price)
    s.ok(106, "payers lose just what they have paid", left == len(payers) * FUNDS - sum(proved))

    # The words alone must find all that the shop has ever called paid.
    s.rig.kill("shop")
    await (heir := Wallet(s, "heir"))("restore", s.rig.invite, stdin=disasters.words)
    held = await heir.spendable()
    s.ok(106, "the shop's words find all its takings", held == sum(proved) > 0, held, sum(proved))
    code, said = await s.run_command("audit", s.rig.invite)
    s.ok(50, "the audit gives the documented verdict", code == 0, "disasters", said[-200:])
    s.note(f"{next(prices) - 100} orders, of which {len(proved)} were paid")
