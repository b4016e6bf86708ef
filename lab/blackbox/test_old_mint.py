"""Scenes of the probe, on a mint that has changed its guardians, keys, addresses and reserve."""

import os
import subprocess
import unittest
from pathlib import Path

ROOT = Path(__file__).parents[2]
PROGRAM = os.environ.get("HARBORMINT_PROGRAM", ROOT / "target/debug/harbormint")
SEED = os.environ.get("HARBORMINT_SEED", "0")
# These have the same fee and epochs, so one mint is aged for them all. None judges a speed.
SCENES = [
    *("reserve_loses_its_key", "reserve_loses_a_transfer"),
    *("audit_of_a_theft", "shop_doors"),
    *("locked_payments", "two_devices"),
]


class OldMint(unittest.TestCase):
    def test_recovery_the_audit_the_shop_and_wallets_keep_their_promises(self) -> None:
        settings = {"OLD_MINT": "1", "JOBS": str(len(SCENES))}
        probe = [ROOT / "lab/blackbox/probe/run", PROGRAM, SEED, *SCENES]
        self.assertEqual(subprocess.run(probe, env=os.environ | settings).returncode, 0)
