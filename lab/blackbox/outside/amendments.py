"""The chain of docs/amendments.md, as far as rotations and replacements need it."""

from collections.abc import Iterator
from typing import NamedTuple

from .federation import Federation
from .wire import H, Malformed, Reader

ROTATE, ANNOUNCE, ACTIVATE, RETIRE = range(5, 9)
REPLACE, SEAT = 11, 12


class Amendment(NamedTuple):
    id: bytes
    activates: list[bytes]
    retires: list[bytes]
    seats: bool


def follow(federation: Federation, links: bytes) -> Iterator[Amendment]:
    """Verifies each link, and gives the federation its keysets and rosters."""
    reader, previous = Reader(links), federation.id
    for _ in range(reader.number(4)):
        start, activates, retires, roster = reader.at, [], [], None
        if reader.take(32) != previous:
            raise Malformed("an amendment does not extend the chain")
        for _ in range(reader.number(4)):
            case = reader.number(1)
            if case == ROTATE:
                reader.take(16)
            elif case == ANNOUNCE:
                _announce(federation, reader)
            elif case == ACTIVATE:
                activates.append(reader.take(8))
            elif case == RETIRE:
                keysets = list(federation.keysets)
                retires += keysets[: keysets.index(reader.take(8))]
            elif case == REPLACE:
                _seating(federation, reader), reader.take(16)
            elif case == SEAT:
                roster = _seating(federation, reader)
            else:
                raise Malformed(f"change {case} is not checked here")
        previous = H("amendment", links[start : reader.at])
        digest = H("endorsement", federation.id + previous)
        if not federation.have_signed(
            digest, reader.signers(), federation.t, federation.rosters[-1:]
        ):
            raise Malformed("an amendment is not endorsed by t guardians")
        if roster:
            federation.rosters.append(roster)
        yield Amendment(previous, activates, retires, bool(roster))


def _seating(federation: Federation, reader: Reader) -> list[bytes]:
    """The roster that it makes."""

    def newcomer() -> bytes:
        _, identity, _, _, url = reader.blob(), reader.take(32), *(reader.blob() for _ in range(3))
        if url.decode() not in federation.urls:
            raise Malformed("a newcomer at another address is not checked here")
        if any(identity in roster for roster in federation.rosters):
            raise Malformed("a newcomer has had a seat before")
        return bytes(identity)

    roster = list(federation.rosters[-1])
    for seat, identity in zip(reader.blob(), reader.many(newcomer), strict=True):
        roster[seat] = identity
    if roster != sorted(set(roster)):
        raise Malformed("a roster's keys do not ascend")
    return roster


def _announce(federation: Federation, reader: Reader) -> None:
    def denomination() -> dict[str, object]:
        return {"mint": reader.take(96).hex(), "shares": [it.hex() for it in reader.arrays(96)]}

    start = reader.at
    reader.case(1)
    denominations = reader.many(denomination)
    federation.keysets[H("keyset", reader.data[start : reader.at])[:8]] = denominations
    if reader.number(8) != federation.note_fee:
        raise Malformed("a new fee is not checked here")
