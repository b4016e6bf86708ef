"""The quarantine, muting, and certificates that are renewed."""

import asyncio
import glob
import shutil
import ssl
import subprocess
from pathlib import Path

from disk_scenes import flip
from rig import GATEWAYS
from scenes import sealed, two_cheat
from stage import EVERYONE, NEVER, TINY, Stage, scene
from wire import http, vec


@scene(epochs=TINY)
async def quarantine(s: Stage) -> None:
    """A segment, a checkpoint and a log rot, each at another guardian. Each must be kept as it is,
    until the operator deletes it."""
    await sealed(s)
    for g, kind in zip(s.some(3), ("segments", "checkpoints", "ordering-log"), strict=True):
        s.rig.kill(g)
        paths = [Path(it) for it in s.files(f"{s.rig.data(g)}/{kind}")]
        for path in paths:
            flip(str(path), s.random.uniform(0.1, 0.4))
        rotten = {path.read_bytes() for path in paths if path.stat().st_size > 4096}
        s.rig.start(g)

        async def is_kept(g: int = g, kind: str = kind, rotten: set[bytes] = rotten) -> bool:
            for start in range(0, len(s.spent), 256):
                reading = await s.ask(g, s.spent[start : start + 256])
                s.ok(28, "a rotten file changes no reading", not (reading and reading[1]), kind)
            aside = s.files(f"{s.rig.data(g)}/damaged-{kind}")
            return any(Path(it).read_bytes() in rotten for it in aside)

        s.ok(61, "a damaged file is moved aside, byte for byte", await s.until(is_kept, 60), kind)
        s.ok(31, "a guardian repairs a damaged file", not await s.rig.unready(), kind)

        async def is_counted(g: int = g) -> bool:
            return bool((await s.metrics(s.ports[g] + 2))["harbormint_quarantine_files"])

        s.ok(61, "files that were moved aside are counted", await s.until(is_counted, 30), kind)
        for folder in glob.glob(f"{s.rig.data(g)}/damaged-*"):
            shutil.rmtree(folder)
        await s.traffic(2)
        await s.ledger_is_whole(61, f"the damaged {kind} deleted", [g])
    s.nothing_exited(61, "the quarantine")


@scene(before=two_cheat)
async def false_certificates(s: Stage) -> None:
    """Two guardians send their peers votes and certificates with false signatures."""
    s.order(flood_certificates=0.1)
    waits = await s.traffic(8, within=30)
    s.ok(65, "members are served past false signatures", waits[-1] < NEVER, waits[-3:])
    for g in set(EVERYONE) - set(s.two):
        muted = {
            int(name.split('guardian="')[1].split('"')[0])
            for name, count in (await s.metrics(s.ports[g] + 2)).items()
            if name.startswith("harbormint_policer_peer_mutes_total") and count
        }
        s.ok(65, "the cheats are muted, and nobody else", muted == set(s.two), g, muted, s.two)


def certify(s: Stage) -> str:
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    command += " -subj /CN=localhost -keyout tls.key -out tls.pem"
    subprocess.run(command.split(), cwd=s.rig.folder, check=True, capture_output=True)
    return Path(s.rig.folder, "tls.pem").read_text()


@scene(notes=0)
async def certificates_and_proxies(s: Stage) -> None:
    """A gateway's certificate is renewed, and then ruined. Callers name their own addresses to a
    gateway that trusts a proxy, and to one that does not."""
    limited = {"--rate-limit": "1", "--rate-burst": "5"}
    s.rig.flags["gateway0"] = {"--tls-certificate": "tls.pem", "--tls-key": "tls.key"}
    s.rig.flags["gateway1"] = limited
    s.rig.flags["gateway2"] = {**limited, "--trusted-proxies": "127.0.0.1"}
    newest = certify(s)
    s.rig.kill(*s.rig.flags)
    s.rig.start(*s.rig.flags)

    async def shows_newest() -> bool:
        try:
            shown = await asyncio.to_thread(ssl.get_server_certificate, ("127.0.0.1", GATEWAYS[0]))
        except OSError:
            return False
        return shown == newest

    assert await s.until(shows_newest, 30), "the gateway did not start"
    newest = certify(s)
    s.ok(99, "a renewed certificate is taken up", await s.until(shows_newest, 10))
    Path(s.rig.folder, "tls.pem").write_text(newest[:200])
    await asyncio.sleep(6)
    s.ok(99, "files that cannot be used leave the last certificate", await shows_newest())

    for port, is_trusted in ((GATEWAYS[1], False), (GATEWAYS[2], True)):
        question = bytes(32) + vec([bytes(32)])
        headers = [f"x-forwarded-for: 192.0.2.{i}\r\n" for i in range(30)]
        answers = await asyncio.gather(*(http(port, "/check", question, it) for it in headers))
        passed = sum(answer[0] == 200 for answer in answers)
        is_right = passed == 30 if is_trusted else 5 <= passed < 15
        s.ok(99, "only a named proxy's word gives callers limits of their own", is_right, passed)
