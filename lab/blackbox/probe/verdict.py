"""What was kept and what was broken, by rule and by promise. The numbers are those of
docs/promises.md."""

from collections import Counter, defaultdict

TITLES = dict(
    enumerate(
        [
            "a note is spent at most once",
            "a race has exactly one winner",
            "what has a receipt is saved",
            "its outputs can always be issued",
            "one order",
            "no stale read",
            "notes are backed",
            "no quorum, no progress",
            "no fork",
            "any t sign, and no fewer",
            "unlinkability",
            "notes and offline payment",
            "service while some crash or cheat",
            "the 5 ms race",
            "bad shares do no harm",
            "the liar is named",
            "catching up",
            "catching up costs the others nothing",
            "scale",
            "what it is made of",
            "once in, once out",
            "no theft",
            "no blocking",
            "a refusal is final, and costs nothing",
            "retries agree",
            "bad input changes nothing",
            "fees",
            "a guardian's word is true",
            "nobody is framed, and proofs hold",
            "old or empty disks",
            "damaged or missing files",
            "service returns unaided",
            "beyond f lost disks it closes, and keeps the rest",
            "a failed write stops it cleanly",
            "the key file is the whole backup",
            "logs are pruned",
            "timing does not matter",
            "strangers cannot stop it",
            "bounds",
            "a gateway's limits",
            "/ready and status tell the truth",
            "the alerts fire",
            "restarts and upgrades",
            "a move changes only addresses",
            "the ceremony",
            "secrets and doors",
            "the reserve keeps its word",
            "it pays only on a receipt",
            "payouts wait, and nothing else does",
            "the audit",
            "the wallet loses no money",
            "the wallet says what happened",
            "all or nothing",
            "a token pays once",
            "a locked payment is final",
            "the words bring the money back",
            "the wallet believes nobody",
            "the wallet's folder",
            "the web wallet",
            "the documents are enough, and true",
            "the quarantine",
            "an overdraft closes its keyset",
            "lost history halts the mint",
            "no checkpoint, no growth",
            "peers are policed",
            "a forged note takes t",
            "fewer than t learn no key",
            "the reserve's folder",
            "the gate",
            "a signed restart",
            "the pin",
            "the keeper's entries",
            "restore notices",
            "a copy of a wallet pays nobody",
            "a payment with a key is made once",
            "wages",
            "a request in person is final offline",
            "a request is paid once, with a proof",
            "the wallet is discreet",
            "text and amounts as people give them",
            "at the shop, a token pays one order",
            "the shop's calls are safe to repeat",
            "the shop's events",
            "the shop's keys",
            "amendments",
            "rotation",
            "a retired keyset",
            "changing and paying out fees",
            "moving and winding down",
            "workers may fail",
            "only listed workers",
            "QUIC, and the way back",
            "strangers' datagrams",
            "a full link is overload",
            "memory",
            "a damaged index",
            "an idle mint is silent",
            "the upgrade",
            "certificates and proxies",
            "gateways: listed, and with a bad disk",
            "a guardian can be replaced",
            "a staged upgrade",
            "the bank's entries count once",
            "tellers",
            "the reserve's backup",
            "the shop's backups",
            "guardians can be added and removed",
        ],
        1,
    )
)
OUT_OF_REACH = {
    18: "needs peak load",
    19: "needs separate machines",
    20: "needs inspection",
    59: "needs a browser",
    66: "needs cheats that vouch for each other",
    67: "needs a cheating dealer",
    94: "needs peak load",
    98: "needs the released program's data",
    100: "needs peak load",
    102: "needs a program of another protocol version",
    104: "their calls are not documented",
}
# Every rule of these scenes also counts for the promise that the whole scene is about.
SUBJECTS = {
    63: ("halt_and_back", "halt_on_a_payout", "halt_on_a_members_receipt"),
    64: ("pause_and_return",),
    69: (
        *("backups_under_load", "starts_without_reserve", "all_disks_lost", "first_start_empty"),
        *("three_from_backups", "five_from_backups", "six_from_backups", "all_from_backups"),
        *("all_from_backups_unseen", "all_from_backups_rebooted"),
    ),
    70: ("signed_restarts", "restart_without_history", "restart_with_a_loss"),
    71: ("reserve_from_a_backup",),
    74: ("copies_of_one_wallet", "copies_across_rotations"),
    78: ("dishonest_shops",),
    85: ("rival_amendments", "false_ballots"),
    86: ("rotations_amid_kills", "rotations_past_cheats", "rotations_without_power"),
    89: ("guardians_move", "reserve_moves_and_mint_ends"),
    90: ("workers_fail", "rotations_past_cheats"),
    92: ("lossy_links",),
    93: ("junk_datagrams",),
    95: ("index_on_disk", "index_harmed_under_load"),
    96: ("index_on_disk", "index_harmed_under_load"),
    97: ("absences_in_a_quiet_mint",),
    101: ("replacement_amid_kills",),
}
NEED_POWER_CUTS = (3, 32, 47, 51)
IN_PART = {
    11: "amounts and times are not matched",
    13: "only the cheats of `harbormint-lab`",
    14: "not at full size or rate",
    17: "not at full size",
    36: "not up to the 2 GiB that a cheat can make others keep",
    39: "of a cheat's junk, only decoy proposals are sent until memory levels off",
    45: "no cheating founder",
    49: "all redemptions come from one address",
    60: "only the protocol and some commands",
    86: "no cheating dealer",
    92: "not at a high rate",
    95: "right answers with the least memory, but no bound on it",
}


class NotChecked(Exception):
    """This machine cannot play the scene. It is neither kept nor broken."""


class Verdict:
    def __init__(self):
        self.counts, self.broken, self.notes = Counter(), defaultdict(list), []
        # The probe's own: something did not run to its end, or a doctored record passed.
        self.troubles = []
        self.unchecked = []  # scenes that this machine cannot play
        self.requests = 0  # to the mint or a shop, and wallets' commands
        self.requests_for = Counter()  # those of the parts that judge each promise

    def __call__(self, promise, rule, kept, *detail):
        self.counts[promise, rule] += 1
        if not kept:
            self.broken[promise, rule].append(
                [d.hex()[:16] if isinstance(d, bytes) else d for d in detail]
            )
        return bool(kept)

    def doctored(self, promise, what, caught):
        self.notes.append(f"doctored, {what}: {'caught' if caught else 'MISSED'} by P{promise}")
        if not caught:
            self.troubles.append(self.notes[-1])

    def passed(self):
        return not self.broken and not self.troubles

    def add(self, name, other):
        subjects = {promise for promise, names in SUBJECTS.items() if name in names}
        for subject in subjects:
            for promise, rule in [key for key in other.counts if key[0] != subject]:
                self.counts[subject, rule] += other.counts[promise, rule]
                for case in other.broken.get((promise, rule), []):
                    self.broken[subject, rule].append([name, *case])
        for promise in subjects | {promise for promise, _ in other.counts}:
            self.requests_for[promise] += other.requests
        self.requests += other.requests
        self.counts.update(other.counts)
        for key, cases in other.broken.items():
            self.broken[key] += [[name, *case] for case in cases]
        self.troubles += [f"{name}: {trouble}" for trouble in other.troubles]
        self.unchecked += [f"{name}: {why}" for why in other.unchecked]

    def summary(self):
        """{promise: [its cases, the broken ones]}"""
        found = defaultdict(lambda: [0, 0])
        for key, count in sorted(self.counts.items()):
            found[key[0]][0] += count
            found[key[0]][1] += len(self.broken.get(key, []))
        return dict(found)

    def show(self, only_broken=False):
        for key, count in sorted(self.counts.items()):
            cases = self.broken.get(key)
            if cases or not only_broken:
                print(
                    f"P{key[0]:<4}{key[1]:<88}{count:>9}  "
                    f"{f'BROKEN {len(cases)}x' if cases else 'kept'}"
                )
            examples = {}  # of a whole run, one for each part and situation
            for case in cases or []:
                examples.setdefault(str(case[:2] if only_broken else case), case)
            for case in list(examples.values())[:6]:
                print("      ", ", ".join(map(str, case))[:300])
        for note, count in Counter(self.notes).items():
            print(f"    {note}{f' ({count}x)' * (count > 1)}")
        for trouble in self.troubles:
            print("TROUBLE", trouble)
        for why in self.unchecked:
            print("NOT CHECKED", why)

    def table(self):
        print(f"{'promise':<55}{'result':<13}{'requests':<10}cases")
        summary = self.summary()
        for promise, title in TITLES.items():
            cases, broken = summary.get(promise, (0, 0))
            result = "BROKEN" if broken else "kept" if cases else "not checked"
            remark = (
                f"in part: {IN_PART[promise]}"
                if cases and promise in IN_PART
                else OUT_OF_REACH.get(promise, "")
            )
            if (
                cases
                and promise in NEED_POWER_CUTS
                and not any(p == promise and "power cut" in rule for p, rule in self.counts)
            ):
                remark = "in part: no real power cut"
            count = f"{broken} of {cases}" if broken else cases or ""
            sent = self.requests_for[promise] or ""
            print(f"P{promise:<3} {title:<50}{result:<13}{sent:<10}{count:<16}{remark}".rstrip())
