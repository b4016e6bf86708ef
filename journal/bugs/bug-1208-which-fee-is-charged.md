# Operators could not see which fee was charged

**Mended.** A separate test of the screens found it.

## How it showed

The dashboard showed neither the fee nor the day of an approved change, and `amend list` called it in force. "Fees, ever" fell when fees were paid out, the command to approve lacked its key file, and a closing mint offered its invite.

## The cause

Both described amendments, and a fee changes only when the keys that follow one are activated.

## The fix

Both print one sentence with the fee now and the next one. The dashboard adds its time, and `amend list`, which has only the chain, its notice. The two totals are named for what they are.

## The tests

In `web/browser-test`: `cashier.test.ts`, "a dashboard on a phone".

## What it costs

None.
