"""Turns one chunk of a record into rows, and verifies every guardian's signature on the way."""

import json
from pathlib import Path
from urllib.parse import urlsplit

from blake3 import blake3

from . import proofs, record, reserve, validity
from .record import Part
from .rows import Rows, gist, short
from .sample import Issue, Sample
from .wire import (
    NO_ROOM,
    Acceptance,
    Attested,
    Bulletin,
    Certificate,
    Deposit,
    H,
    Header,
    Malformed,
    Payout,
    Reader,
    Reading,
    Refusal,
    Request,
    Shares,
    decode,
)

CERTIFICATES = "signatures", "every receipt and final refusal is signed by enough guardians"
REFUSALS = "signatures", "a final refusal has t signers"
STATEMENTS = "signatures", "every reading, bulletin and report is signed by its guardian"
JOURNAL = "signatures", "every page and line of the reserve's journal is signed"
PAID = "signatures", "the reserve signs its word that a payout is made"
CHECKPOINTS = "signatures", "every checkpoint that is served is signed by enough guardians"
PROOFS = "liars", "every proof that is shown convicts its guardian"
ONE_FILE = "6", "every guardian serves the same keys"

# The clock of the prober that watches the guardians, and the prober's copy of the journal.
PROBER = -1


class Chunk:
    """Has a method for each kind of event."""

    def __init__(self, part: Part, path: Path, sample: Sample):
        self.federation, self.path, self.sample = part.federation, path, sample
        self.clock = PROBER if path.suffix == ".watch" else part.opening.part
        self.rows, self.us = Rows(), 0
        self._headers = set()

    def digest(self):
        for event in record.events(self.path):
            self.us = event.time_us
            getattr(self, event.kind.name.lower())(*event.fields)

    def spent_before(self, serials: list[bytes]):
        for serial in serials:
            self.rows.add("spent_before", short(serial))

    def sent(self, body: bytes, is_suspect: bool):
        copy = self.clock, self.us, short(blake3(body).digest())
        try:
            request = decode(body, Reader.request)
        except Malformed:
            self.rows.add("sent", *copy, 101, *[None] * 8)
            return
        id = request.summary.id(self.federation.id)
        flaw = (validity.flaw if is_suspect else validity.plain_flaw)(self.federation, request)
        self.rows.add("sent", *copy, flaw, short(id), *_facts(request))
        if flaw:
            return
        if request.second:
            filed = gist(bytes(32), request.summary.terms.keyset, b"", request.summary.terms.payout)
            self.rows.add("second_tags", short(id), short(request.second), filed)
        if request.deposit:
            if not self.federation.certifies(request.deposit, self.federation.rosters[-1:]):
                self.rows.add("outdated", copy[-1])
            self.rows.add("inputs", short(id), short(request.deposit.fact.transfer), None)
        for note in request.notes:
            self.rows.add("inputs", short(id), short(note.serial), short(note.signature[16:]))
        self.sample.offer_request(id, body)

    def outcome(self, certificate: Certificate, signatures: list[bytes]):
        if not self._verify(CERTIFICATES, self.federation.certifies(certificate)):
            return
        for attestation in certificate.attestations:
            self._mark(attestation.header)
        fact = certificate.fact
        arrival = self.clock, self.us, short(fact.id)
        if isinstance(fact, Refusal):
            self._verify(REFUSALS, len(certificate.attestations) >= self.federation.t)
            self.rows.add("refusals", *arrival, fact.conflict)
            return
        issued = len(signatures), _joined(signatures) if signatures else None
        self.rows.add(
            "receipts", *arrival, fact.id.hex(), fact.position, _payout(fact.payout), *issued
        )
        for signature in signatures:
            self.rows.add("blind_signatures", short(signature[16:]))
        if signatures:
            self.sample.offer_issue(Issue(fact.id, signatures, None, self.clock, self.us))

    def gave_up(self, id: bytes):
        self.rows.add("gave_up", self.clock, self.us, short(id))

    def read(self, asked_us: int, believed: list[tuple[bytes, bool]], answers: list[Attested]):
        # A client that believed nothing has left only the answers to show what it asked.
        first = answers[0].statement
        asked = believed or [(key, None) for key, _ in first.items]
        self._read(asked_us, first.of_tags, first.nonce, asked, answers)

    def frame_sent(self, guardian: int, frame: bytes):
        """The requests in it are recorded by themselves."""

    def frame_received(self, guardian: int, frame: bytes):
        try:
            if Reader(frame).flag():
                self._notices(guardian, decode(frame[1:], Reader.notices))
            else:
                self._bulletin(guardian, decode(frame[1:], Reader.bulletin))
        except Malformed:
            self.rows.add("junk", self.clock, self.us, guardian)

    def _notices(self, guardian: int, notices: list[tuple[int, bytes]]):
        for case, id in notices:
            if case == NO_ROOM:
                self.rows.add("deferrals", self.clock, self.us, guardian, short(id))

    def _bulletin(self, guardian: int, bulletin: Bulletin):
        if bulletin.header.guardian != guardian or not self.federation.has_published(bulletin):
            raise Malformed("the bulletin is not its sender's")
        self._verify(STATEMENTS, True)
        self._mark(bulletin.header)
        for said in bulletin.statements:
            match said:
                case Acceptance():
                    word = "accepted", said.position, _payout(said.payout), None
                case Refusal():
                    word = "refused", None, None, said.conflict
                case Shares():
                    shares = validity.plain_shares(self.federation, said)
                    word = "shares", None, _joined(shares), None
                    self.sample.offer_issue(Issue(said.id, shares, guardian, self.clock, self.us))
                case _:
                    continue
            self.rows.add("words", self.clock, self.us, guardian, short(said.id), *word)

    def proof(self, proof: proofs.Proof):
        self._verify(PROOFS, proofs.convicts(self.federation, proof))
        self.convicted(proofs.accused(proof))

    def convicted(self, guardian: int):
        self.rows.add("accused", guardian)

    def cheats(self, guardian: int):
        self.cheats_between(guardian, 0, 2**64)

    def cheats_between(self, guardian: int, from_us: int, until_us: int):
        self.rows.add("cheats", self.clock, guardian, from_us, until_us)

    def lost_disk(self, guardian: int):
        self.rows.add("lost_disks", guardian)

    def harmed_disk(self, guardian: int, from_us: int, until_us: int):
        self.rows.add("harmed_disks", guardian, from_us, until_us)

    def reserve_in(self, deposit: Deposit):
        self._paid_in(self.clock, *deposit[:3])

    def reserve_out(self, id: bytes, account: bytes, amount: int):
        self._paid_out(self.clock, id, Payout(account, amount))

    def closing(self, word: Attested, position: int, outstanding: int, unpaid: int):
        header = word.attestation.header
        if self._verify(STATEMENTS, self.federation.attests(word.statement.raw, word.attestation)):
            self._mark(header)
            where = self.clock, None, self.us, header.guardian, position
            self.rows.add("books", *where, outstanding, unpaid, None, None)

    def call(self, number: int, url: str, body: bytes):
        if url.endswith("/submit"):
            self.rows.add("calls", self.clock, self.us, number, short(body))
        elif url.endswith("/collect"):
            id = decode(body, Reader.summary).id(self.federation.id)
            self.rows.add("collects", self.clock, self.us, short(id))

    def response(self, number: int, status: int | None, body: bytes):
        if status is not None:
            error = None if status == 200 else json.loads(body)["code"]
            self.rows.add("responses", self.clock, number, status, error)

    def fetched(self, asked_us: int, url: str, body: bytes, status: int, answer: bytes):
        address = urlsplit(url)
        origin, page = f"{address.scheme}://{address.netloc}", address.path.split("/")[1]
        guardian = self.federation.urls.index(origin) if origin in self.federation.urls else None
        if status != 200:
            self.rows.add("absences", self.clock, self.us, guardian)
        elif page in ("check", "find"):
            nonce, keys = decode(body, lambda reader: (reader.take(32), reader.arrays(32)))
            asked = [(key, None) for key in keys]
            self._read(asked_us, page == "find", nonce, asked, decode(answer, Reader.answers))
        elif page == "report":
            self._report(asked_us, guardian, bytes.fromhex(url[-64:]), answer)
        elif page == "checkpoint":
            self._checkpoint(guardian, answer)
        elif page == "ready":
            self.rows.add("readies", self.clock, asked_us, self.us, guardian)
        elif page == "status":
            self._status(guardian, json.loads(answer))
        elif page == "federation":
            self._verify(ONE_FILE, json.loads(answer) == self.federation.file)
        elif page == "proofs":
            for shown in json.loads(answer):
                self._proof_file(shown["guardian"], bytes.fromhex(shown["proof"]))
        elif page == "journal":
            self._page(json.loads(answer))
        elif page == "mints" and body:
            self._paid(json.loads(answer))
        elif page == "mints":
            self._latest_payouts(json.loads(answer))

    def _read(
        self, asked_us: int, of_tags: bool, nonce: bytes, asked: list, answers: list[Attested]
    ):
        question, keys = (of_tags, nonce), [key for key, _ in asked]
        for key, believed in asked:
            self.rows.add(
                "questions", self.clock, asked_us, short(nonce), short(key), of_tags, believed
            )
        sheets = {}
        for said, attestation in answers:
            fits = isinstance(said, Reading) and said[:2] == question
            fits = fits and [key for key, _ in said.items] == keys
            if not self._verify(
                STATEMENTS, fits and self.federation.attests(said.raw, attestation)
            ):
                continue
            self._mark(attestation.header)
            # The items follow the statement's case, its nonce and its position.
            sheet = short(blake3(nonce + said.raw[41:]).digest())
            sheets[sheet] = said.items
            where = attestation.header.guardian, said.position
            self.rows.add("readings", self.clock, asked_us, self.us, short(nonce), *where, sheet)
        for sheet, items in sheets.items():
            for key, answer in items:
                filed = [None] * 3
                if of_tags and answer:
                    (id, position, payout, _), *rest = answer
                    filed = gist(*rest, payout), short(id), position
                self.rows.add("sheets", sheet, short(key), bool(answer), *filed)

    def _report(self, asked_us: int, guardian: int, nonce: bytes, report: bytes):
        digest = H("report", self.federation.id + nonce + report[:-64])
        signers, rosters = [(guardian, report[-64:])], self.federation.rosters
        if self._verify(STATEMENTS, self.federation.have_signed(digest, signers, 1, rosters)):
            reader = Reader(report)
            where = self.clock, asked_us, self.us, guardian, reader.number(8)
            deposited, redeemed, fees, outstanding = (reader.number(16) for _ in range(4))
            backing, closed_keysets = deposited - redeemed - fees, reader.number(8)
            is_halted = report[-65]
            if is_halted:
                self.rows.add("absences", self.clock, self.us, guardian)
            else:
                self.rows.add("books", *where, outstanding, None, backing, closed_keysets)

    def _status(self, guardian: int, status: dict):
        columns = (status[name] for name in ("lost_disk", "height", "certified_epoch"))
        self.rows.add("statuses", self.us, guardian, "halted" in status["phase"], *columns)

    def _checkpoint(self, guardian: int, checkpoint: bytes):
        reader = Reader(checkpoint)
        heading, signers = reader.heading(), reader.signers()
        self._verify(CHECKPOINTS, self.federation.endorses(heading, signers, self.federation.t))
        content = gist(heading.raw, checkpoint[reader.at :])
        self.rows.add("checkpoints", guardian, heading.epoch, heading.height, content)

    def _proof_file(self, guardian: int, file: bytes):
        convicts = proofs.file_convicts(self.federation, file, guardian)
        if convicts is not None:
            self._verify(PROOFS, convicts)
        self.convicted(guardian)

    def _paid(self, paid: dict):
        if self._verify(PAID, reserve.is_signed_paid(self.federation, paid)):
            for id in paid["requests"]:
                self.rows.add("called_paid", short(bytes.fromhex(id)))

    def _latest_payouts(self, receipts: list[str]):
        for receipt in (decode(bytes.fromhex(it), Reader.receipt) for it in receipts):
            self._verify(CERTIFICATES, self.federation.certifies(receipt))
            self.rows.add("called_paid", short(receipt.fact.id))

    def _page(self, answer: dict):
        federation = self.federation
        self._verify(JOURNAL, reserve.is_signed_page(federation, answer))
        for movement in answer["statement"]["movements"]:
            if signed := movement.get("transfer"):
                self._verify(JOURNAL, reserve.is_authorized(federation, signed))
                transfer = signed["transfer"]
                if transfer["to"] == federation.id.hex():
                    id, claim = reserve.transfer_id(federation, transfer), transfer["claim"]
                    self._paid_in(PROBER, id, transfer["amount"], bytes.fromhex(claim))
            elif "refusal" not in movement:
                receipt = decode(bytes.fromhex(movement["payout"]["receipt"]), Reader.receipt)
                self._verify(JOURNAL, federation.certifies(receipt))
                self._paid_out(PROBER, receipt.fact.id, receipt.fact.payout)

    def _paid_in(self, copy: int, transfer: bytes, amount: int, claim: bytes):
        self.rows.add(
            "journal", copy, False, short(transfer), gist(transfer, amount, claim), amount
        )

    def _paid_out(self, copy: int, id: bytes, payout: Payout):
        self.rows.add("journal", copy, True, short(id), _payout(payout), payout.amount)

    def _mark(self, header: Header):
        if header not in self._headers:
            self._headers.add(header)
            self.rows.add("marks", self.clock, self.us, *header[:2], header.head.hex())

    def _verify(self, rule: tuple[str, str], holds: bool) -> bool:
        return self.rows.verify(rule, holds, None if holds else f"{self.path} at {self.us} µs")


def _facts(request: Request) -> tuple:
    """The columns of `sent` from `tag` on."""
    notes, deposit, (inputs_digest, (tag, keyset, outputs, payout, _)), *_ = request
    denominations = bytes(output.denomination for output in outputs)
    return (
        short(tag),
        gist(inputs_digest, keyset, denominations, payout),
        keyset.hex(),
        len(outputs),
        validity.worth(outputs) - validity.worth(notes),
        _payout(payout),
        deposit and gist(*deposit.fact[:3]),
    )


def _payout(payout: Payout | None) -> str | None:
    return payout and gist(payout)


def _joined(points: list[bytes]) -> str:
    return short(blake3(b"".join(points)).digest())
