"""Open bugs of the reserve's restores. Each test says what should hold, and is expected to fail."""

import json
import shutil
import signal
import socket
import sqlite3
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path
from typing import Any
from urllib.error import HTTPError

from nacl.signing import SigningKey

from known_bug import fails
from outside.wire import H, optional
from test_town import InTown
from upgrade.make import found
from upgrade.mint import GUARDIANS, HTTP, PATIENCE_S, RESERVE, Mint, until
from upgrade.town import IBANS
from upgrade.wallets import Wallet

MIRRORED_ENROLMENTS = 20_000
CALLS_AT_ONCE = 50
LOG = "mirror", "record"


class OpenBugs(InTown):
    def test_the_audit_names_a_restored_copy_that_has_an_unsettled_payout(self) -> None:
        self.mint.run("audit", f"--timeout={PATIENCE_S}", self.town.invite)
        database = self.folder / "data/reserve/reserve.sqlite"
        lines = partial(count_rows, database, "journal")
        before, three = lines(), [f"guardian-{number}" for number in range(3)]
        self.send(signal.SIGSTOP, "reserve")
        redeeming = self.enterContext(self.town.ada.begin("redeem", "1.00"))
        self.addCleanup(redeeming.kill)
        until("all owe it", lambda: all(self.status(it).get("unpaid_amount") for it in GUARDIANS))
        # The other four still ask for the payout, but are too few to settle it.
        self.send(signal.SIGSTOP, *three)
        self.send(signal.SIGCONT, "reserve")
        until("the reserve has paid", lambda: lines() > before)
        self.back_up()
        self.lose_the_disk()
        self.send(signal.SIGCONT, *three)
        self.restore()
        self.mint.start_reserve()

        def audit() -> str:
            with self.assertRaises(AssertionError) as no_verdict:
                self.mint.run("audit", "--timeout=2", self.town.invite)
            said = str(no_verdict.exception)
            return said if "from a copy" in said or "still under way" in said else ""

        said = until("the audit has heard everybody", audit)
        with fails(1325, "payouts are still under way", self.id()):
            self.assertIn("from a copy", said)

    def test_a_restore_is_whole_although_a_later_mint_has_become_the_witness(self) -> None:
        self.back_up()
        second = self.enterContext(closing(SecondMint(self.mint)))
        found(second, "--unit=EUR", "--decimals=2", "--note-fee=0")
        self.mint.kill("reserve")
        self.mint.start_reserve(f"--mint={second.federation}", f"--witness={second.federation}")
        for number in GUARDIANS:
            second.start_guardian(number)
        second.await_ready(GUARDIANS)
        address = self.town.ada("account")["address"]
        # Once the first mint has pinned the credit too, the restore refuses, as it should.
        first = [f"guardian-{number}" for number in GUARDIANS]
        self.send(signal.SIGSTOP, *first)
        self.town.keeper("credit", address, "1.00", "--reference=under the second witness")
        self.lose_the_disk()
        self.send(signal.SIGCONT, *first)
        said = self.restore()
        self.mint.start_reserve()
        with fails(1043, "calls itself whole", self.id()):
            if "with all that" in said:
                books = self.town.keeper("statement")
                self.assertIn("under the second witness", books, "the restore calls itself whole")

    def test_a_cash_out_address_outlasts_a_restore_although_strangers_have_enrolled(self) -> None:
        self.back_up()
        self.mint.kill("reserve")
        self.mint.start_reserve("--trusted-proxies=127.0.0.1")
        enrol_strangers(self.mint)
        said = self.town.ada("cash-out", f"--to={IBANS['cy']}", "--name=Cy Example")
        self.lose_the_disk()
        self.restore()
        self.mint.run("reserve", "confirm", "--data=data/reserve")
        self.mint.start_reserve()
        self.town.keeper("credit", said["cash_out"]["address"], "3.00", "--reference=under way")
        self.town.keeper("resume-exports", "papers/booked.xml", "papers/unbooked.xml")
        exported = self.town.keeper("export", "monday")
        with fails(1329, "'Cy Example' not found", self.id()):
            self.assertIn("Cy Example", exported)

    def test_a_strangers_payees_do_not_each_take_a_line_of_the_journal(self) -> None:
        lines = partial(count_rows, self.folder / "data/reserve/reserve.sqlite", "journal")
        stranger = Wallet.command_line(self.mint, "stranger")
        stranger("join", self.town.invite)
        before = lines()
        for number in range(5):
            stranger("cash-out", f"--to={IBANS['cy']}", f"--name=Nobody {number}")
        with fails(1047, "not less than 5", self.id()):
            self.assertLess(lines() - before, 5)

    def test_a_guardian_is_not_ready_before_it_has_refilled_its_mirror(self) -> None:
        self.mint.kill("reserve", "guardian-0")
        mirror = self.folder / "data/guardian-0/mirror"
        shutil.rmtree(mirror)
        # It orders with its peers, but cannot reach their pages. So its refill stays unfinished.
        file = json.loads(self.mint.federation.read_text())
        for guardian in file["charter"]["guardians"][1:]:
            guardian["url"] = f"http://{self.mint.address(RESERVE)}"
        self.mint.federation = self.folder / "without-pages.json"
        self.mint.federation.write_text(json.dumps(file))
        self.mint.start_guardian(0)

        def readiness() -> str:
            try:
                HTTP.open(f"{self.mint.addresses(0)['url']}/ready", timeout=PATIENCE_S).close()
            except OSError as error:
                why = error.read().decode() if isinstance(error, HTTPError) else ""
                return why if "mirror" in why else ""
            return "it is ready with no mirror"

        said = until("it is ready, or waits for its mirror", readiness)
        with fails(1329, "it is ready with no mirror", self.id()):
            self.assertNotEqual(said, "it is ready with no mirror")

    def test_a_later_amendment_takes_no_more_of_the_mirror_than_the_first(self) -> None:
        database, growth = self.folder / "data/reserve/reserve.sqlite", list[int]()

        def differs(chain: int) -> bool:
            return size_of(database, "amendments", "chain") != chain

        for number in range(4):
            chain, logged = size_of(database, "amendments", "chain"), size_of(database, *LOG)
            self.mint.amend(range(5), f"--add-gateway=http://{self.mint.address(3 + number)}")
            until("the reserve has it", partial(differs, chain))
            growth.append(size_of(database, *LOG) - logged)
        with fails(1328, "not less than", self.id()):
            self.assertLess(growth[-1], 2 * growth[0])

    def status(self, guardian: int) -> Any:
        return json.loads(self.mint.page(guardian, "/status") or "{}")

    def send(self, which: signal.Signals, *names: str) -> None:
        for name in names:
            self.mint.processes[name].send_signal(which)

    def lose_the_disk(self) -> None:
        self.mint.kill("reserve")
        shutil.rmtree(self.folder / "data/reserve")

    def back_up(self) -> None:
        self.mint.run("reserve", "backup", "today.backup", "--data=data/reserve")

    def restore(self) -> str:
        return self.mint.run("reserve", "restore", "today.backup", "--data=data/reserve")


class SecondMint(Mint):
    """A mint that is to have its account at the reserve of `first`."""

    def __init__(self, first: Mint) -> None:
        super().__init__(first.program, first.folder / "second")
        self.first = first

    def address(self, place: int) -> str:
        return self.first.address(place) if place == RESERVE else super().address(place)

    def run(self, *words: object) -> str:
        return self.first.run(*words) if words[0] == "reserve" else super().run(*words)


def enrol_strangers(mint: Mint) -> None:
    """It writes HTTP by hand, since the library takes longer over each call than the reserve."""
    reserve = json.loads(mint.federation.read_text())["charter"]["reserve"]["identity"]
    place = "127.0.0.1", mint.first_port + RESERVE
    with ExitStack() as held:
        calls = [held.enter_context(socket.create_connection(place)) for _ in range(CALLS_AT_ONCE)]
        for first in range(0, MIRRORED_ENROLMENTS, CALLS_AT_ONCE):
            for number, call in enumerate(calls, first):
                call.sendall(enrolment(reserve, number))
            for call in calls:
                answer = b""
                while not answer.endswith(b"}"):
                    answer += (part := call.recv(4096))
                    assert part, "the reserve has hung up"
                assert answer.startswith(b"HTTP/1.1 200"), answer


def enrolment(reserve: str, number: int) -> bytes:
    """Each stranger has a network address of its own, by the word of a trusted proxy."""
    key, nonce = SigningKey(number.to_bytes(32)), bytes(32)
    member = bytes(key.verify_key)
    digest = H("reserve/enrolment", bytes.fromhex(reserve) + member + nonce + optional(None))
    signature = key.sign(b"\x0aharbormint" + digest).signature
    asked = {"reserve": reserve, "member": member.hex(), "nonce": nonce.hex()}
    body = json.dumps({"statement": asked, "signature": signature.hex()})
    head = ["POST /members HTTP/1.1", "Host: reserve", "Content-Type: application/json"]
    head += [f"Content-Length: {len(body)}", f"X-Forwarded-For: 10.0.{number >> 8}.{number & 255}"]
    return "\r\n".join([*head, "", body]).encode()


def count_rows(database: Path, table: str) -> int:
    with closing(sqlite3.connect(database)) as own:
        return int(own.execute(f"SELECT count(*) FROM {table}").fetchone()[0])


def size_of(database: Path, table: str, column: str) -> int:
    with closing(sqlite3.connect(database)) as own:
        return int(own.execute(f"SELECT total(length({column})) FROM {table}").fetchone()[0])
