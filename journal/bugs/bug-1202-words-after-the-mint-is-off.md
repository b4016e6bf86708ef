# Once a wound-down mint was off, the words reached nothing at the reserve

**Mended.** A separate test of the screens found it.

## How it showed

A restore said "The mint is not answering", although the reserve ran alone.

## The cause

A wallet needs the federation file, which only the mint's servers had. And a payout account's key derives from its request's inputs, which only the ledger keeps.

## The fix

The reserve serves the file beside the amendments, and `go-alone` prints an invite code that names it in place of a gateway. After a wind-down both wallets redeem to the standing account, and the first screen offers to move earlier redemptions there.

## The tests

In `web/browser-test`: `reach.test.ts`, "once a wound-down mint is off".

## What it costs

Redemptions at a closing mint are linked by their account. The reserve has one more route. [Bug 1203](bug-1203-earlier-payout-accounts.md) is what is left.
