"""The bytes of docs/reserve-api.md."""

from .federation import Federation, is_signed
from .wire import U64, H, listed, optional

# In the order of their codes.
REFUSALS = [
    "no_amount",
    "insufficient_funds",
    "no_claim_key",
    "mint_account",
    "faucet_limit",
    "expired",
    "supply_limit",
    "winding_down",
    "reference_used",
]


def transfer_id(federation: Federation, transfer: dict) -> bytes:
    return H("reserve/transfer", federation.reserve + _transfer(transfer))


def is_authorized(federation: Federation, signed: dict) -> bool:
    transfer = signed["transfer"]
    owner = bytes.fromhex(transfer["from"] or transfer["to"])
    return is_signed(owner, transfer_id(federation, transfer), bytes.fromhex(signed["signature"]))


def is_signed_page(federation: Federation, answer: dict) -> bool:
    page = answer["statement"]
    movements = listed([_movement(movement) for movement in page["movements"]])
    digest = H("reserve/page", U64(page["after"]) + movements + U64(page["length"]))
    return is_signed(federation.reserve, digest, bytes.fromhex(answer["signature"]))


def is_signed_paid(federation: Federation, paid: dict) -> bool:
    requests = listed([bytes.fromhex(id) for id in paid["requests"]])
    digest = H("paid", federation.id + requests)
    return is_signed(federation.reserve, digest, bytes.fromhex(paid["signature"]))


def _movement(movement: dict) -> bytes:
    if signed := movement.get("transfer"):
        return b"\0" + _transfer(signed["transfer"]) + bytes.fromhex(signed["signature"])
    if line := movement.get("refusal"):
        return b"\3" + bytes.fromhex(line["transfer"]) + bytes([REFUSALS.index(line["refusal"])])
    return b"\1" + bytes.fromhex(movement["payout"]["mint"] + movement["payout"]["receipt"])


def _transfer(transfer: dict) -> bytes:
    payer, payee, claim, nonce = (
        transfer[name] and bytes.fromhex(transfer[name])
        for name in ("from", "to", "claim", "nonce")
    )
    return optional(payer) + payee + U64(transfer["amount"]) + optional(claim) + nonce
