"""A teller's entry is made once, and the drawer's sum follows the books."""

import json
import re
import shutil
import sqlite3
import urllib.error
from contextlib import closing
from typing import Any

from test_town import InTown


class Tellers(InTown):
    def add(self, name: str) -> str:
        return self.town.keeper("teller", "add", name, "--limit=500.00")

    def enter(self, key: str, direction: str, amount: str, receipt: str) -> Any:
        reference = self.town.ada("deposit")["reference"]
        entry = {"direction": direction, "receipt": receipt}
        try:
            return self.town.teller(key=key, reference=reference, amount=amount, entry=entry)
        except urllib.error.HTTPError as failure:
            return json.load(failure)

    def drawer(self, name: str) -> list[str]:
        """Removes the teller, and returns what they have taken in and handed out."""
        return re.findall(r"[\d.]+(?= EUR)", self.town.keeper("teller", "remove", name))[:2]

    def test_an_entry_is_made_once_under_any_key(self) -> None:
        self.assertIn("customer", self.enter(self.add("Early"), "credit", "20.00", "r1"))
        self.drawer("Early")
        self.assertIn("customer", self.enter(self.add("Late"), "credit", "20.00", "r1"))
        self.assertEqual(self.town.ada("account")["amount"], 3000)
        self.assertEqual(self.drawer("Late"), ["0.00", "0.00"])

    def test_two_references_name_nobody(self) -> None:
        key, own = self.add("Market"), self.town.ada("deposit")["reference"]
        both = self.town.teller(key=key, reference=f"{own} RF98ZZZZZZZZX0")
        self.assertIn("not one member's", both.get("objection", ""))
        self.assertIn("customer", self.town.teller(key=key, reference=own[2:]))

    def test_a_restored_reserve_never_denies_an_entry_that_it_has(self) -> None:
        key = self.add("Market")
        self.town.ada("cash-out", "40.00", "--cash")
        reference = self.town.ada("deposit")["reference"]
        entry = {"direction": "debit", "receipt": "r1"}
        call = {"key": key, "reference": reference, "amount": "40.00", "entry": entry}
        self.assertNotIn("objection", self.town.teller(**call))
        self.mint.kill("reserve")
        shutil.rmtree(self.folder / "data/reserve")
        options = ["--data=data/reserve", f"--witness={self.mint.federation}"]
        self.mint.run("reserve", "restore", "papers/late.backup", *options)
        self.mint.start_reserve()
        with self.assertRaises(urllib.error.HTTPError):
            self.town.teller(**call)

        self.mint.kill("reserve")
        self.mint.run("reserve", "confirm", "--data=data/reserve")
        self.mint.start_reserve()
        answer = self.enter(key, "debit", "40.00", "r1")
        self.assertEqual((answer["amount"], answer["is_signed_out"]), ("40.00 EUR", True))
        self.assertNotIn("customer", self.enter(key, "credit", "1.00", "r2"))
        self.assertIn("customer", self.enter(self.add("Market"), "credit", "1.00", "r2"))
        self.assertEqual(self.drawer("Market"), ["1.00", "40.00"])

    def test_adding_and_removing_can_be_repeated(self) -> None:
        lost, key = self.add("Market"), self.add("Market")
        self.assertTrue(self.enter(lost, "credit", "5.00", "r1")["is_signed_out"])
        self.assertIn("customer", self.enter(key, "credit", "5.00", "r1"))
        with self.assertRaisesRegex(AssertionError, "count their drawer"):
            self.add("Market")
        self.assertEqual([self.drawer("Market"), self.drawer("Market")], [["5.00", "0.00"]] * 2)
        self.assertNotIn("Market", self.town.keeper("teller", "list"))
        self.assertNotIn("customer", self.enter(key, "credit", "5.00", "r2"))

    def test_the_drawer_follows_what_the_keeper_undoes(self) -> None:
        key = self.add("Big Market")
        self.town.ada("cash-out", "30.00", "--cash")
        made = self.enter(key, "credit", "400.00", "r1")["customer"]
        self.enter(key, "debit", "30.00", "r2")
        self.town.keeper("debit", made["credit"], "400.00", "--reference=teller Big Market r1")
        self.town.keeper("credit", made["debit"], "30.00", "--reference=teller Big Market r2")
        self.assertIn("customer", self.enter(key, "credit", "450.00", "r3"))
        self.assertEqual(self.drawer("Big Market"), ["450.00", "0.00"])

        self.enter(self.add("Big Market"), "credit", "7.00", "r4")
        self.town.keeper("debit", made["credit"], "450.00", "--reference=teller Big Market r3")
        self.assertEqual(self.drawer("Big Market"), ["7.00", "0.00"])

    def test_a_drawer_of_8c260d9b_follows_only_the_undos_of_its_own_entries(self) -> None:
        made = self.enter(self.add("Market"), "credit", "40.00", "r1")["customer"]
        self.drawer("Market")
        key = self.add("Market")
        for receipt, amount in ("r2", "50.00"), ("r3", "5.00"):
            self.enter(key, "credit", amount, receipt)
        # That release did not record when a drawer began.
        self.mint.kill("reserve")
        with closing(sqlite3.connect(self.folder / "data/reserve/reserve.sqlite")) as books, books:
            books.execute("DELETE FROM teller_terms")
            books.execute("DELETE FROM row_sums WHERE name = 'teller_terms'")
        self.mint.start_reserve()
        for receipt, amount in ("r3", "5.00"), ("r1", "40.00"):
            reference = f"--reference=teller Market {receipt}"
            self.town.keeper("debit", made["credit"], amount, reference)
        self.assertEqual(self.drawer("Market"), ["50.00", "0.00"])

    def test_a_stolen_key_credits_no_more_than_its_limit(self) -> None:
        key = self.add("Market")
        self.town.ada("cash-out", "20.00", "--cash")
        self.assertIn("customer", self.enter(key, "debit", "20.00", "r1"))
        self.assertIn("objection", self.enter(key, "credit", "500.01", "r2"))
        self.assertIn("customer", self.enter(key, "credit", "500.00", "r3"))
        self.town.ada("cash-out", "20.00", "--cash")
        self.assertIn("customer", self.enter(key, "debit", "20.00", "r4"))
        self.assertIn("objection", self.enter(key, "credit", "0.01", "r5"))
