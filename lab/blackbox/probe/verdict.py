"""What was kept and what was broken, by rule and by promise. The numbers are those of
docs/promise-list.md."""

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
            "beyond f disks it halts, and keeps what is left",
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
        ],
        1,
    )
)
OUT_OF_REACH = {
    18: "needs peak load",
    19: "needs separate machines",
    20: "by inspection",
    59: "needs a browser",
}
NEED_POWER_CUTS = (3, 32, 47, 51)
IN_PART = {
    11: "no matcher of amounts or times",
    13: "only the cheats that the binary offers",
    14: "not at full size or rate",
    17: "not at full size",
    36: "not up to the 2 GiB that a cheat can make others keep",
    39: "of a cheat's junk, only lures are sent until memory levels off",
    45: "no cheating founder",
    49: "from one address",
    60: "only the protocol and some commands",
}


class NotChecked(Exception):
    """This machine cannot play the scene. It is neither kept nor broken."""


class Verdict:
    def __init__(self):
        self.counts, self.broken, self.notes = Counter(), defaultdict(list), []
        # The probe's own: something did not run to its end, or a doctored record passed.
        self.troubles = []
        self.unchecked = []  # scenes that this machine cannot play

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
        self.counts.update(other.counts)
        for key, cases in other.broken.items():
            self.broken[key] += [[name, *case] for case in cases]
        self.troubles += [f"{name}: {trouble}" for trouble in other.troubles]
        self.unchecked += [f"{name}: {why}" for why in other.unchecked]

    def show(self, only_broken=False):
        for key, count in sorted(self.counts.items()):
            cases = self.broken.get(key)
            if cases or not only_broken:
                print(
                    f"P{key[0]:<3}{key[1]:<88}{count:>9}  "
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
        print(f"{'promise':<55}{'result':<13}cases")
        for promise, title in TITLES.items():
            cases = sum(count for key, count in self.counts.items() if key[0] == promise)
            broken = sum(len(some) for key, some in self.broken.items() if key[0] == promise)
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
            print(f"P{promise:<3} {title:<50}{result:<13}{count:<16}{remark}".rstrip())
