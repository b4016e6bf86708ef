"""Line charts, side by side, with axes that begin at zero."""

import math
from dataclasses import dataclass
from html import escape

BLUE, GREY, ORANGE, RED = "#16a", "#999", "#e90", "#b33"
PAGE_WIDTH, HEIGHT = 900, 275
LEFT, RIGHT_MARGIN, TOP, BOTTOM = 58, 28, 52, 225

Point = tuple[float, float]


@dataclass
class Line:
    points: list[Point]
    name: str = ""
    colour: str = BLUE
    # How to write each point's value above it, such as "{:.1f}".
    label: str = ""


@dataclass
class Panel:
    title: str
    x_title: str
    lines: list[Line]
    limit: float = 0
    # Higher values are drawn at this height.
    ceiling: float = math.inf


def chart(panels: list[Panel]) -> str:
    width = PAGE_WIDTH // len(panels)
    drawn = (
        f'<g transform="translate({width * place})">\n{_panel(panel, width)}\n</g>\n'
        for place, panel in enumerate(panels)
    )
    return (
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {PAGE_WIDTH} {HEIGHT}" '
        'font-family="sans-serif" font-size="12">\n'
        f'<rect width="100%" height="100%" fill="white"/>\n{"".join(drawn)}</svg>\n'
    )


def _panel(panel: Panel, width: int) -> str:
    right = width - RIGHT_MARGIN
    points = [(1.0, max(panel.limit, 1)), *(it for line in panel.lines for it in line.points)]
    x_ticks = _ticks(max(x for x, _ in points), (right - LEFT) // 52)
    y_ticks = _ticks(min(max(y for _, y in points), panel.ceiling), 5)

    def across(x: float) -> int:
        return round(LEFT + (right - LEFT) * x / x_ticks[-1])

    def up(y: float) -> int:
        return round(BOTTOM - (BOTTOM - TOP) * min(y, panel.ceiling) / y_ticks[-1])

    parts = [
        _text(LEFT, 18, panel.title, "start", 'font-weight="bold"'),
        _text((LEFT + right) // 2, BOTTOM + 38, panel.x_title),
        *(_text(across(x), BOTTOM + 18, f"{x:,}") for x in x_ticks),
        *(
            _text(LEFT - 6, up(y) + 4, "≥" * (y == panel.ceiling) + f"{y:,}", "end")
            for y in y_ticks
        ),
        *(f'<path d="M{LEFT} {up(y)}H{right}" stroke="#e4e4e4"/>' for y in y_ticks),
    ]
    legend = {line.name: line.colour for line in panel.lines if line.name}
    if panel.limit:
        legend["limit"] = RED
        parts.append(
            f'<path d="M{LEFT} {up(panel.limit)}H{right}" stroke="{RED}" stroke-dasharray="4"/>'
        )
    for place, (name, colour) in enumerate(legend.items()):
        parts.append(_text(LEFT + 90 * place, 37, f"— {name}", "start", f'fill="{colour}"'))
    for line in panel.lines:
        path = " ".join(f"{across(x)},{up(y)}" for x, y in line.points)
        parts.append(
            f'<polyline points="{path}" stroke="{line.colour}" stroke-width="1.5" fill="none"/>'
        )
        for x, y in line.points if line.label else []:
            parts.append(f'<circle cx="{across(x)}" cy="{up(y)}" r="3" fill="{line.colour}"/>')
            parts.append(_text(across(x), up(y) - 9, line.label.format(y)))
    return "\n".join(parts)


def _ticks(most: float, steps_max: int) -> range:
    """Round numbers, from 0 to the first that reaches `most`."""
    steps = (digit * 10**power for power in range(10) for digit in [1, 2, 5])
    step = next(it for it in steps if it * steps_max >= most)
    return range(0, math.ceil(most) + step, step)


def _text(x: int, y: int, words: str, anchor: str = "middle", style: str = 'fill="#222"') -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" {style}>{escape(words)}</text>'
