"""A record's folders and events, as docs/record.md describes them."""

import time
from collections.abc import Iterator
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

from . import amendments, proofs
from .federation import Federation
from .wire import U64, Reader, decode

CHUNK_BYTES = 4 << 20


class Kind(IntEnum):
    SPENT_BEFORE = 0
    SENT = 1
    OUTCOME = 2
    GAVE_UP = 3
    READ = 4
    FRAME_SENT = 5
    FRAME_RECEIVED = 6
    PROOF = 7
    CONVICTED = 8
    CHEATS = 9
    LOST_DISK = 10
    RESERVE_IN = 11
    RESERVE_OUT = 12
    CLOSING = 13
    CHEATS_BETWEEN = 14
    CALL = 15
    RESPONSE = 16
    FETCHED = 128
    HARMED_DISK = 129


class Event(NamedTuple):
    time_us: int
    kind: Kind
    fields: tuple
    raw: bytes


class Opening(NamedTuple):
    part: int
    parts: int
    position: int
    head: bytes
    outstanding: int


class Part:
    """One generator's folder."""

    def __init__(self, folder: Path):
        self.folder = folder
        self.federation = Federation((folder / "federation.json").read_bytes())
        self.amendments = []
        if (links := folder / "amendments.bin").exists():
            self.amendments += amendments.follow(self.federation, links.read_bytes())
        self.opening = decode(
            (folder / "opening.bin").read_bytes(),
            lambda r: Opening(r.number(2), r.number(2), r.number(8), r.take(32), r.number(8)),
        )

    def chunks(self, *suffixes: str) -> list[Path]:
        return sorted(path for path in self.folder.iterdir() if path.suffix in suffixes)


def parts(record: Path) -> list[Part]:
    found = [Part(opening.parent) for opening in sorted(record.rglob("opening.bin"))]
    if not found:
        raise FileNotFoundError(f"{record} holds no record")
    return found


def events(chunk: Path) -> Iterator[Event]:
    reader = Reader(chunk.read_bytes())
    while not reader.is_done():
        time_us, kind = reader.number(8), Kind(reader.number(1))
        start = reader.at
        fields = _FIELDS[kind](reader)
        yield Event(time_us, kind, fields, reader.data[start : reader.at])


def now_us() -> int:
    """A prober's clock. It is later than any time of a generator's."""
    return time.time_ns() // 1000


class Writer:
    """Adds a prober's events to a part. Use it in a `with`."""

    def __init__(self, part: Part, name: str, suffix: str):
        self.part, self.name, self.suffix = part, name, suffix
        self.buffer = bytearray()

    def add(self, kind: Kind, fields: bytes):
        self.buffer += U64(now_us()) + bytes([kind]) + fields
        if len(self.buffer) >= CHUNK_BYTES:
            self._flush()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._flush()

    def _flush(self):
        (self.part.folder / f"{self.name}-{now_us()}{self.suffix}").write_bytes(self.buffer)
        self.buffer.clear()


_FIELDS = {
    Kind.SPENT_BEFORE: lambda r: (r.arrays(32),),
    Kind.SENT: lambda r: (r.blob(), r.flag()),
    Kind.OUTCOME: lambda r: (r.outcome(), r.arrays(96)),
    Kind.GAVE_UP: lambda r: (r.take(32),),
    Kind.READ: lambda r: (r.number(8), r.many(lambda: (r.take(32), r.flag())), r.answers()),
    Kind.FRAME_SENT: lambda r: (r.number(1), r.blob()),
    Kind.FRAME_RECEIVED: lambda r: (r.number(1), r.blob()),
    Kind.PROOF: lambda r: (proofs.read(r),),
    Kind.CONVICTED: lambda r: (r.number(1),),
    Kind.CHEATS: lambda r: (r.number(1),),
    Kind.LOST_DISK: lambda r: (r.number(1),),
    Kind.RESERVE_IN: lambda r: (r.deposit(),),
    Kind.RESERVE_OUT: lambda r: (r.take(32), r.take(32), r.number(8)),
    Kind.CLOSING: lambda r: (r.attested(), r.number(8), r.number(8), r.number(8)),
    Kind.CHEATS_BETWEEN: lambda r: (r.number(1), r.number(8), r.number(8)),
    Kind.CALL: lambda r: (r.number(8), r.blob().decode(), r.blob()),
    Kind.RESPONSE: lambda r: (r.number(8), r.number(2) if r.flag() else None, r.blob()),
    Kind.FETCHED: lambda r: (r.number(8), r.blob().decode(), r.blob(), r.number(2), r.blob()),
    Kind.HARMED_DISK: lambda r: (r.number(1), r.number(8), r.number(8)),
}
