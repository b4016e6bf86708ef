"""Draws the tables and charts of the documents from the reports that `runs.toml` lists."""

import argparse
import lzma
import re
import sys
from pathlib import Path

import charts
import reports
import tables
from reports import ROOT

PAGES = ["README.md", "docs/benchmarks.md", "journal/runs/where-the-time-goes.md"]


def main() -> None:
    parser = argparse.ArgumentParser(prog="cargo xtask figures", description=__doc__)
    parser.add_argument("--check", action="store_true", help="write nothing, and fail if stale")
    parser.add_argument(
        "--add", nargs="+", type=Path, default=[], metavar="NAME.json", help="keep these reports"
    )
    given = parser.parse_args()
    for file in given.add:
        reports.keep(file)

    runs = reports.load()
    files = {page: tables.fill((ROOT / page).read_text("utf-8"), runs) for page in PAGES}
    for name in re.findall(r"\(charts/([\w-]+)\.svg\)", files["docs/benchmarks.md"]):
        files[f"docs/charts/{name}.svg"] = charts.CHARTS[name](runs)
    for name, text in files.items():
        if not given.check:
            (ROOT / name).write_text(text, "utf-8")
        elif (ROOT / name).read_text("utf-8") != text:
            sys.exit(f"{name} differs from the reports: run `cargo xtask figures`")


try:
    main()
except (OSError, ValueError, lzma.LZMAError) as error:
    sys.exit(f"cannot draw the figures: {error}")
