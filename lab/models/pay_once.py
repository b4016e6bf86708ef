"""Every order of events in paying one request, by the rules of docs/payments.md and by rivals.

`python3 lab/models/pay_once.py` prints the shortest history of each harm, and fails unless each set
of rules has just the harms that are listed for it.

Devices 0 and 1 have the same words, and never learn of each other. Both hold note "s", as an image
and its original do, and each has one note of its own. At a shop, device 2 is another member. Any
request may be ordered at any later time. The payee's store may go back, a payer's device may be
lost, a take-back may spend any note, a cheat may use a tag that it knows, and keys may rotate.
Amounts, fees, stale readings and accepted losses are left out.
"""

import sys
from collections import deque
from collections.abc import Iterator
from multiprocessing import Pool
from typing import NamedTuple


class Rules(NamedTuple):
    name: str
    is_shop: bool
    # What a payer writes: "lock", "cheque" or "token".
    kinds: tuple[str, ...]
    # How the payee takes a token: "series" has no fixed tag, "sweep" claims it and then moves the
    # notes, "pointer" files a pointer and then claims it, and "empty" reissues it and then claims.
    taking: str
    harms: tuple[str, ...] = ()
    payer_points: bool = True
    cheats: bool = False


class Payment(NamedTuple):
    device: int
    note: str
    kind: str
    epoch: int


# The request's tag, or a payment, which stands for a tag of a wallet's own series.
Tag = str | Payment


class State(NamedTuple):
    spent: frozenset[tuple[str, Payment | str]] = frozenset()
    records: frozenset[tuple[Tag, Payment | str]] = frozenset()
    flight: frozenset[tuple[Payment, Tag]] = frozenset()
    written: frozenset[Payment] = frozenset()
    held: frozenset[Payment] = frozenset()
    swept: frozenset[Payment] = frozenset()
    # Whose series has a pointer to the request's tag: "payee", or the payer's words.
    pointers: frozenset[str] = frozenset()
    is_lost: bool = False
    is_wiped: bool = False
    epoch: int = 0


Step = tuple[str, State]
NOTES = {0: "sa", 1: "sb", 2: "c"}
FIXED = "the request's tag"
TWICE, STRANDED = "paid twice", "stranded"
DENIED, UNPROVEN = "a paid token is called spent", "no proof"


def words_of(device: int) -> str:
    return "payer" if device < 2 else "other payer"


def accepted(s: State) -> set[Payment]:
    return {by for _, by in s.spent if isinstance(by, Payment)}


def is_open(s: State, p: Payment, tag: Tag) -> bool:
    """The ledger's rules. A payee chooses the keyset for a token, and the payer for the others."""
    is_current = p.kind == "token" or p.epoch == s.epoch
    return p.note not in dict(s.spent) and tag not in dict(s.records) and is_current


def can_show(s: State, p: Payment) -> bool:
    """Whether the payer's device has it, or the payer's words can rebuild it."""
    if p.device != 0 or not s.is_lost:
        return True
    return p.kind != "token" and words_of(p.device) in s.pointers and p in accepted(s)


def payers_steps(rules: Rules, s: State) -> Iterator[Step]:
    spent = dict(s.spent)
    for d in [0, 1, 2] if rules.is_shop else [0, 1]:
        if (d == 0 and s.is_lost) or any(p.device == d for p in s.written):
            continue
        has_pointed = words_of(d) in s.pointers
        if rules.payer_points and rules.kinds != ("token",) and not has_pointed:
            yield f"{d} files a pointer", s._replace(pointers=s.pointers | {words_of(d)})
        for kind in rules.kinds:
            if kind != "token" and rules.payer_points and not has_pointed:
                continue
            for note in sorted(set(NOTES[d]) - spent.keys()):
                p = Payment(d, note, kind, 0 if kind == "token" else s.epoch)
                tag = p if rules.taking == "series" else FIXED
                flight = s.flight | {(p, tag)} if kind == "lock" else s.flight
                yield (
                    f"{d} writes {kind} {note}",
                    s._replace(written=s.written | {p}, flight=flight),
                )
    for p in s.written:
        if p.note not in spent:
            yield f"{p.note} is taken back", s._replace(spent=s.spent | {(p.note, "back")})


def tags_for(rules: Rules, s: State, p: Payment) -> list[Tag]:
    """Those under which the payee may now hand the payment in."""
    under = dict(s.records).get(FIXED)
    if p.kind == "cheque":
        return [FIXED]
    if rules.cheats:
        return [FIXED, p]
    if rules.taking == "series" or (rules.taking == "empty" and under is None):
        return [p]
    return [FIXED] if rules.taking == "sweep" or "payee" in s.pointers else []


def payees_steps(rules: Rules, s: State) -> Iterator[Step]:
    paid, records = accepted(s), dict(s.records)
    if rules.taking == "pointer" and any(p.kind == "token" for p in s.held):
        yield "payee files a pointer", s._replace(pointers=s.pointers | {"payee"})
    for p in s.written:
        name = f"{p.kind} {p.note} of {p.device}"
        if p not in s.held:
            if can_show(s, p) and (p.kind != "lock" or p in paid):
                yield f"payee gets {name}", s._replace(held=s.held | {p})
        elif p in paid:
            if p.kind != "token" or rules.taking == "sweep":
                yield f"payee sweeps {name}", s._replace(swept=s.swept | {p})
            elif rules.taking == "empty" and FIXED not in records:
                yield "payee claims the tag", s._replace(records=s.records | {(FIXED, p)})
        elif p.kind != "lock":
            # A shop's store takes one payment for a request at a time.
            remembers = s.held & (paid | {q for q, _ in s.flight}) - {p}
            if rules.cheats or not rules.is_shop or not remembers:
                for tag in tags_for(rules, s, p):
                    yield f"payee submits {name}", s._replace(flight=s.flight | {(p, tag)})
    if rules.cheats and FIXED not in records and any(p.kind != "lock" for p in s.held):
        yield "payee files junk", s._replace(records=s.records | {(FIXED, "junk")})


def mishaps(s: State) -> Iterator[Step]:
    for p, tag in s.flight:
        after = s._replace(flight=s.flight - {(p, tag)})
        if is_open(s, p, tag):
            after = after._replace(spent=s.spent | {(p.note, p)}, records=s.records | {(tag, p)})
        yield f"ledger orders {p.kind} {p.note} of {p.device}", after
    yield "0 is lost", s._replace(is_lost=True)
    yield "keys rotate", s._replace(epoch=1)
    if not s.is_wiped:
        yield "payee's store goes back", s._replace(held=frozenset(), is_wiped=True)


def tidy(rules: Rules, s: State) -> State:
    """Forgets what the ledger would refuse. A cheat keeps what it has seen."""
    spent = dict(s.spent)

    def is_live(p: Payment) -> bool:
        return spent.get(p.note, p) == p

    def is_current(p: Payment) -> bool:
        return p.note in spent or p.kind == "token" or p.epoch == s.epoch

    return s._replace(
        flight=frozenset(it for it in s.flight if is_open(s, *it)),
        written=frozenset(p for p in s.written if is_live(p) and is_current(p)),
        held=s.held if rules.cheats else frozenset(filter(is_live, s.held)),
    )


def harms(rules: Rules, s: State) -> Iterator[str]:
    paid, records = accepted(s), dict(s.records)
    if len(paid) > 1:
        yield TWICE
    for p in paid:
        is_restored = p.kind == "token" and (p in records or "payee" in s.pointers)
        if not (is_restored or p in s.swept | s.held or can_show(s, p) or rules.cheats):
            yield STRANDED
        if rules.is_shop and rules.cheats and (p.kind != "cheque" or records.get(FIXED) != p):
            yield UNPROVEN
        if rules.is_shop and not rules.cheats and p not in s.held and records.get(FIXED) != p:
            yield DENIED


def explore(rules: Rules) -> tuple[bool, str]:
    before: dict[State, Step | None] = {State(): None}
    queue, found = deque([State()]), dict[str, State]()
    while queue:
        state = queue.popleft()
        for harm in harms(rules, state):
            found.setdefault(harm, state)
        for step, after in [
            *payers_steps(rules, state),
            *payees_steps(rules, state),
            *mishaps(state),
        ]:
            if (tidied := tidy(rules, after)) not in before:
                before[tidied] = (step, state)
                queue.append(tidied)
    lines = [f"{rules.name}: {len(before):,} states" + ("" if found else ", no harm")]
    for harm, state in found.items():
        trace: list[str] = []
        while last := before[state]:
            trace.insert(0, last[0])
            state = last[1]
        lines.append(f"    {harm}: {'; '.join(trace)}")
    return set(found) == set(rules.harms), "\n".join(lines)


PERSON, SHOP, CHEQUE = ("lock", "token"), ("cheque", "token"), ("cheque",)
ALL = [
    Rules("In person", False, PERSON, "pointer"),
    Rules("In person, an empty payee", False, PERSON, "empty", (TWICE,)),
    Rules("In person, a cheating payee", False, PERSON, "pointer", (TWICE,), cheats=True),
    Rules("Shop", True, SHOP, "pointer"),
    Rules("Shop, empty, cheques alone", True, CHEQUE, "empty"),
    Rules("Shop, empty", True, SHOP, "empty", (TWICE, DENIED)),
    Rules("Shop, cheating, cheques alone", True, CHEQUE, "pointer", cheats=True),
    Rules("Rival: in person, no fixed tag", False, PERSON, "series", (TWICE,)),
    Rules("Rival: in person, claim and then sweep", False, PERSON, "sweep", (STRANDED,)),
    Rules("Rival: a lock with no pointer", False, PERSON, "pointer", (STRANDED,), False),
    Rules("Rival: shop, no fixed tag", True, ("token",), "series", (TWICE, DENIED)),
    Rules("Rival: shop, claim and then sweep", True, ("token",), "sweep", (STRANDED,)),
    Rules("Rival: a cheque with no pointer", True, CHEQUE, "pointer", (STRANDED,), False),
]

if __name__ == "__main__":
    with Pool(4) as pool:
        results = pool.map(explore, ALL, chunksize=1)
    for is_expected, report in results:
        print(report if is_expected else f"UNEXPECTED {report}")
    sys.exit(not all(is_expected for is_expected, _ in results))
