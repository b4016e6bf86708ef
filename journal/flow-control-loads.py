"""Runs one short load of flow-control.md, and prints its figures.

Usage: python3 flow-control-loads.py LOAD HARBORMINT_LAB HARBORMINT
"""

import json
import random
import subprocess
import sys
import tempfile
from pathlib import Path

COMMON = """
name = "flow"
guardians = 7
members = 2_000_000
preloaded_spent = 100_000
mix = { reissue = 1 }
shape = [
    { inputs = 4, outputs = 4, weight = 30 },
    { inputs = 7, outputs = 6, weight = 40 },
    { inputs = 12, outputs = 10, weight = 6 },
    { inputs = 1, outputs = 16, weight = 24 },
]
skew = { members = 1.1, denominations = 0.8, guardians = 0.3, hot_notes = 1.2 }
network = { round_trip_ms = 80, jitter_ms = 5, gateway_round_trip_ms = 80, tls = true }
"""
STEADY = "phase = [{ seconds = 4, rate = 2000, measured = false }, { seconds = 10, rate = 2000 }]\n"


def stalls() -> str:
    """Stops one guardian for a third of the time, 30 to 200 ms at once."""
    draw, at_s, faults = random.Random(1), 3.0, []
    while at_s < 13.5:
        for_s = draw.uniform(0.03, 0.2)
        faults.append(f'{{ at_s = {at_s}, for_s = {for_s}, guardians = [3], kind = "pause" }}')
        at_s += for_s + draw.uniform(0.05, 0.4)
    return f"fault = [{', '.join(faults)}]"


LOADS = {
    "stalls": STEADY + stalls(),
    "withholders": STEADY + 'fault = [{ at_s = 4, guardians = [5, 6], kind = "withhold_verdicts" }]',
    "ramp": "phase = [{ seconds = 3, rate = 1500 }, { seconds = 18, rate = 1500, end_rate = 8700 }]",
}


def main(load: str, lab: str, program: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        workload, report = Path(folder, "load.toml"), Path(folder, "report.json")
        workload.write_text(COMMON + LOADS[load])
        command = [lab, "bench", str(workload), "--program", program, "--report", str(report)]
        run = subprocess.run(command, capture_output=True, text=True, check=False)
        if not report.exists():
            sys.exit(run.stderr[-500:])
        figures = json.loads(report.read_text())
    keys = ["p50_ms", "p99_ms", "max_ms", "verifications_per_request", "wrong_answers"]
    print(load, figures["curve_backend"], *(f"{key}={figures[key]:.4g}" for key in keys))
    if load == "ramp":
        for key in ["reissued", "p50_ms", "answer_p99_ms", "turned_away"]:
            print(key, *(f"{second.get(key) or 0:.5g}" for second in figures["timeline"][3:]))


if __name__ == "__main__":
    main(*sys.argv[1:])
