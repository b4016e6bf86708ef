"""Money in and out through a bank, as docs/bank.md has it, and the reserve's backup."""

import asyncio
import re
import shutil
from asyncio import sleep
from collections import Counter
from datetime import date, timedelta
from xml.etree import ElementTree

from amendment_scenes import lose_disks
from device_scenes import in_euros
from recovery_scenes import approve, recover
from rig import RESERVE, local
from roster_scenes import has_ended
from stage import EVERYONE, TINY, Stage, scene
from wallet_scenes import Wallet, bech32m, joined
from wire import Key, T, get_json

OURS = "DE02120300000000202051"
IBANS = ["DE89370400440532013000", "DE02100500000054540402", "DE02500105170137075030"]


def euros(cents: int) -> str:
    return f"{cents // 100}.{cents % 100:02}"


class Bank:
    """It books what members pay in, and each file of transfers that it is given."""

    def __init__(self, folder: str) -> None:
        self.folder, self.balance = folder, 0
        self.entries: list[str] = []
        self.paid_out: Counter[str] = Counter()

    def book(self, cents: int, iban: str, text: str, end_to_end: str = "NOTPROVIDED") -> None:
        side, party = ("CRDT", "Dbtr") if cents > 0 else ("DBIT", "Cdtr")
        day = date(2027, 1, 1) + timedelta(days=len(self.entries) // 50)
        amount = f'<Amt Ccy="EUR">{euros(abs(cents))}</Amt><CdtDbtInd>{side}</CdtDbtInd>'
        self.balance += cents
        self.entries.append(
            f"<Ntry>{amount}<Sts><Cd>BOOK</Cd></Sts><BookgDt><Dt>{day}</Dt></BookgDt>"
            f"<AcctSvcrRef>B{len(self.entries)}</AcctSvcrRef><NtryDtls><TxDtls>"
            f"<Refs><EndToEndId>{end_to_end}</EndToEndId></Refs>{amount}<RltdPties>"
            f"<{party}><Pty><Nm>A Member</Nm></Pty></{party}>"
            f"<{party}Acct><Id><IBAN>{iban}</IBAN></Id></{party}Acct></RltdPties>"
            f"<RmtInf><Ustrd>{text}</Ustrd></RmtInf></TxDtls></NtryDtls></Ntry>"
        )

    def upload(self, pain: str) -> None:
        for transfer in ElementTree.fromstring(pain).iterfind(".//{*}CdtTrfTxInf"):
            amount, iban, id = (
                str(transfer.findtext(f".//{{*}}{it}")) for it in ("InstdAmt", "IBAN", "EndToEndId")
            )
            self.paid_out[iban] += (cents := round(float(amount) * 100))
            self.book(-cents, iban, "", id)

    def statement(self, first: int = 0) -> str:
        """The path of a camt.053 with the entries from this one on."""
        path = f"{self.folder}/statement-{first}-{len(self.entries)}.xml"
        with open(path, "w") as file:
            file.write(
                '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.053.001.08"><BkToCstmrStmt>'
                f"<Stmt><Id>{first}-{len(self.entries)}</Id>"
                f"<Acct><Id><IBAN>{OURS}</IBAN></Id><Ccy>EUR</Ccy></Acct>"
                "<Bal><Tp><CdOrPrtry><Cd>CLBD</Cd></CdOrPrtry></Tp>"
                f'<Amt Ccy="EUR">{euros(self.balance)}</Amt><CdtDbtInd>CRDT</CdtDbtInd>'
                f"<Dt><Dt>2027-01-09</Dt></Dt></Bal>{''.join(self.entries[first:])}"
                "</Stmt></BkToCstmrStmt></Document>"
            )
        return path


async def keeper(s: Stage, *words: object) -> tuple[int, str]:
    s.ok.requests += 1
    options = ["--data", "reserve", "--url", f"http://{local(RESERVE)}"]
    code, said = await s.run_command("reserve", *words, *options)
    return code, said


async def insist(s: Stage, *words: object) -> str:
    """Repeats a command until it succeeds, and returns all that it printed."""
    answers = []

    async def succeeds() -> bool:
        answers.append(await keeper(s, *words))
        return answers[-1][0] == 0

    assert await s.until(succeeds, 90), (words, answers[-1])
    return answers[-1][1]


async def amid_a_kill(s: Stage, *words: object) -> list[str]:
    """Runs a command twice at once, while servers are killed."""
    both = asyncio.gather(insist(s, *words), insist(s, *words))
    await sleep(s.random.uniform(0, 0.3))
    s.rig.kill(*(victims := s.random.choice([["reserve"]] * 3 + [["reserve", *EVERYONE]])))
    s.rig.start(*victims)
    return list(await both)


def document(printed: str) -> str:
    found = re.search(r"(?s)<Document.*</Document>", printed)
    return found[0] if found else "<Document/>"


class Town:
    """Members who pay in by bank, deposit, and cash out. It counts what each should have."""

    def __init__(self, s: Stage) -> None:
        self.s, self.bank = s, Bank(s.rig.folder)
        self.bank.balance = s.mint.redeemed  # what an old mint's members have at its reserve
        self.members = {iban: Wallet(s, iban) for iban in IBANS}
        self.references: dict[str, str] = {}
        self.accounts: Counter[str] = Counter()
        self.notes: Counter[str] = Counter()
        self.cashed_out: Counter[str] = Counter()
        self.exports: list[str] = []

    async def open(self) -> None:
        self.s.rig.flags["reserve"] = {"--faucet": None}
        await self.s.rig.open()
        await insist(self.s, "bank", OURS, "--name", "Harbor Community")
        if self.s.rig.is_old:  # its reserve is a new one, and has been moved
            await insist(self.s, "resume-exports", "--none")
        for iban, member in self.members.items():
            await member("join", self.s.rig.invite)
            _, said = await member.says("deposit")
            self.references[iban] = re.findall(r"RF\d\d(?: ?[0-9A-Z]{1,4})+", said)[0]

    async def pay_in(self) -> None:
        s, bank = self.s, self.bank
        for iban in IBANS * 4:
            cents, reference = 1000 + len(bank.entries), self.references[iban]
            typed = [reference, reference.lower(), f"for {reference.replace(' ', '')} thanks"]
            bank.book(cents, iban, s.random.choice(typed))
            self.accounts[iban] += cents
        await amid_a_kill(s, "import", bank.statement(s.random.randrange(len(bank.entries) - 11)))
        await self.count("each transfer is credited once")

    async def move(self, iban: str, cents: int, *words: str) -> None:
        member = self.members[iban]
        if (await member(words[0], euros(cents), *words[1:]))["exit"]:
            assert await self.s.until(lambda: has_ended(member), 90), "it did not finish"

    async def deposit_and_cash_out(self) -> None:
        for iban in IBANS:
            cents, out = self.s.random.randrange(2000, 3000), self.s.random.randrange(100, 1000)
            await self.move(iban, cents, "deposit")
            await self.move(iban, out, "cash-out", "--to", iban, "--name", "A Member")
            self.accounts[iban] -= cents
            self.notes[iban] += cents - out
            self.cashed_out[iban] += out

    async def export(self) -> None:
        s, name = self.s, f"file-{len(self.exports)}"
        first, second = map(document, await amid_a_kill(s, "export", name))
        s.ok(103, "an export that is repeated prints the same file", first == second, name)
        self.bank.upload(first)
        self.exports.append(f"{s.rig.folder}/{name}.xml")
        with open(self.exports[-1], "w") as file:
            file.write(first)
        is_due = self.bank.paid_out == self.cashed_out
        s.ok(103, "each cash-out is paid once", is_due, self.bank.paid_out, self.cashed_out)
        await insist(s, "import", self.bank.statement())

    async def count(self, rule: str, promise: int = 103) -> None:
        for iban, member in self.members.items():
            held = (await member("account", "--all")).get("amount"), await member.spendable()
            due = self.accounts[iban], self.notes[iban]
            self.s.ok(promise, rule, held == due, iban, held, due)

    async def reconcile(self, promise: int) -> None:
        code, said = await keeper(self.s, "reconcile", self.bank.statement())
        self.s.ok(promise, "the bank holds what the books say", code == 0, said[-200:])
        code, said = await self.s.run_command("audit", self.s.rig.invite)
        self.s.ok(50, "the audit gives the documented verdict", code == 0, "a bank", said[-200:])


async def adopt(s: Stage) -> None:
    """The keeper pays in the shortfall that `recover` names, and five operators approve."""

    async def top_ups() -> list[str]:
        return re.findall(
            r"harbormint reserve (credit .*) --data", (await recover(s, 0, "adopt"))[1]
        )

    await insist(s, *(await s.until(top_ups, 60))[0].split())
    await approve(s, s.some(T), "adopt")


async def not_yet(_: Stage) -> bool:
    return False


@scene(ground=in_euros, before=not_yet, limit=600)
async def bank_amid_kills(s: Stage) -> None:
    """Members pay in by bank and cash out. Statements overlap, and each import and export runs
    twice at once, while the reserve and the guardians are killed."""
    await (town := Town(s)).open()
    for _ in range(6):
        await town.pay_in()
        await town.deposit_and_cash_out()
        await town.export()
    await town.count("in the end each member has its due")
    await town.reconcile(103)
    town.bank.balance -= 1
    code, _ = await keeper(s, "reconcile", town.bank.statement())
    s.ok(103, "a missing cent is noticed", code == 1)


async def back_up(s: Stage) -> None:
    code, said = await s.run_command("reserve", "backup", "reserve.backup", "--data", "reserve")
    assert code == 0, said


async def restore(s: Stage, *options: str) -> None:
    """The reserve's machine is lost, and its keeper makes a folder from the backup."""
    s.rig.kill("reserve")
    shutil.rmtree(f"{s.rig.folder}/reserve")

    async def succeeds() -> bool:
        words = ["reserve", "restore", "reserve.backup", "--data", "reserve", *options]
        return bool((await s.run_command(*words))[0] == 0)

    s.ok(105, "a backup can be restored", await s.until(succeeds, 120), options)
    s.rig.start("reserve")


async def confirm(s: Stage) -> None:
    await s.until(lambda: get_json(RESERVE, "/terms"), 30)
    _, said = await s.run_command("audit", s.rig.invite)
    s.ok(105, "a restored reserve has not gone back", "gone back" not in said, said[-300:])
    s.rig.kill("reserve")
    await s.run_command("reserve", "confirm", "--data", "reserve")
    s.rig.start("reserve")


async def outlive_a_backup(town: Town) -> Counter[str]:
    """Returns what each member has deposited since the backup."""
    await town.open()
    for is_before_backup in True, False:
        await town.pay_in()
        held = town.accounts.copy()
        await town.deposit_and_cash_out()
        await town.export()
        if is_before_backup:
            await back_up(town.s)
    return held - town.accounts


async def carry_on(town: Town) -> None:
    await insist(town.s, "resume-exports", *town.exports)
    await town.count("after a restore each member has its due", 105)
    await town.pay_in()
    await town.deposit_and_cash_out()
    await town.export()
    await town.reconcile(105)


@scene(ground=in_euros, before=not_yet, limit=600)
async def reserve_restored(s: Stage) -> None:
    """The reserve's folder is lost, and two guardians are dead. Its backup lacks credits, deposits,
    cash-outs and an export. The keeper repeats none of them, and nobody gains or loses."""
    await outlive_a_backup(town := Town(s))
    s.rig.kill(*(dead := s.some(2)))
    await restore(s)
    await confirm(s)
    s.rig.start(*dead)
    await carry_on(town)


@scene(ground=in_euros, before=not_yet, limit=600)
async def reserve_restored_from_records(s: Stage) -> None:
    """The same while all guardians are dead. The keeper accepts the loss and repeats the entries,
    and the operators adopt the journal."""
    deposits = await outlive_a_backup(town := Town(s))
    addresses = {iban: (await it("account"))["address"] for iban, it in town.members.items()}
    s.rig.kill(*EVERYONE)
    await restore(s, "--accept-loss")
    s.rig.start(*EVERYONE)
    await insist(s, "import", town.bank.statement(), "--from-records")
    for iban, address in addresses.items():
        lost = euros(deposits[iban])
        await insist(s, "debit", address, lost, "--from-records", "--reference", iban)
    await adopt(s)
    await carry_on(town)


@scene(epochs=TINY, limit=700)
async def reserve_lost_under_load(s: Stage) -> None:
    """Five times the reserve's disk is lost amid transfers, deposits and redemptions, and two
    guardians die or lose their disks with it. Only the first day's backup is left."""
    await back_up(s)
    payee, sent, is_open = Key().public, Counter[str](), True
    before = await s.balance(s.account.public)

    async def transfer() -> None:
        while is_open:
            await s.transfer(s.account.public, payee, 1)
            sent["transfers"] += 1

    async def deposit_and_redeem() -> None:
        while is_open:
            await s.swap(await s.fund([10]), 300, payout=1 << 10)
            sent["deposits"] += 1

    members = asyncio.gather(*(it() for it in [transfer] * 6 + [deposit_and_redeem] * 3))
    for turn in range(5):
        goal = sent["transfers"] + 40
        assert await s.until(lambda goal=goal: sleep(0, sent["transfers"] > goal), 90), turn
        s.rig.kill("reserve", *(two := s.some(2)))
        if turn % 2:
            lose_disks(s, two)
        await restore(s)
        await confirm(s)
        s.rig.start(*(g for g in two if g not in s.rig.running))
        await s.rig.unready()
    is_open = False
    await members
    s.ok.requests += sent["transfers"]

    async def add_up() -> bool:
        held = await s.balance(payee), await s.balance(s.account.public)
        return held == (sent["transfers"], before - sent["transfers"])

    rule = "each confirmed transfer, deposit and payout outlasts the reserve's disk, once"
    s.ok(105, rule, await s.until(add_up, 60), sent, await s.balance(payee))
    code, said = await s.run_command("audit", s.rig.invite)
    s.ok(50, "the audit gives the documented verdict", code == 0, "restored", said[-200:])


@scene(notes=0, limit=600)
async def reserve_loses_its_key(s: Stage) -> None:
    """The reserve is gone with its key and every backup, and five operators name a new one."""
    member, account = await joined(s, "member", 10_000), Key().public
    await member("redeem", 1_000, "--to", address := bech32m("hmaddr", account))
    s.rig.kill("reserve")
    shutil.rmtree(f"{s.rig.folder}/reserve")
    _, key = await s.run_command("reserve", "--data", "reserve", "--print-identity")
    s.rig.flags["reserve"] = {"--take-over": True}
    s.rig.start("reserve")
    await approve(s, s.some(T), "replace-reserve", f"{key.strip()},http://{local(RESERVE)}")
    await approve(s, s.some(T), "restart", 0)
    s.ok(105, "the mint opens with a new reserve", not await s.rig.unready())
    await adopt(s)
    await member("redeem", 9_000, "--to", address)
    s.ok(105, "a wallet follows to the new reserve", await s.until(lambda: has_ended(member), 120))

    async def is_paid() -> bool:
        """An old mint has earlier payouts to make again, and the audit fails until it has."""
        return bool(await s.balance(account) == 10_000 and await s.balance(s.mint.id) == 0)

    s.ok(105, "a new reserve makes each payout once, old or new", await s.until(is_paid, 60))
    code, said = await s.run_command("audit", s.rig.invite)
    s.ok(50, "the audit gives the documented verdict", code == 0, "a new reserve", said[-200:])
