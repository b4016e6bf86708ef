# Bug 1659: a payer who does 2^64 work can spoil a final locked token

**Open.** It had been called a limit of the design. [A separate review](../review-of-the-tilt-and-the-limits.md) found that it is none.

**The cause.** The ledger keeps 16 bytes of a serial's hash, so a payer can find two serials that share them.

**What could mend it.** Keeping 32 bytes for new spends. The 16 are the key of the store's tables, of checkpoints and of what guardians sign about them, so that takes a new protocol version and doubles the keys of the spent set. It was not built.
A key under a secret of the guardians would keep the size, but one cheating guardian could give that secret to the payer.

**The test,** which is expected to fail. protocol: `a_payer_cannot_afford_two_serials_with_one_ledger_key`. It counts the bits that such a pair must share, since no test can find a real one.
