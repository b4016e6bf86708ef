"""What each chart in docs/charts shows."""

from collections.abc import Callable

from runs import FIRST_RELEASE, P99_MS_MAX, Run, grouped, load, worker_series
from svg import BLUE, GREY, Line, Panel, chart


def ramps() -> str:
    def line(run: Run) -> Line:
        points = list(zip(run.measured("sent"), run.measured("p99_ms"), strict=True))
        is_release = run.commit == FIRST_RELEASE
        return Line(points, FIRST_RELEASE, GREY) if is_release else Line(points, "today")

    return chart(
        [
            Panel(f"p99, ms: {runs[0].row}", "sent a second", [*map(line, runs)], P99_MS_MAX, 2000)
            for runs in grouped(load("ramps"), lambda run: run.row)
            if any(run.commit == FIRST_RELEASE for run in runs)
        ]
    )


def overload() -> str:
    timeline = [run for run in load("cluster") if run.row == "overload"][-1].timeline

    def line(figure: str, name: str = "", colour: str = BLUE) -> Line:
        return Line([*enumerate(timeline[figure])], name, colour)

    flow = [line("sent", "sent", GREY), line("reissued", "served")]
    return chart(
        [
            Panel("Reissues a second", "seconds", flow),
            Panel("p99 of those sent then, ms", "seconds", [line("p99_ms")], P99_MS_MAX, 5000),
        ]
    )


def workers() -> str:
    *earlier, last = (
        [(float(run.row), run.highest_rate()) for run in runs] for runs in worker_series()
    )
    lines = [*(Line(it, "earlier", GREY, " ") for it in earlier), Line(last, "latest", label=" ")]
    x_title = "workers of one core, beside each guardian's one core"
    return chart([Panel("Reissues a second with a p99 under 1 s, in each series", x_title, lines)])


def long_history() -> str:
    def panel(title: str, figure: str, limit: int, label: str) -> Panel:
        points = [(run.figures["million_notes"], run.figures[figure]) for run in load("ledger")]
        return Panel(title, "million spent notes", [Line(sorted(points), label=label)], limit)

    # The limits are those of `long_history.toml`.
    return chart(
        [
            panel("Memory, MB", "guardian_rss_mb", 2048, "{:,.0f}"),
            panel("From a restart to service, s", "rejoin_s", 10, "{:.1f}"),
            panel("p99, ms", "p99_ms", P99_MS_MAX, "{:,.0f}"),
        ]
    )


CHARTS: dict[str, Callable[[], str]] = {
    "ramps": ramps,
    "overload": overload,
    "workers": workers,
    "long-history": long_history,
}
