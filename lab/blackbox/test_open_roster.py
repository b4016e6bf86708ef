"""Open bugs of a mint that has added a guardian. Each test is expected to fail."""

import os
import re
import shutil
import signal
import urllib.error
from functools import partial
from pathlib import Path

from known_bug import fails
from test_town import InTown
from upgrade.mint import FIRST_GUARDIAN, GATEWAY, GUARDIANS, HTTP, PATIENCE_S, until
from upgrade.trap import Trap
from upgrade.wallets import Wallet

NEWCOMER = len(GUARDIANS)
FOUNDERS = [f"guardian-{number}" for number in GUARDIANS]
# Places in the block of ports.
LAGGING, CLOSED = GATEWAY + 1, GATEWAY + 2


class OpenBugs(InTown):
    def test_images_that_a_gateway_has_stopped_pay_no_token_twice_after_a_reboot(self) -> None:
        mint, thief = self.mint, Wallet.command_line(self.mint, "thief")
        thief("join", self.town.invite)
        token = self.town.ada("send", "1.00")["token"]
        self.cut_the_power()
        shutil.copytree(self.folder / "data", self.folder / "images", copy_function=image)
        self.start_the_founders()
        mint.await_ready(GUARDIANS)
        self.add_a_guardian()
        # A gateway with a later receipt would halt the images, which outlasts a reboot.
        self.town.bo("receive", token, "--direct")

        mint.processes["gateway"].send_signal(signal.SIGSTOP)
        self.cut_the_power()
        (self.folder / "data").rename(self.folder / "lost")
        (self.folder / "images").rename(self.folder / "data")
        self.start_the_founders()
        mint.await_ready(GUARDIANS)
        mint.processes["gateway"].send_signal(signal.SIGCONT)
        until("the gateway has stopped the images", self.are_outdated)

        mint.kill("gateway")
        self.cut_the_power()
        self.start_the_founders()
        until(
            "they have opened, or remember",
            lambda: self.are_outdated() or all(mint.page(it, "/ready") for it in GUARDIANS),
        )
        has_paid = not self.are_outdated() and thief.attempt("receive", token, "--direct")[0] == 0
        with fails(1003, "the token has paid twice", self.id()):
            self.assertFalse(has_paid, "the token has paid twice")

    def test_a_gateway_that_has_missed_a_new_guardian_calls_no_true_deposit_bad(self) -> None:
        # It reaches the guardians' ports for members, but no page that has amendments.
        closed = f'"url": "http://{self.mint.address(CLOSED)}"'
        file = re.sub(r'"url": "[^"]*"', closed, self.mint.federation.read_text())
        (self.folder / "cut-off.json").write_text(file)
        options = ["--federation=cut-off.json", f"--listen={self.mint.address(LAGGING)}"]
        self.mint.start("lagging", "gateway", *options, "--threads=2")
        until("it is ready", lambda: self.mint.get(LAGGING, "/ready"))
        forgery = self.unsent_deposit(self.town.ada)[:-9] + bytes(9)
        until("it has rejected a forgery", lambda: self.call(LAGGING, "/submit", forgery)[0] == 400)
        verified = re.compile(rb"screen_verified_total [1-9]")
        until("its screen is up", lambda: verified.search(self.call(LAGGING, "/metrics")[1]))

        self.add_a_guardian()
        # The attestation now needs the newcomer, so it cannot pass for one of the founders'.
        self.mint.kill(*FOUNDERS[:2])
        deposit = self.unsent_deposit(self.town.bo)

        def verdict() -> list[tuple[int, bytes]]:
            status, answer = self.call(LAGGING, "/submit", deposit)
            return [(status, answer)] if status and b'"code":301' not in answer else []

        [(status, answer)] = until("it is not busy", verdict)
        until(
            "the other gateway takes it", lambda: self.call(GATEWAY, "/submit", deposit)[0] == 200
        )
        with fails(1742, '"code":113', self.id()):
            self.assertNotEqual(status, 400, answer.decode(errors="replace"))

    def test_a_newcomers_operator_who_reaches_no_founder_is_not_told_it_has_no_seat(self) -> None:
        self.add_a_guardian()
        command = (
            "amend",
            f"--federation={self.mint.federation}",
            f"--keys=keys/guardian-{NEWCOMER}",
        )
        # To the command, this is the same as if they had all moved.
        self.mint.kill("reserve", *FOUNDERS)
        try:
            said = self.mint.run(*command, "list")
        except AssertionError as refusal:
            said = str(refusal)
        with fails(1741, "has no seat in the mint now", self.id()):
            self.assertNotIn("no seat", said)

    def add_a_guardian(self) -> None:
        """Returns once all eight serve, and the gateway has the handover."""
        mint, name = self.mint, f"guardian-{NEWCOMER}"
        handovers = partial(mint.get, GATEWAY, "/eras?roster=0")
        before = until("the gateway answers", handovers)
        options = [f"--keys=keys/{name}", f"--data=data/{name}", "--name=Newcomer", "--no-serve"]
        address = f"--address={mint.addresses(NEWCOMER)['peer_address']}"
        mint.start("join", "setup", "join", self.town.invite, address, *options)
        log = self.folder / "logs/join.log"
        code = until("it has a code", lambda: re.search(r"(?m)^(hm\w+)\n", log.read_text()))
        assert code
        mint.amend(range(5), f"--add-guardian={code[1]}", "--notice=1day")
        self.assertEqual(mint.processes["join"].wait(PATIENCE_S), 0, log.read_text())
        mint.start_guardian(NEWCOMER)
        mint.await_ready(range(NEWCOMER, NEWCOMER + 1))
        eras = until("the newcomer names its era", lambda: mint.page(NEWCOMER, "/eras"))
        until("all are in it", lambda: all(mint.page(it, "/eras") == eras for it in GUARDIANS))
        mint.await_ready(GUARDIANS)
        until("the gateway has the handover", lambda: handovers() not in (None, before))

    def cut_the_power(self) -> None:
        self.mint.kill(*(it for it in self.mint.processes if it != "gateway"))
        for file in Path(self.mint.environment["HARBORMINT_RUN"]).iterdir():
            file.unlink()

    def start_the_founders(self) -> None:
        self.mint.start_reserve()
        for number in GUARDIANS:
            self.mint.start_guardian(number)

    def are_outdated(self) -> bool:
        """Whether so many founders wait for a later era that the rest are no quorum."""
        places = (FIRST_GUARDIAN + 3 * number + 2 for number in GUARDIANS)
        return sum(b"is of an era that" in self.call(it, "/ready")[1] for it in places) > 2

    def unsent_deposit(self, member: Wallet) -> bytes:
        with Trap(f"http://{self.mint.address(GATEWAY)}") as trap:
            gateway = f"--gateway=http://127.0.0.1:{trap.server_port}"
            trap.interrupt(member, "deposit", "1.00", gateway, delivers=False)
            trap.shutdown()
            return trap.caught

    def call(self, place: int, path: str, body: bytes | None = None) -> tuple[int, bytes]:
        """The status and the body, also of a refusal. The status is 0 if nobody answers."""
        try:
            with HTTP.open(f"http://{self.mint.address(place)}{path}", body, PATIENCE_S) as answer:
                return answer.status, answer.read()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read()
        except OSError:
            return 0, b""


def image(source: str, copy: str) -> None:
    """The copy passes for the original: a hard link keeps an anchor's inode and time of birth."""
    if Path(source).name.startswith("anchor-"):
        os.link(source, copy)
    elif Path(source).is_file():
        shutil.copy(source, copy)
