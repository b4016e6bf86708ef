# A redemption to a successor's account could strand everything

**Mended.** A separate test of the screens found it.

## How it showed

A mint wound down and named a successor with another reserve. The member redeemed to her account there, as the card said. The money lay at the old reserve, under a key that only the new wallet derives.

## The cause

An address is only a key, and no wallet compared the two reserves.

## The fix

Both wallets fetch the successor's federation file and amendments. Unless it has the same reserve, they pay no account that has neither money nor a transfer at their own. The card says which way is open.

## The tests

In `web/browser-test`: `screens.test.ts`, "a mint whose successor has another reserve", and `reach.test.ts` for the command line.

## What it costs

The successor's gateway sees the member's network address. During such a wind-down a friend's unused account cannot be paid, nor any unused one while the successor is silent. An address that names its reserve would be exact, but would change every address.
