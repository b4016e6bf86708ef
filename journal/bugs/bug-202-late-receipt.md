# Bug 202: a lost receipt halted nobody once the ledger had passed it

**Who found it.** A separate test on real processes. The documents had called it a limit.

**How it showed.** After a rollback a token paid twice. `proof show` with the first payee's receipt then exited with 0, and the mint went on.

**The cause.** Records are filed by tag, and a receipt names none. A guardian ignored a receipt that it could not look up.

**The fix.** It reads the records (`lost_history/search.rs`). Segments are in the order of their positions, so a sample of each leads to two that can hold the request.
Only if those lack it does it read the rest, and then it halts. A session that shows such a receipt is served only after the verdict, so `proof show` gives no early all-clear.

**A wrong turn.** At first a search that found the request also ended a halt. That was the very fix which [bug 109](bug-109-a-halt-without-end.md) had undone: the member replays the request on the false history, and every halt ends.
A separate review found it, and also that a receipt whose check took over a second was dropped, while its session got the all-clear.

| option | why not |
|---|---|
| Wallets print the request's summary too | Receipts that members have saved lack it. |
| File every request by position | A key more for each request, for ever, and none for those that are there. |
| Keep ids beside the lineage | None for the blocks that a guardian jumped over, or applied before the upgrade. |

**What it costs.** Whoever has a true receipt can have a guardian read two segments. Searches run one at a time, in at most a quarter of one thread's time, and 64 may wait.
A stranger who keeps that list full with true receipts can delay an operator's, but the operator is told so.

**The tests.** federation: `a_members_lost_receipt_halts_the_mint_however_late_and_no_other_does`, `a_halt_for_a_members_receipt_stays_though_its_request_is_replayed_at_the_same_position`.
