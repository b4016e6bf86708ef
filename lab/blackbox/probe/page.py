"""page.py COMMIT RESULTS: draws the rows of docs/promises.md from a whole run's results.jsonl."""

import json
import re
import sys
from dataclasses import dataclass
from fnmatch import fnmatch
from functools import partial
from pathlib import Path

PAGE = Path(__file__).resolve().parents[3] / "docs/promises.md"

# Each kind of fault, and the parts that inflict it. The page says what the words mean.
FAULTS = {
    "kills": """shop_through_disasters crashes old_disks damage mixtures *_amid_kills
        rival_amendments guardians_move starts_without_reserve many_unpaid_payouts audits
        status_without_quorum pruning doors_and_limits move_and_restart cheats_fill_the_room
        pause_and_return wedged_payouts workers_fail rotations_past_cheats keeper_entries
        lossy_links slow_disk_and_two_deaths absences_in_a_quiet_mint backups_under_load
        flips_at_all_seven idle_on_the_peers_port power_cut_after_kill overdraft
        reserve_moves_and_mint_ends wallets copies_* dishonest_shops restore_notices
        power_cut_killed_wallet second_tags *market_day* reserve_restored* reserve_lost_*
        roster_*""",
    "pauses": """shop_through_disasters crashes absences old_disks damage mixtures hung_reserve
        workers_fail rotations_past_cheats absences_in_a_quiet_mint change_from_a_slow_mint
        replacement_amid_kills""",
    "network": """shop_through_disasters crashes old_disks mixtures lossy_links false_alarm
        far_reserve discreet_wallet""",
    "power": "power_cut_* *_without_power index_on_disk",
    "lost disks": """shop_through_disasters old_disks mixtures halt_* *_from_backups*
        backups_under_load signed_restarts restart_with* reserve_from_a_backup guardians_move
        reserve_moves_and_mint_ends audits *_lost_everywhere *_disks_lost first_start_empty
        pause_and_return power_cut_catching_up rotations_amid_kills rotations_without_power
        overdraft audits_amid_kills wrong_folder absences_in_a_quiet_mint reserve_restored*
        reserve_lost_* reserve_loses_* replacement_amid_kills second_tags roster_*""",
    "bad disks": """damage three_flipped_bits passing_read_error bad_sector full_* stalled_disks
        flips_at_all_seven index_* rotten_reserve slow_disk_and_two_deaths unwritable_logs
        quarantine reserve_rules other_format payouts_that_seem_to_fail""",
    "clocks": "clock*",
    "cheats": """shop_through_disasters crashes absences *cheats* *_leader two_liars_in_bursts
        false_certificates pause_and_return audit_of_* wallets copies_* two_tills replayed_page
        dishonest_shops replacement_amid_kills *market_day*""",
    "floods": """*_flood crowds_* junk_* call_burst made_up_collects small_queries
        idle_on_the_peers_port""",
    "bad input": """crashes old_disks damage absences mixtures hostile_points false_ballots
        shop_amid_kills shop_without_power shop_doors odd_sales locked_payments wary_wallet
        reserve_rules doors_and_limits requests_in_person discreet_wallet amounts_in_a_unit
        certificates_and_proxies wallet_words stuck_deposit workers_fail""",
    "copies": """shop_through_disasters copies_* two_devices two_tills restores_in_use
        restore_notices requests_in_person wallet_words *market_day*""",
}

# A row of the page. Its last cell is the result, which is drawn anew, and then any remark.
RESULT = r"(?:Kept|Not tried|\*\*Broken\*\*)\."
ROW = re.compile(rf"(?m)^(\| [^|]+ \| ([\d, ]+) \|)[^|]*\|[^|]*\| *(?:{RESULT})?(.*)\|$")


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


def row(run: list[Part], old: re.Match[str]) -> str:
    start, rules, remark = old.groups()
    promises = set(rules.split(", "))
    parts = [it for it in run if promises & it.cases.keys()]
    is_broken = any(it.cases[at][1] for it in parts for at in promises & it.cases.keys())
    cells = [faults_of(parts), f"{sum(it.requests for it in parts):,}"] if parts else ["", ""]
    result = "**Broken**." if is_broken else "Kept." if parts else "Not tried."
    return f"{start} {' | '.join(cells)} | {f'{result} {remark.strip()}'.strip()} |"


def lead(commit: str, run: list[Part]) -> str:
    requests = sum(it.requests for it in run)
    text = f"The runs are of commit `{commit}`, with seed {run[0].seed}."
    text += f" The probe played {len(run)} scenes, with {requests:,} requests."
    if unfinished := [f"`{it.part}`" for it in run if not it.ended]:
        text += f" **These did not run to their end:** {', '.join(unfinished)}."
    return text


def main(commit: str, results: str) -> None:
    run = [Part(**json.loads(line)) for line in Path(results).read_text().splitlines()]
    before, after = re.split(r"(?s)<!-- run -->.*<!-- end -->", PAGE.read_text())
    after = ROW.sub(partial(row, run), after)
    PAGE.write_text(f"{before}<!-- run -->\n{lead(commit, run)}\n<!-- end -->{after}")


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
