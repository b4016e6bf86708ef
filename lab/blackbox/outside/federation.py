"""The federation file, and whether its guardians signed something."""

import json
from functools import lru_cache

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from .wire import (
    U64,
    Attestation,
    Bulletin,
    Certificate,
    H,
    Header,
    Heading,
    Refusal,
    listed,
    sized,
)

PATH_MAX = 12


def to_sign(digest: bytes) -> bytes:
    return b"\x0aharbormint" + digest


# One bulletin serves many receipts, so most signatures come again and again.
@lru_cache(maxsize=1 << 16)
def is_signed(key: bytes, digest: bytes, signature: bytes) -> bool:
    """By libsodium's rules. They are stricter than ZIP-215, but pass every honest signature."""
    try:
        VerifyKey(key).verify(to_sign(digest), signature)
    except BadSignatureError:
        return False
    return True


class Federation:
    def __init__(self, text: bytes):
        self.file = json.loads(text)
        charter, keysets = self.file["charter"], self.file["keysets"]
        self.identities = [bytes.fromhex(guardian["identity"]) for guardian in charter["guardians"]]
        self.urls = [guardian["url"] for guardian in charter["guardians"]]
        self.n = len(self.identities)
        self.f = (self.n - 1) // 3
        self.t = self.n - self.f
        self.reserve = bytes.fromhex(charter["reserve"]["identity"])
        self.reserve_url = charter["reserve"]["url"]
        self.note_fee = charter["note_fee"]
        self.keysets = {H("keyset", _keyset(it))[:8]: it["denominations"] for it in keysets}

        names = [sized(guardian["name"].encode()) for guardian in charter["guardians"]]
        epochs = ("blocks_max", "batch_bytes_max", "segment_entries_min")
        fields = [
            sized(charter["name"].encode()),
            listed([name + key for name, key in zip(names, self.identities, strict=True)]),
            self.reserve,
            *(U64(charter["epochs"][name]) for name in epochs),
            U64(self.note_fee),
            listed([_keyset(keysets[0])]),
        ]
        self.id = H("federation", b"".join(fields))

    def key(self, keyset: bytes, denomination: int, guardian: int | None = None) -> bytes:
        """The key that checks the mint's signatures, or one guardian's shares."""
        keys = self.keysets[keyset][denomination]
        return bytes.fromhex(keys["mint"] if guardian is None else keys["shares"][guardian])

    def attests(self, statement: bytes, attestation: Attestation) -> bool:
        node = H("leaf", statement)
        for partner in attestation.path:
            node = _parent(node, partner)
        is_short = len(attestation.path) <= PATH_MAX
        return is_short and self._has_signed(attestation.header, node, attestation.signature)

    def has_published(self, bulletin: Bulletin) -> bool:
        level = [H("leaf", statement.raw) for statement in bulletin.statements]
        while len(level) > 1:
            level = [*map(_parent, level[::2], level[1::2]), *level[len(level) & ~1 :]]
        return bool(level) and self._has_signed(bulletin.header, level[0], bulletin.signature)

    def certifies(self, certificate: Certificate) -> bool:
        fact, attestations = certificate
        signers = [attestation.header.guardian for attestation in attestations]
        return (
            len(signers) >= (self.f + 1 if isinstance(fact, Refusal) else self.t)
            and signers == sorted(set(signers))
            and all(self.attests(fact.raw, attestation) for attestation in attestations)
        )

    def endorses(self, heading: Heading, signers: list[tuple[int, bytes]], least: int) -> bool:
        return self.have_signed(H("checkpoint-heading", self.id + heading.raw), signers, least)

    def have_signed(self, digest: bytes, signers: list[tuple[int, bytes]], least: int) -> bool:
        """Whether so many guardians have, in ascending order."""
        guardians = [guardian for guardian, _ in signers]
        return (
            len(guardians) >= least
            and guardians == sorted(set(guardians))
            and all(
                guardian < self.n and is_signed(self.identities[guardian], digest, signature)
                for guardian, signature in signers
            )
        )

    def _has_signed(self, header: Header, root: bytes, signature: bytes) -> bool:
        guardian, position, head = header
        digest = H("bulletin", self.id + bytes([guardian]) + U64(position) + head + root)
        return guardian < self.n and is_signed(self.identities[guardian], digest, signature)


def _parent(left: bytes, right: bytes) -> bytes:
    return H("node", left + right if left < right else right + left)


def _keyset(keyset: dict) -> bytes:
    def keys(denomination: dict) -> bytes:
        shares = [bytes.fromhex(share) for share in denomination["shares"]]
        return bytes.fromhex(denomination["mint"]) + listed(shares)

    return b"\0" + listed([keys(denomination) for denomination in keyset["denominations"]])
