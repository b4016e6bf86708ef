"""Members who follow the keysets, race their own notes into several, and verify every signature.

They hold all of the mint's notes, so in the end each guardian's books must equal theirs."""

import asyncio
from asyncio import sleep
from collections import Counter
from dataclasses import dataclass, field
from os import urandom
from typing import Any

from amendment_scenes import link
from py_arkworks_bls12381 import GT, G1Point, G2Point
from stage import EVERYONE, Stage
from wire import (
    ACCEPTED,
    REFUSED,
    SUITE,
    H,
    Key,
    N,
    Note,
    Reader,
    T,
    get_json,
    opt,
    output,
    point,
    u8,
    vec,
)

MEMBERS, SPENT, RETIRED = 4, 201, 205


@dataclass
class Keyset:
    id: bytes
    fee: int
    keys: list[bytes]
    was_activated: bool = False
    is_retired: bool = False


@dataclass
class Spend:
    id: bytes
    raw: bytes
    keyset: Keyset
    outputs: list[tuple[int, bytes]]
    fee: int
    was_retired: bool  # before it was first sent
    position: int | None = None
    refusal: int | None = None
    notes: list[Note] = field(default_factory=list)


async def status(s: Stage, g: int) -> dict[str, Any]:
    return await get_json(s.ports[g] + 2, "/status") or {}


class Chain:
    """The keysets, as the verified links have them."""

    def __init__(self, s: Stage) -> None:
        self.s, self.ids = s, [s.mint.last_link]
        self.active = Keyset(s.mint.keyset, s.mint.fee, [it[N] for it in s.mint.keys], True)
        self.keysets, self.last_awaited = [self.active], self.active
        s.background(self.follow())

    async def follow(self) -> None:
        while True:
            for change in await link(self.s, self.s.ports[self.s.some(1)[0]] + 2, self.ids):
                self.apply(change)
            await sleep(0.2)

    def apply(self, change: bytes) -> None:
        r, ids = Reader(change[2:]), [it.id for it in self.keysets]
        if change[0] == 6:
            keys = r.vec(lambda: (r.take(96), r.rows(96))[0])
            self.keysets.append(Keyset(H("keyset", change[1:-8])[:8], r.int(8), keys))
        elif change[0] == 7:
            self.active = self.keysets[ids.index(change[1:])]
            self.active.was_activated = True
        elif change[0] == 8:
            for keyset in self.keysets[: ids.index(change[1:])]:
                keyset.is_retired = True

    async def rotated(self, fee: int, what: str) -> bool:
        """Waits until a new keyset with this fee is active, and all before it are retired."""

        async def is_over() -> bool:
            older = self.keysets[: self.keysets.index(self.active)]
            is_new = self.active.fee == fee and self.active is not self.last_awaited
            return is_new and all(it.is_retired for it in older)

        has_ended = await self.s.until(is_over, 90)
        self.last_awaited = self.active
        return bool(self.s.ok(86, "a rotation ends unaided", has_ended, what))


class Market:
    def __init__(self, s: Stage) -> None:
        self.s, self.chain, self.is_open = s, Chain(s), True
        self.notes: list[Note] = []
        self.races: list[list[Spend]] = []
        self.members: list[asyncio.Task[None]] = []
        self.fees = 0

    async def open(self) -> None:
        notes = await self.s.fund([24] * 64)
        self.notes += [note._replace(keyset=self.s.mint.keyset) for note in notes]
        self.fees += self.s.mint.fee * (len(notes) + 1)
        self.members = [self.s.background(self.member()) for _ in range(MEMBERS)]

    def make(self, notes: list[Note], keyset: Keyset, fee: int | None = None) -> Spend:
        fee = keyset.fee if fee is None else fee
        left, outputs, blinded = sum(1 << note.denomination for note in notes), [], []
        # With no fee, equal notes would otherwise merge until too few are left for the members.
        largest = max(note.denomination for note in notes)
        while left > fee:
            denomination = min(largest, (left - fee).bit_length() - 1)
            outputs.append((denomination, seed := urandom(32)))
            _, serial, factor = output(seed)
            message = G1Point.hash_to_curve(serial, SUITE) * factor
            blinded.append(u8(denomination) + message.to_xy_bytes_be())
            left -= (1 << denomination) + fee
        named, tag = [it.keyset + u8(it.denomination) + it.serial for it in notes], Key()
        terms = tag.public + keyset.id + vec(blinded) + opt(None)
        id = H("request", self.s.mint.id, H("inputs/notes", vec(named)), terms)
        inputs = vec([name + note.signature for name, note in zip(named, notes, strict=True)])
        witnesses = vec([key.sign(id) for key in [tag, *(Key(note.seed) for note in notes)]])
        raw = b"\0" + inputs + terms + witnesses
        self.s.ok.requests += 1
        return Spend(id, raw, keyset, outputs, fee * len(outputs) + left, keyset.is_retired)

    def unblind(self, spend: Spend, signatures: list[bytes]) -> list[Note]:
        notes = []
        for (denomination, seed), blind in zip(spend.outputs, signatures, strict=True):
            secret, serial, factor = output(seed)
            signature = (point(blind) * factor.inverse()).to_xy_bytes_be()
            notes.append(Note(denomination, serial, signature, secret, spend.keyset.id))
        return notes

    def verify(self, spend: Spend) -> None:
        for note in spend.notes:
            key = G2Point.from_compressed_bytes(spend.keyset.keys[note.denomination])
            sides = [point(note.signature), -G1Point.hash_to_curve(note.serial, SUITE)]
            is_signed = GT.pairing_check(sides, [G2Point(), key])
            self.s.ok(10, "each new note verifies under its keyset", is_signed, spend.id)

    async def send(self, spend: Spend) -> bool:
        """One try. Returns whether it brought an outcome."""
        s = self.s
        code, answer = await s.call("/submit", spend.raw, timeout=5)
        if code != 200:
            s.ok(26, "no valid request is called bad", code != 400, answer.decode())
            await sleep(0.3)
            return False
        r = Reader(answer)
        kind = REFUSED if r.int(1) else ACCEPTED
        fact, attestations = r.certificate(kind)
        signers = {it.guardian for it in attestations if s.mint.attests(H("leaf", fact.raw), it)}
        is_signed = fact.about == spend.id and len(signers) >= T
        s.ok(3, "a certificate has enough distinct signers, for this request", is_signed, spend.id)
        if kind == REFUSED:
            spend.refusal = fact.body
        elif spend.position is None:
            spend.position, spend.notes = fact.body[0], self.unblind(spend, r.rows(96))
            self.verify(spend)
            self.notes += spend.notes
            self.fees += spend.fee
        else:
            is_same = (fact.body[0], self.unblind(spend, r.rows(96))) == (
                spend.position,
                spend.notes,
            )
            promise = 87 if spend.keyset.is_retired else 25
            s.ok(promise, "a retry gets the same position and notes", is_same, spend.id)
        return True

    async def race(self) -> None:
        """The same notes go to any keyset and to the active one, until one request is accepted."""
        s, chain = self.s, self.chain
        notes = s.random.sample([it for it in self.notes if it.denomination > 7], 2)
        for note in notes:
            self.notes.remove(note)
        if chain.active.fee and s.random.random() < 0.2:
            code, _ = await s.call("/submit", self.make(notes, chain.active, 0).raw, timeout=5)
            s.ok(88, "a request that leaves out its keyset's fee has no outcome", code != 200)
        self.races.append(race := [self.make(notes, s.random.choice(chain.keysets))])
        while not any(it.position or it.refusal == SPENT for it in race):
            if len(race) == 1 or race[-1].keyset is not chain.active:
                race.append(self.make(notes, chain.active))
            await asyncio.gather(sleep(0.1), *(self.send(it) for it in race if not it.refusal))
        s.spent += notes * any(it.position for it in race)

    async def member(self) -> None:
        while self.is_open:
            await self.race()

    async def is_served(self, promise: int, rule: str, what: str) -> bool:
        async def are_some_accepted(first: int = len(self.races)) -> bool:
            return sum(bool(it.position) for race in self.races[first:] for it in race) >= 8

        return bool(self.s.ok(promise, rule, await self.s.until(are_some_accepted, 60), what))

    async def close(self, but: tuple[int, ...] = ()) -> None:
        """Sends every request again, and judges the outcomes and each guardian's books."""
        s, self.is_open = self.s, False
        await asyncio.gather(*self.members)

        async def again(spend: Spend) -> None:
            if spend.keyset.was_activated:
                is_answered = await s.until(lambda: self.send(spend), 60)
                s.ok(32, "in the end every request has an outcome", is_answered, spend.id)

        await s.each([it for race in self.races for it in race], again, 8)
        for race in self.races:
            winners = sum(bool(it.position) for it in race)
            s.ok(1, "a note is spent into one keyset, once", winners <= 1, race[0].id)
            s.ok(2, "a race between keysets has a winner", winners, race[0].id)
            for it in race:
                s.ok(24, "nothing is both accepted and refused", not (it.position and it.refusal))
                is_true = it.refusal in (None, SPENT, RETIRED if it.keyset.is_retired else None)
                s.ok(87, "only a retired keyset is refused as such", is_true, it.id, it.refusal)
                if it.was_retired or not it.keyset.was_activated:
                    s.ok(87, "a retired or unused keyset issues nothing", not it.position, it.id)
        await self.books_agree([g for g in EVERYONE if g not in but])

    async def books_agree(self, guardians: list[int]) -> None:
        held: Counter[str] = Counter()
        for note in self.notes:
            held[note.keyset.hex()] += 1 << note.denomination
        for g in guardians:

            async def agree(g: int = g) -> bool:
                books = await status(self.s, g)
                return (Counter(books.get("outstanding")), books.get("fees")) == (held, self.fees)

            rule = "each keyset's notes, and the fees, are what the members count"
            self.s.ok(7, rule, await self.s.until(agree, 30), g, self.fees, await status(self.s, g))
