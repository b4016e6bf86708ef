"""Has a released program run a town's bank account, teller and shop, and packs what it stored."""

import argparse
import json
import re
import tarfile
import tempfile
import urllib.request
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Any

from .make import found
from .mint import GATEWAY, GUARDIANS, HTTP, PATIENCE_S, RESERVE, SHOP, Mint, until
from .wallets import Wallet

IBAN = "DE02120300000000202051"
IBANS = {"ada": "DE89370400440532013000", "bo": "NL91ABNA0417164300", "cy": "AT611904300234573201"}


class Town:
    """A mint in euros, and the calls of its keeper, its teller and its shop's program."""

    def __init__(self, mint: Mint) -> None:
        self.mint = mint
        self.ada, self.bo = (Wallet.command_line(mint, name) for name in ("ada", "bo"))
        self.invite = mint.invite(mint.first_port + GATEWAY)
        self.shop_key = ""

    def open(self) -> None:
        self.mint.start_reserve()
        for number in GUARDIANS:
            self.mint.start_guardian(number)
        self.mint.await_ready(GUARDIANS)
        self.mint.start_gateway()
        for wallet in self.ada, self.bo:
            wallet("join", self.invite)

    def open_shop(self) -> None:
        self.shop_key = self.mint.run("shop", "--data=shop", "key", "add", str(self.mint.folder))
        options = [f"--invite={self.invite}", f"--listen={self.mint.address(SHOP)}"]
        self.mint.start("shop", "shop", "--data=shop", *options)
        until("the shop is ready", lambda: self.mint.get(SHOP, "/ready") is not None)

    def keeper(self, *words: object) -> str:
        url = f"--url=http://{self.mint.address(RESERVE)}"
        return self.mint.run("reserve", *words, "--data=data/reserve", url)

    def teller(self, **call: object) -> Any:
        return self._call(RESERVE, "teller", call, {})

    def shop(self, path: str, body: object = None, key: str = "") -> Any:
        headers = {"Authorization": f"Bearer {self.shop_key}"}
        headers |= {"Idempotency-Key": key} if key else {}
        return self._call(SHOP, f"v1/{path}", body, headers)

    def transfer(self, path: str, amount: int, key: str) -> Any:
        """Makes or repeats a refund or a payout, and waits until it is done."""

        def done() -> Any:
            answer = self.shop(path, {"amount": amount}, key)
            return answer["status"] == "done" and answer

        return until(f"{key} is done", done)

    def cash_out(self, name: str, amount: str) -> None:
        payee = [f"--to={IBANS[name]}", f"--name={name.title()} Example"]
        Wallet.command_line(self.mint, name)("cash-out", amount, *payee)

    def _call(self, place: int, path: str, body: object, headers: dict[str, str]) -> Any:
        url, data = f"http://{self.mint.address(place)}/{path}", json.dumps(body).encode()
        headers = headers | {"Content-Type": "application/json"}
        request = urllib.request.Request(url, data if body else None, headers)
        with HTTP.open(request, timeout=PATIENCE_S) as answer:
            return json.load(answer)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("archive", type=Path)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        with closing(Mint(options.program, Path(scratch))) as mint:
            found(mint, "--unit=EUR", "--decimals=2", "--note-fee=0")
            trade(Town(mint))
        with tarfile.open(options.archive, "w:xz") as archive:
            for name in ["federation.json", "keys", "data", "wallets", "shop", "papers"]:
                archive.add(mint.folder / name, name)


def trade(town: Town) -> None:
    """lab/fixtures/README.md lists what this leaves behind."""
    papers, backup = town.mint.folder / "papers", partial(town.mint.run, "reserve", "backup")
    papers.mkdir()
    town.open()
    town.keeper("bank", IBAN, "--name=Harbor Community")
    backup("papers/early.backup", "--data=data/reserve")

    references = {"ada": town.ada("deposit")["reference"], "bo": town.bo("deposit")["reference"]}
    credits = [entry(4, f"IN-{name}", 100, name, text) for name, text in references.items()]
    (papers / "first.xml").write_text(statement(4, 0, 205, *credits, entry(4, "IN-cy", 5, "cy")))
    town.keeper("reconcile", "papers/first.xml")
    for wallet in town.ada, town.bo:
        wallet("deposit", "90.00")

    town.cash_out("ada", "30.00")
    (papers / "booked.xml").write_text(exported := town.keeper("export", "booked"))
    payout = re.findall(r"<EndToEndId>(\w+)<", exported)[0]
    (papers / "second.xml").write_text(statement(5, 205, 175, entry(5, "OUT", -30, "ada", payout)))
    town.keeper("reconcile", "papers/second.xml")
    town.cash_out("bo", "20.00")
    (papers / "unbooked.xml").write_text(town.keeper("export", "unbooked"))
    town.cash_out("ada", "10.00")

    added = town.keeper("teller", "add", "Kiosk", "--limit=50.00")
    key = re.findall(r"hmteller_\w+", added)[0]
    cash = {"direction": "credit", "receipt": "first"}
    town.teller(key=key, reference=references["bo"], amount="7.00", entry=cash)
    backup("papers/late.backup", "--data=data/reserve")

    town.open_shop()
    sell(town, "early", 1200)
    town.shop("orders", {"id": "open", "amount": 300})
    town.mint.run("shop", "--data=shop", "backup", "papers/shop.backup")
    sell(town, "late", 800)
    town.ada("receive", town.transfer("orders/early/refunds", 200, "dented")["token"])
    town.transfer("payouts", 500, "friday")


def sell(town: Town, order: str, amount: int) -> None:
    town.bo("pay", town.shop("orders", {"id": order, "amount": amount})["request"])
    assert town.shop(f"orders/{order}?wait=60")["status"] == "paid"


def signed(euros: int) -> str:
    direction = "DBIT" if euros < 0 else "CRDT"
    return f'<Amt Ccy="EUR">{abs(euros)}.00</Amt><CdtDbtInd>{direction}</CdtDbtInd>'


def entry(day: int, reference: str, euros: int, who: str, text: str = "Thanks") -> str:
    """A credit has the text as its remittance, and a debit as its end-to-end id too."""
    side, end_to_end = ("Cdtr", text) if euros < 0 else ("Dbtr", "NOTPROVIDED")
    return f"""<Ntry>{signed(euros)}<Sts>BOOK</Sts><BookgDt><Dt>2027-01-0{day}</Dt></BookgDt>
<AcctSvcrRef>{reference}</AcctSvcrRef><BkTxCd/><NtryDtls><TxDtls>
<Refs><EndToEndId>{end_to_end}</EndToEndId></Refs>
<RltdPties><{side}><Nm>{who.title()} Example</Nm></{side}>
<{side}Acct><Id><IBAN>{IBANS[who]}</IBAN></Id></{side}Acct></RltdPties>
<RmtInf><Ustrd>{text}</Ustrd></RmtInf></TxDtls></NtryDtls></Ntry>"""


def statement(day: int, opening: int, closing: int, *entries: str) -> str:
    balances = "".join(
        f"<Bal><Tp><CdOrPrtry><Cd>{code}</Cd></CdOrPrtry></Tp>{signed(euros)}"
        f"<Dt><Dt>2027-01-0{day}</Dt></Dt></Bal>"
        for code, euros in [("OPBD", opening), ("CLBD", closing)]
    )
    created = f"<CreDtTm>2027-01-0{day}T23:00:00</CreDtTm>"
    return f"""<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.053.001.02"><BkToCstmrStmt>
<GrpHdr><MsgId>M{day}</MsgId>{created}</GrpHdr><Stmt><Id>S{day}</Id>{created}
<Acct><Id><IBAN>{IBAN}</IBAN></Id><Ccy>EUR</Ccy></Acct>{balances}{"".join(entries)}
</Stmt></BkToCstmrStmt></Document>
"""


if __name__ == "__main__":
    main()
