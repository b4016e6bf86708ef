# Bug 1658: with a leaver and f cheats, the reserve can fork the ledger

**Open.** It had been called a limit of the design. [A separate review](../review-of-the-tilt-and-the-limits.md) found that it is none.

**The cause.** A guardian that has missed a handover takes the reserve's word that there was none. A dishonest keeper can give that word, and so does a confirmed backup from before the change.

**What could mend it.** Such a guardian could ask t of the next roster, as for [bug 1241](bug-1241-roster-change-needs-the-reserve.md).

**The test,** which is expected to fail. cheats: `nor_would_it_if_the_reserve_were_in_the_plot`.
