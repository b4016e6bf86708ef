"""When a request is valid, and when its outputs are rightly signed."""

from . import bls
from .federation import Federation, is_signed
from .wire import Request, Shares, Terms

ITEMS_MAX = 256
AMOUNT_MAX = 2**64 - 1
DIVISORS = dict(
    enumerate((9, 36, 30, 1080, 3780, 10080, 272160, 2721600, 4989600, 359251200), start=4)
)


def worth(items: list) -> int:
    return sum(1 << item.denomination for item in items)


def flaw(federation: Federation, request: Request) -> int | None:
    """The error of the first check that fails."""
    error = plain_flaw(federation, request)
    if error:
        return error
    if not is_witnessed(federation, request):
        return 112
    if any(bls.point(output.blinded) is None for output in request.summary.terms.outputs):
        return 110
    return None if bls.all_hold(note_claims(federation, request)) else 111


def plain_flaw(federation: Federation, request: Request) -> int | None:
    """The same for checks 1 to 6, which are cheap enough for every request."""
    notes, deposit, (_, terms), witnesses, second = request
    brought = deposit.fact.amount if deposit else worth(notes)
    taken = worth(terms.outputs) + (terms.payout.amount if terms.payout else 0)
    due = federation.note_fee * (len(terms.outputs) + bool(deposit))
    checks = (
        (104, len(notes) <= ITEMS_MAX),
        (105, len(terms.outputs) <= ITEMS_MAX),
        (106, {terms.keyset, *(note.keyset for note in notes)} <= federation.keysets.keys()),
        (107, len({note.serial for note in notes}) == len(notes) and second != terms.tag),
        (103, brought > 0),
        (108, taken <= AMOUNT_MAX),
        (109, due <= brought - taken <= due + federation.note_fee),
        (114, not terms.payout or terms.payout.amount > 0),
        (114, not terms.payout or terms.payout.account != federation.id),
        (112, len(witnesses) == 1 + (1 if deposit else len(notes)) + bool(second)),
        (113, not deposit or federation.certifies(deposit)),
    )
    return next((error for error, passes in checks if not passes), None)


def is_witnessed(federation: Federation, request: Request) -> bool:
    notes, deposit, summary, witnesses, second = request
    owners = [deposit.fact.claim] if deposit else [note.serial for note in notes]
    owners += [second] if second else []
    signers, id = [summary.terms.tag, *owners], summary.id(federation.id)
    return len(signers) == len(witnesses) and all(
        is_signed(signer, id, witness) for signer, witness in zip(signers, witnesses, strict=True)
    )


def note_claims(federation: Federation, request: Request) -> list[bls.Claim]:
    """That each note carries a standard BLS signature."""
    return [
        bls.Claim(
            federation.key(keyset, denomination), bls.hash_to_g1(serial), bls.point(signature)
        )
        for keyset, denomination, serial, signature in request.notes
    ]


def plain_shares(federation: Federation, said: Shares) -> list[bytes]:
    """Divided shares times the roster's divisor. What is no point stays as it is."""
    divisor = DIVISORS.get(federation.n, 1) if said.is_divided else 1
    return [bls.multiple(share, divisor) if divisor > 1 else share for share in said.shares]


def output_claims(
    federation: Federation, terms: Terms, points: list[bytes], guardian: int | None = None
) -> list[bls.Claim]:
    """That these are the mint's blind signatures on the outputs, or one guardian's shares."""
    if len(points) != len(terms.outputs):
        return [bls.Claim(b"", None, None)]
    return [
        bls.Claim(
            federation.key(terms.keyset, size, guardian), bls.point(blinded), bls.point(point)
        )
        for (size, blinded), point in zip(terms.outputs, points, strict=True)
    ]
