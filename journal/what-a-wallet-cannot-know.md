# What a wallet cannot know

A bug becomes a [limit of the design](../docs/known-issues.md#limits-of-the-design) only if two histories leave the same bits, so that no program can tell them apart. [A review](review-of-paying-once.md#what-cannot-be-done) has the earlier cases and their tests.

## An open token

A stall takes an open token offline, and loses its device before it reaches the mint. Neither side has sent anything, so the words and the ledger are the same whether the token was handed over or not.
The wallet says that no backup covers it, and reissues it unasked as soon as it can. `web/test/limits.test.ts` asserts both.

## A final token

We first called this a limit too. Ada locks 16 to this stall, or to another. The lock's tag, memo and outputs follow from her words, so the stall's words and the whole ledger cannot tell which.
A separate review rejected that. The bits are the same only because our payer files nothing more, and a prototype that does has restored the token. It holds only for payers of earlier releases. [Slots](slots.md) have since mended it for the others.

We found no mend without a leak. None of these was built as it stands.

| option | cost |
|---|---|
| A mailbox of tags that the stall's words can enumerate | A lock could take one as its [second tag](a-payee-with-no-note.md), with no third request. But unpaid requests leave gaps, so requests must share the mailbox. [Each customer can then read the takings](paying-once.md#not-built-a-final-token-that-the-words-restore), or fill it. |
| A page of requests, as at a shop | The page needs a pointer, and the stall is offline. One filed ahead would serve two images at once. |
| A memo that is encrypted to the stall, as in Zcash | It leaks nothing. But the stall must try every record, and the ledger lists none. A memo's 56 bytes cannot hold a key, a salt and a root, and a request has no field for the stall's key. |

Where no slot was filled the wallet warns, and reissues the token unasked. The payer's words bring the token back, and `recover` takes it. `limits.test.ts` asserts all three.

## Amounts

[A lock to an empty wallet](bugs/bug-30-linking.md#what-is-left) stays a known issue. That wallet can hand in only the lock's notes, so one request shows the price again. It could send them in a request each, but those come back to back from one address, and an attacker with a clock adds them up.
Spreading them over hours would hide the sum, and leave the money outside the backup meanwhile. That is a trade-off, and not the same bits. We built neither.
