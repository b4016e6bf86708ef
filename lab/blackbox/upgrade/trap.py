"""A proxy before the gateway, which kills a wallet while its request is in flight."""

import subprocess
import threading
import urllib.error
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from .mint import HTTP
from .wallets import Wallet


class Trap(ThreadingHTTPServer):
    def __init__(self, gateway: str) -> None:
        super().__init__(("127.0.0.1", 0), _Relay)
        self.gateway = gateway
        self.victim: subprocess.Popen[bytes] | None = None
        self.delivers = False
        # So many of the victim's requests are served before the one that kills it.
        self.spared = 0
        # The last request that was not delivered.
        self.caught = b""
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def interrupt(self, wallet: Wallet, *words: object, delivers: bool, given: str = "") -> None:
        """Kills the command at its first request, which the mint accepts only if `delivers`."""
        self.delivers, self.victim = delivers, wallet.begin(*words)
        said = self.victim.communicate(given.encode())
        assert self.victim.returncode == -9, f"{words[0]} made no request: {said}"
        self.victim = None


class _Relay(BaseHTTPRequestHandler):
    server: Trap

    def do_GET(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
        victim = self.server.victim if self.path.endswith("/submit") else None
        if victim and self.server.spared:
            victim, self.server.spared = None, self.server.spared - 1
        if victim and not self.server.delivers:
            self.server.caught = body or b""
            return victim.kill()
        call = urllib.request.Request(self.server.gateway + self.path, body, dict(self.headers))
        try:
            answer = HTTP.open(call)
        except urllib.error.HTTPError as refusal:
            answer = refusal
        except OSError:  # The gateway has been killed.
            return
        if victim and answer.status == 200:
            return victim.kill()
        contents = answer.read()
        self.send_response(answer.status)
        self.send_header("Content-Length", str(len(contents)))
        self.end_headers()
        self.wfile.write(contents)

    do_POST = do_GET

    def log_message(self, format: str, *arguments: object) -> None:
        pass
