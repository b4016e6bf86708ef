# A payment that was cut off paid for its change twice

**Mended.** A separate test of the screens found it.

## How it showed

The payer agreed to a fee of 0.12, reloaded while the change was made, and paid 0.18. A send that an outage cut off said "nothing was paid", and had cost 0.04. The command line did the same.

## The cause

A payment takes only notes that were made since it began, and a request's payment first files a pointer. A second try knew nothing of the first one's change.

## The fix

Where notes cost a fee, a wallet makes change only for a payment. So change at the end of the history is unused, and both wallets let the next try take it. For a request it must have filed that request's pointer. For a token the wallet first asks whether the notes are spent.

## The tests

In `web/browser-test`: `screens.test.ts`, "with a fee", and `reach.test.ts`, "the command line at a mint with a fee".

## What it costs

A copy of the wallet that is made between the two tries holds the token's notes too, as it does those of a token made offline. Another operation between the tries makes the wallet pay again. For a request, the command line still quotes the whole fee at the second try, and charges less.
