"""Holds the digests of all generators against the rules together."""

import re
from pathlib import Path
from typing import NamedTuple

import duckdb

from . import chain
from .rows import SCHEMA

EXAMPLES_MAX = 5

FIGURES = """
SELECT (SELECT count(DISTINCT body) FROM sent) AS "requests sent",
       (SELECT count(*) FROM accepted) AS "accepted",
       (SELECT count(DISTINCT id) FROM refusals) AS "refused",
       (SELECT count(DISTINCT body) FROM sent WHERE flaw IS NOT NULL) AS "invalid",
       (SELECT count(*) FROM responses WHERE status >= 500) AS "calls told to try again",
       (SELECT count(*) FROM responses WHERE error = 303) AS "of these, for want of room",
       (SELECT max(payouts - (position::HUGEINT - explained)) FROM counted WHERE position > 0)
           AS "most payouts waiting",
       (SELECT list(DISTINCT guardian ORDER BY guardian) FROM cheats) AS "made to cheat",
       (SELECT list(DISTINCT guardian ORDER BY guardian) FROM accused) AS "accused",
       (SELECT histogram(guardian) FROM lost_disks) AS "times that a disk was lost",
       (SELECT histogram(guardian) FROM (
           FROM statuses WINDOW own AS (PARTITION BY guardian ORDER BY us) QUALIFY lost_disk
           AND (NOT lag(lost_disk, 1, false) OVER own OR height < lag(height) OVER own)))
           AS "times seen to notice that",
       (SELECT count(DISTINCT epoch) FROM checkpoints) AS "checkpoints",
       (SELECT histogram(guardian) FROM absences) AS "times seen to go away"
"""


class Verdict(NamedTuple):
    promise: str
    rule: str
    cases: int
    breaches: int
    examples: list[str]

    def __str__(self) -> str:
        word = "BROKEN" if self.breaches else "kept" if self.cases else "no case"
        lines = [f"{word:8}{self.promise:>10}  {self.cases:>11,}  {self.rule}"]
        lines += [f"{'':33}{self.breaches:,} times, such as:"] * bool(self.breaches)
        return "\n".join(lines + [f"{'':35}{example}" for example in self.examples])


def judge(digests: list[Path]) -> tuple[list[Verdict], dict[str, object]]:
    """A verdict for each rule, and some figures that say what the run was."""
    views, *rules = re.split(
        r"^-- (\w+): ([a-z].*)\n", Path(__file__).with_name("rules.sql").read_text(), flags=re.M
    )
    with duckdb.connect() as database:
        _load(database, digests)
        database.execute(views)
        cases, breaches = chain.follow(database)
        verdicts = [_ask(database, *rules[at : at + 3]) for at in range(0, len(rules), 3)]
        verdicts += _verified(database)
        verdicts.append(Verdict("3", chain.RULE, cases, len(breaches), breaches[:EXAMPLES_MAX]))
        return sorted(verdicts, key=lambda it: it.promise), _named(database.sql(FIGURES))[0]


def report(verdicts: list[Verdict], figures: dict[str, object]) -> str:
    lines = [f"{'':8}{'promise':>10}  {'cases':>11}", *map(str, verdicts), ""]
    lines += [f"{name}: {'none' if it is None else it}" for name, it in figures.items()]
    return "\n".join(lines)


def _load(database: duckdb.DuckDBPyConnection, digests: list[Path]):
    for number, path in enumerate(digests):
        quoted = str(path).replace("'", "''")
        database.execute(f"ATTACH '{quoted}' AS digest_{number} (READ_ONLY)")
    for table in re.findall(r"CREATE TABLE (\w+)", SCHEMA):
        pieces = " UNION ALL ".join(
            f"FROM digest_{number}.{table}" for number in range(len(digests))
        )
        database.execute(f"CREATE VIEW {table} AS {pieces}")


def _ask(database: duckdb.DuckDBPyConnection, promise: str, rule: str, query: str) -> Verdict:
    cases = database.sql(query)
    [(count, breaches)] = cases.aggregate("count(*), count(*) FILTER (kept IS NOT true)").fetchall()
    examples = _named(cases.filter("kept IS NOT true").limit(EXAMPLES_MAX)) if breaches else []
    return Verdict(promise, rule, count, breaches, [str(example) for example in examples])


def _verified(database: duckdb.DuckDBPyConnection) -> list[Verdict]:
    query = f"""SELECT promise, rule, sum(cases), count(flaw),
                       coalesce(min(flaw, {EXAMPLES_MAX}), [])
                FROM verified GROUP BY ALL ORDER BY ALL"""
    return [Verdict(*row) for row in database.sql(query).fetchall()]


def _named(rows: duckdb.DuckDBPyRelation) -> list[dict[str, object]]:
    return [dict(zip(rows.columns, row, strict=True)) for row in rows.fetchall()]
