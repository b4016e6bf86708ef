"""Has a released program run a mint, kills it under load, and packs all that it stored."""

import argparse
import json
import shutil
import signal
import tarfile
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import closing
from functools import partial
from itertools import product
from pathlib import Path
from typing import Any

from .mint import GATEWAY, GUARDIANS, PATIENCE_S, RESERVE, Mint, together, until
from .trap import Trap
from .wallets import WEB_STORES, Wallet, bundle

# Each member takes this much from the faucet, and deposits half.
FUNDS = 100
OPERATIONS = ["deposit", "redeem", "lock", "receive", "accept", "restore"]
# The payee asks for these in person. The payer has paid the second, whose token is not taken yet.
OPEN_PRICE, PAID_PRICE = 4, 6
FATES = ["unsent", "accepted"]
SHORT_EPOCHS = {"blocks_max": 8, "segment_entries_min": 64}
LAST_TO_DIE = range(5)
# The amendment takes it away, so nobody ever calls it.
FORMER_GATEWAY = "https://former.invalid"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("archive", type=Path)
    parser.add_argument(
        "--web", type=Path, required=True, help="that release's web/, after `npm ci`"
    )
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        with closing(Mint(options.program, Path(scratch))) as mint:
            live_and_die(mint, options.web)
        with tarfile.open(options.archive, "w:xz") as archive:
            for name in ["tokens.json", "federation.json", "keys", "data", "wallets", *WEB_STORES]:
                archive.add(mint.folder / name, name)


def live_and_die(mint: Mint, web: Path) -> None:
    found(mint, "--note-fee=0")
    mint.start_reserve("--faucet")
    for number in GUARDIANS:
        mint.start_guardian(number)
    mint.await_ready(GUARDIANS)
    mint.start_gateway("--receipt-file=data/gateway.receipt")
    mint.amend(range(5), f"--remove-gateway={FORMER_GATEWAY}")
    named = partial(Wallet.command_line, mint)
    kinds = {"wallets": partial(populate, mint, named, is_web=False)}
    library = bundle(web, mint.folder)
    for kind in WEB_STORES:
        purse = partial(Wallet.web, mint, bundle=library, kind=kind)
        kinds[kind] = partial(populate, mint, purse, is_web=True)
    tokens = dict(zip(kinds, together(kinds.values()), strict=True))

    unpaid, *busy = map(named, ["unpaid", "busy-0", "busy-1", "busy-2", "busy-3"])
    trap, *_ = together(partial(enrol, mint, wallet) for wallet in [unpaid, *busy])
    mint.kill("reserve", "guardian-5", "guardian-6")
    trap.interrupt(unpaid, "redeem", 7, delivers=True)
    kill_under_load(mint, busy)
    (mint.folder / "tokens.json").write_text(json.dumps(tokens, indent=1))


def found(mint: Mint, *money: str) -> None:
    """Holds the ceremony. No option shortens the epochs, so the charter is edited."""
    for name in ["keys", "data", *WEB_STORES, *(f"founder-{number}" for number in GUARDIANS)]:
        (mint.folder / name).mkdir()
    places = [mint.addresses(number)["peer_address"] for number in GUARDIANS]
    code = partial(mint.run, "setup", "code")
    codes = [
        code(f"--name=founder-{i}", f"--address={at}", f"--identity=founder-{i}/identity.key")
        for i, at in enumerate(places)
    ]
    key = mint.run("reserve", "--data=data/reserve", "--print-identity")
    terms = ["--mint=Fixture", *money, f"--reserve={key},http://{mint.address(RESERVE)}"]
    mint.start("draft", "setup", "run", f"--listen={places[0]}", *terms, *codes, within="founder-0")
    draft = mint.folder / "founder-0/charter.json"
    until("the charter is written", draft.exists)
    mint.kill("draft")
    text = json.dumps(json.loads(draft.read_text(), object_hook=shorten_epochs))
    for i, at in enumerate(places):
        (mint.folder / f"founder-{i}/charter.json").write_text(text)
        mint.start(f"founder-{i}", "setup", "run", f"--listen={at}", within=f"founder-{i}")
    for i in GUARDIANS:
        assert mint.processes.pop(f"founder-{i}").wait(PATIENCE_S) == 0
    shutil.copy(mint.folder / "founder-0/federation.json", mint.federation)
    roster = json.loads(mint.federation.read_text())["charter"]["guardians"]
    for number, guardian in enumerate(roster):
        home = mint.folder / guardian["name"]
        (home / "guardian.keys").rename(mint.folder / f"keys/guardian-{number}")
    mint.move_here()


def shorten_epochs(fields: dict[str, Any]) -> dict[str, Any]:
    return fields | SHORT_EPOCHS if "blocks_max" in fields else fields


def enrol(mint: Mint, wallet: Wallet) -> Trap:
    """Makes a member with money. Its only gateway is the trap."""
    trap = Trap(f"http://{mint.address(GATEWAY)}")
    wallet("join", mint.invite(trap.server_port))
    wallet("faucet", FUNDS)
    wallet("deposit", FUNDS // 2)
    return trap


def populate(mint: Mint, named: Callable[[str], Wallet], *, is_web: bool) -> dict[str, str]:
    """Makes the members of one kind of wallet, and returns the tokens that the payer handed out."""

    def to(payee: Wallet) -> list[str]:
        return [payee("overview")["address"]] if is_web else ["--to", payee("address")["address"]]

    def request(price: int) -> str:
        if is_web:
            return str(payee("request", json.dumps({"amount": {"$bigint": str(price)}})))
        return str(payee("request", price)["request"])

    def leave_in_flight(operation: str, fate: str) -> None:
        wallet = named(name := f"{operation}-{fate}")
        trap = enrol(mint, wallet)
        interrupt = partial(trap.interrupt, wallet, delivers=fate == "accepted")
        match operation:
            case "deposit" | "redeem":
                interrupt(operation, 8)
            case "lock":
                interrupt("lock", 8, *to_payee)
            case "receive" | "accept":
                payment = ["send", 1] if operation == "receive" else ["lock", 1, *to(wallet)]
                with payers_turn:
                    token = payer(*payment)["token"]
                interrupt("receive", token)
            case "restore" if is_web:
                interrupt("restore")
            case "restore":
                words = wallet("words")["words"]
                shutil.rmtree(mint.folder / "wallets" / name)
                interrupt("restore", mint.invite(trap.server_port), given=words)

    payer, payee, payers_turn = named("payer"), named("payee"), threading.Lock()
    together(partial(enrol, mint, wallet) for wallet in (payer, payee))
    to_payee = to(payee)
    tokens = {
        "spent": payer("send", 3)["token"],
        "unclaimed": payer("send", 5)["token"],
        "locked": payer("lock", 7, *to_payee)["token"],
    }
    payee("receive", tokens["spent"])
    payee("redeem", 2)
    tokens |= {"open request": request(OPEN_PRICE), "paid request": request(PAID_PRICE)}
    tokens["payment"] = payer("pay", tokens["paid request"])["token"]
    together(partial(leave_in_flight, *pair) for pair in product(OPERATIONS, FATES))
    return tokens


def kill_under_load(mint: Mint, wallets: list[Wallet]) -> None:
    is_over = threading.Event()

    def keep_paying(wallet: Wallet) -> None:
        while not is_over.is_set():
            token = wallet("send", "--offline", FUNDS // 2)["token"]
            with wallet.begin("receive", token) as payment:
                while payment.poll() is None and not is_over.wait(0.01):
                    pass
                payment.kill()

    payers = [threading.Thread(target=keep_paying, args=[wallet]) for wallet in wallets]
    for payer in payers:
        payer.start()
    try:
        time.sleep(1)
        freeze_before_a_certificate(mint)
    finally:
        mint.kill(*mint.processes)
        is_over.set()
        for payer in payers:
            payer.join()


def freeze_before_a_certificate(mint: Mint) -> None:
    """Stops the guardians when four have a checkpoint's files, and none its certificate."""
    folders = [mint.folder / f"data/guardian-{number}" for number in LAST_TO_DIE]

    def newest(folder: Path) -> int:
        return max(file.stat().st_mtime_ns for file in folder.iterdir())

    def is_due() -> bool:
        try:
            certified = {max((folder / "checkpoints").iterdir()).name for folder in folders}
            ahead = [newest(it / "segments") > newest(it / "checkpoints") for it in folders]
        except FileNotFoundError:
            return False
        return len(certified) == 1 and sum(ahead) >= 4

    def send(kind: signal.Signals) -> None:
        for folder in folders:
            mint.processes[folder.name].send_signal(kind)

    end = time.monotonic() + PATIENCE_S
    while time.monotonic() < end:
        if is_due():
            send(signal.SIGSTOP)
            time.sleep(0.2)
            if is_due():
                return
            send(signal.SIGCONT)
    raise TimeoutError("no checkpoint was caught uncertified")


if __name__ == "__main__":
    main()
