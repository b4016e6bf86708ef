"""The reserve after a restore, among strangers, with a wrong clock and with a damaged row."""

import signal
import sqlite3
from contextlib import closing
from datetime import date, timedelta
from functools import partial
from pathlib import Path
from unittest.mock import patch

from reserve_town import MIRRORED_ENROLMENTS, AtTheReserve, count_rows
from upgrade.make import found
from upgrade.mint import GUARDIANS, PATIENCE_S, RESERVE, Mint, until
from upgrade.wallets import Wallet


class Reserve(AtTheReserve):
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
        self.assertIn("from a copy", said)

    def test_a_restore_is_whole_although_a_later_mint_has_become_the_witness(self) -> None:
        self.back_up()
        self.name_a_second_witness()
        address = self.town.ada("account")["address"]
        self.until_mirrored(*GUARDIANS)
        first = [f"guardian-{number}" for number in GUARDIANS]
        self.send(signal.SIGSTOP, *first)
        self.town.keeper("credit", address, "1.00", "--reference=under the second witness")
        self.lose_the_disk()
        self.send(signal.SIGCONT, *first)
        self.assertIn("with all that", self.restore())
        self.mint.start_reserve()
        self.assertIn("under the second witness", self.town.keeper("statement"))

    def test_a_restore_that_could_not_know_of_the_later_witness_is_found_outdated(self) -> None:
        address = self.town.ada("account")["address"]
        self.back_up()
        first = [f"guardian-{number}" for number in GUARDIANS]
        self.send(signal.SIGSTOP, *first)
        options = self.name_a_second_witness()
        self.town.keeper("credit", address, "1.00", "--reference=under the second witness")
        self.lose_the_disk()
        self.send(signal.SIGCONT, *first)
        self.restore()
        self.mint.start_reserve(*options)
        status = f"/status?nonce={'00' * 32}"
        until("it is outdated", lambda: b"outdated" in (self.mint.get(RESERVE, status) or b""))

    def test_a_cash_out_address_outlasts_a_restore_although_strangers_have_enrolled(self) -> None:
        self.let_strangers_enrol(MIRRORED_ENROLMENTS, MIRRORED_ENROLMENTS, has_payee=False)
        self.assertIn("Cy Example", self.export_a_cash_out_across_a_restore(self.newcomer()))

    def test_one_address_takes_only_its_share_of_the_journal_and_the_mirror(self) -> None:
        database = self.folder / "data/reserve/reserve.sqlite"
        before = count_rows(database, "journal")
        # Calls that come at once can share a line.
        self.let_strangers_enrol(400, 1, has_payee=True, at_once=1)
        self.assertLessEqual(count_rows(database, "journal") - before, MIRRORED_ENROLMENTS / 64)
        self.assertIn("Cy Example", self.export_a_cash_out_across_a_restore(self.newcomer()))

    def test_calls_that_come_at_once_take_no_more_than_the_share_of_their_address(self) -> None:
        payees = partial(count_rows, self.folder / "data/reserve/reserve.sqlite", "bank_payees")
        before = payees()
        self.let_strangers_enrol(1_000, 1, has_payee=True)
        self.until_mirrored(*GUARDIANS)
        self.lose_the_disk()
        self.restore()
        mirrored = payees() - before
        self.assertIn(mirrored, range(300, MIRRORED_ENROLMENTS // 64 + 1))

    def test_a_statement_has_true_dates_once_the_clock_is_right_again(self) -> None:
        address = self.town.ada("account")["address"]
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        ahead = {"LD_PRELOAD": str(library), "FAKETIME": "+1y", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        for clock, reference in (ahead, "while-wrong"), ({}, "afterwards"):
            self.mint.kill("reserve")
            with patch.dict(self.mint.environment, clock):
                self.mint.start_reserve()
            self.town.keeper("credit", address, "1.00", f"--reference={reference}")
        so_far = self.town.keeper("statement", f"--to={date.today() + timedelta(days=1)}")
        self.assertIn("afterwards", so_far)
        self.assertEqual(self.town.keeper("statement"), so_far)

    def test_a_running_reserve_does_not_answer_from_a_damaged_row(self) -> None:
        self.back_up()
        self.damage("UPDATE tellers SET taken = taken + 4096")
        self.assert_it_stops_at("teller", "list")
        self.assertRegex(self.town.keeper("teller", "list"), r"Kiosk.*\b7\.00")

    def name_a_second_witness(self) -> list[str]:
        """Returns the options that the reserve now has."""
        second = self.enterContext(closing(SecondMint(self.mint)))
        found(second, "--unit=EUR", "--decimals=2", "--note-fee=0")
        self.mint.kill("reserve")
        options = [f"--mint={second.federation}", f"--witness={second.federation}"]
        self.mint.start_reserve(*options)
        for number in GUARDIANS:
            second.start_guardian(number)
        second.await_ready(GUARDIANS)
        return options

    def damage(self, statement: str) -> None:
        with closing(sqlite3.connect(self.folder / "data/reserve/reserve.sqlite")) as own, own:
            own.execute(statement)

    def assert_it_stops_at(self, *command: str) -> None:
        """And restores it."""
        with self.assertRaises(AssertionError):
            self.town.keeper(*command)
        self.assertNotEqual(self.mint.processes["reserve"].wait(PATIENCE_S), 0)
        self.assertIn("has rotted", (self.folder / "logs/reserve.log").read_text())
        self.lose_the_disk()
        self.restore()
        self.mint.start_reserve()

    def newcomer(self) -> Wallet:
        wallet = Wallet.command_line(self.mint, "newcomer")
        wallet("join", self.town.invite)
        return wallet


class SecondMint(Mint):
    """A mint that is to have its account at the reserve of `first`."""

    def __init__(self, first: Mint) -> None:
        super().__init__(first.program, first.folder / "second")
        self.first = first

    def address(self, place: int) -> str:
        return self.first.address(place) if place == RESERVE else super().address(place)

    def run(self, *words: object) -> str:
        return self.first.run(*words) if words[0] == "reserve" else super().run(*words)
