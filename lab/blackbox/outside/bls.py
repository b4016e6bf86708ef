"""BLS12-381, by arkworks."""

import secrets
from collections import defaultdict
from functools import cache
from typing import NamedTuple

from py_arkworks_bls12381 import GT, G1Point, G2Point, Scalar

SUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"


class Claim(NamedTuple):
    """That `signature` is `message` times the secret behind `key`. None is an invalid point."""

    key: bytes
    message: G1Point | None
    signature: G1Point | None


def point(data: bytes) -> G1Point | None:
    """The point, if it is canonical, on the curve, in the subgroup and not infinity."""
    try:
        decoded = G1Point.from_xy_bytes_be(data)
    except ValueError:
        return None
    return decoded if decoded != G1Point.identity() and decoded.to_xy_bytes_be() == data else None


def multiple(data: bytes, factor: int) -> bytes:
    decoded = point(data)
    return data if decoded is None else (decoded * Scalar(factor)).to_xy_bytes_be()


def hash_to_g1(serial: bytes) -> G1Point:
    return G1Point.hash_to_curve(serial, SUITE.encode())


def all_hold(claims: list[Claim]) -> bool:
    """Checks them together. Secret weights keep two errors from cancelling."""
    if any(claim.message is None or claim.signature is None for claim in claims):
        return False
    if not claims:
        return True
    weights = [Scalar(secrets.randbits(64) | 1) for _ in claims]
    by_key = defaultdict(lambda: ([], []))
    for claim, weight in zip(claims, weights, strict=True):
        by_key[claim.key][0].append(claim.message)
        by_key[claim.key][1].append(weight)
    messages = [G1Point.multiexp_unchecked(*weighted) for weighted in by_key.values()]
    signature = G1Point.multiexp_unchecked([claim.signature for claim in claims], weights)
    return GT.pairing_check([*messages, -signature], [*map(_key, by_key), G2Point()])


def each_holds(groups: list[list[Claim]]) -> list[bool]:
    """What `all_hold` says of each group. It is quick if nearly all do."""
    if all_hold([claim for group in groups for claim in group]):
        return [True] * len(groups)
    if len(groups) == 1:
        return [False]
    half = len(groups) // 2
    return each_holds(groups[:half]) + each_holds(groups[half:])


@cache
def _key(data: bytes) -> G2Point:
    return G2Point.from_compressed_bytes(data)
