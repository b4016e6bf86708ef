"""Doctors a copy of a record. It holds the guardians' keys, so its lies are well signed."""

import json
import secrets
import shutil
from collections.abc import Callable
from itertools import zip_longest
from pathlib import Path

from nacl.signing import SigningKey

from outside import client, record, validity
from outside.amendments import SEAT
from outside.federation import to_sign
from outside.record import Event, Kind, now_us
from outside.wire import (
    U64,
    Acceptance,
    H,
    Malformed,
    Reader,
    Refusal,
    Request,
    decode,
    listed,
    sized,
)

# It neither cheats nor crashes in the workload.
HONEST = 5
# It cheats throughout.
CHEAT = 1

# A position and its head. Where none is given, the forger signs the opening's, which is true.
Mark = tuple[int, bytes]


class Forger:
    def __init__(self, original: Path, copy: Path, keys: list[SigningKey]):
        shutil.copytree(original, copy)
        [self.part] = record.parts(copy)
        self.federation, self.keys = self.part.federation, keys
        self._chunks = self.part.chunks(".events", ".probe", ".watch")
        events = [event for chunk in self._chunks for event in record.events(chunk)]

        self.requests: dict[bytes, Request] = {}
        for event in events:
            try:
                if event.kind == Kind.SENT:
                    request = decode(event.fields[0], Reader.request)
                    self.requests[request.summary.id(self.federation.id)] = request
            except Malformed:
                pass
        facts = [event.fields[0].fact for event in events if event.kind == Kind.OUTCOME]
        accepted = {fact for fact in facts if isinstance(fact, Acceptance)}
        self.accepted = sorted(accepted, key=lambda fact: fact.position)
        self.reissue = next(
            it for it in self.accepted if self.requests[it.id].notes and not it.payout
        )
        self.loser = next(
            it for it in facts if isinstance(it, Refusal) and self.requests[it.id].notes
        )
        self.end = self.accepted[-1].position
        self.events = events

    def first(self, kind: Kind) -> Event:
        return next(event for event in self.events if event.kind == kind)

    def flawed(self, error: int) -> bytes:
        """The id of a request that deserves this error."""
        flaws = ((id, validity.flaw(self.federation, it)) for id, it in self.requests.items())
        return next(id for id, flaw in flaws if flaw == error)

    def rewrite(self, kind: Kind, change: Callable[[Event], bytes | None]):
        """Gives each event of this kind new fields, or drops it."""
        for chunk in self._chunks:
            events = [
                (it, change(it) if it.kind == kind else it.raw) for it in record.events(chunk)
            ]
            kept = [
                U64(it.time_us) + bytes([it.kind]) + raw for it, raw in events if raw is not None
            ]
            chunk.write_bytes(b"".join(kept))

    def add(self, kind: Kind, fields: bytes, suffix: str = ".probe"):
        """Adds an event after all the others."""
        with record.Writer(self.part, "forged", suffix) as writer:
            writer.add(kind, fields)

    def attest(self, statement: bytes, guardian: int, mark: Mark | None = None) -> bytes:
        position, head = mark or (self.part.opening.position, self.part.opening.head)
        header = bytes([guardian]) + U64(position) + head
        digest = H("bulletin", self.federation.id + header + H("leaf", statement))
        return header + listed([]) + self.keys[guardian].sign(to_sign(digest)).signature

    def certify(self, statement: bytes, signers: int = 5, mark: Mark | None = None) -> bytes:
        return statement + listed([self.attest(statement, it, mark) for it in range(signers)])

    def add_outcome(self, statement: bytes, signatures: list[bytes] = (), **how):
        self.add(Kind.OUTCOME, self.certify(statement, **how) + listed(signatures))

    def replace_history(self, accepted: list[Acceptance | None], changes: list[bytes], eras=()):
        """Leaves only these receipts, from the opening on, and the head after these changes.

        `eras` has the era of each change, if any is not the first."""
        for kind in set(Kind) - {Kind.SENT}:
            self.rewrite(kind, lambda _: None)
        start, head = self.part.opening.position, self.part.opening.head
        for change, era in zip_longest(changes, eras):
            head = H("head", head + change)
            if era:
                head = b"hmnt-era" + era.to_bytes(4, "little") + head[12:]
        for position, fact in enumerate(accepted, start + 1):
            if fact:
                moved = fact.raw[:33] + U64(position) + fact.raw[41:]
                self.add_outcome(moved, mark=(start + len(changes), head))

    def add_fetched(self, url: str, body: bytes | None, answer: bytes, suffix: str = ".probe"):
        self.add(Kind.FETCHED, client.fetched(now_us(), url, body, 200, answer), suffix)

    def endorse(self, value: bytes, guardian: int, purpose: str = "checkpoint-heading") -> bytes:
        digest = H(purpose, self.federation.id + value)
        return self.keys[guardian].sign(to_sign(digest)).signature

    def amend(self, change: bytes) -> bytes:
        """Gives the record one amendment, and returns its id."""
        amendment = self.federation.id + listed([change])
        id = H("amendment", amendment)
        signers = [bytes([it]) + self.endorse(id, it, "endorsement") for it in range(5)]
        (self.part.folder / "amendments.bin").write_bytes(listed([amendment + listed(signers)]))
        return id

    def seat_newcomer(self) -> tuple[bytes, SigningKey]:
        """Replaces guardian 0. Returns the amendment's id and the newcomer's key."""
        keys = iter(SigningKey.generate, None)
        key = next(it for it in keys if bytes(it.verify_key) < self.federation.identities[1])
        line, url = sized(b"newcomer"), sized(self.federation.urls[0].encode())
        newcomer = line + bytes(key.verify_key) + line + line + url
        return self.amend(bytes([SEAT]) + sized(b"\0") + listed([newcomer])), key

    def add_false_checkpoint(self, guardian: int, lie: bytes, truth: bytes, others: list[int]):
        signers = listed([bytes([it]) + self.endorse(truth, it) for it in others])
        file = bytes([2, guardian]) + lie + self.endorse(lie, guardian) + truth + signers
        shown = json.dumps([{"guardian": guardian, "proof": file.hex()}])
        self.add_fetched(f"{self.federation.urls[HONEST]}/proofs", None, shown.encode())

    def add_absence(self, path: str, key: bytes, position: int):
        """A read in which every guardian says that it has never heard of `key`."""
        nonce, case = secrets.token_bytes(32), b"\5" if path == "find" else b"\4"
        said = case + nonce + U64(position) + listed([key + b"\0"])
        answers = [said + self.attest(said, it) for it in range(self.federation.n)]
        self.add_fetched(f"http://gateway/{path}", nonce + listed([key]), listed(answers))

    def add_report(
        self, position: int, outstanding: int, closed_keysets: int = 0, suffix=".probe", by=HONEST
    ):
        nonce = secrets.token_bytes(32)
        report = U64(position) + bytes(48) + outstanding.to_bytes(16, "little")
        report += U64(closed_keysets) + bytes(8 + 32 + 16 + 1) + U64(0) + bytes(1)
        signed = self.keys[by].sign(to_sign(H("report", self.federation.id + nonce + report)))
        url = f"{self.federation.urls[by]}/report/{nonce.hex()}"
        self.add_fetched(url, None, report + signed.signature, suffix)


def acceptance(id: bytes, position: int) -> bytes:
    return b"\0" + id + U64(position) + b"\0"
