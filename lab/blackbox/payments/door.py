"""The URL in a shop's request. What is behind it changes from one delivery to the next."""

import json
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Semaphore, Thread
from typing import Any

CALLERS_MAX = 2


class Door(ThreadingHTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), _Visit)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.answer: Callable[[bytes], Any] | None = None
        self.callers = Semaphore(CALLERS_MAX)
        self.faults: list[Exception] = []
        Thread(target=self.serve_forever, daemon=True).start()

    @contextmanager
    def opened(self, answer: Callable[[bytes], Any]) -> Iterator[None]:
        """It ends only once the shops have, since a payer may not wait for them."""
        self.answer = answer
        yield
        self.answer = None
        for _ in range(CALLERS_MAX):
            self.callers.acquire()
        self.callers.release(CALLERS_MAX)
        if self.faults:
            raise self.faults[0]


class _Visit(BaseHTTPRequestHandler):
    server: Door

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        with self.server.callers:
            try:
                answer = self.server.answer(body) if self.server.answer else {}
            except Exception as fault:
                self.server.faults.append(fault)
                answer = {"status": "invalid"}
        if not answer:
            return
        with suppress(OSError):  # The payer has been killed.
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(answer).encode())

    def log_message(self, format: str, *arguments: object) -> None:
        pass
