# Bug 1236: an outage at the end of the notice cancelled the overlap

**Mended.** A separate test of the roster found it.

**How it showed.** Two of four were down when a rotation's notice ran out, for longer than the overlap. The keyset then became active, and the older ones were retired a second later. Wallets that had not heard of it were refused. The notice could be lost in the same way.

**The cause.** A stage began at the median time of the votes that carried it. Those are dated when they are cast, however long they then wait to be ordered.

**The fix.** A guardian that sees a stage with a wait notes that time in the ledger. The wait counts from the (f+1)th earliest of those notes, or from the guardian's own first sight if that is earlier. A vote for the next stage stands for its author's note.
The note is a vote to deal again, on which no release's ledger acts after the announcement. So the ledger's rules, its replay and the wire are unchanged.

| also considered | why not |
|---|---|
| each guardian's own first sight alone | Every restart would begin a notice of 14 days again. |
| own sight, unless it has restarted since | Operators restart guardians in an outage, and the old votes are still in the lanes. |
| a new kind of vote | Guardians of 0.5 could not read it during a rolling upgrade. |

**The cost.** One more small entry for each guardian and stage. A wait that is under way at the upgrade counts again from then.

**The tests.** guardian: the first four in `amend/tests/delays.rs`.
