"""A member's devices. Each runs only for one command or one delivery, so any can be copied."""

import json
import re
import shutil
import subprocess
import urllib.request
from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from http.client import HTTPException
from pathlib import Path
from queue import Queue
from threading import Lock
from typing import Any

from upgrade.mint import BLOCK_PORTS, HTTP, PATIENCE_S, Mint, until
from upgrade.trap import Trap
from upgrade.wallets import Wallet, make_original

KILLED = -9
DAY_S = 86_400


@dataclass(frozen=True)
class Cut:
    """Kills a process at a request, after `spared` others. The mint gets it if this `delivers`."""

    spared: int
    delivers: bool


class Town:
    """A mint that `harbormint dev` runs, and what its members' devices share."""

    def __init__(self, mint: Mint, bundle: Path, fee: int) -> None:
        self.mint, self.bundle = mint, bundle
        mint.start("dev", "dev", "--guardians=4", "--folder=.", f"--note-fee={fee}")
        log = mint.folder / "logs/dev.log"
        (self.invite, *_) = until(
            "it opens", lambda: re.findall(r"hminvite1\w+\n", log.read_text())
        )
        (self.gateway,) = re.findall(r"gateway-0 +(\S+)", log.read_text())
        # `dev` takes ports of its own, so the shops have all of these.
        self.places: Queue[int] = Queue()
        for place in range(1, BLOCK_PORTS):
            self.places.put(place)

    def change_fee(self, fee: int) -> None:
        """Rotates the keys, and waits until the first are retired."""

        def is_retired() -> bool:
            with suppress(OSError), HTTP.open(f"{self.gateway}/amendments/4"):
                return True
            return False

        self.mint.amend(range(3), f"--note-fee={fee}", "--notice=0s", "--overlap=0s")
        until("the first keys are retired", is_retired)


class Member:
    """One set of 12 words. All its devices reach the gateway through one trap."""

    def __init__(self, town: Town, name: str) -> None:
        self.town, self.name, self.trap = town, name, Trap(town.gateway)
        self.invite = town.mint.invite(self.trap.server_port)
        self.devices: list[Device] = []
        self.words = ""

    def join(self, kind: type["Device"], funds: int) -> None:
        device = kind(self)
        device.wallet("join", self.invite)
        if funds:
            device.wallet("faucet", funds)
            device.wallet("deposit", funds)
        self.words = device.wallet("backup" if kind is Web else "words")["words"]


class Device(ABC):
    """A folder with a wallet. A method gives what was printed, which is nothing after a kill."""

    wallet: Wallet

    def __init__(self, member: Member) -> None:
        self.member, self.mint = member, member.town.mint
        self.name = f"{member.name}-{len(member.devices)}-{type(self).__name__}"
        self.folder = self.mint.folder / "devices" / self.name
        self.process: subprocess.Popen[bytes] | None = None
        self.turn = Lock()
        member.devices.append(self)

    @abstractmethod
    def restore(self) -> None: ...

    @abstractmethod
    def request(self, price: int, url: str | None) -> str:
        """With a `url` it is a shop's."""

    @abstractmethod
    def resume(self) -> Any: ...

    @abstractmethod
    def take_back(self, number: int, cut: Cut | None) -> Any: ...

    @abstractmethod
    def unclaimed(self, kind: str) -> dict[int, str]:
        """The tokens of those payments, by their numbers."""

    @abstractmethod
    def balance(self) -> dict[str, int]: ...

    @abstractmethod
    def take_delivery(self, body: bytes, cut: Cut | None) -> Any: ...

    def finish(self) -> int:
        """Carries on with all that is pending, and returns what it can then spend."""

        def at_rest() -> dict[str, int]:
            balance = self.balance()
            if not any(balance[part] for part in ("pending", "locked", "unconfirmed")):
                return balance
            self.resume()
            return {}

        return until(f"{self.name} has nothing pending", at_rest)["spendable"]

    def kill(self) -> None:
        if self.process:
            self.process.kill()

    def run(self, *words: object, cut: Cut | None = None) -> Any:
        self.process = self.wallet.begin(*words)
        with self.trapped(self.process, cut):
            printed, aside = self.process.communicate()
        if self.process.returncode == KILLED:
            return {}
        assert printed and self.process.returncode in (0, 1, 3), f"{words[0]}: {aside.decode()}"
        return json.loads(printed)

    @contextmanager
    def trapped(self, process: "subprocess.Popen[bytes]", cut: Cut | None) -> Iterator[None]:
        trap = self.member.trap
        if cut:
            trap.spared, trap.delivers, trap.victim = cut.spared, cut.delivers, process
        try:
            yield
        finally:
            trap.victim = None

    def copy(self, is_image: bool) -> "Device":
        copy = type(self)(self.member)
        shutil.copytree(self.folder, copy.folder)
        if is_image and isinstance(copy, CommandLine):
            make_original(copy.folder / "wallet")
        return copy


class Web(Device):
    """The npm library, with a `NodeStore`."""

    def __init__(self, member: Member) -> None:
        super().__init__(member)
        self.wallet = Wallet(["node", str(member.town.bundle), str(self.folder)])

    def restore(self) -> None:
        if not self.folder.exists():
            self.wallet("join", self.member.invite, self.member.words)
        until("a restore ends", lambda: self.run("restore").get("status") == "done")

    def request(self, price: int, url: str | None) -> str:
        wish = {"amount": {"$bigint": str(price)}} | ({"deliverTo": f"{url}/pay"} if url else {})
        return str(self.wallet("request", json.dumps(wish)))

    def resume(self) -> Any:
        return self.run("resume")

    def take_back(self, number: int, cut: Cut | None) -> Any:
        return self.run("takeBack", json.dumps({"number": number}), cut=cut)

    def unclaimed(self, kind: str) -> dict[int, str]:
        lines = [it for it in self.wallet("history") if it["status"] == "unclaimed"]
        return {it["number"]: it["token"] for it in lines if it["kind"] == kind}

    def balance(self) -> dict[str, int]:
        return {part: int(it["$bigint"]) for part, it in self.wallet("overview")["balance"].items()}

    def take_delivery(self, body: bytes, cut: Cut | None) -> Any:
        with self.turn:
            return self.run("takeDelivery", body.decode(), cut=cut).get("answer", {})


class CommandLine(Device):
    """The program's wallet, in a folder that is a shop's too once it has books."""

    def __init__(self, member: Member) -> None:
        super().__init__(member)
        self.wallet = Wallet.command_line(self.mint, f"../devices/{self.name}/wallet")
        self.books = self.mint.folder / f"{member.name}.sqlite"

    def restore(self) -> None:
        words, invite = self.member.words, self.member.invite
        until("a restore ends", lambda: self.wallet.attempt("restore", invite, given=words)[0] == 0)
        if self.books.exists() and not (self.folder / "shop.sqlite").exists():
            shutil.copy(self.books, self.folder / "shop.sqlite")

    def request(self, price: int, url: str | None) -> str:
        if not url:
            return str(self.wallet("request", price)["request"]["text"])
        key = self.mint.run("shop", f"--data={self.folder}", "key", "add", "test")
        order = json.dumps({"amount": price, "expires_in": DAY_S}).encode()
        with self.shop(None, f"--public-url={url}") as origin:
            made = post(f"{origin}/v1/orders", order, {"Authorization": f"Bearer {key}"})
        self.mint.run("shop", f"--data={self.folder}", "backup", self.books)
        return str(made["request"])

    def resume(self) -> Any:
        return self.run("check")

    def take_back(self, number: int, cut: Cut | None) -> Any:
        return self.run("take-back", number, cut=cut)

    def unclaimed(self, kind: str) -> dict[int, str]:
        lines = self.wallet("history", "--offline", "--last=100")["operations"]
        numbers = [
            it["number"] for it in lines if (it["kind"], it["status"]) == (kind, "unclaimed")
        ]
        return {number: self.run("token", number).get("token", "") for number in numbers}

    def balance(self) -> dict[str, int]:
        return dict(self.wallet("balance", "--offline")["balance"])

    def take_delivery(self, body: bytes, cut: Cut | None) -> Any:
        def answer_or_end() -> Any:
            if self.mint.processes[self.name].poll():
                return [{}]
            with suppress(OSError, HTTPException):
                answer = post(f"{origin}/pay", body, {})
                return answer["status"] != "pending" and [answer]

        with self.turn, self.shop(cut) as origin:
            return until("the shop answers", answer_or_end)[0]

    @contextmanager
    def shop(self, cut: Cut | None, *options: str) -> Iterator[str]:
        """Runs the shop, and kills it afterwards."""
        place = self.member.town.places.get()
        listen = f"--listen={self.mint.address(place)}"
        self.mint.start(self.name, "shop", f"--data={self.folder}", listen, *options)
        process = self.mint.processes[self.name]
        with self.trapped(process, cut):
            until(
                "the shop starts", lambda: process.poll() or self.mint.get(place, "/") is not None
            )
            yield f"http://{self.mint.address(place)}"
        self.mint.kill(self.name)
        said = (self.mint.folder / f"logs/{self.name}.log").read_text()
        # A shop whose wallet knows that it is a copy does not start.
        assert process.returncode == KILLED or said.endswith("restore`\n"), said
        self.member.town.places.put(place)


def post(url: str, body: bytes, headers: dict[str, str]) -> Any:
    with HTTP.open(urllib.request.Request(url, body, headers), timeout=PATIENCE_S) as answer:
        return json.load(answer)
