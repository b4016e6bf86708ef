"""What stands between `<!-- figures NAME [REPORT] -->` and `<!-- end -->` in a page."""

import math
import re
from collections.abc import Callable, Iterable, Iterator
from statistics import median

from reports import Json, Report, Series

# Each cell, under its column's heading.
Row = dict[str, str]

CURVE_JOBS = ["1", "20", "100"]
CAUSES_SHOWN = 6


def fill(page: str, runs: list[Series]) -> str:
    def markdown(found: re.Match[str]) -> str:
        name, *report = found[1].split()
        rows = OF_REPORT[name](Report(*report).breakdown()) if report else OF_RUNS[name](runs)
        return f"<!-- figures {found[1]} -->\n\n{_table([*rows])}\n<!-- end -->"

    return re.sub(r"(?s)<!-- figures (.*?) -->.*?<!-- end -->", markdown, page)


def headline(runs: list[Series]) -> Iterator[Row]:
    for series in (it for it in runs if it.is_headline):
        if series.table == "steady":
            rate = _rate(median(it.json["requests_per_s"] for it in series.reports))
            what = f"Median and slowest 1% at {rate} a second, {series.row}"
            waits = (f"{_ms(it, 'p50_ms')} and {_ms(it, 'p99_ms')} ms" for it in series.reports)
            measured, limit = "; ".join(waits), f"{_floor(series)} ms"
        else:
            what = f"Reissues a second with the slowest 1% under a second, {series.row}"
            measured, limit = _each(series, _ceiling), _rate(series.most_per_s())
        cells = {"What": what, "Measured, in each run": f"**{measured}**", "Limit": limit}
        yield cells | {"Stolen, %": _stolen(series)}


def ramps(table: str, runs: list[Series]) -> Iterator[Row]:
    for series in (it for it in runs if it.table == table):
        guardian_us = median(it.guardian_us() for it in series.reports)
        yield {
            "run": _run(series),
            "ceiling": f"**{_each(series, _ceiling)}**",
            "most served": _each(series, lambda it: _rate(it.most_served())),
            "roofline": _rate(series.most_per_s()),
            "guardian's µs (least)": f"{guardian_us:,.0f} ({series.least_us():.0f})",
            "stolen, %": _stolen(series),
            "setup": _setup(series),
        }


def steady(runs: list[Series]) -> Iterator[Row]:
    for series in (it for it in runs if it.table == "steady"):
        yield {
            "run": _run(series),
            "a second": _rate(median(it.json["requests_per_s"] for it in series.reports)),
            "roofline": _rate(series.most_per_s()),
            "p50, ms": _each(series, lambda it: _ms(it, "p50_ms")),
            "p99, ms": _each(series, lambda it: _ms(it, "p99_ms")),
            "floor": _floor(series),
            "served, %": _each(series, lambda it: f"{math.floor(it.json['served'] * 1e4) / 100:g}"),
            "result": _each(series, lambda it: "passed" if it.json["passed"] else "**failed**"),
            "stolen, %": _stolen(series),
            "setup": _setup(series),
        }


def setups(runs: list[Series]) -> Iterator[Row]:
    for setup in sorted({it.setup.name: it.setup for it in runs}.values(), key=lambda it: it.name):
        yield {"setup": setup.name, "machines": setup.machines, "network": setup.network}


def curves(runs: list[Series]) -> Iterator[Row]:
    """A column for each file of the example `requests`, under the first setup that has it."""
    rows: dict[str, Row] = {}
    files = {it.setup.curves: it.setup for it in reversed(runs)}
    for setup in sorted(files.values(), key=lambda it: it.name):
        title, *lines = setup.curve_lines()
        heading = f"setup {setup.name}, {title.split(':')[0].split()[-1]}"
        sizes = lines[0][28:].split()
        for line in lines[1:]:
            name, times = line[:28].strip(), [float(it) for it in line[28:].split()]
            shown = [times[sizes.index(it)] for it in CURVE_JOBS] if times[1:] else times
            rows.setdefault(name, {"µs": name})[heading] = " / ".join(map(_whole, shown))
    return iter(rows.values())


def steps(breakdown: Json) -> Iterator[Row]:
    traced = breakdown["steps"]
    excess_ms = traced["slowest"]["excess_ms_by_step"]
    title = f"ms, at {_rate(breakdown['window_reissues_per_s'])} a second"
    for span in [*traced["each"], traced["all"]]:
        cells = {title: span["step"]}
        cells |= {it: _whole(span[f"{it}_ms"]) for it in ["floor", "p50", "p90", "p99"]}
        excess = excess_ms.get(span["step"], traced["slowest"]["excess_ms"])
        cells["slowest 1% lose"] = _whole(excess)
        yield {key: f"**{it}**" for key, it in cells.items()} if span is traced["all"] else cells


def guardians(breakdown: Json) -> Iterator[Row]:
    columns = {"floor": "floor", "half": "half", "90%": "ninety_percent", "last": "last"}
    for it in breakdown["steps"]["guardians"]:
        yield {
            "ms until a guardian": it["step"],
            "how many": f"{it['count']:.1f}",
            **{heading: _whole(it[f"{key}_ms"]) for heading, key in columns.items()},
            "last, p99": _whole(it["last_p99_ms"]),
            "mostly last": f"{it['mostly_last']} ({it['mostly_last_percent']:.0f}%)",
        }


def machines(breakdown: Json) -> Iterator[Row]:
    """Each guardian's machine, and the mean of those of each other role."""
    roles: dict[str, list[Json]] = {}
    for machine in breakdown["machines"]:
        part = machine["parts"][-1]
        role = part if part.startswith("guardian") else part.split("-")[0]
        roles.setdefault(role, []).append(machine)
    shares = ["computing", "kernel", "others", "disk_wait", "stolen", "idle"]
    columns = {f"{it.replace('_', ' ')}, %": (it, 0) for it in shares} | {
        "threads waiting": ("waiting_threads", 1),
        "sent, Mbit/s": ("sent_mbit_s", 0),
        "disk busy, %": ("disk_busy", 0),
        "fsync, ms": ("fsync_ms", 1),
    }
    for role, alike in roles.items():
        yield {"machine": f"{len(alike)} {role}s" if alike[1:] else role} | {
            heading: f"{sum(it[key] for it in alike) / len(alike):.{decimals}f}"
            for heading, (key, decimals) in columns.items()
        }


def slowest(breakdown: Json) -> Iterator[Row]:
    tail = breakdown["steps"]["slowest"]
    for cause in tail["causes"][:CAUSES_SHOWN]:
        load = cause["machine"]
        yield {
            "the slowest 1% lost most at": cause["step"],
            "waiting for": cause["part"],
            f"requests, of {tail['requests']}": str(cause["requests"]),
            "ms over the median": _whole(cause["excess_ms"]),
            "its busy, %": _whole(load and load["computing"] + load["kernel"] + load["others"]),
            "stolen, %": _whole(load and load["stolen"]),
            "fault": cause["fault"] or "",
        }


def _table(rows: list[Row]) -> str:
    """It leaves out a column with nothing in it."""
    columns = dict.fromkeys(heading for row in rows for heading in row)
    headings = [it for it in columns if any(row.get(it) for row in rows)]
    cells: Iterable[list[str]] = ([row.get(it, "") for it in headings] for row in rows)
    return "".join(f"| {' | '.join(it)} |\n" for it in [headings, ["---"] * len(headings), *cells])


def _run(series: Series) -> str:
    return f"[{series.row}](../{series.workload})"


def _setup(series: Series) -> str:
    return f"{series.setup.name}, `{series.commit}`"


def _each(series: Series, cell: Callable[[Report], str]) -> str:
    return "; ".join(map(cell, series.reports))


def _ceiling(report: Report) -> str:
    rate, is_reached = report.ceiling()
    ceiling = "none" if rate is None else "over " * (not is_reached) + _rate(rate)
    return ceiling + "†" * (not report.json["passed"])


def _stolen(series: Series) -> str:
    return "; ".join(filter(None, (_whole(it.stolen()) for it in series.reports)))


def _floor(series: Series) -> str:
    traced = series.reports[0].json.get("steps")
    return _whole(traced and traced["all"]["floor_ms"])


def _ms(report: Report, figure: str) -> str:
    return "unanswered" if report.json[figure] == math.inf else _whole(report.json[figure])


def _rate(per_s: float) -> str:
    return _whole(round(per_s, -2) if per_s >= 1000 else per_s)


def _whole(value: float | None) -> str:
    return "" if value is None else f"{round(value):,}"


OF_RUNS: dict[str, Callable[[list[Series]], Iterator[Row]]] = {
    "headline": headline,
    "ramps": lambda runs: ramps("ramps", runs),
    "versions": lambda runs: ramps("versions", runs),
    "steady": steady,
    "setups": setups,
    "curves": curves,
}
OF_REPORT: dict[str, Callable[[Json], Iterator[Row]]] = {
    it.__name__: it for it in [steps, guardians, machines, slowest]
}
