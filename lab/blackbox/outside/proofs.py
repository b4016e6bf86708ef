"""The proofs against a guardian."""

from typing import NamedTuple

from . import bls, validity
from .federation import Federation
from .wire import (
    Acceptance,
    Attested,
    Certificate,
    H,
    Heading,
    Reader,
    Reading,
    Refusal,
    Request,
    Shares,
    Summary,
    decode,
)


class BadShare(NamedTuple):
    lie: Attested
    summary: Summary
    output: int

    def shows_lie(self, federation: Federation) -> bool:
        said, terms = self.lie.statement, self.summary.terms
        if not isinstance(said, Shares) or said.id != self.summary.id(federation.id):
            return False
        if len(said.shares) != len(terms.outputs):
            return True
        shares = validity.plain_shares(federation, said)
        claims = validity.output_claims(federation, terms, shares, accused(self))
        named = claims[self.output : self.output + 1]
        return any(claim.message is not None and not bls.all_hold([claim]) for claim in named)


class FalseOutcome(NamedTuple):
    lie: Attested
    truth: Certificate

    def shows_lie(self, federation: Federation) -> bool:
        said, fact = self.lie.statement, self.truth.fact
        contrary = Acceptance | Refusal if isinstance(fact, Acceptance) else Acceptance | Shares
        differs = isinstance(said, contrary) and said.id == fact.id and said.raw != fact.raw
        return differs and _counts_against(federation, self.truth, self.lie)


class FalseAbsence(NamedTuple):
    lie: Attested
    request: Request
    receipt: Certificate

    def shows_lie(self, federation: Federation) -> bool:
        said, fact, (notes, _, summary, *_) = self.lie.statement, self.receipt.fact, self.request
        if not isinstance(said, Reading) or said.position < fact.position:
            return False
        used = {summary.terms.tag} if said.of_tags else {note.serial for note in notes}
        return (
            any(key in used and not answer for key, answer in said.items)
            and fact.id == summary.id(federation.id)
            and _counts_against(federation, self.receipt, self.lie)
        )


class Outvoted(NamedTuple):
    lie: Attested
    others: list[Attested]

    def shows_lie(self, federation: Federation) -> bool:
        voters = [other.attestation.header.guardian for other in self.others]
        return (
            len(voters) > federation.f
            and voters == sorted(set(voters))
            and all(federation.attests(said.raw, by) for said, by in self.others)
            and all(_contradict(self.lie, other) for other in self.others)
        )


class FalseEra(NamedTuple):
    lie: Attested
    truth: Certificate

    def shows_lie(self, federation: Federation) -> bool:
        fact, attestation = self.truth.fact, self.lie.attestation
        return (
            fact.number < attestation.header.era
            and fact.nonce == H("challenge", attestation.signature)
            and federation.certifies(self.truth)
        )


class FalseCheckpoint(NamedTuple):
    guardian: int
    lie: Heading
    signature: bytes
    truth: Heading
    others: list[tuple[int, bytes]]

    def convicts(self, federation: Federation) -> bool:
        return (
            self.lie.epoch == self.truth.epoch
            and self.lie != self.truth
            and federation.endorses(self.lie, [(self.guardian, self.signature)], 1)
            and federation.endorses(self.truth, self.others, federation.f + 1)
        )


Proof = BadShare | FalseOutcome | FalseAbsence | Outvoted | FalseEra


def read(reader: Reader) -> Proof:
    case, lie = reader.case(5), reader.attested()
    match case:
        case 0:
            return BadShare(lie, reader.summary(), reader.number(2))
        case 1:
            return FalseOutcome(lie, reader.outcome())
        case 2:
            return FalseAbsence(lie, reader.request(), reader.receipt())
        case 3:
            return Outvoted(lie, reader.answers())
    return FalseEra(lie, reader.certificate(reader.open_era))


def accused(proof: Proof) -> int:
    return proof.lie.attestation.header.guardian


def convicts(federation: Federation, proof: Proof) -> bool:
    said, attestation = proof.lie
    return federation.attests(said.raw, attestation) and proof.shows_lie(federation)


def file_convicts(federation: Federation, file: bytes, guardian: int) -> bool | None:
    """Whether a proof file convicts this guardian. None for opaque evidence from ordering."""
    match Reader(file).case(3):
        case 0:
            proof = decode(file[1:], read)
            return accused(proof) == guardian and convicts(federation, proof)
        case 1:
            return None
    proof = decode(
        file[1:],
        lambda r: FalseCheckpoint(r.number(1), r.heading(), r.take(64), r.heading(), r.signers()),
    )
    return proof.guardian == guardian and proof.convicts(federation)


def _counts_against(federation: Federation, truth: Certificate, lie: Attested) -> bool:
    alike = sum(by.header.era == lie.attestation.header.era for by in truth.attestations)
    return alike > federation.f and federation.certifies(truth)


def _contradict(one: Attested, other: Attested) -> bool:
    a, b = one.attestation.header, other.attestation.header
    if a.era != b.era:
        return False
    if a.position == b.position and a.head != b.head:
        return True
    a, b = one.statement, other.statement
    are_alike = isinstance(a, Reading) and isinstance(b, Reading) and a.of_tags == b.of_tags
    return are_alike and (_forgets(a, b) or _forgets(b, a))


def _forgets(earlier: Reading, later: Reading) -> bool:
    return earlier.position <= later.position and any(
        key == same and answer and answer != changed
        for (key, answer), (same, changed) in zip(earlier.items, later.items, strict=False)
    )
