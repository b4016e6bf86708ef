"""Hostile points in requests and in shares, against the rule in "Bytes" of docs/protocol.md."""

import asyncio
import collections
import contextlib
import hashlib
import random
from collections.abc import Callable
from typing import Any

from nacl import bindings as na
from py_arkworks_bls12381 import G1Point, Scalar
from rig import BASE, GATEWAYS, local
from stage import EVERYONE, NEVER, Stage, scene
from wallet_scenes import GATEWAY_NAMES
from wire import DIVIDED, SHARES, SUITE, N, Note, Reader, fast_point, get_json, point, u8, vec

Z = 0xD201000000010000
R = Z**4 - Z**2 + 1
P = (Z + 1) ** 2 * R // 3 - Z
SMALL_ORDERS = (3, 11, 10177, 859267, 52437899, Z + 1)
ELL = 2**252 + 27742317777372353535851937790883648493
# Ed25519's points of orders 1, 2, 4 and 8 with either sign. Two have a y that is not reduced.
ORDER_8 = 0x7A03AC9277FDC74EC6CC392CFA53202A0F67100D760B3CBA4FD84D3D706A17C7
SMALL_EDWARDS = [
    (y + (sign << 255)).to_bytes(32, "little")
    for y in (1, 2**255 - 20, 0, ORDER_8, 2**255 - 19 - ORDER_8, 2**255 - 19, 2**255 - 18)
    for sign in (0, 1)
]
BACK_ENDS = ("", "avx2", "blst")
REJECTED, BUSY, DIVIDE_SHARES = 0, 1, b"\x0e"
# Among the first five guardians, their coefficients are -10 and 10.
LIARS, LIARS_PORT = (1, 2), BASE + 50
Made = tuple[Any, bytes, list[bytes]]


def encode(x: int, y: int) -> bytes:
    return x.to_bytes(48, "big") + y.to_bytes(48, "big")


def times(number: int, base: G1Point) -> G1Point:
    """By additions alone, since a library may take its point to be in G1."""
    total = G1Point.identity()
    for bit in f"{number:b}":
        total = total + total + base if bit == "1" else total + total
    return total


def small_point(order: int, draw: random.Random) -> G1Point:
    while True:
        x = draw.randrange(P)
        y = pow(x**3 + 4, (P + 1) // 4, P)
        if y * y % P == (x**3 + 4) % P:
            found = times(R * (Z + 1) // order, fast_point(encode(x, y)))
            if found != G1Point.identity():
                return found


def plus(encoded: bytes, term: G1Point) -> bytes:
    return bytes((fast_point(encoded) + term).to_xy_bytes_be())


def misencoded(good: bytes, draw: random.Random) -> bytes:
    x, y = int.from_bytes(good[:48], "big"), int.from_bytes(good[48:], "big")
    flagged = [u8(good[0] | flag) + good[1:] for flag in (0x80, 0x40, 0x20)]
    # The last is on a curve that is isomorphic, where the same formulas work.
    others = [(x + P, y), (x, y + P), (x, y ^ 1), (x, 0), (0, 0), (4 * x % P, 8 * y % P)]
    return draw.choice([*flagged, b"\x40" + bytes(95), *(encode(*it) for it in others)])


def draw_requests(s: Stage, sound_per_hostile: int) -> list[tuple[str, int, Made]]:
    """(what it is, its error or 0, the request). Errors come in pairs that cancel in a sum."""
    small = small_point(s.random.choice(SMALL_ORDERS), s.random)
    good, error = (
        bytes(G1Point.hash_to_curve(s.random.randbytes(8), b"x").to_xy_bytes_be()),
        G1Point(),
    )

    def spend(*signatures: Any, blinded: tuple[bytes, ...] = ()) -> Made:
        notes: list[Note] = [s.live.pop() for _ in signatures or blinded]
        for i, change in enumerate(signatures):
            notes[i] = notes[i]._replace(signature=change(notes[i].signature))
        made: Made = s.make(notes, outputs=[u8(10) + it for it in blinded] or [10] * len(notes))
        return made

    cases = [
        ("a signature and a small point", 0, spend(lambda it: plus(it, small))),
        ("one output twice", 0, spend(blinded=(good, good))),
        ("opposite outputs", 0, spend(blinded=(good, (-point(good)).to_xy_bytes_be()))),
        ("the generator as an output", 0, spend(blinded=(error.to_xy_bytes_be(),))),
        ("an output and a small point", 110, spend(blinded=(plus(good, small),))),
        ("its opposite", 110, spend(blinded=(plus(good, -small),))),
        ("both", 110, spend(blinded=(plus(good, small), plus(good, -small)))),
        ("a small output", 110, spend(blinded=(good, small.to_xy_bytes_be()))),
        ("a misencoded output", 110, spend(blinded=(misencoded(good, s.random),))),
        ("a misencoded signature", 111, spend(lambda it: misencoded(it, s.random))),
        ("a small signature", 111, spend(lambda _: small.to_xy_bytes_be())),
        ("a negated signature", 111, spend(lambda it: (-point(it)).to_xy_bytes_be())),
        ("a signature with an error", 111, spend(lambda it: plus(it, error))),
        ("the opposite error", 111, spend(lambda it: plus(it, -error))),
        ("both errors", 111, spend(lambda it: plus(it, error), lambda it: plus(it, -error))),
    ]
    s.random.shuffle(cases)
    del cases[s.random.choice((1, 2, len(cases))) :]
    cases += [("sound", 0, spend(bytes)) for _ in range(sound_per_hostile * len(cases))]
    s.random.shuffle(cases)
    return cases


class OddKey:
    """Signs as RFC 8032 does, but for points of small order in its key and R, and an error in s."""

    def __init__(self, draw: random.Random, s_error: int = 0, r: bytes | None = None) -> None:
        self.draw, self.s_error, self.r, self.secret = draw, s_error, r, draw.randrange(1, ELL)
        self.public = self.multiple(self.secret)

    def multiple(self, number: int) -> bytes:
        clean = na.crypto_scalarmult_ed25519_base_noclamp(number.to_bytes(32, "little"))
        return na.crypto_core_ed25519_add(clean, self.draw.choice(SMALL_EDWARDS))

    def sign(self, digest: bytes) -> bytes:
        nonce = 0 if self.r else self.draw.randrange(1, ELL)
        r = self.r or self.multiple(nonce)
        k = hashlib.sha512(r + self.public + b"\x0aharbormint" + digest).digest()
        s = (nonce + int.from_bytes(k, "little") * self.secret) % ELL + self.s_error
        return r + s.to_bytes(32, "little")


def draw_witnesses(s: Stage) -> list[tuple[str, int, Made]]:
    """The edges of ZIP-215, each among enough signatures to make a batch."""
    keys = [
        ("small points in a witness", 0, OddKey(s.random)),
        ("a small R", 0, OddKey(s.random, r=s.random.choice(SMALL_EDWARDS))),
        ("s plus the order", 112, OddKey(s.random, ELL)),
        ("s plus one", 112, OddKey(s.random, 1)),
        ("s minus one", 112, OddKey(s.random, -1)),
        ("an R off the curve", 112, OddKey(s.random, r=u8(2) + bytes(31))),
    ]
    cases = []
    for what, error, tag in s.random.sample(keys, 3):
        notes = s.live[:10] if error else [s.live.pop() for _ in range(10)]
        cases.append((what, error, s.make(notes, tag=tag, outputs=[13, 11])))
    return cases


async def verdicts(s: Stage, g: int, form: int, requests: list[Made]) -> dict[bytes, Any]:
    """What one guardian says of one frame of requests: by id, an error's number or its shares."""
    session, unsettled = await s.session(g), {it.id: u8(0) + raw for it, raw, _ in requests}
    said: dict[bytes, Any] = {}
    session.send(vec([DIVIDE_SHARES] * (form == DIVIDED) + list(unsettled.values())))
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(30):
            while len(said) < len(requests):
                r = Reader(await session.receive())
                if r.int(1) == 0:
                    said |= {it.about: it.body for it in r.bulletin()[0] if it.kind == form}
                    continue
                for _ in range(r.int(4)):
                    kind, id = r.int(1), r.take(32)
                    assert kind in (REJECTED, BUSY), f"notice {kind} was not expected"
                    if kind == REJECTED:
                        said[id] = r.int(1)
                    else:
                        await asyncio.sleep(r.int(4) / 1000 / len(requests))
                        session.send(vec([unsettled[id]]))
    session.writer.close()
    return said


async def mixed_back_ends(s: Stage) -> None:
    for g in EVERYONE:
        s.rig.env[g] = {"HARBORMINT_CURVE": name} if (name := BACK_ENDS[g % 3]) else {}


@scene(notes=2048, before=mixed_back_ends)
async def hostile_points(s: Stage) -> None:
    """Guardians on different back ends get frames of up to 63 requests, with points of small
    order on both curves, false encodings and errors that cancel. All answers are checked."""
    while len(s.live) > 150:
        cases = draw_requests(s, s.random.choice((0, 3))) + draw_witnesses(s)
        form, divisor = s.random.choice([(SHARES, 1), (DIVIDED, 1080)])
        requests = [made for _, _, made in cases]
        answers = await asyncio.gather(*(verdicts(s, g, form, requests) for g in EVERYONE))
        for g, said in enumerate(answers):
            pairs = collections.defaultdict(list)
            for what, error, (request, _, _) in cases:
                got: Any = said.get(request.id)
                is_right = got == error if error else isinstance(got, list)
                rule = "each guardian gives the documented verdict on a point"
                if s.ok(26, rule, is_right, what, f"guardian {g}", str(got)[:20]) and not error:
                    for (d, blinded), share in zip(request.outputs, got, strict=True):
                        pairs[d].append((point(blinded), point(share) * Scalar(divisor)))
            for d, signed in pairs.items():
                s.ok(28, "each share is right, on every back end", s.mint.fits(d, g, signed), g)
    s.nothing_exited(26, "hostile points")
    for port in s.ports[:N]:
        s.ok(29, "hostile points convict nobody", await get_json(port + 2, "/proofs") == [])


async def behind_liars(s: Stage) -> None:
    for name, back_end in zip(GATEWAY_NAMES, BACK_ENDS, strict=True):
        s.rig.flags[name] = {f"--guardian={g}={local(LIARS_PORT + g)}": True for g in LIARS}
        s.rig.env[name] = {"HARBORMINT_CURVE": back_end} if back_end else {}
    s.lie = lambda said: said.raw
    for g in LIARS:
        await s.rig.put_liar_at(
            LIARS_PORT + g, g, lambda said: s.lie(said) if said.kind == DIVIDED else said.raw
        )


def adding(error: G1Point, one_in: int) -> Callable[[Any], bytes]:
    """Both liars choose the same requests."""

    def lie(said: Any) -> bytes:
        if said.about[0] % one_in:
            return bytes(said.raw)
        return bytes(u8(DIVIDED) + said.about + vec([plus(it, error) for it in said.body]))

    return lie


def is_standard(s: Stage, notes: list[Note]) -> bool:
    try:
        pairs = [(G1Point.hash_to_curve(it.serial, SUITE), point(it.signature)) for it in notes]
    except ValueError:
        return False
    return bool(s.mint.fits(10, N, pairs))


@scene(notes=512, before=behind_liars)
async def two_liars_in_bursts(s: Stage) -> None:
    """Gateways are so busy that they ask five guardians. Two give shares whose errors cancel or are
    of small order, or give the other form, or none."""
    for what, lie, is_provable in [
        ("errors that cancel", adding(G1Point(), 1), True),
        ("rare errors that cancel", adding(G1Point(), 8), True),
        ("errors of order 11", adding(small_point(11, s.random), 8), True),
        ("errors of order 3", adding(small_point(3, s.random), 1), False),
        ("the other form", lambda said: u8(SHARES) + said.raw[1:], False),
        ("no shares", lambda _: None, False),
        ("now and then no shares", lambda said: said.raw if said.about[0] % 8 else None, False),
    ]:
        s.rig.kill(*GATEWAY_NAMES)
        s.rig.start(*GATEWAY_NAMES)
        s.lie = lie
        await s.serves(15, "members are served beside two liars", what)
        for _ in range(2):
            waits = await asyncio.gather(*(s.timed(20) for _ in range(450)))
            s.ok(15, "members are served beside two liars", max(waits) < NEVER, what)
            s.ok(15, "each note has a standard signature", is_standard(s, s.live), what)
        s.note(f"{what}: the longest wait was {max(waits):.1f} s")
        await asyncio.sleep(2)
        for port in GATEWAYS:
            named = {it["guardian"] for it in await get_json(port, "/proofs")}
            s.ok(29, "no honest guardian is named", named <= set(LIARS), what, named)
            if is_provable:
                s.ok(16, "each gateway names both liars", named == set(LIARS), what, named)
