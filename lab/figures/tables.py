"""The tables of the page. Each stands between `<!-- table NAME -->` and `<!-- end -->`."""

import math
import re
from collections.abc import Callable, Iterator
from functools import partial
from statistics import median

import roofline
from runs import FIRST_RELEASE, FIRST_VERSION, REPORTS, Run, grouped, load, worker_series

# Each cell, under its column's heading.
Row = dict[str, str]

CURVES = {"avx512-ifma": "IFMA", "avx2": "AVX2"}
CORES_PER_MACHINE = 8
# How many times the first release's rate each ramp should reach.
RATIO_TARGETS = {"all seven up": 2, "two killed": 1.6, "AVX2 alone": 3, "AVX2 alone on Zen 4": 3}
DEAD_GUARDIANS = {"two killed": 2}
# Steady workloads in which no guardian fails.
COSTED = ["top_rate", "scale_out", "peak", "one_machine"]


class Setups:
    """Numbers each combination of commit, machines and network, in the order of the page."""

    def __init__(self) -> None:
        self.seen: list[Row] = []
        self.current = (REPORTS / "current.txt").read_text().split()

    def of(self, runs: list[Run]) -> str:
        marks = []
        for run in runs:
            setup = {"commit": f"`{run.commit}`", "machines": run.machines}
            setup["network"] = "" if run.machines.startswith("one machine") else run.network
            if setup not in self.seen:
                self.seen.append(setup)
            is_outdated = run.commit not in [*self.current, FIRST_RELEASE, FIRST_VERSION]
            marks.append(f"[{self.seen.index(setup) + 1}](#setups)" + "†" * is_outdated)
        return ", ".join(dict.fromkeys(marks))

    def table(self) -> Iterator[Row]:
        return ({"setup": str(index + 1), **setup} for index, setup in enumerate(self.seen))


def fill(page: str) -> str:
    setups = Setups()

    def markdown(found: re.Match[str]) -> str:
        rows = list(TABLES[found[1]](setups))
        headings = [it for it in (rows[0] if rows else []) if any(row[it] for row in rows)]
        lines = [headings, ["---"] * len(headings), *([row[it] for it in headings] for row in rows)]
        table = "".join(f"| {' | '.join(cells)} |\n" for cells in lines)
        return f"<!-- table {found[1]} -->\n{table}<!-- end -->"

    return re.sub(r"(?s)<!-- table (\w+) -->.*?<!-- end -->", markdown, page)


def ramps(setups: Setups) -> Iterator[Row]:
    for case in grouped(load("ramps"), lambda run: run.row):
        name = case[0].row
        released = [run.highest_rate() for run in case if run.commit == FIRST_RELEASE]
        workers = int(name.split()[0]) if "workers each" in name else 0
        case.sort(key=lambda run: run.commit != FIRST_RELEASE)
        for runs in grouped(case, lambda run: run.commit):
            is_release, verdict = runs[0].commit == FIRST_RELEASE, ""
            if released and not is_release:
                ratio, target = (
                    median(map(Run.highest_rate, runs)) / median(released),
                    RATIO_TARGETS[name],
                )
                verdict = f"**{ratio:.2f}** ({target}{': **missed**' * (ratio < target)})"
            least_us = roofline.guardian_us(runs[0], DEAD_GUARDIANS.get(name, 0))
            most = least_us and round(1e6 * CORES_PER_MACHINE * (1 + workers) / least_us, -3)
            yield {
                "reissues a second": name + f", `{FIRST_RELEASE}`" * is_release,
                **_ramp_cells(runs),
                "ratio of medians (target)": verdict,
                "roofline": _number(most),
                "setup": setups.of(runs),
            }


def versions(setups: Setups) -> Iterator[Row]:
    for runs in grouped(load("versions"), lambda run: run.commit):
        yield {
            "version": f"`{runs[0].commit}`",
            "field": _curve(runs[0]),
            **_ramp_cells(runs),
            "a guardian, µs": _each(runs, "guardian_us"),
            "roofline": _number(roofline.guardian_us(runs[0])),
            "gateways, µs": _each(runs, "gateway_us"),
            "stolen, %": _each(runs, "stolen_percent"),
            "setup": setups.of(runs),
        }


def each_worker(setups: Setups) -> Iterator[Row]:
    for number, runs in enumerate(worker_series(), start=1):
        for before, run in zip([None, *runs], runs, strict=False):
            least_us = roofline.guardian_us(run)
            yield {
                "series": "" if before else str(number),
                "workers": run.row,
                **_ramp_cells([run]),
                "added": _rate(run.highest_rate() - before.highest_rate()) if before else "",
                "roofline": _number(least_us and round(1e6 * (1 + int(run.row)) / least_us, -2)),
                "stolen, %": _each([run], "stolen_percent"),
                "setup": setups.of([run]),
            }


def workloads(name: str, setups: Setups) -> Iterator[Row]:
    has_own_network = name == "one_machine"
    for run in sum(grouped(load(name), lambda run: run.row), []):
        figures = run.figures
        allowed = f" ({_number(figures['p99_ms_max'])})" if "p99_ms_max" in figures else ""
        yield {
            "workload": f"`{run.row}`" + ", cold" * run.command.startswith("COLD=1"),
            "network": run.network * has_own_network,
            "field": _curve(run),
            "a second": _offered(run),
            "p50, ms": _number(figures["p50_ms"]),
            "p99, ms (allowed)": _number(figures["p99_ms"]) + allowed,
            "served": f"{math.floor(figures['served'] * 1e5) / 1e3:g}%",
            "result": _result(run),
            "largest guardian, MB": _number(figures["guardian_rss_mb"]),
            "stolen, %": _number(figures.get("stolen_percent")),
            "setup": setups.of([run]),
        }


def cost(setups: Setups) -> Iterator[Row]:
    steady = [run for run in load("cluster") + load("one_machine") if run.row in COSTED]
    for runs in grouped(steady, lambda run: (run.row, run.curve, _offered(run))):
        yield {
            "workload": f"`{runs[0].row}` at {_offered(runs[0])}, {_curve(runs[0])}",
            "busiest guardian, µs": _each(runs, "guardian_us"),
            "its roofline": _number(roofline.guardian_us(runs[0])),
            "gateways, µs": _each(runs, "gateway_us"),
            "their roofline": _number(roofline.gateway_us(runs[0])),
            "whole mint, µs": _each(runs, "mint_us"),
            "bytes sent": _each(runs, "mint_bytes"),
            "setup": setups.of(runs),
        }


def curves(setups: Setups) -> Iterator[Row]:
    steps = {
        "5 notes": "notes",
        "with hints": "notes with hints",
        "6 witnesses": "witnesses",
        "signing 8 outputs": "check and sign",
        "a gateway": "gateway, divided shares",
        "with plain shares": "gateway, plain shares",
    }
    for runs in grouped(load("curves"), lambda run: (run.curve, roofline.processor(run))):
        middle = {name: median(run.figures[name] for run in runs) for name in runs[0].figures}
        yield {
            "field": f"{_curve(runs[0])}, on {roofline.processor(runs[0])}",
            **{
                heading: " / ".join(_number(middle[f"{step}/{size}"]) for size in [1, 20, 100])
                for heading, step in steps.items()
            },
            "whole jobs": _number(middle["whole jobs"]),
            "runs": str(len(runs)),
            "setup": setups.of(runs),
        }


def ledger(setups: Setups) -> Iterator[Row]:
    for runs in grouped(load("ledger"), lambda run: run.figures["million_notes"]):
        yield {
            "million spent notes": _number(runs[0].figures["million_notes"]),
            "pages read for a request": _each(runs, "guardian_page_reads_per_request", decimals=2),
            "result": "; ".join(map(_verdict, runs)),
            "stolen, %": _each(runs, "stolen_percent"),
            "setup": setups.of(runs),
        }


def part(name: str, columns: list[tuple[str, str, float, int]], setups: Setups) -> Iterator[Row]:
    """A column is its heading, its figure, a factor for its unit, and its decimal places."""
    for runs in grouped([run for run in load("parts") if run.row == name], lambda run: run.commit):
        cells = {column[0]: _each(runs, *column[1:]) for column in columns}
        yield {"command": f"`{runs[0].command}`", **cells, "setup": setups.of(runs)}


def _ramp_cells(runs: list[Run]) -> Row:
    first, last = (median(run.measured("sent")[at] for run in runs) for at in [0, -1])
    rates = ("over " * run.ended_in_time() + _rate(run.highest_rate()) for run in runs)
    return {
        "ramp": f"{_rate(first, digits=2)} to {_rate(last, digits=2)}",
        "highest rate": "; ".join("none" if rate == "0" else rate for rate in rates),
        "most served over 5 s": "; ".join(_rate(run.most_served()) for run in runs),
        "runs with a late generator": _number(sum(map(_generator_was_late, runs)) or None),
    }


def _generator_was_late(run: Run) -> bool:
    return any("the generator fell behind" in failure for failure in run.failures)


def _verdict(run: Run) -> str:
    return f"**failed:** {'; '.join(run.failures)}" if run.failures else "passed"


def _result(run: Run) -> str:
    notes = {
        "rejoin_s": "back in {:.1f} s",
        "burst_reissues_per_s": "{:,.0f} a second in the burst",
        "recovery_s": "recovered in {:.0f} s",
    }
    verdict = _verdict(run)
    known = (it for it in notes if run.figures.get(it, math.inf) < math.inf and it not in verdict)
    return "; ".join([verdict, *(notes[it].format(run.figures[it]) for it in known)])


def _each(runs: list[Run], figure: str, factor: float = 1, decimals: int = 0) -> str:
    values = (run.figures[figure] for run in runs if figure in run.figures)
    return "; ".join(_number(value * factor, decimals) for value in values)


def _number(value: float | None, decimals: int = 0) -> str:
    if value is None:
        return ""
    return "unanswered" if value == math.inf else f"{value:,.{decimals}f}"


def _rate(value: float, digits: int = 3) -> str:
    return _number(float(f"{value:.{digits}g}"))


def _offered(run: Run) -> str:
    """Rounded so as to hide the chance in the arrivals."""
    rate = run.figures["requests_per_s"]
    return _rate(rate, digits=3 if rate > 10_000 else 2)


def _curve(run: Run) -> str:
    return CURVES.get(run.curve, run.curve)


_GB_A_DAY = 86_400 / 1e9
_CORE = [
    ("served a second", "served_per_s", 1.0, 0),
    ("p99, ms", "p99_ms", 1, 0),
    ("a guardian, µs", "guardian_us", 1, 0),
    ("stolen, %", "stolen_percent", 1, 0),
]
_STORE = [
    ("segments, GB", "segments_gb", 1.0, 0),
    ("requests a second", "requests_per_s", 1, 0),
    ("reads a second", "reads_per_s", 1, 0),
]
_IDLE = [
    ("% of a core", "cores", 100.0, 2),
    ("written, GB a day", "written_per_s", _GB_A_DAY, 2),
    ("sent, GB a day", "sent_per_s", _GB_A_DAY, 2),
]
TABLES: dict[str, Callable[[Setups], Iterator[Row]]] = {
    "ramps": ramps,
    "cluster": partial(workloads, "cluster"),
    "one_machine": partial(workloads, "one_machine"),
    "cost": cost,
    "versions": versions,
    "each_worker": each_worker,
    "ledger": ledger,
    "curves": curves,
    "core": partial(part, "core", _CORE),
    "store": partial(part, "store", _STORE),
    "idle": partial(part, "idle", _IDLE),
    "setups": Setups.table,
}
