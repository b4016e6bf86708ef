# What a wallet cannot know

A bug becomes a [limit of the design](../README.md#limits-of-the-design) only if two histories leave the same bits, so that no program can tell them apart. [A review](review-of-paying-once.md#what-cannot-be-done) has the earlier cases and their tests.

## A token that was never reissued

A stall takes a token offline, and loses its device before it reaches the mint. For an open token nothing has reached the mint, so the argument is plain.

A final token's lock is in the ledger. Take two histories: Ada locks 16 to this stall, or to another. The stall has sent nothing in either, and its request's salt was only on the lost device.
The lock's tag, memo and blinded outputs all follow from Ada's words. Without those they are random bytes in both histories. So the stall's words and the whole ledger cannot tell the two apart.

They could differ only if the payer filed something more, which the stall's words can recognize.

| option | why it is no mend |
|---|---|
| A tag that the stall's words can enumerate | Unpaid requests leave gaps, so requests must share a mailbox. [Each customer can then read the takings](paying-once.md#not-built-a-final-token-that-the-words-restore), or fill it. |
| A memo that is encrypted to the stall, as in Zcash | The stall would have to try every record, and the ledger lists none. A memo's 56 bytes cannot hold a key, a salt and a root. |
| Either, for a payer of an earlier release | It files nothing. |

So this holds for the protocol as it is. A ledger that could be scanned, with larger memos, would lift it for new payers.

**The safe default.** The wallet says that no backup covers the token, and reissues it unasked as soon as it can. The payer's words bring the token back, and `recover` takes it. `web/test/limits.test.ts` asserts all three.

## What is no such case

[A lock to an empty wallet](bugs/bug-30-linking.md#what-is-left) stays a known issue. That wallet can hand in only the lock's notes, so one request shows the price again. It could send them in a request each, but those come back to back from one address, and an attacker with a clock adds them up.
Spreading them over hours would hide the sum, and leave the money outside the backup meanwhile. That is a trade-off, and not the same bits. We built neither.

[A payee with no note](a-payee-with-no-note.md) stays one too, since a change to the ledger would mend it.
