# Bug 625: any call of a guardian opened a restarted reserve for deposits

**Found by** separate tests of the servers. It is what the fix of [223](bug-223-deposits-after-wind-down.md) had left.

**How it showed.** The reserve was down for a wind-down. All rebooted, the reserve first. A deposit got 630, and was made as the guardians started. With three guardians on empty disks that went on for good.

**The cause.** Any call with a pass counted as having heard that guardian. A guardian reads the rows at once, long before it has its ledger.
A pin counted too, although the links were asked for beside it and not after it, and although guardians of c2d3a44 show a pin while they are behind.

**The fix.** The reserve must hear t guardians, each in one of two ways.

- It gives a report, which both releases do only once they have caught up, then a signed pin, and then its links.
- It has stored its own row, which it too does only once it has caught up. This serves a reserve that cannot call out. A guardian now brings new links before its next row.

Guardians of c2d3a44 bring a link up to 5 s after their row, or 20 s if a call hangs, and at first deposits passed meanwhile. They send no nonce with a row. So such rows count only once they have come for 22 s.

A new call by which a guardian states its chain was not built: guardians of c2d3a44 would never make it, and a reserve that cannot call out would take no deposit.

All rounds run in the background. A handler only waits for one, so a caller that hangs up starts no other.

**The cost.** A reserve that cannot call out rejects deposits for up to 3 s after its start, or for 24 s if the guardians run c2d3a44. An amended mint's first row after a guardian's start or a new link takes one more round trip.

**The tests.** reserve-server: `a_mint_that_has_been_silent_since_the_reserves_start_gets_no_new_deposit`, `guardians_that_show_a_pin_before_they_have_caught_up_let_no_deposit_in`, `deposits_share_one_round_of_calls_to_guardians_that_hang`
and `the_first_rows_of_an_earlier_release_let_no_deposit_in`. federation: `a_guardian_stores_no_row_before_it_has_brought_the_wind_down`.
