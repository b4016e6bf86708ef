"""Works out the ledger's heads again from the receipts, and compares them with the signed ones.

A head covers every change before it. So where they agree, the guardians' ledger holds exactly the
requests that clients were told of, in that order. A position without a receipt must acknowledge the
oldest payout that waits, unless an overdraft closed the keyset there.
"""

from collections import deque
from itertools import pairwise

import duckdb

from .wire import H

RULE = "the signed heads follow from the receipts, position by position"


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

    confirmed, breaches, unpaid = 0, [], deque()
    for (start, head), (end, signed) in pairwise(marks):
        head = bytes.fromhex(head)
        for position in range(start + 1, end + 1):
            if position in accepted:
                id, has_payout = accepted[position]
                change = b"\0" + id
                if has_payout:
                    unpaid.append(id)
            elif position in closed:
                change = b"\2" + closed[position]
            elif unpaid:
                change = b"\1" + unpaid.popleft()
            else:
                head = b""
                break
            head = H("head", head + change)
        if head.hex() == signed:
            confirmed += end - start
        else:
            breaches.append(f"from position {start} to {end}")
    return confirmed, breaches
