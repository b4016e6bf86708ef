"""What commands must not leave out. The tests of open bugs are expected to fail."""

import json
import subprocess
import tempfile
from contextlib import closing, suppress
from datetime import date, timedelta
from functools import partial
from pathlib import Path

from known_bug import fails
from test_town import InTown
from test_upgrade import PROGRAM
from upgrade.make import found
from upgrade.mint import GATEWAY, PATIENCE_S, RESERVE, Mint, together, until
from upgrade.town import Town


class WithOperators(InTown):
    def balance_with(self, text: str) -> list[str]:
        place = ["--data=data/reserve", f"--url=http://{self.mint.address(RESERVE)}"]
        rows = self.insist("reserve", "statement", "--balances", *place).splitlines()
        return next(row.split(",") for row in rows if text in row)

    def take_over(self, mints_account: str, top_up: str) -> None:
        """Follows the guide for a reserve whose key is lost."""
        self.mint.kill("reserve")
        (self.folder / "data/reserve").rename(self.folder / "lost")
        key = self.mint.run("reserve", "--data=data/reserve", "--print-identity")
        self.mint.start_reserve("--take-over")
        self.recover("replace-reserve", f"{key},http://{self.mint.address(RESERVE)}")
        self.recover("restart", "0")
        self.town.keeper("credit", mints_account, top_up, "--reference=top-up")
        self.recover("adopt")

    def recover(self, *words: str) -> None:
        together(partial(self.insist, "recover", *words, *self.operator(it)) for it in range(5))

    def insist(self, *words: str) -> str:
        def attempt() -> list[str]:
            with suppress(AssertionError):
                return [self.mint.run(*words)]
            return []

        return until(f"{words[0]} {words[1]} has worked", attempt)[0]

    def hear(self, *words: str) -> str:
        """What a command says beside its result."""
        command = [str(self.mint.program), *words]
        return subprocess.run(
            command, cwd=self.folder, capture_output=True, text=True, timeout=PATIENCE_S, check=True
        ).stderr

    def operator(self, number: int = 0) -> list[str]:
        return [f"--federation={self.mint.federation}", f"--keys=keys/guardian-{number}"]


class Commands(WithOperators):
    def test_a_wallets_account_shows_the_cash_that_waits_at_the_counter(self) -> None:
        self.town.ada("cash-out", "4.37", "--cash")
        until("it waits", lambda: self.town.ada("cash-out", "--cash")["amount"] == 437)
        self.assertIn("4.37", self.hear("wallet", "--folder=wallets/ada", "account"))
        self.assertEqual(self.town.ada("account")["at_the_counter"], 437)

    def test_a_restored_wallets_account_shows_the_cash_that_waits_at_the_counter(self) -> None:
        self.town.ada("cash-out", "4.37", "--cash")
        until("it waits", lambda: self.town.ada("cash-out", "--cash")["amount"] == 437)
        heir = [str(self.mint.program), "wallet", "--folder=wallets/heir", "--json"]
        run = partial(subprocess.check_output, cwd=self.folder, text=True, timeout=PATIENCE_S)
        run([*heir, "restore", self.town.invite], input=self.town.ada("words")["words"])
        self.assertEqual(json.loads(run([*heir, "account"])).get("at_the_counter"), 437)

    def test_an_invite_says_if_the_mint_has_not_answered(self) -> None:
        command = "setup", "invite", f"--federation={self.mint.federation}"
        self.assertNotIn("does not answer", self.hear(*command))
        self.mint.kill(*self.mint.processes)
        self.assertIn("does not answer", self.hear(*command))

    def test_the_balances_name_a_mints_account_at_a_reserve_that_has_taken_over(self) -> None:
        account = self.balance_with(",mint,")[0]
        self.take_over(account, "180.00")
        self.assertEqual(self.balance_with(account)[1], "mint")

    def test_the_list_of_amendments_has_the_day_of_the_next_fee(self) -> None:
        self.mint.amend(range(5), "--note-fee=0.01", "--notice=14days")
        until("the fee is announced", lambda: self.mint.get(GATEWAY, "/amendments/2"))
        said = self.mint.run("amend", *self.operator(), "list")
        self.assertIn("0.01", said)
        days = [date.today() + timedelta(days=count) for count in (13, 14, 15)]
        spellings = [f"{day:{form}}" for day in days for form in ("%F", "%-d %b", "%b %-d")]
        self.assertTrue(any(it in said for it in spellings), f"it has no date: {said}")

    def test_a_proposal_warns_of_a_successor_at_another_reserve(self) -> None:
        other = self.enterContext(closing(Mint(self.mint.program, self.folder / "other")))
        found(other, "--unit=EUR", "--decimals=2", "--note-fee=0")
        options = [f"--federation={other.federation}", f"--listen={other.address(GATEWAY)}"]
        other.start("gateway", "gateway", *options, "--threads=2")
        until("its gateway serves", lambda: other.get(GATEWAY, "/federation"))
        change = ["--wind-down=We close", f"--successor={other.invite(other.first_port + GATEWAY)}"]
        propose = partial(self.hear, "amend", *self.operator(), "propose")
        self.assertIn("another reserve", propose(*change))
        self.assertNotIn("successor", propose(change[0], f"--successor={self.town.invite}"))


class WithFees(WithOperators):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.mint = self.enterContext(closing(Mint(PROGRAM, self.folder)))
        found(self.mint, "--unit=EUR", "--decimals=2", "--note-fee=0.01")
        self.town = Town(self.mint)
        self.town.open()

    def test_the_dashboard_counts_no_fees_that_have_covered_a_loss(self) -> None:
        self.town.keeper("credit", self.town.ada("account")["address"], "50.00", "--reference=in")
        self.town.ada("deposit", "50.00")

        def shown() -> int:
            status = json.loads(self.mint.page(0, "/status") or "{}")
            return int(status["fees"]) if status.get("deposited") else -1

        until("it has fees", lambda: shown() > 0)
        # The top-up covers only the notes, so the fees are spent on the rest of the loss.
        self.take_over(self.balance_with(",mint,")[0], f"{(5000 - shown()) / 100:.2f}")
        until("it answers", lambda: shown() >= 0)
        with fails(1327, "it shows spent fees", self.id()):
            self.assertEqual(shown(), 0, "it shows spent fees")
