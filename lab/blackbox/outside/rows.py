"""Rows on their way into the tables of tables.sql."""

import csv
import io
from collections import Counter, defaultdict
from pathlib import Path

import duckdb
from blake3 import blake3

SCHEMA = Path(__file__).with_name("tables.sql").read_text()


def short(key: bytes) -> str:
    return key[:16].hex()


def gist(*values: object) -> str:
    """Stands for values that need only be compared."""
    return short(blake3(repr(values).encode()).digest())


class Rows:
    """What one worker has found."""

    def __init__(self):
        self._tables = defaultdict(list)
        self._passed = Counter()

    def add(self, table: str, *row: object):
        self._tables[table].append(row)

    def verify(self, rule: tuple[str, str], holds: bool, where: object, cases: int = 1) -> bool:
        if holds:
            self._passed[rule] += cases
        else:
            self.add("verified", *rule, cases, where)
        return holds

    def as_csv(self) -> dict[str, str]:
        for rule, cases in self._passed.items():
            self.add("verified", *rule, cases, None)
        texts = {table: io.StringIO() for table in self._tables}
        for table, rows in self._tables.items():
            csv.writer(texts[table], lineterminator="\n").writerows(rows)
        return {table: text.getvalue() for table, text in texts.items()}


class Spool:
    """Gathers the workers' rows in a folder, and turns them into a database."""

    def __init__(self, folder: Path):
        self.folder = folder

    def add(self, texts: dict[str, str]):
        for table, text in texts.items():
            with (self.folder / f"{table}.csv").open("a") as file:
                file.write(text)

    def save(self, path: Path):
        path.unlink(missing_ok=True)
        with duckdb.connect(path) as database:
            database.execute("BEGIN")
            database.execute(SCHEMA)
            for file in self.folder.glob("*.csv"):
                options = "HEADER false, AUTO_DETECT false"
                database.execute(f"COPY {file.stem} FROM ? ({options})", [str(file)])
            database.execute("COMMIT")
