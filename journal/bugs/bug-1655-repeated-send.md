# Bug 1655: a `send` or `lock` that is killed and run again without `--key` pays twice

**Mended.** It had been called a limit of the design. [A separate review](../review-of-the-tilt-and-the-limits.md) found that it is none.

**The cause.** The wallet did not record whether it had shown a token, so a repeat looked like a second payment. `redeem --to`, `transfer` and `cash-out` had the same fault.

**The fix.** The write that begins such a payment also puts it in the table `unshown`. The command takes it out after it has printed the result, and keeps the wallet locked until then, so that a command beside it is not refused. Meanwhile an equal payment to the same recipient ends with error 731 and status 3.
A token counts as shown only once `token` or the command itself has printed it. For a payment with no token, the refusal is the showing, and a done one lapses after 12 hours: a separate review found that a monthly job would otherwise skip its next payment.

No existing record could do that: a key is the member's to give, and an operation's status says what the ledger knows.

**Why it refuses.** A command can be killed between printing and recording. To print the first token again would then give two payees the same one.

**What cannot be told.** A result that was written to a pipe or a terminal and never read leaves the same files as one that was read. So a repeat is then a second payment, and scripts need `--key`.

**The cost.** One more commit for each such command, and one table in the wallet's version 11.

**The tests.** harbormint: `tests/wallet/unshown.rs`.
