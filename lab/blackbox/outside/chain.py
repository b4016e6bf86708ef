"""Works out the ledger's heads again from the receipts, and compares them with the signed ones.

A head covers every change before it. So where they agree, the guardians' ledger holds exactly the
requests that clients were told of, in that order. A position without a receipt must acknowledge the
oldest payout that waits, unless an overdraft closed the keyset there or an amendment was carried.
"""

import operator
from collections.abc import Iterator
from itertools import combinations, pairwise

import duckdb

from .wire import H, era_of, stamped

RULE = "the signed heads follow from the receipts, position by position"
AMENDMENTS_BETWEEN_HEADS_MAX = 3


def follow(database: duckdb.DuckDBPyConnection) -> tuple[int, list[str]]:
    """How many positions were confirmed, and the stretches whose head is wrong."""
    marks = database.sql("""SELECT position, head FROM honest_marks
                            UNION SELECT position, head FROM openings ORDER BY ALL""").fetchall()
    changes = database.sql("""SELECT position, unhex(whole_id), payout IS NOT NULL FROM accepted
                              LEFT JOIN requests USING (id)""").fetchall()
    accepted = {position: (id, has_payout) for position, id, has_payout in changes}
    closed = dict(
        database.sql("SELECT c.position, unhex(keyset) FROM closing c, openings").fetchall()
    )

    links = database.sql("SELECT DISTINCT link, unhex(id) FROM amendments ORDER BY link").fetchall()
    payouts = [(at, id) for at, (id, has_payout) in sorted(accepted.items()) if has_payout]
    beyond_f = "SELECT count(DISTINCT guardian) > (SELECT max(f) FROM openings) FROM lost_disks"
    [(may_restart,)] = database.sql(beyond_f).fetchall()

    seatings = {it for (it,) in database.sql("SELECT link FROM amendments WHERE seats").fetchall()}

    def walk(head: bytes, stretch: range, paid: int, carried: dict, eras: list[int]) -> bytes:
        """The head at the end of a stretch, before which so many payouts were acknowledged."""
        for position, era in zip(stretch, eras, strict=True):
            if position in accepted:
                change = b"\0" + accepted[position][0]
            elif position in closed:
                change = b"\2" + closed[position]
            elif position in carried:
                change = b"\3" + carried[position][1]
            elif paid < len(payouts) and payouts[paid][0] < position:
                change, paid = b"\1" + payouts[paid][1], paid + 1
            else:
                return b""
            head = stamped(H("head", head + change), era)
        return head

    confirmed, breaches, paid, seated = 0, [], 0, 0
    for (start, head), (end, signed) in pairwise(marks):
        stretch, head = range(start + 1, end + 1), bytes.fromhex(head)
        first = era_of(head)
        last = max(first, era_of(bytes.fromhex(signed)))
        for carried in _placings(links, [at for at in stretch if at not in accepted]):
            # An era never falls. Only a seating, or the loss of more than f disks, begins one.
            seats = [at for at, (link, _) in carried.items() if link in seatings]
            caps = [max(first, seated + sum(it < at for it in seats)) for at in stretch]
            splits = (
                eras
                for eras in _splits(len(stretch), first, last)
                if may_restart or all(map(operator.le, eras, caps))
            )
            if any(walk(head, stretch, paid, carried, eras).hex() == signed for eras in splits):
                confirmed += end - start
                break
        else:
            carried = {}
            breaches.append(f"from position {start} to {end}")
        paid += sum(at not in accepted and at not in closed for at in stretch) - len(carried)
        links = links[len(carried) :]
        seated += sum(link in seatings for link, _ in carried.values())
        for position, (link, _) in carried.items():
            database.execute("INSERT INTO carried VALUES (?, ?)", [link, position])
    return confirmed, breaches


def _splits(length: int, first: int, last: int) -> Iterator[list[int]]:
    """The eras that so many positions may have, if a new era began somewhere among them."""
    for before in range(length if first != last else 1):
        yield [first] * before + [last] * (length - before)


def _placings(links: list[tuple], gaps: list[int]) -> Iterator[dict[int, tuple]]:
    """The ways in which the next amendments may fill some of these positions, fewest first."""
    for count in range(min(len(links), AMENDMENTS_BETWEEN_HEADS_MAX) + 1):
        for positions in combinations(gaps, count):
            yield dict(zip(positions, links, strict=False))
