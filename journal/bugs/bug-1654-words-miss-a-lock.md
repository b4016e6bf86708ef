# Bug 1654: the words miss some locks that were taken offline

**Open.** It had been called a limit of the design. [A separate review](../review-of-the-tilt-and-the-limits.md) found that it is none.

**How it shows.** A payee takes a locked token offline and loses the device. Its words miss the token if that went to a standing address, if a bystander has taken its slot, or if 192 unfilled slots precede it.

**What could mend it.** Trying tags until one is free, slots for standing addresses, and a deeper restore. If the payer leaves no memo, nothing can.

**Why none of those was built.** Each changes the rules that both wallets and all payers must share, and has a price of its own.

- A standing address's salt is known to all its payers. Slots that follow from it would let each of them count the others' payments, and the n-th payer would need n reads or refusals to find a free one.
- With no bound on a slot's tags, a bystander could make a payer try, and a restore read, as many as it likes to fill.
- Any depth of restore has a gap that it misses, and each further 256 slots cost every restore one more read for each block.

A payer who leaves no memo leaves nothing in the ledger that depends on the payee's words, and an offline payee cannot see that. So the warning must stay whatever is built.

**The test,** which is expected to fail. web: `the words find a token that was locked to a standing address, and taken offline`.
