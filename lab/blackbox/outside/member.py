"""A wallet made from the documents alone. It takes money round the mint, and tries to steal some.

It insists only on what it needs to go on. The rules judge its requests like any others.
"""

import json
import secrets
import time
from typing import NamedTuple

from nacl.signing import SigningKey
from py_arkworks_bls12381 import Scalar

from . import bls, reserve
from .client import PATIENCE_S, Client, demand, insist
from .federation import Federation, to_sign
from .wire import (
    U64,
    Acceptance,
    Attestation,
    Certificate,
    H,
    Note,
    Reader,
    Refusal,
    Summary,
    decode,
    listed,
    notes_digest,
    optional,
)


class Owned(NamedTuple):
    note: Note
    key: SigningKey


class Inputs(NamedTuple):
    raw: bytes
    digest: bytes
    keys: list[SigningKey]


class Blank(NamedTuple):
    """The secrets of an output."""

    denomination: int
    key: SigningKey
    blinding: Scalar


class Draft(NamedTuple):
    inputs: Inputs
    summary: Summary
    witnesses: bytes
    blanks: list[Blank]
    tag: SigningKey

    @property
    def raw(self) -> bytes:
        return self.inputs.raw + self.summary.terms.raw + self.witnesses


class Member:
    """It pays no fees, as the bench's mints have none."""

    def __init__(self, federation: Federation, client: Client):
        self.federation, self.client = federation, client
        self.keyset = list(federation.keysets)[-1]
        self.account = SigningKey.generate()

    def live(self, has_second_tags: bool):
        deposit = self._deposit(12)
        claim = self._draft(deposit, [2, 2, 2])
        a, b, c = self._succeed(claim)
        self._be_refused(self._draft(deposit, [3, 2]), 201)

        # Whoever sees a request swaps its outputs, has it paid out, or sends a damaged copy first.
        honest = self._draft(_handed_in(a), [1, 1])
        for theft in (
            self._draft(honest.inputs, [1, 1], tag=honest.tag),
            self._draft(honest.inputs, [], payout=4, tag=honest.tag),
        ):
            self._be_rejected(theft._replace(witnesses=honest.witnesses))
        self._be_rejected(honest._replace(witnesses=honest.witnesses[:-32] + bytes(32)))
        d, e = self._succeed(honest)

        self._be_refused(self._draft(_handed_in(b, a), [3]), 201)
        self._be_refused(self._draft(_handed_in(b), [2], tag=honest.tag), 202)
        c = self._try_salts(c)
        if has_second_tags:
            c = self._try_second_tags(c, honest.tag)
        _require(self._recover(honest) == [d, e], "a tag did not bring back its notes")
        redemption = self._draft(_handed_in(b, c, d, e), [], payout=12)
        self._succeed(redemption)
        self._wait_for_balance(12)
        self._be_paid_no_more(self.client.collect(redemption.summary)[0])
        self._wait_for_balance(12)

    def _try_salts(self, owned: Owned) -> Owned:
        """Only its owner can choose a request's salt, and no salt spends a note again."""
        plain, other = _handed_in(owned), _handed_in(owned, salt=secrets.token_bytes(16))
        sizes = [owned.note.denomination]
        honest = self._draft(_handed_in(owned, salt=secrets.token_bytes(16)), sizes)
        for inputs in (plain, other):
            summary = honest.summary._replace(inputs_digest=inputs.digest)
            self._be_rejected(honest._replace(inputs=inputs, summary=summary))
        (renewed,) = self._succeed(honest)
        for inputs in (plain, other):
            self._be_refused(self._draft(inputs, sizes, tag=honest.tag), 201)
        _require(self._recover(honest) == [renewed], "a salt kept a tag from its notes")
        return renewed

    def _try_second_tags(self, owned: Owned, used: SigningKey) -> Owned:
        """A second tag needs its own key's witness, and is used up like the first."""
        sizes, second = [owned.note.denomination], SigningKey.generate()
        self._be_refused(self._draft(_with_second_tag(owned, used), sizes), 202)
        inputs = _with_second_tag(owned, second)
        self._be_rejected(self._draft(inputs, sizes, tag=second))
        self._be_rejected(self._draft(inputs._replace(keys=[owned.key, used]), sizes))
        (renewed,) = self._succeed(self._draft(inputs, sizes))
        self.client.read("/find", [_public(second)])
        self._be_refused(self._draft(_handed_in(renewed), sizes, tag=second), 202)
        self._be_refused(self._draft(_with_second_tag(renewed, second), sizes), 202)
        return renewed

    def overdraw(self, mint_key: Scalar):
        """Spends notes of the largest denomination that were forged with its leaked key."""
        size = len(self.federation.keysets[self.keyset]) - 1
        a, b = self._succeed(saved := self._draft(self._deposit(12), [2, 3]))
        self._be_refused(self._draft(self._forge(size, mint_key), [], payout=1 << size), 204)
        self._be_refused(self._draft(self._forge(size, mint_key), [size]), 203)

        # What an honest member can still do.
        self._be_refused(self._draft(_handed_in(a), [1, 1]), 203)
        self._be_refused(self._draft(_handed_in(b), [2], payout=4), 203)
        _require(self._recover(saved) == [a, b], "a closed keyset withheld what it had accepted")
        self._succeed(self._draft(_handed_in(a, b), [], payout=12))
        deposit = self._deposit(8)
        self._be_refused(self._draft(deposit, [3]), 203)
        self._succeed(self._draft(deposit, [], payout=8))
        self._wait_for_balance(20)

    def _forge(self, size: int, mint_key: Scalar) -> Inputs:
        key = SigningKey.generate()
        signature = (bls.hash_to_g1(_public(key)) * mint_key).to_xy_bytes_be()
        return _handed_in(Owned(Note(self.keyset, size, _public(key), signature), key))

    def _deposit(self, amount: int) -> Inputs:
        claim, own = SigningKey.generate(), _public(self.account).hex()
        self._transfer({"from": None, "to": own, "amount": amount, "claim": None})
        mint = self.federation.id.hex()
        id = self._transfer(
            {"from": own, "to": mint, "amount": amount, "claim": _public(claim).hex()}
        )
        certificate = demand(self.client.gateway("/attest-deposit"), id)
        digest = H("inputs/deposit", id + U64(amount) + _public(claim))
        return Inputs(b"\1" + certificate, digest, [claim])

    def _transfer(self, transfer: dict) -> bytes:
        transfer["nonce"] = secrets.token_hex(32)
        id = reserve.transfer_id(self.federation, transfer)
        signed = {"transfer": transfer, "signature": _sign(self.account, id).hex()}
        demand(f"{self.federation.reserve_url}/transfers", json.dumps(signed).encode())
        return id

    def _draft(
        self,
        inputs: Inputs,
        denominations: list[int],
        payout: int = 0,
        tag: SigningKey | None = None,
    ) -> Draft:
        tag = tag or SigningKey.generate()
        blanks = [Blank(size, SigningKey.generate(), _random_scalar()) for size in denominations]
        outputs = [
            bytes([size]) + (bls.hash_to_g1(_public(key)) * blinding).to_xy_bytes_be()
            for size, key, blinding in blanks
        ]
        paid = optional(_public(self.account) + U64(payout) if payout else None)
        terms = decode(_public(tag) + self.keyset + listed(outputs) + paid, Reader.terms)
        summary = Summary(inputs.digest, terms)
        witnesses = [_sign(key, summary.id(self.federation.id)) for key in (tag, *inputs.keys)]
        return Draft(inputs, summary, listed(witnesses), blanks, tag)

    def _succeed(self, draft: Draft) -> list[Owned]:
        answer = self.client.send(draft.raw)
        _require(
            answer and isinstance(answer[0].fact, Acceptance), "a sound request was not accepted"
        )
        return self._unblind(draft.blanks, answer[1])

    def _be_refused(self, draft: Draft, conflict: int):
        answer = self.client.send(draft.raw)
        is_refused = answer and isinstance(answer[0].fact, Refusal)
        _require(
            is_refused and answer[0].fact.conflict == conflict, f"there was no refusal {conflict}"
        )

    def _be_rejected(self, draft: Draft):
        _require(self.client.send(draft.raw) is None, "a tampered request was given an outcome")

    def _recover(self, draft: Draft) -> list[Owned]:
        answers = decode(self.client.read("/find", [_public(draft.tag)]), Reader.answers)
        [filed] = {said.items[0][1] for said, _ in answers} - {None}
        _, signatures = self.client.collect(Summary(filed.inputs_digest, draft.summary.terms))
        return self._unblind(draft.blanks, signatures)

    def _unblind(self, blanks: list[Blank], signatures: list[bytes]) -> list[Owned]:
        notes = []
        for (size, key, blinding), signature in zip(blanks, signatures, strict=True):
            serial, signature = _public(key), bls.point(signature) * blinding.inverse()
            claim = bls.Claim(
                self.federation.key(self.keyset, size), bls.hash_to_g1(serial), signature
            )
            _require(bls.all_hold([claim]), "a new note has no standard BLS signature")
            notes.append(Owned(Note(self.keyset, size, serial, signature.to_xy_bytes_be()), key))
        return notes

    def _be_paid_no_more(self, receipt: Certificate):
        """Shows the reserve a receipt again, and then its signatures under another request's id."""
        mint = f"{self.federation.reserve_url}/mints/{self.federation.id.hex()}"
        fact = receipt.fact.raw[1:]
        attestations = listed([_attestation(it) for it in receipt.attestations])
        again = json.dumps((fact + attestations).hex()).encode()
        paid = json.loads(self.client.fetch(f"{mint}/payouts", again))
        _require(paid["requests"] == [receipt.fact.id.hex()], "a payout was not called paid")

        other = secrets.token_bytes(32) + fact[32:]
        bulletins = [
            (_attestation(it)[:41] + listed([b"\0" + other]) + it.signature).hex()
            for it in receipt.attestations
        ]
        for path, forged in ("payouts", (other + attestations).hex()), ("endorsements", bulletins):
            _, answer = insist(f"{mint}/{path}", json.dumps(forged).encode())
            _require(json.loads(answer).get("code") == 622, f"/{path} did not reject a forgery")

    def _wait_for_balance(self, amount: int):
        url = f"{self.federation.reserve_url}/accounts/{_public(self.account).hex()}"
        deadline = time.monotonic() + PATIENCE_S
        while json.loads(demand(url))["statement"]["amount"] != amount:
            _require(time.monotonic() < deadline, "a redemption was not paid")
            time.sleep(0.1)


def _handed_in(*owned: Owned, salt: bytes = b"") -> Inputs:
    notes = [note for note, _ in owned]
    encoded = [
        keyset + bytes([size]) + serial + signature for keyset, size, serial, signature in notes
    ]
    raw = (b"\2" if salt else b"\0") + listed(encoded) + salt
    return Inputs(raw, notes_digest(notes, salt), [key for _, key in owned])


def _with_second_tag(owned: Owned, second: SigningKey) -> Inputs:
    extra = secrets.token_bytes(16 + 56) + _public(second)
    raw = b"\5" + _handed_in(owned).raw[1:] + extra
    return Inputs(raw, notes_digest([owned.note], extra), [owned.key, second])


def _attestation(attestation: Attestation) -> bytes:
    (guardian, position, head), path, signature = attestation
    return bytes([guardian]) + U64(position) + head + listed(path) + signature


def _public(key: SigningKey) -> bytes:
    return bytes(key.verify_key)


def _sign(key: SigningKey, digest: bytes) -> bytes:
    return key.sign(to_sign(digest)).signature


def _random_scalar() -> Scalar:
    return Scalar.from_be_bytes_mod_order(secrets.token_bytes(64))


def _require(holds: object, otherwise: str):
    if not holds:
        raise AssertionError(otherwise)
