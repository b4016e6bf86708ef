"""What each chart in docs/charts shows."""

import csv
from collections.abc import Callable

from reports import P99_MS_MAX, ROOT, Series
from svg import BLUE, GREY, ORANGE, Line, Panel, chart


def versions(runs: list[Series]) -> str:
    newest_first = [it for it in reversed(runs) if it.table == "versions"]

    def lines(figure: str) -> list[Line]:
        return [
            Line([(it["sent"], it[figure] or 0) for it in report.measured], series.commit, colour)
            for series, colour in zip(newest_first, [BLUE, ORANGE, GREY], strict=False)
            for report in series.reports
        ]

    return chart(
        [
            Panel("p99, ms", "sent a second", lines("p99_ms"), P99_MS_MAX, 2 * P99_MS_MAX),
            Panel("Served a second", "sent a second", lines("reissued")),
        ]
    )


def long_ledger(_: list[Series]) -> str:
    rows = [*csv.DictReader((ROOT / "lab/memory/figures.csv").read_text().splitlines())]

    def panel(title: str, figure: str, limit: int, label: str) -> Panel:
        points = [(float(it["million_notes"]), float(it[figure])) for it in rows]
        return Panel(title, "million spent notes", [Line(points, label=label)], limit)

    # The limits are those of `long_history.toml`.
    return chart(
        [
            panel("Memory, MB", "rss_mb", 2048, "{:,.0f}"),
            panel("From a restart to service, s", "rejoin_s", 10, "{:.1f}"),
            panel("p99, ms", "p99_ms", P99_MS_MAX, "{:,.0f}"),
        ]
    )


CHARTS: dict[str, Callable[[list[Series]], str]] = {
    "versions": versions,
    "long-ledger": long_ledger,
}
