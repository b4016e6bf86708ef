"""The least CPU time that a request could take, from the curve work on the same processor."""

import re
from statistics import median

from runs import FIRST_RELEASE, FIRST_VERSION, Run, load

# Decoding a request and applying it, which every guardian must do.
LEDGER_US = 14


def guardian_us(run: Run, dead: int = 0) -> float | None:
    """A quorum verifies and signs each request, and the living guardians share that evenly."""
    quorum = run.guardians - (run.guardians - 1) // 3
    job_us = _curve_us(run, "whole jobs")
    return job_us and job_us * quorum / (run.guardians - dead) + LEDGER_US


def gateway_us(run: Run) -> float | None:
    return _curve_us(run, "gateway, divided shares/100")


def processor(run: Run) -> str:
    names = re.findall(r"Zen \d|Emerald Rapids", run.machines)
    return " and ".join(dict.fromkeys(names)) or run.machines


def _curve_us(run: Run, step: str) -> float | None:
    if run.commit in (FIRST_VERSION, FIRST_RELEASE):
        return None
    alike = [
        it for it in load("curves") if (it.curve, processor(it)) == (run.curve, processor(run))
    ]
    return median(it.figures[step] for it in alike) if alike else None
