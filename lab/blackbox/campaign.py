"""Runs the workloads of docs/promises.md on this machine, and judges each record.

Status 1 means that a promise was broken, or that a run could not be judged.
"""

import argparse
import json
import re
import secrets
import shutil
import sys
import threading
import time
import tomllib
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from functools import partial
from pathlib import Path
from typing import NamedTuple

import mishaps
from outages import Outage, Outages
from outside import bench, probe
from outside.bench import Bench
from outside.digest import digest, processes
from outside.judge import judge, report

ROOT = Path(__file__).parents[2]
KILLED = r"[\w-]+: it ended with signal: 9"
NOTICES_LOSS = "a guardian says that it has lost its disk if that was emptied or rolled back"


class Plan(NamedTuple):
    mishap: Callable | None = None
    # Beyond f, the bench's own verdict is left aside.
    is_beyond_f: bool = False
    # Then no new member can be served at the end.
    closes_keyset: bool = False
    # The last release's gateways cannot read them.
    has_second_tags: bool = True
    excused_rules: tuple[str, ...] = ()
    outages: tuple[Outage, ...] = ()


# Each power cut waits for the workload's next kill of all guardians, and each wipe for that of all
# gateways.
OUTAGES = (
    Outage(1, 0, "power_cut"),
    Outage(19, 4, "kill", ["reserve"]),
    Outage(27, 5, "pause", ["gateway-1", "reserve"]),
    Outage(37, 6, "cut_off", ["gateway-0"]),
    Outage(45, 0, "wipe_gateways"),
    Outage(61, 7, "power_cut"),
    Outage(82, 6, "cut_off", ["reserve"]),
    Outage(94, 0, "power_cut"),
    Outage(121, 0, "wipe_gateways"),
    Outage(128, 8, "pause", ["gateway-0"]),
    Outage(146, 2, "kill", ["reserve"]),
    Outage(177, 0, "power_cut"),
    Outage(189, 0, "power_cut"),
    Outage(212, 2, "kill", ["reserve"]),
    Outage(218, 3, "pause", ["gateway-0", "reserve"]),
    Outage(259, 0, "power_cut"),
)

EMPTY_SEAT = Outage(1, 0, "power_cut"), Outage(39, 0, "power_cut"), Outage(58, 0, "confirm_copies")

PLANS = {
    "together": Plan(outages=OUTAGES),
    "empty_seat": Plan(outages=EMPTY_SEAT),
    "rollbacks": Plan(),
    "everything": Plan(partial(mishaps.freeze_reserve, from_s=106, until_s=130)),
    "no_room": Plan(partial(mishaps.freeze_reserve, from_s=8, until_s=70)),
    "reserve_away": Plan(partial(mishaps.freeze_reserve, from_s=8, until_s=70)),
    "rot": Plan(),
    "replays": Plan(),
    "epochs": Plan(),
    "window": Plan(),
    "overdraft": Plan(partial(mishaps.leak_keys, at_s=10), is_beyond_f=True, closes_keyset=True),
    "lost_history": Plan(
        partial(mishaps.return_true_folders, from_s=10, until_s=60),
        is_beyond_f=True,
        # No peer is left who knows better. The guardians say that they wait instead.
        excused_rules=(NOTICES_LOSS,),
    ),
    "signed_restart": Plan(partial(mishaps.sign_restart, at_s=22)),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(PLANS), help="in workloads/promises")
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/harbormint")
    parser.add_argument("--folder", type=Path, default=ROOT / "target/promises")
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    parser.add_argument("--rate", type=int, help="replace the rate of every phase")
    parser.add_argument("--sample", type=int, default=10, metavar="N")
    parser.add_argument("--keep", action="store_true", help="keep records that pass")
    options = parser.parse_args()

    failed = []
    for name in options.names:
        folder, start = options.folder / f"{name}-{options.seed}", time.monotonic()
        print(f"==> {name}, seed {options.seed}, in {folder}", flush=True)
        folder.mkdir(parents=True)
        workload, plan = ROOT / f"workloads/promises/{name}.toml", PLANS.get(name, Plan())
        failures = run(workload, plan, folder, options.program, options.seed, options.rate)
        failures += check(plan, folder, options.sample)
        print(*failures or ["No promise was broken."], sep="\n")
        print(f"==> {name} took {time.monotonic() - start:.0f} s\n", flush=True)
        if failures:
            failed.append(name)
        elif not options.keep:
            shutil.rmtree(folder / "record")
            (folder / "digest").unlink()
    sys.exit(f"Failed: {', '.join(failed)}" if failed else 0)


def run(
    workload: Path, plan: Plan, folder: Path, program: Path, seed: int, rate: int | None
) -> list[str]:
    """Makes the record, and returns what went wrong meanwhile."""
    options, failures = ("--seed", seed, "--report", folder / "bench.json"), []
    if rate:
        options += "--rate", rate
    outages, cleanup = None, ExitStack()
    if plan.outages:
        guardians = tomllib.loads(workload.read_text())["guardians"]
        outages = cleanup.enter_context(closing(Outages(folder, guardians, plan.outages)))
    with (
        cleanup,
        (folder / "bench.log").open("a") as log,
        bench.running(program, workload, folder, *options, log=log) as running,
        running.beside_members(),
        probe.watching(running.record),
    ):
        note_harm = partial(mishaps.note_harmed_disks, workload=workload)
        tasks = note_harm, mishaps.weigh_logs, plan.mishap, outages
        with _noting(failures), _meanwhile(running, *tasks):
            assert running.wait_for_end_of_run(), "the bench did not finish its run"
        with _noting(failures), processes(per_core=2) as pool:
            probe.revisit(running.part, pool)
            if plan.closes_keyset:
                mishaps.expect_closed_keyset(running)
                probe.copy_pages(running.part)
            else:
                probe.visit(running.part, plan.has_second_tags)
        for logs in list(folder.glob("*/logs")):
            shutil.copytree(logs, folder / "logs")
    if not plan.is_beyond_f:
        with _noting(failures):
            told = json.loads((folder / "bench.json").read_text())["failures"]
            kills = [it for it in told if re.match(KILLED, it)]
            if outages and len(kills) <= outages.unexpected_kills:
                told = [it for it in told if it not in kills]
            for failure in told:
                # A late generator spoils the latencies, and none of the checks.
                is_late = failure.startswith("the generator fell behind")
                (print if is_late else failures.append)(f"The bench says: {failure}")
    return failures


def check(plan: Plan, folder: Path, sample: int) -> list[str]:
    with processes(per_core=1) as pool:
        digest(folder / "record", folder / "digest", sample, pool)
    verdicts, figures = judge([folder / "digest"])
    (folder / "verdict.txt").write_text(report(verdicts, figures))
    print(*(f"{name}: {figure}" for name, figure in figures.items()), sep="\n")
    return [str(it) for it in verdicts if it.breaches and it.rule not in plan.excused_rules]


@contextmanager
def _noting(failures: list[str]) -> Iterator[None]:
    """A record is worth judging whatever went wrong while it was made."""
    try:
        yield
    except Exception:
        # Judging the record of such a run can take very long, so the cause is shown at once.
        traceback.print_exc()
        failures.append(traceback.format_exc())


@contextmanager
def _meanwhile(running: Bench, *tasks: Callable | None) -> Iterator[None]:
    """Starts each task when the run begins. Its first argument says when the run has ended."""
    ended = threading.Event()

    def begin(task: Callable):
        while not ended.wait(0.05):
            if running.has_begun():
                return task(ended, running)

    with ThreadPoolExecutor(len(tasks)) as pool:
        started = [pool.submit(begin, task) for task in tasks if task]
        try:
            yield
        finally:
            ended.set()
        for task in started:
            task.result()


if __name__ == "__main__":
    main()
