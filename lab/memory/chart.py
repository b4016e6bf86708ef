"""Draws docs/long-history.svg from figures.csv, whose rows `measure.sh mint` prints."""

import csv
from pathlib import Path

HERE = Path(__file__).parent
# Each panel's column, title, limit in long_history.toml, and digits after the point.
PANELS = [
    ("rss_mb", "Memory, MB", 2048, 0),
    ("rejoin_s", "From a restart to service, s", 10, 1),
    ("p99_ms", "p99, ms", 1000, 0),
]
WIDTH, TOP, BOTTOM = 280, 50, 200


def text(x: float, y: float, words: str, style: str = 'text-anchor="middle"') -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" {style}>{words}</text>'


def panel(rows: list[dict[str, str]], column: str, title: str, limit: int, digits: int) -> str:
    most = max(int(row["million_notes"]) for row in rows)
    parts = [
        text(20, 22, title, 'font-weight="bold"'),
        f'<path d="M20 {TOP}H260" stroke="#b33" stroke-dasharray="4"/>',
        text(260, TOP - 5, f"limit {limit:,}", 'text-anchor="end" fill="#b33"'),
        f'<path d="M20 {TOP}V{BOTTOM}H260" stroke="#888" fill="none"/>',
        text(12, BOTTOM + 4, "0"),
        text(140, BOTTOM + 34, "million spent notes"),
    ]
    points = []
    for row in rows:
        notes, value = int(row["million_notes"]), float(row[column])
        x, y = 20 + 220 * notes / most, BOTTOM - (BOTTOM - TOP) * value / limit
        points.append(f"{x:.0f},{y:.0f}")
        parts.append(f'<circle cx="{x:.0f}" cy="{y:.0f}" r="3" fill="#16a"/>')
        parts += [text(x, y - 12, f"{value:,.{digits}f}"), text(x, BOTTOM + 16, f"{notes:,}")]
    parts.append(f'<polyline points="{" ".join(points)}" stroke="#16a" fill="none"/>')
    return "\n".join(parts)


def main() -> None:
    rows = list(csv.DictReader((HERE / "figures.csv").read_text().splitlines()))
    panels = "".join(
        f'<g transform="translate({WIDTH * place})">\n{panel(rows, *about)}\n</g>\n'
        for place, about in enumerate(PANELS)
    )
    (HERE / "../../docs/long-history.svg").write_text(
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH * len(PANELS)} 245" '
        'font-family="sans-serif" font-size="12">\n'
        f'<rect width="100%" height="100%" fill="white"/>\n{panels}</svg>\n'
    )


if __name__ == "__main__":
    main()
