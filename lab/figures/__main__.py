"""Draws the tables and charts of docs/benchmarks.md from lab/figures/reports."""

import argparse
import sys
import tempfile
from pathlib import Path

import charts
import measure
import tables
from runs import REPORTS, ROOT, Run

PAGE = ROOT / "docs/benchmarks.md"
SET_OF = {name: kept_in for kept_in, names in measure.SETS.items() for name in names}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 lab/figures", description=__doc__)
    parser.add_argument("--check", action="store_true", help="only fail if any is out of date")
    commands = parser.add_subparsers(dest="action")

    measuring = commands.add_parser("measure", help="measure here, and add to the reports")
    measuring.add_argument("names", nargs="+", choices=SET_OF, metavar="NAME", help="%(choices)s")
    measuring.add_argument("--commit", required=True, help="what target/release was built from")
    measuring.add_argument("--work-dir", help="where the data goes [default: the temporary folder]")

    trimming = commands.add_parser("trim", help="print a benchmark's report as a line to keep")
    trimming.add_argument("report", type=Path, help="what `--report` wrote")
    trimming.add_argument("--workload", type=Path, required=True, help="the file that was run")
    trimming.add_argument("--commit", required=True)
    trimming.add_argument("--machines", required=True)
    trimming.add_argument("--row", default="", help="[default: the workload's name]")
    trimming.add_argument("--network", default="", help="[default: the workload's]")
    trimming.add_argument("--curve", default="", help="for a version that does not report it")
    trimming.add_argument("--command", default="harbormint-lab bench --real-network")

    given = parser.parse_args()
    if given.action == "trim":
        run = Run(
            given.row, given.commit, given.machines, given.command, given.network, given.curve
        )
        run.take_report(given.report, given.workload)
        print(run.line())
    elif given.action == "measure":
        for name in given.names:
            measure_and_keep(name, given.commit, given.work_dir)
    else:
        draw(given.check)


def measure_and_keep(name: str, commit: str, work_dir: str | None) -> None:
    stolen_before, used_before = measure.stolen_and_used_ticks()
    with tempfile.TemporaryDirectory(dir=work_dir) as folder:
        run = measure.SETS[SET_OF[name]][name](measure.Bench(commit, Path(folder).resolve()))
    stolen, used = measure.stolen_and_used_ticks()
    stolen, used = stolen - stolen_before, used - used_before
    run.figures["stolen_percent"] = round(100 * stolen / (stolen + used))
    print(run.line())
    with (REPORTS / f"{SET_OF[name]}.jsonl").open("a") as file:
        print(run.line(), file=file)


def draw(only_check: bool) -> None:
    files = {PAGE: tables.fill(PAGE.read_text("utf-8"))}
    files |= {PAGE.parent / f"charts/{name}.svg": chart() for name, chart in charts.CHARTS.items()}
    for path, text in files.items():
        if not only_check:
            path.write_text(text, "utf-8")
        elif path.read_text("utf-8") != text:
            sys.exit(f"{path} differs from the reports: run `python3 lab/figures`")


main()
