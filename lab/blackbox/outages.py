"""Faults that a workload cannot name: those of gateways and the reserve, and cuts of the power.

They need root. To cut a server off also takes real packets, where each has a host of its own.
"""

import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial
from pathlib import Path
from threading import Event
from typing import NamedTuple

from outside import client
from outside.bench import Bench

sys.path.append(str(Path(__file__).with_name("probe")))
import disk  # noqa: E402

DISK_BYTES = 2 << 30
# Every host, but more exactly than by its own route, which this one so overrides.
HOSTS = "198.18.0.0/17"


class Server(NamedTuple):
    pid: int
    words: list[str]

    def path(self, option: str) -> Path:
        return Path(self.words[self.words.index(option) + 1])


class Outage(NamedTuple):
    at_s: float
    for_s: float
    # A method of `Outages`.
    kind: str
    # Victims are subcommands, or one server by its place among them, such as `gateway-1`.
    arguments: Sequence[str] = ()


class Outages:
    """Make it before the bench starts, which must see the disks, and close it after its end."""

    def __init__(self, folder: Path, guardians: int, plan: Sequence[Outage]) -> None:
        names = ["reserve", *(f"guardian-{number}" for number in range(guardians))]
        (folder / "disks").mkdir()
        self.disks = disk.make_disks(str(folder / "disks"), names, DISK_BYTES)
        self.images, self.plan = folder / "disks/images", plan
        self.restarted: list[subprocess.Popen[bytes]] = []
        # How many of the bench's own processes were killed, which it takes for crashes.
        self.unexpected_kills = 0

    def close(self) -> None:
        for process in self.restarted:
            process.kill()
            process.communicate()
        for it in self.disks.values():
            it.detach(disk.MNT_DETACH)
        disk.call("umount2", bytes(self.images), disk.MNT_DETACH)

    def __call__(self, ended: Event, bench: Bench) -> None:
        self.bench, start = bench, time.monotonic()
        for at_s, for_s, kind, arguments in self.plan:
            assert not ended.wait(start + at_s - time.monotonic()), f"no time was left for {kind}"
            with getattr(self, kind)(*arguments):
                print(f"second {time.monotonic() - start:.0f}: {kind}", *arguments, flush=True)
                time.sleep(for_s)
        ended.wait()
        self._assert_running()

    @contextmanager
    def pause(self, *victims: str) -> Iterator[None]:
        servers = self._find(*victims)
        _signal(servers, signal.SIGSTOP)
        yield
        _signal(servers, signal.SIGCONT)

    @contextmanager
    def cut_off(self, *victims: str) -> Iterator[None]:
        """Nothing that they send arrives."""
        paths = [f"/proc/{it.pid}/ns/net" for it in self._find(*victims)]
        if any(os.path.samefile(path, "/proc/thread-self/ns/net") for path in paths):
            raise ValueError("on loopback no server can be cut off")
        hosts = [f"--net={path}" for path in paths]
        for host in hosts:
            subprocess.run(["nsenter", host, "ip", "route", "add", "blackhole", HOSTS], check=True)
        yield
        for host in hosts:
            subprocess.run(["nsenter", host, "ip", "route", "del", "blackhole", HOSTS], check=True)

    def kill(self, *victims: str) -> AbstractContextManager[None]:
        return self._restart(self._find(*victims))

    def upgrade(self, victim: str, program: str, *flags: str) -> AbstractContextManager[None]:
        [(pid, [_, *words])] = self._find(victim)
        return self._restart([Server(pid, [program, *words, *flags])])

    @contextmanager
    def wipe_gateways(self) -> Iterator[None]:
        """Waits until the workload kills all gateways, and takes their receipts away."""
        _await(lambda: not self.bench.servers("gateway"))
        for file in self.bench.folder.glob("*/gateway-*.receipt*"):
            file.unlink()
        assert not self.bench.servers("gateway"), "gateways were back before they were wiped"
        yield

    @contextmanager
    def power_cut(self) -> Iterator[None]:
        """Waits until the workload kills all guardians and gateways, and cuts all the power.

        A data folder that is not yet on a disk of ours loses nothing, and moves to one.
        """
        guardians, reserve = self._find("guardian", "cheat"), self._find("reserve")
        gateways = self._find("gateway")
        _await(lambda: not all(map(_exists, guardians)))
        with self.kill("reserve"):
            _await(lambda: not any(map(_exists, guardians + gateways)))
            with ThreadPoolExecutor(len(self.disks)) as pool:
                list(pool.map(partial(self._lose_unsynced, reserve[0]), guardians + reserve))
            for guardian in guardians:
                shutil.rmtree(guardian.path("--run"))
            assert not self._find("guardian", "cheat"), "guardians were back before the power"
            yield

    @contextmanager
    def confirm_copies(self) -> Iterator[None]:
        """All guardians must be waiting for an absent one, until f+1 operators give their word."""
        guardians, federation = self._find("guardian"), self.bench.part.federation
        answers = [client.call(f"{url}/ready", timeout_s=3) for url in federation.urls]
        waiting = [it for it in answers if it[0] == 503 and b"roll call" in it[1]]
        assert len(waiting) == len(guardians) < len(answers), answers
        for server in guardians[: len(answers) - federation.t + 1]:
            paths = [f"{it}={server.path(it)}" for it in ("--keys", "--data", "--run")]
            command = [server.words[0], "guardian", "--confirm-copy", *paths]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        yield

    @contextmanager
    def _restart(self, servers: list[Server]) -> Iterator[None]:
        with ExitStack() as files:
            hosts = [files.enter_context(open(f"/proc/{it.pid}/ns/net")) for it in servers]
            logs = [files.enter_context(open(f"/proc/{it.pid}/fd/2", "a")) for it in servers]
            _signal(servers, signal.SIGKILL)
            ours = [it for it in self.restarted if it.pid in dict(servers)]
            self.unexpected_kills += len(servers) - len(ours)
            for process in ours:
                process.communicate()
                self.restarted.remove(process)
            _await(lambda: not any(map(_exists, servers)))
            yield
            for server, host, log in zip(servers, hosts, logs, strict=True):
                command = ["nsenter", f"--net=/proc/{os.getpid()}/fd/{host.fileno()}"]
                self.restarted.append(
                    subprocess.Popen(
                        command + server.words, stdin=subprocess.PIPE, stdout=log, stderr=log
                    )
                )
                _await(lambda: _server(self.restarted[-1].pid).words[:1] not in ([], ["nsenter"]))

    def _lose_unsynced(self, reserve: Server, server: Server) -> None:
        data = server.path("--data")
        own = self.disks[data.name]
        if data.is_symlink():
            if random.random() < 1 / 3:
                own.write_back_some(random)
            own.cut()
            own.restore()
        else:
            moved = shutil.move(data, f"{own.path}/{time.monotonic_ns()}")
            data.symlink_to(moved)
            # As the guides say for a move to a new disk. The cut then takes the run file away.
            words = ["reserve", "confirm", f"--data={data}"]
            if server != reserve:
                paths = [f"{it}={server.path(it)}" for it in ("--keys", "--data", "--run")]
                words = ["guardian", "--confirm-copy", *paths]
            subprocess.run([reserve.words[0], *words], check=True, stdout=subprocess.DEVNULL)
            own.sync()

    def _find(self, *victims: str) -> list[Server]:
        self._assert_running()
        found = []
        for victim in victims:
            command, _, place = victim.partition("-")
            pids = self.bench.servers(command) + [it.pid for it in self.restarted]
            servers = [it for it in map(_server, pids) if it.words[1] == command]
            servers.sort(key=lambda it: it.words[1:])
            found += [servers[int(place)]] if place else servers
        return found

    def _assert_running(self) -> None:
        for process in self.restarted:
            assert process.poll() is None, f"{process.args!r} has ended by itself"


def _server(pid: int) -> Server:
    return Server(pid, Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1])


def _exists(server: Server) -> bool:
    return Path(f"/proc/{server.pid}").exists()


def _signal(servers: list[Server], number: signal.Signals) -> None:
    for server in servers:
        os.kill(server.pid, number)


def _await(is_so: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 30
    while not is_so():
        assert time.monotonic() < deadline, "a process did not start or end in time"
        time.sleep(0.002)
