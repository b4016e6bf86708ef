"""Prints each circle of imports among the top-level modules of a crate, and fails if there is one.

A name that the crate's root re-exports counts as its module's. What the root itself defines is
left out, and so are tests and comments.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

Graph = dict[str, set[str]]

# These crates still have circles, which are counted but do not fail. The list may only shrink.
TANGLED = {"protocol", "reserve-server", "wallet"}


def code(file: Path) -> str:
    text = re.split(r"(?m)^#\[cfg\(test\)\]\n.*\bmod \w+ \{", file.read_text())[0]
    return re.sub(r"//.*", "", text)


def heads(text: str, prefix: str) -> Iterator[str]:
    """The first name after `prefix::` in each path, and in each branch of a `{}` that follows."""
    for found in re.finditer(rf"(?<![\w:]){prefix}::(\w+|\{{[^;]*)", text):
        branches = found[1].removeprefix("{")
        while (flat := re.sub(r"\{[^{}]*\}", "", branches)) != branches:
            branches = flat
        yield from re.findall(r"(?:^|,)\s*(\w+)", branches.split("}")[0])


def imports(source: Path) -> Graph:
    roots = [it for it in (source / "lib.rs", source / "main.rs") if it.exists()]
    root = "".join(map(code, roots))
    homes = {name: name for name in re.findall(r"\bmod (\w+);", root)}
    for module, names in re.findall(r"\buse (?:crate::|self::)?(\w+)::([^;]*);", root):
        if module in homes:
            homes = dict.fromkeys(re.findall(r"\w+", names), module) | homes
    graph: Graph = {}
    for file in sorted(source.rglob("*.rs")):
        path = [it for it in file.relative_to(source).with_suffix("").parts if it != "mod"]
        if file in roots or any("test" in it or it == "fixtures" for it in path):
            continue
        names = set(heads(code(file), "(?:crate|" + "::".join(["super"] * len(path)) + ")"))
        graph.setdefault(path[0], set()).update(homes[it] for it in names if it in homes)
    return {module: used - {module} for module, used in graph.items()}


def shortest_circle(graph: Graph, start: str) -> list[str]:
    """The modules on the shortest way from `start` back to it, if there is one."""
    ways, seen = [[start]], {start}
    for way in ways:
        for module in sorted(graph.get(way[-1], ())):
            if module == start:
                return way
            if module not in seen:
                seen.add(module)
                ways.append([*way, module])
    return []


def main() -> int:
    failed = False
    for source in sorted(Path(__file__).parent.parent.glob("crates/*/src")):
        crate, graph = source.parent.name, imports(source)
        circles = {frozenset(way): way for it in graph if (way := shortest_circle(graph, it))}
        if crate in TANGLED:
            print(f"{crate} still has {len(circles)} circles of imports")
            continue
        for way in circles.values():
            print(f"{crate} has a circle of imports: {' -> '.join([*way, way[0]])}")
            failed = True
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
