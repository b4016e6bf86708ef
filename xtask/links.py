"""Prints each reference to a document or a heading that does not exist, and fails if there is one.

It checks the relative links of every Markdown file, and in all other text the form in which
messages and comments cite a page: a heading in double quotes, "in" or "of", and the page's path.
"""

import os
import re
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
NOT_OURS = {".git", "node_modules", "target"}
SUFFIXES = (".md", ".py", ".rs", ".toml", ".ts", ".yml")
LINK = re.compile(r"\]\((?!\w+:)([^)#\s]*)(?:#([^)\s]+))?\)")
CITATION = re.compile(r'(?:"([^"\\]+)\\?" (?:in|of) `?)?\b(docs/[\w-]+\.md)')
# A line break inside a comment or a string, with the marks that continue it.
BREAK = re.compile(r"\\?\n\s*(?://[/!]?|#)? *")


def prose(page: Path) -> str:
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text())


def anchor(heading: str) -> str:
    return re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")


@cache
def anchors(page: Path) -> set[str]:
    counts = Counter(map(anchor, re.findall(r"(?m)^#+ (.*)", prose(page))))
    return {*counts, *(f"{name}-{n}" for name, count in counts.items() for n in range(1, count))}


def references(file: Path) -> Iterator[tuple[Path, str]]:
    if file.suffix == ".md":
        for path, name in LINK.findall(re.sub(r"`[^`\n]*`", "", prose(file))):
            yield (file.parent / path).resolve() if path else file, name
    else:
        for heading, path in CITATION.findall(BREAK.sub("", file.read_text())):
            yield ROOT / path, anchor(heading)


def sources() -> Iterator[Path]:
    for folder, folders, files in os.walk(ROOT):
        folders[:] = sorted(set(folders) - NOT_OURS)
        yield from (Path(folder, file) for file in sorted(files) if file.endswith(SUFFIXES))


def main() -> int:
    broken = [
        f"{file.relative_to(ROOT)}: there is no {os.path.relpath(target, ROOT)}#{name}".rstrip("#")
        for file in sources()
        for target, name in references(file)
        if not target.exists() or (name and target.suffix == ".md" and name not in anchors(target))
    ]
    for line in broken:
        print(line)
    return bool(broken)


if __name__ == "__main__":
    sys.exit(main())
