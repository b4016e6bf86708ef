"""Checks the record of a small real run. Then doctors it in many ways, and sees each one caught."""

import json
import os
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from blake3 import blake3
from nacl.signing import SigningKey

from forger import CHEAT, HONEST, Forger, acceptance
from outside import bench, client, probe
from outside.amendments import ACTIVATE
from outside.digest import digest
from outside.judge import Verdict, judge
from outside.record import Kind, now_us
from outside.wire import U16, U64, H, listed, sized

ROOT = Path(__file__).parents[2]
PROGRAM = os.environ.get("HARBORMINT_PROGRAM", ROOT / "target/debug/harbormint")
EVERY_SIGNATURE, NO_SIGNATURE = 1, 2**64

# A run this short need not reach these. Each has a doctored record below all the same.
MAY_HAVE_NO_CASE = (
    "told to try again",
    "the same shares",
    "emptied or rolled back",
    "no room",
    "(204)",
    "(205)",
    "its place in the signed heads",
    "until its retirement",
)


def setUpModule():
    global scratch, original, keys, watched_until
    scratch = Path(unittest.enterModuleContext(tempfile.TemporaryDirectory()))
    original = scratch / "record"
    workload = ROOT / "workloads/promises/quick.toml"
    options = "--seed", 1, "--excuse-lag", "--report", scratch / "report.json"
    with bench.running(PROGRAM, workload, scratch, *options) as running:
        with probe.watching(original):
            assert running.wait_for_end_of_run(), "the bench did not finish its run"
        part, watched_until = running.part, time.monotonic()
        with ThreadPoolExecutor() as pool:
            probe.revisit(part, pool)
        probe.visit(part)
        identities = enumerate(part.federation.identities)
        keys = [_identity(running.key_file(guardian), key) for guardian, key in identities]


def _identity(data: bytes, public: bytes) -> SigningKey:
    """Looks for a guardian's secret in its key file, whose form is its own business."""
    seeds = (data[at : at + 32] for at in reversed(range(len(data) - 31)))
    return next(key for key in map(SigningKey, seeds) if bytes(key.verify_key) == public)


def check(folder: Path, one_in: int) -> list[Verdict]:
    with ThreadPoolExecutor(1) as pool:
        digest(folder, folder / "digest", one_in, pool)
    verdicts, _ = judge([folder / "digest"])
    (folder / "digest").unlink()
    return verdicts


class RealRecord(unittest.TestCase):
    def test_the_bench_passes_its_own_run(self):
        report = json.loads((scratch / "report.json").read_text())
        self.assertEqual((report["passed"], report["failures"]), (True, []))

    def test_every_promise_is_put_to_the_test_and_kept(self):
        verdicts = check(original, EVERY_SIGNATURE)
        self.assertEqual([str(it) for it in verdicts if it.breaches], [])
        idle = [it.rule for it in verdicts if not it.cases]
        self.assertEqual([rule for rule in idle if not rule.endswith(MAY_HAVE_NO_CASE)], [])


class DoctoredRecord(unittest.TestCase):
    def setUp(self):
        self.forger = Forger(original, scratch / self.id(), keys)
        self.reissue = self.forger.reissue
        self.request = self.forger.requests[self.reissue.id]

    def assert_broken(self, *rules: str, one_in: int = NO_SIGNATURE):
        broken = [it.rule for it in check(self.forger.part.folder, one_in) if it.breaches]
        for rule in rules:
            self.assertTrue(any(rule in it for it in broken), f"{rule!r} is not among {broken}")

    def breaches(self, rule: str) -> int:
        [verdict] = (it for it in check(self.forger.part.folder, NO_SIGNATURE) if rule in it.rule)
        return verdict.breaches

    def test_the_forger_by_itself_breaks_nothing(self):
        self.forger.add_outcome(self.reissue.raw)
        self.forger.add_absence("check", bytes(32), self.forger.end + 1000)
        self.forger.add_false_checkpoint(CHEAT, U64(1) + b"a" * 56, U64(1) + b"b" * 56, [0, 2, 3])
        self.forger.rewrite(Kind.OUTCOME, lambda event: event.raw)
        self.assertFalse(any(it.breaches for it in check(self.forger.part.folder, NO_SIGNATURE)))

    def test_1_a_loser_also_wins(self):
        self.forger.add_outcome(acceptance(self.forger.loser.id, self.forger.end + 1000))
        self.assert_broken("note is spent at most once", "refused request is never accepted")

    def test_1_a_refusal_with_no_winner(self):
        self.forger.add_outcome(b"\1" + self.reissue.id + bytes([201]))
        self.assert_broken("refused only if another has won")

    def test_2_a_saved_request_is_forgotten(self):
        self.forger.add_absence("find", self.request.summary.terms.tag, self.forger.end)
        self.assert_broken("still found under its tag", "exactly the ledger at its position")

    def test_2_signatures_that_are_not_the_mints_and_differ_on_a_retry(self):
        self.forger.add_outcome(
            self.reissue.raw, [it.blinded for it in self.request.summary.terms.outputs]
        )
        self.assert_broken("blind signatures are under", "sent again", one_in=EVERY_SIGNATURE)

    def test_3_a_fork(self):
        self.forger.add_outcome(
            self.reissue.raw, mark=(self.forger.part.opening.position, bytes(32))
        )
        for state in b"a", b"b":
            checkpoint = U64(1) + bytes(56) + listed([]) + state
            self.forger.add_fetched(
                f"{self.forger.federation.urls[HONEST]}/checkpoint", None, checkpoint
            )
        self.assert_broken(
            "one head at each position",
            "one checkpoint for each epoch",
            "checkpoint that is served",
        )

    def test_3_receipts_that_tell_another_order_than_the_ledgers(self):
        swapped = {it.id: it for it in self.forger.accepted[:2]}
        positions = sum(it.position for it in swapped.values())

        def swap(event):
            (fact, attestations), signatures = event.fields
            if fact.id not in swapped:
                return event.raw
            moved = fact.raw[:33] + U64(positions - fact.position) + fact.raw[41:]
            return self.forger.certify(moved, mark=attestations[0].header[1:]) + listed(signatures)

        self.forger.rewrite(Kind.OUTCOME, swap)
        self.assert_broken("heads follow from the receipts")

    def test_3_payouts_are_acknowledged_out_of_order(self):
        for order, breaches in ((0, 1), 0), ((1, 0), 1):
            self.forger = Forger(original, scratch / f"{self.id()}-{order}", keys)
            redemptions = [it for it in self.forger.accepted if it.payout][:2]
            changes = [b"\0" + it.id for it in redemptions]
            changes += [b"\1" + redemptions[it].id for it in order]
            self.forger.replace_history(redemptions, changes)
            self.assertEqual(self.breaches("heads follow from the receipts"), breaches)

    def test_3_heads_are_stamped_after_a_signed_restart(self):
        cases = [((1, 1, 1), 3, 0), ((0, 1, 1), 3, 0), ((0, 0, 2), 3, 0), ((1, 0, 1), 3, 1)]
        cases += [((0, 0, 0), 2, 0), ((0, 1, 1), 2, 1)]
        for case, (eras, lost_disks, breaches) in enumerate(cases):
            self.forger = Forger(original, scratch / f"{self.id()}-{case}", keys)
            accepted = [it for it in self.forger.accepted if not it.payout][:3]
            self.forger.replace_history(accepted, [b"\0" + it.id for it in accepted], eras)
            for guardian in range(lost_disks):
                self.forger.add(Kind.LOST_DISK, bytes([guardian]))
            self.assertEqual(self.breaches("heads follow from the receipts"), breaches, eras)

    def test_a_guardian_may_say_which_era_is_open(self):
        for said, is_sound in (b"\x09" + bytes(32) + b"\1\0\0\0", True), (b"\x09", False):
            signed = self.forger.attest(said, HONEST)
            bulletin = signed[:41] + listed([said]) + signed[-64:]
            self.forger.add(Kind.FRAME_RECEIVED, bytes([HONEST]) + sized(b"\0" + bulletin))
            broken = [it.rule for it in check(self.forger.part.folder, NO_SIGNATURE) if it.breaches]
            self.assertEqual(not broken, is_sound, broken)

    def test_3_a_read_from_before_the_receipt(self):
        self.forger.add_absence("check", self.request.notes[0].serial, self.reissue.position - 1)
        self.assert_broken("never older than a receipt", "never answers from before")

    def test_4_a_forged_note_is_accepted_in_anothers_place(self):
        self.forger.add_outcome(acceptance(self.forger.flawed(111), self.reissue.position))
        self.assert_broken("only a valid request", "no two requests have one position")

    def test_4_notes_off_the_books(self):
        self.forger.add_report(self.forger.end + 1000, self.forger.part.opening.outstanding * 2)
        self.forger.add_outcome(self.reissue.raw, mark=(self.forger.end + 1000, bytes(32)))
        self.assert_broken(
            "outstanding are the sum", "no change but the members' requests", "less redemptions"
        )

    def test_4_a_keyset_is_called_closed(self):
        self.forger.add_report(self.forger.end + 1000, 0, closed_keysets=1)
        for conflict in 203, 204:
            self.forger.add_outcome(b"\1" + self.forger.loser.id + bytes([conflict]))
        self.assertEqual(self.breaches("calls a keyset closed"), 1)
        self.assertEqual(self.breaches("only a closed keyset refuses"), 2)

    def test_an_amendment_is_in_no_head_and_a_keyset_is_called_retired(self) -> None:
        self.forger.amend(bytes([ACTIVATE]) + self.request.summary.terms.keyset)
        self.forger.add_outcome(b"\1" + self.forger.loser.id + bytes([205]))
        self.assert_broken("its place in the signed heads", "(205)")

    def test_a_keyset_gives_notes_before_its_activation(self) -> None:
        id = self.forger.amend(bytes([ACTIVATE]) + self.request.summary.terms.keyset)
        self.forger.replace_history([self.reissue], [b"\0" + self.reissue.id, b"\3" + id])
        self.assert_broken("from its activation")

    def test_a_seating_begins_one_era_in_which_the_leaver_cannot_sign(self) -> None:
        heads, signers = "heads follow from the receipts", "refusal is signed by enough"
        cases = [((0, 0, 1), True, 0, 0), ((0, 0, 1), False, 0, 1)]
        cases += [((1, 1, 1), True, 1, 0), ((0, 0, 2), True, 1, 0)]
        for case, (eras, has_newcomer, false_heads, false_signers) in enumerate(cases):
            self.forger = Forger(original, scratch / f"{self.id()}-{case}", list(keys))
            id, newcomer = self.forger.seat_newcomer()
            if has_newcomer:
                self.forger.keys[0] = newcomer
            first, last = [it for it in self.forger.accepted if not it.payout][:2]
            changes = [b"\0" + first.id, b"\3" + id, b"\0" + last.id]
            self.forger.replace_history([first, None, last], changes, eras)
            self.assertEqual(self.breaches(heads), false_heads, f"case {case}")
            self.assertEqual(bool(self.breaches(signers)), false_signers, f"case {case}")

    def test_1_a_second_tag_is_used_twice(self) -> None:
        requests = self.forger.requests
        [second] = {requests[it.id].second for it in self.forger.accepted} - {None}
        [rival] = (
            id for id, it in requests.items() if it.summary.terms.tag == second and not it.second
        )
        self.forger.add_outcome(acceptance(rival, self.forger.end + 1000))
        self.assert_broken("tag is used at most once")

    def test_a_refusal_and_a_read_with_fewer_than_t_signers(self) -> None:
        self.forger.add_outcome(self.forger.loser.raw, signers=4)
        nonce, serial = bytes(32), self.request.notes[0].serial
        said = b"\4" + nonce + U64(self.forger.end) + listed([serial + b"\1"])
        answers = listed([said + self.forger.attest(said, it) for it in range(4)])
        self.forger.add_fetched("http://gateway/check", nonce + listed([serial]), answers)
        self.assert_broken("refusal has t signers", "says spent has t signers")

    def test_4_more_is_spent_than_was_outstanding(self):
        opening = self.forger.part.folder / "opening.bin"
        opening.write_bytes(opening.read_bytes()[:-8] + U64(0))
        self.forger.rewrite(Kind.SENT, lambda it: None if it.raw[4:5] == b"\1" else it.raw)
        self.assert_broken("overdraws a keyset")

    def test_4_a_payout_is_forgotten_and_another_is_called_paid(self):
        self.forger.rewrite(Kind.CLOSING, lambda event: event.raw[:-8] + U64(7777))
        mint = f"{self.forger.federation.reserve_url}/mints/{self.forger.federation.id.hex()}"
        receipt = self.forger.certify(self.reissue.raw)[1:]
        self.forger.add_fetched(f"{mint}/payouts", None, json.dumps([receipt.hex()]).encode())
        paid = json.dumps({"requests": [self.reissue.id.hex()], "signature": "00" * 64})
        self.forger.add_fetched(f"{mint}/payouts", receipt, paid.encode())
        self.assert_broken("unpaid payouts are those", "calls paid is in", "signs its word")

    def test_4_a_redemption_is_paid_twice(self):
        self.forger.add(Kind.RESERVE_OUT, self.forger.first(Kind.RESERVE_OUT).raw)
        self.assert_broken("only on a receipt, and only once")

    def test_4_the_reserve_knows_of_no_deposit_and_no_payout(self):
        self.forger.rewrite(Kind.FETCHED, lambda event: None)
        self.forger.rewrite(Kind.RESERVE_IN, lambda event: None)
        unpaid = self.forger.first(Kind.RESERVE_OUT)
        self.forger.rewrite(Kind.RESERVE_OUT, lambda event: None if event == unpaid else event.raw)
        self.assert_broken("credited deposit is in", "redemption is paid", "reserve holds at least")

    def test_5_a_request_never_ends_and_its_error_is_unclear(self):
        loser = self.forger.loser.id
        self.forger.rewrite(
            Kind.OUTCOME, lambda it: None if it.fields[0].fact.id == loser else it.raw
        )
        self.forger.add(Kind.RESPONSE, U64(0) + b"\1" + U16(500) + sized(b'{"code": 0}'))
        self.assert_broken("ends in a receipt or a final refusal", "told to try again")

    def test_5_only_collecting_what_a_closed_keyset_refused_may_be_given_up(self):
        rule, id = "ends in a receipt or a final refusal", self.forger.loser.id
        summary = self.forger.requests[id].summary
        submission = next(
            blake3(it.fields[0]).digest()
            for it in self.forger.events
            if it.kind == Kind.SENT and summary.terms.raw in it.fields[0]
        )
        submit = "submit", submission
        collect = "collect", summary.inputs_digest + summary.terms.raw
        refusal = None, None, None
        cases = [
            (203, [(*submit, True), (*collect, False)], 0),
            (201, [(*submit, True), (*collect, False)], 1),
            (203, [(*submit, False), (*collect, False)], 1),
            (203, [(*collect, False), (*submit, True)], 1),
            (203, [(*submit, True), (*submit, False), refusal, (*collect, False)], 0),
            (203, [(*submit, True), refusal, (*submit, False), (*collect, False)], 1),
        ]
        for case, (conflict, calls, breaches) in enumerate(cases):
            self.forger = Forger(original, scratch / f"{self.id()}-{case}", keys)
            for number, (path, body, is_answered) in enumerate([refusal, *calls], 2**63):
                if not path:
                    self.forger.add_outcome(b"\1" + id + bytes([conflict]))
                    continue
                url = f"http://gateway/{path}".encode()
                self.forger.add(Kind.CALL, U64(number) + sized(url) + sized(body))
                if is_answered:
                    self.forger.add(Kind.RESPONSE, U64(number) + b"\1" + U16(200) + sized(b""))
            self.forger.add(Kind.GAVE_UP, id)
            self.assertEqual(self.breaches(rule), breaches, f"case {case}")

    def test_5_a_reissue_is_told_that_there_is_no_room(self):
        notices = b"\1" + listed([b"\6" + self.reissue.id])
        self.forger.add(Kind.FRAME_RECEIVED, bytes([HONEST]) + sized(notices))
        self.assertEqual(self.breaches("no room"), 1)
        error = b"\1" + U16(503) + sized(b'{"code": 303}')
        self.forger.rewrite(Kind.RESPONSE, lambda event: event.raw[:8] + error)
        self.assertGreater(self.breaches("no room"), 1)

    def test_5_ready_with_no_quorum(self):
        url = f"{self.forger.federation.urls[HONEST]}/ready"
        ready = client.fetched(now_us() + 10_000_000, url, None, 200, b"")
        self.forger.add(Kind.FETCHED, ready, ".watch")
        self.assert_broken("calls the mint ready")

    def keep_up_the_load(self) -> None:
        sent = bytes([Kind.SENT]) + self.forger.first(Kind.SENT).raw
        load = b"".join(U64(second * 1_000_000) + sent for second in range(3600))
        (self.forger.part.folder / "load.events").write_bytes(load)

    def test_5_ready_after_an_outage_but_only_for_5_s(self):
        self.keep_up_the_load()
        time.sleep(max(0, watched_until + 7 - time.monotonic()))
        url, rule = f"{self.forger.federation.urls[HONEST]}/ready", "only if the ledger has moved"
        before = self.breaches(rule)
        for guardian in range(5):
            self.forger.add_report(0, 0, suffix=".watch", by=guardian)
        opened_us = now_us()
        for later_us in 0, 7_000_000:
            ready = client.fetched(opened_us + later_us, url, None, 200, b"")
            self.forger.add(Kind.FETCHED, ready, ".watch")
        self.assertEqual(self.breaches(rule), before + 1)

    def test_5_ready_while_requests_wait(self):
        self.keep_up_the_load()
        url = f"{self.forger.federation.urls[HONEST]}/ready"
        ready = client.fetched(now_us() + 10_000_000, url, None, 200, b"")
        self.forger.add(Kind.FETCHED, ready, ".watch")
        self.assert_broken("only if the ledger has moved")

    def test_6_an_output_that_was_not_blinded(self):
        self.forger.add_outcome(self.reissue.raw, [self.request.notes[0].signature])
        self.assert_broken("seen when it was issued")

    def test_7_a_valid_request_is_rejected_and_an_honest_guardian_accused(self):
        rejection = b"\1" + U16(400) + sized(b'{"code": 111}')
        self.forger.rewrite(Kind.RESPONSE, lambda event: event.raw[:8] + rejection)
        self.forger.add(Kind.CONVICTED, bytes([HONEST]))
        self.assert_broken("never rejected", "only guardians that were made to cheat")

    def test_7_a_request_that_its_owner_did_not_sign(self):
        witness, signature = self.request.witnesses[1], self.request.notes[0].signature
        other = self.request.summary.terms.outputs[0].blinded
        self.forger.rewrite(
            Kind.SENT, lambda it: it.raw.replace(witness, bytes(64)).replace(signature, other)
        )
        self.assert_broken("witnesses are its owners'", "standard BLS", one_in=EVERY_SIGNATURE)

    def test_8_an_old_disk_answers(self):
        self.forger.add(Kind.LOST_DISK, bytes([HONEST]))
        self.forger.add_report(
            self.forger.part.opening.position, self.forger.part.opening.outstanding
        )
        self.assert_broken("whose disk was emptied", "says that it has lost its disk if")

    def raise_alarm(self) -> int:
        """Has an honest guardian say that its disk is lost. Returns all false alarms so far."""
        url = f"{self.forger.federation.urls[HONEST]}/status"
        for lost_disk in False, True:
            status = {"phase": "live", "lost_disk": lost_disk, "height": 0, "certified_epoch": 0}
            self.forger.add_fetched(url, None, json.dumps(status).encode(), ".watch")
        return self.breaches("only if that was harmed")

    def plan_harm(self) -> None:
        calls = (it for it in self.forger.events if it.kind == Kind.CALL)
        late_us = min(it.time_us for it in calls if it.fields[1].endswith("/submit"))
        self.forger.add(Kind.HARMED_DISK, bytes([HONEST]) + U64(now_us() - late_us) * 2, ".watch")

    def serve(self) -> None:
        self.forger.add_report(self.forger.end + 1000, 0, suffix=".watch")

    def stop(self) -> None:
        url = f"{self.forger.federation.urls[HONEST]}/report/{'0' * 64}"
        self.forger.add(Kind.FETCHED, client.fetched(now_us(), url, None, 503, b""), ".watch")

    def test_a_false_alarm_with_a_sound_disk_and_after_a_recovery(self) -> None:
        self.assertEqual(self.raise_alarm(), 1)
        self.plan_harm()
        self.assertEqual(self.raise_alarm(), 1)
        self.serve()
        self.assertEqual(self.raise_alarm(), 2)

    def test_a_late_fault_excuses_only_the_alarm_after_the_next_stop(self) -> None:
        self.serve()
        self.plan_harm()
        for false_alarms in 0, 1:
            self.serve()
            self.stop()
            self.assertEqual(self.raise_alarm(), false_alarms)
        self.plan_harm()
        self.serve()
        self.stop()
        self.assertEqual(self.raise_alarm(), 2)

    def test_a_halt_and_a_log_that_outgrows_its_window(self):
        url = self.forger.federation.urls[HONEST]
        checkpoint = U64(1000) + bytes(56) + listed([])
        self.forger.add_fetched(f"{url}/checkpoint", None, checkpoint)
        height = 3 * self.forger.federation.file["charter"]["epochs"]["blocks_max"] + 1
        status = {
            "phase": {"halted": {}},
            "lost_disk": False,
            "height": height,
            "certified_epoch": 1000,
        }
        self.forger.add_fetched(f"{url}/status", None, json.dumps(status).encode())
        self.assert_broken("halts", "three epochs' blocks")

    def test_a_receipt_and_a_refusal_are_each_one_signer_short(self):
        self.forger.add_outcome(self.reissue.raw, signers=4)
        self.forger.add_outcome(self.forger.loser.raw, signers=2)
        self.assertEqual(self.breaches("refusal is signed by enough guardians"), 2)

    def test_a_signature_is_damaged(self):
        self.forger.add(
            Kind.OUTCOME, self.forger.certify(self.reissue.raw)[:-32] + bytes(32) + listed([])
        )
        self.forger.rewrite(Kind.READ, lambda event: event.raw[:-32] + bytes(32))
        self.forger.rewrite(
            Kind.FETCHED, lambda event: event.raw.replace(b'"after":0', b'"after":1')
        )
        self.assert_broken("refusal is signed by enough", "every reading", "page and line")

    def test_a_liar_that_nobody_set_on_goes_unnamed(self):
        for shares in [], [it.blinded for it in self.request.summary.terms.outputs]:
            said = b"\2" + self.reissue.id + listed(shares)
            signed = self.forger.attest(said, HONEST)
            bulletin = signed[:41] + listed([said]) + signed[-64:]
            self.forger.add(Kind.FRAME_RECEIVED, bytes([HONEST]) + sized(b"\0" + bulletin))
        self.assert_broken(
            "is named", "only from a cheat", "the same shares", one_in=EVERY_SIGNATURE
        )

    def test_a_proof_of_a_true_statement(self):
        said = self.reissue.raw
        lie = said + self.forger.attest(said, HONEST)
        self.forger.add(Kind.PROOF, b"\1" + lie + self.forger.certify(said))
        self.assert_broken("convicts its guardian")

    def test_a_false_era_convicts_only_with_a_fresh_word_on_an_earlier_one(self):
        said, stamp = self.reissue.raw, b"hmnt-era\1\0\0\0" + bytes(20)
        lie = said + self.forger.attest(said, CHEAT, (self.forger.end + 1000, stamp))
        challenge = H("challenge", lie[-64:])
        for nonce, era, breaches in (challenge, 0, 0), (challenge, 1, 1), (bytes(32), 0, 2):
            truth = self.forger.certify(b"\x09" + nonce + era.to_bytes(4, "little"))
            self.forger.add(Kind.PROOF, b"\4" + lie + truth[1:])
            self.assertEqual(self.breaches("convicts its guardian"), breaches)

    def test_proofs_of_another_reason_or_of_no_false_checkpoint(self):
        said = self.forger.loser.raw[:-1] + bytes(
            [202 if self.forger.loser.conflict == 201 else 201]
        )
        lie = said + self.forger.attest(said, CHEAT)
        self.forger.add(Kind.PROOF, b"\1" + lie + self.forger.certify(self.forger.loser.raw))
        a, b, later = U64(1) + b"a" * 56, U64(1) + b"b" * 56, U64(2) + b"b" * 56
        for truth, others in (a, [0, 2, 3]), (later, [0, 2, 3]), (b, [0, 2]), (b, [0, 2, 2]):
            self.forger.add_false_checkpoint(CHEAT, a, truth, others)
        self.assertEqual(self.breaches("convicts its guardian"), 5)

    def test_a_generators_part_is_missing(self):
        opening = self.forger.part.folder / "opening.bin"
        opening.write_bytes(U16(0) + U16(2) + opening.read_bytes()[4:])
        self.assert_broken("every generator's part")
