"""Open bugs of the import of a bank's files. Each test is expected to fail."""

from known_bug import fails
from test_town import InTown
from upgrade.town import IBAN, entry, statement


class OpenBugs(InTown):
    def test_a_reversal_takes_no_earlier_credit_while_its_own_is_listed_as_a_repeat(self) -> None:
        ada, paid = self.town.ada, self.town.ada("deposit")["reference"]
        credits = entry(6, "EARLIER", 50, "ada", paid), entry(6, "OTHER", 60, "ada", paid)
        (self.folder / "first.xml").write_text(statement(6, 175, 285, *credits))
        self.town.keeper("import", "first.xml")
        ada("deposit", "50.00")
        before = ada("account")["amount"]
        # No balance tells the next day's credit from the earlier one.
        reversal = entry(7, "BACK", -50, "ada", paid).replace(f">{paid}</End", ">NOTPROVIDED</End")
        reversal = reversal.replace("<Sts>", "<RvslInd>true</RvslInd><Sts>")
        (self.folder / "next.xml").write_text(
            f"<Document><BkToCstmrDbtCdtNtfctn><Ntfctn><Acct><Id><IBAN>{IBAN}</IBAN></Id></Acct>"
            f"{entry(7, 'OWN', 50, 'ada', paid)}{reversal}"
            "</Ntfctn></BkToCstmrDbtCdtNtfctn></Document>"
        )
        self.town.keeper("import", "next.xml")
        lack = before - ada("account")["amount"]
        with fails(1071, "she lacks 5000 cents", self.id()):
            self.assertEqual(lack, 0, f"she lacks {lack} cents")
