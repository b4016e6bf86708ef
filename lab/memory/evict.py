"""Drops the segments and the index below a folder from the page cache, until it is stopped."""

import contextlib
import os
import sys
import time
from pathlib import Path


def evict(folder: Path) -> None:
    """Guardians on one machine share files by hard links, so each is dropped once."""
    seen: set[int] = set()
    for parent, _, names in os.walk(folder):
        kind = Path(parent)
        if kind.name not in ("segments", "index", "outlines") or kind.parent.name == "preload":
            continue
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                path = kind / name
                if (inode := path.stat().st_ino) not in seen:
                    seen.add(inode)
                    with path.open("rb") as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


if __name__ == "__main__":
    while True:
        evict(Path(sys.argv[1]))
        time.sleep(0.5)
