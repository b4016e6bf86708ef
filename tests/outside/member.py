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
from .client import PATIENCE_S, Client, demand
from .federation import Federation, to_sign
from .wire import (
    U64,
    Acceptance,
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

    def live(self):
        deposit = self._deposit(12)
        claim = self._draft(deposit, [2, 2, 2])
        a, b, c = self._succeed(claim)
        self._be_refused(self._draft(deposit, [3, 2]))

        # Whoever sees a request swaps its outputs, has it paid out, or sends a damaged copy first.
        honest = self._draft(_handed_in(a), [1, 1])
        for theft in (
            self._draft(honest.inputs, [1, 1], tag=honest.tag),
            self._draft(honest.inputs, [], payout=4, tag=honest.tag),
        ):
            self._be_rejected(theft._replace(witnesses=honest.witnesses))
        self._be_rejected(honest._replace(witnesses=honest.witnesses[:-32] + bytes(32)))
        d, e = self._succeed(honest)

        self._be_refused(self._draft(_handed_in(b, a), [3]))
        self._be_refused(self._draft(_handed_in(b), [2], tag=honest.tag))
        _require(self._recover(honest) == [d, e], "a tag did not bring back its notes")
        self._succeed(self._draft(_handed_in(b, c, d, e), [], payout=12))
        self._wait_for_balance(12)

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

    def _be_refused(self, draft: Draft):
        answer = self.client.send(draft.raw)
        _require(answer and isinstance(answer[0].fact, Refusal), "a second use was not refused")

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

    def _wait_for_balance(self, amount: int):
        url = f"{self.federation.reserve_url}/accounts/{_public(self.account).hex()}"
        deadline = time.monotonic() + PATIENCE_S
        while json.loads(demand(url))["statement"]["amount"] != amount:
            _require(time.monotonic() < deadline, "a redemption was not paid")
            time.sleep(0.1)


def _handed_in(*owned: Owned) -> Inputs:
    notes = [note for note, _ in owned]
    encoded = [
        keyset + bytes([size]) + serial + signature for keyset, size, serial, signature in notes
    ]
    return Inputs(b"\0" + listed(encoded), notes_digest(notes), [key for _, key in owned])


def _public(key: SigningKey) -> bytes:
    return bytes(key.verify_key)


def _sign(key: SigningKey, digest: bytes) -> bytes:
    return key.sign(to_sign(digest)).signature


def _random_scalar() -> Scalar:
    return Scalar.from_be_bytes_mod_order(secrets.token_bytes(64))


def _require(holds: object, otherwise: str):
    if not holds:
        raise AssertionError(otherwise)
