"""A run as it is kept: one line of `reports/SET.jsonl`, with its figures and how they were got."""

import json
import math
import sys
import tomllib
from collections.abc import Callable, Hashable
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
REPORTS = ROOT / "lab/figures/reports"
FIRST_VERSION, FIRST_RELEASE = "cd53d8c", "977a911"

# What is kept of a `--report` file. `workloads/README.md` defines each.
FIGURES = """requests_per_s p50_ms p99_ms served longest_stall_ms wrong_answers rejoin_s
    burst_reissues_per_s burst_served burst_answer_p99_ms recovery_s guardian_rss_mb
    guardian_page_reads_per_request""".split()
TIMELINE = ["sent", "reissued", "p99_ms"]
# A ramp's rate is that of the last second before so many in a row with a p99 above the limit.
LATE_SECONDS, P99_MS_MAX = 3, 1000
BEST_SECONDS = 5


@dataclass
class Run:
    row: str
    commit: str
    machines: str
    command: str
    network: str = ""
    curve: str = ""
    seed: int = 0
    guardians: int = 0
    failures: list[str] = field(default_factory=list)
    figures: dict[str, float] = field(default_factory=dict)
    # One value for each second, from the start of the load to the last that is measured.
    timeline: dict[str, list[float]] = field(default_factory=dict)
    warm_up_s: int = 0

    def take_report(self, report_file: Path, workload_file: Path) -> None:
        report = json.loads(report_file.read_text())
        workload = tomllib.loads(workload_file.read_text())
        self.row = self.row or report["name"]
        self.network = self.network or _network(workload.get("network", {}))
        self.curve = report.get("curve_backend") or self.curve
        self.seed, self.failures = report["seed"], report["failures"]
        self.guardians = workload["guardians"]

        limits = workload.get("expect", {})
        figures = {name: report.get(name) for name in FIGURES}
        figures["p99_ms_max"] = limits.get("p99_ms")
        if "rejoin_s" not in limits:
            # Such a guardian may have come back only after the load.
            del figures["rejoin_s"]
        for role in ["guardian", "gateway"]:
            # Early versions divide by the requests sent, which flatters an overloaded run.
            for_each_sent = report[f"{role}_cpu_us_per_request"]
            figures[f"{role}_us"] = report.get(f"{role}_cpu_us_per_served", for_each_sent)
        if sent := [part["sent"] for part in report.get("bytes_per_served", {}).values()]:
            cpu_s = {process["part"]: process["cpu_s"] for process in report["processes"]}
            if gateways_s := sum(cpu_s[part] for part in cpu_s if part.startswith("gateway")):
                figures["mint_us"] = figures["gateway_us"] * sum(cpu_s.values()) / gateways_s
            figures["mint_bytes"] = sum(sent)
        self.figures = {name: value for name, value in figures.items() if value is not None}

        measured = [moment["second"] for moment in report["timeline"] if moment["measured"]]
        moments = report["timeline"][: measured[-1] + 1]
        self.warm_up_s = measured[0]
        self.timeline = {name: [it[name] or 0 for it in moments] for name in TIMELINE}

    def line(self) -> str:
        kept = asdict(self)
        kept["figures"] = {name: _short(value) for name, value in self.figures.items()}
        kept["timeline"] = {name: [*map(_short, values)] for name, values in self.timeline.items()}
        return json.dumps({key: kept[key] for key in kept if kept[key]}, separators=(",", ":"))

    def measured(self, name: str) -> list[float]:
        return self.timeline[name][self.warm_up_s :]

    def highest_rate(self) -> float:
        """Of a ramp. It is 0 if the ramp was overloaded from its start."""
        rate, late_seconds = 0.0, 0
        for sent, p99_ms in zip(self.measured("sent"), self.measured("p99_ms"), strict=True):
            if p99_ms <= P99_MS_MAX:
                rate, late_seconds = sent, 0
            elif (late_seconds := late_seconds + 1) == LATE_SECONDS:
                break
        return rate

    def ended_in_time(self) -> bool:
        return self.highest_rate() == self.timeline["sent"][-1]

    def most_served(self) -> float:
        served = self.timeline["reissued"]
        return max(sum(served[at : at + BEST_SECONDS]) for at in range(len(served))) / BEST_SECONDS


def load(name: str) -> list[Run]:
    runs = [Run(**json.loads(it)) for it in (REPORTS / f"{name}.jsonl").read_text().splitlines()]
    for run in runs:
        if run.figures.get("wrong_answers"):
            sys.exit(
                f"Seed {run.seed} in {name} had wrong answers, and the page says that none did."
            )
        run.figures = {name: float(value) for name, value in run.figures.items()}
        run.timeline = {name: [*map(float, values)] for name, values in run.timeline.items()}
    return runs


def grouped(runs: list[Run], key: Callable[[Run], Hashable]) -> list[list[Run]]:
    """In the order in which each key first appears."""
    return [[run for run in runs if key(run) == it] for it in dict.fromkeys(map(key, runs))]


def worker_series() -> list[list[Run]]:
    """A series is of one machine, and has one more worker in each run."""
    series: list[list[Run]] = []
    for run in load("each_worker"):
        if not series or int(run.row) != int(series[-1][-1].row) + 1:
            series.append([])
        series[-1].append(run)
    return series


def _short(value: float) -> float | str:
    """A report gives the largest float for a wait that never ended."""
    if value >= sys.float_info.max:
        return str(math.inf)
    return round(value) if value >= 100 or value == round(value) else float(f"{value:.6g}")


def _network(table: dict[str, Any]) -> str:
    words = {
        "round_trip_ms": "{} ms",
        "gateway_round_trip_ms": "gateways {} ms away",
        "tls": "TLS",
        "loss_percent": "{}% loss",
        "link_mbit_s": "{} Mbit/s",
    }
    return ", ".join(words[key].format(table[key]) for key in words if table.get(key)) or "no delay"
