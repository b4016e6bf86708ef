# Bug 109: a halt for a member's receipt never ended

**Mended.**

**Who found it.** A tester, in a separate review of the operator's tools.

**How it showed.** One guardian was stopped a request early, and six went back to backups. An operator showed a deposit's receipt with `proof show`, and all seven halted. With the true folders back the mint served.
The one followed it past the receipt and stayed halted, in 3 runs of 3. This is beyond f.

**The cause.** Only finding the request ends a halt. Records are filed by tag, and a member's receipt comes without the summary that has the tag. So unless it was a redemption's, the ledger could never tell.

**The fix.** A guardian that has halted for such a receipt searches its whole ledger for the record, once it has reached the receipt's position. The record must have the same id and position, as in a look-up.
If it is not there, the guardian logs "the halt stays", and does not search again in that run. The answer rests on nobody's word, and is the same after a restart or a jump to a checkpoint.
The heads in the receipt's attestations would not do for that, since a ledger keeps only its newest.

**The test.** federation: `a_halt_for_a_members_receipt_ends_with_the_true_history_and_with_no_other` fails without the fix. The halt stays on a ledger that has the same request one place later, and ends on the true one.
store: `a_search_sees_every_value_wherever_it_lies_and_takes_no_failed_read_for_an_answer`.

We ran the tester's case ten times, three of them with more restarts. The guardian halted in two, and went live unaided in both. In the other eight it never halted: it started too slowly, or it or the six
stopped at a conflicting block. The mint served again in all ten.

**What it cost.** One reading of the ledger at a halted guardian, for each start, and again while a damaged segment awaits its repair. Meanwhile it neither passes on its proof nor answers a roll call.
We have not timed it on a large ledger. A guardian that serves never searches, so no client can cause it. No format has changed.
