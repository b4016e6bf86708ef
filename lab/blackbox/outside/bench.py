"""Runs a workload on this machine, and keeps its servers up for questions."""

import ctypes
import os
import select
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import IO

from . import record
from .record import Part


class Bench:
    """A running `harbormint-lab bench`. Its servers are its child processes."""

    def __init__(self, process: subprocess.Popen, program: Path, folder: Path):
        self.process, self.program = process, program
        self.folder, self.record = folder, folder / "record"
        self.restarted = ExitStack()

    @property
    def part(self) -> Part:
        [part] = record.parts(self.record)
        return part

    def key_file(self, guardian: int) -> bytes:
        [file] = self.folder.glob(f"*/keys/guardian-{guardian}")
        return file.read_bytes()

    def has_begun(self) -> bool:
        return any(opening.stat().st_size for opening in self.record.rglob("opening.bin"))

    @contextmanager
    def beside_members(self) -> Iterator[None]:
        """Waits for the run. On real packets, this thread then moves to the members' host."""
        while not self.has_begun():
            assert self.process.poll() is None, "the bench did not begin its run"
            time.sleep(0.01)
        paths = "/proc/thread-self/ns/net", f"/proc/{self.process.pid}/ns/net"
        with open(paths[0]) as own, open(paths[1]) as host, ExitStack() as way_back:
            if not os.path.samefile(*paths):
                _enter(host)
                way_back.callback(_enter, own)
            yield

    def wait_for_end_of_run(self) -> bool:
        """Whether the servers are still there."""
        return b"held\n" in self.process.stdout

    def servers(self, command: str) -> list[int]:
        """The ids of the processes that run this subcommand."""
        found = []
        for children in Path(f"/proc/{self.process.pid}/task").glob("*/children"):
            with suppress(FileNotFoundError, ProcessLookupError):
                for child in children.read_text().split():
                    words = Path(f"/proc/{child}/cmdline").read_bytes().split(b"\0")
                    if words[1:2] == [os.fsencode(command)]:
                        found.append(int(child))
        return found

    @contextmanager
    def stopped(self, command: str) -> Iterator[None]:
        """Kills these servers, and then starts them as ours. The bench takes that for a crash."""
        lines = {it: Path(f"/proc/{it}/cmdline").read_bytes() for it in self.servers(command)}
        for server in lines:
            ending = os.pidfd_open(server)
            os.kill(server, signal.SIGKILL)
            select.select([ending], [], [])
            os.close(ending)
        yield
        [logs] = self.folder.glob("*/logs")
        for server, line in lines.items():
            with (logs / f"{command}-after-{server}.log").open("w") as log:
                # It is tethered, so it ends when its input is closed.
                words, pipe = line.split(b"\0")[:-1], subprocess.PIPE
                self.restarted.push(subprocess.Popen(words, stdin=pipe, stdout=log, stderr=log))


@contextmanager
def running(
    program: Path, workload: Path, folder: Path, *options: object, log: IO | None = None
) -> Iterator[Bench]:
    """The record and the servers' data go into `folder`. The servers stop at the end."""
    folders = "--record", folder / "record", "--work-dir", folder
    command = [f"{program}-lab", "bench", workload, *folders, "--hold", *map(str, options)]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=log) as process:
        bench = Bench(process, program, folder)
        try:
            with bench.restarted:
                yield bench
        finally:
            printed, _ = process.communicate()
            if log:
                log.write(printed.decode())


def _enter(namespace: IO) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), 0):
        raise OSError(ctypes.get_errno(), "only root can watch a run on real packets")
