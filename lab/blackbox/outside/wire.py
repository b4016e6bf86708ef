"""The bytes of docs/protocol.md. Nothing here is verified."""

import struct
from collections.abc import Callable
from functools import cache
from typing import NamedTuple

from blake3 import blake3

U16, U32, U64 = (struct.Struct(form).pack for form in ("<H", "<I", "<Q"))
DENOMINATIONS = 40
CONFLICTS = range(201, 206)

# The size of what follows each case of a notice.
NOTICE_BYTES = 33, 36, 32, 32, 1, 1, 32, 33, 33, 0, 0
NO_ROOM = 6

# The cases of inputs that are notes: the name of the digest, and the size of what follows them.
INPUTS = {
    0: ("notes", 0),
    2: ("salted", 16),
    3: ("restoring", 24),
    4: ("memo", 72),
    5: ("second-tag", 104),
}


class Malformed(Exception):
    """The bytes are not in the protocol's encoding."""


def H(name: str, value: bytes) -> bytes:
    return blake3(_purpose(name) + value).digest()


def sized(value: bytes) -> bytes:
    return U32(len(value)) + value


def listed(items: list[bytes]) -> bytes:
    return U32(len(items)) + b"".join(items)


def optional(value: bytes | None) -> bytes:
    return b"\0" if value is None else b"\1" + value


@cache
def _purpose(name: str) -> bytes:
    return sized(f"harbormint/1/{name}".encode())


class Note(NamedTuple):
    keyset: bytes
    denomination: int
    serial: bytes
    signature: bytes


class Output(NamedTuple):
    denomination: int
    blinded: bytes


class Payout(NamedTuple):
    account: bytes
    amount: int


class Terms(NamedTuple):
    tag: bytes
    keyset: bytes
    outputs: list[Output]
    payout: Payout | None
    raw: bytes


# The statements. Each has as `raw` the bytes that its leaf is the hash of.


class Acceptance(NamedTuple):
    id: bytes
    position: int
    payout: Payout | None
    raw: bytes


class Refusal(NamedTuple):
    id: bytes
    conflict: int
    raw: bytes


class Shares(NamedTuple):
    id: bytes
    shares: list[bytes]
    raw: bytes
    is_divided: bool


class Deposit(NamedTuple):
    transfer: bytes
    amount: int
    claim: bytes
    raw: bytes


class Record(NamedTuple):
    acceptance: Acceptance
    inputs_digest: bytes
    keyset: bytes
    denominations: bytes


class Reading(NamedTuple):
    of_tags: bool
    nonce: bytes
    position: int
    items: list[tuple[bytes, bool | Record | None]]
    raw: bytes


class OpenEra(NamedTuple):
    nonce: bytes
    number: int
    raw: bytes


Statement = Acceptance | Refusal | Shares | Deposit | Reading | OpenEra
STAMP = b"hmnt-era"


def era_of(head: bytes) -> int:
    """How many signed restarts came before a head, by its stamp."""
    return int.from_bytes(head[8:12], "little") if head[:8] == STAMP else 0


def stamped(head: bytes, era: int) -> bytes:
    """A hash as the head that it is in this era."""
    return STAMP + era.to_bytes(4, "little") + head[12:] if era else head


class Header(NamedTuple):
    guardian: int
    position: int
    head: bytes

    @property
    def era(self) -> int:
        return era_of(self.head)


class Attestation(NamedTuple):
    header: Header
    path: list[bytes]
    signature: bytes


class Attested(NamedTuple):
    statement: Statement
    attestation: Attestation


class Bulletin(NamedTuple):
    header: Header
    statements: list[Statement]
    signature: bytes


class Certificate(NamedTuple):
    fact: Acceptance | Refusal | Deposit
    attestations: list[Attestation]


class Heading(NamedTuple):
    """What guardians sign of a checkpoint."""

    epoch: int
    raw: bytes

    @property
    def height(self) -> int:
        return int.from_bytes(self.raw[8:16], "little")


class Summary(NamedTuple):
    inputs_digest: bytes
    terms: Terms

    def id(self, federation_id: bytes) -> bytes:
        return H("request", federation_id + self.inputs_digest + self.terms.raw)


class Request(NamedTuple):
    notes: list[Note]
    deposit: Certificate | None
    summary: Summary
    witnesses: list[bytes]
    second: bytes | None = None


def notes_digest(notes: list[Note], extra: bytes = b"") -> bytes:
    """`extra` is what follows the notes, whose length tells the case."""
    [name] = (name for name, size in INPUTS.values() if size == len(extra))
    named = [note.keyset + bytes([note.denomination]) + note.serial for note in notes]
    return H(f"inputs/{name}", listed(named) + extra)


def decode(data: bytes, read: Callable):
    """Reads a whole message. For example, `decode(data, Reader.request)`."""
    reader = Reader(data)
    value = read(reader)
    if not reader.is_done():
        raise Malformed("bytes are left over")
    return value


class Reader:
    """Takes Borsh values off the front of some bytes."""

    def __init__(self, data: bytes):
        self.data, self.at = data, 0

    def is_done(self) -> bool:
        return self.at == len(self.data)

    def take(self, size: int) -> bytes:
        start = self.at
        self.at = end = start + size
        if end > len(self.data):
            raise Malformed("cut short")
        return self.data[start:end]

    def number(self, size: int) -> int:
        return int.from_bytes(self.take(size), "little")

    def case(self, cases: int) -> int:
        case = self.take(1)[0]
        if case >= cases:
            raise Malformed(f"{case} is not below {cases}")
        return case

    def flag(self) -> bool:
        return self.case(2) == 1

    def blob(self) -> bytes:
        return self.take(self.number(4))

    def many(self, read: Callable) -> list:
        return [read() for _ in range(self.number(4))]

    def arrays(self, size: int) -> list[bytes]:
        joined = self.take(size * self.number(4))
        return [joined[at : at + size] for at in range(0, len(joined), size)]

    def note(self) -> Note:
        return Note(self.take(8), self.case(DENOMINATIONS), self.take(32), self.take(96))

    def output(self) -> Output:
        return Output(self.case(DENOMINATIONS), self.take(96))

    def payout(self) -> Payout | None:
        return Payout(self.take(32), self.number(8)) if self.flag() else None

    def terms(self) -> Terms:
        start = self.at
        fields = self.take(32), self.take(8), self.many(self.output), self.payout()
        return Terms(*fields, self.data[start : self.at])

    def summary(self) -> Summary:
        return Summary(self.take(32), self.terms())

    def request(self) -> Request:
        case, second = self.case(6), None
        if case == 1:
            notes, deposit = [], self.certificate(self.deposit)
            digest = H("inputs/deposit", deposit.fact.raw[1:])
        else:
            notes, deposit = self.many(self.note), None
            extra = self.take(INPUTS[case][1])
            digest, second = notes_digest(notes, extra), extra[72:] or None
        return Request(notes, deposit, Summary(digest, self.terms()), self.arrays(64), second)

    def acceptance(self) -> Acceptance:
        start = self.at
        return Acceptance(self.take(32), self.number(8), self.payout(), self._raw(0, start))

    def refusal(self) -> Refusal:
        start = self.at
        id, conflict = self.take(32), self.number(1)
        if conflict not in CONFLICTS:
            raise Malformed(f"{conflict} is no reason for a refusal")
        return Refusal(id, conflict, self._raw(1, start))

    def shares(self, case: int = 2) -> Shares:
        start = self.at
        return Shares(self.take(32), self.arrays(96), self._raw(case, start), case == 8)

    def deposit(self) -> Deposit:
        start = self.at
        return Deposit(self.take(32), self.number(8), self.take(32), self._raw(3, start))

    def record(self) -> Record | None:
        if not self.flag():
            return None
        return Record(self.acceptance(), self.take(32), self.take(8), self.blob())

    def reading(self, of_tags: bool) -> Reading:
        start, answer = self.at, self.record if of_tags else self.flag
        nonce, position = self.take(32), self.number(8)
        items = self.many(lambda: (self.take(32), answer()))
        return Reading(of_tags, nonce, position, items, self._raw(4 + of_tags, start))

    def statement(self) -> Statement:
        case = self.case(10)
        if case == 9:
            return self.open_era()
        if case == 8:
            return self.shares(case)
        if case >= 6:
            raise Malformed(f"statement {case} is not checked here")
        if case >= 4:
            return self.reading(of_tags=case == 5)
        return (self.acceptance, self.refusal, self.shares, self.deposit)[case]()

    def header(self) -> Header:
        return Header(self.number(1), self.number(8), self.take(32))

    def attestation(self) -> Attestation:
        return Attestation(self.header(), self.arrays(32), self.take(64))

    def attested(self) -> Attested:
        return Attested(self.statement(), self.attestation())

    def answers(self) -> list[Attested]:
        return self.many(self.attested)

    def bulletin(self) -> Bulletin:
        return Bulletin(self.header(), self.many(self.statement), self.take(64))

    def certificate(self, fact: Callable) -> Certificate:
        return Certificate(fact(), self.many(self.attestation))

    def open_era(self) -> OpenEra:
        start = self.at
        return OpenEra(self.take(32), self.number(4), self._raw(9, start))

    def receipt(self) -> Certificate:
        return self.certificate(self.acceptance)

    def outcome(self) -> Certificate:
        return self.certificate(self.refusal if self.flag() else self.acceptance)

    def notices(self) -> list[tuple[int, bytes]]:
        return self.many(
            lambda: (case := self.case(len(NOTICE_BYTES)), self.take(NOTICE_BYTES[case]))
        )

    def heading(self) -> Heading:
        raw = self.take(64)
        return Heading(int.from_bytes(raw[:8], "little"), raw)

    def signers(self) -> list[tuple[int, bytes]]:
        return self.many(lambda: (self.number(1), self.take(64)))

    def _raw(self, case: int, start: int) -> bytes:
        return bytes([case]) + self.data[start : self.at]
