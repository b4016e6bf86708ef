"""One request, its payer and its payee, and the events that are drawn for them."""

import json
import random
from collections.abc import Callable, Sequence
from functools import partial
from itertools import cycle
from typing import Any

from upgrade.mint import together, until

from .devices import CommandLine, Cut, Device, Member, Town, Web
from .door import Door

FUNDS = 1_000_000
# One note, so no token is partly spent. Each is far more than all the fees of a sale.
PRICES, FEES_MAX = [2**13, 2**14, 2**15], 2_000
PAID_BEFORE, SHOP_REFUSED = 731, 732

KINDS: list[type[Device]] = [Web, CommandLine]


class Sale:
    def __init__(
        self, town: Town, name: str, seed: str, kinds: Sequence[type[Device]], at_shop: bool
    ) -> None:
        self.name, self.chance, self.at_shop = name, random.Random(seed), at_shop
        self.payer, self.payee = Member(town, f"{name}-payer"), Member(town, f"{name}-payee")
        self.price, self.savings = self.chance.choice(PRICES), self.chance.choice([0, FUNDS, FUNDS])
        self.payer.join(kinds[0], FUNDS)
        self.payee.join(kinds[1], self.savings)
        self.door, self.payees_kind = Door(), kinds[1]
        url = self.door.url if at_shop else None
        self.request = self.payee.devices[0].request(self.price, url)
        # All that the payer's devices have shown or posted.
        self.tokens: list[str] = []
        # The shop's signatures and the locked tokens. Each is some device's word that it is paid.
        self.finals: set[str] = set()
        self.is_said_paid = False
        self.log = [f"{name}: a price of {self.price}, and the payee has {self.savings}"]

    def play(self, events: int) -> None:
        payer, payee = self.payer, self.payee
        weights: dict[Callable[[], None], int] = {
            self.pay: 6,
            self.pay_twice_at_once: 2,
            self.show_token: 6,
            self.take_back: 2,
            partial(self.resume, payer): 1,
            partial(self.resume, payee): 1,
            partial(self.multiply, payer): 3,
            partial(self.multiply, payee): 3,
        }
        # The ledger has work to do only if a second device is there before the first payment.
        self.multiply(payer)
        for event in self.chance.choices(list(weights), list(weights.values()), k=events):
            event()

    def multiply(self, member: Member) -> None:
        how = self.chance.choice(["image", "image", "image", "copy", "copy and restore", "restore"])
        source = self.draw(member)
        device: Device
        if how.endswith("restore"):
            kind = self.chance.choice(KINDS)
            device = source.copy(is_image=False) if how == "copy and restore" else kind(member)
            device.restore()
        else:
            device = source.copy(is_image=how == "image")
        self.log.append(f"{device.name}: {how} of {source.name}")

    def pay(self) -> None:
        payer, cut, is_offline = self.draw(self.payer), self.cut(), self.chance.random() < 0.4
        with self.door.opened(self.draw_shop(payer)):
            self.pay_from(payer, cut, ["--offline"] if is_offline else [])

    def pay_twice_at_once(self) -> None:
        payers = self.chance.sample(self.payer.devices, 2)
        shops = cycle([self.draw(self.payee), self.draw(self.payee)])
        with self.door.opened(lambda body: self.deliver(next(shops), body, None) or kill(payers)):
            together(partial(self.pay_from, payer, None, []) for payer in payers)

    def pay_from(self, payer: Device, cut: Cut | None, options: list[str]) -> Any:
        said = self.note(
            payer, f"pay {options}", cut, payer.run("pay", self.request, *options, cut=cut)
        )
        if token := said.get("token"):
            self.tokens.append(token)
            self.finals |= {token} if token.startswith("hmlocked") else set()
        self.is_said_paid |= bool(said.get("proof"))
        return said

    def show_token(self) -> None:
        """In person, or at a shop's till. A payer who has no token to show makes one."""
        payee, cut, luck = self.draw(self.payee), self.cut(), self.chance.random()
        payer, is_offline = self.draw(self.payer), self.chance.random() < 0.25
        if not self.tokens:
            self.pay_from(payer, None, ["--offline"])
        for token in self.tokens[int(luck * len(self.tokens)) :][:1]:
            if self.at_shop:
                body = json.dumps({"request": self.request, "token": token}).encode()
                self.deliver(payee, body, cut)
            else:
                self.receive(payee, token, cut, is_offline)

    def receive(self, payee: Device, token: str, cut: Cut | None, is_offline: bool) -> None:
        options = ["--offline"] if is_offline else []
        said = payee.run("receive", token, *options, cut=cut)
        self.note(payee, f"receive {self.label(token)} {options}", cut, said)
        self.is_said_paid |= status(said) in ("done", "unknown") or code(said) == PAID_BEFORE

    def deliver(self, shop: Device, body: bytes, cut: Cut | None) -> Any:
        token = json.loads(body)["token"]
        self.tokens += [] if token in self.tokens else [token]
        said = self.note(shop, f"take {self.label(token)}", cut, shop.take_delivery(body, cut))
        self.finals |= {said["signature"]} if status(said) == "paid" else set()
        return said

    def take_back(self) -> None:
        payer, cut = self.draw(self.payer), self.cut()
        with self.door.opened(self.draw_shop(payer)):
            for number in payer.unclaimed("send"):
                self.note(payer, "take back", cut, payer.take_back(number, cut))

    def resume(self, member: Member) -> None:
        device = self.draw(member)
        with self.door.opened(self.draw_shop(device)):
            self.note(device, "resume", None, device.resume())

    def draw_shop(self, payer: Device) -> Callable[[bytes], Any]:
        """A shop may deny what it takes. If it is killed or offline, its payer is too."""
        shop, cut = self.draw(self.payee), self.cut()
        fate = self.chance.choice(["honest", "honest", "honest", "denies", "offline"])

        def answer(body: bytes) -> Any:
            said = {} if fate == "offline" else self.deliver(shop, body, cut)
            return {"status": "late"} if said and fate == "denies" else said or kill([payer])

        return answer

    def settle(self) -> tuple[int, int]:
        """All devices are lost, and the words pay once more. Returns what each member redeems."""
        payee, payer = self.payees_kind(self.payee), self.chance.choice(KINDS)(self.payer)
        payee.restore()
        payer.restore()
        self.log.append("all devices are lost")
        was_paid = self.is_said_paid or bool(self.finals)

        def can_pay_no_more() -> bool:
            # A wallet that finds the mint slow pays as if it were offline.
            for number in payer.unclaimed("send"):
                payer.take_back(number, None)
            payer.finish()
            said = self.pay_from(payer, None, [])
            has_paid = said.get("proof") or said.get("token", "").startswith("hmlocked")
            assert not (was_paid and has_paid), "it was called paid, and could be paid"
            return code(said) in (PAID_BEFORE, SHOP_REFUSED) or status(said) == "takenBack"

        with self.door.opened(lambda body: self.deliver(payee, body, None)):
            until("the request is paid", can_pay_no_more)
        assert len(self.finals) <= 1, "two payments were called final"
        # The payer's words bring a cheque that was not swept, and a lock from after the restore.
        for token in payer.unclaimed("lock").values():
            self.note(payee, "recover", None, payee.run("recover", token))
        return self.redeem_all(payer), self.redeem_all(payee)

    def redeem_all(self, device: Device) -> int:
        if amount := device.finish():
            self.note(device, f"redeem {amount}", None, device.run("redeem", amount))
        assert device.finish() == 0
        return amount

    def draw(self, member: Member) -> Device:
        return self.chance.choice(member.devices)

    def cut(self) -> Cut | None:
        cut = Cut(self.chance.randrange(3), self.chance.random() < 0.6)
        return cut if self.chance.random() < 0.5 else None

    def label(self, token: str) -> str:
        return f"{token.split('1')[0]} {self.tokens.index(token)}"

    def note(self, device: Device, deed: str, cut: Cut | None, said: Any) -> Any:
        self.log.append(f"{device.name}: {deed} {cut or ''} -> {status(said)} {code(said) or ''}")
        return said


def kill(payers: list[Device]) -> Any:
    """Their shop gives no answer, and nobody waits for one."""
    for payer in payers:
        payer.kill()
    return {}


def status(said: Any) -> str:
    return str((said.get("operation") or said).get("status", "error" if said else "nothing"))


def code(said: Any) -> int | None:
    found: int | None = (said.get("error") or said.get("problem") or {}).get("code")
    return found
