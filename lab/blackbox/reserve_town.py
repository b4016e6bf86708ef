"""What the tests of the reserve's restores and its mirror share."""

import json
import shutil
import signal
import socket
import sqlite3
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Any

from nacl.signing import SigningKey

from outside.wire import H, optional
from test_town import InTown
from upgrade.mint import RESERVE, Mint, until
from upgrade.town import IBANS
from upgrade.wallets import Wallet

MIRRORED_ENROLMENTS = 20_000
CALLS_AT_ONCE = 50


class AtTheReserve(InTown):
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

    def mirror_of(self, guardian: int) -> Path:
        return self.folder / f"data/guardian-{guardian}/mirror/log.sqlite"

    def until_mirrored(self, *guardians: int) -> None:
        """Returns once these guardians have every record of the reserve's, byte for byte."""

        def is_level() -> bool:
            own = records(self.folder / "data/reserve/reserve.sqlite")
            return all(records(self.mirror_of(it)) == own for it in guardians)

        until("they have the whole mirror", is_level)

    def let_strangers_enrol(
        self, count: int, addresses: int, has_payee: bool, at_once: int = CALLS_AT_ONCE
    ) -> None:
        self.back_up()
        self.mint.kill("reserve")
        self.mint.start_reserve("--trusted-proxies=127.0.0.1")
        self.town.keeper("unmatched")
        enrol_strangers(self.mint, count, addresses, has_payee, at_once)

    def export_a_cash_out_across_a_restore(self, member: Wallet) -> str:
        said = member("cash-out", f"--to={IBANS['cy']}", "--name=Cy Example")
        self.lose_the_disk()
        self.restore()
        self.mint.run("reserve", "confirm", "--data=data/reserve")
        self.mint.start_reserve()
        self.town.keeper("credit", said["cash_out"]["address"], "3.00", "--reference=under way")
        self.town.keeper("resume-exports", "papers/booked.xml", "papers/unbooked.xml")
        return self.town.keeper("export", "monday")


def records(database: Path) -> list[bytes]:
    with (
        suppress(sqlite3.Error),
        closing(sqlite3.connect(f"file:{database}?mode=ro", uri=True)) as log,
    ):
        return [it for (it,) in log.execute("SELECT record FROM mirror ORDER BY number")]
    return []


def enrol_strangers(mint: Mint, count: int, addresses: int, has_payee: bool, at_once: int) -> None:
    """It writes HTTP by hand, since the library takes longer over each call than the reserve."""
    reserve = json.loads(mint.federation.read_text())["charter"]["reserve"]["identity"]
    place = "127.0.0.1", mint.first_port + RESERVE
    with ExitStack() as held:
        calls = [held.enter_context(socket.create_connection(place)) for _ in range(at_once)]
        for first in range(0, count, at_once):
            for number, call in enumerate(calls, first):
                call.sendall(enrolment(reserve, number, number % addresses, has_payee))
            for call in calls:
                answer = b""
                while not answer.endswith(b"}"):
                    answer += (part := call.recv(4096))
                    assert part, "the reserve has hung up"
                assert answer.startswith(b"HTTP/1.1 200"), answer


def enrolment(reserve: str, number: int, address: int, has_payee: bool) -> bytes:
    """The stranger has a network address by the word of a trusted proxy."""
    key, nonce = SigningKey(number.to_bytes(32)), bytes(32)
    member = bytes(key.verify_key)
    payee = {"iban": IBANS["cy"], "name": "Nobody"}
    texts = b"".join(len(it).to_bytes(4, "little") + it.encode() for it in payee.values())
    statement = bytes.fromhex(reserve) + member + nonce + optional(texts if has_payee else None)
    digest = H("reserve/enrolment", statement)
    signature = key.sign(b"\x0aharbormint" + digest).signature
    asked = {"reserve": reserve, "member": member.hex(), "nonce": nonce.hex()}
    body = json.dumps(
        {"statement": asked | {"payee": payee if has_payee else None}, "signature": signature.hex()}
    )
    head = ["POST /members HTTP/1.1", "Host: reserve", "Content-Type: application/json"]
    head += [
        f"Content-Length: {len(body)}",
        f"X-Forwarded-For: 10.0.{address >> 8}.{address & 255}",
    ]
    return "\r\n".join([*head, "", body]).encode()


def count_rows(database: Path, table: str) -> int:
    with closing(sqlite3.connect(database)) as own:
        return int(own.execute(f"SELECT count(*) FROM {table}").fetchone()[0])
