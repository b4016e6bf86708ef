# Bug 1000: after a change of guardians, a sealed mint could never be restarted

**Mended.** Three separate tests found it on `8c260d9b`: of changing a running mint, of the core and of an operator's year.

A mint had once added, removed or replaced a guardian. `recover seal` or `recover replace-reserve` succeeded, which cannot be undone. Every `recover restart` then said "the reserve shows an amendment that nobody signed", and all money was locked in.

## The cause

`restart` checked each of the reserve's links against the newest roster. A link is endorsed by the roster before it.

`recover` also took its roster and its operator's number from the amendments, while the reserve's board goes by the era. The two differ between a seating and its handover, and when guardians have lost a seating that the reserve has.
So a reserve that was lost in that moment could never be replaced, as a separate test of the core has shown.

## The fix

- The reserve's links go through `Federation::follow`, like all others, on a copy that starts from the founding file. The second check of links is deleted.
- `recover` enters the eras that the board shows, and finds its operator's seat there.
- `recover`, `seal` and `replace-reserve` check the reserve's links before they offer or approve a seal.

Only the command has changed, so a mint that 0.5 has sealed is reopened by running the new `recover restart`. A seal costs one more call to the reserve for each link.

`a_signed_restart_reopens_a_mint_that_has_added_replaced_and_removed_guardians` and `nobody_approves_a_seal_that_no_restart_could_follow` show it.
