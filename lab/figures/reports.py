"""The benchmark's reports as they are kept: compressed JSON, listed in `runs.toml`."""

import json
import lzma
import math
import sys
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
ROOT, REPORTS = HERE.parents[1], HERE / "reports"

# As in lab/testkit/src/bench/report/ramp.rs. Older versions do not report a ramp's figures.
P99_MS_MAX, TURNED_AWAY_MAX, LATE_SECONDS, WINDOW_SECONDS = 1000, 0.01, 3, 5

Json = dict[str, Any]


class Report:
    """What `--report` wrote, in any version. `workloads/README.md` defines each figure."""

    def __init__(self, name: str) -> None:
        text = lzma.decompress((REPORTS / f"{name}.json.xz").read_bytes())
        self.json: Json = json.loads(text)
        self.measured: list[Json] = [it for it in self.json["timeline"] if it["measured"]]
        if self.json["wrong_answers"]:
            sys.exit(f"{name} has wrong answers, and the pages say that no run had any")
        if (ramp := self.json.get("ramp")) and ramp["ceiling_per_s"] != self.ceiling()[0]:
            sys.exit(f"{name} reports another ceiling than its timeline gives here")

    def ceiling(self) -> tuple[int | None, bool]:
        """The rate sent in the last good second, and whether the ramp went on to be late."""
        rate, late_seconds = None, 0
        for it in self.measured:
            is_slow = (it["p99_ms"] or 0) > P99_MS_MAX
            if not is_slow and it.get("turned_away", 0) <= it["sent"] * TURNED_AWAY_MAX:
                rate, late_seconds = it["sent"], 0
            elif (late_seconds := late_seconds + 1) == LATE_SECONDS:
                return rate, True
        return rate, False

    def most_served(self) -> float:
        served: list[int] = [it["reissued"] for it in self.json["timeline"]]
        most = max(sum(served[at : at + WINDOW_SECONDS]) for at in range(len(served)))
        return most / WINDOW_SECONDS

    def guardian_us(self) -> float:
        """For each request served. The first version divides by those sent, also in overload."""
        figures = self.json
        for_each_sent = figures["guardian_cpu_us_per_request"]
        return float(for_each_sent * figures["requests_per_s"] / figures["reissues_per_s"])

    def stolen(self) -> float | None:
        """The most that a host took from a guardian's machine, in percent. 0.4 does not tell."""
        machines = self.json.get("machines", [])
        guardians = (it for it in machines if any("guardian" in part for part in it["parts"]))
        return max((it["stolen"] for it in guardians), default=None)

    def breakdown(self) -> Json:
        """Where the time went: under a ramp's ceiling, or else in the report's window."""
        return (self.json.get("ramp") or {}).get("under_ceiling") or self.json


@dataclass
class Setup:
    name: str
    machines: str
    network: str
    # Of each guardian, with its workers.
    cores: int
    # The file in `reports` with what the example `requests` printed on a guardian's machine.
    curves: str

    def curve_lines(self) -> list[str]:
        lines = (REPORTS / self.curves).read_text("utf-8").strip().splitlines()
        if not lines or not lines[-1].startswith("whole jobs"):
            sys.exit(f"{self.curves} is not the whole output of the example `requests`")
        return lines


@dataclass
class Series:
    """Runs of one command, which make one row of a table."""

    table: str
    row: str
    commit: str
    # A path from the repository's root.
    workload: str
    setup: Setup
    reports: list[Report]
    # Guardians that are dead or excluded, at the worst time.
    absent: int = 0
    is_headline: bool = False

    def least_us(self) -> float:
        """The roofline: the curve work of a quorum, spread evenly over those that are there."""
        guardians: int = tomllib.loads((ROOT / self.workload).read_text("utf-8"))["guardians"]
        job_us = float(self.setup.curve_lines()[-1].split()[-1])
        return job_us * (guardians - (guardians - 1) // 3) / (guardians - self.absent)

    def most_per_s(self) -> float:
        return self.setup.cores * 1e6 / self.least_us()


def load() -> list[Series]:
    listed = tomllib.loads((HERE / "runs.toml").read_text("utf-8"))
    setups = {name: Setup(name, **it) for name, it in listed["setups"].items()}
    names = {name for it in listed["series"] for name in it["reports"]}
    if unlisted := {it.name.removesuffix(".json.xz") for it in REPORTS.glob("*.xz")} - names:
        sys.exit(f"runs.toml does not list {', '.join(sorted(unlisted))}")
    return [
        Series(**it | {"setup": setups[it["setup"]], "reports": [*map(Report, it["reports"])]})
        for it in listed["series"]
    ]


def keep(file: Path) -> None:
    """Stores a report whole, but for the digits after the sixth."""

    def short(digits: str) -> float:
        is_infinite = float(digits) == sys.float_info.max
        return math.inf if is_infinite else float(f"{float(digits):.6g}")

    text = json.dumps(json.loads(file.read_bytes(), parse_float=short), separators=(",", ":"))
    (REPORTS / f"{file.stem}.json.xz").write_bytes(lzma.compress(text.encode()))
