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

# Each seat's identity key.
Roster = list[bytes]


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
        # Amendments add the later rosters.
        self.rosters = [self.identities]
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

    def attests(
        self, statement: bytes, attestation: Attestation, rosters: list[Roster] | None = None
    ) -> bool:
        node = H("leaf", statement)
        for partner in attestation.path:
            node = _parent(node, partner)
        header, path, signature = attestation
        return len(path) <= PATH_MAX and self._has_signed(header, node, signature, rosters)

    def has_published(self, bulletin: Bulletin) -> bool:
        level = [H("leaf", statement.raw) for statement in bulletin.statements]
        while len(level) > 1:
            level = [*map(_parent, level[::2], level[1::2]), *level[len(level) & ~1 :]]
        return bool(level) and self._has_signed(bulletin.header, level[0], bulletin.signature)

    def certifies(self, certificate: Certificate, rosters: list[Roster] | None = None) -> bool:
        """Whether enough guardians of one roster have signed. A refusal may be an old gateway's."""
        fact, attestations = certificate
        signers = [attestation.header.guardian for attestation in attestations]
        return (
            len(signers) >= (self.f + 1 if isinstance(fact, Refusal) else self.t)
            and signers == sorted(set(signers))
            and any(
                all(self.attests(fact.raw, attestation, [roster]) for attestation in attestations)
                for roster in rosters or self.rosters
            )
        )

    def endorses(self, heading: Heading, signers: list[tuple[int, bytes]], least: int) -> bool:
        digest = H("checkpoint-heading", self.id + heading.raw)
        return self.have_signed(digest, signers, least, self.rosters)

    def have_signed(
        self, digest: bytes, signers: list[tuple[int, bytes]], least: int, rosters: list[Roster]
    ) -> bool:
        """Whether so many guardians of one of these rosters have, in ascending order."""
        guardians = [guardian for guardian, _ in signers]
        return (
            len(guardians) >= least
            and guardians == sorted(set(guardians))
            and guardians[-1] < self.n
            and any(
                all(is_signed(roster[it], digest, signature) for it, signature in signers)
                for roster in rosters
            )
        )

    def _has_signed(
        self, header: Header, root: bytes, signature: bytes, rosters: list[Roster] | None = None
    ) -> bool:
        guardian, position, head = header
        digest = H("bulletin", self.id + bytes([guardian]) + U64(position) + head + root)
        # Each handover begins an era. A newcomer may sign the old era's last head, but a leaver
        # none of the new one.
        era = min(header.era, len(self.rosters) - 1)
        keys = {it[guardian] for it in self.rosters[era : era + 2] if guardian < self.n}
        keys &= {it[guardian] for it in rosters or self.rosters if guardian < self.n}
        return any(is_signed(key, digest, signature) for key in keys)


def _parent(left: bytes, right: bytes) -> bytes:
    return H("node", left + right if left < right else right + left)


def _keyset(keyset: dict) -> bytes:
    def keys(denomination: dict) -> bytes:
        shares = [bytes.fromhex(share) for share in denomination["shares"]]
        return bytes.fromhex(denomination["mint"]) + listed(shares)

    return b"\0" + listed([keys(denomination) for denomination in keyset["denominations"]])
