# Bug 1654: the words miss some locks that were taken offline

**Open.** It had been called a limit of the design. [A separate review](../review-of-the-tilt-and-the-limits.md) found that it is none.

**How it shows.** A payee takes a locked token offline and loses the device. Its words miss the token if that went to a standing address, if a bystander has taken its slot, or if 192 unfilled slots precede it.

**What could mend it.** Trying tags until one is free, slots for standing addresses, and a deeper restore. If the payer leaves no memo, nothing can.

**The test,** which is expected to fail. web: `the words find a token that was locked to a standing address, and taken offline`.
