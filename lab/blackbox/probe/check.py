"""Holds a record against the promises of docs/promises.md, from the raw bytes alone. Usage:
check.py FOLDER"""

import bisect
import functools
import glob
import itertools
import json
import sys
from collections import Counter, defaultdict

from faults import promise_of
from py_arkworks_bls12381 import G1Point
from verdict import Verdict
from wire import (
    ACCEPTED,
    CHECKED,
    DEPOSIT,
    REFUSALS,
    REFUSED,
    SHARES,
    F,
    H,
    Log,
    N,
    Reader,
    Statement,
    T,
    combine,
    fast_point,
    opt,
    output,
    point,
    root,
    signed,
    transfer_bytes,
    u64,
    unhex,
    vec,
)


class Facts:
    """All that was signed, with every signature verified. The rules below see nothing else."""

    def __init__(self, folder):
        self.events, self.forged = defaultdict(list), []
        for path in sorted(glob.glob(f"{folder}/*.record")):
            for kind, *rest in Log.read(path):
                self.events[kind].append(rest)
        _, self.bad, mint = self.events["setup"][0]
        # Then there was no final audit, and some outcomes are unknown.
        self.halted = bool(self.events["halted"])
        self.mint = mint
        self.lies = {raw for _, raw in self.events["lie"]}
        self.requests, self.seeds, self.invalid, ids = {}, {}, {}, {}
        for raw, seeds, bad in self.events.pop("request"):
            request = Reader(raw).request(mint)
            ids[raw] = ids[request.summary] = request.id
            if bad:
                self.invalid[raw] = request.id, *bad
            if bad:
                self.requests.setdefault(request.id, request)
            else:
                self.requests[request.id], self.seeds[request.id] = request, seeds
        self.sent, self.asked = {}, {}  # when each request and each nonce was first sent
        # (when, by which session or None, statement, guardian, position of its header).
        self.said = []
        self.heads, self.certificates, self.issued, self.reads, self.errors = set(), [], [], [], []

        def first(table, key, t):
            return table.__setitem__(key, min(t, table.get(key, t)))

        for _, kind, body, t in self.events.pop("query", []):
            first(self.sent, ids[body], t) if kind < 2 else first(self.asked, body[:32], t)
        for session, t, frame in self.events.pop("reply", []):
            if frame[0]:
                continue
            statements, a = Reader(frame[1:]).bulletin()
            if self.hear(root([s.raw for s in statements]), a):
                self.said += [(t, session, s, a.guardian, a.position) for s in statements]
        for _, path, body, sent, t, status, answer in self.events.pop("call"):
            r = Reader(answer)
            if path == "/submit" and body in self.invalid:
                if status:
                    self.errors.append((body, json.loads(answer)["code"] if status != 200 else 0))
            elif path == "/submit":
                first(self.sent, ids[body], sent)
                if status in (400, 413):
                    self.errors.append((body, json.loads(answer)["code"]))
            if status != 200:
                continue
            if path in ("/check", "/find"):
                first(self.asked, body[:32], sent)
                self.reads.append(
                    (
                        sent,
                        body,
                        [(a.guardian, s) for s, a in r.vec(r.attested) if self.attested(t, s, [a])],
                    )
                )
                continue
            kind = (
                DEPOSIT
                if path == "/attest-deposit"
                else REFUSED
                if path == "/submit" and r.int(1)
                else ACCEPTED
            )
            s, attestations = r.certificate(kind)
            self.certificates.append(
                (sent, t, ids.get(body, body), s, self.attested(t, s, attestations))
            )
            if kind == ACCEPTED:
                self.issued.append((sent, path, s.about, r.rows(96)))
        self.journal = []
        for (page,) in self.events["page"]:
            p, moves = page["statement"], []
            for m in p["movements"]:
                if t := m.get("transfer"):
                    moves.append(b"\0" + transfer_bytes(t["transfer"]) + unhex(t["signature"]))
                    self.journal.append(
                        (
                            H("reserve/transfer", mint.reserve, transfer_bytes(t["transfer"])),
                            t["transfer"],
                            None,
                        )
                    )
                elif line := m.get("refusal"):
                    moves.append(b"\3" + unhex(line["transfer"]) + REFUSALS[line["refusal"]])
                else:
                    moves.append(b"\1" + unhex(m["payout"]["mint"] + m["payout"]["receipt"]))
                    s, attestations = Reader(unhex(m["payout"]["receipt"])).certificate(ACCEPTED)
                    self.certificates.append(
                        (0, float("inf"), s.about, s, self.attested(float("inf"), s, attestations))
                    )
                    self.journal.append((s.about, None, s.body[1]))
            if not signed(
                mint.reserve,
                H("reserve/page", u64(p["after"]), vec(moves), u64(p["length"])),
                unhex(page["signature"]),
            ):
                self.forged.append("a page")
        self.balance = None if self.halted else self.events["balance"][0][0]["statement"]["amount"]

    def hear(self, leaf, a):
        if not self.mint.attests(leaf, a):
            return self.forged.append(f"an attestation by {a.guardian}")
        self.heads.add((a.position, a.head))
        return True

    def attested(self, t, s, attestations):
        good = [a for a in attestations if self.hear(H("leaf", s.raw), a)]
        self.said += [
            (t, None, s, a.guardian, a.position)
            for a in good
            if not (a.guardian == self.bad and s.raw in self.lies)
        ]
        return [a.guardian for a in good]


def judge(x, curves=10**9):
    """No guardian cheats here, save in the recorded lies. So one guardian's word for an acceptance
    counts as minting."""
    ok, mint, e = Verdict(), x.mint, x.events
    whole = (lambda *_: None) if x.halted else ok  # for the rules that need every request's outcome

    def during(t):
        return next((name for name, a, b in e["fault"] if a < t < b), "no fault")

    def inputs(r):
        return [n.serial for n in r.notes] + ([r.deposit.about] if r.deposit else [])

    ok(3, "every signature in the record verifies", not x.forged, x.forged[:3])
    whole(32, "every member finished its audit", len(e["finished"]) == 3)

    places, refused, shares, heard, signers, receipted = (
        defaultdict(set),
        set(),
        defaultdict(set),
        {},
        defaultdict(set),
        {},
    )
    for t, _, s, g, _ in sorted(
        (row for row in x.said if row[2].kind < DEPOSIT), key=lambda row: row[0]
    ):
        if s.kind == REFUSED:
            refused.add(s.about)
            continue
        heard.setdefault(s.about, t)
        if s.kind == SHARES:
            shares[s.about].add((g, tuple(s.body)))
            continue
        places[s.about].add(s.body)
        signers[s.about].add(g)
        if len(signers[s.about]) >= T:
            receipted.setdefault(s.about, t)
    for id in heard:
        ok(
            7,
            "only valid requests are accepted or get shares",
            id in x.seeds and (id in places or x.halted),
            id,
        )
    position = {id: min(p)[0] for id, p in places.items() if id in x.seeds}
    order = sorted(position, key=position.get)
    spender, filed, at, born = {}, {}, {}, {}
    held, outstanding, deposited, redeemed = 0, 0, mint.redeemed, mint.redeemed
    transfers = {id: t for id, t, _ in x.journal if t}
    for id in order:
        r, p = x.requests[id], position[id]
        ok(
            5,
            "a request has one position, and a position one request",
            places[id] == {(p, r.payout)} and at.setdefault(p, id) == id,
            id,
        )
        ok(24, "no guardian refuses what is accepted", id not in refused, id)
        whole(3, "what one guardian accepts gets t signers", id in receipted, id)
        for name in inputs(r):
            ok(
                *((21, "a deposit is credited once") if r.deposit else (1, "a note is spent once")),
                name not in spender,
                name,
            )
            spender.setdefault(name, p)
        ok(1, "a tag is used once", filed.setdefault(r.tag, id) == id, id)
        for n in r.notes:
            whole(
                7,
                "a spent note was issued earlier, at this value",
                born.get(n.serial) == n.denomination,
                id,
            )
        for (d, _), seed in zip(r.outputs, x.seeds[id], strict=False):
            born[serial_of(seed)] = d
        credit, debit, made = (
            r.deposit.body[0] if r.deposit else 0,
            r.payout[1] if r.payout else 0,
            sum(1 << d for d, _ in r.outputs),
        )
        burnt, due = (
            sum(1 << n.denomination for n in r.notes),
            mint.fee * (len(r.outputs) + bool(r.deposit)),
        )
        deposited, redeemed, outstanding, held = (
            deposited + credit,
            redeemed + debit,
            outstanding + made - burnt,
            held + credit + burnt - made - debit,
        )
        ok(
            7,
            "each request and each prefix of the order is backed",
            made + debit <= credit + burnt and outstanding <= deposited - redeemed,
            id,
        )
        ok(
            27,
            "each accepted request pays its fee, and no more",
            due <= credit + burnt - made - debit <= due + mint.fee,
            id,
        )
    whole(
        7,
        "after redeeming all, the mint's account holds just the fees",
        outstanding == 0 and x.balance == held,
        outstanding,
        x.balance,
        held,
    )
    # What a report may say of the payouts, since the last acknowledgements may be on their way.
    settled, unpaid, stages = mint.settled, redeemed - mint.redeemed, set()
    for id in (id for id in order if x.requests[id].payout):
        account, amount = x.requests[id].payout
        place, payout = id + u64(position[id]), account + u64(amount)
        stages.add(settled + unpaid.to_bytes(16, "little") + opt(place + payout))
        settled, unpaid = H("settled", settled, place, opt(payout)), unpaid - amount
    stages.add(settled + bytes(16) + opt(None))
    for g, nonce, raw in e["report"]:
        ok(
            7,
            "each guardian's signed books are the model's",
            raw[8:72]
            == b"".join(
                n.to_bytes(16, "little", signed=True)
                for n in (deposited, redeemed, held, outstanding)
            )
            and raw[72:80] == u64(0)
            and raw[80:88] == u64(mint.credits + sum(bool(x.requests[id].deposit) for id in order))
            and raw[88:-73] in stages
            and raw[-65] == 0
            and signed(mint.ids[g], H("report", mint.id, nonce, raw[:-64]), raw[-64:]),
            g,
        )

    for s in {s for _, _, s, _, _ in x.said if s.kind == DEPOSIT} | {
        x.requests[id].deposit for id in order
    } - {None}:
        t = transfers.get(s.about, {})
        whole(
            21,
            "an attested or credited deposit is in the reserve's journal",
            (t.get("to"), t.get("amount"), t.get("claim"))
            == (mint.id.hex(), s.body[0], s.body[1].hex()),
            s.about,
        )
    paid = Counter((id, payout) for id, _, payout in x.journal if payout)
    owed = {(id, x.requests[id].payout) for id in order if x.requests[id].payout}
    for key in owed | set(paid):
        whole(
            21,
            "a redemption is paid once, and nothing else is",
            key in owed and paid[key] == 1,
            key[0],
            paid[key],
        )
    made = Counter(id for id, t, _ in x.journal if t)
    for id, _ in e["transfer"]:
        whole(
            47,
            "an answered transfer is in the journal once, and credited",
            made[id] == 1 and (transfers[id]["from"] is None or id in spender),
            id,
        )

    for id in x.seeds.keys() - position.keys():
        r = x.requests[id]
        whole(
            24,
            "every other valid request is refused, for a real conflict",
            id in refused and (r.tag in filed or any(n in spender for n in inputs(r))),
            id,
        )
    for (ids,) in e["race"]:
        whole(2, "a race has exactly one winner", sum(id in position for id in ids) == 1, ids[0])
        if x.halted:
            continue
        times = sorted(x.sent[id] for id in ids)
        if times[2] - times[0] < 0.005:
            ok(
                14,
                "so has one with three contenders inside 5 ms",
                sum(id in position for id in ids) == 1,
                ids[0],
            )
    for body, code in x.errors:
        id, name, want = x.invalid.get(body, (0, "a valid request", None))
        # Only a witness differs, so it may get the original's answer.
        if name == "theft" and code == 0 and id in x.seeds:
            ok(
                22,
                "a copy with the original's id is answered only as the accepted original",
                id in position,
                id,
            )
            continue
        ok(
            22
            if name == "theft"
            else 21
            if "deposit" in name
            else 12
            if "denomination" in name
            else 26,
            "a bad request is rejected, and no good one",
            want and code and code // 100 != 2,
            name,
            code,
        )
        if code not in (want, 301, 302, 303):
            ok.notes.append(f"{name}: error {code}, where the docs suggest {want}")

    audit, retried, replayed = float("inf") if x.halted else e["audit"][0][0], set(), set()
    for sent, _, about, s, guardians in x.certificates:
        ok(
            3,
            "a certificate has enough distinct signers, for this request",
            s.about == about and guardians == sorted(set(guardians)) and len(guardians) >= T,
            about,
        )
        if sent > audit and s.kind == ACCEPTED:
            retried.add(about)
        if sent > audit and s.kind == REFUSED and len(x.requests[about].notes) == 1:
            replayed.add(x.requests[about].notes[0].serial)
    for id in (id for id in order if x.sent[id] < audit):
        whole(3, "after all faults and a restart, a retry gets its receipt", id in retried, id)
        for n in x.requests[id].notes:
            whole(
                1,
                "after all faults and a restart, a replay is refused",
                n.serial in replayed,
                n.serial,
            )
    signatures = {}
    for sent, path, id, blind in x.issued:
        ok(
            25,
            "every answer has the same signatures",
            signatures.setdefault(id, blind) == blind and len(blind) == len(x.requests[id].outputs),
            id,
        )
        if sent > audit:
            ok(
                4,
                "after all faults and a restart, the outputs are issued again",
                signatures[id] == blind,
                id,
            )
        if path == "/collect" and any(
            a < sent < b and receipted.get(id, b) < a for a, b in e["two down"]
        ):
            ok(4, "older notes are collected with two guardians dead", signatures[id] == blind)

    # Order, and order in time.
    heads = {}
    for p, head in sorted(x.heads):
        ok(9, "a position has one head", heads.setdefault(p, head) == head, p)
    head, unpaid, acks = mint.head, [], max(heads, default=0) - mint.position - len(order)
    whole(
        5,
        "the last position counts each acceptance and each payout",
        acks == len(owed),
        acks,
        len(owed),
    )
    for p in range(mint.position + 1, 0 if x.halted else max(heads, default=0) + 1):
        if p in at:
            head, unpaid = (
                mint.next_head(head, b"\0" + at[p]),
                unpaid + [at[p]] * bool(x.requests[at[p]].payout),
            )
        else:  # a gap in the order acknowledges the oldest payout
            head, unpaid = mint.next_head(head, b"".join([b"\1", *unpaid[:1]])), unpaid[1:]
        if p in heads:
            ok(5, "a signed head is the hash of the receipted order", head == heads[p], p)
            head = heads[p]

    def floor(pairs):  # the highest position known before a time
        pairs = sorted(pairs)
        times, highs = [t for t, _ in pairs], [0, *itertools.accumulate((p for _, p in pairs), max)]
        return lambda t: highs[bisect.bisect_left(times, t)]

    newest_receipt = floor((t, position[id]) for id, t in receipted.items() if id in position)
    for id in order:
        ok(
            5,
            "a request sent after a receipt is ordered after it",
            position[id] > newest_receipt(x.sent[id]),
            id,
        )
    own_word = [
        floor((t, p) for t, session, _, by, p in x.said if by == g and session != N)
        for g in range(N)
    ]
    # Every request has its outcome, and every payout is acknowledged.
    rest = float("inf") if x.halted else e["rest"][0][0]
    twins = [(a, b) for name, a, b in e["fault"] if name == "twins"]
    for t, _session, s, g, _ in x.said:
        if s.kind < CHECKED:
            continue
        p, items = s.body
        if s.kind == CHECKED:
            wrong = [n for n, spent in items if spent != (spender.get(n, p + 1) <= p)]
        else:
            wrong = [
                n
                for n, record in items
                if (record and record[:2])
                != (
                    (filed[n], position[filed[n]])
                    if n in filed and position[filed[n]] <= p
                    else None
                )
            ]
        whole(28, "a reading is the ledger at its position", not wrong, g, p, len(wrong), t)
        if t > rest and x.asked[s.about] > rest + 1:
            ok(
                5,
                "at rest, each guardian alone has the whole ledger",
                not wrong and p >= newest_receipt(float("inf")),
                g,
            )
        elif t > audit:
            ok(
                5,
                "after the restart, each guardian has every earlier receipt",
                p >= newest_receipt(min(audit, x.asked[s.about] - 1)),
                g,
            )
        if g != x.bad or not any(a < t < b for a, b in twins):
            ok(
                promise_of(fault := during(t), 28),
                "no guardian answers from before what it has signed",
                p >= own_word[g](x.asked[s.about]),
                f"guardian {g} at {p}, after {own_word[g](x.asked[s.about])}",
                fault,
            )
    for sent, body, answers in x.reads:
        for i in range((len(body) - 36) // 32):
            name = body[36 + 32 * i : 68 + 32 * i]
            votes = Counter(
                bool(found)
                for g, (n, found) in {
                    g: s.body[1][i] for g, s in answers if s.about == body[:32]
                }.items()
                if n == name
            )
            p = spender.get(name) or position.get(filed.get(name), float("inf"))
            ok(
                6,
                "a gateway's read is settled, and no older than any receipt",
                votes[True] > F
                if p <= newest_receipt(sent)
                else votes[True] > F or votes[False] >= T,
                name,
                votes,
                sent,
            )

    # What the faults did.
    by_time = sorted((t, id) for id, t in x.sent.items())

    def between(a, b):
        return [
            id for _, id in by_time[bisect.bisect(by_time, (a,)) : bisect.bisect(by_time, (b,))]
        ]

    for name, a, b in e["cut"]:
        for id in between(a, b):
            ok(
                8,
                "nothing first sent without a quorum is accepted before the heal",
                heard.get(id, b) >= b,
                name,
                id,
            )
    for promise, what, a, b in e["serving"]:
        ok(
            promise,
            "new requests get receipts",
            any(receipted.get(id, b + 1) <= b for id in between(a, b)),
            what,
        )
    for name, stuck in e["back"]:
        ok(promise_of(name, 32), "every guardian comes back unaided", not stuck, name, stuck)
    for g, live in e["rebuilt"]:
        ok(35, "a guardian with only its key file goes live", live, g)
    for (name,) in e["halted"]:
        ok(32, "the mint comes back from every fault", False, name)
    for t, name, code, words in e["exit"]:
        ok(
            32,
            "no process exits unless its files were damaged",
            any(g == name and 0 < t - at < 100 for at, g, *_ in e["damage"])
            or name == x.bad
            and any(a < t < b for a, b in twins),
            name,
            words,
        )
        ok.notes.append(f"{name} exited with {code}: {words[-1][-150:]}")
    for (file,) in e["file"]:
        ok(11, "every server hands out the same keys", file == e["setup"][0][0])
    first_lie = min([t for t, _ in e["lie"]] + [a for a, _ in twins], default=float("inf"))
    for t, gateway, proofs in e["proofs"]:
        ok(
            29,
            "no honest guardian is named",
            all(p["guardian"] == x.bad and t > first_lie for p in proofs),
            [(p["guardian"], p["offence"]) for p in proofs],
            t,
        )
        if gateway:
            ok(16, "each gateway names the liar", proofs, t)
        for p in proofs * gateway:
            s, a = Reader(unhex(p["proof"])[1:]).attested()
            ok(
                16,
                "its proof is a signed lie that was really told",
                s.raw in x.lies and a.guardian == x.bad and mint.attests(H("leaf", s.raw), a),
            )
        ok.notes += {f"guardian {p['guardian']} is named for {p['offence']}" for p in proofs}
    for name, a, b in e["fault"]:
        times = [a] + sorted(t for t in receipted.values() if a < t < b) + [b]
        ok.notes.append(
            f"fault {name}: {b - a:.0f} s, {len(times) - 2} receipts, longest gap "
            f"{max(q - p for p, q in itertools.pairwise(times)):.1f} s"
        )
    ok.notes += [str(note) for note in e["note"]] + [
        f"damage: {part} {how}, {n} files" for _, _, part, how, n in e["damage"]
    ]

    if curves:  # of how many requests
        pairs, blinded = defaultdict(list), functools.cache(fast_point)
        for id in order[:curves]:
            outputs = x.requests[id].outputs
            for g, row in [*shares[id]] + [(N, signatures.get(id, ()))]:
                for (d, b), s in zip(outputs, row, strict=False):
                    pairs[d, g].append((b, s))
        for (d, g), some in pairs.items():
            good = mint.fits(d, g, [(blinded(b), point(s)) for b, s in some])
            for _ in some:
                ok(
                    *(
                        (15, "every blind signature verifies, liar or not")
                        if g == N
                        else (10, "every share verifies")
                    ),
                    good,
                    d,
                    g,
                )
        for id in [id for id in order if len(shares[id]) == N and x.requests[id].outputs][::40][
            :40
        ]:
            (d, b), by = x.requests[id].outputs[0], {g: row[0] for g, row in shares[id]}
            for size in (T, T - 1):
                for subset in itertools.combinations(by, size):
                    ok(
                        10,
                        "every 5 of 7 give the mint's signature, and no 4",
                        (
                            combine({g: by[g] for g in subset}).to_xy_bytes_be()
                            == signatures.get(id, [0])[0]
                        )
                        == (size == T)
                        or id not in signatures,
                        id,
                    )
    return ok


serial_of = functools.cache(lambda seed: output(seed)[1])


def doctorings(x):
    """(promise that must break, what is done, the attributes to replace)"""
    accepted = {s.about: s for _, _, s, _, _ in x.said if s.kind == ACCEPTED}
    loser = next(
        id
        for (ids,) in x.events["race"]
        for id in ids
        if id not in accepted and x.requests[id].notes and len(ids) > 3
    )

    def say(s, session=0, t=x.events["audit"][0][0]):
        return {"said": x.said + [(t, session, s, (x.bad + 1) % N, 0)]}

    some, (_, _, reading, _, _) = (
        list(accepted.values())[len(accepted) // 2],
        next(row for row in reversed(x.said) if row[2].kind == CHECKED),
    )
    payout, deposit = (
        next(m for m in x.journal if m[2]),
        next(m for m in x.journal if m[1] and m[1]["claim"]),
    )
    p, (sent, t, about, s, guardians) = (
        max(x.heads)[0],
        next(c for c in x.certificates if c[3].kind == ACCEPTED),
    )
    spent = next(x.requests[id].notes[0].serial for id in accepted if x.requests[id].notes)

    def events(kind, row):
        return {"events": defaultdict(list, {**x.events, kind: x.events[kind] + [row]})}

    yield (
        1,
        "a race's loser is accepted too",
        say(Statement(ACCEPTED, loser, (p + 1, x.requests[loser].payout), b"")),
    )
    yield 7, "a race's loser gets shares", say(Statement(SHARES, loser, [], b""))
    yield (
        24,
        "a loser never gets its refusal",
        {"said": [row for row in x.said if row[2].about != loser]},
    )
    yield (
        3,
        "a receipt counts one signer twice",
        {"certificates": x.certificates + [(sent, t, about, s, guardians[:1] + guardians[:4])]},
    )
    yield (
        25,
        "a retry gets other signatures",
        {"issued": x.issued + [(0, "/submit", x.issued[0][2], [])]},
    )
    yield (
        5,
        "a request has a second position",
        say(some._replace(body=(some.body[0] + 1, some.body[1]))),
    )
    yield (
        5,
        "the heads are not those of the order",
        {"heads": {(p, H("other", head)) for p, head in x.heads}},
    )
    yield 9, "a position has a second head", {"heads": x.heads | {(p, bytes(32))}}
    yield (
        28,
        "a spent note reads as unspent",
        say(reading._replace(body=(p, [(n, 0) for n, _ in reading.body[1]]))),
    )
    last = max(x.asked, key=x.asked.get)
    behind = reading._replace(
        about=last, body=(max(it.body[0] for it in accepted.values()) - 1, [])
    )
    yield 5, "a guardian is behind at rest", say(behind, t=x.asked[last])
    early = say(behind._replace(body=(1, [])), t=x.events["rest"][0][0])
    yield 5, "a guardian has lost receipts in the restart", early
    *refusal, signers = next(c for c in x.certificates if c[3].kind == REFUSED)
    few = {"certificates": [*x.certificates, (*refusal, signers[: T - 1])]}
    yield 3, "a refusal has one signer too few", few
    yield 28, "a guardian answers from an old state", say(reading._replace(body=(1, [])))
    yield (
        6,
        "a gateway's read is stale",
        {
            "reads": x.reads
            + [
                (
                    float("inf"),
                    bytes(32) + vec([spent]),
                    [(g, Statement(CHECKED, bytes(32), (1, [(spent, 0)]), b"")) for g in range(T)],
                )
            ]
        },
    )
    yield 2, "a race has no winner", events("race", ([loser] * 3,))
    yield 7, "the mint's account is one short", {"balance": x.balance - 1}
    yield 21, "a payout is made twice", {"journal": x.journal + [payout]}
    yield 21, "a deposit was never made", {"journal": [m for m in x.journal if m is not deposit]}
    yield (
        8,
        "requests are accepted during a cut",
        events("cut", ("doctored", x.sent[some.about] - 1, x.sent[some.about] + 100)),
    )
    yield (
        22,
        "a thief's copy is answered",
        {
            "errors": x.errors
            + [
                (
                    next(
                        b
                        for b, (id, name, _) in x.invalid.items()
                        if name == "theft" and id not in x.seeds
                    ),
                    0,
                )
            ]
        },
    )
    yield (
        26,
        "a blank witness is answered",
        {
            "errors": x.errors
            + [(next(b for b, (_, name, _) in x.invalid.items() if name == "blank witness"), 0)]
        },
    )
    yield (
        29,
        "an honest guardian is named",
        events("proofs", (0, False, [{"guardian": (x.bad + 1) % N, "offence": "bad_share"}])),
    )
    yield (
        15,
        "a blind signature is wrong",
        {
            "issued": [
                (a, b, id, [G1Point().to_xy_bytes_be()] + row[1:] if id == x.issued[0][2] else row)
                for a, b, id, row in x.issued
            ]
        },
    )


def doctored(i):
    promise, what, changes = next(itertools.islice(doctorings(FACTS), i, None))
    FACTS.__dict__.update(changes)  # in a process of its own
    return (
        promise,
        what,
        {
            key: len(cases)
            for key, cases in judge(FACTS, curves=500 * (promise == 15)).broken.items()
        },
    )


def main(folder):
    import multiprocessing

    global FACTS
    FACTS = Facts(folder)
    ok = judge(FACTS)
    ok.requests = len(FACTS.requests)
    if FACTS.halted:
        return ok
    with multiprocessing.get_context("fork").Pool(4, maxtasksperchild=1) as pool:
        for promise, what, broken in pool.imap(doctored, range(sum(1 for _ in doctorings(FACTS)))):
            ok.doctored(
                promise,
                what,
                any(
                    key[0] == promise and count > len(ok.broken.get(key, ()))
                    for key, count in broken.items()
                ),
            )
    return ok


if __name__ == "__main__":
    (ok := main(sys.argv[1])).show()
    sys.exit(not ok.passed())
