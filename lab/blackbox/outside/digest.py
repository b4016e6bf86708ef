"""Boils the parts of a record that are on this machine down to one file."""

import os
import secrets
import tempfile
from concurrent.futures import Executor, ProcessPoolExecutor
from functools import cache, partial
from multiprocessing import get_context
from pathlib import Path

from . import record, sample
from .chunk import Chunk
from .record import Part
from .rows import Rows, Spool
from .sample import Sample


def digest(folder: Path, into: Path, one_in: int, pool: Executor):
    with tempfile.TemporaryDirectory(dir=into.parent) as scratch:
        spool = Spool(Path(scratch))
        for part in record.parts(folder):
            spool.add(_opening(part))
            drawn = Sample(one_in, secrets.token_bytes(32))
            chunks = part.chunks(".events", ".probe", ".watch")
            for texts, found in pool.map(partial(_chunk, one_in, drawn.salt), chunks):
                spool.add(texts)
                drawn.merge(found)
            for texts in pool.map(partial(_verify, part.folder), drawn.batches()):
                spool.add(texts)
        spool.save(into)


def processes(per_core: int) -> ProcessPoolExecutor:
    # Not forked, because the database's library has threads.
    return ProcessPoolExecutor(per_core * len(os.sched_getaffinity(0)), get_context("spawn"))


def _opening(part: Part) -> dict[str, str]:
    rows, (number, parts, position, head, outstanding) = Rows(), part.opening
    guardians = part.federation.n, part.federation.f
    keyset = next(iter(part.federation.keysets))
    terms = keyset.hex(), part.federation.file["charter"]["epochs"]["blocks_max"]
    rows.add("openings", number, parts, *guardians, position, head.hex(), outstanding, *terms)
    for link, (id, activates, retires, seats) in enumerate(part.amendments):
        rows.add("amendments", link, id.hex(), seats)
        for keyset in activates + retires:
            rows.add("keyset_changes", link, keyset.hex(), keyset in retires)
    return rows.as_csv()


def _chunk(one_in: int, salt: bytes, path: Path) -> tuple[dict[str, str], Sample]:
    chunk = Chunk(_part(path.parent), path, Sample(one_in, salt))
    chunk.digest()
    return chunk.rows.as_csv(), chunk.sample


def _verify(folder: Path, batch: list[sample.Case]) -> dict[str, str]:
    return sample.verify(_part(folder).federation, batch).as_csv()


_part = cache(Part)
