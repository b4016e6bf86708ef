"""Runs every command that docs/reserve.md prints, in order, with the steps that its prose names."""

import re
import shlex
import shutil
from pathlib import Path

from reserve_town import AtTheReserve
from upgrade.mint import GUARDIANS, PATIENCE_S, RESERVE, until

MANUAL = Path(__file__).parents[2] / "docs/reserve.md"


class Manual(AtTheReserve):
    def test_each_command_runs_as_printed(self) -> None:
        blocks = re.findall(r"```sh\n(.*?)```", MANUAL.read_text(), re.DOTALL)
        self.lines = [it.strip() for it in "".join(blocks).splitlines() if it.strip()]
        mint, ada, audit = self.mint, self.town.ada, ["audit", self.town.invite]
        own = ada("account")["address"]
        mint.kill("reserve")
        (self.folder / "data/reserve").rename(self.folder / "reserve")
        self.assertEqual(self.lines.pop(0), "export HARBORMINT_DATA=reserve")
        # The manual's reserve has the default port.
        mint.environment |= {
            "HARBORMINT_DATA": "reserve",
            "HARBORMINT_LISTEN": mint.address(RESERVE),
            "HARBORMINT_RESERVE_URL": f"http://{mint.address(RESERVE)}",
        }
        start = self.next("--mint")
        self.start(start)
        self.do("backup")

        self.do("credit", own)
        self.do("debit", ada("cash-out", "20.00", "--cash")["cash_out"]["address"])
        mint.run("reserve", "teller", "remove", "Kiosk")
        self.do("teller add")
        self.assertIn("Kiosk", self.do("teller list"))
        self.do("teller remove")
        self.assertIn("closing balance", self.do("statement --from"))
        self.assertIn("receipt 1207", self.do("statement --account", own))
        self.assertIn("account,kind,balance", self.do("statement --balances"))

        mint.kill(*(f"guardian-{number}" for number in range(3)))
        self.assertIn("It copies each entry", self.do("go-alone"))
        mint.run("reserve", "credit", own, "1.00")
        for number in range(3):
            mint.start_guardian(number)
        mint.await_ready(GUARDIANS)
        self.do("backup")
        mint.run("reserve", "credit", own, "2.00")

        mint.kill("reserve")
        shutil.rmtree(self.folder / "reserve")
        self.assertIn("with all that", self.do("restore"))
        self.start(start)
        with self.assertRaisesRegex(AssertionError, "No verdict: the reserve runs from a copy"):
            mint.run(*audit)
        self.assertIn("withdrawal 311", mint.run("reserve", "statement"))
        mint.kill("reserve")
        mint.run("reserve", "confirm")
        self.start(start)
        mint.run("reserve", "teller", "add", "Kiosk", "--limit", "500.00")
        mint.run("reserve", "resume-exports", "papers/booked.xml", "papers/unbooked.xml")
        self.assertIn("fully backed", mint.run(*audit, f"--timeout={PATIENCE_S}"))
        self.assertEqual(ada("account")["amount"], 1000 + 5000 + 100 + 200)

        # The operators' part of "A lost key" is in the federation's `reserve_lost`.
        mint.kill("reserve")
        key = self.do("--print-identity")
        self.start(self.next("--take-over"))
        self.assertEqual(mint.get(RESERVE, "/identity"), f'"{key}"'.encode())
        self.assertEqual(self.lines, [])

    def next(self, part: str, address: str = "") -> list[str]:
        line = self.lines.pop(0)
        self.assertIn(part, line)
        program, *words = shlex.split(line.replace("ADDRESS", address), comments=True)
        self.assertEqual(program, "harbormint")
        return words[: words.index(">")] if ">" in words else words

    def do(self, part: str, address: str = "") -> str:
        return self.mint.run(*self.next(part, address))

    def start(self, words: list[str]) -> None:
        self.mint.start("reserve", *words)
        until("the reserve is ready", lambda: self.mint.get(RESERVE, "/ready"))
