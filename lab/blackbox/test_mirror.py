"""The guardians' copies of the mirror: on a new disk, damaged while they run, and among cheats."""

import json
import shutil
import sqlite3
import threading
from collections.abc import Callable
from contextlib import closing, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.error import HTTPError

from reserve_town import AtTheReserve, records
from upgrade.mint import FIRST_GUARDIAN, GUARDIANS, HTTP, PATIENCE_S, RESERVE, until

# What a cheat shows, from all true records and those that it is asked for.
Lie = Callable[[list[bytes], list[bytes]], list[bytes]]
LIES: dict[str, Lie] = {
    "it hides the end": lambda log, asked: [it for it in asked if it != log[-1]] or log[-2:-1],
    "it leaves a record out": lambda log, asked: [it for it in asked if it != log[-2]],
    "it changes a bit": lambda _, asked: [it[:-1] + bytes([it[-1] ^ 1]) for it in asked],
    "it shows one at a time": lambda _, asked: asked[:1],
    "it reverses them": lambda _, asked: asked[::-1],
    "it shows no records": lambda _, asked: [b"nonsense"],
}


class Mirror(AtTheReserve):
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

        self.assertIn("still filling", until("it is ready, or waits for its mirror", readiness))
        self.mint.federation = self.folder / "federation.json"
        self.mint.start_reserve()
        self.mint.await_ready(range(1))
        self.until_mirrored(0)

    def test_a_copy_that_is_damaged_while_its_guardian_runs_is_fetched_anew(self) -> None:
        self.back_up()
        self.credit("before")
        self.until_mirrored(*GUARDIANS)
        shutil.rmtree(self.mirror_of(0).parent)
        self.damage(1, "DROP TABLE mirror")
        self.credit("after")
        self.until_mirrored(*GUARDIANS)
        # Otherwise only the daily check would read an old record.
        self.damage(2, "UPDATE mirror SET record = zeroblob(7) WHERE number = 2")
        self.mint.kill("guardian-3")
        shutil.rmtree(self.mirror_of(3).parent)
        self.mint.kill("reserve")
        self.mint.start_guardian(3)
        self.until_mirrored(3)
        self.mint.start_reserve()
        self.until_mirrored(*GUARDIANS)
        self.mint.await_ready(GUARDIANS)

        self.mint.kill("guardian-5", "guardian-6")
        self.lose_the_disk()
        self.assert_a_restore_has("before", "after")

    def test_two_cheats_of_seven_spoil_neither_a_restore_nor_a_refill(self) -> None:
        self.back_up()
        names = ["first", "second", "third"]
        for name in names:
            self.credit(name)
        self.until_mirrored(*GUARDIANS)
        log, lies = records(self.mirror_of(0)), list[Lie]()
        self.lose_the_disk()
        self.mint.kill("guardian-0", "guardian-1")
        for guardian in 0, 1:
            self.cheat_as(
                guardian, lambda asked: lies[-1](log, log[asked:] if asked >= 0 else log[-1:])
            )
        for name, lie in LIES.items():
            with self.subTest(name):
                lies.append(lie)
                self.mint.kill("guardian-2")
                shutil.rmtree(self.mirror_of(2).parent)
                self.mint.start_guardian(2)
                until("it has the true log", lambda: records(self.mirror_of(2)) == log)
                self.assert_a_restore_has(*names)
                shutil.rmtree(self.folder / "data/reserve")

    def cheat_as(self, guardian: int, show: Callable[[int], list[bytes]]) -> None:
        """`show` gets the number after which records are wanted, or -1 for the last."""

        class Page(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                question = self.rfile.read(int(self.headers["Content-Length"]))[:-64]
                is_last = len(question) in (1, 33)
                page = show(-1 if is_last else int.from_bytes(question[-8:], "little"))
                self.send_response(200)
                # A guardian hangs up once it has heard enough of the others.
                with suppress(OSError):
                    self.end_headers()
                    self.wfile.write(len(page).to_bytes(4, "little") + b"".join(page))

            def log_message(self, *_: object) -> None:
                pass

        port = self.mint.first_port + FIRST_GUARDIAN + 3 * guardian + 2
        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", port), Page))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)

    def credit(self, reference: str) -> None:
        address = self.town.ada("account")["address"]
        self.town.keeper("credit", address, "1.00", f"--reference=entry {reference}")

    def damage(self, guardian: int, statement: str) -> None:
        with closing(sqlite3.connect(self.mirror_of(guardian))) as copy, copy:
            copy.execute(statement)

    def assert_a_restore_has(self, *references: str) -> None:
        self.assertIn("with all that", self.restore())
        with closing(sqlite3.connect(self.folder / "data/reserve/reserve.sqlite")) as restored:
            query = "SELECT name FROM journal_causes WHERE name LIKE 'entry %'"
            found = {name.split()[1] for (name,) in restored.execute(query)}
        self.assertEqual(found, set(references))
