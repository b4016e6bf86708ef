# Bug 21: A restore counts a request in flight twice

**Mended.**

## How it showed

A phone was killed in a `receive` of 1,000, after the mint's yes. The member restored on a laptop, and then on the phone, which showed 2,000.

## The cause

The search left a request in flight to its operation, which later stored the new notes as spendable, though the laptop had spent them.

## The fix

A restore first tries to settle every request in flight. Waiting until all are settled would let one stuck redemption block it for ever. So an
operation that is still unfinished is marked as *shared*, and whatever it would put in the balance is reissued first
([`restore.rs`](../../crates/wallet/src/operations/restore.rs)). That also covers a copy of the files that has the same request. After a restore, the balance holds only notes from salted requests
that this device has made since.

The phone could also believe in those notes with no restore of its own, if a newer note had come in first and become its [sentinel](../../docs/wallet.md#overtaken).
The sentinel is now the oldest note by the ledger's positions.

## The tests

In [`restores.rs`](../../crates/wallet/tests/wallet/restores.rs), `a_restore_does_not_count_a_request_in_flight…` showed 128 for 64 before the fix. `what_a_request_brings_after_a_restore…` and
`a_late_answer_whose_notes…` failed too. `a_deposit_that_two_restores_claim_alike…` fails if shared notes are not reissued. The scripted case now passes.

[`random/`](../../crates/wallet/tests/wallet/random/mod.rs) is the test for the whole family. Up to three devices on the same words take 120 random steps, with copies, restores, lost and late calls, a halted
mint, kills and a disk that fills at any write. After each step, every status and balance is held against the ledger. CI runs seven seeds. We ran 300 more, and 300 of an earlier form of the test, and all passed.
We also took out seven parts of these fixes, one at a time. Each failed a test of its own, and five failed the random test too, in one of its two forms.
Six of its seeds missed the sentinel's order, and the deposit that [counted twice](bug-19-failed-but-paid.md).

A separate review added days with lying gateways ahead of the honest route, at a mint that may close its keyset. CI runs three, and 67 more passed. So did 72 with requests cut down to 14 notes, which brings merges, waves and
redemptions in parts, and a judge that allows for parts. It found bug [75](bug-75-late-request-in-a-restore.md) by reading: these days order a late request only between two commands.

Three more days, and two histories of the web wallet, are at a closed mint that has too little left (error 204). Notes that it could neither reissue nor pay out [join a balance](../../docs/wallet.md)
though others know them. The judge excuses just the notes of such refusals, and does not count a payer's note that is passed on against the words. It found no money lost, and bug [86](bug-86-refused-take-back.md).

## Cost, and what is left

One more request, and its fees, for each shared operation and each deposit that a restore finds. The wallet's file is now of version 3, and older ones are upgraded.

If a payment is pending when the files are copied, one copy may make it while the other gets error 201. It then ends as [not known](bug-19-failed-but-paid.md#copies), and the wallet
tells the member to ask the payee before paying again. A separate review found that warning missing from JSON, from the history, and for a pending token that the original had received.
`a_backup_warns_that_what_was_pending…`, in [`reports.rs`](../../crates/harbormint/tests/wallet/reports.rs), failed before it was added.

## The web wallet

**Mended.**

The web wallet had it too: a request whose answer came after the search put its notes in the balance, though a restore elsewhere had spent them. Now every operation that is pending when a restore begins is marked as shared, and whatever it would add to the balance is reissued first. The search skips the record of the very request that is in flight, so the history shows it once.

A phone that is not restored at all showed those notes too, behind a newer sentinel. Notes are now kept in the order of their positions in the ledger, and `resume` asks about the sentinel after it has finished a request that was left in flight. Between those two calls the spent notes still show.

The first four tests of `web/test/restores.test.ts` show it. The two with a restore elsewhere failed before the fix, and the other two fail if their rule is taken out.

`web/test/histories.test.ts` lives random histories against a mint in memory: two devices, tabs, copies, restores, kills before and after any write, full disks, and calls that are dropped or come late. After every write it holds each status and balance against the ledger. Time and chance are simulated, so a seed always gives the same run. Seven of its eight seeds fail on the code before these fixes. Seeds 1 to 540 passed after them, and 600 to 780 after the changes of a separate review.
