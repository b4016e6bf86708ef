"""The chain of docs/amendments.md, as far as rotations of the keys need it."""

from collections.abc import Iterator
from typing import NamedTuple

from .federation import Federation
from .wire import H, Malformed, Reader

ROTATE, ANNOUNCE, ACTIVATE, RETIRE = range(5, 9)


class Amendment(NamedTuple):
    id: bytes
    activates: list[bytes]
    retires: list[bytes]


def follow(federation: Federation, links: bytes) -> Iterator[Amendment]:
    """Verifies each link, and gives the federation the keysets that it announces."""
    reader, previous = Reader(links), federation.id
    for _ in range(reader.number(4)):
        start, activates, retires = reader.at, [], []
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
            else:
                raise Malformed(f"change {case} is not checked here")
        previous = H("amendment", links[start : reader.at])
        digest = H("endorsement", federation.id + previous)
        if not federation.have_signed(digest, reader.signers(), federation.t):
            raise Malformed("an amendment is not endorsed by t guardians")
        yield Amendment(previous, activates, retires)


def _announce(federation: Federation, reader: Reader) -> None:
    def denomination() -> dict[str, object]:
        return {"mint": reader.take(96).hex(), "shares": [it.hex() for it in reader.arrays(96)]}

    start = reader.at
    reader.case(1)
    denominations = reader.many(denomination)
    federation.keysets[H("keyset", reader.data[start : reader.at])[:8]] = denominations
    if reader.number(8) != federation.note_fee:
        raise Malformed("a new fee is not checked here")
