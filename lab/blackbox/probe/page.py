"""page.py COMMIT RESULTS: draws the table of docs/promises.md from a whole run's results.jsonl."""

import json
import re
import sys
from dataclasses import dataclass
from fnmatch import fnmatch
from pathlib import Path

from verdict import IN_PART, OUT_OF_REACH, TITLES

PAGE = Path(__file__).resolve().parents[3] / "docs/promises.md"

# Each kind of fault, and the parts that inflict it. The page says what the words mean.
FAULTS = {
    "kills": """crashes old_disks damage mixtures *_amid_kills rival_amendments guardians_move
        starts_without_reserve many_unpaid_payouts audits status_without_quorum pruning
        doors_and_limits move_and_restart cheats_fill_the_room pause_and_return wedged_payouts
        workers_fail rotations_past_cheats keeper_entries lossy_links slow_disk_and_two_deaths
        absences_in_a_quiet_mint backups_under_load flips_at_all_seven idle_on_the_peers_port
        power_cut_after_kill overdraft reserve_moves_and_mint_ends wallets copies_* dishonest_shops
        restore_notices power_cut_killed_wallet""",
    "pauses": """crashes absences old_disks damage mixtures hung_reserve workers_fail
        rotations_past_cheats absences_in_a_quiet_mint change_from_a_slow_mint""",
    "network": "crashes old_disks mixtures lossy_links false_alarm far_reserve discreet_wallet",
    "power": "power_cut_* *_without_power index_on_disk",
    "lost disks": """old_disks mixtures halt_* *_from_backups* backups_under_load signed_restarts
        restart_with* reserve_from_a_backup guardians_move reserve_moves_and_mint_ends audits
        *_lost_everywhere *_disks_lost first_start_empty pause_and_return power_cut_catching_up
        rotations_amid_kills rotations_without_power overdraft audits_amid_kills wrong_folder
        absences_in_a_quiet_mint""",
    "bad disks": """damage three_flipped_bits passing_read_error bad_sector full_* stalled_disks
        flips_at_all_seven index_* rotten_reserve slow_disk_and_two_deaths unwritable_logs
        quarantine reserve_rules other_format payouts_that_seem_to_fail""",
    "clocks": "clock*",
    "cheats": """crashes absences *cheats* *_leader two_liars_in_bursts false_certificates
        pause_and_return audit_of_* wallets copies_* two_tills replayed_page dishonest_shops""",
    "floods": """*_flood crowds_* junk_* call_burst made_up_collects small_queries
        idle_on_the_peers_port""",
    "bad input": """crashes old_disks damage absences mixtures hostile_points false_ballots shop_*
        odd_sales locked_payments wary_wallet reserve_rules doors_and_limits requests_in_person
        discreet_wallet amounts_in_a_unit certificates_and_proxies wallet_words stuck_deposit
        workers_fail""",
    "copies": "copies_* two_devices two_tills restore* requests_in_person wallet_words",
}

# What else checks a promise that the probe cannot, or can only in part.
ELSEWHERE = {
    11: "wallet: `linking::`",
    13: "`cargo xtask simulate`",
    14: "[`peak_races`](benchmarks.md)",
    17: "[`peak_rejoin`](benchmarks.md)",
    18: "[`peak_rejoin`](benchmarks.md)",
    19: "[the benchmarks](benchmarks.md), of which some miss their limits",
    20: "[the architecture](architecture.md)",
    36: "simulator: `checkpoints_are_certified_`",
    39: "cheats: `junk_`",
    45: "ceremony: `cheats::`",
    59: "[its own tests](../web/README.md), in Chromium",
    66: "cheats: `two_forgers_who_vouch`; ordering: `fewer_than_t_cheats`",
    67: "ceremony: `rushing::`, `rotation::`",
    86: "ceremony: `rotation::`",
    92: "[`lossy`, `far_peak`](benchmarks.md)",
    94: "[`thin_links`](benchmarks.md); ordering: `overload::`",
    95: "[`long_history`, `small_mint`](benchmarks.md)",
    98: "[the upgrade under load](../lab/blackbox/README.md#an-upgrade-under-load)",
    100: "cheats: `a_listed_gateway`; federation: `a_receipt_file_that_hangs`",
}

# Faults that are open, and that a run shows only by chance.
OPEN = dict.fromkeys((33, 63), "../journal/runs/promise-checks.md#true-folders-that-wait-for-ever")


@dataclass
class Part:
    part: str
    seed: int
    ended: bool
    requests: int
    cases: dict[str, tuple[int, int]]  # by promise: all of them, and the broken ones


def faults_of(parts: list[Part]) -> str:
    tried = [
        fault
        for fault, patterns in FAULTS.items()
        if any(fnmatch(it.part, pattern) for it in parts for pattern in patterns.split())
    ]
    untried = [fault for fault in FAULTS if fault not in tried]
    if len(untried) > 3:
        return ", ".join(tried) or "none"
    return f"all but {', '.join(untried)}" if untried else "all"


def row(promise: int, run: list[Part]) -> list[str]:
    parts = [it for it in run if str(promise) in it.cases]
    cases, broken = (sum(it.cases[str(promise)][i] for it in parts) for i in (0, 1))
    if not parts:
        result = f"not checked: {OUT_OF_REACH.get(promise, 'no part got that far')}"
    elif broken:
        result = f"**broken** in {broken:,}"
    elif promise in OPEN:
        result = f"kept in this run, but [**known to be broken**]({OPEN[promise]})"
    else:
        result = f"kept, in part: {IN_PART[promise]}" if promise in IN_PART else "kept"
    if promise in ELSEWHERE:
        result += f". See {ELSEWHERE[promise]}"
    counts = [faults_of(parts), f"{sum(it.requests for it in parts):,}", f"{cases:,}"]
    return [f"P{promise}", TITLES[promise], *(counts if parts else [""] * 3), result]


def table(commit: str, run: list[Part]) -> str:
    requests = sum(it.requests for it in run)
    lead = f"Commit `{commit}`, seed {run[0].seed}: {len(run)} parts and {requests:,} requests."
    if unfinished := [f"`{it.part}`" for it in run if not it.ended]:
        lead += f" **These did not run to their end:** {', '.join(unfinished)}."
    rows = [
        ["", "promise", "faults tried", "requests", "cases", "result"],
        ["---", "---", "---", "---:", "---:", "---"],
        *(row(promise, run) for promise in TITLES),
    ]
    return "\n".join([lead, "", *(f"| {' | '.join(cells)} |" for cells in rows)])


def main(commit: str, results: str) -> None:
    run = [Part(**json.loads(line)) for line in Path(results).read_text().splitlines()]
    before, after = re.split(r"(?s)<!-- table -->.*<!-- end -->", PAGE.read_text())
    PAGE.write_text(f"{before}<!-- table -->\n{table(commit, run)}\n<!-- end -->{after}")


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
