# Bug 433: anyone on the way could say that a row was stored

**Found by** a separate review, by reading.

**How it showed.** Something between a guardian and the reserve answered a row with `200 null`. The guardian took its block for secured, answered before it had a new anchor, and showed a gauge of 0.

**The cause.** The reserve did not sign that answer. Nothing rested on it before [bug 201](bug-201-paid-twice-in-the-window.md).

**The fix.** The guardian sends a nonce, and the reserve signs it with the row's signature. A call without one still gets `null`, which is all that a guardian of `c2d3a44` takes.
After `null` a guardian reads the signed rows, and looks for its own. To treat such a reserve as late would have left every receipt unsecured until it was upgraded.

**What it costs.** A signature and its check for each row. With a reserve of `c2d3a44`, a second round trip. Neither was measured.

**The tests.** reserve-server: `an_unsigned_success_does_not_pass_for_a_stored_row`, `a_rows_success_is_signed_only_for_a_nonce_and_its_recording_is_not_believed`.
