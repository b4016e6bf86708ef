"""Signatures that are too many to verify in full: witnesses, notes, blind signatures and shares."""

from collections import defaultdict
from typing import NamedTuple

from blake3 import blake3

from . import bls, validity
from .federation import Federation
from .rows import Rows, short
from .wire import Reader, decode

WITNESSES = "7", "a sampled request's witnesses are its owners' signatures"
NOTES = "signatures", "a sampled request's notes carry standard BLS signatures"
BLIND_SIGNATURES = "2", "a sampled receipt's blind signatures are under the mint's published keys"
SHARES = "signatures", "a sampled request's shares are right, or are held against their guardian"

BATCH_REQUESTS = 200


class Issue(NamedTuple):
    """Blind signatures on a request's outputs, or a guardian's shares of them."""

    id: bytes
    points: list[bytes]
    guardian: int | None
    clock: int
    us: int


Case = tuple[bytes, list[Issue]]


class Sample:
    """One request in so many. `salt` is drawn after the run, so the mint cannot know which."""

    def __init__(self, one_in: int, salt: bytes):
        self.one_in, self.salt = one_in, salt
        self.requests: dict[bytes, set[bytes]] = defaultdict(set)
        self.issues: list[Issue] = []

    def offer_request(self, id: bytes, body: bytes):
        if self._has(id):
            self.requests[id].add(body)

    def offer_issue(self, issue: Issue):
        if self._has(issue.id):
            self.issues.append(issue)

    def merge(self, other: "Sample"):
        for id, bodies in other.requests.items():
            self.requests[id] |= bodies
        self.issues += other.issues

    def batches(self) -> list[list[Case]]:
        issues = defaultdict(dict)
        for issue in self.issues:
            issues[issue.id].setdefault((issue.guardian, *issue.points), issue)
        cases = [
            (body, list(issues[id].values()))
            for id, bodies in self.requests.items()
            for body in bodies
        ]
        return [cases[at : at + BATCH_REQUESTS] for at in range(0, len(cases), BATCH_REQUESTS)]

    def _has(self, id: bytes) -> bool:
        return int.from_bytes(blake3(id, key=self.salt).digest(8)) % self.one_in == 0


def verify(federation: Federation, batch: list[Case]) -> Rows:
    rows, notes, issues = Rows(), [], defaultdict(list)
    for body, issued in batch:
        request = decode(body, Reader.request)
        where = f"request {request.summary.id(federation.id).hex()}"
        rows.verify(
            WITNESSES, validity.is_witnessed(federation, request), where, len(request.witnesses)
        )
        notes.append((where, validity.note_claims(federation, request)))
        for issue in issued:
            terms = request.summary.terms
            claims = validity.output_claims(federation, terms, issue.points, issue.guardian)
            # Signer by signer, so that a cheat does not spoil the others' batch.
            issues[issue.guardian].append((issue, claims))

    for where, claims, holds in _judged(notes):
        rows.verify(NOTES, holds, where, len(claims))
    for guardian, issued in issues.items():
        for issue, claims, holds in _judged(issued):
            if guardian is None:
                rows.verify(BLIND_SIGNATURES, holds, f"request {issue.id.hex()}", len(claims))
                continue
            rows.verify(SHARES, True, None, len(claims))
            if not holds:
                rows.add("bad_shares", issue.clock, issue.us, guardian, short(issue.id))
    return rows


def _judged(named: list[tuple[object, list[bls.Claim]]]) -> list[tuple]:
    verdicts = bls.each_holds([claims for _, claims in named])
    return [(*pair, holds) for pair, holds in zip(named, verdicts, strict=True)]
