# Bug 1659: a payer who does 2^64 work can spoil a final locked token

**Open.** It had been called a limit of the design. [A separate review](../review-of-the-tilt-and-the-limits.md) found that it is none.

**The cause.** The ledger keeps 16 bytes of a serial's hash, so a payer can find two serials that share them.

**What could mend it.** Keeping 32 bytes for new spends.

**No test** shows it, since that takes a real collision.
