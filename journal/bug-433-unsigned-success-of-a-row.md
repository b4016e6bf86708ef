# Bug 433: anyone on the way can say that a row is stored

**Open.** A separate review found it by reading. It can be mended, and no fix has been tried.

**How it shows.** Something between a guardian and the reserve answers a row with `200 null`. The guardian takes its block for secured, answers before it has a new anchor, and shows a gauge of 0.
The receipt is then open to [disk images](bug-203-images-without-rows.md), and to a backup of the last second that is written over the folder.

**The cause.** The reserve does not sign that answer. Nothing rested on it before [bug 201](bug-201-paid-twice-in-the-window.md).

**What it would take.** A signed answer with the caller's nonce. A reserve of `c2d3a44` gives none, so guardians would have to treat it as late.

**The test.** reserve-server: `an_unsigned_success_does_not_pass_for_a_stored_row` is expected to fail.
