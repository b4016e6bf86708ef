# Bug 625: any call of a guardian opened a restarted reserve for deposits

**Found by** separate tests of the servers. It is what the fix of [223](bug-223-deposits-after-wind-down.md) had left.

**How it showed.** The reserve was down for a wind-down. All rebooted, the reserve first. A deposit got 630, and was made as the guardians started. With three guardians on empty disks that went on for good.

**The cause.** Any call with a pass counted as having heard that guardian. A guardian reads the rows at once, long before it has its ledger.
A pin counted too, although the links were asked for beside it and not after it, and although guardians of c2d3a44 show a pin while they are behind.

**The fix.** The reserve has heard a mint in one of two ways.

- More than f guardians each give a report, which both releases do only once they have caught up, then a signed pin, and then their links.
- More than f guardians have stored their own rows, which they too do only once they have caught up, and a round of calls that began after that has ended. This serves a reserve that cannot call out. A guardian now brings new links before its next row.

A new call by which a guardian states its chain was not built: guardians of c2d3a44 would never make it, and a reserve that cannot call out would take no deposit.

All rounds run in the background. A handler only waits for one, so a caller that hangs up starts no other. The existing flags could not say whether a guardian had caught up, so the set of those with a row takes the place of `Known::count`.

**The cost.** A reserve that cannot call out rejects deposits until the rows come, up to 2 s after its start. An amended mint's first row after a guardian's start or a new link takes one more round trip.

**What remains.** Guardians of c2d3a44 bring a link up to 5 s after their row. A reserve that cannot call them takes deposits meanwhile. It sees the same calls as from a mint that was never amended. No test shows this.

**The tests.** reserve-server: `a_mint_that_has_been_silent_since_the_reserves_start_gets_no_new_deposit`, `guardians_that_show_a_pin_before_they_have_caught_up_let_no_deposit_in` and `deposits_share_one_round_of_calls_to_guardians_that_hang`.
