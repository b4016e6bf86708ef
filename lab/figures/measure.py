"""The measurements that fit one machine of 32 cores, which must be doing nothing else."""

import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from runs import FIRST_RELEASE, FIRST_VERSION, ROOT, Run

IDLE_REST_S, IDLE_S = 15, 30
# By family and model, since virtual machines give only a name such as "AMD EPYC".
PROCESSORS = {
    ("25", "1"): "Zen 3",
    ("25", "17"): "Zen 4",
    ("26", "2"): "Zen 5",
    ("6", "207"): "Emerald Rapids",
}


@dataclass
class Bench:
    """Where a measurement runs. `folder` is empty, and is removed afterwards."""

    commit: str
    folder: Path

    def run(self, row: str, command: str, tree: Path = ROOT) -> tuple[Run, str]:
        """Runs a line of shell in a checkout. A failure is a result, and raises nothing."""
        path = f"{tree / 'target/release'}:{os.environ['PATH']}"
        environment = os.environ | {"PATH": path, "FOLDER": str(self.folder)}
        done = subprocess.run(
            command, shell=True, cwd=tree, env=environment, stdout=subprocess.PIPE, text=True
        )
        print(done.stdout, file=sys.stderr)
        failures = [f"it ended with status {done.returncode}"] if done.returncode else []
        return Run(row, self.commit, _this_machine(), command, failures=failures), done.stdout


def workload(name: str, options: str, bench: Bench, curve: str = "") -> Run:
    file = f"workloads/{name}.toml"
    prefix = f"HARBORMINT_CURVE={curve} " if curve else ""
    command = f"{prefix}harbormint-lab bench {file} {options}".strip()
    run, _ = bench.run(name, f"{command} --work-dir $FOLDER --report $FOLDER/report")
    run.take_report(bench.folder / "report", ROOT / file)
    run.command, run.timeline = command, {}
    return run


def ledger(million_notes: int, options: str, bench: Bench) -> Run:
    command = f"COLD=1 lab/memory/measure.sh mint $FOLDER {million_notes} {options}".strip()
    run, _ = bench.run("long_history", command)
    run.take_report(bench.folder / "report", ROOT / "workloads/long_history.toml")
    run.figures["million_notes"], run.timeline = million_notes, {}
    return run


def workers(count: int, first_rate: int, last_rate: int, bench: Bench) -> Run:
    run, _ = bench.run(str(count), f"lab/workers/measure.sh {count} {first_rate} {last_rate}")
    run.take_report(bench.folder / "report", bench.folder / "ramp.toml")
    return run


def version(commit: str | None, first_rate: int, bench: Bench) -> Run:
    """`ramp.toml`, with a rate that trebles in 30 s. Each version runs its own benchmark."""
    ramp = bench.folder / "ramp.toml"
    phases = (
        f"phase = [{{ seconds = 5, rate = {first_rate}, measured = false }},"
        f"{{ seconds = 30, rate = {first_rate}, end_rate = {3 * first_rate} }}]"
    )
    ramp.write_text(re.sub(r"phase = \[[^]]*]", phases, (ROOT / "workloads/ramp.toml").read_text()))

    program, curve = ("harbormint", "blst") if commit else ("harbormint-lab", "avx2")
    command = f"HARBORMINT_CURVE={curve} {program} bench $FOLDER/ramp.toml"
    tree = ROOT.parent / commit if commit else ROOT
    run, _ = bench.run("", f"{command} --work-dir $FOLDER --report $FOLDER/report", tree)
    run.commit, run.command, run.curve = commit or run.commit, command, curve
    run.take_report(bench.folder / "report", ramp)
    return run


def core(bench: Bench) -> Run:
    command = "harbormint-lab bench-core workloads/core.toml --gateways 6 --work-dir /dev/shm"
    run, output = bench.run("core", command)
    run.figures = _numbers(
        r"served (?P<served_per_s>\d+) .* p50 (?P<p50_ms>\d+) ms, p99 (?P<p99_ms>\d+) ms"
        r".*mean: (?P<guardian_us>[\d.]+)",
        output,
    )
    return run


def store(bench: Bench) -> Run:
    run, output = bench.run("store", "COLD=1 lab/memory/measure.sh store $FOLDER 1000 1304")
    run.figures = _numbers(
        r"built (?P<segments_gb>[\d.]+) GB"
        r".*\n(?P<requests_per_s>\d+) requests and (?P<reads_per_s>\d+) reads",
        output,
    )
    return run


def curves(field: str, bench: Bench) -> Run:
    prefix = f"HARBORMINT_CURVE={field} " if field else ""
    run, output = bench.run("curves", f"{prefix}target/release/examples/requests")
    title, sizes, *lines = output.splitlines()
    run.curve = title.split(":")[0].split()[-1]
    for line in lines:
        name, times = line[:28].strip(), line[28:].split()
        if name.startswith("whole jobs"):
            # The last such line is that of all threads.
            run.figures["whole jobs"] = float(times[0])
        else:
            for size, us in zip(sizes[28:].split(), times, strict=True):
                run.figures[f"{name}/{size}"] = float(us)
    return run


def idle(bench: Bench) -> Run:
    """Bytes sent are all that cross loopback, with their headers, shared among the guardians."""
    command = [
        str(ROOT / "target/release/harbormint"),
        "dev",
        "--folder",
        str(bench.folder / "mint"),
    ]
    with subprocess.Popen(command, stdout=sys.stderr) as mint:
        try:
            time.sleep(IDLE_REST_S)
            lists = Path(f"/proc/{mint.pid}/task").glob("*/children")
            children = [Path("/proc", pid) for it in lists for pid in it.read_text().split()]
            guardians = [it for it in children if "\0guardian\0" in (it / "cmdline").read_text()]
            before = _counters(guardians)
            time.sleep(IDLE_S)
            after = _counters(guardians)
        finally:
            mint.send_signal(signal.SIGINT)
    figures = {it: (after[it] - before[it]) / IDLE_S / len(guardians) for it in after}
    return Run("idle", bench.commit, _this_machine(), "harbormint dev", figures=figures)


def stolen_and_used_ticks() -> tuple[int, int]:
    """The time for which this machine's cores have waited for their host, and have run."""
    user, nice, system, _, _, irq, softirq, stolen = Path("/proc/stat").read_text().split()[1:9]
    return int(stolen), sum(map(int, [user, nice, system, irq, softirq]))


def _counters(processes: list[Path]) -> dict[str, float]:
    stats = [(it / "stat").read_text().rpartition(")")[2].split() for it in processes]
    io = "".join((it / "io").read_text() for it in processes)
    return {
        "cores": sum(int(it[11]) + int(it[12]) for it in stats) / os.sysconf("SC_CLK_TCK"),
        "written_per_s": sum(map(int, re.findall(r"(?m)^write_bytes: (\d+)", io))),
        "sent_per_s": int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0]),
    }


def _numbers(pattern: str, output: str) -> dict[str, float]:
    found = re.search(pattern, output, re.DOTALL)
    if not found:
        sys.exit("The program printed no figures.")
    return {name: float(value) for name, value in found.groupdict().items()}


def _this_machine() -> str:
    facts = dict(re.findall(r"(?m)^(.*?)\t*: (.*)", Path("/proc/cpuinfo").read_text()))
    name, family, model = (facts.get(it, "?") for it in ["model name", "cpu family", "model"])
    return f"one machine of {os.cpu_count()} {PROCESSORS.get((family, model), name)} cores"


_WORKLOADS = """lossy heavy_loss thin_links lossy_rejoin small_mint tight_memory withholders workers
    rotation floods two_cheats long_history""".split()
_WORKER_RAMPS = [(300, 1200), (800, 3200), (1500, 5000), (2000, 6500), (2500, 8000), (3000, 9500)]

# For each set of reports, the measurements that belong in it.
SETS: dict[str, dict[str, Callable[[Bench], Run]]] = {
    "one_machine": {
        "one_machine_15000": partial(workload, "one_machine", "--rate 15000"),
        "one_machine_3000": partial(workload, "one_machine", "--rate 3000", curve="avx2"),
        **{name: partial(workload, name, "") for name in _WORKLOADS},
        "long_history_cold": partial(ledger, 1000, ""),
    },
    "versions": {
        "first_version": partial(version, FIRST_VERSION, 300),
        "release": partial(version, FIRST_RELEASE, 400),
        "this_version": partial(version, None, 2500),
    },
    "each_worker": {f"workers_{n}": partial(workers, n, *it) for n, it in enumerate(_WORKER_RAMPS)},
    "ledger": {f"ledger_{n}": partial(ledger, n, "--rate 2000") for n in [100, 400, 1000]},
    "curves": {f"curves_{it or 'best'}": partial(curves, it) for it in ["", "avx2", "blst"]},
    "parts": {"core": core, "store": store, "idle": idle},
}
