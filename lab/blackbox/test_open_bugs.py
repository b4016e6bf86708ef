"""Open bugs that operators meet. Each test says what should hold, and is expected to fail."""

import json
import sqlite3
from contextlib import closing, suppress
from datetime import date, timedelta
from pathlib import Path
from unittest.mock import patch

from known_bug import fails
from test_town import InTown


class OpenBugs(InTown):
    def test_a_statement_has_true_dates_once_the_clock_is_right_again(self) -> None:
        address = self.town.ada("account")["address"]
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        ahead = {"LD_PRELOAD": str(library), "FAKETIME": "+1y", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        for clock, reference in (ahead, "while-wrong"), ({}, "afterwards"):
            self.mint.kill("reserve")
            with patch.dict(self.mint.environment, clock):
                self.mint.start_reserve()
            self.town.keeper("credit", address, "1.00", f"--reference={reference}")
        self.assertIn("afterwards", self.town.keeper("statement"))
        so_far = self.town.keeper("statement", f"--to={date.today() + timedelta(days=1)}")
        with fails(1326, "'afterwards' not found", self.id()):
            self.assertIn("afterwards", so_far)

    def test_a_running_reserve_does_not_answer_from_a_damaged_row(self) -> None:
        with closing(sqlite3.connect(self.folder / "data/reserve/reserve.sqlite")) as own, own:
            own.execute("UPDATE tellers SET taken = taken + 4096")
        said = ""
        with suppress(AssertionError):
            said = self.town.keeper("teller", "list")
        with fails(1153, "'47.96' unexpectedly found", self.id()):
            self.assertNotIn("47.96", said)

    def test_a_guardian_is_not_moved_to_a_port_that_another_has_under_a_second_name(self) -> None:
        name = json.loads(self.mint.federation.read_text())["charter"]["guardians"][0]["name"]
        taken = self.mint.addresses(1)["peer_address"].replace("127.0.0.1", "localhost")
        files = [f"--federation={self.mint.federation}", "--keys=keys/guardian-0"]
        with fails(1009, "not raised", self.id()), self.assertRaises(AssertionError):
            self.mint.run("amend", *files, "propose", "--move-guardian", name, "--address", taken)
