"""Calls the mint over HTTP, and writes every answer into the record. The rules judge them later."""

import random
import secrets
import time
from http.client import HTTPException
from itertools import islice
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

from blake3 import blake3

from . import record
from .record import Kind, Part, Writer, now_us
from .wire import U16, U64, Certificate, Reader, Summary, decode, listed, sized

PATIENCE_S = 60
TIMEOUT_S = 30

# The status of a call that got no response.
SILENCE = 0

_opener = build_opener(ProxyHandler({}))


def call(url: str, body: bytes | None = None, timeout_s: float = TIMEOUT_S) -> tuple[int, bytes]:
    is_json = url.endswith(("/transfers", "/payouts", "/endorsements"))
    kind = "application/json" if is_json else "application/octet-stream"
    try:
        with _opener.open(
            Request(url, body, {"Content-Type": kind}), timeout=timeout_s
        ) as response:
            return response.status, response.read()
    except HTTPError as response:
        return response.code, response.read()
    except (OSError, HTTPException):
        return SILENCE, b""


def insist(url: str, body: bytes | None = None) -> tuple[int, bytes]:
    """Calls until the answer is something other than "try again"."""
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        status, answer = call(url, body)
        if SILENCE < status < 500:
            return status, answer
        time.sleep(random.uniform(0.1, 0.5))
    raise TimeoutError(f"{url} gave no answer for {PATIENCE_S} s")


def demand(url: str, body: bytes | None = None) -> bytes:
    status, answer = insist(url, body)
    if status != 200:
        raise RuntimeError(f"{url} answered {status}: {answer!r}")
    return answer


def fetched(asked_us: int, url: str, body: bytes | None, status: int, answer: bytes) -> bytes:
    """The fields of a FETCHED event."""
    return U64(asked_us) + sized(url.encode()) + sized(body or b"") + U16(status) + sized(answer)


def gateways(part: Part) -> list[str]:
    """The gateways that a generator called first."""
    events = record.events(part.chunks(".events")[0])
    urls = (event.fields[1] for event in events if event.kind == Kind.CALL)
    return sorted({url.rpartition("/")[0] for url in islice(urls, 1000)})


class Client:
    def __init__(self, writer: Writer, gateways: list[str]):
        self.writer, self.gateways = writer, gateways

    def fetch(self, url: str, body: bytes | None = None) -> bytes:
        asked_us, answer = now_us(), demand(url, body)
        self.writer.add(Kind.FETCHED, fetched(asked_us, url, body, 200, answer))
        return answer

    def read(self, path: str, keys: list[bytes]) -> bytes:
        return self.fetch(self.gateway(path), secrets.token_bytes(32) + listed(keys))

    def send(self, request: bytes) -> tuple[Certificate, list[bytes]] | None:
        """Submits a request that the record does not have yet."""
        self.writer.add(Kind.SENT, sized(request) + b"\1")
        return self.submit(request)

    def submit(self, request: bytes) -> tuple[Certificate, list[bytes]] | None:
        """The outcome and its blind signatures, or None if the request is rejected."""
        url, number = self.gateway("/submit"), U64(secrets.randbits(64))
        self.writer.add(Kind.CALL, number + sized(url.encode()) + sized(blake3(request).digest()))
        status, answer = insist(url, request)
        error = b"" if status == 200 else answer
        self.writer.add(Kind.RESPONSE, number + b"\1" + U16(status) + sized(error))
        if status != 200:
            return None
        return self._outcome(answer + listed([]) if answer[0] else answer)

    def collect(self, summary: Summary) -> tuple[Certificate, list[bytes]]:
        issued = demand(self.gateway("/collect"), summary.inputs_digest + summary.terms.raw)
        return self._outcome(b"\0" + issued)

    def gateway(self, path: str) -> str:
        return random.choice(self.gateways) + path

    def _outcome(self, fields: bytes) -> tuple[Certificate, list[bytes]]:
        self.writer.add(Kind.OUTCOME, fields)
        return decode(fields, lambda reader: (Reader.outcome(reader), reader.arrays(96)))
