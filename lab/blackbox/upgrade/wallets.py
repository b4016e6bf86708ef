"""Both kinds of wallet, as commands that print JSON."""

import json
import sqlite3
import subprocess
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .mint import PATIENCE_S, Mint, until

FIXTURES = Path(__file__).parents[2] / "fixtures"
# The folders of the web wallet's data, and how a member's name ends in each.
WEB_STORES = {"purses": ".json", "stores": ""}
SPENT = 201


@dataclass
class Wallet:
    command: list[str]

    @classmethod
    def command_line(cls, mint: Mint, name: str) -> "Wallet":
        folder = f"--folder={mint.folder}/wallets/{name}"
        return cls([str(mint.program), "wallet", folder, "--json", f"--timeout={PATIENCE_S}"])

    @classmethod
    def web(cls, mint: Mint, name: str, bundle: Path, kind: str) -> "Wallet":
        return cls(["node", str(bundle), f"{mint.folder}/{kind}/{name}{WEB_STORES[kind]}"])

    def begin(self, *words: object) -> "subprocess.Popen[bytes]":
        command, pipe = [*self.command, *map(str, words)], subprocess.PIPE
        return subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe)

    def attempt(self, *words: object, given: str = "") -> tuple[int, Any]:
        """The exit status, and what was printed."""
        process = self.begin(*words)
        printed, aside = process.communicate(given.encode())
        return process.returncode, json.loads(printed) if printed else aside.decode()

    def __call__(self, *words: object, given: str = "") -> Any:
        status, printed = self.attempt(*words, given=given)
        assert status == 0, f"{self.command[2]} {words[0]}: {printed}"
        return printed


def finish(wallet: Wallet) -> None:
    def is_finished() -> bool:
        status, printed = wallet.attempt("check")
        assert status in (0, 3), f"{wallet.command[2]}: {printed}"
        return status == 0

    until(f"{wallet.command[2]} has nothing pending", is_finished)


def redeem_all(wallet: Wallet) -> int:
    """Returns what the member then has at the reserve."""
    wallet.attempt("redeem", wallet("balance")["balance"]["spendable"])
    finish(wallet)
    return int(until("the reserve answers", lambda: wallet("account")["amount"]))


def bundle(web: Path, folder: Path) -> Path:
    """Builds the command for `Wallet.web` from this web/ folder."""
    options = ["--bundle", "--platform=node", "--format=esm", f"--outfile={folder}/purse.mjs"]
    options += ["--alias:harbormint-web=./core/index.ts", "--packages=external"]
    options += ["--alias:harbormint-web/node=./core/node-store.ts"]
    command = ["node_modules/.bin/esbuild", str(FIXTURES / "purse.ts"), *options]
    (folder / "node_modules").symlink_to(web.resolve() / "node_modules")
    subprocess.run(command, cwd=web, check=True)
    return folder / "purse.mjs"


def make_original(folder: Path) -> None:
    """Has an unpacked wallet record its anchor's new inode and birth, as if it had never moved."""
    with closing(sqlite3.connect(folder / "wallet.sqlite")) as database, database:
        (anchor,) = database.execute("SELECT anchor FROM anchor").fetchone()
        name = anchor[:-24]
        command = ["stat", "--format=%i %.9W %.9Z", name[4:].decode()]
        said = subprocess.check_output(command, cwd=folder, text=True)
        inode, born, changed = map(int, said.replace(".", "").split())
        identity = inode.to_bytes(8, "little") + (born or changed).to_bytes(16, "little")
        database.execute("UPDATE anchor SET anchor = ?", [name + identity])
