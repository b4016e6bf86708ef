"""Requests that use up a second tag."""

import asyncio
import os
from typing import Any

from rig import GATEWAYS
from stage import EVERYONE, TINY, Stage, scene
from wire import Key, Reader, http, vec

PAYOUT, SALT_AND_MEMO_BYTES = 1 << 10, 72


def made(s: Stage, tag: Key, second: Key, signer: Key | None = None, pays_out: bool = False) -> Any:
    """A request for one live note. The witness of `second` is by `signer`, if there is one."""
    note = s.live.pop()
    outputs = [] if pays_out else [note.denomination]
    _, plain, seeds = s.make([note], tag=tag, outputs=outputs, payout=PAYOUT * pays_out)
    (r := Reader(plain)).take(1), r.rows(137)
    notes_end = r.at
    r.terms()
    extra = os.urandom(SALT_AND_MEMO_BYTES) + second.public
    body = b"\5" + plain[1:notes_end] + extra + plain[notes_end : r.at]
    request = Reader(body).request(s.mint)
    witnesses = [key.sign(request.id) for key in (tag, Key(note.seed), signer or second)]
    return (request, body + vec(witnesses), seeds), note


@scene(epochs=TINY, notes=512)
async def second_tags(s: Stage) -> None:
    """Requests race for tags, as their first or second, while guardians are killed. Others name a
    second tag that is not theirs."""
    victim, tag = Key(), Key()
    (_, forged, _), _ = made(s, tag, victim, signer=Key())
    (_, doubled, _), _ = made(s, tag, tag)
    (_, whole, _), _ = made(s, tag, victim)
    unsigned = whole[: -4 - 3 * 64] + vec([whole[-192:-128], whole[-128:-64]])
    for what, raw in {"forged": forged, "the same": doubled, "unsigned": unsigned}.items():
        status = (await http(GATEWAYS[0], "/submit", raw))[0]
        s.ok(26, "a second tag needs its own key's witness", status == 400, what, status)
    outcome = await s.submit(made(s, victim, tag)[0], 60)
    s.ok(26, "a rejected request uses up no tag", outcome and outcome.accepted)

    before, paid, losers = await s.balance(s.account.public), 0, list[Any]()
    for turn in range(40):
        x, y, z = Key(), Key(), Key()
        # Any two of these share a tag.
        pairs = [(x, y), (y, x), (z, y), (y, z), (x, z), (z, x)]
        rivals = [made(s, *pair, pays_out=s.random.random() < 0.3) for pair in pairs]
        race = asyncio.gather(*(s.submit(request, 90) for request, _ in rivals))
        if turn % 5 == 4:
            await asyncio.sleep(s.random.uniform(0, 0.05))
            s.rig.kill(*(dead := s.some(s.random.choice((2, 7)))))
            s.rig.start(*dead)
        outcomes = await race
        winners = [at for at, it in enumerate(outcomes) if it and it.accepted]
        s.ok(2, "of rivals for a tag exactly one wins", all(outcomes) and len(winners) == 1, turn)
        for at, ((request, _, _), note) in enumerate(rivals):
            (s.spent if at in winners else losers).append(note)
            paid += PAYOUT * (at in winners and not request.outputs)
        for at in winners:
            late = await s.submit(s.make([s.live[0]], tag=pairs[at][1]), 60)
            s.ok(2, "a second tag is used up", late and not late.accepted, turn)

    for g in s.some(2):
        s.rig.reboot(g)
        os.rename(s.rig.data(g), s.rig.data(g) + "-lost")
        s.rig.start(g)
    kept = await s.swap(losers, 60)
    s.ok(24, "the losers keep their notes", kept and kept.accepted)
    await s.rig.unready()
    await s.ledger_is_whole(25, "second tags", EVERYONE)

    async def is_paid() -> bool:
        return bool(await s.balance(s.account.public) == before + paid)

    s.ok(21, "a redemption with two tags is paid once", await s.until(is_paid, 30), paid)
    status, said = await s.run_command("audit", s.rig.invite)
    s.ok(50, "the audit counts it once", status == 0, said[-200:])
