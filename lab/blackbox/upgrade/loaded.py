"""Upgrades a mint's reserve and guardians by the steps of CHANGELOG.md, under load.

The load and the gateways are the old release's, and the outside checker judges their record.
"""

import argparse
import os
import secrets
import shutil
import sys
import tempfile
from pathlib import Path

import campaign
from outages import Outage

WORKLOAD = campaign.ROOT / "workloads/promises/upgrade.toml"
# When each guardian restarts. The mint pauses from the third to the fifth.
RESTARTS_S = 20, 22, 24, 26, 28, 45, 55
# The old release's gateways and members still take f+1 signers for these.
NEWER_RULES = "a final refusal has t signers", "a read that says spent has t signers"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the program of 1de76c81, beside its lab")
    parser.add_argument("new", type=Path)
    parser.add_argument("folder", type=Path, help="is made, and keeps the verdict and the logs")
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    parser.add_argument("--rate", type=int, help="replace the workload's rate")
    options = parser.parse_args()
    print(f"seed {options.seed}")
    folder, new = options.folder.resolve(), str(options.new.resolve())
    folder.mkdir()

    steps = [Outage(18, 0, "upgrade", ["reserve", new])]
    for turn, at_s in enumerate(RESTARTS_S, start=options.seed):
        steps.append(Outage(at_s, 0, "upgrade", [f"guardian-{turn % len(RESTARTS_S)}", new]))
    latecomers_needed = Outage(70, 10, "kill", [step.arguments[0] for step in steps[1:3]])
    plan = campaign.Plan(
        outages=(*steps, latecomers_needed), has_second_tags=False, excused_rules=NEWER_RULES
    )
    with tempfile.TemporaryDirectory(dir="/dev/shm") as run_files:
        os.environ["HARBORMINT_RUN"] = run_files
        old = options.old.resolve()
        failures = campaign.run(WORKLOAD, plan, folder, old, options.seed, options.rate)
    failures += campaign.check(plan, folder, 10)
    if failures:
        sys.exit("\n".join(failures))
    shutil.rmtree(folder / "record")
    print("No promise was broken.")


if __name__ == "__main__":
    main()
