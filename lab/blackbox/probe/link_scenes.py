"""Lost packets, QUIC and the way back to TCP: "Links" of docs/operator-reference.md.

The scene has a network namespace of its own, from which no route leads out. Servers dial each
other at a mirror, which sends each packet back with its two addresses swapped, or harms it."""

import asyncio
import contextlib
import fcntl
import multiprocessing
import os
import random
import struct
import subprocess
from asyncio import sleep

from disk import call
from market import Market
from rig import Rig, local
from stage import EVERYONE, TINY, Stage, scene
from verdict import NotChecked, Verdict
from wallet_scenes import GATEWAY_NAMES
from wire import N

HERE, MIRROR = "192.0.2.1", "192.0.2.2"
CLONE_NEWNET, TUNSETIFF, IFF_TUN_NO_PI, UDP = 0x40000000, 0x400454CA, 0x1001, 17
LOSS, DELAY_S = 0.02, 0.02
OPEN, GARBLED, CLOSED = range(3)


def own_network(rig: Rig, _: Verdict) -> None:
    try:
        call("unshare", CLONE_NEWNET)
        rig.tunnel = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(rig.tunnel, TUNSETIFF, struct.pack("16sH22x", b"mirror", IFF_TUN_NO_PI))
        for words in ("link set lo up", f"address add {HERE}/24 dev mirror", "link set mirror up"):
            subprocess.run(["ip", *words.split()], check=True)
    except (OSError, subprocess.CalledProcessError) as error:
        raise NotChecked(f"this machine makes no network of our own ({error})") from error


async def reflect(s: Stage) -> None:
    loop = asyncio.get_running_loop()

    def send(packet: bytes) -> None:
        with contextlib.suppress(OSError):
            os.write(s.rig.tunnel, packet)

    def turn() -> None:
        packet = bytearray(os.read(s.rig.tunnel, 2000))
        fate = s.udp.value if packet[9] == UDP else OPEN
        if packet[0] != 0x45 or fate == CLOSED or random.random() < LOSS:
            return
        packet[12:20] = packet[16:20] + packet[12:16]
        loop.call_later(DELAY_S, send, bytes(packet))
        if fate == GARBLED and len(packet) > 28 and random.random() < 0.2:
            loop.call_later(random.uniform(0, 2), send, bytes(packet))
            packet[26:28] = bytes(2)  # no checksum, so that the kernel lets the damage through
            packet[random.randrange(28, len(packet))] ^= 1 << random.randrange(8)
            send(bytes(packet))

    loop.add_reader(s.rig.tunnel, turn)
    await asyncio.Event().wait()


async def dial_the_mirror(s: Stage) -> None:
    s.udp = multiprocessing.Value("i", OPEN, lock=False)
    s.apart(reflect, s)
    for g, port in enumerate(s.ports[:N]):
        s.rig.flags[g] = {
            "--listen-peers": f"0.0.0.0:{port}",
            "--listen-clients": f"0.0.0.0:{port + 1}",
            "--peers": ",".join(f"{MIRROR}:{it}" for it in s.ports[:N]),
        }
    for name in GATEWAY_NAMES:
        s.rig.flags[name] = {f"--guardian={g}={MIRROR}:{s.ports[g] + 1}": True for g in EVERYONE}


async def links_on_quic(s: Stage) -> int:
    pages = [s.run_command("status", f"http://{local(port + 2)}") for port in s.ports[:N]]
    return sum(said.count("QUIC") for _, said in await asyncio.gather(*pages))


@scene(epochs=TINY, notes=0, ground=own_network, before=dial_the_mirror, limit=600)
async def lossy_links(s: Stage) -> None:
    """Every link loses 2% of its packets. Then datagrams are also damaged and replayed, two
    guardians are killed, and UDP stops working."""
    await (market := Market(s)).open()

    async def have_moved() -> bool:
        await sleep(1)
        return bool(await links_on_quic(s) >= N * (N - 1))

    async def are_back() -> bool:
        await sleep(1)
        return await links_on_quic(s) == 0

    rule = "members are served on links that lose packets"
    s.ok(92, "lossy links move to QUIC", await s.until(have_moved, 60), await links_on_quic(s))
    await market.is_served(92, rule, "on QUIC")
    s.udp.value = GARBLED
    await sleep(5)
    await market.is_served(92, rule, "datagrams are damaged and replayed")
    s.rig.kill(*(two := s.some(2)))
    await market.is_served(92, rule, "two are dead")
    s.rig.start(*two)
    s.ok(92, "guardians rejoin over lossy links", not await s.rig.unready())
    s.note(f"{await links_on_quic(s)} ends of links were on QUIC when UDP stopped")
    s.udp.value = CLOSED
    await market.is_served(92, rule, "UDP has stopped")
    s.ok(92, "without UDP, links come back on TCP", await s.until(are_back, 30))
    s.udp.value = OPEN
    await market.close()
    s.nothing_exited(92, "lossy links")
