# Bug 1159: a change of a teller's key credits the last entry again

A separate test of the screens found it on `8c260d9b`. A credit of 20.00 stayed on the screen, the keeper removed the teller, and another entered a key in a second tab. The member got 40.00.

**Cause.** The page repeated its stored entry under whichever key it had, and the reserve knew an entry by a reference that names the teller.

**Fix.** The reserve keeps the rows of removed tellers, and looks for the same receipt, member, direction and amount under every name. The page sends an entry only with the key under which it was begun. Each entry is also stored under a name of its own, so that one tab cannot erase another's.

**Cost.** An entry costs one lookup for each name that a teller has ever had.

**Tests.** `test_an_entry_is_made_once_under_any_key` in `lab/blackbox/test_tellers.py`, and "who is followed by another on the same phone credits nothing again" in `web/browser-test/teller.test.ts`.
