"""Works out the ledger's heads again from the receipts, and compares them with the signed ones.

A head covers every change before it. So where they agree, the guardians' ledger holds exactly the
requests that clients were told of, in that order.

No client is told which payout an acknowledgement is for. Mostly it is the oldest ones, in the order
of their ids. Where that guess fails, the stretch is left unconfirmed.
"""

from itertools import islice, pairwise

import duckdb

from .wire import H

RULE = "the signed heads follow from the receipts, position by position"


def follow(database: duckdb.DuckDBPyConnection) -> tuple[int, list[str]]:
    """How many positions were confirmed, and the stretches whose head is wrong."""
    marks = database.sql("""SELECT position, head FROM honest_marks
                            UNION SELECT position, head FROM openings ORDER BY ALL""").fetchall()
    changes = database.sql("""SELECT position, unhex(whole_id), payout IS NOT NULL FROM accepted
                              LEFT JOIN requests USING (id) ORDER BY ALL""").fetchall()
    accepted = {position: id for position, id, _ in changes}
    unpaid = (id for _, id, has_payout in changes if has_payout)

    confirmed, breaches = 0, []
    for (start, head), (end, signed) in pairwise(marks):
        if end - start > 2 * len(accepted):
            breaches.append(f"from position {start} to {end}")
            continue
        ids = [accepted.get(position) for position in range(start + 1, end + 1)]
        paid = iter(sorted(islice(unpaid, ids.count(None))))
        head = bytes.fromhex(head)
        for id in ids:
            head = H("head", head + (b"\0" + id if id else b"\1" + next(paid, b"")))
        if head.hex() == signed:
            confirmed += len(ids)
        elif None not in ids:
            breaches.append(f"from position {start} to {end}")
    return confirmed, breaches
