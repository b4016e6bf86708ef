"""Asks the running mint what the generators do not, and adds the answers to their record."""

import json
import random
import secrets
import threading
from collections.abc import Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from itertools import count
from pathlib import Path

from . import client, record
from .client import Client
from .member import Member
from .record import Kind, Part, Writer, now_us
from .wire import Acceptance, Malformed, Reader, decode

REPORT_INTERVAL_S = 0.05
REPORT_TIMEOUT_S = 1
REPORTS_PER_READY = 10
READ_ITEMS_MAX = 256

# Of each chunk, which is about a thousand requests: so many are asked for again, and so many
# of those that were refused and of all others have their notes read.
COLLECTED = 8
SENT_AGAIN = 8
READ = 32


@contextmanager
def watching(folder: Path) -> Iterator[None]:
    """Keeps asking each guardian for its books, to catch it in its first moments after a fault."""
    stop = threading.Event()

    def begin():
        while not stop.wait(REPORT_INTERVAL_S):
            if any(opening.stat().st_size for opening in folder.rglob("opening.bin")):
                part = record.parts(folder)[0]
                with ThreadPoolExecutor(part.federation.n) as pool:
                    list(pool.map(partial(_watch, part, stop), range(part.federation.n)))

    with ThreadPoolExecutor(1) as pool:
        watcher = pool.submit(begin)
        try:
            yield
        finally:
            stop.set()
        watcher.result()


def revisit(part: Part, pool: Executor):
    """Looks up the tag of every request, and asks for some of the requests again."""
    list(pool.map(partial(_revisit, part, client.gateways(part)), part.chunks(".events")))


def visit(part: Part, has_second_tags: bool = True):
    """Uses the mint as a member would, and copies what the guardians and the reserve publish."""
    with Writer(part, "visit", ".probe") as writer:
        Member(part.federation, Client(writer, client.gateways(part))).live(has_second_tags)
    expect_ready(part)
    copy_pages(part)


def expect_ready(part: Part):
    with Writer(part, "ready", ".probe") as writer:
        caller = Client(writer, client.gateways(part))
        for url in *part.federation.urls, *caller.gateways:
            caller.fetch(f"{url}/ready")


def copy_pages(part: Part):
    federation = part.federation
    with Writer(part, "pages", ".probe") as writer:
        caller = Client(writer, client.gateways(part))
        for url in federation.urls:
            for page in ("federation", "proofs", f"report/{secrets.token_hex(32)}"):
                caller.fetch(f"{url}/{page}")
        caller.fetch(f"{federation.reserve_url}/mints/{federation.id.hex()}/payouts")
        after = 0
        while True:
            page = json.loads(caller.fetch(f"{federation.reserve_url}/journal?after={after}"))
            if not page["statement"]["movements"]:
                return
            after += len(page["statement"]["movements"])


def _watch(part: Part, stop: threading.Event, guardian: int):
    origin, epoch, was_live = part.federation.urls[guardian], None, False
    with Writer(part, f"guardian-{guardian}", ".watch") as writer:
        for round in count():
            if stop.wait(REPORT_INTERVAL_S):
                return
            if round % REPORTS_PER_READY == 0:
                _ask_once(writer, f"{origin}/ready")
                _ask_once(writer, f"{origin}/status")
            asked_us, url = now_us(), f"{origin}/report/{secrets.token_hex(32)}"
            status, report = client.call(url, timeout_s=REPORT_TIMEOUT_S)
            is_live = status == 200
            if is_live or was_live:
                writer.add(Kind.FETCHED, client.fetched(asked_us, url, None, status, report))
            was_live = is_live

            # A report ends with its certified epoch, whether it has halted, and its signature.
            if is_live and report[-73:-65] != epoch and _ask_once(writer, f"{origin}/checkpoint"):
                epoch = report[-73:-65]


def _ask_once(writer: Writer, url: str) -> bool:
    """Records a page, if it is served."""
    asked_us = now_us()
    status, answer = client.call(url, timeout_s=REPORT_TIMEOUT_S)
    if status == 200:
        writer.add(Kind.FETCHED, client.fetched(asked_us, url, None, status, answer))
    return status == 200


def _revisit(part: Part, gateways: list[str], chunk: Path):
    requests, accepted, refused = {}, set(), set()
    for _, kind, fields, _ in record.events(chunk):
        if kind == Kind.SENT:
            try:
                request = decode(fields[0], Reader.request)
            except Malformed:
                continue
            requests[request.summary.id(part.federation.id)] = fields[0], request
        elif kind == Kind.OUTCOME:
            fact = fields[0].fact
            (accepted if isinstance(fact, Acceptance) else refused).add(fact.id)

    def some(ids: set[bytes], most: int) -> list:
        known = sorted(ids & requests.keys())
        return [requests[id] for id in random.sample(known, min(most, len(known)))]

    with Writer(part, chunk.stem, ".probe") as writer:
        caller = Client(writer, gateways)
        tags = {request.summary.terms.tag for _, request in requests.values()}
        read = some(refused, READ) + some(set(requests), READ)
        serials = {note.serial for _, request in read for note in request.notes}
        for path, keys in ("/find", sorted(tags)), ("/check", sorted(serials)):
            for at in range(0, len(keys), READ_ITEMS_MAX):
                caller.read(path, keys[at : at + READ_ITEMS_MAX])
        for _, request in some(accepted, COLLECTED):
            caller.collect(request.summary)
        for body, _ in some(set(requests), SENT_AGAIN) + some(refused, 1):
            caller.submit(body)
