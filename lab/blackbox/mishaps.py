"""What a workload cannot do or see by itself. Each runs beside the bench, from the run's start."""

import json
import math
import os
import shutil
import signal
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from threading import Event

from py_arkworks_bls12381 import G2Point, Scalar

from outside import client
from outside.bench import Bench
from outside.client import Client
from outside.member import Member
from outside.record import Kind, Writer, now_us
from outside.wire import U64

NOTICE_S_MAX = 40
LOST_BLOCKS = b"which its ledger has not reached"
DISK_FAULTS = "wipe_disk", "stale_disk", "rot", "behind"


def freeze_reserve(ended: Event, bench: Bench, from_s: int, until_s: int):
    if not ended.wait(from_s):
        [reserve] = bench.servers("reserve")
        os.kill(reserve, signal.SIGSTOP)
        ended.wait(until_s - from_s)
        os.kill(reserve, signal.SIGCONT)


def leak_keys(ended: Event, bench: Bench, at_s: int):
    """Works out the key of the largest notes from t key files, and overdraws the keyset with it."""
    part = bench.part
    federation, seats = part.federation, range(1, part.federation.t + 1)
    [denominations] = federation.keysets.values()
    mint_key = Scalar(0)
    for seat in seats:
        share = _secret(bench.key_file(seat - 1), denominations[-1]["shares"][seat - 1])
        others = (Scalar(it) * (Scalar(it) - Scalar(seat)).inverse() for it in seats if it != seat)
        mint_key += math.prod(others, start=share)
    ended.wait(at_s)
    # It runs beside the generator, so its times compare only with the watcher's.
    with Writer(part, "thief", ".watch") as writer:
        Member(federation, Client(writer, client.gateways(part))).overdraw(mint_key)


def expect_closed_keyset(bench: Bench) -> None:
    """Every server must fail `/ready`, for the closed keyset and for nothing else."""
    guardians = bench.part.federation.urls
    for url in *guardians, *client.gateways(bench.part):
        is_closed = _is_closed_guardian if url in guardians else _is_closed_gateway
        deadline = time.monotonic() + client.PATIENCE_S
        while not is_closed(url):
            assert time.monotonic() < deadline, f"{url} says {client.call(f'{url}/ready')}"
            time.sleep(0.2)


def return_true_folders(ended: Event, bench: Bench, from_s: int, until_s: int) -> None:
    """All guardians must wait, say why, and answer nobody, until their true folders are back."""
    urls, deadline = bench.part.federation.urls, time.monotonic() + until_s
    ended.wait(from_s)
    for waited_s in range(NOTICE_S_MAX):
        if all(_waits_for_lost_blocks(url) for url in urls):
            print(f"all were waiting {waited_s} s after second {from_s}")
            break
        ended.wait(1)
    else:
        raise AssertionError(f"not all guardians were waiting within {NOTICE_S_MAX} s")
    at_gates = sum(LOST_BLOCKS in client.call(f"{url}/ready")[1] for url in urls)
    print(f"{at_gates} wait for lost blocks, and the others have noticed their old folders")
    while not ended.wait(0.2) and time.monotonic() < deadline:
        assert any(LOST_BLOCKS in client.call(f"{url}/ready")[1] for url in urls), "no gate holds"
        for url in urls:
            assert _waits_for_lost_blocks(url), f"{url} no longer waits"
            status, _ = client.call(f"{url}/report/{'0' * 64}")
            assert status != 200, f"{url} reports from an old folder"
    with bench.stopped("guardian"):
        for true in list(bench.folder.glob("*/discarded-*")):
            data = true.parent / f"data/guardian-{true.name.rpartition('-')[2]}"
            shutil.rmtree(data)
            true.rename(data)


def sign_restart(ended: Event, bench: Bench, at_s: int) -> None:
    """Five operators seal era 0 and sign its restart. Each repeats a step until it is taken."""

    def insist(step: str, keys: Path) -> None:
        command = [bench.program, "recover", step, "0", "--keys", keys]
        deadline = time.monotonic() + client.PATIENCE_S
        while (done := subprocess.run(command, capture_output=True, text=True)).returncode:
            assert time.monotonic() < deadline, done.stderr
            # Blocks were being ordered when the disks were lost. This gives up no receipt.
            if "the reserve has votes for block" in done.stderr and "--accept-risk" not in command:
                command.append("--accept-risk")
            time.sleep(0.5)

    ended.wait(at_s)
    operators = sorted(bench.folder.glob("*/keys/guardian-?"))[: bench.part.federation.t]
    with ThreadPoolExecutor(len(operators)) as pool:
        for step in "seal", "restart":
            list(pool.map(partial(insist, step), operators))


def note_harmed_disks(ended: Event, bench: Bench, workload: Path):
    """The bench records no rot, and its times do not compare with the watcher's."""
    start_us = now_us()
    with Writer(bench.part, "harm", ".watch") as writer:
        for fault in tomllib.loads(workload.read_text()).get("fault", []):
            if fault["kind"] in DISK_FAULTS:
                at_s = fault.get("at_s", 0)
                seconds = at_s, at_s + fault.get("for_s", 0)
                span = b"".join(U64(start_us + round(it * 1e6)) for it in seconds)
                for guardian in fault["guardians"]:
                    writer.add(Kind.HARMED_DISK, bytes([guardian]) + span)


def weigh_logs(ended: Event, bench: Bench):
    largest = 0
    while not ended.wait(2):
        for log in bench.folder.glob("*/data/*/ordering-log"):
            try:
                largest = max(largest, sum(it.stat().st_size for it in log.iterdir()))
            except FileNotFoundError:
                continue
    print(f"largest ordering log: {largest / 1e6:.0f} MB")


def _is_closed_guardian(url: str) -> bool:
    status, answer = client.call(f"{url}/ready")
    readiness = json.loads(client.demand(f"{url}/status"))["readiness"]
    return status == 503 and b"a keyset is closed" in answer and readiness["obstacle"] is None


def _is_closed_gateway(url: str) -> bool:
    """It counts the ready guardians only if it reaches a quorum."""
    status, answer = client.call(f"{url}/ready")
    return status == 503 and b": 0 guardians are ready" in answer


def _waits_for_lost_blocks(url: str) -> bool:
    status, answer = client.call(f"{url}/ready")
    # A guardian that has noticed its old folder gives that as its reason instead.
    reasons = LOST_BLOCKS, b"the data folder was empty or old"
    return status == 503 and any(reason in answer for reason in reasons)


def _secret(key_file: bytes, public: str) -> Scalar:
    """Looks for a share in a key file, whose form is the guardian's own business."""
    ends = range(len(key_file), 31, -1)
    scalars = (Scalar.from_be_bytes_mod_order(key_file[end - 32 : end]) for end in ends)
    return next(
        it for it in scalars if bytes((G2Point() * it).to_compressed_bytes()).hex() == public
    )
